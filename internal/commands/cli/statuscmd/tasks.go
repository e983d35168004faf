package statuscmd

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// recentSummaryCount is the number of summaries of a task that status reads at least.
const recentSummaryCount = 20

// taskOutput describes one task.
type taskOutput struct {
	Name   protocol.TaskName   `json:"name"`
	Status protocol.TaskStatus `json:"status"`
	Source *protocol.TaskName  `json:"source,omitzero"`
	// Fraction and ListedUnitCount are zero if all units are eligible.
	Fraction        float64        `json:"fraction,omitzero"`
	ListedUnitCount uint32         `json:"listed_unit_count,omitzero"`
	Round           protocol.Round `json:"round"`
	ReleasedRound   uint64         `json:"released_round"`
	// RecentRounds holds the latest rounds in which the task had a sample, oldest first.
	RecentRounds []protocol.Summary `json:"recent_rounds"`

	bucketCount, minUpdates uint32
	// removal is the result of protocol.TaskSpec.CheckRound for Round.
	removal error
}

// collectTasks returns the task with name selected, and every other that is overdue or not removed.
func collectTasks(ctx context.Context, lightClient *client.Client, view *client.View, selected protocol.TaskName,
) ([]taskOutput, error) {
	directory, err := lightClient.ListTasks(ctx, view)
	if err != nil {
		return nil, err
	}
	var specs []protocol.TaskSpec
	for index, spec := range directory.Tasks {
		isOverdue := slices.Contains(view.GetState().Tasks.Overdue, uint16(index))
		if isOverdue || spec.Status != protocol.TaskRemoved || spec.Name == selected {
			specs = append(specs, spec)
		}
	}
	return parallel.Map(ctx, specs, len(specs), func(ctx context.Context, spec protocol.TaskSpec) (taskOutput, error) {
		output := taskOutput{
			Name: spec.Name, Status: spec.Status, Source: spec.Source, ListedUnitCount: spec.UnitCount,
			Fraction: float64(spec.BucketCount) / protocol.BucketCount, bucketCount: spec.BucketCount,
		}
		err := output.loadRounds(ctx, lightClient.SelectTask(spec.Name), &spec, view)
		return output, err
	})
}

func (o *taskOutput) loadRounds(ctx context.Context, task *client.Task, spec *protocol.TaskSpec, view *client.View) error {
	view, err := task.LoadView(ctx, view)
	if err != nil {
		return err
	}
	config, err := task.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return err
	}
	o.Round, o.ReleasedRound = *view.GetRound(), view.GetReleasedModel().Round
	o.minUpdates, o.removal = config.Parameters.MinUpdates, spec.CheckRound(view.GetState(), o.Round.Number)
	summaries, err := task.ListLastSummaries(ctx, view, max(recentSummaryCount, 2*int(config.Parameters.RoundInterval)))
	o.RecentRounds = slices.DeleteFunc(summaries, func(summary protocol.Summary) bool { return summary.Reason == protocol.ReasonSkipped })
	return err
}

// getLastRound returns the last of RecentRounds, or nil.
func (o *taskOutput) getLastRound() *protocol.Summary {
	if len(o.RecentRounds) == 0 {
		return nil
	}
	return &o.RecentRounds[len(o.RecentRounds)-1]
}

// formatOutcome returns the cells SAVED and LOSS of summary, which may be nil.
func formatOutcome(summary *protocol.Summary) (saved, loss string) {
	if summary == nil {
		return "-", "-"
	}
	saved = fmt.Sprintf("%d/%d", summary.CommittedCount, summary.SampledCount)
	if summary.Outcome == protocol.OutcomeVoid {
		return saved, "void"
	}
	return saved, fmt.Sprintf("%.4g", summary.MedianLoss.ToFloat())
}

func printTasks(writer io.Writer, tasks []taskOutput) error {
	cmdutil.PrintLine(writer, "")
	rows := cmdutil.NewTable(writer, "TASK", "STATUS", "ELIGIBLE", "ROUND", "LAST SAVED", "LAST LOSS", "RELEASED ROUND")
	for _, task := range tasks {
		saved, loss := formatOutcome(task.getLastRound())
		round := fmt.Sprint(task.Round.Number, " ", task.Round.Phase)
		if task.removal != nil {
			round = "-"
		}
		rows.AddRow(task.Name, task.Status, cmdutil.FormatEligibleUnits(task.bucketCount, int(task.ListedUnitCount)),
			round, saved, loss, task.ReleasedRound)
	}
	return rows.Flush()
}

// printComparison prints the recent rounds of two tasks side by side.
func printComparison(writer io.Writer, first, second *taskOutput) error {
	summaries := map[uint64][2]*protocol.Summary{}
	for side, task := range []*taskOutput{first, second} {
		for index := range task.RecentRounds {
			pair := summaries[task.RecentRounds[index].Round]
			pair[side] = &task.RecentRounds[index]
			summaries[pair[side].Round] = pair
		}
	}
	cmdutil.PrintLine(writer, "")
	rows := cmdutil.NewTable(writer, "ROUND", "SAVED "+first.Name.String(), "LOSS "+first.Name.String(),
		"SAVED "+second.Name.String(), "LOSS "+second.Name.String())
	for _, round := range slices.Sorted(maps.Keys(summaries)) {
		firstSaved, firstLoss := formatOutcome(summaries[round][0])
		secondSaved, secondLoss := formatOutcome(summaries[round][1])
		rows.AddRow(round, firstSaved, firstLoss, secondSaved, secondLoss)
	}
	return rows.Flush()
}

// findTask returns the element of tasks with name, or a usage error.
func findTask(tasks []taskOutput, name protocol.TaskName) (*taskOutput, error) {
	index := slices.IndexFunc(tasks, func(task taskOutput) bool { return task.Name == name })
	if index < 0 {
		return nil, cmdutil.NewUsageError("the network runs no task %s", name)
	}
	return &tasks[index], nil
}
