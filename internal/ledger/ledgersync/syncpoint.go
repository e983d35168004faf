package ledgersync

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// syncPointLoader copies one sync point into a database.
type syncPointLoader struct {
	sources     *sources
	destination *ledgerdb.DB
	stores      []remoteSource
}

func (s *Syncer) newSyncPointLoader(destination *ledgerdb.DB) *syncPointLoader {
	return &syncPointLoader{sources: s.sources, destination: destination, stores: s.sources.listStores(s.db.GetRoster())}
}

// skipToSyncPoint moves the database to the current round of other depots, if that is far ahead.
func (s *Syncer) skipToSyncPoint(ctx context.Context) (hasSkipped bool, _ error) {
	loader := s.newSyncPointLoader(s.db)
	syncPoint, err := loader.fetchSyncPoint(ctx, s.db.GetSize()+MinSkippedBlockCount)
	if syncPoint == nil {
		return false, err
	}
	install, err := loader.copyObjects(ctx, syncPoint)
	if err != nil {
		return false, err
	}
	height := syncPoint.Block.Block.Header.Height
	err = s.executeWrite(ctx, func() error {
		hasSkipped = height > s.db.GetSize()
		if !hasSkipped {
			return nil
		}
		s.options.Logger.Info("continuing from a verified snapshot; older blocks follow in the background", "height", height)
		return install()
	})
	return hasSkipped, err
}

// fetchSyncPoint returns the verified sync point of the current round, or nil if it is below minHeight.
func (l *syncPointLoader) fetchSyncPoint(ctx context.Context, minHeight uint64) (*ledgerdb.SyncPoint, error) {
	head, err := l.sources.fetchLargestHead(ctx, l.stores)
	if err != nil || head.Last.State.Round.OpenHeight < minHeight {
		return nil, err
	}
	roster, err := chain.LoadObject[protocol.Roster](func(hash protocol.Hash) ([]byte, error) { return l.copyObject(ctx, hash) }, head.Last.State.Roster)
	if err != nil {
		return nil, err
	}
	l.stores = l.sources.listStores(roster)
	height, log := head.Last.State.Round.OpenHeight, head.Checkpoint.Checkpoint
	var opening *protocol.HeaderProof
	err = l.sources.fetchSmallBody(ctx, l.stores, httpapi.FormatHeaderProofPath(height, log.Size), func(body []byte) (err error) {
		if opening, err = protocol.Decode[protocol.HeaderProof](body); err != nil {
			return err
		}
		return checkpoint.VerifyHeaderAt(opening, height, log)
	})
	if err != nil {
		return nil, err
	}
	syncPoint := &ledgerdb.SyncPoint{Frontier: checkpoint.ExtractFrontier(opening.Proof, height), Transitions: head.transitions[:opening.Header.Epoch]}
	syncPoint.Block, err = l.fetchBlock(ctx, head.history, &opening.Header)
	if err != nil {
		return nil, err
	}
	return syncPoint, nil
}

// fetchBlock returns the committed block of the verified header.
func (l *syncPointLoader) fetchBlock(ctx context.Context, history checkpoint.ValidatorHistory, header *protocol.Header) (block *protocol.CommittedBlock, _ error) {
	err := l.sources.fetchSmallBody(ctx, l.stores, httpapi.FormatBlocksPath(header.Height, header.Height+1), func(body []byte) error {
		return httpapi.ReadBlocks(bytes.NewReader(body), header.Height, header.Height+1, func(received *protocol.CommittedBlock, _ int) error {
			if err := protocol.CheckHash("block", received.Block.Header.ComputeHash(), header.ComputeHash()); err != nil {
				return err
			}
			block = received
			return history.VerifyBlock(l.sources.options.Network.ID, block, header.Height)
		})
	})
	return block, err
}

// copyObjects stores the objects of syncPoint, and returns the write that then appends it.
func (l *syncPointLoader) copyObjects(ctx context.Context, syncPoint *ledgerdb.SyncPoint) (install func() error, _ error) {
	header := &syncPoint.Block.Block.Header
	copyObject := func(hash protocol.Hash) ([]byte, error) { return l.copyObject(ctx, hash) }
	state, err := chain.LoadObject[protocol.State](copyObject, header.State)
	if err != nil {
		return nil, err
	}
	directory, err := state.LoadTaskDirectory(copyObject)
	if err != nil {
		return nil, err
	}
	var summaries []protocol.Summary
	for _, spec := range directory.Tasks {
		view, err := state.LoadTask(spec.Name, copyObject)
		if err != nil {
			return nil, err
		}
		window, err := l.copyReplayWindow(ctx, view)
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, window...)
		for _, model := range view.Release.ListModels() {
			// A store needs the config to fetch the model. After a failure, it arrives with the older blocks.
			_, _ = copyObject(model.Config)
		}
	}
	restored, err := chain.Restore(l.sources.options.Network, header, copyObject)
	return func() error {
		batch := l.destination.NewBatch()
		batch.AppendSyncPoint(syncPoint, restored.GetSnapshot(), summaries)
		return batch.Commit()
	}, err
}

