package chain

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// isClosingRound reports whether the block, with the entries added so far, closes the network's round.
func (b *blockBuilder) isClosingRound() bool {
	return b.next.State.Round.Phase == protocol.PhaseOpen && (b.isCutoff || b.isAbandoned)
}

// needsModel reports whether the open round of the task with index awaits a model once it is closed.
func (b *blockBuilder) needsModel(index int) bool {
	task := b.next.tasks[index]
	return task.state.Round.Phase == protocol.PhaseOpen && !task.isAbandoned &&
		b.chain.updateCounts[task.state.Task] >= b.next.governed.GetTask(index).Config.Parameters.MinUpdates
}

// findAwaitedTask returns a task that awaits the model of the network's round, or nil.
func (s *Snapshot) findAwaitedTask() *task {
	for _, task := range s.tasks {
		if task.state.Round.Phase == protocol.PhaseAggregating && task.state.Round.Number == s.State.Round.Number {
			return task
		}
	}
	return nil
}

// GetAggregationDeadline returns the time from which a block opens the next round without the tasks that await a
// model. There is none unless another task could use that round, so a single task waits for its model without limit.
func (s *Snapshot) GetAggregationDeadline() (deadline protocol.Timestamp, hasDeadline bool) {
	s = s.GetRoot()
	awaited := s.findAwaitedTask()
	for index, spec := range s.governed.Next.Tasks.Tasks {
		isAwaiting := index < len(s.tasks) && s.tasks[index].state.Round.Phase == protocol.PhaseAggregating
		if awaited != nil && spec.Status == protocol.TaskActive && !isAwaiting {
			return awaited.manifest.CutoffTime.Add(s.Config.Parameters.GetAggregationTimeout()), true
		}
	}
	return 0, false
}

// isOpeningRound reports whether the block, with the entries added so far, opens a round.
func (b *blockBuilder) isOpeningRound() bool {
	if b.next.State.Round.Phase != protocol.PhaseOpen {
		deadline, hasDeadline := b.next.GetAggregationDeadline()
		return b.next.findAwaitedTask() == nil || hasDeadline && b.next.Header.Time >= deadline
	}
	isOpening := b.isClosingRound()
	for index := 0; isOpening && index < len(b.next.tasks); index++ {
		isOpening = !b.needsModel(index)
	}
	return isOpening
}

// finishBlock advances the round state machine and completes the header.
func (b *blockBuilder) finishBlock(proposer uint8, seedProof []byte, getVRFKey func() protocol.PublicKey) (*Result, error) {
	isOpening := b.isOpeningRound()
	seed, err := b.applySeedProof(proposer, seedProof, getVRFKey)
	if err != nil {
		return nil, err
	}
	if b.isClosingRound() {
		b.closeRound()
	}
	if isOpening {
		b.openRound(seed)
	} else if len(seedProof) > 0 || b.hasTaskProposal && b.next.State.HasNextSample() {
		b.result.PrepareSample = b.next.deferSamples()
	}
	b.recordClosing()
	for index := range b.next.tasks {
		// The windows move only with a round number or a retention.
		if isOpening || isEdited(&b.next, b.chain.snapshot, index) {
			b.advanceRetention(index)
		}
	}
	b.next.Header.Proposer, b.next.Header.SeedProof = proposer, seedProof
	return b.sealBlock(b.chain.snapshot), nil
}

// closeRound fixes the manifest of each open task.
func (b *blockBuilder) closeRound() {
	next := &b.next
	for index := range next.tasks {
		if next.tasks[index].state.Round.Phase != protocol.PhaseOpen {
			continue
		}
		task, phase := b.editTask(index), protocol.PhaseFinished
		if b.needsModel(index) {
			phase = protocol.PhaseAggregating
		}
		view, config := next.State, next.governed.GetTask(index).Config
		view.SetTaskFields(&task.state)
		updates := round.SelectUpdates(b.chain.updates, view.Task)
		task.manifest = round.BuildManifest(&view, &next.Header, task.sample, len(config.Schema.Groups), updates)
		if specs := config.Parameters.Metrics; len(specs) > 0 {
			task.manifest.Metrics = b.addObject(round.ComputeMetrics(specs, updates))
		}
		task.state.Round.Phase, task.state.Round.Manifest = phase, b.addObject(task.manifest)
		b.result.Manifests = append(b.result.Manifests, task.manifest)
		b.result.ManifestHashes = append(b.result.ManifestHashes, task.state.Round.Manifest)
	}
	next.State.Round.Phase, b.result.HasClosedRound = protocol.PhaseAggregating, true
}

