package ledgersync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// sources reads unverified ledger data from local copies and other depots.
type sources struct {
	options *Options
	client  *httpclient.Client
	// damagedCopies is the result of openDamagedCopies.
	damagedCopies []*ledgerdb.DamagedCopy
	// bootstrapStores is the result of findBootstrapStores, which keeps it until nextBootstrapTime.
	bootstrapStores   []remoteSource
	nextBootstrapTime time.Time
	balancer          hedge.Balancer[remoteSource]
	// verifierSlots leaves half of the cores to the open round.
	verifierSlots chan struct{}
}

func newSources(options *Options) *sources {
	return &sources{
		options: options, client: httpclient.New(options.Stack, httpclient.Options{Key: options.Key, StallTimeout: requestTimeout}),
		verifierSlots: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
	}
}

// getCommittee returns the committee of the last stored roster.
func (s *sources) getCommittee() protocol.Committee { return s.options.DB.GetRoster().GetCommittee() }

// localCopy is the database or one of its damaged copies.
type localCopy interface {
	GetEncodedBlock(height uint64) ([]byte, error)
	GetObject(hash protocol.Hash) ([]byte, error)
}

// openDamagedCopies keeps the previous copies, whose first read is slow, if their number is still copyCount.
func (s *sources) openDamagedCopies(copyCount int) {
	if len(s.damagedCopies) != copyCount {
		s.closeDamagedCopies()
		s.damagedCopies = s.options.DB.OpenDamagedCopies()
	}
}

func (s *sources) closeDamagedCopies() {
	for _, damaged := range s.damagedCopies {
		damaged.Close()
	}
	s.damagedCopies = nil
}

func (s *sources) listLocalCopies() []localCopy {
	copies := []localCopy{s.options.DB}
	for _, damaged := range s.damagedCopies {
		copies = append(copies, damaged)
	}
	return copies
}

// remoteSource is a mirror, a validator, or one of the stores of a depot.
type remoteSource struct {
	// owner is the URL of a mirror, and otherwise the key in the roster.
	owner  any
	target transport.Target
}

// GetOwner implements hedge.OwnedSource.
func (r remoteSource) GetOwner() any { return r.owner }

// listStores returns the mirrors, one random store of each depot and the bootstrap stores.
// It pins no key, because a
// daemon that is behind knows only retired ones.
func (s *sources) listStores(roster *protocol.Roster) (remotes []remoteSource) {
	for _, mirror := range s.options.Mirrors {
		remotes = append(remotes, remoteSource{mirror.URL, mirror})
	}
	for _, depotIndex := range roster.GetCommittee().ListShuffled() {
		remotes = append(remotes, remoteSource{roster[depotIndex].StoreKey, selectStore(&roster[depotIndex].Endpoints)})
	}
	// A store that is listed twice would count twice among the heads that are compared.
	for _, store := range s.bootstrapStores {
		if !slices.ContainsFunc(roster[:], func(depot protocol.Depot) bool {
			return slices.ContainsFunc(depot.Endpoints.Stores, func(listed protocol.Store) bool { return "https://"+listed.Address == store.target.URL })
		}) {
			remotes = append(remotes, store)
		}
	}
	return remotes
}

// errPartialChunk means that a source failed after some blocks, which were used.
var errPartialChunk = errors.New("source returned only a part of the chunk")

// tryTargets calls attempt for one target after another, fastest first, until it makes progress.
func (s *sources) tryTargets(ctx context.Context, remotes []remoteSource, attempt func(transport.Target) error) (err error) {
	for remotes = slices.Clone(remotes); len(remotes) > 0 && ctx.Err() == nil; remotes = remotes[1:] {
		s.balancer.SortSources(remotes)
		err = s.balancer.RunRequest(remotes[0], func() error { return attempt(remotes[0].target) })
		if err == nil || errors.Is(err, errPartialChunk) {
			return nil
		}
	}
	return cmp.Or(ctx.Err(), err)
}

// collectResults calls fetch for remotes in order, until resultCount calls have succeeded. f further calls run
// concurrently, so that hostile depots delay nothing. lastErr is the last failure.
func collectResults[T any](ctx context.Context, s *sources, remotes []remoteSource, resultCount int,
	fetch func(context.Context, transport.Target) (T, error),
) (results []T, lastErr error) {
	return hedge.Quorum[remoteSource, T]{
		Sources: remotes, AnswerCount: resultCount, SpareCount: s.getCommittee().GetMaxFaultyCount(),
		Ask: func(ctx context.Context, remote remoteSource) (T, error) { return fetch(ctx, remote.target) },
	}.Run(ctx).ListValues()
}

// fetchSmallBody passes the body of path from one of remotes to accept, until that succeeds.
func (s *sources) fetchSmallBody(ctx context.Context, remotes []remoteSource, path string, accept func([]byte) error) error {
	return s.tryTargets(ctx, remotes, func(target transport.Target) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		body, err := s.client.Fetch(ctx, target, httpclient.Request{Path: path}, maxSmallObjectSize)
		if err != nil {
			return err
		}
		return accept(body)
	})
}

// readLocalObject returns nil unless a local copy has the intact object with hash.
func (s *sources) readLocalObject(hash protocol.Hash) []byte {
	for _, db := range s.listLocalCopies() {
		if data, err := db.GetObject(hash); err == nil && protocol.HashBytes(data) == hash {
			return data
		}
	}
	return nil
}

