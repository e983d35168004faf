package unit

import (
	"context"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/protocol"
)

// lastCopyFileName holds the last downloaded copy, of any variant, from which the next one is a patch.
const lastCopyFileName = "last-copy.bin"

// downloadCopy returns the verified copy that file names.
func (d *Daemon) downloadCopy(ctx context.Context, file client.ModelFile, schema *protocol.Schema) ([]byte, error) {
	// No store knows the hash of a damaged copy, so like a missing one it causes a full download.
	_, size, _ := aggregate.GetFileSizes(schema)
	path := d.files.GetPath(lastCopyFileName)
	lastHash := d.hashFile(path)
	if lastHash == file.Hash {
		data, _ := d.files.readLimitedFile(lastCopyFileName, int64(size+aggregate.DitheredTrailerSize))
		if protocol.HashBytes(data) == file.Hash {
			return data, nil
		}
	}
	if lastCopy, err := d.openFile(path); err == nil {
		defer lastCopy.Close()
		if base, err := patch.OpenBase(schema, lastHash, lastCopy); err == nil {
			file.Base = base
		}
	}
	data, err := d.client.GetModel(ctx, file)
	if err != nil {
		return nil, err
	}
	if err := d.files.WriteFile(lastCopyFileName, data); err != nil {
		d.logger.Warn("saving the base of the next patch failed", "error", err)
	}
	return data, nil
}
