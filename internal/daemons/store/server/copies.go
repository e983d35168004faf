package server

import (
	"context"
	"errors"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// usedCopyCount covers the copies of the base model, the released model and the candidate of one task.
const usedCopyCount = 3 * (1 + protocol.DitheredCopyCount)

// waitForFile returns nil once the store can serve hash. A reader may have seen the summary before
// this store, or before it has the file.
func (h *ModelHandlers) waitForFile(ctx context.Context, hash protocol.Hash) error {
	used, _ := h.getIndex(h.Ledger.GetSnapshot()).findCopy(hash)
	if h.Models.HasFile(used.source) {
		return nil
	} else if err := h.explainMissingFile(used.source); protocol.GetErrorCode(err) == protocol.CodeExpired {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, modelWaitTimeout)
	defer cancel()
	untilDithered, stopWaiting := context.WithCancel(ctx)
	go func() {
		defer stopWaiting()
		_, _ = h.Ledger.WaitForSnapshot(ctx, func(snapshot *chain.Snapshot) bool { // It fails only with ctx.
			latest, _ := h.getIndex(snapshot).findCopy(hash)
			return latest.variant != protocol.PlainCopy
		})
	}()
	_ = h.Models.WaitForPresence(untilDithered, hash, true) // The next wait reports a timeout.
	used, _ = h.getIndex(h.Ledger.GetSnapshot()).findCopy(hash)
	if h.Models.WaitForPresence(ctx, used.source, true) != nil {
		return h.explainMissingFile(used.source)
	}
	return nil
}

// fileOpener returns the verified model file with hash.
type fileOpener = func(hash protocol.Hash) (*vfs.Reader, error)

// copyFormat is what all readers of a copy share. dithering is nil for an 8-bit copy.
type copyFormat struct {
	schema    *protocol.Schema
	dithering *aggregate.Conversion
}

// openCopy returns the verified content of used, which the caller closes, and its schema. A dithered
// copy is derived as it is read, so no reader holds more than a range of it in memory.
func (h *ModelHandlers) openCopy(ctx context.Context, used usedCopy, openFile fileOpener) (
	*vfs.Reader, *protocol.Schema, error,
) {
	file, err := openFile(used.source)
	if err != nil {
		return nil, nil, err
	}
	format, err := h.copyFormats.getValue(ctx, used, usedCopyCount*protocol.MaxTaskCount, func() (copyFormat, error) {
		config, err := ledgerdb.LoadObject[protocol.Config](h.Ledger.GetDB(), used.config)
		if err != nil {
			return copyFormat{}, err
		}
		format := copyFormat{schema: &config.Schema}
		if used.variant != protocol.PlainCopy {
			// This computes the checksum in the trailer once, and not for each of the first readers.
			format.dithering = aggregate.NewDithering(format.schema, used.source, used.variant)
			content := format.dithering.OpenResult(file.SectionReader)
			_, err = content.ReadAt(make([]byte, 1), content.Size()-1)
		}
		return format, err
	})
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	if format.dithering != nil {
		file.SectionReader = format.dithering.OpenResult(file.SectionReader)
	}
	return file, format.schema, nil
}
