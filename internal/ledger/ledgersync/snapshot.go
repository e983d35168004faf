package ledgersync

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// snapshotLoader copies one snapshot into a database.
type snapshotLoader struct {
	sources     *sources
	destination *ledgerdb.DB
	stores      []remoteSource
	client      *client.Client
}

// newSnapshotLoader returns a loader whose client the caller closes.
func (s *Syncer) newSnapshotLoader(destination *ledgerdb.DB) (*snapshotLoader, error) {
	loader := &snapshotLoader{sources: s.sources, destination: destination, stores: s.sources.listStores(s.db.GetRoster())}
	options := client.Options{DialContext: s.options.Stack.OpenConnection, FailoverTimeout: requestTimeout / 2, RetryDuration: minRetryDelay}
	for _, store := range loader.stores {
		options.Mirrors = append(options.Mirrors, store.target.URL)
	}
	var err error
	loader.client, err = client.Open(s.options.Network, options)
	return loader, err
}

// skipToSnapshot moves the database to the current round of other depots, if that is far ahead.
func (s *Syncer) skipToSnapshot(ctx context.Context) (hasSkipped bool, _ error) {
	loader, err := s.newSnapshotLoader(s.db)
	if err != nil {
		return false, err
	}
	defer loader.client.Close()
	snapshot, err := loader.fetchSnapshot(ctx, s.db.GetSize()+MinSkippedBlockCount)
	if snapshot == nil {
		return false, err
	}
	install, err := loader.copyObjects(ctx, snapshot)
	if err != nil {
		return false, err
	}
	height := snapshot.Block.Block.Header.Height
	err = s.executeWrite(ctx, func() error {
		if hasSkipped = height > s.db.GetSize(); !hasSkipped {
			return nil
		}
		s.options.Logger.Info("continuing from a verified snapshot; older blocks follow in the background", "height", height)
		return install()
	})
	return hasSkipped, err
}

// fetchSnapshot returns the verified snapshot of the current round, or nil if it is below minHeight.
func (l *snapshotLoader) fetchSnapshot(ctx context.Context, minHeight uint64) (*ledgerdb.Snapshot, error) {
	result, err := l.client.Sync(ctx)
	if err != nil || result.View.GetRound().OpenHeight < minHeight {
		return nil, err
	}
	view, height := result.View, result.View.GetRound().OpenHeight
	opening, err := l.client.GetHeader(ctx, height)
	if err != nil {
		return nil, err
	}
	blocks, err := l.client.GetBlocks(ctx, height, height+1)
	if err != nil {
		return nil, err
	}
	// The client starts from the genesis, so it would accept keys that the database knows to be retired.
	for epoch, validators := range l.sources.options.DB.GetValidatorHistory()[1:] {
		if epoch >= len(view.Transitions) || view.Transitions[epoch].Validators != validators {
			return nil, protocol.Errorf(protocol.CodeInvalidProof, "head at height %d lacks the stored validator set of epoch %d", view.GetHeight(), validators.Epoch)
		}
	}
	l.stores = l.sources.listStores(&view.Roster)
	return &ledgerdb.Snapshot{
		Block: blocks[0], Frontier: checkpoint.ExtractFrontier(opening.Proof, height, view.GetHeight()+1),
		Transitions: view.Transitions[:opening.Header.Epoch],
	}, nil
}

// copyObjects stores the objects of snapshot, and returns the write that then appends it.
func (l *snapshotLoader) copyObjects(ctx context.Context, snapshot *ledgerdb.Snapshot) (install func() error, _ error) {
	header := &snapshot.Block.Block.Header
	copyObject := func(hash protocol.Hash) ([]byte, error) { return l.copyObject(ctx, hash) }
	state, err := chain.LoadObject[protocol.State](copyObject, header.State)
	if err != nil {
		return nil, err
	}
	summaries, err := l.copyReplayWindow(ctx, state)
	if err != nil {
		return nil, err
	}
	for _, model := range state.Release.ListModels() {
		// A store needs the config to fetch the model. After a failure, it arrives with the older blocks.
		_, _ = copyObject(model.Config)
	}
	restored, err := chain.Restore(l.sources.options.Network.ID, header, copyObject)
	return func() error {
		batch := l.destination.NewBatch()
		batch.AppendSnapshot(snapshot, restored.GetSnapshot(), summaries)
		return batch.Commit()
	}, err
}

// copyReplayWindow stores and returns the summaries of the replay window of state and the one before
// them, with their manifests and configs. chain.Restore would fetch them one round trip at a time.
func (l *snapshotLoader) copyReplayWindow(ctx context.Context, state *protocol.State) (summaries []protocol.Summary, _ error) {
	objects := map[protocol.Hash]bool{}
	for hash, end := state.LastSummary, state.SummaryCount; end > 0; end-- {
		summary, err := chain.LoadObject[protocol.Summary](func(hash protocol.Hash) ([]byte, error) {
			if _, err := l.destination.GetObject(hash); err != nil && l.sources.readLocalObject(hash) == nil {
				// A store that has a gap itself may lack the range, but has the object.
				_ = l.copySummaries(ctx, hash, end-min(end, summariesPerRequest), end)
			}
			return l.copyObject(ctx, hash)
		}, hash)
		if err != nil {
			return nil, err
		}
		objects[summary.Manifest], objects[summary.Config] = true, true
		if hash, summaries = summary.Previous, append(summaries, *summary); summary.Round < state.Round.ReplayStart {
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
func (l *snapshotLoader) copySummaries(ctx context.Context, lastHash protocol.Hash, start, end uint64) error {
	return l.sources.fetchSmallBody(ctx, l.stores, httpapi.FormatSummariesPath(start, end), func(body []byte) error {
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
func (l *snapshotLoader) copyObject(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	data, err := l.destination.GetObject(hash)
	if err == nil {
		return data, nil
	}
	if err := waitForBulkWrite(ctx, l.destination); err != nil {
		return nil, err
	}
	if data = l.sources.readLocalObject(hash); data != nil {
		return data, l.putObject(hash, data)
	}
	if l.sources.fetchSmallBody(ctx, l.stores, httpapi.FormatObjectPath(hash), func(body []byte) error {
		data = body
		return l.putObject(hash, data)
	}) == nil {
		return data, nil
	}
	// The client tolerates a large object and a slow link, and therefore also a slow source.
	if data, err = l.client.GetObject(ctx, hash); err != nil {
		return nil, err
	}
	return data, l.putObject(hash, data)
}

func (l *snapshotLoader) putObject(hash protocol.Hash, data []byte) error {
	if actual := protocol.HashBytes(data); actual != hash {
		return protocol.Errorf(protocol.CodeHashMismatch, "object has hash %s, expected %s", actual, hash)
	}
	return l.destination.PutObject(chain.Object{Hash: hash, Data: data})
}
