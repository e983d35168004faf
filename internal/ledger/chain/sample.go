package chain

import (
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// drawnSample is an immutable result of round.DrawSamples, which the first call of getResult computes.
type drawnSample struct {
	seed      protocol.Hash
	units     *protocol.UnitRegistry
	draws     []round.Draw
	getResult func() *round.Samples
}

// redraw returns the samples of its arguments, which are d if that is not nil and has the same ones. The index of a
// task determines its eligible units.
func (d *drawnSample) redraw(seed protocol.Hash, units *protocol.UnitRegistry, draws []round.Draw) *drawnSample {
	if d != nil && d.seed == seed && d.units == units && slices.EqualFunc(d.draws, draws, func(a, b round.Draw) bool {
		return a.TaskIndex == b.TaskIndex && a.SampleSize == b.SampleSize && slices.Equal(a.Seeds, b.Seeds)
	}) {
		return d
	}
	return &drawnSample{seed, units, draws, sync.OnceValue(func() *round.Samples {
		return round.DrawSamples(seed, units.Active, draws)
	})}
}

// planDraws returns the draws of the round that opens next and of the one after it, and the State.IdleRounds of each
// task between them. An overdue task has a draw too, so that its delay changes no announced sample.
//
// specs is the directory in force before that opening. A task that is not active in it has no announced sample, so its
// units would check in too late. It is idle for one round.
func (s *Snapshot) planDraws(specs []protocol.TaskSpec, getConfig configSelector,
) (current, announced []round.Draw, idleRounds []uint32) {
	idleRounds = make([]uint32, len(s.governed.Next.Tasks.Tasks))
	current = s.governed.ListDraws(func(index int, task *governance.Task) uint32 {
		parameters, remaining := &getConfig(task).Parameters, uint32(1)
		idleRounds[index] = max(1, parameters.RoundInterval) - 1
		if index < len(specs) && specs[index].Status == protocol.TaskActive {
			remaining = min(s.tasks[index].state.IdleRounds, idleRounds[index])
		}
		if remaining == 0 {
			return parameters.SampleSize
		}
		idleRounds[index] = remaining - 1
		return 0
	})
	announced = s.governed.ListDraws(func(index int, task *governance.Task) uint32 {
		if idleRounds[index] > 0 {
			return 0
		}
		return getConfig(task).Parameters.SampleSize
	})
	return current, announced, idleRounds
}

// drawSamples returns the samples of the round that the block opens, and announces those of the next
// round with revealedSeed.
//
// A sample is drawn from the units that were active at its announcement. A key that is enrolled
// later could otherwise be chosen for its score, and would displace a unit that has prepared.
func (b *blockBuilder) drawSamples(revealedSeed protocol.Hash) *round.Samples {
	next, parent := &b.next, b.chain.snapshot
	state, sampleUnits := &next.State, next.Units
	state.Round.Seed = revealedSeed
	if state.HasNextSample() {
		state.Round.Seed, state.NextSeed, sampleUnits = state.NextSeed, revealedSeed, parent.Units
	} else if state.Version > protocol.Version1 {
		state.NextSeed = protocol.HashBytes(revealedSeed[:])
	}
	draws, nextDraws, idleRounds := next.planDraws(parent.governed.Current.Tasks.Tasks, getCurrentConfig)
	state.Window, state.NextWindow, state.WindowResets = next.planWindows(state.Round.Seed, state.NextSeed,
		getCurrentConfig)
	next.assignSeeds(draws, &state.Window, getCurrentConfig)
	next.assignSeeds(nextDraws, &state.NextWindow, getCurrentConfig)
	for index, count := range idleRounds {
		b.editTask(index).state.IdleRounds = count
	}
	current := next.announcedSample.redraw(state.Round.Seed, sampleUnits, draws).getResult()
	state.SampleUnits, state.Tasks.Sample = protocol.Hash{}, current.Tasks
	if !haveSameUnits(sampleUnits, next.Units) {
		state.SampleUnits = parent.State.Units
	}
	if state.HasNextSample() {
		next.announcedSample = next.revealedSample.redraw(state.NextSeed, next.Units, nextDraws)
		announced := next.announcedSample.getResult()
		state.NextSampleThreshold, state.Tasks.NextSample = announced.Threshold, announced.Tasks
	}
	return current
}

// deferSamples records the inputs of the draws of the next opening, and returns Result.PrepareSample.
func (s *Snapshot) deferSamples() func() {
	getConfig := func(task *governance.Task) *protocol.Config { return task.NextConfig }
	draws, nextDraws, _ := s.planDraws(s.governed.Current.Tasks.Tasks, getConfig)
	window, nextWindow, _ := s.planWindows(s.State.NextSeed, s.State.RevealedSeed, getConfig)
	s.assignSeeds(draws, &window, getConfig)
	s.assignSeeds(nextDraws, &nextWindow, getConfig)
	s.announcedSample = s.announcedSample.redraw(s.State.NextSeed, s.Units, draws)
	s.revealedSample = s.revealedSample.redraw(s.State.RevealedSeed, s.governed.Next.Units, nextDraws)
	announced, revealed := s.announcedSample, s.revealedSample
	return func() {
		announced.getResult()
		if revealed.seed != (protocol.Hash{}) {
			revealed.getResult()
		}
	}
}

// restoreSamples sets the sample of each open task from the state of a block that opens a round.
func (s *Snapshot) restoreSamples(source ObjectSource) (err error) {
	sampleUnits := s.Units
	if s.State.SampleUnits != (protocol.Hash{}) {
		if sampleUnits, _, err = loadUnits(source, s.State.SampleUnits, s); err != nil {
			return err
		}
	}
	draws := s.governed.ListDraws(func(index int, task *governance.Task) uint32 {
		isOpen := s.tasks[index].state.Round.Phase == protocol.PhaseOpen
		if isOpen || slices.Contains(s.State.Tasks.Sample.Indexes, uint16(index)) {
			return task.Config.Parameters.SampleSize
		}
		return 0
	})
	s.assignSeeds(draws, &protocol.SeedWindow{Seeds: s.State.Window.Seeds}, getCurrentConfig)
	samples := round.DrawSamples(s.State.Round.Seed, sampleUnits.Active, draws)
	for index, task := range s.tasks {
		if current := &task.state.Round; current.Phase == protocol.PhaseOpen {
			task.sample = keepActiveUnits(samples.Keys[uint16(index)], s.Units)
			if err := compareField("sampled count", current.SampledCount, uint32(len(task.sample))); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepActiveUnits deletes the elements of keys that are not active in units.
func keepActiveUnits(keys []protocol.PublicKey, units *protocol.UnitRegistry) []protocol.PublicKey {
	return slices.DeleteFunc(keys, func(key protocol.PublicKey) bool {
		_, err := units.FindUnit(key)
		return err != nil
	})
}

// findSampledTask returns the task whose sample in the network's round holds unit, or nil.
func (s *Snapshot) findSampledTask(unit protocol.PublicKey) *task {
	for _, task := range s.tasks {
		_, isFound := slices.BinarySearchFunc(task.sample, unit, protocol.PublicKey.Compare)
		if isFound && task.state.Round.Number == s.GetRoot().State.Round.Number {
			return task
		}
	}
	return nil
}

// IsSampled reports whether unit is in the sample of any task in the network's round.
func (s *Snapshot) IsSampled(unit protocol.PublicKey) bool { return s.findSampledTask(unit) != nil }

// FindSampledTask returns the task for which IsSampled holds.
func (s *Snapshot) FindSampledTask(unit protocol.PublicKey) (name protocol.TaskName, isSampled bool) {
	if task := s.findSampledTask(unit); task != nil {
		return task.state.Task, true
	}
	return protocol.DefaultTask, false
}

// FindNextSampledTask returns the task whose announced sample holds unit, provided that unit is active.
func (s *Snapshot) FindNextSampledTask(unit protocol.PublicKey) (name protocol.TaskName, isSampled bool) {
	// FindTask returns only the errors of its callback.
	state := &s.State
	index, _ := state.Tasks.NextSample.FindTask(state.NextSeed, &state.NextWindow, unit, func(index int) (bool, error) {
		specs := s.governed.Current.Tasks.Tasks
		return index < len(specs) && specs[index].ContainsUnit(unit, s.governed.GetTask(index).Keys), nil
	})
	return s.tasks[index].state.Task, index > 0 || s.State.IsSampledNext(unit)
}
