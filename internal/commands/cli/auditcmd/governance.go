package auditcmd

import (
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/proposalcmd"
	"github.com/ciderlane/fedledger/protocol"
)

func printRoundGovernance(writer io.Writer, round *audit.RoundReport) {
	for _, record := range round.Proposals {
		cmdutil.PrintLine(writer, "  %s", proposalcmd.DescribeProposalRecord(&record))
	}
	if signers := strings.Join(round.SignerNames, ", "); round.Released != (protocol.RoundModel{}) {
		cmdutil.PrintLine(writer, "  release at height %d: signed by the validators of %s", round.Height, signers)
	} else if round.Decision.Effect == protocol.EffectReturned {
		cmdutil.PrintLine(writer, "  return at height %d: signed by the validators of %s", round.Height, signers)
	}
}

// listLaterProposals returns the later rollbacks to a round before last, which is the last audited
// round, and the proposals of the current round, which no audit covers yet. They are no part of the
// audit, so a failure is only a warning.
func listLaterProposals(command *cobra.Command, lightClient *client.Client, last *protocol.Summary) []client.ProposalRecord {
	view := lightClient.GetView()
	records, err := lightClient.ListProposals(command.Context(), last.Height, view.GetHeight())
	if err != nil {
		cmdutil.PrintLine(command.ErrOrStderr(), "warning: proposals after round %d are not listed: %v", last.Round, err)
	}
	return slices.DeleteFunc(records, func(record client.ProposalRecord) bool {
		return record.IsPerTask && record.Task != last.Task ||
			record.Round < view.GetRound().Number &&
				(record.Action != "roll_back_model" || *record.TargetRound >= last.Round)
	})
}
