package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOwnSuspensionMakesNoStoreUnreachable(t *testing.T) {
	source, suspendProcess := newOpenRound(), sync.OnceFunc(testutil.PrepareSuspension(t, healthTimeout))
	collector := NewHealthCollector(openLedger(t, source).ledger, func(ctx context.Context, _ peers.Peer) ([]byte, error) {
		suspendProcess()
		status := fmt.Appendf(nil, `{"network_id":%q,"block_time_ms":%d,"validator_reachable":true}`, source.Network.ID, testchain.StartTime)
		return status, notify.WaitForDuration(ctx, 10*time.Millisecond)
	}, testchain.StartTime.ToTime)
	for _, depot := range collector.GetReport().Depots {
		testutil.RequireEqual(t, "health of "+depot.Name, depot.Stores[0].Health, diagnosis.HealthOK)
	}
}

func TestHealthDoesNotReadTheIdleRoundsAgain(t *testing.T) {
	const idleCount = 500
	source := newOpenRound()
	for source.Chain.GetSnapshot().State.Version < protocol.Version5 {
		source.AppendUpgrade()
		source.AppendCutoff()
	}
	parameters := source.GetView().Config.Parameters
	parameters.RoundInterval = protocol.MaxRoundInterval
	source.AppendNext(source.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	for range idleCount {
		source.AppendCutoff()
	}
	collector := NewHealthCollector(openLedger(t, source).ledger, nil, time.Now)
	observeSummary := func() {
		testutil.RequireEqual(t, "reason", collector.observeLedger().Tasks[0].LastSummary.Reason, protocol.ReasonTooFewUpdates)
	}
	if count := testing.AllocsPerRun(3, observeSummary); count >= idleCount {
		t.Errorf("an observation makes %v allocations, expected fewer than one for each of %d idle rounds", count, idleCount)
	}
}
