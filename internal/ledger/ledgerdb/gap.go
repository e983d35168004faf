package ledgerdb

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// ErrIncomplete is in the error of a read that the database cannot answer until it is rebuilt.
var ErrIncomplete = protocol.Errorf(protocol.CodeNotYetAvailable, "this depot is still fetching its older ledger data")

// Gap describes the blocks that a database lacks after it has skipped to a sync point.
type Gap struct {
	_ struct{} `cbor:",toarray"`
	// The blocks at heights Start to End-1 may be missing, with everything derived from them. The
	// block at End is that of the sync point, and is replayed last, for the rest of its objects.
	Start, End uint64
	// EndRound is the round that opens at height End.
	EndRound uint64
	// SummariesFrom is the round from which all summaries of the default task are stored, with manifest and config.
	SummariesFrom uint64
}

// lacksHeader reports whether the header at height may be missing. g may be nil.
func (g *Gap) lacksHeader(height uint64) bool { return g != nil && height >= g.Start && height < g.End }

// GetGap returns nil if the database has all blocks below its size.
func (db *DB) GetGap() *Gap { return db.index.Load().gap }

// HasUsedSyncPoint reports whether the database has ever had a gap.
func (db *DB) HasUsedSyncPoint() (bool, error) {
	stored, err := loadValue[identity](db, tableIdentity.buildKey(nil))
	return err == nil && stored.Version >= syncPointFormatVersion, err
}

func (b *Batch) setGap(gap *Gap) {
	b.index.gap = gap
	if gap.Start <= gap.End {
		b.setValue(tableGap.buildKey(nil), gap)
		return
	}
	b.index.gap = nil
	b.recordError(b.writes.Delete(tableGap.buildKey(nil), nil))
}

// FillGap adds the first missing block, whose parent has the snapshot parent.
func (b *Batch) FillGap(parent *chain.Snapshot, result *chain.Result, certificate *protocol.VoteCertificate) {
	if b.index.gap == nil || result.Block.Header.Height != b.index.gap.Start {
		b.recordError(fmt.Errorf("block at height %d is not the first missing one", result.Block.Header.Height))
		return
	}
	b.putBlock(result, certificate)
	b.indexFormerStores(parent.Roster, result.Snapshot)
	gap := *b.index.gap
	gap.Start++
	b.setGap(&gap)
}

// watchRoundInGap precedes a read. Its result reports whether blocks of round may have been missing
// during that read.
func (db *DB) watchRoundInGap(round uint64) (isInGap func() bool) {
	earlierGap := db.GetGap()
	return func() bool {
		gap := cmp.Or(db.GetGap(), earlierGap)
		return gap != nil && round < gap.EndRound
	}
}

// describeMissing is describeNotFound for an item that may exist in the gap if isInGap is set.
func describeMissing(err error, isInGap bool, format string, arguments ...any) error {
	if isInGap && errors.Is(err, pebble.ErrNotFound) {
		return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), ErrIncomplete)
	}
	return describeNotFound(err, format, arguments...)
}

// CheckBulkWrite returns an error while bulk writes could stall the commit of new blocks: the disk
// is nearly full, or compactions have a backlog, which has protocol.CodeOverloaded.
func (db *DB) CheckBulkWrite() error {
	if usage, err := db.fs.GetDiskUsage(db.directory); err == nil && usage.AvailBytes < minFreeBytesForBulkWrites {
		return protocol.Errorf(protocol.CodeDiskFull, "disk has %d free bytes, expected at least %d", usage.AvailBytes, minFreeBytesForBulkWrites)
	}
	return db.useStore(func(store *pebble.DB) error {
		if metrics := store.Metrics(); metrics.Levels[0].Sublevels > 2*level0CompactionThreshold || metrics.MemTable.Count > maxMemTableCount/2 {
			return protocol.Errorf(protocol.CodeOverloaded, "ledger database has a backlog of flushes or compactions")
		}
		return nil
	})
}
