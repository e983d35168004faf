package proposalcmd

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

func newRetentionActionCommand() *cobra.Command {
	var flags netconfig.RetentionFlags
	command := newActionCommand("retention", "Set how long updates and models are kept", 0,
		func(command *cobra.Command, _ []string, ledger *GovernedLedger) (protocol.Action, error) {
			var roundCounts [netconfig.ContentKindCount]uint64
			for kind, value := range [...]netconfig.RetentionValue{netconfig.ContentBlobs: flags.Blobs, netconfig.ContentModels: flags.Models} {
				if roundCounts[kind] = value.RoundCount; value.Duration == 0 {
					continue
				}
				var err error
				if roundCounts[kind], err = ledger.countRetentionRounds(command.Context(), netconfig.ContentKind(kind), value.Duration); err != nil {
					return protocol.Action{}, err
				}
				ledger.assumedPeriod = ledger.State.Next.Config.Parameters.RoundPeriod
			}
			return protocol.Action{SetRetention: &protocol.Retention{BlobRounds: roundCounts[netconfig.ContentBlobs], ModelRounds: roundCounts[netconfig.ContentModels]}}, nil
		})
	flags.Register(command.Flags())
	cmdutil.MarkRequired(command, "retain-blobs", "retain-models")
	return command
}

// findRetentionDurations returns the least time for which retention keeps content, or nil if retention is nil.
func (l *GovernedLedger) findRetentionDurations(ctx context.Context, retention *protocol.Retention) (*netconfig.RetentionDurations, error) {
	if retention == nil {
		return nil, nil
	}
	effects, err := l.computeRetentionEffects(ctx, *retention)
	return &netconfig.RetentionDurations{effects[netconfig.ContentBlobs].duration, effects[netconfig.ContentModels].duration}, err
}

// checkRetention refuses a retention that would delete content sooner than its signers were shown.
func (l *GovernedLedger) checkRetention(ctx context.Context, file *proposalFile) error {
	retention := file.Proposal.Action.SetRetention
	actual, err := l.findRetentionDurations(ctx, retention)
	if err != nil {
		return err
	}
	// For a file without the field, they were shown the count multiplied by the period.
	shown := cmp.Or(file.RetentionDurations, new(netconfig.ComputeRetentionDurations(*retention, l.State.Next.Config.Parameters.RoundPeriod)))
	for kind := range actual {
		if actual[kind] < shown[kind] {
			return fmt.Errorf("the proposal was created for (%s), but shorter rounds reduce that to (%s); create it again", shown, actual)
		}
	}
	return nil
}

// printDeletions writes how long retention keeps content, and what its commit deletes. It writes nothing for nil.
func (l *GovernedLedger) printDeletions(ctx context.Context, writer io.Writer, retention *protocol.Retention) error {
	durations, err := l.findRetentionDurations(ctx, retention)
	if durations == nil || err != nil {
		return err
	}
	_, period, err := l.getUpcomingPeriods(ctx)
	if err != nil {
		return err
	}
	cmdutil.PrintLine(writer, "with round-period %s, that is at least: %s", period.ToDuration(), durations)
	effects, err := l.computeRetentionEffects(ctx, *retention)
	if err != nil {
		return err
	}
	for kind, name := range [...]string{netconfig.ContentBlobs: "updates", netconfig.ContentModels: "unused models"} {
		if summary := effects[kind].lastDeleted; summary != nil {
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
			netconfig.FormatRetentionDuration(state.Retention, period), netconfig.FormatRetentionDuration(state.Retention, newPeriod), netconfig.FormatRetention(scaled))
	default:
		cmdutil.PrintLine(writer, "the retention keeps its duration, and therefore needs more disk space: %s", netconfig.FormatRetention(scaled))
	}
}
