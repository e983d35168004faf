package protocol

import (
	"encoding/binary"
	"slices"
)

// TaskSample describes the samples of the tasks other than DefaultTask under one seed. A unit belongs to the first
// task for which it is eligible and has a task score below the limit. DefaultTask draws from the remaining units.
type TaskSample struct {
	_       struct{} `cbor:",toarray"`
	Indexes []uint16 `json:"indexes"`
	Limits  []uint32 `json:"limits"`
}

// TaskScoreLimit is greater than every task score.
const TaskScoreLimit = 1 << 31

// ComputeTaskScore derives the score for the task with taskIndex from the first 8 bytes of ComputeSampleScore. The
// scores of two tasks are independent, and one hash per unit serves all tasks.
func ComputeTaskScore(scorePrefix uint64, taskIndex uint16) uint32 {
	return (uint32(scorePrefix>>32) + uint32(taskIndex)*uint32(scorePrefix)) >> 1
}

// FindTask returns the index of the task that samples unit under seed, or 0 if only DefaultTask can.
func (t *TaskSample) FindTask(seed Hash, window *SeedWindow, unit PublicKey,
	isEligible func(taskIndex int) (bool, error)) (int, error) {
	score := ComputeSampleScore(seed, unit)
	for position, index := range t.Indexes[:min(len(t.Indexes), len(t.Limits))] {
		taskScore := ComputeTaskScore(binary.BigEndian.Uint64(score[:]), index)
		if seeds := window.getSeeds(position); len(seeds) > 0 {
			taskScore = ComputeTenureScore(seeds, &unit, index)
		}
		if taskScore < t.Limits[position] {
			if isSampled, err := isEligible(int(index)); isSampled || err != nil {
				return int(index), err
			}
		}
	}
	return 0, nil
}

// GetBucket returns the first two bytes of k. Keys are uniform, so a range of buckets is a stable random fraction of
// the units, and is contiguous in a UnitRegistry.
func (k PublicKey) GetBucket() uint32 { return uint32(binary.BigEndian.Uint16(k[:])) }

// ContainsUnit reports whether unit is eligible. For a task with a list, keys is that list or the page of unit.
func (t *TaskSpec) ContainsUnit(unit PublicKey, keys []PublicKey) bool {
	if t.UnitCount > 0 {
		_, isListed := slices.BinarySearchFunc(keys, unit, PublicKey.Compare)
		return isListed
	}
	return t.BucketCount == 0 || unit.GetBucket() >= t.FirstBucket && unit.GetBucket()-t.FirstBucket < t.BucketCount
}

// IsEligible is ContainsUnit for a light client.
func (t *TaskSpec) IsEligible(unit PublicKey, source ObjectSource) (bool, error) {
	if t.UnitCount == 0 {
		return t.ContainsUnit(unit, nil), nil
	}
	index, err := LoadObject[UnitPageIndex](source, t.UnitPages)
	if err != nil {
		return false, err
	}
	page, err := LoadObject[[]PublicKey](source, index.Pages[unit[0]])
	return err == nil && t.ContainsUnit(unit, *page), err
}

// HashUnitList passes the objects of a list of eligible keys to hashObject, and returns TaskSpec.Units and UnitPages.
func HashUnitList(keys []PublicKey, hashObject func(any) Hash) (units, unitPages Hash) {
	var pages [UnitPageCount][]PublicKey
	for _, key := range keys {
		pages[key[0]] = append(pages[key[0]], key)
	}
	var index UnitPageIndex
	for pageIndex, page := range pages {
		index.Pages[pageIndex] = hashObject(page)
	}
	return hashObject(keys), hashObject(&index)
}

// FindSampledTask returns the task that samples unit in the current round, under the conditions of Round.IsSampled.
// s is the state that a header commits to. source is asked only for the directory and for pages of lists.
func (s *State) FindSampledTask(unit PublicKey, source ObjectSource) (name TaskName, isSampled bool, err error) {
	index, name, err := s.findTask(&s.Tasks.Sample, s.Round.Seed, &s.Window, unit, source)
	if index == 0 {
		return name, err == nil && s.Round.SampledCount > 0 &&
			s.Window.isInDefaultSample(&s.Tasks.Sample, s.Round.Seed, s.Round.SampleThreshold, unit), err
	}
	return name, !slices.Contains(s.Tasks.Overdue, uint16(index)), err
}

// FindNextSampledTask is FindSampledTask for the announced sample.
func (s *State) FindNextSampledTask(unit PublicKey, source ObjectSource) (name TaskName, isSampled bool, err error) {
	index, name, err := s.findTask(&s.Tasks.NextSample, s.NextSeed, &s.NextWindow, unit, source)
	return name, err == nil && (index > 0 || s.IsSampledNext(unit)), err
}

func (s *State) findTask(sample *TaskSample, seed Hash, window *SeedWindow, unit PublicKey, source ObjectSource,
) (int, TaskName, error) {
	var directory *TaskDirectory
	index, err := sample.FindTask(seed, window, unit, func(index int) (_ bool, err error) {
		if directory == nil {
			if directory, err = s.LoadTaskDirectory(source); err != nil {
				return false, err
			}
		}
		if index >= len(directory.Tasks) {
			return false, Errorf(CodeInvalidBlock, "sample names task %d of %d", index, len(directory.Tasks))
		}
		return directory.Tasks[index].IsEligible(unit, source)
	})
	if index == 0 || err != nil {
		return 0, DefaultTask, err
	}
	return index, directory.Tasks[index].Name, nil
}
