package chain

import (
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

type sampleInput struct {
	seed  protocol.Hash
	units *protocol.UnitRegistry
	size  uint32
}

// drawnSample is an immutable result of round.SelectSample, which the first call of getResult computes.
type drawnSample struct {
	input     sampleInput
	getResult func() (keys []protocol.PublicKey, threshold protocol.Hash)
}

// redraw returns the sample of input, which is d if that is not nil and has the same input.
func (d *drawnSample) redraw(input sampleInput) *drawnSample {
	if d == nil || d.input != input {
		d = &drawnSample{input, sync.OnceValues(func() ([]protocol.PublicKey, protocol.Hash) {
			return round.SelectSample(input.seed, input.units.Active, input.size)
		})}
	}
	return d
}

// drawSamples sets the sample of the round that the block opens, and announces that of the next
// round with revealedSeed.
//
// A sample is drawn from the units that were active at its announcement. A key that is enrolled
// later could otherwise be chosen for its score, and would displace a unit that has prepared.
func (b *blockBuilder) drawSamples(opened *protocol.Round, revealedSeed protocol.Hash) {
	next, parent := &b.next, b.chain.snapshot
	state, sampleSize := &next.State, next.Config.Parameters.SampleSize
	sampleUnits := next.Units
	opened.Seed = revealedSeed
	if state.HasNextSample() {
		opened.Seed, state.NextSeed, sampleUnits = state.NextSeed, revealedSeed, parent.Units
	} else if state.Version > protocol.Version1 {
		state.NextSeed = protocol.HashBytes(revealedSeed[:])
	}
	current := next.announcedSample.redraw(sampleInput{opened.Seed, sampleUnits, sampleSize})
	next.Sample, opened.SampleThreshold = current.getResult()
	state.SampleUnits = protocol.Hash{}
	if !haveSameUnits(sampleUnits, next.Units) {
		state.SampleUnits = parent.State.Units
		next.Sample = keepActiveUnits(slices.Clone(next.Sample), next.Units)
	}
	opened.SampledCount = uint32(len(next.Sample))
	if state.HasNextSample() {
		next.announcedSample = next.revealedSample.redraw(sampleInput{state.NextSeed, next.Units, sampleSize})
		_, state.NextSampleThreshold = next.announcedSample.getResult()
	}
}

// deferSample records the input of the sample of the revealed seed, and returns Result.PrepareSample.
func (s *Snapshot) deferSample() func() {
	settings := s.GetNextSettings()
	s.revealedSample = s.revealedSample.redraw(sampleInput{s.State.RevealedSeed, settings.Units, settings.Config.Parameters.SampleSize})
	getResult := s.revealedSample.getResult
	return func() { getResult() }
}

// restoreSample sets Sample from the state of a block that opens a round.
func (s *Snapshot) restoreSample(source ObjectSource) error {
	s.Sample = round.ListSample(&s.State.Round, s.Units.Active)
	if s.State.SampleUnits != (protocol.Hash{}) {
		sampleUnits, _, err := loadUnits(source, s.State.SampleUnits, s)
		if err != nil {
			return err
		}
		s.Sample = keepActiveUnits(s.Sample, sampleUnits)
	}
	return compareField("sampled count", s.State.Round.SampledCount, uint32(len(s.Sample)))
}

// keepActiveUnits deletes the elements of keys that are not active in units.
func keepActiveUnits(keys []protocol.PublicKey, units *protocol.UnitRegistry) []protocol.PublicKey {
	return slices.DeleteFunc(keys, func(key protocol.PublicKey) bool {
		_, err := units.FindUnit(key)
		return err != nil
	})
}

// IsSampled reports whether unit is in the sample of the current round.
func (s *Snapshot) IsSampled(unit protocol.PublicKey) bool {
	_, isFound := slices.BinarySearchFunc(s.Sample, unit, protocol.PublicKey.Compare)
	return isFound
}
