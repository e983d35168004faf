package ledgersync

import (
	"cmp"
	"context"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// replaceDatabase exchanges the damaged database for one that holds the current round.
func (s *Syncer) replaceDatabase(ctx context.Context) error {
	if err := s.db.CheckBulkWrite(); protocol.GetErrorCode(err) == protocol.CodeDiskFull {
		return err
	}
	replacement, err := s.db.CreateReplacement()
	if err != nil {
		return err
	}
	defer replacement.Close()
	if err := s.installCurrentSyncPoint(ctx, replacement); err != nil {
		return err
	}
	replayed, err := replacement.LoadChain()
	if err != nil {
		return err
	}
	appendBlocks := func(blocks []*protocol.CommittedBlock) error {
		verified, err := s.replayBlocks(replayed, blocks)
		batch := replacement.NewBatch()
		for _, block := range verified {
			batch.AppendBlock(block.result, block.certificate)
		}
		return cmp.Or(batch.Commit(), err)
	}
	for size := s.db.GetSize(); replacement.GetSize() < size; {
		if err := s.sources.readBlocks(ctx, replacement.GetSize(), size, appendBlocks); err != nil {
			return err
		}
	}
	// The writing goroutine copies the few blocks that it has committed meanwhile.
	var copyErr error
	err = s.executeWrite(ctx, func() error {
		for copyErr == nil && replacement.GetSize() < s.db.GetSize() {
			copyErr = s.sources.readLocalBlocks(replacement.GetSize(), s.db.GetSize(), appendBlocks)
		}
		if copyErr == nil {
			return s.db.Replace(replacement)
		}
		return nil
	})
	return cmp.Or(err, copyErr)
}

// installCurrentSyncPoint prefers the sync point of the damaged database, which needs no other depot.
func (s *Syncer) installCurrentSyncPoint(ctx context.Context, replacement *ledgerdb.DB) error {
	loader := s.newSyncPointLoader(replacement)
	syncPoint, err := s.db.BuildSyncPoint()
	if err != nil {
		syncPoint, err = loader.fetchSyncPoint(ctx, 0)
	}
	if err != nil || syncPoint.Block.Block.Header.Height == 0 {
		return err
	}
	install, err := loader.copyObjects(ctx, syncPoint)
	if err != nil {
		return err
	}
	return install()
}
