package engine

import (
	"slices"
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

// Entries do not wait for writes. After a power loss, the validator would recover again in a committee that needs it.
func TestSupportOfADepotChangeWaitsForTheDurableSigningRecord(t *testing.T) {
	hasSupport := func(ready *Ready) bool {
		return slices.ContainsFunc(ready.Sends, func(send Send) bool { return len(send.Message.Entries) > 0 })
	}
	e := newTestEngine(t, SigningRecord{})
	e.config.HasOwnStore = func() bool { return true }
	e.ledger.AppendNext(e.ledger.SignDepotRemoval("depot-5"))
	e.deliverResponses(e.buildResponse(), 0, 1, 2, 3, 4)
	e.ledger.AppendNext()
	e.ledger.AppendNext()
	e.deliverBlocks()
	e.deliverResponses(e.buildResponse(), 0, 1, 2, 3)
	e.Receive(e.now, e.ledger.ValidatorKeys[4].GetPublicKey(), &Message{RestartResponse: new(e.buildResponse())})
	recovered := e.runLedgerWrite()
	e.requireMode(ModeVoting)
	testutil.RequireEqual(t, "support before the write", hasSupport(recovered) || hasSupport(e.runLedgerWrite()), false)
	e.MarkDurable(recovered)
	ready := e.runLedgerWrite()
	testutil.RequireEqual(t, "support after the write", hasSupport(ready), true)
	for _, send := range ready.Sends {
		for _, entry := range send.Message.Entries {
			testutil.RequireEqual(t, "expiry_round", entry.Proposal.Proposal.ExpiryRound, e.snapshot.State.Round.Number)
		}
	}
}

// A round may be shorter than the retry interval, and a change needs the support of a quorum within one round.
func TestSupportOfADepotChangeIsRenewedAtEachOpening(t *testing.T) {
	e := newTestEngine(t, SigningRecord{})
	e.config.HasOwnStore = func() bool { return true }
	e.ledger.AppendNext(e.ledger.SignDepotRemoval("depot-5"))
	e.deliverResponses(e.buildResponse(), 0, 1, 2, 3, 4)
	e.ledger.AppendNext()
	e.ledger.AppendNext()
	e.deliverBlocks()
	e.deliverResponses(e.buildResponse(), 0, 1, 2, 3, 4)
	listExpiryRounds := func(ready *Ready) (rounds []uint64) {
		for _, send := range ready.Sends {
			for _, entry := range send.Message.Entries {
				rounds = append(rounds, entry.Proposal.Proposal.ExpiryRound)
			}
		}
		return slices.Compact(rounds)
	}
	for ready := e.runLedgerWrite(); ; ready = e.deliverBlocks() {
		round := e.ledger.Chain.GetSnapshot().State.Round.Number
		testutil.RequireEqual(t, "expiry rounds", listExpiryRounds(ready), []uint64{round})
		testutil.RequireEqual(t, "repetitions within the retry interval", len(listExpiryRounds(e.runLedgerWrite())), 0)
		if round >= 3 {
			return
		}
		e.ledger.AppendRound(2)
	}
}
