package checkpoint

import (
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// VerifyReceipt checks that the receipt's certificate is in a block of a checkpoint that
// a quorum signed. It ignores the receipt's transitions; h must reach the checkpoint.
func (h ValidatorHistory) VerifyReceipt(networkID protocol.Hash, receipt *protocol.Receipt) error {
	if err := CheckReceiptProofs(receipt); err != nil {
		return err
	}
	return h.VerifyCheckpoint(networkID, &receipt.Checkpoint)
}

// CheckReceiptProofs is VerifyReceipt for a receipt whose checkpoint is already verified.
func CheckReceiptProofs(receipt *protocol.Receipt) error {
	if err := protocol.CheckVersion("receipt", receipt.Version, protocol.ReceiptVersion); err != nil {
		return err
	}
	header := &receipt.Header
	entry := protocol.Entry{Update: &receipt.Certificate}
	entryTree := protocol.Checkpoint{Size: uint64(header.EntryCount), Root: header.EntriesRoot}
	if err := VerifyInclusion(receipt.EntryProof, entry.ComputeHash(), uint64(receipt.EntryIndex), entryTree); err != nil {
		return fmt.Errorf("entry %d at height %d: %w", receipt.EntryIndex, header.Height, err)
	}
	if err := VerifyInclusion(receipt.HeaderProof, header.ComputeHash(), header.Height, receipt.Checkpoint.Checkpoint); err != nil {
		return fmt.Errorf("header at height %d: %w", header.Height, err)
	}
	return nil
}

// VerifyReceiptOffline verifies a saved receipt, with its transitions, from the genesis.
func VerifyReceiptOffline(network *protocol.Network, receipt *protocol.Receipt) error {
	history, err := VerifyTransitions(network, receipt.Transitions)
	if err != nil {
		return err
	}
	return history.VerifyReceipt(network.ID, receipt)
}
