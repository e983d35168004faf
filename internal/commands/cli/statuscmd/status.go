// Package statuscmd implements the command status.
package statuscmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/readcmd"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// statusOutput is the result of the status command. Everything except Stores is verified.
type statusOutput struct {
	NetworkID protocol.Hash `json:"network_id"`
	// HeadOutput is nil if no head could be verified.
	*readcmd.HeadOutput
	Protocol *protocolOutput `json:"protocol,omitempty"`
	// Release is absent in protocol version 1.
	Release protocol.Release     `json:"release,omitzero"`
	Bounds  []round.BoundReport  `json:"bounds"`
	Stores  []storestatus.Output `json:"stores"`
	// Evaluators is absent unless the task requires their approval.
	Evaluators *evaluatorsOutput `json:"evaluators,omitempty"`
	// NetworkHealth is derived from the head and Stores.
	NetworkHealth diagnosis.NetworkHealth `json:"network_health"`
	// QuantizedFrozenTensors names the frozen tensors whose values the 8-bit copy rounds.
	QuantizedFrozenTensors []string `json:"quantized_frozen_tensors,omitzero"`
	// Committee is absent if no head could be verified.
	Committee *committeeOutput `json:"committee,omitempty"`
	// Handovers is derived from Stores.
	Handovers []handoverOutput `json:"handovers"`
	// Tasks is absent unless a proposal has added or paused a task. The round, Release and Bounds are those of --task.
	Tasks []taskOutput `json:"tasks,omitzero"`
	// Delays holds the changes of all tasks that wait while units download a model.
	Delays []delayOutput `json:"delays,omitzero"`
	// awaitedTasks are those whose last round must be aggregated, and comparedTasks is empty or a pair.
	awaitedTasks, comparedTasks []*taskOutput
	// rosterHash is that of the head.
	rosterHash protocol.Hash
	// lastOpenedSummary is LastSummary, or the one before if that covers skipped round numbers.
	lastOpenedSummary *protocol.Summary
}