// copyReplayWindow stores and returns the summaries of the replay window of state and the one before
// them, with their manifests and configs. chain.Restore would fetch them one round trip at a time.
func (l *syncPointLoader) copyReplayWindow(ctx context.Context, state *protocol.State) ([]protocol.Summary, error) {
	return l.copyRounds(ctx, state.Task, state.LastSummary, state.SummaryCount, func(summary *protocol.Summary) bool {
		return summary.Round < state.Round.ReplayStart
	})
}

// copyRounds stores the objects of the summaries of task below the index end, from the one with hash back to the
// first for which isFirst is true. It returns those summaries in ascending order.
func (l *syncPointLoader) copyRounds(ctx context.Context, task protocol.TaskName, hash protocol.Hash, end uint64,
	isFirst func(*protocol.Summary) bool,
) (summaries []protocol.Summary, _ error) {
	objects := map[protocol.Hash]bool{}
	for ; end > 0; end-- {
		summary, err := chain.LoadObject[protocol.Summary](func(hash protocol.Hash) ([]byte, error) {
			if _, err := l.destination.GetObject(hash); err != nil && l.sources.readLocalObject(hash) == nil {
				// A store that has a gap itself may lack the range, but has the object.
				_ = l.copySummaries(ctx, task, hash, end-min(end, summariesPerRequest), end)
			}
			return l.copyObject(ctx, hash)
		}, hash)
		if err != nil {
			return nil, err
		}
		objects[summary.Manifest], objects[summary.Config] = true, true
		hash, summaries = summary.Previous, append(summaries, *summary)
		if isFirst(summary) {
			break
		}
	}
	delete(objects, protocol.Hash{}) // Skipped rounds have no manifest.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentObjects)
	for hash := range objects {
		group.Go(func() error {
			_, err := l.copyObject(ctx, hash)
			return err
		})
	}
	slices.Reverse(summaries)
	return summaries, group.Wait()
}

// copySummaries stores the summaries with indexes start to end-1 as objects. The last has lastHash.
func (l *syncPointLoader) copySummaries(ctx context.Context, task protocol.TaskName, lastHash protocol.Hash, start,
	end uint64) error {
	path := httpapi.FormatTaskPath(task, httpapi.FormatSummariesPath(start, end))
	return l.sources.fetchSmallBody(ctx, l.stores, path, func(body []byte) error {
		summaries, err := protocol.Decode[[]protocol.Summary](body)
		if err != nil || uint64(len(*summaries)) != end-start {
			return protocol.Errorf(protocol.CodeMalformed, "response does not hold the summaries %d to %d", start, end-1)
		}
		hash := lastHash
		for _, summary := range slices.Backward(*summaries) {
			if err := l.putObject(hash, protocol.Encode(&summary)); err != nil {
				return err
			}
			hash = summary.Previous
		}
		return nil
	})
}

// copyObject returns the object with hash, which the destination then has.
func (l *syncPointLoader) copyObject(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	data, err := l.destination.GetObject(hash)
	if err == nil {
		return data, nil
	}
	if err := waitForBulkWrite(ctx, l.destination); err != nil {
		return nil, err
	}
	data = l.sources.readLocalObject(hash)
	if data != nil {
		return data, l.putObject(hash, data)
	}
	if l.sources.fetchSmallBody(ctx, l.stores, httpapi.FormatObjectPath(hash), func(body []byte) error {
		data = body
		return l.putObject(hash, data)
	}) == nil {
		return data, nil
	}
	if data, err = l.fetchLargeObject(ctx, hash); err != nil {
		return nil, err
	}
	return data, l.putObject(hash, data)
}

// fetchLargeObject asks three stores at once, because it cannot tell a slow store from a slow link.
func (l *syncPointLoader) fetchLargeObject(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, largeObjectTimeout)
	defer cancel()
	bodies, err := collectResults(ctx, l.sources, l.stores, 1, func(ctx context.Context, target transport.Target) ([]byte, error) {
		body, err := l.sources.client.Fetch(ctx, target, httpclient.Request{Path: httpapi.FormatObjectPath(hash)}, protocol.MaxObjectSize)
		if err != nil {
			return nil, err
		}
		return body, protocol.CheckHash("object", protocol.HashBytes(body), hash)
	})
	if len(bodies) == 0 {
		return nil, fmt.Errorf("no store returned object %s; last error: %w", hash, err)
	}
	return bodies[0], nil
}

func (l *syncPointLoader) putObject(hash protocol.Hash, data []byte) error {
	if err := protocol.CheckHash("object", protocol.HashBytes(data), hash); err != nil {
		return err
	}
	return l.destination.PutObject(chain.Object{Hash: hash, Data: data})
}
