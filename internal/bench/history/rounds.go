package history

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"sort"

	"github.com/fxamacker/cbor/v2"
)

// roundHistory is what the blocks say about one round, by the checker's own rules.
type roundHistory struct {
	round      // As it opened.
	task       *taskHistory
	version    uint64
	configHash digest
	config     *config
	sample     []publicKey // Ascending.
	updates    map[publicKey]*availabilityCertificate
	exclusions map[publicKey]exclusion
	actions    map[int]bool // Of the proposals committed during the round.
	// actionBodies holds the last action of each kind. A replacement removes an earlier rollback.
	actionBodies map[int][]byte
	// releaseActions holds the rollbacks and forced releases in order.
	releaseActions []releaseAction

	certifiedModel *modelHashes
	cutoffHeight   uint64    // 0 while the round is open.
	manifest       *manifest // As the ledger committed it.
}

// needsModel reports whether the round is closed and has no outcome yet.
func (h *roundHistory) needsModel() bool {
	return h.cutoffHeight != 0 && !h.actions[actionAbandonRound] && h.certifiedModel == nil &&
		len(h.updates) >= int(h.config.Parameters.MinUpdates)
}

// replayRounds applies the round rules to every block. After a violation it continues from the
// committed state. It returns false if the record lacks an object that it needs.
func (c *checker) replayRounds() bool {
	for height := 1; height < len(c.chain); height++ {
		parent, current := c.chain[height-1], c.chain[height]
		depots := decodeCachedBody(c, c.rosters, parent.state.Roster)
		if depots == nil || !c.replayBlock(parent, current, depots) {
			return false
		}
		c.checkSeeds(parent.state, current, depots)
		c.checkProposals(parent.state, current, depots)
		c.checkCommittee(parent.state, current, *depots)
	}
	return true
}

func (c *checker) replayBlock(parent, current *chainBlock, depots *roster) bool {
	if len(current.views) < len(parent.views) {
		c.reportf(RuleOutcome, "block %d drops a task from the directory", current.Header.Height)
		return false
	}
	before, summaries := slices.Clone(parent.views), make([][]*summary, len(current.views))
	for index, after := range current.views {
		if index == len(c.tasks) {
			c.tasks = append(c.tasks, &taskHistory{
				index: index, name: after.spec.Name, rounds: map[uint64]*roundHistory{}, replays: map[digest]uint64{},
			})
		}
		if index == len(before) {
			before = append(before, newInitialView(after))
		}
		var isComplete bool
		if summaries[index], isComplete = c.readNewSummaries(c.tasks[index], before[index].state,
			after.state); !isComplete {
			return false
		}
	}
	network := parent.state.Round
	isCutoff := network.Phase == phaseOpen && current.Header.TimeMs >= network.DeadlineMs
	c.replayEntries(parent, current, depots, isCutoff)
	c.replayEvaluations(parent, current, depots)
	if network.Phase == phaseOpen && !c.closeRounds(parent, current, summaries, isCutoff) {
		return false
	}
	isOpening, samples := current.state.Round.Number != network.Number, map[int][]publicKey{}
	mayWait := c.checkOpening(parent, current)
	if isOpening {
		if samples = c.deriveSamples(parent, current); samples == nil {
			return false
		}
		c.checkSchedule(parent.state, current)
	}
	for index, task := range c.tasks[:len(current.views)] {
		history, skipped := task.rounds[before[index].Round.Number], summaries[index]
		c.checkDelay(history, before[index], current.views[index])
		if history != nil && history.Phase != phaseIdle {
			c.checkOutcome(history, current, skipped, mayWait)
			skipped = skipped[min(1, len(skipped)):]
		}
		if after := current.views[index]; after.Round.Number != before[index].Round.Number {
			if !c.openRound(task, before[index], after, samples[index], skipped) {
				return false
			}
		} else if isOpening && history != nil && history.Phase == phaseIdle && !before[index].hasEnded() {
			c.reportf(RuleOutcome, "block %d opens a round without the idle task %q", current.Header.Height, task.name)
		}
		c.checkRetention(task, before[index], current)
	}
	return true
}

