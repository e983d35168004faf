package release

// The constants of the rule are part of the protocol. journal/release-rule.md has their reasons.
const (
	// One in falseScoreDivisor sampled units may report any score.
	falseScoreDivisor = 5
	// A verdict needs the reports of more than one in quorumDivisor sampled units.
	quorumDivisor = 3
	// clearLevel is the score level, about 5% of the loss, of a clear difference.
	clearLevel = 50
	// minSummedLevel limits the gain that one score adds to a sum. A sample often holds a few more
	// compromised units than their share, and each could otherwise outweigh many honest scores.
	minSummedLevel = -20

	// The default interval samples each unit sampledTenthsPerInterval / 10 times. A sampled round
	// transfers two files, so one candidate per interval adds 7% to a unit's traffic.
	sampledTenthsPerInterval = 72
	// The download phase and the scoring phase each last the interval divided by phaseDivisor.
	phaseDivisor = 4
	// usualScoringRounds limits the scoring phase, unless minTallySize needs more.
	usualScoringRounds = 8
	// A tally samples at least minTallySize units, times the unsampled share of the fleet. A fifth
	// of the fleet then reaches the quorum in fewer than one of a million tallies.
	minTallySize = 300
	// recoveryRounds of training separate a return from a candidate that can cause another. Momentum
	// overshoots for some rounds, so a short interval would otherwise repeat those rounds forever.
	recoveryRounds = 40
)
