package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// TaskSettings describes a task beside "default". It starts from the same model, is idle in the first round of the
// fleet, and its later rounds have the same checks. Its other zero values stand for those of "default".
type TaskSettings struct {
	Name protocol.TaskName `toml:"name"`
	// Fraction of the units is eligible. Zero stands for all.
	Fraction     float64 `toml:"fraction"`
	SampleSize   uint32  `toml:"sample_size"`
	MinUpdates   uint32  `toml:"min_updates"`
	EncodingName string  `toml:"encoding"`
}

func (s *Scenario) validateTasks() error {
	errs := []error{checkRange("number of tasks", len(s.Tasks), 0, protocol.MaxTaskCount-1)}
	if len(s.Tasks) > 0 && (s.ProtocolVersion < protocol.Version5 || s.Catchup.MissedCount > 0) {
		errs = append(errs, errors.New("tasks require protocol version 5, and no catchup.missed_rounds"))
	}
	for index, task := range s.Tasks {
		_, err := protocol.ParseEncoding(cmp.Or(task.EncodingName, s.Model.EncodingName))
		if task.Name == protocol.DefaultTask || slices.Index(s.listTaskNames(), task.Name) <= index {
			err = fmt.Errorf("name %s is missing or repeated", task.Name)
		}
		// The TOML decoder does not call UnmarshalText for a string type.
		if parsed, parseErr := protocol.ParseTaskName(task.Name.String()); parsed != task.Name {
			err = cmp.Or(parseErr, fmt.Errorf("name %s is reserved", task.Name))
		}
		if err = cmp.Or(err, checkRange("fraction", task.Fraction, 0, 1)); err == nil {
			err = s.buildTaskConfig(task.Name).Validate(s.getCommitteeAfter(0))
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("task %d: %w", index+1, err))
		}
	}
	return errors.Join(errs...)
}

func (s *Scenario) listTaskNames() []protocol.TaskName {
	names := []protocol.TaskName{protocol.DefaultTask}
	for _, task := range s.Tasks {
		names = append(names, task.Name)
	}
	return names
}

// buildTaskConfig is buildConfig for any task.
func (s *Scenario) buildTaskConfig(name protocol.TaskName) *protocol.Config {
	changed := *s
	for _, task := range s.Tasks {
		if task.Name == name {
			changed.Rounds.SampleSize = cmp.Or(task.SampleSize, s.Rounds.SampleSize)
			changed.Rounds.MinUpdates = cmp.Or(task.MinUpdates, s.Rounds.MinUpdates)
			changed.Model.EncodingName = cmp.Or(task.EncodingName, s.Model.EncodingName)
		}
	}
	return changed.buildConfig()
}

// statusAfterAction has the status that each of taskActions sets.
var statusAfterAction = map[Action]protocol.TaskStatus{
	ActionAddTask: protocol.TaskActive, ActionPauseTask: protocol.TaskPaused,
	ActionResumeTask: protocol.TaskActive, ActionRemoveTask: protocol.TaskRemoved,
}

// getBaseTask returns the task from whose view the proposal of f is built.
func (f *Fault) getBaseTask() protocol.TaskName {
	if f.Action == ActionAddTask {
		return protocol.DefaultTask
	}
	return f.Task
}

// isAddedByFault reports whether the setup omits the task with name.
func (s *Scenario) isAddedByFault(name protocol.TaskName) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool {
		return fault.Action == ActionAddTask && fault.Task == name
	})
}

// computeTaskStatus returns the status of the task with name after faults, or "" before its addition.
func (s *Scenario) computeTaskStatus(faults []Fault, name protocol.TaskName) (status protocol.TaskStatus) {
	if !s.isAddedByFault(name) {
		status = protocol.TaskActive
	}
	for _, fault := range faults {
		if fault.Task == name {
			status = cmp.Or(statusAfterAction[fault.Action], status)
		}
	}
	return status
}

// checkTaskOrder refuses a fault whose task could never accept it after the faults earlier.
func (s *Scenario) checkTaskOrder(earlier []Fault, fault *Fault) error {
	switch status := s.computeTaskStatus(earlier, fault.Task); {
	case fault.Task == protocol.DefaultTask && !slices.Contains(taskActions, fault.Action):
		return nil
	case !slices.Contains(s.listTaskNames()[1:], fault.Task):
		return fmt.Errorf("task is %s, expected a name in tasks", fault.Task)
	case !slices.Contains(perTaskActions, fault.Action) && fault.Action != ActionCancelReplacement:
		return fmt.Errorf("%s concerns no single task", fault.Action)
	case (status == "") != (fault.Action == ActionAddTask) || status == protocol.TaskRemoved ||
		status == statusAfterAction[fault.Action] && status != "":
		return fmt.Errorf("%s is invalid for task %s, which is %s", fault.Action, fault.Task, cmp.Or(status, "absent"))
	default:
		return nil
	}
}

// maxStatusDelay is the number of rounds in which a proposal that changes the status of a task must take effect.
// Earlier proposals, faults and an overdue round can all delay it.
const maxStatusDelay = roundsAfterFault + byzantinePeriodCount

