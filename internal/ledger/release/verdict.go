package release

import "github.com/ciderlane/fedledger/protocol"

// AddScores counts one round in tally. scores holds the valid score of each committed update.
func AddScores(tally *protocol.Tally, sampledCount uint32, scores []protocol.Score) {
	tally.SampledCount += sampledCount
	for _, score := range scores {
		switch score {
		case protocol.ScoreAbsent:
			tally.AbsentCount++
		case protocol.ScoreAbstained:
			tally.AbstainedCount++
		default:
			tally.LevelCounts[score-protocol.FirstLevelScore]++
		}
	}
}

// ComputeVerdict evaluates a complete tally. Its thresholds count sampled units, because honest
// units may be offline while compromised ones never are.
func ComputeVerdict(tally *protocol.Tally) protocol.Verdict {
	falseCount, quorum := tally.SampledCount/falseScoreDivisor, tally.SampledCount/quorumDivisor
	scoreCount := CountScores(tally)
	majority := max(quorum, scoreCount/2)
	noWorseCount := countScoresUpTo(tally, 0)
	switch {
	case scoreCount <= quorum && tally.AbsentCount > max(quorum, falseCount+tally.AbstainedCount+scoreCount):
		return protocol.VerdictUngated
	case scoreCount <= quorum:
		return protocol.VerdictTooFewScores
	case scoreCount-countScoresUpTo(tally, clearLevel) > majority:
		return protocol.VerdictClearlyWorse
	case sumLevelsWithoutBest(tally, falseCount) <= 0:
		// Levels are logarithms, so they add up over releases, and there is no tolerance to compound.
		return protocol.VerdictNoWorse
	case countScoresUpTo(tally, -clearLevel) > majority && noWorseCount > falseCount+scoreCount-noWorseCount:
		// False scores can always make the sum positive, so a clear gain overrides it.
		return protocol.VerdictClearlyBetter
	default:
		return protocol.VerdictNotBetter
	}
}

// CountScores returns the number of scores in tally that state a level.
func CountScores(tally *protocol.Tally) (count uint32) {
	for _, levelCount := range tally.LevelCounts {
		count += levelCount
	}
	return count
}

func countScoresUpTo(tally *protocol.Tally, maxLevel int) (count uint32) {
	for index, level := range protocol.ListScoreLevels() {
		if level <= maxLevel {
			count += tally.LevelCounts[index]
		}
	}
	return count
}

// sumLevelsWithoutBest adds the levels of all scores except the droppedCount lowest, each
// raised to minSummedLevel.
func sumLevelsWithoutBest(tally *protocol.Tally, droppedCount uint32) (sum int64) {
	for index, level := range protocol.ListScoreLevels() {
		droppedAtLevel := min(droppedCount, tally.LevelCounts[index])
		droppedCount -= droppedAtLevel
		sum += int64(max(level, minSummedLevel)) * int64(tally.LevelCounts[index]-droppedAtLevel)
	}
	return sum
}
