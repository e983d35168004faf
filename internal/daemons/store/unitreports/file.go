package unitreports

import (
	"errors"
	"io/fs"
	"math"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// fileVersion is the format version of the file. Version 2 differs only in that its reports have no architectures.
const fileVersion = 3

// file is stored as checksummed JSON, so a start verifies no signature.
type file struct {
	Version uint64 `json:"version"`
	// Reports holds encoded values of protocol.SignedUnitReport.
	Reports [][]byte `json:"reports"`
}

func (r *Registry) loadFile() error {
	var stored file
	data, err := durable.ReadFile(vfs.ToDurable(r.options.FS), r.options.Path, maxFileSize)
	if err == nil {
		err = durable.ParseChecksummedJSON(r.options.Path, data, fileVersion, &stored)
	}
	for index := 0; err == nil && index < len(stored.Reports); index++ {
		var signed *protocol.SignedUnitReport
		if signed, err = protocol.Decode[protocol.SignedUnitReport](stored.Reports[index]); err == nil {
			r.putReport(signed)
		}
	}
	if durable.IsDamage(err) {
		r.options.Logger.Warn("file of unit reports is damaged; other stores supply them", "error", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// saveFile writes the file if a report has changed. Only Run calls it.
func (r *Registry) saveFile() {
	if len(r.listChanges(r.savedCursor, 1, true).Reports) == 0 {
		return
	}
	all, stored := r.listChanges(r.firstCursor, math.MaxInt, true), file{Version: fileVersion}
	for index := range all.Reports {
		stored.Reports = append(stored.Reports, protocol.Encode(&all.Reports[index]))
	}
	data, err := durable.FormatChecksummedJSON(stored)
	if err == nil {
		err = vfs.WriteFileAtomic(r.options.FS, r.options.Path, data)
	}
	if err != nil {
		r.options.Logger.Warn("saving the unit reports failed", "error", err)
		return
	}
	r.savedCursor = all.Cursor
}
