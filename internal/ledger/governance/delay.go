package governance

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Delayed is the change of a task that waits for the end of a delay. Its fields are zero if there is none.
type Delayed struct {
	Delay protocol.Delay
	// Replacement and Config are nil unless Delay.HasReplacement.
	Replacement *protocol.DelayedReplacement
	Config      *protocol.Config
}

// GetDelayed returns the delayed change of the selected task.
func (s *State) GetDelayed() Delayed { return s.tasks[s.taskIndex].Delayed }

// setDelayed modifies s, a private copy.
func (s *State) setDelayed(taskIndex int, delayed Delayed) {
	s.tasks = slices.Clone(s.tasks)
	s.tasks[taskIndex].Delayed = delayed
}

// delayProposal returns s with proposal announced. applied is the state if proposal had no delay.
func (s *State) delayProposal(applied *State, taskIndex int, proposal *protocol.Proposal) (*State, error) {
	action := &proposal.Action
	delayed := Delayed{Delay: protocol.Delay{Rounds: proposal.DelayRounds, RemainingRounds: proposal.DelayRounds}}
	switch {
	case proposal.DelayRounds > protocol.MaxDelayRounds || action.GetInstalledConfig() == nil:
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "delay_rounds is %d, expected at most %d for a "+
			"replacement or a new task, and 0 for any other action", proposal.DelayRounds, protocol.MaxDelayRounds)
	case action.AddTask != nil:
		specs := slices.Clone(applied.Next.Tasks.Tasks)
		specs[len(specs)-1].Status = protocol.TaskPaused
		applied.setNextTasks(specs)
		applied.setDelayed(len(specs)-1, delayed)
		return applied, nil
	case s.tasks[taskIndex].Delayed.Delay.IsStart():
		return nil, protocol.Errorf(protocol.CodeInvalidValue,
			"task %s awaits its delayed start, so a replacement of its model cannot have a delay", proposal.Task)
	}
	delayed.Config = &action.ReplaceModel.Config
	delayed.Replacement = &protocol.DelayedReplacement{
		Model: action.ReplaceModel.Model, Config: protocol.HashValue(delayed.Config), Base: *proposal.Base,
	}
	delayed.Delay.Replacement = protocol.HashValue(delayed.Replacement)
	next := new(*s)
	next.Record = cloneRecord(s.Record)
	next.Record.Sequence = proposal.Sequence
	next.setDelayed(taskIndex, delayed)
	return next, nil
}

// dropSupersededDelay modifies s, a private copy after action. A rollback supersedes nothing.
func (s *State) dropSupersededDelay(action *protocol.Action) {
	isReplacement, status := s.tasks[s.taskIndex].Delayed.Delay.HasReplacement(), action.SetTaskStatus
	if isReplacement && (action.ReplaceModel != nil || action.CancelReplacement != nil) ||
		status != nil && (!isReplacement || status.Status == protocol.TaskRemoved) {
		s.setDelayed(s.taskIndex, Delayed{})
	}
}

func (s *State) checkCancellation(action *protocol.CancelReplacement) error {
	if delay := s.GetDelayed().Delay; !delay.HasReplacement() || delay.Replacement != action.Replacement {
		return protocol.Errorf(protocol.CodeInvalidValue, "no delayed replacement has the hash %s", action.Replacement)
	}
	return nil
}

// applyDelayed returns the state after the delayed change of the task with taskIndex, which must exist.
func (s *State) applyDelayed(taskIndex int) (*State, error) {
	proposal := &protocol.Proposal{Sequence: s.Record.Sequence}
	proposal.Task = s.Next.Tasks.Tasks[taskIndex].Name
	if delayed := &s.tasks[taskIndex].Delayed; delayed.Replacement != nil {
		proposal.Action.ReplaceModel = &protocol.ReplaceModel{Config: *delayed.Config, Model: delayed.Replacement.Model}
		proposal.Base = &delayed.Replacement.Base
	} else {
		proposal.Action.SetTaskStatus = &protocol.SetTaskStatus{Status: protocol.TaskActive}
	}
	return s.applyToTask(Context{}, taskIndex, proposal) // Neither action reads the context.
}

// FindInvalidDelays returns, by task index, why AdvanceDelays will drop a delayed change unless a proposal intervenes.
// The changes compete for units in the order in which they are due.
func (s *State) FindInvalidDelays() map[int]error {
	var indexes []int
	for index := range s.tasks {
		if s.tasks[index].Delayed.Delay.Rounds > 0 {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Compare(s.tasks[a].Delayed.Delay.RemainingRounds, s.tasks[b].Delayed.Delay.RemainingRounds)
	})
	causes := map[int]error{}
	for _, index := range indexes {
		if applied, err := s.applyDelayed(index); err != nil {
			causes[index] = err
		} else {
			s = applied
		}
	}
	return causes
}

// AdvanceDelays returns the state after the last entry of a block that opens a round. It counts that opening for each
// task that does not keep its round, and applies the changes that are due. One that has become invalid is dropped.
func (s *State) AdvanceDelays(keepsRound func(taskIndex int) bool) *State {
	for index := range s.tasks {
		delayed := s.tasks[index].Delayed
		switch {
		case delayed.Delay.Rounds == 0 || keepsRound(index):
			continue
		case delayed.Delay.RemainingRounds > 0:
			delayed.Delay.RemainingRounds--
		case delayed.Replacement != nil && s.tasks[index].Model != nil:
			continue // A rollback of this round takes effect first.
		default:
			if applied, err := s.applyDelayed(index); err == nil {
				s = applied
			}
			delayed = Delayed{}
		}
		s = new(*s)
		s.setDelayed(index, delayed)
	}
	return s
}

func loadDelayed(source protocol.ObjectSource, delay protocol.Delay) (delayed Delayed, err error) {
	if delayed.Delay = delay; delay.HasReplacement() {
		delayed.Replacement, err = protocol.LoadObject[protocol.DelayedReplacement](source, delay.Replacement)
		if err == nil {
			delayed.Config, err = protocol.LoadObject[protocol.Config](source, delayed.Replacement.Config)
		}
	}
	return delayed, err
}
