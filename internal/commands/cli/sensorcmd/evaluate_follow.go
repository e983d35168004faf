package sensorcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/protocol"
)

// followRounds evaluates the model of each aggregated round, from --round or else the last finished one, until the
// command is interrupted. It skips no round when it falls behind, unless that model has expired.
func (f *evaluateFlags) followRounds(command *cobra.Command, paths []string) error {
	task, err := f.OpenTask(command)
	if err != nil {
		return err
	}
	defer task.Close()
	ctx := command.Context()
	synced, err := task.Sync(ctx)
	if err != nil {
		return err
	}
	round := max(2, synced.View.GetRound().Number) - 1
	if len(f.rounds) > 0 {
		round = max(1, uint64(f.rounds[0]))
	}
	for err == nil {
		err = client.RetryWhileUnavailable(ctx, func() error {
			if view := task.GetView(); round >= view.GetRound().Number {
				if err := task.CheckRound(ctx, view, round); err != nil {
					return err
				}
				_, err := task.WaitForRound(ctx, view.GetNetworkRound().Number)
				return err
			}
			summary, err := task.GetSummary(ctx, round)
			if err == nil && summary.Outcome == protocol.OutcomeAggregated {
				err = f.printRound(command, task, round, paths)
			}
			if errors.Is(err, client.ErrExpired) {
				cmdutil.PrintLine(command.ErrOrStderr(), "warning: round %d is skipped: %v", round, err)
			} else if err != nil {
				return err
			}
			round = summary.Round + 1
			return nil
		})
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// printRound prints one line, whose JSON form has the result of the command without --follow.
func (f *evaluateFlags) printRound(command *cobra.Command, task *client.Task, round uint64, paths []string) error {
	f.rounds = []uint{uint(round)}
	models, err := f.downloadModels(command, task)
	if err != nil {
		return err
	}
	line, output := fmt.Sprintf("round %d", round), map[string]any{"round": round}
	if f.isRawData {
		results, err := f.computeHeldOutLosses(command, models, paths)
		if output["result"] = results; err != nil {
			return err
		}
		for _, result := range results {
			line += fmt.Sprintf("  %s %s", result.File, result.formatLoss())
		}
	} else {
		result, err := f.compareModels(command, models, paths)
		if output["result"] = result; err != nil {
			return err
		}
		line += fmt.Sprintf("  loss %.4f  mean absolute error %.2f  root mean squared error %.2f",
			result.Metrics[0].Loss, result.Metrics[0].MeanAbsoluteError, result.Metrics[0].RootMeanSquaredError)
	}
	if f.IsJSON {
		return cmdutil.WriteJSON(command.OutOrStdout(), output)
	}
	cmdutil.PrintLine(command.OutOrStdout(), "%s", line)
	return nil
}
