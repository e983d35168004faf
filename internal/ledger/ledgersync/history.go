package ledgersync

import (
	"context"
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// verifiedBlock is a block that a chain has applied after parent.
type verifiedBlock struct {
	parent      *chain.Snapshot
	result      *chain.Result
	certificate *protocol.VoteCertificate
}

// replayBlocks applies the longest valid prefix of blocks to replayed, and fails if that is empty.
func (s *Syncer) replayBlocks(replayed *chain.Chain, blocks []*protocol.CommittedBlock) (verified []verifiedBlock, err error) {
	for index, block := range blocks {
		result, err := replayed.Verify(&block.Block, chain.TrustEntrySignatures)
		if err == nil {
			err = s.checkSyncPointBlock(result.Snapshot)
		}
		if err != nil && index == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		verified = append(verified, verifiedBlock{replayed.GetSnapshot(), result, &block.Certificate})
		replayed.Commit(result)
	}
	return verified, nil
}

// checkSyncPointBlock checks that the replay of the gap ends with the block of the sync point.
func (s *Syncer) checkSyncPointBlock(replayed *chain.Snapshot) error {
	gap := s.db.GetGap()
	if gap == nil || replayed.Header.Height != gap.End {
		return nil
	}
	header, err := s.db.GetHeader(gap.End)
	if err == nil && header.ComputeHash() != replayed.BlockHash {
		err = fmt.Errorf("certified block at height %d has hash %s, but the snapshot has hash %s", gap.End, replayed.BlockHash, header.ComputeHash())
		s.options.Logger.Error("validators signed conflicting histories", "error", err)
	}
	return err
}

// fillGap replays missing blocks until none is left, the database is damaged or fillDuration has passed.
func (s *Syncer) fillGap(ctx context.Context) (hasFilled bool, _ error) {
	gap := s.db.GetGap()
	if gap == nil {
		return false, nil
	}
	replayed, err := s.db.LoadChainAt(gap.Start - 1)
	if err != nil {
		return false, err
	}
	reader := &prefetcher{sources: s.sources, nextHeight: gap.Start, end: gap.End + 1}
	defer reader.downloads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for startTime := time.Now(); gap != nil; gap = s.db.GetGap() {
		if time.Since(startTime) > fillDuration || s.db.GetHealth().IsDamaged {
			return hasFilled, nil
		}
		if err := waitForBulkWrite(ctx, s.db); err != nil {
			return hasFilled, err
		}
		var verified []verifiedBlock
		if err := reader.readBlocks(ctx, gap.Start, func(blocks []*protocol.CommittedBlock) (err error) {
			verified, err = s.replayBlocks(replayed, blocks)
			return err
		}); err != nil {
			return hasFilled, err
		}
		if err := s.executeWrite(ctx, func() error {
			batch := s.db.NewBatch()
			for _, block := range verified {
				batch.FillGap(block.parent, block.result, block.certificate)
			}
			if err := batch.CommitWithoutSync(); err != nil && !s.db.GetHealth().IsDamaged {
				return err
			}
			return nil // A batch that has read a damaged table writes nothing, and the loop ends.
		}); err != nil {
			return hasFilled, err
		}
		hasFilled = true
	}
	s.options.Logger.Info("ledger database has all blocks again")
	return true, nil
}
