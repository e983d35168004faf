package ledgersync

import (
	"context"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// appendStoredBlocks extends the database by one chunk of the blocks that the stores have checkpointed.
// It is the only way forward if every validator has lost those blocks.
func (s *Syncer) appendStoredBlocks(ctx context.Context) (hasAppended bool, _ error) {
	size := s.db.GetSize()
	head, err := s.sources.fetchLargestHead(ctx, s.sources.listStores(s.db.GetRoster()))
	if err != nil || head.Checkpoint.Checkpoint.Size <= size {
		return false, err
	}
	replayed, err := s.db.LoadChainAt(size - 1)
	if err != nil {
		return false, err
	}
	var verified []verifiedBlock
	if err := s.sources.readStoredBlocks(ctx, size, head.Checkpoint.Checkpoint.Size, func(blocks []*protocol.CommittedBlock) error {
		for _, block := range blocks {
			// readStoredBlocks used the stored validator set, which one of these blocks may retire.
			result, err := replayed.VerifyCommitted(block, chain.TrustEntrySignatures)
			if err != nil && len(verified) == 0 {
				return err
			} else if err != nil {
				break
			}
			verified = append(verified, verifiedBlock{result: result, certificate: &block.Certificate})
			replayed.Commit(result)
		}
		return nil
	}); err != nil {
		return false, err
	}
	err = s.executeWrite(ctx, func() error {
		hasAppended = s.db.GetSize() == size
		if !hasAppended {
			return nil
		}
		s.options.Logger.Info("appending blocks from the stores, because no validator supplies them", "height", size, "block_count", len(verified))
		batch := s.db.NewBatch()
		for _, block := range verified {
			batch.AppendBlock(block.result, block.certificate)
		}
		return batch.Commit()
	})
	return hasAppended, err
}
