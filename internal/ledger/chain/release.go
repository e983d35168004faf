package chain

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// GetReleaseInterval returns the number of aggregated rounds between two candidates.
func (s *Snapshot) GetReleaseInterval() uint32 {
	return release.ComputeInterval(s.Config.Parameters.ReleaseInterval, len(s.Units.Active), s.State.Round.SampledCount)
}

// ListReleaseModels returns the models that stores keep regardless of the retention: the released
// one, the candidate, and those that operators may release when the next round opens.
func (s *Snapshot) ListReleaseModels() []protocol.RoundModel {
	models := s.State.Release.ListModels()
	for _, forced := range []*protocol.RoundModel{s.governed.ReleaseActions.Forced, s.governed.ReleaseActions.ExplicitlyForced} {
		if forced != nil && !slices.Contains(models, *forced) {
			models = append(models, *forced)
		}
	}
	return models
}

// advanceRelease applies the release rule to the round of summary, and records the result in it.
func (b *blockBuilder) advanceRelease(summary *protocol.Summary) {
	next := &b.next
	if next.State.Version == protocol.Version1 {
		return
	}
	state, actions, interval := &next.State.Release, &next.governed.ReleaseActions, next.GetReleaseInterval()
	previous, wasHeld := state.Released, state.IsHeld
	if actions.Hold != nil {
		state.IsHeld = actions.Hold.IsHeld
	}
	// Each of these proposals drops the candidate, so it takes precedence over a verdict.
	if actions.RollBack == nil && actions.Forced == nil && !actions.IsReplaced {
		finished := release.Round{
			Model:        protocol.RoundModel{Round: summary.Round, Model: summary.Model, Config: next.State.Config},
			IsAggregated: summary.Outcome == protocol.OutcomeAggregated,
			ActiveCount:  len(next.Units.Active),
			SampledCount: summary.SampledCount,
			Scores:       make([]protocol.Score, len(next.Manifest.Updates)),
			IsPretrained: next.Config.Parameters.IsPretrained,
			InitialModel: next.initialModel,
			IsVersion2:   next.State.Version == protocol.Version2,
		}
		for index := range finished.Scores {
			finished.Scores[index] = next.Manifest.Updates[index].Score
		}
		summary.Decision = release.FinishRound(state, interval, &finished)
	}
	if actions.RollBack != nil {
		release.RollBack(state)
	}
	if actions.Forced != nil {
		release.Force(state, interval, *actions.Forced)
	}
	if state.Released != previous {
		summary.Released = state.Released
	}
	if state.Released.Round < previous.Round || state.IsHeld && (!wasHeld || state.Released != previous) {
		state.OverrideRound = summary.Round
	}
}

// openRelease completes advanceRelease once the next round has its number and version.
func (b *blockBuilder) openRelease(actions governance.ReleaseActions) {
	state := &b.next.State
	if state.Version == protocol.Version1 {
		return
	}
	if previousVersion := b.chain.snapshot.State.Version; previousVersion == protocol.Version1 {
		b.startRelease(actions.RollBack)
	} else if previousVersion == protocol.Version2 && state.Version == protocol.Version3 {
		release.StartRecovery(&state.Release)
	}
	if actions.IsReplaced {
		release.Replace(&state.Release, state.Round.Number)
	}
	if summaries := b.result.Summaries; len(summaries) > 0 && summaries[0].Decision.Effect == protocol.EffectReturned {
		state.Round.BaseModel = state.Release.Released.Model
	}
}

// startRelease releases the last model of version 1, or the target of a rollback in its last round.
func (b *blockBuilder) startRelease(target *protocol.RollBack) {
	parent, state := b.chain.snapshot, &b.next.State.Release
	model := protocol.RoundModel{Round: parent.State.Round.Number, Model: parent.State.Round.BaseModel, Config: parent.State.Config}
	if target != nil {
		model = protocol.RoundModel{Round: target.Round, Model: target.Model, Config: b.next.Governance.NextConfig}
	} else if b.model != nil {
		model.Model = *b.model
	}
	release.Force(state, parent.GetReleaseInterval(), model)
	// A state of version 1 does not record replacements or rollbacks, so any earlier model may precede one.
	state.ReplacedRound, state.OverrideRound = parent.State.Round.Number, parent.State.Round.Number
}
