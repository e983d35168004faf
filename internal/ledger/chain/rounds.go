package chain

import (
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// isOpeningRound reports whether the block, with the entries added so far, opens a round.
func (b *blockBuilder) isOpeningRound() bool {
	isVoid := b.isCutoff && b.next.Header.UpdateCount < b.next.Config.Parameters.MinUpdates
	return b.next.State.Round.Phase == protocol.PhaseGenesis || isVoid || b.isAbandoned || b.model != nil
}

// finishBlock advances the round state machine and completes the header.
func (b *blockBuilder) finishBlock(proposer uint8, seedProof []byte, getVRFKey func() protocol.PublicKey) (*Result, error) {
	current := &b.next.State.Round
	isOpening := b.isOpeningRound()
	seed, err := b.applySeedProof(proposer, seedProof, getVRFKey)
	if err != nil {
		return nil, err
	}
	if b.isCutoff || b.isAbandoned && current.Phase == protocol.PhaseOpen {
		b.closeRound()
	}
	var prepareSample func()
	if isOpening {
		if current.Phase != protocol.PhaseGenesis {
			b.recordOutcome()
		}
		actions := b.next.governed.ReleaseActions
		b.openRound(seed)
		b.openRelease(actions)
	} else if len(seedProof) > 0 {
		prepareSample = b.next.deferSample()
	}
	b.recordClosing()
	b.advanceRetention()
	b.next.Header.Proposer, b.next.Header.SeedProof = proposer, seedProof
	result := b.sealBlock(b.chain.snapshot)
	result.PrepareSample = prepareSample
	return result, nil
}

// closeRound fixes the manifest.
func (b *blockBuilder) closeRound() {
	next := &b.next
	next.Manifest = round.BuildManifest(&next.State, &next.Header, next.Sample, len(next.Config.Schema.Groups), b.chain.updates)
	next.State.Round.Phase = protocol.PhaseAggregating
	next.State.Round.Manifest = b.addObject(next.Manifest)
	b.result.Manifest = next.Manifest
}

// recordClosing commits to the units that have no update in the rounds that the block closes or skips.
func (b *blockBuilder) recordClosing() {
	state, previousNumber := &b.next.State, b.chain.snapshot.State.Round.Number
	state.ClosedRound, state.UnitGaps = 0, protocol.Checkpoint{}
	if state.Version < protocol.Version4 {
		return
	}
	if b.result.Manifest != nil {
		state.ClosedRound, state.UnitGaps = previousNumber, checkpoint.NewGapTree(b.result.Manifest).GetCheckpoint()
	} else if state.Round.Number > previousNumber+1 {
		state.ClosedRound = previousNumber
	}
}

// recordOutcome appends the summary of the closed round.
func (b *blockBuilder) recordOutcome() {
	current, manifest := &b.next.State.Round, b.next.Manifest
	summary := protocol.Summary{
		FirstRound:     current.Number,
		Round:          current.Number,
		Outcome:        protocol.OutcomeVoid,
		SampledCount:   current.SampledCount,
		CommittedCount: uint32(len(manifest.Updates)),
		Manifest:       current.Manifest,
		Model:          current.BaseModel,
		OpenHeight:     current.OpenHeight,
	}
	switch {
	case b.isAbandoned:
		summary.Reason = protocol.ReasonAbandoned
	case b.model == nil:
		summary.Reason = protocol.ReasonTooFewUpdates
	default:
		summary.Outcome, summary.Model = protocol.OutcomeAggregated, *b.model
		summary.IncludedCount = uint32(len(manifest.Updates) - len(manifest.Exclusions))
		summary.MedianLoss = round.ComputeMedianLoss(manifest)
	}
	b.advanceRelease(&summary)
	b.appendSummary(summary)
}

// appendSummary completes the position of summary and links it into the summary chain.
func (b *blockBuilder) appendSummary(summary protocol.Summary) {
	state, header := &b.next.State, &b.next.Header
	summary.Version, summary.Index, summary.Previous = b.chain.snapshot.State.Version, state.SummaryCount, state.LastSummary
	summary.Config, summary.Height, summary.Time = state.Config, header.Height, header.Time
	summary.TimeOffset = state.TimeOffset
	b.recordVoidRange(&summary)
	state.SummaryCount++
	state.LastSummary = b.addObject(&summary)
	b.result.Summaries = append(b.result.Summaries, summary)
}

// openRound puts the pending governance changes in force and opens the next round.
func (b *blockBuilder) openRound(seed protocol.Hash) {
	next, header := &b.next, &b.next.Header
	previous, previousPeriod, pendingModel := next.State.Round, next.Config.Parameters.RoundPeriod, next.PendingModel
	governed, newVersion := next.governed.OpenRound()
	next.setGovernance(governed)
	if newVersion != 0 {
		next.State.Version, header.Version = newVersion, newVersion
	}
	b.scaleRetention(previousPeriod)
	parameters := &next.Config.Parameters

	anchorTime := previous.Deadline
	if previous.Phase == protocol.PhaseGenesis {
		anchorTime = header.Time
	} else if parameters.RoundPeriod != previousPeriod {
		// Abandoning a round thereby also ends a period that was set too long.
		anchorTime = min(anchorTime, header.Time)
	}
	opened := protocol.Round{Phase: protocol.PhaseOpen, OpenHeight: header.Height, OpenTime: header.Time, BaseModel: previous.BaseModel}
	opened.Number, opened.Deadline = round.ScheduleRound(previous.Number, anchorTime, header.Time, parameters)
	b.drawSamples(&opened, seed)
	if b.model != nil {
		opened.BaseModel = *b.model
	}
	if opened.Number > previous.Number+1 {
		b.appendSummary(protocol.Summary{
			FirstRound: previous.Number + 1,
			Round:      opened.Number - 1,
			Outcome:    protocol.OutcomeVoid,
			Reason:     protocol.ReasonSkipped,
			Model:      opened.BaseModel,
			OpenHeight: header.Height,
		})
	}
	opened.ReplayStart = next.advanceWindow(previous.ReplayStart, opened.Number, uint64(parameters.ReplayWindow), true)
	if pendingModel != nil {
		opened.BaseModel = *pendingModel
	}
	next.State.Round, next.Manifest, header.UpdateCount = opened, nil, 0
	b.result.HasOpenedRound = true

	if keys := *next.Roster.GetValidatorKeys(); keys != next.Validators.Keys {
		next.Validators = protocol.ValidatorSet{Epoch: next.Validators.Epoch + 1, ChangeHeight: header.Height, Keys: keys}
		b.result.HasChangedValidators = true
	}
}
