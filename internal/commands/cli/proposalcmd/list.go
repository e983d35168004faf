package proposalcmd

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/protocol"
)

// proposalListOutput is complete for the selected rounds up to Height.
type proposalListOutput struct {
	NetworkID protocol.Hash           `json:"network_id"`
	Height    uint64                  `json:"height"`
	Proposals []client.ProposalRecord `json:"proposals"`
}

func newProposalListCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	var firstRound, lastRound uint64
	command := &cobra.Command{
		Use:   "list",
		Short: "List the committed proposals with their signers",
		Long: `List the committed proposals, oldest first. Each is verified against the signed log, and so is
the absence of others. "fedledger block HEIGHT --json" prints the whole content of one.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("last-round") {
				lastRound = math.MaxUint64
			}
			if firstRound > lastRound {
				return cmdutil.NewUsageError("--first-round is %d, expected at most --last-round %d", firstRound, lastRound)
			}
			lightClient, err := flags.OpenClient(command, "")
			if err != nil {
				return err
			}
			defer lightClient.Close()
			output, err := listProposals(command.Context(), lightClient, firstRound, lastRound)
			if err != nil {
				return err
			}
			return cmdutil.PrintResult(command, output, printProposalList)
		},
	}
	flags.Register(command)
	command.Flags().Uint64Var(&firstRound, "first-round", 0, "omit the proposals before round `N`")
	command.Flags().Uint64Var(&lastRound, "last-round", 0, "omit the proposals after round `N`")
	return command
}

func listProposals(ctx context.Context, lightClient *client.Client, firstRound, lastRound uint64) (*proposalListOutput, error) {
	result, err := lightClient.Sync(ctx)
	if err != nil {
		return nil, err
	}
	var start uint64
	end, err := findFinishHeight(ctx, lightClient, max(1, lastRound))
	if err == nil && firstRound > 1 {
		start, err = findFinishHeight(ctx, lightClient, firstRound-1)
	}
	if err != nil {
		return nil, err
	}
	records, err := lightClient.ListProposals(ctx, start, end)
	records = slices.DeleteFunc(records, func(record client.ProposalRecord) bool { return record.Round < firstRound || record.Round > lastRound })
	return &proposalListOutput{NetworkID: lightClient.GetNetwork().ID, Height: result.View.GetHeight(), Proposals: records}, err
}

// findFinishHeight returns the height that finished round, or the last height if none has.
func findFinishHeight(ctx context.Context, lightClient *client.Client, round uint64) (uint64, error) {
	if view := lightClient.GetView(); round >= view.GetRound().Number {
		return view.GetHeight(), nil
	}
	summary, err := lightClient.GetSummary(ctx, round)
	if err != nil {
		return 0, err
	}
	return summary.Height, nil
}

func printProposalList(writer io.Writer, output *proposalListOutput) error {
	cmdutil.PrintLine(writer, "%s, verified up to height %d", cmdutil.FormatCount(len(output.Proposals), "proposal"), output.Height)
	if len(output.Proposals) == 0 {
		return nil
	}
	rows := cmdutil.NewTable(writer, "TIME", "ROUND", "HEIGHT", "SIGNED BY", "ACTION")
	for _, record := range output.Proposals {
		rows.AddRow(cmdutil.FormatTime(record.WallTime), record.Round, record.Height, formatSigners(&record), record.Description)
	}
	return rows.Flush()
}

func formatSigners(record *client.ProposalRecord) string {
	names := make([]string, len(record.Signers))
	for index, signer := range record.Signers {
		names[index] = signer.Name
	}
	return strings.Join(names, ", ")
}

func DescribeProposalRecord(record *client.ProposalRecord) string {
	return fmt.Sprintf("proposal at height %d in round %d: %s; signed by %s", record.Height, record.Round, record.Description, formatSigners(record))
}
