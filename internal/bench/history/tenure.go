package history

import (
	"encoding/binary"
	"slices"
)

// The keys of the section "Tenure" of docs/protocol.md.
const (
	keyWindow, keyNextWindow, keyWindowResets = 22, 23, 24
	tenureKey                                 = 17
)

type seedWindow struct {
	_       struct{} `cbor:",toarray"`
	Seeds   []uint32
	Lengths []int
}

// getTenure returns 0 unless the task of view is active.
func (c *checker) getTenure(view *taskView) int {
	if config := c.decodeConfig(view.Config); config != nil && view.spec.Status == "active" {
		return getField[int](config.Parameters.Extension, tenureKey)
	}
	return 0
}

// checkSeedWindows checks the seeds of both windows of current, which opens a round.
func (c *checker) checkSeedWindows(parent, current *chainBlock) {
	before, after, tenure := parent.state, current.state, 0
	for _, view := range current.views {
		tenure = max(tenure, c.getTenure(view))
	}
	var seeds, nextSeeds []uint32
	if tenure > 1 {
		seeds = getField[seedWindow](before.Extension, keyNextWindow).Seeds
		if getField[int](before.Extension, keyWindowResets) > 0 || seeds == nil && before.Round.Phase != phaseGenesis {
			tenure = 1
		}
		if seeds == nil {
			seeds = []uint32{binary.BigEndian.Uint32(after.Round.Seed[:])}
		}
		nextSeed := getField[digest](after.Extension, keyNextSeed)
		nextSeeds = append([]uint32{binary.BigEndian.Uint32(nextSeed[:])}, seeds[:min(tenure-1, len(seeds))]...)
	}
	for key, expected := range map[int][]uint32{keyWindow: seeds, keyNextWindow: nextSeeds} {
		if actual := getField[seedWindow](after.Extension, key).Seeds; !slices.Equal(actual, expected) {
			c.reportf(RuleManifest, "round %d has the window seeds %x, expected %x",
				after.Round.Number, actual, expected)
		}
	}
}

// selectSeeds returns the seeds of the draw with drawIndex, and checks the length that window states for units.
func (c *checker) selectSeeds(window seedWindow, drawIndex int, view *taskView) (seeds []uint32) {
	if tenure := c.getTenure(view); tenure > 1 {
		seeds = window.Seeds[:min(tenure, len(window.Seeds))]
	}
	// A default task without a draw has no length.
	if drawIndex < len(window.Lengths) && window.Lengths[drawIndex] != len(seeds) {
		c.reportf(RuleManifest, "draw %d has %d seeds, expected %d", drawIndex, window.Lengths[drawIndex], len(seeds))
	}
	return seeds
}

func computeTenureScore(seeds []uint32, key publicKey, taskIndex int) uint32 {
	lowest := ^uint64(0)
	for _, seed := range seeds {
		value := uint64(seed)<<32 + uint64(taskIndex)
		for offset := 0; offset < 16; offset += 8 {
			value ^= binary.BigEndian.Uint64(key[offset:])
			value = 0xbf58476d1ce4e5b9 * (value ^ value>>30)
			value = 0x94d049bb133111eb * (value ^ value>>27)
			value ^= value >> 31
		}
		lowest = min(lowest, value)
	}
	return uint32(lowest >> 33)
}
