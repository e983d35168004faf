package history

import (
	"crypto/sha256"
	"slices"
)

// Keys in the extension of a state.
const (
	keyNextSeed            = 7
	keyNextSampleThreshold = 8
)

// deriveSamples returns the sample of each task by index in the round that current opens, or nil if the record lacks an
// object. It checks that these are the announced ones, and that current announces the next ones correctly.
func (c *checker) deriveSamples(parent, current *chainBlock) map[int][]publicKey {
	before, after := parent.state, current.state
	config, units, set := c.decodeConfig(after.Config), c.decodeActiveUnits(after.Units),
		getField[taskSet](after.Extension, keyTasks)
	if config == nil || units == nil {
		return nil
	}
	if after.Version > 1 {
		hasDefault := current.views[0].spec.Status == "active" && getField[uint32](after.Extension, keyIdleRounds) == 0
		nextSeed := getField[digest](after.Extension, keyNextSeed)
		c.checkSeedWindows(parent, current)
		nextWindow := getField[seedWindow](after.Extension, keyNextWindow)
		_, expected := c.drawSamples(units.Active, nextSeed, nextWindow, set.NextSample, current.views, hasDefault)
		if actual := getField[digest](after.Extension, keyNextSampleThreshold); actual != expected {
			c.reportf(RuleManifest, "round %d announces the sample threshold %x, expected %x", after.Round.Number, actual, expected)
		}
	}
	seed, drawnUnits := getField[digest](before.Extension, keyNextSeed), units
	if seed == (digest{}) {
		seed = after.Round.Seed
	} else if drawnUnits = c.decodeActiveUnits(before.Units); drawnUnits == nil {
		return nil
	}
	window := getField[seedWindow](after.Extension, keyWindow)
	samples, _ := c.drawSamples(drawnUnits.Active, seed, window, set.Sample, current.views, true)
	for index, sample := range samples {
		samples[index] = slices.DeleteFunc(sample, func(key publicKey) bool {
			_, isActive := slices.BinarySearchFunc(units.Active, key, func(active unit, key publicKey) int {
				return compareKeys(active.Key, key)
			})
			return !isActive || current.views[index].Round.Phase == phaseIdle
		})
	}
	return samples
}

// drawSample returns the keys of the sampleSize units with the lowest scores, ascending by key, and
// the highest of those scores.
func drawSample(units []unit, seed digest, sampleSize int) (sample []publicKey, threshold digest) {
	type scoredUnit struct{ score, key [32]byte }
	var lowest []scoredUnit
	keepLowest := func() {
		slices.SortFunc(lowest, func(a, b scoredUnit) int { return compareKeys(a.score, b.score) })
		lowest = lowest[:min(sampleSize, len(lowest))]
	}
	// Once isTruncated, the first sampleSize of lowest are sorted, so a score above theirs is not in the sample.
	message, isTruncated := append(seed[:], seed[:]...), false
	for _, unit := range units {
		copy(message[len(seed):], unit.Key[:])
		if score := sha256.Sum256(message); !isTruncated || compareKeys(score, lowest[sampleSize-1].score) < 0 {
			lowest = append(lowest, scoredUnit{score, unit.Key})
		}
		if len(lowest) == 2*sampleSize && sampleSize > 0 {
			keepLowest()
			isTruncated = true
		}
	}
	keepLowest()
	for _, scored := range lowest {
		sample, threshold = append(sample, scored.key), scored.score
	}
	slices.SortFunc(sample, compareKeys)
	return sample, threshold
}