// recordClosing commits to the units that have no update in the rounds that the block closes or skips.
func (b *blockBuilder) recordClosing() {
	state, previousNumber := &b.next.State, b.chain.snapshot.State.Round.Number
	state.ClosedRound, state.UnitGaps = 0, protocol.Checkpoint{}
	if state.Version < protocol.Version4 {
		return
	}
	if b.result.HasClosedRound {
		state.ClosedRound, state.UnitGaps = previousNumber, checkpoint.NewGapTree(b.result.Manifests...).GetCheckpoint()
	} else if state.Round.Number > previousNumber+1 {
		state.ClosedRound = previousNumber
	}
}

// finishRound returns the summary of the round of the task with index. That of an idle round is the start of a
// skipped range, and that of the genesis phase has only the model.
func (b *blockBuilder) finishRound(index int) *protocol.Summary {
	task := b.next.tasks[index]
	current, manifest := &task.state.Round, task.manifest
	summary := &protocol.Summary{
		FirstRound: current.Number, Round: current.Number, Outcome: protocol.OutcomeVoid, Model: current.BaseModel,
		SampledCount: current.SampledCount, Manifest: current.Manifest, OpenHeight: current.OpenHeight,
	}
	switch {
	case current.Phase == protocol.PhaseGenesis:
		return summary
	case manifest == nil:
		summary.Reason = protocol.ReasonSkipped
	case task.isAbandoned:
		summary.Reason = protocol.ReasonAbandoned
	case task.model == nil:
		summary.Reason = protocol.ReasonTooFewUpdates
	default:
		summary.Outcome, summary.Model = protocol.OutcomeAggregated, *task.model
		summary.IncludedCount = uint32(len(manifest.Updates) - len(manifest.Exclusions))
		summary.MedianLoss, summary.Metrics = round.ComputeMedianLoss(manifest), manifest.Metrics
	}
	if manifest != nil {
		summary.CommittedCount = uint32(len(manifest.Updates))
	}
	b.advanceRelease(index, summary)
	return summary
}

// appendSummary completes the position of summary and links it into the summary chain of task.
func (b *blockBuilder) appendSummary(task *task, summary protocol.Summary) {
	state, header := &task.state, &b.next.Header
	summary.Version, summary.Index, summary.Previous = b.chain.snapshot.State.Version, state.SummaryCount, state.LastSummary
	summary.Config, summary.Height, summary.Time = state.Config, header.Height, header.Time
	summary.TimeOffset, summary.Task = b.next.State.TimeOffset, state.Task
	b.recordVoidRange(task, &summary)
	state.SummaryCount++
	state.LastSummary = b.addObject(&summary)
	b.result.AllSummaries = append(b.result.AllSummaries, summary)
}

