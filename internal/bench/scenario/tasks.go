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

// TaskSettings describes a task beside "default". It starts from the same model, in the first round of the fleet, and
// its rounds have the same checks. Its other zero values stand for those of "default".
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
		if err = cmp.Or(err, checkRange("fraction", task.Fraction, 0, 1)); err == nil {
			err = s.buildTaskConfig(task.Name).Validate(protocol.DefaultCommittee)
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

// listTaskProposals returns the proposals that add the tasks, which start from model.
func (s *Scenario) listTaskProposals(model protocol.ModelHashes) (proposals []protocol.Proposal) {
	for _, task := range s.Tasks {
		proposals = append(proposals, protocol.Proposal{Action: protocol.Action{AddTask: &protocol.AddTask{
			Config: *s.buildTaskConfig(task.Name), Model: model, Source: new(protocol.DefaultTask),
			BucketCount: uint32(task.Fraction * protocol.BucketCount),
		}}, ProposalExtension: protocol.ProposalExtension{Task: task.Name}})
	}
	return proposals
}

// fetchRound downloads the new models of all tasks at once. summary is that of the task "default".
func (o *observer) fetchRound(ctx context.Context, summary *protocol.Summary) (*RoundEvent, error) {
	rounds := make([]devnet.FinishedRound, 1+len(o.Tasks))
	group, ctx := errgroup.WithContext(ctx)
	for index, name := range o.listTaskNames() {
		group.Go(func() (err error) {
			task, taskSummary := o.reader.SelectTask(name), summary
			if name != protocol.DefaultTask {
				if taskSummary, err = findSummary(ctx, task, nil, summary.Round); err != nil {
					return err
				}
			}
			if taskSummary.Reason == protocol.ReasonSkipped { // It was overdue, which the report counts as void.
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