// isTaskSampled reports whether the task with name must have a sample in the round with ordinal.
func (s *Scenario) isTaskSampled(name protocol.TaskName, ordinal int) bool {
	status := s.computeTaskStatus(nil, name)
	for _, fault := range s.Faults {
		switch next := statusAfterAction[fault.Action]; {
		case fault.Task != name || next == "" || ordinal < fault.Round:
		case next == protocol.TaskActive && ordinal < fault.Round+int(fault.DelayRounds)+maxStatusDelay:
			status = protocol.TaskPaused
		default:
			status = next
		}
	}
	return status == protocol.TaskActive && (name == protocol.DefaultTask || ordinal > 1-s.Rounds.WarmupCount)
}

func (s *Scenario) buildTaskAddition(name protocol.TaskName, model protocol.ModelHashes) protocol.Action {
	fraction := s.Tasks[slices.Index(s.listTaskNames(), name)-1].Fraction
	return protocol.Action{AddTask: &protocol.AddTask{
		Config: *s.buildTaskConfig(name), Model: model, Source: new(protocol.DefaultTask),
		BucketCount: uint32(fraction * protocol.BucketCount),
	}}
}

// listTaskProposals returns the proposals of the setup that add tasks, which start from model.
func (s *Scenario) listTaskProposals(model protocol.ModelHashes) (proposals []protocol.Proposal) {
	for _, task := range s.Tasks {
		if !s.isAddedByFault(task.Name) {
			proposals = append(proposals, protocol.Proposal{
				Action: s.buildTaskAddition(task.Name, model), ProposalExtension: protocol.ProposalExtension{Task: task.Name},
			})
		}
	}
	return proposals
}

// hasTaskRound reports whether task has or will have a summary of round, which has ended. It is false before the
// addition of task and after its removal.
func hasTaskRound(ctx context.Context, task *client.Task, round uint64) (hasRound bool, err error) {
	err = client.RetryWhileUnavailable(ctx, func() error {
		result, err := task.WaitForRound(ctx, round)
		if err == nil {
			current := result.View.GetRound()
			hasRound = round < current.Number || current.Phase != protocol.PhaseIdle
		} else if protocol.GetErrorCode(err) == protocol.CodeNotFound {
			return nil
		}
		return err
	})
	return hasRound, err
}

// fetchRound downloads the new models of all tasks at once. summary is that of the task "default".
func (o *observer) fetchRound(ctx context.Context, summary *protocol.Summary) (*RoundEvent, error) {
	rounds := make([]devnet.FinishedRound, 1+len(o.Tasks))
	group, ctx := errgroup.WithContext(ctx)
	for index, name := range o.listTaskNames() {
		group.Go(func() (err error) {
			task, taskSummary := o.reader.SelectTask(name), summary
			if name != protocol.DefaultTask {
				taskSummary = &protocol.Summary{Outcome: protocol.OutcomeVoid, Reason: protocol.ReasonSkipped}
				taskSummary.Task = name
				hasRound, err := hasTaskRound(ctx, task, summary.Round)
				if hasRound {
					taskSummary, err = findSummary(ctx, task, nil, summary.Round)
				}
				if err != nil {
					return err
				}
			}
			if taskSummary.Reason == protocol.ReasonSkipped { // It was idle or overdue, which the report counts as void.
				rounds[index] = devnet.FinishedRound{Summary: *taskSummary, Manifest: &protocol.Manifest{}}
				return nil
			}
			round, err := devnet.FetchFinishedRound(ctx, task, taskSummary)
			rounds[index] = *round
			return err
		})
	}
	err := group.Wait()
	return &RoundEvent{FinishedRound: rounds[0], OtherTasks: rounds[1:]}, err
}

// listTasks returns the round of each task.
func (r *RoundEvent) listTasks() []*devnet.FinishedRound {
	rounds := []*devnet.FinishedRound{&r.FinishedRound}
	for index := range r.OtherTasks {
		rounds = append(rounds, &r.OtherTasks[index])
	}
	return rounds
}

// findManifest returns the manifest whose sample has unit, or nil.
func (r *RoundEvent) findManifest(unit protocol.PublicKey) *protocol.Manifest {
	for _, round := range r.listTasks() {
		if _, isSampled := slices.BinarySearchFunc(round.Manifest.Sample, unit, protocol.PublicKey.Compare); isSampled {
			return round.Manifest
		}
	}
	return nil
}

// findSummary returns the summary of roundNumber, and waits for it unless known holds it.
func findSummary(ctx context.Context, task *client.Task, known []protocol.Summary, roundNumber uint64,
) (summary *protocol.Summary, err error) {
	if index := slices.IndexFunc(known, func(summary protocol.Summary) bool { return summary.FirstRound == roundNumber }); index >= 0 {
		return &known[index], nil
	}
	err = client.RetryWhileUnavailable(ctx, func() (err error) {
		summary, err = task.GetSummary(ctx, roundNumber)
		if view := task.GetView(); err != nil && view != nil && view.GetRound().Number <= roundNumber { // The task is overdue.
			_, _ = task.Client.WaitForRound(ctx, view.GetNetworkRound().Number) // The next attempt fails as well.
		}
		return err
	})
	return summary, err
}