// closeRounds checks that a block in the open phase closes the rounds of all tasks exactly if that is due.
func (c *checker) closeRounds(parent, current *chainBlock, summaries [][]*summary, isCutoff bool) bool {
	network := parent.state.Round
	rounds := c.listRounds(network.Number)
	isAbandoned := slices.ContainsFunc(rounds, func(h *roundHistory) bool { return h.actions[actionAbandonRound] }) &&
		!slices.ContainsFunc(rounds, func(h *roundHistory) bool {
			return h.Phase == phaseOpen && !h.actions[actionAbandonRound]
		})
	isClosed := current.state.Round.Number != network.Number || current.state.Round.Phase != phaseOpen
	if isClosed != (isCutoff || isAbandoned) {
		c.reportf(RuleCutoff, "block %d has time %d and round %d has deadline %d, but the block's effect is closed=%t",
			current.Header.Height, current.Header.TimeMs, network.Number, network.DeadlineMs, isClosed)
	}
	if isClosed && !isCutoff && slices.ContainsFunc(current.Entries, func(entry entry) bool {
		return entry.Update != nil
	}) {
		c.reportf(RuleCutoff, "block %d commits an update at or after the cutoff of round %d", current.Header.Height,
			network.Number)
	}
	for _, history := range rounds {
		index := history.task.index
		manifestHash := current.views[index].Round.Manifest
		if len(summaries[index]) > 0 {
			manifestHash = summaries[index][0].Manifest
		}
		if isClosed && history.Phase == phaseOpen && !c.closeRound(history, current.Header, manifestHash) {
			return false
		}
	}
	return true
}

// checkOpening checks that a round opens without a task only after the aggregation timeout. It reports whether the
// block may leave the outcomes of the tasks to a later one.
func (c *checker) checkOpening(parent, current *chainBlock) (mayWait bool) {
	rounds := c.listRounds(parent.state.Round.Number)
	index := slices.IndexFunc(rounds, (*roundHistory).needsModel)
	if current.state.Round.Number == parent.state.Round.Number {
		return current.state.Round.Phase == phaseOpen || index >= 0
	}
	if index >= 0 {
		parameters := c.decodeConfig(parent.state.Config).Parameters
		timeoutMs := cmp.Or(getField[int64](parameters.Extension, aggregationTimeoutKey),
			max(5000, (parameters.RoundPeriodMs-parameters.MinRoundDurationMs)*3/4))
		if len(current.views) == 1 || current.Header.TimeMs < rounds[index].manifest.CutoffTimeMs+timeoutMs {
			c.reportf(RuleOutcome, "block %d opens a round before the aggregation timeout of task %q",
				current.Header.Height, rounds[index].task.name)
		}
	}
	return false
}

// readNewSummaries returns the summaries that a block appends, and checks that they continue the round numbers.
func (c *checker) readNewSummaries(task *taskHistory, before, after *state) (summaries []*summary, isComplete bool) {
	for hash := after.LastSummary; hash != before.LastSummary; hash = summaries[0].Previous {
		previous := decodeBody[summary](c, hash)
		if previous == nil {
			return nil, false
		}
		summaries = slices.Insert(summaries, 0, previous)
	}
	nextNumber := max(before.Round.Number, 1)
	for _, summary := range summaries {
		if summary.FirstRound != nextNumber || summary.Round < summary.FirstRound {
			c.reportf(RuleOutcome, "summary %d covers rounds %d to %d, but the first round without an outcome is %d",
				summary.Index, summary.FirstRound, summary.Round, nextNumber)
		}
		nextNumber = summary.Round + 1
	}
	if after.Round.Number != nextNumber {
		c.reportf(RuleOutcome, "round %d is current, but the first round without an outcome is %d", after.Round.Number, nextNumber)
	}
	task.summaries = append(task.summaries, summaries...)
	return summaries, true
}

func (t *taskHistory) findSummary(number uint64) *summary {
	index := sort.Search(len(t.summaries), func(index int) bool { return t.summaries[index].Round >= number })
	if index == len(t.summaries) {
		return nil
	}
	return t.summaries[index]
}