func NewCommand() *cobra.Command {
	flags := cmdutil.ReaderFlags{AcceptsSingleHead: true}
	var comparedTask protocol.TaskName
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether the network trains, the current round and every depot",
		Long: `Show the network's health with its cause and remedy, the verified head, the current round, how
well the L2 bounds fit, and what each store reports about itself.
The command succeeds if it verifies a head, also if depots are down.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output, statusErr := waitUntilHealthy(command, &flags, waitTimeout)
			if output == nil {
				return statusErr
			}
			if statusErr == nil && command.Flags().Changed("compare") {
				first, firstErr := findTask(output.Tasks, flags.Task)
				second, err := findTask(output.Tasks, comparedTask)
				if err := cmp.Or(err, firstErr); err != nil {
					return err
				}
				output.comparedTasks = []*taskOutput{first, second}
			}
			return cmp.Or(statusErr, cmdutil.PrintResult(command, output, printStatus))
		},
	}
	flags.Register(command)
	flags.RegisterTask(command)
	cmdutil.AddTaskFlag(command, &comparedTask, "compare", "print the recent rounds of --task beside those of the task `NAME`")
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "wait this long until every store is ok, every change of depots is in force, every handover is complete, the network is not stalled and the last round of --task, or else of each active task, is aggregated, else exit with code 3; --store then only serves to find the depots")
	return command
}

// waitUntilHealthy repeats collectStatus until checkHealth passes. Without a timeout, it returns
// the first status. The output is nil if no client opened.
func waitUntilHealthy(command *cobra.Command, flags *cmdutil.ReaderFlags, timeout time.Duration) (*statusOutput, error) {
	const pollInterval = time.Second
	lightClient, err := flags.OpenClient(command, "")
	if err != nil {
		return nil, err
	}
	defer lightClient.Close()
	ctx, lastReason := command.Context(), ""
	var roster rosterObservation
	for deadline := time.Now().Add(timeout); ; {
		output, err := collectStatus(ctx, lightClient.SelectTask(flags.Task))
		if err != nil && cmdutil.GetExitCode(err) == cmdutil.ExitUsage {
			return nil, err
		}
		for index := range output.Tasks {
			task := &output.Tasks[index]
			if task.Status == protocol.TaskActive && (task.Name == flags.Task || !command.Flags().Changed("task")) {
				output.awaitedTasks = append(output.awaitedTasks, task)
			}
		}
		if err == nil && timeout > 0 && len(flags.StoreURLs) > 0 { // Only the stores of the roster can report every handover.
			flags.StoreURLs, flags.InitialRoster = nil, &lightClient.GetView().Roster
			return waitUntilHealthy(command, flags, max(time.Until(deadline), time.Nanosecond))
		}
		if err == nil && timeout > 0 {
			if err = cmp.Or(output.checkHealth(), roster.checkStores(output)); err == nil {
				err = checkPendingReplacements(ctx, lightClient, output.rosterHash)
			}
		}
		if !errors.Is(err, client.ErrUnavailable) || !time.Now().Before(deadline) {
			return output, err
		}
		if reason := describeWaitReason(err); reason != lastReason {
			lastReason = reason
			cmdutil.PrintLine(command.ErrOrStderr(), "waiting: %s", reason)
		}
		if notify.WaitForDuration(ctx, pollInterval) != nil {
			return output, err
		}
	}
}

// describeWaitReason returns the message of err without the prefix of client.ErrUnavailable.
func describeWaitReason(err error) string {
	return strings.TrimPrefix(err.Error(), client.ErrUnavailable.Error()+": ")
}

func (s *statusOutput) checkHealth() error {
	if err := s.Committee.checkCompletion(); err != nil {
		return err
	}
	for _, store := range s.Stores {
		if store.Health != diagnosis.HealthOK {
			return fmt.Errorf("%w: store at %s is %s", client.ErrUnavailable, store.URL, store.Health)
		}
	}
	if err := checkHandovers(s.Handovers); err != nil {
		return err
	}
	switch {
	case s.LastSummary == nil:
		return fmt.Errorf("%w: no round has ended yet", client.ErrUnavailable)
	case s.NetworkHealth.Cause == diagnosis.CauseFutureBlockTime && s.LastSummary.Version != protocol.Version1: // Version 1 may run with time_offset_seconds.
		return fmt.Errorf("%w: %s", client.ErrUnavailable, s.NetworkHealth.Summary)
	case s.NetworkHealth.State == diagnosis.NetworkStalled:
		return fmt.Errorf("%w: %s", client.ErrUnavailable, s.NetworkHealth.Summary)
	case s.Tasks == nil && s.lastOpenedSummary.Outcome != protocol.OutcomeAggregated:
		return fmt.Errorf("%w: %s", client.ErrUnavailable, cmdutil.DescribeSummary(s.lastOpenedSummary))
	}
	for _, task := range s.awaitedTasks {
		if last := task.getLastRound(); last == nil {
			return fmt.Errorf("%w: task %s has no recent round", client.ErrUnavailable, task.Name)
		} else if last.Outcome != protocol.OutcomeAggregated {
			return fmt.Errorf("%w: task %s: %s", client.ErrUnavailable, task.Name, cmdutil.DescribeSummary(last))
		}
	}
	return nil
}

// collectStatus returns the stores even with an error, because they explain an outage.
func collectStatus(ctx context.Context, task *client.Task) (*statusOutput, error) {
	lightClient := task.Client
	output := &statusOutput{NetworkID: lightClient.GetNetwork().ID, Bounds: []round.BoundReport{}}
	result, err := task.Sync(ctx)
	syncTime := time.Now()
	output.Stores = storestatus.FetchOutputs(ctx, lightClient, lightClient.GetStatuses)
	output.NetworkHealth = diagnosis.DescribeUnreachableNetwork(lightClient.GetCommittee(), storestatus.ListReports(output.Stores))
	if err != nil {
		return output, err
	}
	output.HeadOutput, output.Release = readcmd.NewHeadOutput(result.View), result.View.GetState().Release
	config, err := lightClient.GetConfig(ctx, result.View.GetState().Config)
	if err != nil {
		return output, err
	}
	lastSummaryErr := output.loadLastRounds(ctx, task, result.View)
	output.NetworkHealth, err = assessNetwork(ctx, lightClient, syncTime, output)
	if err = cmp.Or(lastSummaryErr, err); err != nil {
		return output, err
	}
	if output.Protocol, err = fetchProtocolOutput(ctx, lightClient, result.View); err != nil {
		return output, err
	}
	if output.Evaluators, err = collectEvaluators(ctx, lightClient, result.View, &config.Parameters); err != nil {
		return output, err
	}
	if output.Delays, err = listDelays(ctx, lightClient, result.View); err != nil {
		return output, err
	}
	output.QuantizedFrozenTensors = config.Schema.ListQuantizedFrozenTensors()
	output.rosterHash = result.View.GetState().Roster
	output.Handovers = listHandovers(output.Stores, output.rosterHash)
	if output.Committee, err = collectCommittee(ctx, lightClient, result.View, output.Stores); err != nil {
		return output, err
	}
	if output.lastOpenedSummary != nil {
		output.Bounds, err = storestatus.AssessBounds(ctx, task, output.lastOpenedSummary.Round)
	}
	return output, err
}

func printStatus(writer io.Writer, output *statusOutput) error {
	printHealth(writer, &output.NetworkHealth)
	if output.HeadOutput != nil {
		output.PrintHead(writer)
		printRelease(writer, &output.Release, output.Round.Number)
	}
	printDelays(writer, output.Delays)
	if output.Evaluators != nil {
		output.Evaluators.printEvaluators(writer, &output.Release)
	}
	if output.Protocol != nil {
		output.Protocol.printVersions(writer)
	}
	if names := output.QuantizedFrozenTensors; len(names) > 0 {
		cmdutil.PrintLine(writer, "warning: custom clients get rounded values of the frozen tensors %q; replace-model makes them exact", names)
	}
	for _, bound := range output.Bounds {
		cmdutil.PrintLine(writer, "l2_bound %s of group %s is %s: in round %d, the median norm was %.0f%% of it and %d of %d updates were clipped",
			bound.L2Bound, bound.Group, bound.Assessment, bound.Round, 100*bound.MedianNormRatio, bound.ClippedCount, bound.IncludedCount)
	}
	var tasksErr error
	if output.comparedTasks != nil {
		tasksErr = errors.Join(printTasks(writer, output.Tasks), printComparison(writer, output.comparedTasks[0], output.comparedTasks[1]))
	} else if output.Tasks != nil {
		tasksErr = printTasks(writer, output.Tasks)
	}
	printStoreWarnings(writer, output.Stores)
	if output.Committee != nil {
		output.Committee.printChanges(writer)
	}
	printHandovers(writer, output.Handovers, output.Committee != nil && output.Committee.hasRecentChange)
	cmdutil.PrintLine(writer, "")
	rows := cmdutil.NewTable(writer, "DEPOT", "STORE", "HEALTH", "HEIGHT", "ROUND", "MISSING BLOBS", "DISK FREE", "DAYS LEFT")
	for _, store := range output.Stores {
		depot, status := store.FormatDepot(), store.Status
		if status == nil {
			rows.AddRow(depot, store.URL, store.Health, "-", "-", "-", "-", "-")
			continue
		}
		daysLeft := "unknown"
		if status.DiskDaysLeft != nil {
			daysLeft = fmt.Sprintf("%.1f", *status.DiskDaysLeft)
		}
		condition := string(store.Health)
		for _, resource := range diagnosis.ListSaturatedResources(status) {
			condition += ", " + string(resource) + " saturated"
		}
		rows.AddRow(depot, store.URL, condition, status.Height, status.Round.Number, status.MissingBlobCount,
			cmdutil.FormatBytes(status.DiskFreeBytes), daysLeft)
	}
	return errors.Join(tasksErr, rows.Flush(), printSoftware(writer, output.Stores))
}