// openRound finishes the rounds of the tasks, puts the pending governance changes in force and opens the next round.
func (b *blockBuilder) openRound(seed protocol.Hash) {
	next, header := &b.next, &b.next.Header
	next.setGovernance(next.governed.AdvanceDelays(func(index int) bool {
		return index < len(next.tasks) && next.tasks[index].state.Round.Phase == protocol.PhaseAggregating
	}))
	previous, previousGoverned := next.State.Round, next.governed
	// finished is nil for a task that keeps its round, because it is overdue or has ended.
	finished, hasOverdueTask := make([]*protocol.Summary, len(next.tasks)), false
	for index, task := range next.tasks {
		if task.state.Round.Phase == protocol.PhaseAggregating {
			hasOverdueTask = true
		} else if !next.hasEnded(index) {
			finished[index] = b.finishRound(index)
		}
	}
	for _, spec := range next.governed.Next.Tasks.Tasks[len(next.tasks):] {
		added := &task{state: protocol.State{Config: spec.Initial.Config}}
		added.state.Task, added.state.Release.Released = spec.Name, spec.Initial
		next.tasks = append(next.tasks, added)
		finished = append(finished, &protocol.Summary{
			FirstRound: 1, Outcome: protocol.OutcomeVoid, Reason: protocol.ReasonSkipped, Model: spec.Initial.Model,
			OpenHeight: previous.OpenHeight,
		})
	}
	governed, newVersion := next.governed.OpenRound(previous.Number, hasOverdueTask,
		func(index int) bool { return finished[index] == nil })
	next.setGovernance(governed)
	next.State.Tasks.Directory = next.Governance.NextTasks
	if newVersion != 0 {
		next.State.Version, header.Version = newVersion, newVersion
	}

	parameters, anchorTime := &next.Config.Parameters, previous.Deadline
	if previous.Phase == protocol.PhaseGenesis {
		anchorTime = header.Time
	} else if parameters.RoundPeriod != previousGoverned.Current.Config.Parameters.RoundPeriod {
		// Abandoning a round thereby also ends a period that was set too long.
		anchorTime = min(anchorTime, header.Time)
	}
	opened := &next.State.Round
	*opened = protocol.Round{Phase: protocol.PhaseOpen, OpenHeight: header.Height, OpenTime: header.Time}
	opened.Number, opened.Deadline = round.ScheduleRound(previous.Number, anchorTime, header.Time, parameters)
	samples := b.drawSamples(seed)
	for index, summary := range finished {
		if summary != nil {
			b.openTask(index, summary, previousGoverned.GetTask(index), samples)
		}
	}
	b.openReviews()
	header.UpdateCount, b.result.HasOpenedRound = 0, true

	if keys := *next.Roster.GetValidatorKeys(); keys != next.Validators.Keys {
		if keys.GetCommittee() != next.GetCommittee() {
			next.State.DemotedDepots = 0 // It holds at most f members.
		}
		next.Validators = protocol.ValidatorSet{Epoch: next.Validators.Epoch + 1, ChangeHeight: header.Height, Keys: keys}
		b.result.HasChangedValidators = true
	}
}

// openTask records the summaries of the task with index, and moves it to the network's new round. finished is the
// result of finishRound, and previous the governed state of that round.
func (b *blockBuilder) openTask(index int, finished *protocol.Summary, previous *governance.Task,
	samples *round.Samples) {
	task, opened := b.editTask(index), b.next.State.Round
	skipped := protocol.Summary{
		FirstRound: finished.Round + 1, Outcome: protocol.OutcomeVoid, Reason: protocol.ReasonSkipped,
		Model: finished.Model, OpenHeight: opened.OpenHeight,
	}
	if finished.Reason == protocol.ReasonSkipped {
		skipped = *finished
	} else if task.manifest != nil {
		b.appendSummary(task, *finished)
	}
	if skipped.FirstRound < opened.Number {
		skipped.Round = opened.Number - 1
		b.appendSummary(task, skipped)
	}
	b.scaleRetention(index, previous.Config.Parameters.RoundPeriod)

	sample, isDrawn := samples.Keys[uint16(index)]
	if b.next.State.SampleUnits != (protocol.Hash{}) {
		sample = keepActiveUnits(slices.Clone(sample), b.next.Units)
	}
	replayWindow := uint64(b.next.governed.GetTask(index).Config.Parameters.ReplayWindow)
	opened.ReplayStart = task.advanceWindow(task.state.Round.ReplayStart, opened.Number, replayWindow, true)
	if !isDrawn {
		// Each idle round has a summary, which Restore would otherwise have to follow back without limit.
		opened.Phase = protocol.PhaseIdle
		opened.ReplayStart = max(opened.ReplayStart, opened.Number-min(opened.Number, protocol.MaxReplayWindow))
	} else if index == 0 {
		opened.SampleThreshold = samples.Threshold
	}
	opened.SampledCount, opened.BaseModel = uint32(len(sample)), finished.Model
	if previous.Model != nil {
		opened.BaseModel = *previous.Model
	}
	task.state.Round, task.sample, task.manifest, task.model, task.isAbandoned = opened, sample, nil, nil, false
	b.openRelease(task, finished, previous.ReleaseActions)
}
