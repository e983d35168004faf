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
