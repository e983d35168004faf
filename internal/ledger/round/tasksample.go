package round

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/ciderlane/fedledger/protocol"
)

// Draw requests the sample of one task.
type Draw struct {
	TaskIndex uint16
	Spec      *protocol.TaskSpec
	// Keys is the list that Spec.Units names.
	Keys       []protocol.PublicKey
	SampleSize uint32
	// Seeds is the task's part of the SeedWindow. It is empty for independent samples.
	Seeds []uint32
}

// SortDraws puts draws in drawing order: lists, fractions and then the tasks with all units, each from the smallest,
// and the default task last. A task with few eligible units thereby loses none to a task that has others.
func SortDraws(draws []Draw) {
	getWidth := func(draw *Draw) uint32 {
		if draw.TaskIndex == 0 {
			return 3 * protocol.BucketCount
		}
		return cmp.Or(draw.Spec.UnitCount, protocol.BucketCount+cmp.Or(draw.Spec.BucketCount, protocol.BucketCount+1))
	}
	slices.SortFunc(draws, func(a, b Draw) int {
		return cmp.Or(cmp.Compare(getWidth(&a), getWidth(&b)), cmp.Compare(a.TaskIndex, b.TaskIndex))
	})
}

// findBuckets returns the range of activeUnits that is eligible for a task without a list.
func findBuckets(spec *protocol.TaskSpec, activeUnits []protocol.Unit) (start, end int) {
	findBucket := func(bucket uint32) int {
		return sort.Search(len(activeUnits), func(index int) bool {
			return activeUnits[index].Key.GetBucket() >= bucket
		})
	}
	start = findBucket(spec.FirstBucket)
	return start, max(start, findBucket(spec.FirstBucket+cmp.Or(spec.BucketCount, protocol.BucketCount)))
}

// CountEligibleUnits returns the size of the population of a task. A list counts with its inactive keys.
func CountEligibleUnits(spec *protocol.TaskSpec, activeUnits []protocol.Unit) int {
	start, end := findBuckets(spec, activeUnits)
	return cmp.Or(int(spec.UnitCount), end-start)
}

// listEligible iterates over the ascending indexes of the eligible elements of activeUnits.
func (d *Draw) listEligible(activeUnits []protocol.Unit) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, key := range d.Keys {
			index, isActive := slices.BinarySearchFunc(activeUnits, protocol.Unit{Key: key}, protocol.CompareUnits)
			if isActive && !yield(index) {
				return
			}
		}
		for index, end := findBuckets(d.Spec, activeUnits); len(d.Keys) == 0 && index < end && yield(index); {
			index++
		}
	}
}

// Samples is the result of DrawSamples.
type Samples struct {
	// Keys maps the index of each drawn task to its units, in key order.
	Keys  map[uint16][]protocol.PublicKey
	Tasks protocol.TaskSample
	// Threshold is Round.SampleThreshold of the default task.
	Threshold protocol.Hash
}

// DrawSamples returns disjoint samples for draws, which SortDraws has ordered. It hashes each unit once.
func DrawSamples(seed protocol.Hash, activeUnits []protocol.Unit, draws []Draw) *Samples {
	samples := &Samples{Keys: map[uint16][]protocol.PublicKey{}}
	if len(draws) == 1 && draws[0].TaskIndex == 0 && len(draws[0].Seeds) == 0 {
		samples.Keys[0], samples.Threshold = SelectSample(seed, activeUnits, draws[0].SampleSize)
		return samples
	}
	prefixes, isTaken := make([]uint64, len(activeUnits)), make([]bool, len(activeUnits))
	needsPrefixes := slices.ContainsFunc(draws, func(draw Draw) bool { return len(draw.Seeds) == 0 })
	for index := 0; needsPrefixes && index < len(activeUnits); index++ {
		score := protocol.ComputeSampleScore(seed, activeUnits[index].Key)
		prefixes[index] = binary.BigEndian.Uint64(score[:])
	}
	var eligibleIndexes []int32
	var scores []uint32
	for _, draw := range draws {
		eligibleIndexes, scores = eligibleIndexes[:0], scores[:0]
		for index := range draw.listEligible(activeUnits) {
			if !isTaken[index] {
				score := protocol.ComputeTaskScore(prefixes[index], draw.TaskIndex)
				if len(draw.Seeds) > 0 {
					score = protocol.ComputeTenureScore(draw.Seeds, &activeUnits[index].Key, draw.TaskIndex)
				}
				eligibleIndexes, scores = append(eligibleIndexes, int32(index)), append(scores, score)
			}
		}
		limit := selectScore(scores, int(draw.SampleSize))
		var keys []protocol.PublicKey
		for position, index := range eligibleIndexes {
			if scores[position] < limit {
				keys, isTaken[index] = append(keys, activeUnits[index].Key), true
			}
		}
		if draw.TaskIndex > 0 {
			samples.Tasks.Indexes = append(samples.Tasks.Indexes, draw.TaskIndex)
			samples.Tasks.Limits = append(samples.Tasks.Limits, limit)
		} else if limit > 0 { // Its task score is a prefix of the score. The constant rest compresses in a notice.
			samples.Threshold = protocol.Hash(bytes.Repeat([]byte{0xff}, len(samples.Threshold)))
			binary.BigEndian.PutUint32(samples.Threshold[:], 2*limit-1)
		}
		samples.Keys[draw.TaskIndex] = keys
	}
	return samples
}

// selectScore returns the element of scores that has rank smaller or equal ones before it, or TaskScoreLimit.
func selectScore(scores []uint32, rank int) uint32 {
	if rank >= len(scores) {
		return protocol.TaskScoreLimit
	}
	const binCount = 1024
	const binWidth = protocol.TaskScoreLimit / binCount
	var counts [binCount]int
	for _, score := range scores {
		counts[score/binWidth]++
	}
	var bin uint32
	for ; rank >= counts[bin]; bin++ {
		rank -= counts[bin]
	}
	binScores := make([]uint32, 0, counts[bin])
	for _, score := range scores {
		if score/binWidth == bin {
			binScores = append(binScores, score)
		}
	}
	slices.Sort(binScores)
	return binScores[rank]
}

// CheckCapacity checks that each of the ordered draws has enough units even if the earlier ones take as many of them
// as they can.
func CheckCapacity(activeUnits []protocol.Unit, draws []Draw) error {
	takenCounts := make([]int, len(draws))
	for position := range draws {
		draw, sharedCounts := &draws[position], make([]int, len(draws))
		if len(draw.Keys) > 0 {
			for index := range draw.listEligible(activeUnits) {
				for later := position; later < len(draws); later++ {
					if draws[later].Spec.ContainsUnit(activeUnits[index].Key, draws[later].Keys) {
						sharedCounts[later]++
					}
				}
			}
		}
		for later := position; later < len(draws) && len(draw.Keys) == 0; later++ {
			if later == position || draws[later].Spec.BucketCount == 0 { // Fractions are disjoint.
				sharedCounts[later] = CountEligibleUnits(draw.Spec, activeUnits)
			}
		}
		if eligibleCount := sharedCounts[position]; eligibleCount-takenCounts[position] < int(draw.SampleSize) {
			return protocol.Errorf(protocol.CodeInvalidValue,
				"task %s has sample_size %d, but %d eligible units, of which other tasks may sample %d; "+
					"lower a sample_size first",
				draw.Spec.Name, draw.SampleSize, eligibleCount, min(eligibleCount, takenCounts[position]))
		}
		for later := position + 1; later < len(draws); later++ {
			takenCounts[later] += min(sharedCounts[later], int(draw.SampleSize))
		}
	}
	return nil
}
