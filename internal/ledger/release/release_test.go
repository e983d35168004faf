package release

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func newAggregatedRound(number uint64, scores []protocol.Score) Round {
	return Round{Model: protocol.RoundModel{Round: number}, IsAggregated: true, SampledCount: 10, Scores: scores, InitialModel: protocol.Hash{1}}
}

// runRounds finishes the aggregated rounds firstRound to lastRound at an interval of 72. All
// units report ratio. It describes each decision.
func runRounds(state *protocol.Release, firstRound, lastRound uint64, ratio float64) (decisions []string) {
	for number := firstRound; number <= lastRound; number++ {
		round := newAggregatedRound(number, repeatRatio(7, ratio))
		if decision := FinishRound(state, 72, &round); decision != (protocol.Decision{}) {
			decisions = append(decisions, fmt.Sprintf("round %d: %d against %d, %d sampled, %s",
				number, decision.CandidateRound, decision.BaselineRound, decision.Tally.SampledCount, decision.Effect))
		}
	}
	return decisions
}

func checkDecisions(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("decisions are %q, expected %q", actual, expected)
	}
}

func TestDefaultIntervalFollowsSampleFraction(t *testing.T) {
	actual := []uint32{ComputeInterval(0, 20000, 2000), ComputeInterval(0, 12, 12), ComputeInterval(0, 0, 0), ComputeInterval(0, protocol.MaxUnitCount, 1), ComputeInterval(5, 20000, 2000)}
	if expected := []uint32{72, 8, 8, 7549748, 5}; !slices.Equal(actual, expected) {
		t.Errorf("intervals are %v, expected %v", actual, expected)
	}
}

func TestCycleReleasesAndReturns(t *testing.T) {
	var state protocol.Release
	checkDecisions(t, runRounds(&state, 1, 200, 0.9), "round 98: 72 against 0, 80 sampled, released", "round 170: 144 against 72, 80 sampled, released")
	checkDecisions(t, runRounds(&state, 201, 250, 1.01), "round 242: 216 against 144, 80 sampled, none")
	checkDecisions(t, runRounds(&state, 251, 320, 2), "round 314: 288 against 144, 80 sampled, returned")
}

func TestVoidRoundAdvancesOnlyScoring(t *testing.T) {
	var state protocol.Release
	runRounds(&state, 1, 89, 0.9)
	before := state
	if FinishRound(&state, 72, &Round{SampledCount: 10}); state != before {
		t.Errorf("state is %+v, expected %+v", state, before)
	}
	runRounds(&state, 90, 90, 0.9)
	// During an outage, compromised units submit only in the rounds in which they are half of the sample.
	var decision protocol.Decision
	for index := 0; decision.Verdict == ""; index++ {
		decision = FinishRound(&state, 72, &Round{IsAggregated: index%2 == 0, SampledCount: 10, Scores: repeatRatio(5*(1-index%2), 0)})
	}
	if decision.Verdict != protocol.VerdictTooFewScores || decision.Tally.SampledCount != 80 {
		t.Errorf("decision is %+v, expected too few scores of 80 sampled units", decision)
	}
}

// computeQuorumProbability returns the probability that a fifth of the fleet is more than a third
// of the units that roundCount rounds sample.
func computeQuorumProbability(activeCount, sampledCount, roundCount int) (total float64) {
	probabilities := []float64{1}
	perRound := append([]float64{1}, make([]float64, sampledCount)...)
	for drawnCount := range sampledCount {
		for count := drawnCount; count >= 0; count-- {
			moved := perRound[count] * float64(activeCount/5-count) / float64(activeCount-drawnCount)
			perRound[count], perRound[count+1] = perRound[count]-moved, perRound[count+1]+moved
		}
	}
	for range roundCount {
		next := make([]float64, len(probabilities)+sampledCount)
		for earlierCount, earlier := range probabilities {
			for count, probability := range perRound {
				next[earlierCount+count] += earlier * probability
			}
		}
		probabilities = next
	}
	for _, probability := range probabilities[roundCount*sampledCount/3+1:] {
		total += probability
	}
	return total
}

