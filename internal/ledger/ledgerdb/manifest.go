package ledgerdb

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
)

// checkManifest precedes the opening for writes. Pebble takes any damage of its MANIFEST file for an
// interrupted write, ignores the rest, and deletes the tables that it then does not know. An
// interrupted write loses no block, so this reads all header keys without changing the files.
func (db *DB) checkManifest() error {
	description, err := pebble.Peek(db.directory, db.fs)
	if err != nil || !description.Exists || db.hasOnlyValidRecords(description.ManifestFilename) {
		return nil //nolint:nilerr // pebble.Open creates the directory, or reports the error.
	}
	if err := db.openStore(true); err != nil {
		return fmt.Errorf("%w: %s has an invalid record: %w", errDamaged, description.ManifestFilename, err)
	}
	var gap Gap
	var size uint64
	err = errors.Join(scanValues(db, tableGap, func(stored *Gap) { gap = *stored }), db.scanTable(tableHeader, func(key, _ []byte) error {
		height := parseLastNumber(key)
		if height != size && (size < gap.Start || height > gap.End) {
			return errDamaged
		}
		size = height + 1
		return nil
	}), db.closeStore())
	if err == nil && size == 0 {
		err = errDamaged
	}
	if err != nil {
		return fmt.Errorf("%s has an invalid record, and the block at height %d is missing: %w", description.ManifestFilename, size, err)
	}
	return nil
}

func (db *DB) hasOnlyValidRecords(path string) bool {
	file, err := db.fs.Open(path)
	if err != nil {
		return true // pebble.Open reports the error.
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		content, err := records.Next()
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		if _, err := io.Copy(io.Discard, content); err != nil {
			return false
		}
	}
}
