package ledgerdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// tableSuffix ends the name of a table file of Pebble.
const tableSuffix = ".sst"

// Scrub verifies the checksums of every table once, bypassing the block cache, and reports damage
// through WatchDamage. It calls waitForQuota before it reads a table of size bytes. The order is
// random, so that frequent restarts leave no table out.
func (db *DB) Scrub(ctx context.Context, waitForQuota func(size int) error) error {
	signal := db.damage.Load()
	tables, err := db.listTables()
	if err != nil {
		return err
	}
	for _, index := range rand.Perm(len(tables)) {
		number := tables[index].BackingSSTNum
		if err := waitForQuota(int(tables[index].Size)); err != nil {
			return err
		}
		path := db.fs.PathJoin(db.directory, number.String()+tableSuffix)
		err := db.verifyTable(ctx, path)
		if err == nil || ctx.Err() != nil || isEnvironmentError(err) {
			continue
		}
		// A compaction may have deleted the table. If the list fails, the next pass decides.
		if current, _ := db.listTables(); slices.ContainsFunc(current, func(table pebble.SSTableInfo) bool { return table.BackingSSTNum == number }) {
			db.reportDamage(signal, fmt.Errorf("table %s: %w", path, err))
		}
	}
	return nil
}

func (db *DB) listTables() (tables []pebble.SSTableInfo, _ error) {
	err := db.useStore(func(store *pebble.DB) error {
		levels, err := store.SSTables()
		// After a failed write, the new tables are not on the disk.
		if err = cmp.Or(db.storeFS.getFailure(), err); err == nil {
			tables = slices.Concat(levels...)
		}
		return err
	})
	return tables, err
}

func (db *DB) verifyTable(ctx context.Context, path string) error {
	reader, err := openTableReader(ctx, db.fs, path)
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// openTableReader returns a reader without a block cache.
func openTableReader(ctx context.Context, fs vfs.FS, path string) (*sstable.Reader, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := newPebbleOptions(fs, nil)
	options.EnsureDefaults()
	reader, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}
