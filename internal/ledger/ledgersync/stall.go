package ledgersync

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// appendLocalBlocks extends the database from its damaged copies, for at most fillDuration. It is the
// only way forward if every daemon has set its database aside.
func (s *Syncer) appendLocalBlocks(ctx context.Context) (hasAppended bool) {
	for startTime := time.Now(); time.Since(startTime) < fillDuration; hasAppended = true {
		size := s.db.GetSize()
		err := s.sources.readLocalBlocks(size, protocol.MaxLogSize, func(blocks []*protocol.CommittedBlock) error {
			if s.options.DeliverBlocks != nil {
				return s.options.DeliverBlocks(ctx, blocks)
			}
			return s.appendBlocks(ctx, blocks, "damaged copy")
		})
		if err != nil || s.db.GetSize() == size {
			break
		}
	}
	return hasAppended
}

// appendStoredBlocks extends the database by one chunk of the blocks of the stores. It is the only way
// forward if every validator has lost those blocks.
func (s *Syncer) appendStoredBlocks(ctx context.Context) (hasAppended bool, _ error) {
	size, stores := s.db.GetSize(), s.sources.listStores(s.db.GetRoster())
	appendChunk := func(blocks []*protocol.CommittedBlock) error { return s.appendBlocks(ctx, blocks, "store") }
	if head, err := s.sources.fetchLargestHead(ctx, stores); err == nil && head.Checkpoint.Checkpoint.Size > size {
		err := s.sources.readStoredBlocks(ctx, size, head.Checkpoint.Checkpoint.Size, appendChunk)
		return s.db.GetSize() > size, err
	}
	// Hostile validators can withhold their signatures from the checkpoints of committed blocks.
	chunks, err := collectResults(ctx, s.sources, stores, 1, func(ctx context.Context, target transport.Target) (chunk []*protocol.CommittedBlock, _ error) {
		err := s.sources.downloadBlocks(ctx, target, httpapi.FormatCommitsPath(size), size, protocol.MaxLogSize, httpapi.ReadBlock,
			func(blocks []*protocol.CommittedBlock) error {
				chunk = blocks
				return nil
			})
		if chunk == nil {
			return nil, err
		}
		return chunk, nil
	})
	if len(chunks) > 0 {
		err = appendChunk(chunks[0])
	}
	return s.db.GetSize() > size, err
}

// appendBlocks is a blockConsumer for consecutive blocks from a height that the database has reached.
func (s *Syncer) appendBlocks(ctx context.Context, blocks []*protocol.CommittedBlock, source string) error {
	start := blocks[0].Block.Header.Height
	replayed, err := s.db.LoadChainAt(start - 1)
	if err != nil {
		return err
	}
	var verified []verifiedBlock
	for _, block := range blocks {
		// The source used the stored validator set, which one of these blocks may retire.
		result, err := replayed.VerifyCommitted(block, chain.TrustEntrySignatures)
		if err != nil && len(verified) == 0 {
			return err
		} else if err != nil {
			break
		}
		verified = append(verified, verifiedBlock{result: result, certificate: &block.Certificate})
		replayed.Commit(result)
	}
	return s.executeWrite(ctx, func() error {
		// Peers may have supplied some of the blocks meanwhile.
		size := s.db.GetSize()
		remaining := verified[min(size-start, uint64(len(verified))):]
		if last, err := s.db.GetHeader(size - 1); len(remaining) == 0 || err != nil || last.ComputeHash() != remaining[0].result.Block.Header.Parent {
			return nil
		}
		s.options.Logger.Info("appending blocks that no validator has supplied", "source", source, "height", size, "block_count", len(remaining))
		batch := s.db.NewBatch()
		for _, block := range remaining {
			batch.AppendBlock(block.result, block.certificate)
		}
		return batch.Commit()
	})
}
