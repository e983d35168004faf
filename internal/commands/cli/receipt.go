package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// receiptOutput is what a verified receipt proves.
type receiptOutput struct {
	Envelope protocol.Envelope  `json:"envelope"`
	Height   uint64             `json:"height"`
	Time     protocol.Timestamp `json:"time_ms"`
	Holders  protocol.DepotSet  `json:"holders"`
}

func newReceiptCommand() *cobra.Command {
	verify := newVerifyCommand("Verify offline that a receipt proves a saved update", verifyReceiptFile, printReceipt)
	return newGroupCommand("receipt", "Check the receipt of an update", verify)
}

func printReceipt(writer io.Writer, output *receiptOutput) error {
	printLine(writer, "update %s of unit %s is saved in round %d, at height %d (%s), by %s",
		output.Envelope.Blob, output.Envelope.Unit, output.Envelope.Round, output.Height, formatTime(output.Time),
		formatCount(output.Holders.Len(), "depot"))
	return nil
}

func verifyReceiptFile(network *protocol.Network, path string) (*receiptOutput, error) {
	data, err := readLimitedFile(path, client.MaxEvidenceSize)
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
