package ledgersync

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// sources reads unverified ledger data from local copies and other depots.
type sources struct {
	options *Options
	client  *transport.Client
	// localCopies holds the database and its damaged copies.
	localCopies []*ledgerdb.DB

	mutex sync.Mutex
	// costs holds the time spent on each URL. The cheapest is asked first, so a slow or Byzantine
	// source gets no more than an equal share of the time.
	costs map[string]time.Duration
}

func newSources(options *Options) *sources {
	return &sources{options: options, client: options.Stack.NewClient(transport.ClientOptions{Key: options.Key, StallTimeout: requestTimeout})}
}

// openLocalCopies starts a series of reads, which closeCopies ends.
func (s *sources) openLocalCopies() (closeCopies func()) {
	damagedCopies := s.options.DB.OpenDamagedCopies()
	s.localCopies, s.costs = append([]*ledgerdb.DB{s.options.DB}, damagedCopies...), map[string]time.Duration{}
	return func() {
		for _, damaged := range damagedCopies {
			_ = damaged.Close() // Nothing was written.
		}
	}
}

// listStores returns the mirrors and one random store of each depot. It pins no key, because a
// daemon that is behind knows only retired ones.
func (s *sources) listStores(roster *protocol.Roster) []transport.Target {
	targets := slices.Clone(s.options.Mirrors)
	for _, depotIndex := range rand.Perm(protocol.DepotCount) {
		stores := roster[depotIndex].Endpoints.Stores
		targets = append(targets, transport.Target{URL: "https://" + stores[rand.IntN(len(stores))].Address})
	}
	return targets
}

// tryTargets calls attempt for one target after another, until it succeeds.
func (s *sources) tryTargets(ctx context.Context, targets []transport.Target, attempt func(transport.Target) error) (err error) {
	for targets = slices.Clone(targets); len(targets) > 0 && ctx.Err() == nil; {
		s.mutex.Lock()
		target := slices.MinFunc(targets, func(a, b transport.Target) int { return cmp.Compare(s.costs[a.URL], s.costs[b.URL]) })
		s.costs[target.URL] += requestTimeout // It spreads concurrent requests, and remains after a failure.
		s.mutex.Unlock()
		startTime := time.Now()
		err = attempt(target)
		cost := time.Since(startTime)
		if err == nil {
			cost -= requestTimeout
		}
		s.mutex.Lock()
		s.costs[target.URL] += cost
		s.mutex.Unlock()
		if err == nil {
			return nil
		}
		targets = slices.DeleteFunc(targets, func(other transport.Target) bool { return other.URL == target.URL })
	}
	return cmp.Or(ctx.Err(), err)
}

// fetchSmallBody passes the body of path from one of targets to accept, until that succeeds.
func (s *sources) fetchSmallBody(ctx context.Context, targets []transport.Target, path string, accept func([]byte) error) error {
	return s.tryTargets(ctx, targets, func(target transport.Target) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		body, err := s.client.Fetch(ctx, target, transport.Request{Path: path}, maxSmallObjectSize)
		if err != nil {
			return err
		}
		return accept(body)
	})
}

// readLocalObject returns nil unless a local copy has the intact object with hash.
func (s *sources) readLocalObject(hash protocol.Hash) []byte {
	for _, db := range s.localCopies {
		if data, err := db.GetObject(hash); err == nil && protocol.HashBytes(data) == hash {
			return data
		}
	}
	return nil
}

// blockConsumer verifies and uses the longest valid prefix of blocks. It fails if that is empty.
type blockConsumer func(blocks []*protocol.CommittedBlock) error

// consumeChunk reads at most maxCount blocks, and passes those before the first error to consume.
func consumeChunk(maxCount uint64, read func() (*protocol.CommittedBlock, int, error), consume blockConsumer) (chunkSize int, _ error) {
	var blocks []*protocol.CommittedBlock
	for uint64(len(blocks)) < maxCount && chunkSize < maxChunkSize {
		block, size, err := read()
		if err != nil && len(blocks) == 0 {
			return 0, err
		} else if err != nil {
			break
		}
		blocks, chunkSize = append(blocks, block), chunkSize+size
	}
	return chunkSize, consume(blocks)
}

// readLocalBlocks passes some blocks from start, below end, to consume.
func (s *sources) readLocalBlocks(start, end uint64, consume blockConsumer) (err error) {
	for _, db := range s.localCopies {
		height := start
		if _, err = consumeChunk(min(end-start, httpapi.MaxBlocksPerRequest), func() (*protocol.CommittedBlock, int, error) {
			data, err := db.GetEncodedBlock(height)
			if height++; err != nil {
				return nil, 0, err
			}
			block, err := protocol.Decode[protocol.CommittedBlock](data)
			return block, len(data), err
		}, consume); err == nil {
			return nil
		}
	}
	return err
}

// readBlocks is readLocalBlocks with stores as the second choice, and validators as the third.
func (s *sources) readBlocks(ctx context.Context, start, end uint64, consume blockConsumer) error {
	if s.readLocalBlocks(start, end, consume) == nil {
		return nil
	}
	roster, count := s.options.DB.GetRoster(), min(end-start, httpapi.MaxBlocksPerRequest)
	startTime, size := time.Now(), 0
	err := s.tryTargets(ctx, s.listStores(roster), func(target transport.Target) (err error) {
		size, err = s.downloadBlocks(ctx, target, httpapi.FormatBlocksPath(start, start+count), count, protocol.Decode[protocol.CommittedBlock], consume)
		return err
	})
	if err != nil {
		var validators []transport.Target
		for _, depot := range roster {
			validators = append(validators, transport.NewPinnedTarget(depot.Endpoints.ValidatorAddress, depot.ValidatorKey))
		}
		err = s.tryTargets(ctx, validators, func(target transport.Target) (err error) {
			size, err = s.downloadBlocks(ctx, target, fmt.Sprintf("%s?%s=%d", httpapi.PathFeed, httpapi.QueryFromHeight, start), count, decodeFeedBlock, consume)
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("no depot returned the block at height %d; last error: %w", start, err)
	}
	return notify.WaitForDuration(ctx, time.Duration(size)*time.Second/historyBytesPerSecond-time.Since(startTime))
}

// decodeFeedBlock returns nil for an item without a block.
func decodeFeedBlock(frame []byte) (*protocol.CommittedBlock, error) {
	item, err := protocol.Decode[httpapi.FeedItem](frame)
	if err != nil {
		return nil, err
	}
	return item.Block, nil
}

// downloadBlocks passes the blocks that arrive within requestTimeout to consume.
func (s *sources) downloadBlocks(ctx context.Context, target transport.Target, path string, maxCount uint64,
	decodeFrame func([]byte) (*protocol.CommittedBlock, error), consume blockConsumer,
) (size int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := s.client.Send(ctx, target, transport.Request{Path: path})
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body := io.LimitReader(response.Body, maxChunkSize+2*protocol.MaxBlockSize)
	size, err = consumeChunk(maxCount, func() (block *protocol.CommittedBlock, _ int, err error) {
		var frame []byte
		for block == nil && err == nil {
			if frame, err = protocol.ReadFrame(body, protocol.MaxBlockSize); err == nil {
				block, err = decodeFrame(frame)
			}
		}
		return block, len(frame), err
	}, consume)
	if !strings.HasPrefix(path, httpapi.PathFeed) {
		_, _ = transport.ReadLimited(body, 0) // Reading the end of the body keeps the connection.
	}
	return size, err
}
