package readcmd

import (
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/protocol"
)

// blockOutput is a verified block.
type blockOutput struct {
	Hash protocol.Hash `json:"hash"`
	protocol.Block
	// TimeOffset is the difference between ledger time and wall time.
	TimeOffset protocol.Milliseconds `json:"time_offset_ms,omitzero"`
}

func NewBlockCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	command := &cobra.Command{
		Use:   "block HEIGHT",
		Short: "Verify that a block is in the signed log, and print it",
		Long: "Verify the commit certificate and the entry tree of a block, and that a signed checkpoint\n" +
			"includes it. `fedledger audit` also checks that its entries are valid.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			height, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil || height >= protocol.MaxLogSize {
				return cmdutil.NewUsageError("HEIGHT is %q, expected a decimal integer from 0 to %d", arguments[0], uint64(protocol.MaxLogSize-1))
			}
			lightClient, err := flags.OpenClient(command, "")
			if err != nil {
				return err
			}
			defer lightClient.Close()
			if _, err := lightClient.Sync(command.Context()); err != nil {
				return err
			}
			blocks, err := lightClient.GetBlocks(command.Context(), height, height+1)
			if err != nil {
				return err
			}
			output := &blockOutput{Hash: blocks[0].Block.Header.ComputeHash(), Block: blocks[0].Block}
			if lightClient.GetView().GetState().TimeOffset != 0 {
				proof, err := lightClient.GetHeader(command.Context(), height)
				if err != nil {
					return err
				}
				output.TimeOffset = proof.State.TimeOffset
			}
			return cmdutil.PrintResult(command, output, printBlock)
		},
	}
	flags.Register(command)
	return command
}

func printBlock(writer io.Writer, block *blockOutput) error {
	cmdutil.PrintLine(writer, "block %d is verified and has hash %s", block.Header.Height, block.Hash)
	cmdutil.PrintLine(writer, "time %s, proposer depot %d, entries: %d", cmdutil.FormatTime(block.Header.Time.Add(-block.TimeOffset)), block.Header.Proposer, len(block.Entries))
	for _, entry := range block.Entries {
		switch {
		case entry.Update != nil:
			envelope := &entry.Update.Envelope.Envelope
			cmdutil.PrintLine(writer, "update %s of unit %s in round %d", envelope.Blob, envelope.Unit, envelope.Round)
		case entry.Model != nil:
			cmdutil.PrintLine(writer, "model %s of round %d", entry.Model.Statement.Model.Model, entry.Model.Statement.Round)
		case entry.Evaluation != nil:
			evaluation := &entry.Evaluation.Evaluation
			cmdutil.PrintLine(writer, "evaluation of round %d of task %s by key %s, approved: %t", evaluation.Candidate.Round,
				evaluation.Task, evaluation.Key, evaluation.IsApproved)
		default:
			cmdutil.PrintLine(writer, "proposal %s", protocol.HashValue(&entry.Proposal.Proposal))
		}
	}
	return nil
}