func (c *checker) replayEntries(parent, current *chainBlock, depots *roster, isCutoff bool) {
	storeKeys := make([]publicKey, len(*depots))
	for index, depot := range *depots {
		storeKeys[index] = depot.StoreKey
	}
	findCurrentRound := func(e extension, taskKey int) *roundHistory {
		task := c.findTask(getField[string](e, taskKey))
		return task.rounds[parent.views[min(task.index, len(parent.views)-1)].Round.Number]
	}
	for _, entry := range current.Entries {
		switch {
		case entry.Update != nil:
			history := findCurrentRound(entry.Update.Signed.Envelope.Extension, envelopeTaskKey)
			if isCutoff || history == nil || history.cutoffHeight != 0 {
				c.reportf(RuleCutoff, "block %d commits an update at or after the cutoff of round %d",
					current.Header.Height, parent.state.Round.Number)
			}
			if history != nil {
				c.replayUpdate(history, entry.Update, parent, storeKeys)
			}
		case entry.Model != nil:
			statement := entry.Model.Statement
			err := entry.Model.Attestations.verifySignatures(storeKeys, buildMessage("model", c.networkID, statement),
				countToleratedFaults(listMembers(*depots))+1)
			if err != nil {
				c.reportf(RuleModel, "model certificate of round %d: %v", statement.Round, err)
			}
			history := findCurrentRound(statement.Extension, statementTaskKey)
			if history == nil || history.manifest == nil || statement.Round != history.Number ||
				statement.Manifest != hashValue(history.manifest) {
				c.reportf(RuleModel, "the model certificate in block %d is not for the manifest of round %d",
					current.Header.Height, statement.Round)
			}
			if history != nil {
				history.certifiedModel = &statement.Model
			}
		case entry.Proposal != nil:
			isDelayed := c.replayDelay(&entry.Proposal.Proposal)
			if history := findCurrentRound(entry.Proposal.Proposal.Extension, proposalTaskKey); history != nil && !isDelayed {
				history.addActions(entry.Proposal.Proposal.Action)
			}
		}
	}
}

func (h *roundHistory) addActions(actions map[int]cbor.RawMessage) {
	for action, body := range actions {
		if h.actions[action], h.actionBodies[action] = true, body; action == actionReplaceModel {
			delete(h.actionBodies, actionRollBack)
		} else if action == actionRollBack || action == actionForceRelease {
			h.releaseActions = append(h.releaseActions, releaseAction{action, decodeAction[roundModel](h, action)})
		}
	}
}

func (c *checker) replayUpdate(history *roundHistory, update *availabilityCertificate, parent *chainBlock,
	storeKeys []publicKey) {
	envelope := update.Signed.Envelope
	_, isSampled := slices.BinarySearchFunc(history.sample, envelope.Unit, compareKeys)
	var defect string
	switch writeQuorum := int(history.config.Parameters.WriteQuorum); {
	case envelope.Round != history.Number || envelope.BaseModel != history.BaseModel.Model:
		defect = "it is for another round or base model"
	case !isSampled:
		defect = "the unit is not sampled"
	case history.updates[envelope.Unit] != nil:
		defect = "it is the unit's second update"
	case !ed25519.Verify(envelope.Unit[:], buildMessage("envelope", c.networkID, envelope), update.Signed.Signature[:]):
		defect = "the unit's signature is invalid"
	default:
		message := buildMessage("attestation", c.networkID, []any{envelope, update.SquaredNorms})
		if err := update.Attestations.verifySignatures(storeKeys, message, writeQuorum); err != nil {
			defect = err.Error()
		}
	}
	if defect != "" {
		c.reportf(RuleAvailability, "round %d commits an update of unit %x: %s", history.Number, envelope.Unit, defect)
	}
	history.updates[envelope.Unit] = update

	var earlier uint64
	for index, view := range parent.views {
		if number := c.tasks[index].replays[envelope.Blob]; number >= view.Round.ReplayStart && !view.hasEnded() {
			earlier = max(earlier, number)
		}
	}
	group := slices.IndexFunc(update.SquaredNorms, func(norm uint64) bool { return norm > maxSquaredNorm })
	if group >= 0 {
		history.exclusions[envelope.Unit] = exclusion{Unit: envelope.Unit, Rule: "l2_bound", Group: uint8(group), Value: update.SquaredNorms[group]}
	} else if earlier > 0 {
		history.exclusions[envelope.Unit] = exclusion{Unit: envelope.Unit, Rule: "replayed_content", Value: earlier}
	}
}

