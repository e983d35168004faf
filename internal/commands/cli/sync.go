package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// headOutput describes a verified head.
type headOutput struct {
	Height      uint64              `json:"height"`
	BlockTime   protocol.Timestamp  `json:"block_time_ms"`
	Checkpoint  protocol.Checkpoint `json:"checkpoint"`
	Round       protocol.Round      `json:"round"`
	UpdateCount uint32              `json:"update_count"`
	LastSummary *protocol.Summary   `json:"last_summary"`
	// TimeOffset is the difference between ledger time and wall time.
	TimeOffset protocol.Milliseconds `json:"time_offset_ms,omitzero"`
	// hasTasks tells that UpdateCount covers more than Round.
	hasTasks bool
}

func newHeadOutput(view *client.View) *headOutput {
	header := &view.Head.Last.Header
	return &headOutput{
		Height:      header.Height,
		BlockTime:   header.Time,
		Checkpoint:  view.Head.Checkpoint.Checkpoint,
		Round:       *view.GetRound(),
		UpdateCount: header.UpdateCount,
		LastSummary: view.LastSummary,
		TimeOffset:  view.GetState().TimeOffset,
		hasTasks:    view.GetState().HasTasks(),
	}
}

func (h *headOutput) printHead(writer io.Writer) {
	printLine(writer, "verified height %d of %s, log root %s", h.Height, formatTime(h.BlockTime.Add(-h.TimeOffset)), formatShortHash(h.Checkpoint.Root))
	if h.LastSummary != nil {
		printLine(writer, "%s", describeSummary(h.LastSummary))
	}
	if round := &h.Round; h.hasTasks {
		printLine(writer, "round %d: %s, %d sampled units, deadline %s; %s saved in all tasks", round.Number, round.Phase,
			round.SampledCount, formatTime(round.Deadline.Add(-h.TimeOffset)), formatCount(int(h.UpdateCount), "update"))
	} else if round.Phase != protocol.PhaseGenesis {
		printLine(writer, "round %d: %s, %d of %d sampled units saved, deadline %s",
			round.Number, round.Phase, h.UpdateCount, round.SampledCount, formatTime(round.Deadline.Add(-h.TimeOffset)))
	}
}

// describeSummary returns the outcome of a round in one line.
func describeSummary(summary *protocol.Summary) string {
	return strings.Join(append([]string{describeOutcome(summary)}, release.DescribeEvents(summary)...), "; ")
}

func describeOutcome(summary *protocol.Summary) string {
	switch {
	case summary.FirstRound != summary.Round:
		return fmt.Sprintf("rounds %d to %d: void (%s)", summary.FirstRound, summary.Round, summary.Reason)
	case summary.Reason == protocol.ReasonSkipped:
		return fmt.Sprintf("round %d: void (%s)", summary.Round, summary.Reason)
	case summary.Outcome == protocol.OutcomeVoid:
		return fmt.Sprintf("round %d: void (%s), %d saved, model %s",
			summary.Round, summary.Reason, summary.CommittedCount, formatShortHash(summary.Model.Model))
	default:
		return fmt.Sprintf("round %d: %s, %d saved, %d excluded, median loss %.4g, model %s", summary.Round, summary.Outcome,
			summary.CommittedCount, summary.CommittedCount-summary.IncludedCount, summary.MedianLoss.ToFloat(), formatShortHash(summary.Model.Model))
	}
}

type syncOutput struct {
	NetworkID protocol.Hash `json:"network_id"`
	*headOutput
	// PreviousHeight is null if the state directory had no checkpoint.
	PreviousHeight *uint64       `json:"previous_height"`
	SummaryCount   uint64        `json:"verified_summary_count"`
	ComparedCount  int           `json:"compared_count"`
	ReceivedBytes  uint64        `json:"received_bytes"`
	Faults         []audit.Fault `json:"faults"`
}

func newSyncCommand() *cobra.Command {
	var flags readerFlags
	var stateDirectory string
	command := &cobra.Command{
		Use:   "sync --state DIR",
		Short: "Verify that the ledger extends the stored checkpoint, and store the new one",
		Long: `Verify that the ledger extends the stored checkpoint, and store the new one. This detects any change
before that checkpoint, and any later head or round outcome that a quorum of current validators did not sign.

It reads no blocks. If a quorum of validators signs a later block with a forged unit, store or operator
signature, a replayed update, or a wrong sample, exclusion or outcome, only
"fedledger audit --ledger-only" detects it. A wrong norm or model needs the full audit.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if stateDirectory == "" {
				return newUsageError("flag --state is required")
			}
			lightClient, err := flags.openClient(command, stateDirectory)
			if err != nil {
				return err
			}
			defer lightClient.Close()
			result, err := lightClient.Sync(command.Context())
			if err != nil {
				return err
			}
			output := &syncOutput{
				NetworkID:     lightClient.GetNetwork().ID,
				headOutput:    newHeadOutput(result.View),
				SummaryCount:  result.SummaryCount,
				ComparedCount: result.ComparedCount,
				ReceivedBytes: lightClient.GetTraffic().ReceivedBytes,
				Faults:        flags.faults.listFaults(),
			}
			if result.Previous != nil {
				output.PreviousHeight = new(result.Previous.GetHeight())
			}
			return printResult(command, output, printSync)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&stateDirectory, "state", "", "`DIR` that holds the verified checkpoint; created if missing (required)")
	return command
}

func printSync(writer io.Writer, output *syncOutput) error {
	output.printHead(writer)
	result := "stored the first checkpoint"
	if output.PreviousHeight != nil {
		result = fmt.Sprintf("the log extends the stored checkpoint of height %d", *output.PreviousHeight)
	}
	printLine(writer, "%s; verified %s, compared %s", result,
		formatCount(output.SummaryCount, "round outcome"), formatCount(output.ComparedCount, "source"))
	printLine(writer, "not checked: signatures, replays and rules inside new blocks; fedledger audit --ledger-only checks them")
	return nil
}
