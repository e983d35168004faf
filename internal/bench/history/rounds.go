package history

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sort"
)

// roundHistory is what the blocks say about one round, by the checker's own rules.
type roundHistory struct {
	round      // As it opened.
	version    uint64
	configHash digest
	config     *config
	storeKeys  [depotCount]publicKey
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

// replayRounds applies the round rules to every block. After a violation it continues from the
// committed state. It returns false if the record lacks an object that it needs.
func (c *checker) replayRounds() bool {
	for height := 1; height < len(c.chain); height++ {
		before, current := c.chain[height-1].state, c.chain[height]
		depots := decodeCachedBody(c, c.rosters, before.Roster)
		if depots == nil || !c.replayBlock(before, current) {
			return false
		}
		c.checkSeeds(before, current, depots)
		c.checkProposals(before, current, depots)
		c.checkRetention(c.chain[height-1], current)
	}
	return true
}

func (c *checker) replayBlock(before *state, current *chainBlock) bool {
	after := current.state
	opensRound := after.Round.Number != before.Round.Number
	summaries, isComplete := c.readNewSummaries(before, after)
	if !isComplete {
		return false
	}
	if before.Round.Phase == phaseGenesis {
		return c.openRound(before, current, summaries)
	}
	history := c.rounds[before.Round.Number]
	isCutoff := before.Round.Phase == phaseOpen && current.Header.TimeMs >= history.DeadlineMs
	c.replayEntries(history, current, isCutoff)

	if before.Round.Phase == phaseOpen {
		isClosed := opensRound || after.Round.Phase != phaseOpen
		if isClosed != (isCutoff || history.actions[actionAbandonRound]) {
			c.reportf(RuleCutoff, "block %d has time %d and round %d has deadline %d, but the block's effect is closed=%t",
				current.Header.Height, current.Header.TimeMs, history.Number, history.DeadlineMs, isClosed)
		}
		manifestHash := after.Round.Manifest
		if len(summaries) > 0 {
			manifestHash = summaries[0].Manifest
		}
		if isClosed && !c.closeRound(history, current.Header, manifestHash) {
			return false
		}
	}
	c.checkOutcome(history, current, summaries)
	if !opensRound {
		return true
	}
	return c.openRound(before, current, summaries[min(1, len(summaries)):])
}

// readNewSummaries returns the summaries that a block appends, and checks that they continue the round numbers.
func (c *checker) readNewSummaries(before, after *state) (summaries []*summary, isComplete bool) {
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
	c.summaries = append(c.summaries, summaries...)
	return summaries, true
}

func (c *checker) findSummary(number uint64) *summary {
	index := sort.Search(len(c.summaries), func(index int) bool { return c.summaries[index].Round >= number })
	if index == len(c.summaries) {
		return nil
	}
	return c.summaries[index]
}

func (c *checker) replayEntries(history *roundHistory, current *chainBlock, isCutoff bool) {
	for _, entry := range current.Entries {
		switch {
		case entry.Update != nil:
			if isCutoff || history.cutoffHeight != 0 || history.actions[actionAbandonRound] {
				c.reportf(RuleCutoff, "block %d commits an update at or after the cutoff of round %d", current.Header.Height, history.Number)
			}
			c.replayUpdate(history, entry.Update)
		case entry.Model != nil:
			statement := entry.Model.Statement
			err := entry.Model.Attestations.verifySignatures(history.storeKeys, buildMessage("model", c.networkID, statement), modelQuorumSize)
			if err != nil {
				c.reportf(RuleModel, "model certificate of round %d: %v", history.Number, err)
			}
			if history.manifest == nil || statement.Round != history.Number || statement.Manifest != hashValue(history.manifest) {
				c.reportf(RuleModel, "the model certificate in block %d is not for the manifest of round %d", current.Header.Height, history.Number)
			}
			history.certifiedModel = &statement.Model
		case entry.Proposal != nil:
			for action, body := range entry.Proposal.Proposal.Action {
				if history.actions[action], history.actionBodies[action] = true, body; action == actionReplaceModel {
					delete(history.actionBodies, actionRollBack)
				} else if action == actionRollBack || action == actionForceRelease {
					history.releaseActions = append(history.releaseActions, releaseAction{action, decodeAction[roundModel](history, action)})
				}
			}
		}
	}
}

func (c *checker) replayUpdate(history *roundHistory, update *availabilityCertificate) {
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
		if err := update.Attestations.verifySignatures(history.storeKeys, message, writeQuorum); err != nil {
			defect = err.Error()
		}
	}
	if defect != "" {
		c.reportf(RuleAvailability, "round %d commits an update of unit %x: %s", history.Number, envelope.Unit, defect)
	}
	history.updates[envelope.Unit] = update

	group := slices.IndexFunc(update.SquaredNorms, func(norm uint64) bool { return norm > maxSquaredNorm })
	if group >= 0 {
		history.exclusions[envelope.Unit] = exclusion{Unit: envelope.Unit, Rule: "l2_bound", Group: uint8(group), Value: update.SquaredNorms[group]}
	} else if earlier, isReplay := c.replays[envelope.Blob]; isReplay && earlier >= history.ReplayStart {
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
	var expectedExclusions []exclusion
	for _, key := range slices.SortedFunc(maps.Keys(history.updates), compareKeys) {
		update := history.updates[key]
		envelope := update.Signed.Envelope
		expected.Updates = append(expected.Updates, committedUpdate{
			Unit: key, Blob: envelope.Blob, Loss: envelope.Loss, SquaredNorms: update.SquaredNorms, Holders: update.Attestations.Signers,
			Extension: copyScore(envelope.Extension),
		})
		c.replays[envelope.Blob] = history.Number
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
func (c *checker) checkOutcome(history *roundHistory, current *chainBlock, summaries []*summary) {
	type outcome struct {
		Outcome, Reason               string
		Round                         uint64
		CommittedCount, IncludedCount int
		Model                         modelHashes
	}
	expected := outcome{outcomeVoid, "", history.Number, len(history.updates), 0, history.BaseModel}
	switch {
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
		actual = outcome{first.Outcome, first.Reason, first.Round, int(first.CommittedCount), int(first.IncludedCount), first.Model}
	}
	if actual != expected {
		const format = "%q %q with %d committed, %d included and model %x"
		c.reportf(RuleOutcome, "block %d records for round %d the outcome "+format+", expected "+format, current.Header.Height, history.Number,
			actual.Outcome, actual.Reason, actual.CommittedCount, actual.IncludedCount, actual.Model.Model,
			expected.Outcome, expected.Reason, expected.CommittedCount, expected.IncludedCount, expected.Model.Model)
	}
}

func (c *checker) openRound(before *state, current *chainBlock, skipped []*summary) bool {
	after := current.state
	config, depots := decodeBody[config](c, after.Config), decodeBody[roster](c, after.Roster)
	units := c.decodeActiveUnits(after.Units)
	if config == nil || depots == nil || units == nil {
		return false
	}
	history := &roundHistory{
		round: after.Round, version: after.Version, configHash: after.Config, config: config,
		sample:  c.deriveSample(before, after, units, int(config.Parameters.SampleSize)),
		updates: map[publicKey]*availabilityCertificate{}, exclusions: map[publicKey]exclusion{}, actions: map[int]bool{},
		actionBodies: map[int][]byte{},
	}
	for index, depot := range depots {
		history.storeKeys[index] = depot.StoreKey
	}
	for _, summary := range skipped {
		if summary.Outcome != outcomeVoid || summary.Reason != "skipped" {
			c.reportf(RuleOutcome, "round %d never opened, but has outcome %q and reason %q", summary.Round, summary.Outcome, summary.Reason)
		}
	}
	previous := c.rounds[before.Round.Number]
	c.checkSchedule(previous, history, current.Header.TimeMs)
	if previous != nil {
		c.checkContinuity(previous, history, c.checkRelease(previous, before, after))
	}
	c.rounds[history.Number] = history
	return true
}

// checkSchedule checks the number, deadline and replay window of a round. previous is nil for the first.
func (c *checker) checkSchedule(previous, next *roundHistory, openTimeMs int64) {
	parameters := next.config.Parameters
	periodMs, anchorMs, old := max(parameters.RoundPeriodMs, 1), openTimeMs, round{}
	if previous != nil {
		old, anchorMs = previous.round, previous.DeadlineMs
		if previous.config.Parameters.RoundPeriodMs != periodMs {
			anchorMs = min(anchorMs, openTimeMs)
		}
	}
	periodCount := max(1, (openTimeMs+parameters.MinRoundDurationMs-anchorMs+periodMs-1)/periodMs)
	number, deadlineMs := old.Number+uint64(periodCount), anchorMs+periodCount*periodMs
	if next.Number != number || next.DeadlineMs != deadlineMs {
		c.reportf(RuleCutoff, "round %d has deadline %d, but the grid gives round %d and deadline %d", next.Number, next.DeadlineMs, number, deadlineMs)
	}
	if start := max(old.ReplayStart, c.findReplayStart(number, parameters.ReplayWindow)); next.ReplayStart != start {
		c.reportf(RuleExclusion, "round %d has replay_start %d, expected %d", next.Number, next.ReplayStart, start)
	}
}

// checkContinuity checks that only a proposal changes the bounds between two rounds, and only a
// proposal or a return substitutes the model.
func (c *checker) checkContinuity(previous, next *roundHistory, returned *modelHashes) {
	if previous.actions[actionReplaceModel] {
		return
	}
	if next.configHash != previous.configHash && !previous.actions[actionChangeParameters] && !previous.actions[actionSetEncoding] && next.version == previous.version {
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
