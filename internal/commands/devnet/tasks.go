package devnet

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// countTasks includes the task "default".
func (s *Settings) countTasks() int { return 1 + len(s.TaskNames) }

func (s *Settings) validateTasks() error {
	if s.countTasks() > min(protocol.MaxTaskCount, s.countUnits()) {
		return fmt.Errorf("--tasks has %d names, expected fewer than %d and than the %d units",
			len(s.TaskNames), protocol.MaxTaskCount, s.countUnits())
	}
	for index, text := range s.TaskNames {
		if name, err := protocol.ParseTaskName(text); err != nil {
			return fmt.Errorf("--tasks: %w", err)
		} else if name == protocol.DefaultTask || slices.Index(s.TaskNames, text) < index {
			return fmt.Errorf("--tasks has %s, which already exists", name)
		}
	}
	if perTaskCount := s.countUnits() / s.countTasks(); s.countTasks() > 1 && int(s.SampleSize) > perTaskCount {
		return fmt.Errorf("--sample-size is %d, but each of the %d tasks has %d units", s.SampleSize, s.countTasks(), perTaskCount)
	}
	return nil
}

// addTasks commits the proposals for the tasks of the settings that the ledger lacks. The units take turns, so that
// each task gets its share of the few unit processes.
func (l *launcher) addTasks(ctx context.Context, reader *client.Client) error {
	genesis, keys := &l.network.Genesis, DeriveUnitPublicKeys(fleetSeed, l.Settings.countUnits())
	for index := 0; index < len(l.Settings.TaskNames); {
		name := protocol.TaskName(l.Settings.TaskNames[index])
		action := &protocol.AddTask{Config: genesis.Config, Model: genesis.Model, Source: new(protocol.DefaultTask)}
		for unitIndex := 1 + index; unitIndex < len(keys); unitIndex += l.Settings.countTasks() {
			action.Units = append(action.Units, keys[unitIndex])
		}
		slices.SortFunc(action.Units, protocol.PublicKey.Compare)
		if err := client.RetryWhileUnavailable(ctx, func() error {
			isAdded, err := l.addTask(ctx, reader, name, action)
			if isAdded {
				index++
			}
			return err
		}); err != nil {
			return fmt.Errorf("add the task %s: %w", name, err)
		}
	}
	return nil
}

// addTask submits action, unless the ledger has or awaits the task with name.
func (l *launcher) addTask(ctx context.Context, reader *client.Client, name protocol.TaskName, action *protocol.AddTask,
) (isAdded bool, _ error) {
	result, err := reader.Sync(ctx)
	if err != nil {
		return false, err
	}
	record, err := client.GetTypedObject[protocol.Governance](ctx, reader, result.View.GetState().Governance)
	if err != nil {
		return false, err
	}
	if record.NextTasks != (protocol.Hash{}) {
		directory, err := client.GetTypedObject[protocol.TaskDirectory](ctx, reader, record.NextTasks)
		if err != nil {
			return false, err
		} else if _, err := directory.FindTask(name); err == nil {
			return true, nil
		}
	}
	proposal := protocol.Proposal{Version: protocol.LatestVersion, ExpiryRound: math.MaxUint64, Action: protocol.Action{AddTask: action}}
	proposal.Task = name
	proposal.Sequence, _ = record.GetNextSequence(&proposal.Action) // It fails only for the actions of a delegate.
	plan := &Plan{KeySeed: l.Settings.KeySeed, Layout: &Layout{DepotCount: l.Settings.DepotCount}}
	if err := reader.SubmitProposal(ctx, plan.SignProposal(l.network.ID, proposal)); protocol.GetErrorCode(err) != protocol.CodeProposalReplayed {
		return false, cmp.Or(err, notify.WaitForDuration(ctx, proposalPollInterval))
	}
	return false, nil
}

// taskReaders follows the summaries of all tasks, including those that a user adds.
type taskReaders struct {
	client *client.Client
	tasks  []*client.Task
}

// listNewSummaries returns the summaries since the previous call, and for a new task its last one.
func (r *taskReaders) listNewSummaries(ctx context.Context, view *client.View) (summaries []protocol.Summary, _ error) {
	err := client.RetryWhileUnavailable(ctx, func() error {
		directory, err := r.client.ListTasks(ctx, view)
		for index := 0; err == nil && index < len(directory.Tasks); index++ {
			if index == len(r.tasks) {
				r.tasks = append(r.tasks, r.client.SelectTask(directory.Tasks[index].Name))
			}
			var result *client.SyncResult
			if result, err = r.tasks[index].WaitForRound(ctx, view.GetRound().Number-1); err == nil {
				summaries = append(summaries, result.Summaries...)
			}
		}
		return err
	})
	return summaries, err
}
