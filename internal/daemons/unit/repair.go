package unit

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// reportDamage logs and counts a damaged file that the daemon is about to replace.
func (d *Daemon) reportDamage(err error) {
	d.metrics.damagedFiles.Inc()
	d.logger.Warn("repairing a damaged file", "error", err)
}

// hashFile returns the SHA-256 of the file at path, or zero if the file is unreadable.
func (d *Daemon) hashFile(path string) protocol.Hash {
	file, err := d.config.FS.Open(path)
	if err != nil {
		return protocol.Hash{}
	}
	defer file.Close()
	hash, _ := protocol.HashReader(io.LimitReader(file, protocol.MaxModelFileSize+1)) // An error gives zero.
	return hash
}

// scrubNextReceipt verifies one receipt, and fetches it again if it is damaged. Successive calls
// go from the newest receipt to the oldest, and then start over.
func (d *Daemon) scrubNextReceipt(ctx context.Context) error {
	rounds, err := d.files.listReceiptRounds()
	if errors.Is(err, fs.ErrNotExist) { // The next receipt creates the directory.
		return nil
	} else if len(rounds) == 0 {
		return err
	}
	index, _ := slices.BinarySearch(rounds, d.scrubbedRound)
	d.scrubbedRound = rounds[(index+len(rounds)-1)%len(rounds)]
	err = d.verifyReceiptFile(d.files.getReceiptName(d.scrubbedRound))
	if !durable.IsDamage(err) {
		return err
	}
	d.reportDamage(err)
	ctx, cancel := context.WithTimeout(ctx, minOutcomeTimeout)
	defer cancel()
	receipt, err := d.client.GetReceipt(ctx, d.scrubbedRound, d.GetPublicKey())
	if err != nil {
		return err
	}
	return d.files.writeReceipt(receipt)
}

// findLastReceipt returns the newest intact receipt, or nil.
func (d *Daemon) findLastReceipt() *protocol.Receipt {
	rounds, _ := d.files.listReceiptRounds() // Without a receipt, the client starts from the genesis.
	for _, round := range slices.Backward(rounds) {
		data, _ := d.files.ReadFile(d.files.getReceiptName(round))
		if receipt, err := client.ParseReceipt(data); err == nil && client.VerifyReceipt(d.config.Network, receipt) == nil {
			return receipt
		}
	}
	return nil
}

func (d *Daemon) verifyReceiptFile(name string) error {
	data, err := d.files.ReadFile(name)
	if err != nil {
		return err
	}
	receipt, err := client.ParseReceipt(data)
	if err == nil {
		err = client.VerifyReceipt(d.config.Network, receipt)
	}
	if err != nil {
		// A later version is a flipped bit, unless the layout differs too.
		if layoutErr := protocol.DecodeJSON(data, new(protocol.Receipt)); protocol.GetNewerVersion(layoutErr) > 0 {
			return layoutErr
		}
		return protocol.Errorf(protocol.CodeMalformed, "%s: %v", d.files.GetPath(name), err)
	}
	return nil
}
