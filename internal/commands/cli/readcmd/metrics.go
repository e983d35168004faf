package readcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/platform/tensorboard"
	"github.com/ciderlane/fedledger/protocol"
)

type metricsFlags struct {
	cmdutil.ReaderFlags
	firstRound           uint64
	isFollowing          bool
	tensorBoardDirectory string
	// output is file, or the standard output if that is nil.
	output io.Writer
	file   *os.File
}

func NewMetricsCommand() *cobra.Command {
	var f metricsFlags
	command := &cobra.Command{
		Use:   "metrics [--task NAME] [--follow]",
		Short: "Write the verified loss and metrics of each round as CSV, JSON lines or TensorBoard events",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := f.exportMetrics(command)
			if f.isFollowing && errors.Is(err, context.Canceled) {
				err = nil
			}
			if f.file != nil {
				err = errors.Join(err, f.file.Close())
			}
			return err
		},
	}
	f.Register(command)
	f.RegisterTask(command)
	command.Flags().Uint64Var(&f.firstRound, "from", 1, "start at round `R`")
	command.Flags().BoolVar(&f.isFollowing, "follow", false, "continue with new rounds until the task is removed")
	command.Flags().StringVar(&f.tensorBoardDirectory, "tensorboard", "", "write an event file to `DIR`/TASK instead")
	command.MarkFlagsMutuallyExclusive("json", "tensorboard")
	return command
}

func (f *metricsFlags) exportMetrics(command *cobra.Command) error {
	task, err := f.OpenTask(command)
	if err != nil {
		return err
	}
	defer task.Close()
	ctx := command.Context()
	result, err := task.Sync(ctx)
	if err == nil {
		err = f.openOutput(command.OutOrStdout())
	}
	if err != nil {
		return err
	}
	view, hasEnded := result.View, false
	exportNewRounds := func() error { return task.VisitMetrics(ctx, view, f.firstRound, f.writeRound) }
	if !f.isFollowing {
		return exportNewRounds()
	}
	for !hasEnded && err == nil {
		err = client.RetryWhileUnavailable(ctx, func() error {
			directory, err := task.ListTasks(ctx, view)
			if err != nil {
				return err
			}
			index, _ := directory.FindTask(f.Task) // Sync has found it.
			hasEnded = directory.Tasks[index].HasEnded(view.GetState())
			if err := exportNewRounds(); err != nil || hasEnded {
				return err
			} else if view.LastSummary != nil { // A paused task has no round that advances firstRound.
				f.firstRound = max(f.firstRound, view.LastSummary.Round+1)
			}
			if result, err = task.WaitForRound(ctx, view.GetNetworkRound().Number); err == nil {
				view = result.View
			}
			return err
		})
	}
	return err
}

// openOutput writes the header of the format.
func (f *metricsFlags) openOutput(standardOutput io.Writer) (err error) {
	if f.output = standardOutput; f.tensorBoardDirectory == "" {
		if !f.IsJSON {
			cmdutil.PrintLine(f.output, "round,time,task,metric,masked,count,%s", strings.Join(protocol.StatisticNames[:], ","))
		}
		return nil
	}
	directory, now := filepath.Join(f.tensorBoardDirectory, f.Task.String()), time.Now()
	if err = os.MkdirAll(directory, 0o755); err == nil {
		f.file, err = os.Create(filepath.Join(directory, tensorboard.FormatFileName(now)))
	}
	if err != nil {
		return cmdutil.NewUsageError("--tensorboard: %w", err)
	}
	f.output = f.file
	_, err = f.file.Write(tensorboard.EncodeHeader(now, f.firstRound))
	return err
}

// metricRow is one line of the output. The loss has only a median, and a metric without values no statistics.
type metricRow struct {
	Round         uint64            `json:"round"`
	Time          string            `json:"time"`
	Task          protocol.TaskName `json:"task"`
	Metric        string            `json:"metric"`
	IsMasked      *bool             `json:"masked"`
	Count         uint32            `json:"count"`
	Mean          *protocol.Float32 `json:"mean"`
	LowerQuartile *protocol.Float32 `json:"lower_quartile"`
	Median        *protocol.Float32 `json:"median"`
	UpperQuartile *protocol.Float32 `json:"upper_quartile"`
}

// writeRound writes all rows of round at once, so that a reader of the output sees whole rounds.
func (f *metricsFlags) writeRound(round *client.RoundMetrics) (err error) {
	rows := []metricRow{{Metric: "loss", Count: round.IncludedCount}}
	if round.IncludedCount > 0 {
		rows[0].Median = &round.MedianLoss
	}
	for _, s := range round.Statistics {
		row := metricRow{Metric: s.Spec.Name, IsMasked: new(!s.Spec.IsUnmasked), Count: s.Count}
		if s.Count > 0 {
			row.Mean, row.Median = &s.Mean, &s.Median
			row.LowerQuartile, row.UpperQuartile = &s.LowerQuartile, &s.UpperQuartile
		}
		rows = append(rows, row)
	}
	var buffer bytes.Buffer
	for _, row := range rows {
		row.Round, row.Time, row.Task = round.Round, cmdutil.FormatTime(round.WallTime), f.Task
		values := []*protocol.Float32{row.Mean, row.LowerQuartile, row.Median, row.UpperQuartile}
		switch {
		case f.IsJSON:
			err = cmp.Or(err, cmdutil.WriteJSON(&buffer, row))
		case f.file == nil: // No valid name needs quotes, or starts a formula.
			cmdutil.PrintLine(&buffer, "%d,%s,%s,%s,%s,%d,%s,%s,%s,%s", row.Round, row.Time, row.Task, row.Metric,
				formatCell(row.IsMasked), row.Count,
				formatCell(values[0]), formatCell(values[1]), formatCell(values[2]), formatCell(values[3]))
		default:
			addScalar := func(name string, value float32) {
				buffer.Write(tensorboard.EncodeScalar(round.WallTime.ToTime(), row.Round, row.Metric+"/"+name, value))
			}
			addScalar("count", float32(row.Count))
			for index, value := range values {
				if value != nil {
					addScalar(protocol.StatisticNames[index], value.ToFloat())
				}
			}
		}
	}
	if err == nil {
		_, err = buffer.WriteTo(f.output)
	}
	f.firstRound = round.Round + 1
	return err
}

func formatCell[T any](value *T) string {
	if value == nil {
		return ""
	}
	return fmt.Sprint(*value)
}