// blockConsumer uses the longest prefix of blocks that continues its chain, and fails if that is
// empty. The blocks have passed checkpoint.ValidatorHistory.VerifyBlock.
type blockConsumer func(blocks []*protocol.CommittedBlock) error

// consumeChunk reads some blocks from start, below end, and passes those before the first error to
// consume. For a block beyond the database, consume must check the certificate against later validator changes.
func (s *sources) consumeChunk(start, end uint64, read func(height uint64) (*protocol.CommittedBlock, int, error), consume blockConsumer) (err error) {
	var blocks []*protocol.CommittedBlock
	for chunkSize := 0; uint64(len(blocks)) < min(end-start, httpapi.MaxBlocksPerRequest) && chunkSize < maxChunkSize; {
		block, size, readErr := read(start + uint64(len(blocks)))
		if err = readErr; err != nil {
			break
		}
		blocks, chunkSize = append(blocks, block), chunkSize+size
	}
	blocks, verificationErr := s.verifyBlocks(start, blocks)
	err = cmp.Or(verificationErr, err)
	if len(blocks) == 0 {
		return err
	} else if err != nil {
		err = errPartialChunk
	}
	return cmp.Or(consume(blocks), err)
}

// verifyBlocks returns the blocks before the first invalid one, and its error. blocks[0] belongs at start.
func (s *sources) verifyBlocks(start uint64, blocks []*protocol.CommittedBlock) ([]*protocol.CommittedBlock, error) {
	s.verifierSlots <- struct{}{}
	defer func() { <-s.verifierSlots }()
	history := s.options.DB.GetValidatorHistory()
	for index, block := range blocks {
		if err := history.VerifyBlock(s.options.Network.ID, block, start+uint64(index)); err != nil {
			return blocks[:index], err
		}
	}
	return blocks, nil
}

// readLocalBlocks passes some blocks from start, below end, to consume.
func (s *sources) readLocalBlocks(start, end uint64, consume blockConsumer) (err error) {
	for _, db := range s.listLocalCopies() {
		if err = s.consumeChunk(start, end, func(height uint64) (*protocol.CommittedBlock, int, error) {
			data, err := db.GetEncodedBlock(height)
			if err != nil {
				return nil, 0, err
			}
			block, err := protocol.Decode[protocol.CommittedBlock](data)
			return block, len(data), err
		}, consume); err == nil || errors.Is(err, errPartialChunk) {
			return nil
		}
	}
	return err
}

// readStoredBlocks is readLocalBlocks with stores as the second choice.
func (s *sources) readStoredBlocks(ctx context.Context, start, end uint64, consume blockConsumer) error {
	if s.readLocalBlocks(start, end, consume) == nil {
		return nil
	}
	path := httpapi.FormatBlocksPath(start, min(end, start+httpapi.MaxBlocksPerRequest))
	return s.tryTargets(ctx, s.listStores(s.options.DB.GetRoster()), func(target transport.Target) error {
		return s.downloadBlocks(ctx, target, path, start, end, httpapi.ReadBlock, consume)
	})
}

// readBlocks is readStoredBlocks with validators as the last choice.
func (s *sources) readBlocks(ctx context.Context, start, end uint64, consume blockConsumer) error {
	if s.readStoredBlocks(ctx, start, end, consume) == nil {
		return nil
	}
	var validators []remoteSource
	for _, depot := range s.options.DB.GetRoster().All() {
		validators = append(validators, remoteSource{depot.ValidatorKey, transport.NewPinnedTarget(depot.Endpoints.ValidatorAddress, depot.ValidatorKey)})
	}
	path := httpapi.FormatFeedPath(start)
	if err := s.tryTargets(ctx, validators, func(target transport.Target) error {
		return s.downloadBlocks(ctx, target, path, start, end, readFeedBlock, consume)
	}); err != nil {
		return fmt.Errorf("no depot returned the block at height %d; last error: %w", start, err)
	}
	return nil
}

// readFeedBlock is httpapi.ReadBlock for a feed. It skips the items without a block.
func readFeedBlock(body io.Reader, height uint64) (*protocol.CommittedBlock, int, error) {
	for {
		item, size, err := httpapi.ReadValueFrame[httpapi.FeedItem](body, protocol.MaxBlockSize)
		if err != nil {
			return nil, 0, err
		}
		if item.Block != nil {
			return item.Block, size, httpapi.CheckBlockHeight(item.Block, height)
		}
	}
}

// downloadBlocks passes the blocks that arrive within requestTimeout to consume.
func (s *sources) downloadBlocks(ctx context.Context, target transport.Target, path string, start, end uint64,
	readBlock func(io.Reader, uint64) (*protocol.CommittedBlock, int, error), consume blockConsumer,
) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := s.client.Send(ctx, target, httpclient.Request{Path: path})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := io.LimitReader(response.Body, maxChunkSize+2*protocol.MaxBlockSize)
	err = s.consumeChunk(start, end, func(height uint64) (*protocol.CommittedBlock, int, error) { return readBlock(body, height) }, consume)
	if !strings.HasPrefix(path, httpapi.PathFeed) {
		_, _ = httpclient.ReadLimited(body, 0) // Reading the end of the body keeps the connection.
	}
	return err
}
