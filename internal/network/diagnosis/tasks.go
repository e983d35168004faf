package diagnosis

import (
	"fmt"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// TaskObservation holds the verified state of one task.
type TaskObservation struct {
	Name       protocol.TaskName
	IsActive   bool
	Round      *protocol.Round
	MinUpdates uint32
	// LastSummary is that of the last round that was not skipped, or nil. It is nil unless IsActive holds, because the
	// last round of another task says nothing about the network.
	LastSummary *protocol.Summary
}

// formatRound names the task of a round only in a network with tasks.
func (a *assessment) formatRound(task *TaskObservation, round uint64) string {
	if a.State.HasTasks() {
		return fmt.Sprintf("round %d of task %s", round, task.Name)
	}
	return fmt.Sprint("round ", round)
}

func (a *assessment) isOverdue(task *TaskObservation) bool {
	return task.Round.Phase == protocol.PhaseAggregating && task.Round.Number < a.State.Round.Number
}

// lacksUpdates reports whether the last round of task was void for too few updates, and the current one does not prove
// enough. A header counts the updates of all tasks, so only those beyond the other samples are known to be of task.
func (a *assessment) lacksUpdates(task *TaskObservation) bool {
	provenCount := a.Header.UpdateCount
	for _, other := range a.Tasks {
		if other.Name != task.Name && other.Round.Number == a.State.Round.Number {
			provenCount -= min(provenCount, other.Round.SampledCount)
		}
	}
	last := task.LastSummary
	return last != nil && last.Reason == protocol.ReasonTooFewUpdates && task.Round.Phase != protocol.PhaseAggregating &&
		max(provenCount, last.CommittedCount) < task.MinUpdates
}

// checkUpdates declares a stall only if no task trains, and the updates of the current round may suffice for none.
// A task that is not due counts as training only if no void round has followed its last one.
func (a *assessment) checkUpdates() *NetworkHealth {
	var descriptions []string
	var voidRound, trainingRound uint64
	state, maxUpdateCount := NetworkStalled, uint32(0)
	for _, task := range a.Tasks {
		if a.lacksUpdates(&task) {
			maxUpdateCount, voidRound = maxUpdateCount+task.MinUpdates-1, max(voidRound, task.LastSummary.Round)
			descriptions = append(descriptions, fmt.Sprintf("%s was void with %d saved updates, and %d are needed",
				a.formatRound(&task, task.LastSummary.Round), task.LastSummary.CommittedCount, task.MinUpdates))
		} else if task.IsActive && task.Round.Phase != protocol.PhaseIdle && !a.isOverdue(&task) {
			state = NetworkDegraded
		} else if task.LastSummary != nil && !a.isOverdue(&task) {
			trainingRound = max(trainingRound, task.LastSummary.Round)
		}
	}
	if len(descriptions) == 0 {
		return nil
	} else if a.Header.UpdateCount > maxUpdateCount || trainingRound >= voidRound {
		state = NetworkDegraded
	}
	return newHealth(state, CauseTooFewUpdates,
		"Look for silent and failing stops in the explorer, and for refused uploads in the stores' metrics.",
		"%s", strings.Join(descriptions, "; "))
}

func (a *assessment) checkOverdueTasks() *NetworkHealth {
	var descriptions []string
	for _, task := range a.Tasks {
		if a.isOverdue(&task) {
			descriptions = append(descriptions, a.formatRound(&task, task.Round.Number)+
				" has no model, and later rounds run without that task")
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	return newHealth(NetworkDegraded, CauseModelOverdue,
		"Start stopped stores. If an update is lost, run `fedledger proposal create abandon ROUND --task NAME`.",
		"%s", strings.Join(descriptions, "; "))
}

// formatAwaitedRound names the current round, with a task for whose model the network waits.
func (a *assessment) formatAwaitedRound() string {
	for _, task := range a.Tasks {
		if task.Round.Phase == protocol.PhaseAggregating && !a.isOverdue(&task) {
			return a.formatRound(&task, task.Round.Number)
		}
	}
	return fmt.Sprint("round ", a.State.Round.Number)
}

// findIncompleteTask returns a task whose last round saved fewer updates than it sampled units, or nil.
func (a *assessment) findIncompleteTask() *TaskObservation {
	for _, task := range a.Tasks {
		if last := task.LastSummary; last != nil && last.CommittedCount < last.SampledCount {
			return &task
		}
	}
	return nil
}