// closeRound compares the committed manifest with the one that the blocks imply.
func (c *checker) closeRound(history *roundHistory, cutoff header, manifestHash digest) bool {
	history.cutoffHeight = cutoff.Height
	if history.manifest = decodeBody[manifest](c, manifestHash); history.manifest == nil {
		return false
	}
	actual := history.manifest
	expected := manifest{
		Version: history.version, Round: history.Number, CutoffHeight: cutoff.Height, CutoffTimeMs: cutoff.TimeMs,
		BaseModel: history.BaseModel, Config: history.configHash, Sample: history.sample,
		Exclusions: actual.Exclusions, BoundUsage: actual.BoundUsage,
	}
	fields := map[int]any{statementTaskKey: history.task.name, manifestMetricsKey: c.computeMetricsHash(history)}
	if maps.DeleteFunc(fields, func(_ int, value any) bool { return value == "" || value == digest{} }); len(fields) > 0 {
		expected.Extension = extension(encode(fields))
	}
	var expectedExclusions []exclusion
	for _, key := range slices.SortedFunc(maps.Keys(history.updates), compareKeys) {
		update := history.updates[key]
		envelope := update.Signed.Envelope
		expected.Updates = append(expected.Updates, committedUpdate{
			Unit: key, Blob: envelope.Blob, Loss: envelope.Loss, SquaredNorms: update.SquaredNorms, Holders: update.Attestations.Signers,
			Extension: buildRecordExtension(envelope.Extension),
		})
		history.task.replays[envelope.Blob] = history.Number
		if excluded, isExcluded := history.exclusions[key]; isExcluded {
			expectedExclusions = append(expectedExclusions, excluded)
			if offer := c.offers[envelope]; offer != nil && offer.IsHonest {
				c.reportf(RuleExclusion, "round %d excludes the honest unit %x by rule %s", history.Number, key, excluded.Rule)
			}
		}
	}
	if hashValue(expected) != hashValue(actual) {
		c.reportf(RuleManifest, "the manifest of round %d has %d sampled units and %d updates, and differs from the one that the blocks imply, with %d and %d",
			history.Number, len(actual.Sample), len(actual.Updates), len(expected.Sample), len(expected.Updates))
	}
	if !slices.Equal(actual.Exclusions, expectedExclusions) {
		c.reportf(RuleExclusion, "the %d exclusions in the manifest of round %d differ from the %d that the rules give",
			len(actual.Exclusions), history.Number, len(expectedExclusions))
	}
	return true
}

// checkOutcome checks that a block records the outcome of the current round exactly if one is due.
func (c *checker) checkOutcome(history *roundHistory, current *chainBlock, summaries []*summary, mayWait bool) {
	type outcome struct {
		Outcome, Reason               string
		Round                         uint64
		CommittedCount, IncludedCount int
		Model                         modelHashes
	}
	expected := outcome{outcomeVoid, "", history.Number, len(history.updates), 0, history.BaseModel}
	switch {
	case mayWait:
		expected = outcome{}
	case history.actions[actionAbandonRound]:
		expected.Reason = "abandoned"
	case history.cutoffHeight != 0 && len(history.updates) < int(history.config.Parameters.MinUpdates):
		expected.Reason = "too_few_updates"
	case history.certifiedModel != nil:
		expected.Outcome, expected.Model = outcomeAggregated, *history.certifiedModel
		expected.IncludedCount = len(history.updates) - len(history.exclusions)
	default:
		expected = outcome{}
	}
	var actual outcome
	if len(summaries) > 0 {
		first := summaries[0]
		var metrics digest
		if expected.Outcome == outcomeAggregated && history.manifest != nil {
			metrics = getField[digest](history.manifest.Extension, manifestMetricsKey)
		}
		if getField[digest](first.Extension, summaryMetricsKey) != metrics {
			c.reportf(RuleOutcome, "the summary of round %d names other metrics than its manifest", history.Number)
		}
		actual = outcome{first.Outcome, first.Reason, first.Round, int(first.CommittedCount), int(first.IncludedCount), first.Model}
	}
	if actual != expected {
		const format = "%q %q with %d committed, %d included and model %x"
		c.reportf(RuleOutcome, "block %d records for round %d the outcome "+format+", expected "+format, current.Header.Height, history.Number,
			actual.Outcome, actual.Reason, actual.CommittedCount, actual.IncludedCount, actual.Model.Model,
			expected.Outcome, expected.Reason, expected.CommittedCount, expected.IncludedCount, expected.Model.Model)
	}
}

