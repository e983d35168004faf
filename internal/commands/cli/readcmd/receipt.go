package readcmd

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/protocol"
)

// receiptOutput is what a verified receipt proves.
type receiptOutput struct {
	Envelope protocol.Envelope  `json:"envelope"`
	Height   uint64             `json:"height"`
	Time     protocol.Timestamp `json:"time_ms"`
	Holders  protocol.DepotSet  `json:"holders"`
}

func NewReceiptCommand() *cobra.Command {
	verify := cmdutil.NewVerifyCommand("Verify offline that a receipt proves a saved update", VerifyReceiptFile, printReceipt)
	return cmdutil.NewGroupCommand("receipt", "Check the receipt of an update", verify)
}

func printReceipt(writer io.Writer, output *receiptOutput) error {
	cmdutil.PrintLine(writer, "update %s of unit %s is saved in round %d, at height %d (%s), by %s",
		output.Envelope.Blob, output.Envelope.Unit, output.Envelope.Round, output.Height, cmdutil.FormatTime(output.Time),
		cmdutil.FormatCount(output.Holders.Len(), "depot"))
	return nil
}

func VerifyReceiptFile(network *protocol.Network, path string) (*receiptOutput, error) {
	data, err := cmdutil.ReadLimitedFile(path, client.MaxEvidenceSize)
	if err != nil {
		return nil, err
	}
	receipt, err := client.ParseReceipt(data)
	if err != nil {
		return nil, err
	}
	return &receiptOutput{
		Envelope: receipt.Certificate.Envelope.Envelope, Height: receipt.Header.Height, Time: receipt.Header.Time,
		Holders: receipt.Certificate.Attestations.Signers,
	}, client.VerifyReceipt(network, receipt)
}
