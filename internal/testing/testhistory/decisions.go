package testhistory

import "github.com/ciderlane/fedledger/protocol"

// DecideInVoidRounds scores one candidate with each of lossRatios, and abandons the round of each
// decision. It returns their effects, after one more aggregated round.
func (h *History) DecideInVoidRounds(lossRatios ...float64) (effects []protocol.Effect) {
	for len(effects) < len(lossRatios) {
		state := &h.Chain.GetSnapshot().State.Release
		round := Round{Score: protocol.NewScore(lossRatios[len(effects)], 1), IsAbandoned: state.IsScoring() && state.Candidate.ScoringRounds == 1}
		if decision := h.AppendRound(round).Decision; decision.Verdict != "" {
			effects = append(effects, decision.Effect)
		}
	}
	h.AppendRounds(1)
	return effects
}
