package unit

import (
	"context"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

// These files hold the last downloaded copy of each kind, from which the next one is a patch.
const (
	lastCopyFileName         = "last-copy.bin"
	lastDitheredCopyFileName = "last-dithered-copy.bin"
)

// downloadCopy returns the verified copy that file names.
func (d *Daemon) downloadCopy(ctx context.Context, file client.ModelFile, schema *protocol.Schema) ([]byte, error) {
	// No store knows the hash of a damaged copy, so like a missing one it causes a full download.
	_, size, _ := aggregate.GetFileSizes(schema)
	fileNames := []string{lastCopyFileName}
	if file.Variant != protocol.PlainCopy {
		fileNames = []string{lastDitheredCopyFileName, lastCopyFileName}
	}
	for _, fileName := range fileNames {
		lastCopy, _ := d.files.readLimitedFile(fileName, int64(size+aggregate.DitheredTrailerSize))
		if protocol.HashBytes(lastCopy) == file.Hash {
			return lastCopy, nil
		}
		file.Base = client.NewPatchBase(schema, lastCopy)
		if file.Base != nil {
			break
		}
	}
	data, err := d.client.GetModel(ctx, file)
	if err != nil {
		return nil, err
	}
	if err := d.files.WriteFile(fileNames[0], data); err != nil {
		d.logger.Warn("saving the base of the next patch failed", "error", err)
	}
	return data, nil
}
