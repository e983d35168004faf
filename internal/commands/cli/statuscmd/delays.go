package statuscmd

import (
	"context"
	"io"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/protocol"
)

// delayOutput is the delayed change of a task.
type delayOutput struct {
	Task protocol.TaskName `json:"task"`
	// Round is the first that can train the new model. Skipped round numbers postpone it.
	Round uint64 `json:"round"`
	// Model is absent for the start of a task.
	Model *protocol.ModelHashes `json:"model,omitempty"`
}

func listDelays(ctx context.Context, lightClient *client.Client, view *client.View) (delays []delayOutput, _ error) {
	directory, err := lightClient.ListTasks(ctx, view)
	if err != nil {
		return nil, err
	}
	for _, name := range directory.ListLiveTasks() {
		task := lightClient.SelectTask(name)
		taskView, err := task.LoadView(ctx, view)
		if err != nil {
			return nil, err
		}
		delay := taskView.GetState().Delay
		output := delayOutput{Task: name, Round: view.GetNetworkRound().Number + uint64(delay.RemainingRounds) + 1}
		if replacement, err := task.GetDelayedReplacement(ctx, taskView); err != nil {
			return nil, err
		} else if replacement != nil {
			output.Model = &replacement.Model
		} else {
			output.Round++ // A task starts with an idle round.
		}
		if delay.Rounds > 0 {
			delays = append(delays, output)
		}
	}
	return delays, nil
}

func printDelays(writer io.Writer, delays []delayOutput) {
	for _, delay := range delays {
		change := "starts"
		if delay.Model != nil {
			change = "replaces its model with " + delay.Model.Model.String()[:16]
		}
		cmdutil.PrintLine(writer, "pending: task %s %s in round %d; until then units download that model",
			delay.Task, change, delay.Round)
	}
}
