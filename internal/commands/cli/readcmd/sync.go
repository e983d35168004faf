// Package readcmd implements the commands that read or verify one object: sync, block, model, metrics, receipt and
// evidence.
package readcmd

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/protocol"
)

// HeadOutput describes a verified head.
type HeadOutput struct {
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
	// Removal is set if the task has ended, so that Round is only the number after its last round.
	Removal string `json:"removal,omitempty"`
}

func NewHeadOutput(view *client.View) *HeadOutput {
	header := &view.Head.Last.Header
	return &HeadOutput{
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

func (h *HeadOutput) PrintHead(writer io.Writer) {
	cmdutil.PrintLine(writer, "verified height %d of %s, log root %s", h.Height, cmdutil.FormatTime(h.BlockTime.Add(-h.TimeOffset)), cmdutil.FormatShortHash(h.Checkpoint.Root))
	if h.LastSummary != nil {
		cmdutil.PrintLine(writer, "%s", cmdutil.DescribeSummary(h.LastSummary))
	}
	if round := &h.Round; h.Removal != "" {
		cmdutil.PrintLine(writer, "%s", h.Removal)
	} else if h.hasTasks {
		cmdutil.PrintLine(writer, "round %d: %s, %d sampled units, deadline %s; %s saved in all tasks", round.Number, round.Phase,
			round.SampledCount, cmdutil.FormatTime(round.Deadline.Add(-h.TimeOffset)), cmdutil.FormatCount(int(h.UpdateCount), "update"))
	} else if round.Phase != protocol.PhaseGenesis {
		cmdutil.PrintLine(writer, "round %d: %s, %d of %d sampled units saved, deadline %s",
			round.Number, round.Phase, h.UpdateCount, round.SampledCount, cmdutil.FormatTime(round.Deadline.Add(-h.TimeOffset)))
	}
}

type syncOutput struct {
	NetworkID protocol.Hash `json:"network_id"`
	*HeadOutput
	// PreviousHeight is null if the state directory had no checkpoint.
	PreviousHeight *uint64       `json:"previous_height"`
	SummaryCount   uint64        `json:"verified_summary_count"`
	ComparedCount  int           `json:"compared_count"`
	ReceivedBytes  uint64        `json:"received_bytes"`
	Faults         []audit.Fault `json:"faults"`
}

func NewSyncCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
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
				return cmdutil.NewUsageError("flag --state is required")
			}
			lightClient, err := flags.OpenClient(command, stateDirectory)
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
				HeadOutput:    NewHeadOutput(result.View),
				SummaryCount:  result.SummaryCount,
				ComparedCount: result.ComparedCount,
				ReceivedBytes: lightClient.GetTraffic().ReceivedBytes,
				Faults:        flags.Faults.ListFaults(),
			}
			if result.Previous != nil {
				output.PreviousHeight = new(result.Previous.GetHeight())
			}
			return cmdutil.PrintResult(command, output, printSync)
		},
	}
	flags.Register(command)
	command.Flags().StringVar(&stateDirectory, "state", "", "`DIR` that holds the verified checkpoint; created if missing (required)")
	return command
}

func printSync(writer io.Writer, output *syncOutput) error {
	output.PrintHead(writer)
	result := "stored the first checkpoint"
	if output.PreviousHeight != nil {
		result = fmt.Sprintf("the log extends the stored checkpoint of height %d", *output.PreviousHeight)
	}
	cmdutil.PrintLine(writer, "%s; verified %s, compared %s", result,
		cmdutil.FormatCount(output.SummaryCount, "round outcome"), cmdutil.FormatCount(output.ComparedCount, "source"))
	cmdutil.PrintLine(writer, "not checked: signatures, replays and rules inside new blocks; fedledger audit --ledger-only checks them")
	return nil
}
