package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const targetedRoundCount, targetedUnitCount, targetedSampleSize = 700, 8, 2

// runTargetedRounds returns how often the target was sampled, and how often the seed was not that of the first
// depot. Depots 0 and 1 order the proposers, know every VRF output in advance, and propose only if their
// seed omits the target. One of them opens the round whenever it can. isDown stops honest depots.
func runTargetedRounds(t *testing.T, version uint64, isDown func(round uint64, depotIndex int) bool) (sampledCount, redrawnCount int) {
	fixture := testchain.NewFixture(testchain.Options{Version: version, UnitCount: targetedUnitCount, Config: testchain.NewConfig(targetedSampleSize)})
	ledger, _ := chain.New(fixture.Network)
	buildBlock := func(proposer int, time protocol.Timestamp) *chain.Result {
		return ledger.Build(nil, time, proposer, fixture.ValidatorKeys[proposer])
	}
	ledger.Commit(buildBlock(0, testchain.StartTime))
	target, random := fixture.UnitKeys[0].GetPublicKey(), rand.New(rand.NewPCG(1, 1))
	for range targetedRoundCount {
		state := ledger.GetSnapshot().State
		current, input, opener := state.Round, state.NextSeed, 2
		for _, proposer := range random.Perm(testcommittee.DepotCount) {
			if proposer < testcommittee.MaxFaultyDepots {
				if buildBlock(proposer, current.Deadline).Snapshot.State.IsSampledNext(target) {
					continue
				}
				opener = proposer
			} else if isDown(current.Number, proposer) {
				continue
			}
			ledger.Commit(buildBlock(proposer, 0))
		}
		ledger.Commit(testutil.RequireValue(ledger.Verify(buildBlock(opener, current.Deadline).Block, chain.VerifyEntrySignatures)))
		opened := ledger.GetSnapshot().State
		if opened.Round.IsSampled(target) {
			sampledCount++
		}
		eligible := slices.Collect((testcommittee.AllDepots &^ state.DemotedDepots).All())
		first := eligible[current.Number%uint64(len(eligible))]
		if len(eligible) < testcommittee.Quorum || version < protocol.Version4 && state.DemotedDepots != 0 {
			t.Fatalf("round %d has the demoted depots %07b", current.Number, state.DemotedDepots)
		}
		key, networkID := fixture.ValidatorKeys[first], fixture.Network.ID
		if expected := testutil.RequireValue(protocol.VerifySeed(key.GetVRFKey(), networkID, input, key.ProveSeed(networkID, input))); opened.NextSeed != expected {
			if redrawnCount++; first >= testcommittee.MaxFaultyDepots && !isDown(current.Number, first) {
				t.Fatalf("round %d announces seed %s, expected %s of depot %d", opened.Round.Number, opened.NextSeed, expected, first)
			}
		}
	}
	t.Logf("version %d: sampled in %d of %d rounds, with %d redrawn seeds", version, sampledCount, targetedRoundCount, redrawnCount)
	return sampledCount, redrawnCount
}

func TestUnitTargetedByTwoDepotsKeepsHalfItsSamplingRate(t *testing.T) {
	const unbiasedCount = targetedRoundCount * targetedSampleSize / targetedUnitCount
	for _, version := range []uint64{protocol.Version3, protocol.LatestVersion} {
		sampledCount, redrawnCount := runTargetedRounds(t, version, func(uint64, int) bool { return false })
		if sampledCount < unbiasedCount/2 {
			t.Errorf("target is sampled in %d rounds of version %d, expected at least %d", sampledCount, version, unbiasedCount/2)
		}
		// Each redrawn seed costs the target at most one sample.
		var biasErr error
		if redrawnCount > testcommittee.MaxFaultyDepots {
			biasErr = fmt.Errorf("two depots redraw %d seeds, and the target is sampled in %d rounds instead of about %d", redrawnCount, sampledCount, unbiasedCount)
		}
		if version >= protocol.Version4 {
			testutil.RequireNoError(t, biasErr)
		} else {
			knownissue.ExpectFailure(t, "before version 4, two depots lower the sampling rate of a chosen unit", func() error { return biasErr })
		}
	}
}

func TestEachMissedTurnOfAnHonestDepotPermitsAtMostThreeWithheldSeeds(t *testing.T) {
	const outageInterval = 99
	const outageCount = targetedRoundCount / outageInterval
	// Depot 2 may have to open the round, so it stays up.
	_, redrawnCount := runTargetedRounds(t, protocol.LatestVersion, func(round uint64, depotIndex int) bool { return depotIndex > 2 && round%outageInterval == 0 })
	if limit := testcommittee.MaxFaultyDepots + (1+3)*outageCount; redrawnCount > limit || redrawnCount <= testcommittee.MaxFaultyDepots {
		t.Errorf("%d seeds are redrawn, expected more than %d and at most %d", redrawnCount, testcommittee.MaxFaultyDepots, limit)
	}
}
