package proposalcmd

import (
	"cmp"
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

func newRetentionActionCommand() *cobra.Command {
	var flags netconfig.RetentionFlags
	command := newActionCommand("retention", "Set how long updates and models are kept", 0,
		func(command *cobra.Command, _ []string, ledger *governed.Ledger) (protocol.Action, error) {
			var roundCounts [governed.ContentKindCount]uint64
			for kind, value := range [...]netconfig.RetentionValue{governed.ContentBlobs: flags.Blobs, governed.ContentModels: flags.Models} {
				if roundCounts[kind] = value.RoundCount; value.Duration == 0 {
					continue
				}
				var err error
				if roundCounts[kind], err = ledger.CountRetentionRounds(command.Context(), governed.ContentKind(kind), value.Duration); err != nil {
					return protocol.Action{}, err
				}
				ledger.AssumedPeriod = ledger.State.Next.Config.Parameters.RoundPeriod
			}
			return protocol.Action{SetRetention: &protocol.Retention{BlobRounds: roundCounts[governed.ContentBlobs], ModelRounds: roundCounts[governed.ContentModels]}}, nil
		})
	flags.Register(command.Flags())
	cmdutil.MarkRequired(command, "retain-blobs", "retain-models")
	return command
}

// printDeletions writes how long retention keeps content, and what its commit deletes. It writes nothing for nil.
func printDeletions(ctx context.Context, ledger *governed.Ledger, writer io.Writer, retention *protocol.Retention) error {
	durations, err := ledger.FindRetentionDurations(ctx, retention)
	if durations == nil || err != nil {
		return err
	}
	_, period, err := ledger.GetUpcomingPeriods(ctx)
	if err != nil {
		return err
	}
	cmdutil.PrintLine(writer, "with round-period %s, that is at least: %s", period.ToDuration(), durations)
	effects, err := ledger.ComputeRetentionEffects(ctx, *retention)
	if err != nil {
		return err
	}
	for kind, name := range [...]string{governed.ContentBlobs: "updates", governed.ContentModels: "unused models"} {
		if summary := effects[kind].LastDeleted; summary != nil {
			cmdutil.PrintLine(writer, "the commit deletes %s up to round %d, which ended at %s", name, summary.Round, cmdutil.FormatTime(summary.Time.Add(-summary.TimeOffset)))
		} else {
			cmdutil.PrintLine(writer, "the commit deletes no %s of the rounds so far", name)
		}
	}
	return nil
}

// printRetentionEffect writes how a shorter period in action changes the time for which content is kept. period is
// that of the next round without action.
func printRetentionEffect(writer io.Writer, state *protocol.State, period protocol.Milliseconds, action *protocol.Action) {
	newPeriod := period
	switch {
	case action.ChangeParameters != nil:
		newPeriod = action.ChangeParameters.RoundPeriod
	case action.ReplaceModel != nil:
		newPeriod = action.ReplaceModel.Config.Parameters.RoundPeriod
	}
	if newPeriod <= 0 || newPeriod >= period {
		return
	}
	switch scaled := round.ScaleRetention(state.Retention, cmp.Or(state.RetentionPeriod, period), newPeriod); {
	case scaled == state.Retention:
	case state.Version == protocol.Version1:
		cmdutil.PrintLine(writer, "warning: in protocol version 1, the shorter period shortens the retention from (%s) to (%s); to prevent that, first commit: %s",
			governed.FormatRetentionDuration(state.Retention, period), governed.FormatRetentionDuration(state.Retention, newPeriod), governed.FormatRetention(scaled))
	default:
		cmdutil.PrintLine(writer, "the retention keeps its duration, and therefore needs more disk space: %s", governed.FormatRetention(scaled))
	}
}
