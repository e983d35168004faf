package history

import "slices"

// voidBlobsRetainedFromKey belongs to the extension of a state.
const voidBlobsRetainedFromKey = 12

// findWindowStart returns the number of the length-th latest finished round that isCounted
// selects, or 0 if there are fewer.
func (t *taskHistory) findWindowStart(length uint64, isCounted func(*summary) bool) uint64 {
	for _, finished := range slices.Backward(t.summaries) {
		if !isCounted(finished) {
			continue
		}
		count := finished.Round - finished.FirstRound + 1
		if length <= count {
			return finished.Round + 1 - length
		}
		length -= count
	}
	return 0
}

// findReplayStart returns the start of the replay window of the round that opens with number.
func (t *taskHistory) findReplayStart(number uint64, length uint32) uint64 {
	if length == 0 {
		return number
	}
	return t.findWindowStart(uint64(length), func(finished *summary) bool {
		return finished.Version == 1 || finished.Reason != "skipped"
	})
}

// checkRetention checks the expiry that the state of a block declares. It then derives the
// rounds that stores owe, for which the rules of version 3 hold in every version.
func (c *checker) checkRetention(task *taskHistory, parent *taskView, block *chainBlock) {
	current := block.views[task.index]
	// Every round number of the network counts for a task that has ended.
	var laterCount uint64
	if current.hasEnded() {
		laterCount = block.state.Round.Number - current.Round.Number
	}
	check := func(name string, length, before, after, requiredFrom uint64) uint64 {
		expected := before
		if length > 0 && length <= laterCount {
			expected, requiredFrom = current.Round.Number, current.Round.Number
		} else if length > 0 {
			length -= laterCount
			isAggregated := func(finished *summary) bool { return finished.Outcome == outcomeAggregated }
			expected = max(before, task.findWindowStart(length, func(finished *summary) bool {
				return finished.Version == 1 || isAggregated(finished)
			}))
			requiredFrom = max(requiredFrom, min(after, task.findWindowStart(length, isAggregated)))
		}
		if after != expected {
			c.reportf(RuleRetention, "block %d retains %s from round %d, expected %d", block.Header.Height, name,
				after, expected)
		}
		return requiredFrom
	}
	before, after := parent.state, current.state
	current.blobsRequiredFrom = check("blobs", after.Retention.BlobRounds, before.BlobsRetainedFrom, after.BlobsRetainedFrom, parent.blobsRequiredFrom)
	current.modelsRequiredFrom = check("models", after.Retention.ModelRounds, before.ModelsRetainedFrom, after.ModelsRetainedFrom, parent.modelsRequiredFrom)

	expected, voidRequiredFrom := getField[uint64](before.Extension, voidBlobsRetainedFromKey), parent.voidBlobsRequiredFrom
	if length := after.Retention.BlobRounds; length > 0 {
		isVoid := func(finished *summary) bool {
			return finished.Outcome != outcomeAggregated && finished.Reason != "skipped"
		}
		hasUpdates := func(finished *summary) bool {
			return isVoid(finished) && finished.CommittedCount > 0 && (finished.Version < 4 || finished.Reason != "abandoned")
		}
		isCounted := func(finished *summary) bool {
			if after.Version > 2 {
				return finished.Version > 2 && hasUpdates(finished)
			}
			return finished.Version > 1 && isVoid(finished)
		}
		if start := task.findWindowStart(length, isCounted); start > after.BlobsRetainedFrom {
			expected = max(expected, start)
		}
		voidRequiredFrom = max(voidRequiredFrom,
			min(max(after.BlobsRetainedFrom, expected), task.findWindowStart(length, hasUpdates)))
	}
	if actual := getField[uint64](after.Extension, voidBlobsRetainedFromKey); actual != expected {
		c.reportf(RuleRetention, "block %d retains the blobs of void rounds from round %d, expected %d",
			block.Header.Height, actual, expected)
	}
	current.voidBlobsRequiredFrom = voidRequiredFrom
}

// requiresBlobs reports whether stores must serve the blobs of history after b.
func (b *chainBlock) requiresBlobs(history *roundHistory) bool {
	view := b.getView(history.task)
	isVoid := history.certifiedModel == nil && !history.needsModel() || history.actions[actionAbandonRound]
	return history.Number >= view.blobsRequiredFrom && (!isVoid || history.Number >= view.voidBlobsRequiredFrom)
}

// getView returns the view of task, which requires all content if b precedes the task.
func (b *chainBlock) getView(task *taskHistory) *taskView {
	if task.index < len(b.views) {
		return b.views[task.index]
	}
	return &taskView{}
}
