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

// deriveSample returns the sample of the round that opens in after, whose registry is units. It checks
// that this is the announced one, and that after announces the next one correctly.
func (c *checker) deriveSample(before, after *state, units *unitRegistry, sampleSize int) []publicKey {
	if after.Version > 1 {
		_, expected := drawSample(units.Active, getField[digest](after.Extension, keyNextSeed), sampleSize)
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
	sample, _ := drawSample(drawnUnits.Active, seed, sampleSize)
	return slices.DeleteFunc(sample, func(key publicKey) bool {
		_, isActive := slices.BinarySearchFunc(units.Active, key, func(active unit, key publicKey) int { return compareKeys(active.Key, key) })
		return !isActive
	})
}

// drawSample returns the keys of the sampleSize units with the lowest scores, ascending by key, and
// the highest of those scores.
func drawSample(units []unit, seed digest, sampleSize int) (sample []publicKey, threshold digest) {
	type candidate struct{ score, key [32]byte }
	var candidates []candidate
	keepLowest := func() {
		slices.SortFunc(candidates, func(a, b candidate) int { return compareKeys(a.score, b.score) })
		candidates = candidates[:min(sampleSize, len(candidates))]
	}
	// Once isTruncated, the first sampleSize candidates are sorted, so a score above theirs is not in the sample.
	message, isTruncated := append(seed[:], seed[:]...), false
	for _, unit := range units {
		copy(message[len(seed):], unit.Key[:])
		if score := sha256.Sum256(message); !isTruncated || compareKeys(score, candidates[sampleSize-1].score) < 0 {
			candidates = append(candidates, candidate{score, unit.Key})
		}
		if len(candidates) == 2*sampleSize && sampleSize > 0 {
			keepLowest()
			isTruncated = true
		}
	}
	keepLowest()
	for _, candidate := range candidates {
		sample, threshold = append(sample, candidate.key), candidate.score
	}
	slices.SortFunc(sample, compareKeys)
	return sample, threshold
}
