package proposalcmd

import (
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

// The default delay assumes these rates, in bytes per second. journal/delayed-models.md explains them.
const (
	assumedUnitRate  = 1_000_000 / 8
	assumedDepotRate = 250_000_000 / 8
	// maxUndelayedSeconds spares small models a delay in networks with short periods, whose links are faster.
	maxUndelayedSeconds = 30
)

const delayFlagName = "delay"

func addDelayFlag(command *cobra.Command) {
	command.Flags().Duration(delayFlagName, 0,
		"time after the commit in which units download the model (default: derived from its size and the fleet)")
}

// estimateDownloadSeconds returns the time that unitCount units need for size bytes each, without the faulty depots.
func estimateDownloadSeconds(size int64, unitCount int, committee protocol.Committee) float64 {
	fleetRate := float64(committee.GetQuorum()) * assumedDepotRate
	return float64(size) * max(1.0/assumedUnitRate, float64(unitCount)/fleetRate)
}

// computeDefaultDelay returns the rounds in which unitCount units download baseSize bytes, and the first sample of
// config its copy. Units start within the first half of a delay, so the base counts twice.
func computeDefaultDelay(config *protocol.Config, baseSize int64, unitCount int, committee protocol.Committee,
	period time.Duration,
) uint32 {
	_, copySize, _ := aggregate.GetFileSizes(&config.Schema)
	sampleSize := min(unitCount, int(config.Parameters.SampleSize))
	if estimateDownloadSeconds(baseSize+int64(copySize), sampleSize, committee) <=
		max(period.Seconds()/4, maxUndelayedSeconds) {
		return 0
	}
	baseRounds := math.Ceil(2 * estimateDownloadSeconds(baseSize, unitCount, committee) / period.Seconds())
	return uint32(min(baseRounds+1, protocol.MaxDelayRounds))
}

// setDelay sets the delay of proposal from the flag of command, or else from the size of its model.
func setDelay(ledger *governed.Ledger, command *cobra.Command, proposal *protocol.Proposal) error {
	config, period := proposal.Action.GetInstalledConfig(), ledger.State.Next.Config.Parameters.RoundPeriod
	if config == nil {
		return nil
	}
	var baseSize int64
	if base := config.Schema.FrozenBase; base != nil && base.Hash != ledger.State.Current.Config.Schema.FrozenBase.GetHash() {
		baseSize = base.Size
	}
	unitCount := len(ledger.State.Next.Units.Active)
	if added := proposal.Action.AddTask; added == nil {
		unitCount = ledger.CountEligibleUnits(proposal.Task)
	} else if added.BucketCount > 0 || len(added.Units) > 0 {
		unitCount = len(added.Units) + int(int64(unitCount)*int64(added.BucketCount)/protocol.BucketCount)
	}
	defaultRounds := computeDefaultDelay(config, baseSize, unitCount, ledger.State.GetCommittee(), period.ToDuration())
	if proposal.Action.AddTask != nil { // The first sample of a task prefetches its copy in an idle round.
		defaultRounds -= min(1, defaultRounds)
	}
	if delay, _ := command.Flags().GetDuration(delayFlagName); delay < 0 ||
		delay/period.ToDuration() >= protocol.MaxDelayRounds {
		return cmdutil.NewUsageError("--delay is %s, expected 0 to %d rounds", delay, protocol.MaxDelayRounds)
	} else if command.Flags().Changed(delayFlagName) {
		proposal.DelayRounds = uint32((delay + period.ToDuration() - 1) / period.ToDuration())
	} else if proposal.Version >= protocol.Version5 {
		proposal.DelayRounds = defaultRounds
	}
	if defaultRounds > 0 && proposal.Version >= protocol.Version5 {
		cmdutil.PrintLine(command.ErrOrStderr(), "the default --delay is %s, for a new frozen base of %s at %s, and "+
			"the first sample's copies; it assumes 1 Mbit/s per unit and 250 Mbit/s per depot",
			time.Duration(defaultRounds)*period.ToDuration(), cmdutil.FormatBytes(uint64(baseSize)),
			cmdutil.FormatCount(unitCount, "unit"))
	}
	if proposal.DelayRounds > 0 {
		ledger.AssumedPeriod = period
	}
	return nil
}

// formatEffectTime returns when the new model of proposal takes effect.
func formatEffectTime(proposal *protocol.Proposal) string {
	if proposal.DelayRounds == 0 {
		return "at the next round"
	}
	return "after a delay of " + cmdutil.FormatCount(int(proposal.DelayRounds), "round")
}

func buildCancellation(_ *cobra.Command, _ []string, ledger *governed.Ledger) (protocol.Action, error) {
	delay := ledger.State.GetDelayed().Delay
	if !delay.HasReplacement() {
		return protocol.Action{}, cmdutil.NewUsageError("task %s has no delayed replacement", ledger.ProposalTask)
	}
	return protocol.Action{CancelReplacement: &protocol.CancelReplacement{Replacement: delay.Replacement}}, nil
}

// printDelayEffects names the delayed changes that proposal supersedes, and those that are invalid after it.
func printDelayEffects(ledger *governed.Ledger, writer io.Writer, proposal *protocol.Proposal) {
	next, err := ledger.PreviewProposal(*proposal)
	if err != nil { // CheckProposal reports it.
		return
	}
	causes := next.FindInvalidDelays()
	for index, spec := range ledger.State.Next.Tasks.Tasks {
		delay := ledger.State.GetTask(index).Delayed.Delay
		if delay.Rounds > 0 && next.GetTask(index).Delayed.Delay != delay && proposal.Action.CancelReplacement == nil {
			cmdutil.PrintLine(writer, "warning: this supersedes the delayed change of task %s, which has %s left",
				spec.Name, cmdutil.FormatCount(int(delay.RemainingRounds), "round"))
		} else if causes[index] != nil {
			cmdutil.PrintLine(writer, "warning: the ledger will drop the delayed change of task %s when it is due: %v",
				spec.Name, causes[index])
		}
	}
}
