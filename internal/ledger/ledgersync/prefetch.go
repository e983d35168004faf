package ledgersync

import (
	"context"
	"sync"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// prefetcher reads the blocks below end ahead of their replay, so that round trips and signature
// verification overlap with it. The link schedulers of the sources set the rate.
type prefetcher struct {
	sources *sources
	// nextHeight is the first height that is in no range.
	nextHeight, end uint64
	// ranges holds consecutive ranges in ascending order.
	ranges []prefetchedRange
	// downloads ends with the context of readBlocks.
	downloads sync.WaitGroup
}

// prefetchedRange delivers consecutive blocks below end. chunks is closed early if no store has the next.
type prefetchedRange struct {
	end    uint64
	chunks chan []*protocol.CommittedBlock
}

// readBlocks is sources.readBlocks. start is the height after the blocks that consume has used.
func (p *prefetcher) readBlocks(ctx context.Context, start uint64, consume blockConsumer) error {
	if len(p.ranges) > 0 && start == p.ranges[0].end {
		p.ranges = p.ranges[1:]
	}
	for len(p.ranges) < maxPrefetchedRanges && p.nextHeight < p.end {
		p.startRange(ctx)
	}
	// After a block that the replay refuses, this discards the rest of the range.
	for blocks := range p.ranges[0].chunks {
		if blocks[0].Block.Header.Height == start && consume(blocks) == nil {
			return nil
		}
	}
	// Only these blocks are certain to be used, so only they may draw on the budgets of validators.
	return p.sources.readBlocks(ctx, start, p.ranges[0].end, consume)
}

func (p *prefetcher) startRange(ctx context.Context) {
	height := p.nextHeight
	started := prefetchedRange{end: min(height+httpapi.MaxBlocksPerRequest, p.end), chunks: make(chan []*protocol.CommittedBlock)}
	p.ranges, p.nextHeight = append(p.ranges, started), started.end
	p.downloads.Go(func() {
		defer close(started.chunks)
		var chunk []*protocol.CommittedBlock
		keepChunk := func(blocks []*protocol.CommittedBlock) error {
			chunk = blocks
			return nil
		}
		for ; height < started.end && p.sources.readStoredBlocks(ctx, height, started.end, keepChunk) == nil; height += uint64(len(chunk)) {
			select {
			case started.chunks <- chunk:
			case <-ctx.Done():
				return
			}
		}
	})
}
