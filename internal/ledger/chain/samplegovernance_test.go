package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// appendRandomProposal changes the units or the sample size of the next round.
func appendRandomProposal(ledger *testchain.Ledger, random *rand.Rand) {
	settings, height := ledger.Chain.GetSnapshot().GetNextSettings(), len(ledger.Results)
	parameters := settings.Config.Parameters
	parameters.SampleSize = parameters.MinUpdates + random.Uint32N(20)
	ledger.AppendNext(ledger.SignProposal([]protocol.Action{
		{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: testchain.DeriveKey("new", height).GetPublicKey(), Name: fmt.Sprint("new-", height)}}}},
		{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{settings.Units.Active[random.IntN(len(settings.Units.Active))].Key}}},
		{ChangeParameters: &parameters},
	}[random.IntN(3)]))
}

// computeReferenceSample returns the sample of opened, whose previous round had the state announcing.
func computeReferenceSample(announcing, opened *chain.Snapshot) (keys []protocol.PublicKey) {
	seed, units := announcing.State.NextSeed, announcing.Units.Active
	if announcing.State.Version == protocol.Version1 {
		seed, units = opened.State.Round.Seed, opened.Units.Active
	}
	units = slices.SortedFunc(slices.Values(units), func(a, b protocol.Unit) int {
		return protocol.ComputeSampleScore(seed, a.Key).Compare(protocol.ComputeSampleScore(seed, b.Key))
	})
	for _, unit := range opened.Units.Active {
		if rank := slices.Index(units, unit); rank >= 0 && rank < int(opened.Config.Parameters.SampleSize) {
			keys = append(keys, unit.Key)
		}
	}
	return keys
}

// The chain caches the next two samples, and a depot that restarts or has lost its disk does not.
func TestSamplesAgreeAcrossProposalsRestartsAndTheUpgrade(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	config := testchain.NewConfig(announcedCount)
	config.Parameters.MinUpdates = 5
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version1, UnitCount: 24, Config: config}))
	ledger.AppendNext()
	for roundIndex := range 60 {
		announcing, firstHeight := ledger.Chain.GetSnapshot(), len(ledger.Results)
		restarted := testutil.RequireValue(chain.Restore(ledger.Network, &announcing.Header, ledger.GetObject))
		for range (roundIndex + 1) % 4 {
			appendRandomProposal(ledger, random)
		}
		if roundIndex == 2 {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{Upgrade: &protocol.Upgrade{Version: protocol.Version2}}))
			for depotIndex := range uint8(testcommittee.Quorum) {
				ledger.AppendNext(ledger.SignProposal(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: depotIndex}}))
			}
		}
		switch random.IntN(3) {
		case 0:
			ledger.AppendCutoff()
		case 1:
			ledger.Append(getRound(ledger).Deadline + 3_600_000)
		default:
			ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: getRound(ledger).Number}}))
		}
		requireSample(t, ledger, computeReferenceSample(announcing, ledger.Chain.GetSnapshot()))
		for _, result := range ledger.Results[firstHeight:] {
			restarted.Commit(testutil.RequireValue(restarted.Verify(result.Block, chain.TrustEntrySignatures)))
		}
	}
	testutil.RequireEqual(t, "version", ledger.Chain.GetSnapshot().State.Version, protocol.Version2)
}
