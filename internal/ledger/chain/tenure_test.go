package chain_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const tenureUnitCount, tenureSampleSize = 400, 40

func openTenureLedger(tenure uint32) *testchain.Ledger {
	config := testchain.NewConfig(tenureSampleSize)
	config.Parameters.Tenure = tenure
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: tenureUnitCount, Config: config}))
	ledger.AddKeys(delegateKey)
	delegate := &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 100}
	ledger.AppendNext(ledger.SignProposal(protocol.Action{SetDelegate: delegate}))
	return ledger
}

func setTenure(ledger *testchain.Ledger, tenure uint32) {
	parameters := ledger.Chain.GetSnapshot().Config.Parameters
	parameters.Tenure = tenure
	ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
}

func TestTenureReplacesItsShareOfEachSample(t *testing.T) {
	for _, tenure := range []uint32{1, 4, protocol.MaxTenure} {
		t.Run(fmt.Sprint(tenure), func(t *testing.T) {
			const roundCount = 400
			ledger, entryCount := openTenureLedger(tenure), 0
			for roundIndex := range roundCount {
				previous, announced := ledger.Chain.GetSnapshot(), listAnnouncedUnits(ledger)
				if roundIndex%10 == 9 {
					ledger.Append(getRound(ledger).Deadline + 3_600_000) // It skips numbers.
					requireSample(t, ledger, announced)
				} else {
					testutil.RequireEqual(t, "sample", ledger.AppendCutoff().Snapshot.Sample, announced)
				}
				testutil.RequireEqual(t, "sample size", len(announced), tenureSampleSize)
				for _, unit := range previous.Units.Active {
					_, isSampled, _ := previous.State.FindSampledTask(unit.Key, nil)
					testutil.RequireEqual(t, "the unit's own result", isSampled, previous.IsSampled(unit.Key))
				}
				entryCount += len(slices.DeleteFunc(announced, previous.IsSampled))
			}
			// A tenth of the drawn units are in the previous sample. The exact size adds the units that fill a random
			// shortfall, which are fewer than the standard deviation of the drawn count.
			share, expected := float64(entryCount)/roundCount/tenureSampleSize, 0.9/float64(tenure)
			if share < 0.95*expected || share > expected+math.Sqrt(expected/tenureSampleSize) {
				t.Errorf("%.3f of a sample is new, expected about %.3f", share, expected)
			}
		})
	}
}

// The keys differ in few bits, which is the hardest case for the mixing function.
func TestTenureScoreGivesEveryKeyTheSameShare(t *testing.T) {
	const roundCount, tenure, share = 40_000, 4, 0.1
	limit := uint32(protocol.TaskScoreLimit * (1 - math.Pow(1-share, 1.0/tenure)))
	var window protocol.SeedWindow
	var counts [128]float64
	for roundIndex := range roundCount {
		window = window.Advance(protocol.HashValue(roundIndex), tenure)
		for bit := range counts {
			var key protocol.PublicKey
			if key[bit/8] = 1 << (bit % 8); protocol.ComputeTenureScore(window.Seeds, &key, 0) < limit {
				counts[bit]++
			}
		}
	}
	for bit, count := range counts {
		if deviation := math.Sqrt(roundCount * share * tenure); math.Abs(count-roundCount*share) > 4*deviation {
			t.Errorf("the key with bit %d has %.0f samples, expected %.0f", bit, count, roundCount*share)
		}
	}
}

// The attacker knows the window, the seed of the current round, and those of the next f rounds from faulty depots.
func TestChosenKeyGainsNoTenure(t *testing.T) {
	for name, testCase := range map[string]struct {
		tenure, laterTenure uint32
		isSwap              bool
	}{
		"enrollment": {8, 8, false}, "enrollment before a tenure": {1, 16, false},
		"swap": {16, 16, true}, "swap before a longer tenure": {2, 16, true}, "swap before a tenure": {1, 16, true},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := openTenureLedger(testCase.tenure)
			for range protocol.MaxTenure {
				finishRoundWithFinalSeed(ledger)
			}
			key := testchain.DeriveKey("chosen", 0).GetPublicKey()
			if testCase.isSwap {
				ledger.AppendNext(signSwap(ledger, ledger.UnitKeys[0].GetPublicKey(), key))
			} else {
				enrollment := &protocol.EnrollUnits{Units: []protocol.Unit{{Key: key, Name: "chosen"}}}
				ledger.AppendNext(ledger.SignProposal(protocol.Action{EnrollUnits: enrollment}))
			}
			setTenure(ledger, testCase.laterTenure)
			state := &ledger.Chain.GetSnapshot().State
			known, useCounts := state.NextWindow.Advance(state.NextSeed, math.MaxInt), map[uint32]int{}
			for roundIndex := range 3 * protocol.MaxTenure {
				if seed := finishRoundWithFinalSeed(ledger); roundIndex <= testcommittee.MaxFaultyDepots {
					known = known.Advance(seed, math.MaxInt)
				}
				snapshot := ledger.Chain.GetSnapshot()
				_, err := snapshot.Units.FindUnit(key)
				for _, seed := range snapshot.State.NextWindow.Seeds {
					if err == nil && slices.Contains(known.Seeds, seed) {
						useCounts[seed]++
					}
				}
			}
			// These are the gains without a tenure: one round per seed for an enrollment, and none for a swap.
			expectedSeedCount := 1 + testcommittee.MaxFaultyDepots
			if testCase.isSwap {
				expectedSeedCount = 0
			}
			testutil.RequireEqual(t, "known seeds that score the key", len(useCounts), expectedSeedCount)
			for _, useCount := range useCounts {
				testutil.RequireEqual(t, "samples of a known seed", useCount, 1)
			}
			snapshot := ledger.Chain.GetSnapshot()
			testutil.RequireValue(snapshot.Units.FindUnit(key))
			testutil.RequireEqual(t, "seed count", len(snapshot.State.Window.Seeds), int(testCase.laterTenure))
		})
	}
}

func TestEndOfTheTenureRemovesTheWindows(t *testing.T) {
	ledger := openTenureLedger(4)
	setTenure(ledger, 1)
	snapshot := ledger.AppendCutoff().Snapshot
	requireSample(t, ledger, slices.DeleteFunc(slices.Clone(snapshot.Sample), func(key protocol.PublicKey) bool {
		return !snapshot.State.Round.IsSampled(key)
	}))
	testutil.RequireEqual(t, "seed count", len(snapshot.State.Window.Seeds)+len(snapshot.State.NextWindow.Seeds), 0)
}

func TestInvalidTenureIsRefused(t *testing.T) {
	for version, tenure := range map[uint64]uint32{protocol.Version4: 2, protocol.Version5: protocol.MaxTenure + 1} {
		ledger := openDelegatedLedger(version)
		parameters := ledger.Chain.GetSnapshot().Config.Parameters
		parameters.Tenure = tenure
		entry := ledger.SignProposal(protocol.Action{ChangeParameters: &parameters})
		expected := protocol.CodeInvalidValue
		if version < protocol.Version5 {
			expected = protocol.CodeUnsupportedVersion
		}
		requireEntryCode(t, ledger, entry, expected)
	}
}
