package engine

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestNoBlockOfAnUnsupportedVersionIsProposed(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	ledger.AppendNext(ledger.SignProposal(protocol.Action{Upgrade: &protocol.Upgrade{Version: protocol.LatestVersion + 1}}))
	builder := &application{engine: &Engine{chain: ledger.Chain, config: Config{Key: ledger.ValidatorKeys[6]}}, results: map[protocol.Hash]*chain.Result{}}
	deadline := ledger.Chain.GetSnapshot().State.Round.Deadline
	for depotIndex := range uint8(testcommittee.Quorum) {
		testutil.RequireEqual(t, "version without a quorum", builder.BuildBlock(deadline, 6).Header.Version, protocol.LatestVersion)
		ledger.AppendNext(ledger.SignProposal(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: depotIndex}}))
	}
	testutil.RequireEqual(t, "version before the deadline", builder.BuildBlock(deadline-1, 6).Header.Version, protocol.LatestVersion)
	testutil.RequireEqual(t, "activating block", builder.BuildBlock(deadline, 6), nil)
}
