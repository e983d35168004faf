package protocol

import (
	"encoding/binary"
	"slices"
)

// MaxTenure limits Parameters.Tenure.
const MaxTenure = 16

// SeedWindow holds the seeds from which the tasks with a tenure draw one round's samples. A unit's score is its lowest
// under the last k seeds, so a low score keeps it sampled for k rounds. It is zero while no task has a tenure above 1.
type SeedWindow struct {
	_ struct{} `cbor:",toarray"`
	// Seeds holds the first 4 bytes of the round's seed and of the earlier ones, newest first.
	Seeds []uint32 `json:"seeds"`
	// Lengths holds the number of seeds of each draw, in the order of TaskSample and then for DefaultTask. It is 0 for
	// a task with independent samples.
	Lengths []uint16 `json:"lengths"`
}

// Advance returns w after seed has entered it, with at most seedCount seeds.
func (w *SeedWindow) Advance(seed Hash, seedCount int) SeedWindow {
	seeds := slices.Concat([]uint32{binary.BigEndian.Uint32(seed[:])}, w.Seeds)
	return SeedWindow{Seeds: seeds[:min(seedCount, len(seeds))], Lengths: w.Lengths}
}

// getSeeds returns the seeds of the draw at position.
func (w *SeedWindow) getSeeds(position int) []uint32 {
	if position >= len(w.Lengths) {
		return nil
	}
	return w.Seeds[:min(int(w.Lengths[position]), len(w.Seeds))]
}

// ComputeTenureScore is the task score of unit for a task with a tenure. It uses the finalizer of SplitMix64, because
// 16 hashes per unit would delay a block by a second at a million units.
func ComputeTenureScore(seeds []uint32, unit *PublicKey, taskIndex uint16) uint32 {
	mixBits := func(value uint64) uint64 {
		value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
		value = (value ^ value>>27) * 0x94d049bb133111eb
		return value ^ value>>31
	}
	first, second := binary.BigEndian.Uint64(unit[:]), binary.BigEndian.Uint64(unit[8:])
	score := uint32(TaskScoreLimit)
	for _, seed := range seeds {
		score = min(score, uint32(mixBits(mixBits(first^uint64(seed)<<32^uint64(taskIndex))^second)>>33))
	}
	return score
}

// isInDefaultSample reports whether the score of unit for DefaultTask, which draws after sample, is within threshold.
func (w *SeedWindow) isInDefaultSample(sample *TaskSample, seed, threshold Hash, unit PublicKey) bool {
	if seeds := w.getSeeds(len(sample.Indexes)); len(seeds) > 0 {
		return 2*ComputeTenureScore(seeds, &unit, 0) < binary.BigEndian.Uint32(threshold[:])
	}
	return ComputeSampleScore(seed, unit).Compare(threshold) <= 0
}

// HasTenure reports whether an active task has a tenure above 1.
func (s *State) HasTenure() bool { return len(s.Window.Seeds) > 0 }

// GetExtraSwapRounds returns the rounds that a swap waits beyond Committee.GetSwapWaitingRounds, so that every seed
// against which its key can have been chosen has left the window, even if the tenure rises.
func (s *State) GetExtraSwapRounds() int {
	if s.HasTenure() {
		return MaxTenure - 1
	}
	return 0
}
