package chain_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Depots 0 and 1 order the proposers, know every VRF output in advance, and propose only if their
// seed omits the target. One of them opens the round whenever it can.
func TestUnitTargetedByTwoDepotsKeepsHalfItsSamplingRate(t *testing.T) {
	const roundCount, unitCount, sampleSize = 700, 8, 2
	fixture := testchain.NewFixture(testchain.Options{UnitCount: unitCount, Config: testchain.NewConfig(sampleSize)})
	ledger, _ := chain.New(fixture.Network)
	buildBlock := func(proposer int, time protocol.Timestamp) *chain.Result {
		return ledger.Build(nil, time, proposer, fixture.ValidatorKeys[proposer])
	}
	ledger.Commit(buildBlock(0, testchain.StartTime))
	target, random, sampledCount := fixture.UnitKeys[0].GetPublicKey(), rand.New(rand.NewPCG(1, 1)), 0
	for range roundCount {
		current, input, opener := ledger.GetSnapshot().State.Round, ledger.GetSnapshot().State.NextSeed, 2
		for _, proposer := range random.Perm(protocol.DepotCount) {
			if proposer < protocol.MaxFaultyDepots {
				if buildBlock(proposer, current.Deadline).Snapshot.State.IsSampledNext(target) {
					continue
				}
				opener = proposer
			}
			ledger.Commit(buildBlock(proposer, 0))
		}
		ledger.Commit(testutil.RequireValue(ledger.Verify(buildBlock(opener, current.Deadline).Block, chain.VerifyEntrySignatures)))
		opened := ledger.GetSnapshot().State
		if opened.Round.IsSampled(target) {
			sampledCount++
		}
		if first := current.Number % protocol.DepotCount; first >= protocol.MaxFaultyDepots {
			key, networkID := fixture.ValidatorKeys[first], fixture.Network.ID
			if expected := testutil.RequireValue(protocol.VerifySeed(key.GetVRFKey(), networkID, input, key.ProveSeed(networkID, input))); opened.NextSeed != expected {
				t.Fatalf("round %d announces seed %s, expected %s of depot %d", opened.Round.Number, opened.NextSeed, expected, first)
			}
		}
	}
	const unbiasedCount = roundCount * sampleSize / unitCount
	t.Logf("sampled in %d of %d rounds; %d without bias", sampledCount, roundCount, unbiasedCount)
	if sampledCount < unbiasedCount/2 {
		t.Errorf("target is sampled in %d rounds, expected at least %d", sampledCount, unbiasedCount/2)
	}
	knownissue.ExpectFailure(t, "two depots lower the sampling rate of a chosen unit", func() error {
		const standardDeviation = 11 // It is that of a binomial count with probability 1/4.
		if sampledCount < unbiasedCount-standardDeviation {
			return fmt.Errorf("target is sampled in %d rounds, expected about %d", sampledCount, unbiasedCount)
		}
		return nil
	})
}