func TestCompromisedUnitsReachNoQuorumInSmallSamples(t *testing.T) {
	for _, activeCount := range []int{1, 4, 5, 10, 12, 20, 25, 50, 200, 20_000} {
		for sampledCount := 1; sampledCount <= min(activeCount, 100); sampledCount++ {
			state := protocol.Release{}
			FinishRound(&state, 1, &Round{IsAggregated: true, ActiveCount: activeCount, SampledCount: uint32(sampledCount)})
			roundCount := int(state.Candidate.ScoringRounds)
			if probability := computeQuorumProbability(activeCount, sampledCount, roundCount); probability > 1e-6 || sampledCount == activeCount && roundCount != 1 {
				t.Errorf("%d of %d units score for %d rounds, with a false quorum at probability %v; expected at most 1e-6, and 1 round for a whole fleet",
					sampledCount, activeCount, roundCount, probability)
			}
		}
	}
}

func TestInitialModelYieldsUnlessCandidateIsClearlyWorse(t *testing.T) {
	var state protocol.Release
	checkDecisions(t, runRounds(&state, 1, 100, 2), "round 98: 72 against 0, 80 sampled, none")
	checkDecisions(t, runRounds(&state, 101, 250, 1.01), "round 170: 144 against 0, 80 sampled, released", "round 242: 216 against 144, 80 sampled, none")
}

func TestHoldSuspendsEffects(t *testing.T) {
	state := protocol.Release{IsHeld: true}
	checkDecisions(t, runRounds(&state, 1, 100, 0.9), "round 98: 72 against 0, 80 sampled, none")
	checkDecisions(t, runRounds(&state, 101, 200, 2), "round 170: 144 against 0, 80 sampled, none")
}

func TestReturnNeverCrossesReplacement(t *testing.T) {
	var state protocol.Release
	runRounds(&state, 1, 150, 0.9)
	Replace(&state, 151)
	checkDecisions(t, runRounds(&state, 151, 250, 2), "round 248: 222 against 72, 80 sampled, none")
	checkDecisions(t, runRounds(&state, 251, 320, 0.9), "round 320: 294 against 72, 80 sampled, released")
	checkDecisions(t, runRounds(&state, 321, 400, 2), "round 392: 366 against 294, 80 sampled, returned")
	Force(&state, 72, protocol.RoundModel{Round: 150})
	checkDecisions(t, runRounds(&state, 401, 470, 2), "round 464: 438 against 150, 80 sampled, none")
}

func TestRollBackDropsTheCandidate(t *testing.T) {
	var state protocol.Release
	runRounds(&state, 1, 150, 0.9)
	if RollBack(&state); state.Released.Round != 72 || state.HasCandidate() {
		t.Errorf("state after a rollback is %+v, expected released round 72 and no candidate", state)
	}
}

func TestShortIntervalDoesNotRepeatTransientLoss(t *testing.T) {
	state := protocol.Release{Released: protocol.RoundModel{Round: 1}}
	var returnRounds []uint64
	for number := uint64(1); number <= 100; number++ {
		round := newAggregatedRound(number, repeatRatio(10, 2))
		if FinishRound(&state, 4, &round).Effect == protocol.EffectReturned {
			returnRounds = append(returnRounds, number)
		}
	}
	if expected := []uint64{6, 50, 94}; !slices.Equal(returnRounds, expected) {
		t.Errorf("training returned after the rounds %v, expected %v", returnRounds, expected)
	}
	checkDecisions(t, runRounds(&protocol.Release{Released: state.Released}, 1, 170, 2), "round 98: 72 against 1, 80 sampled, returned", "round 170: 144 against 1, 80 sampled, returned")
}

func TestDownloadsSpreadEvenlyOverPhase(t *testing.T) {
	const unitCount, phaseRounds = 18_000, 18
	var counts [phaseRounds]int
	for unitIndex := range unitCount {
		remainingRounds := uint32(phaseRounds)
		for !IsDownloadDue(protocol.PublicKey(protocol.HashValue(unitIndex)), &protocol.RoundModel{}, remainingRounds) {
			remainingRounds--
		}
		counts[remainingRounds-1]++
	}
	if slices.Min(counts[:]) < 880 || slices.Max(counts[:]) > 1120 {
		t.Errorf("downloads per round are %v, expected about 1,000 each", counts)
	}
}