// openRound starts the round of task in after. sample is nil if the task has no draw.
func (c *checker) openRound(task *taskHistory, before, after *taskView, sample []publicKey, skipped []*summary,
) bool {
	config := c.decodeConfig(after.Config)
	if config == nil {
		return false
	}
	history := &roundHistory{
		round: after.Round, task: task, version: after.Version, configHash: after.Config, config: config,
		sample:  sample,
		updates: map[publicKey]*availabilityCertificate{}, exclusions: map[publicKey]exclusion{}, actions: map[int]bool{},
		actionBodies: map[int][]byte{},
	}
	for _, summary := range skipped {
		if summary.Outcome != outcomeVoid || summary.Reason != "skipped" {
			c.reportf(RuleOutcome, "round %d never opened, but has outcome %q and reason %q", summary.Round, summary.Outcome, summary.Reason)
		}
	}
	isActive, isIdle := before.spec.Status == "active" && after.spec.Status == "active", after.Round.Phase == phaseIdle
	interval := max(1, getField[uint32](config.Parameters.Extension, roundIntervalKey))
	if isDue := isActive && min(getField[uint32](before.Extension, keyIdleRounds), interval-1) == 0; isIdle == isDue {
		c.reportf(RuleOutcome, "task %q has the status %s and the phase %s in round %d", task.name, after.spec.Status,
			after.Round.Phase, history.Number)
	}
	start := max(before.Round.ReplayStart, task.findReplayStart(history.Number, config.Parameters.ReplayWindow))
	if isIdle {
		start = max(start, history.Number-min(history.Number, maxReplayWindow))
	}
	if history.ReplayStart != start {
		c.reportf(RuleExclusion, "round %d has replay_start %d, expected %d", history.Number, history.ReplayStart,
			start)
	}
	if previous := task.rounds[before.Round.Number]; previous != nil {
		initialModel := cmp.Or(after.spec.Initial.Model, c.chain[0].state.Round.BaseModel)
		c.checkContinuity(previous, history, c.checkRelease(previous, before.state, after.state, initialModel))
	} else if task.index > 0 && history.BaseModel != after.spec.Initial.Model {
		c.reportf(RuleModel, "the first base model of task %q is not its initial model", task.name)
	}
	task.rounds[history.Number] = history
	return true
}

// checkSchedule checks the number and deadline of the round that current opens. deriveSamples has decoded its config.
func (c *checker) checkSchedule(before *state, current *chainBlock) {
	next, openTimeMs, parameters := current.state.Round, current.Header.TimeMs,
		c.decodeConfig(current.state.Config).Parameters
	periodMs, anchorMs := max(parameters.RoundPeriodMs, 1), openTimeMs
	if before.Round.Phase != phaseGenesis {
		anchorMs = before.Round.DeadlineMs
		if c.decodeConfig(before.Config).Parameters.RoundPeriodMs != periodMs {
			anchorMs = min(anchorMs, openTimeMs)
		}
	}
	periodCount := max(1, (openTimeMs+parameters.MinRoundDurationMs-anchorMs+periodMs-1)/periodMs)
	number, deadlineMs := before.Round.Number+uint64(periodCount), anchorMs+periodCount*periodMs
	if next.Number != number || next.DeadlineMs != deadlineMs {
		c.reportf(RuleCutoff, "round %d has deadline %d, but the grid gives round %d and deadline %d", next.Number, next.DeadlineMs, number, deadlineMs)
	}
}

// checkContinuity checks that only a proposal changes the bounds between two rounds, and only a
// proposal or a return substitutes the model.
func (c *checker) checkContinuity(previous, next *roundHistory, returned *modelHashes) {
	if previous.actions[actionReplaceModel] {
		return
	}
	expectedConfig := *previous.config
	if c.getMembers(next.OpenHeight) != c.getMembers(previous.OpenHeight) { // checkCommittee checks the value.
		expectedConfig.Parameters.WriteQuorum = next.config.Parameters.WriteQuorum
	}
	isChanged := next.configHash != hashValue(expectedConfig) &&
		(next.task.index == 0 || hashOwnConfig(*next.config) != hashOwnConfig(*previous.config))
	if isChanged && !previous.actions[actionChangeParameters] && !previous.actions[actionSetEncoding] &&
		next.version == previous.version {
		c.reportf(RuleExclusion, "the config of round %d differs from that of round %d without a proposal", next.Number, previous.Number)
	}
	expected := previous.BaseModel
	if returned != nil {
		expected = *returned
	} else if previous.certifiedModel != nil && !previous.actions[actionAbandonRound] {
		expected = *previous.certifiedModel
	}
	if next.BaseModel != expected && !previous.actions[actionRollBack] {
		c.reportf(RuleModel, "the base model of round %d is not the result of round %d", next.Number, previous.Number)
	}
}
