package audit

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// restoreChain moves the chain to the opening block at target, unless it is there.
func (r *replayer) restoreChain(ctx context.Context, target location) error {
	if r.chain != nil && r.getHeight() == target.height {
		return nil
	}
	network := r.source.client.GetNetwork()
	r.frontier, r.lastSummaries = nil, nil
	if target.height == 0 {
		if err := network.CheckUnitList(); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
		}
		var result *chain.Result
		r.chain, result = chain.New(network)
		return r.source.recordObjects(ctx, target, result.Objects)
	}
	proof, err := r.source.fetchHeader(ctx, target.height)
	if err != nil {
		return target.wrapFetchError("opening header", err)
	}
	window, err := startWindowPrefetch(ctx, r.source, &proof.State)
	if err != nil {
		return err
	}
	defer window.stopDownloads()
	var fetchErr error
	restored, err := chain.Restore(network, &proof.Header, func(hash protocol.Hash) ([]byte, error) {
		if r.source.isContinuous && hash == proof.Header.State {
			return protocol.Encode(&proof.State), nil
		}
		data, err := window.fetchObject(ctx, hash)
		fetchErr = cmp.Or(fetchErr, target.wrapFetchError(fmt.Sprint("object ", hash), err))
		return data, err
	})
	if fetchErr != nil {
		return fetchErr
	}
	if err != nil {
		return target.newFailure("state of the opening block: %w", err)
	}
	r.chain, r.frontier = restored, checkpoint.ExtractFrontier(proof.Proof, target.height)
	return r.checkValidators(target)
}

// windowPrefetch supplies the summaries and manifests of a replay window. chain.Restore asks
// for them one at a time, newest first, which would cost two round trips per round.
type windowPrefetch struct {
	source    *source
	summaries map[protocol.Hash][]byte
	// manifestHashes holds the hashes of the manifests that remain in the queue manifests.
	manifestHashes []protocol.Hash
	manifests      chan *download[[]byte]
	cancel         context.CancelFunc
	downloads      sync.WaitGroup
}

func startWindowPrefetch(ctx context.Context, source *source, state *protocol.State) (*windowPrefetch, error) {
	w := &windowPrefetch{source: source, summaries: map[protocol.Hash][]byte{}, manifests: make(chan *download[[]byte], maxPendingDownloads)}
	objects := protocol.CacheObjects(source.newObjectSource(ctx))
	// Restore reports the objects that are missing or invalid.
	directory, _ := state.LoadTaskDirectory(objects)
	for _, spec := range cmp.Or(directory, &protocol.TaskDirectory{}).Tasks {
		if view, err := state.LoadTask(spec.Name, objects); err == nil && !spec.HasEnded(view) {
			if err := w.addWindow(ctx, view); err != nil {
				return nil, err
			}
		}
	}
	ctx, w.cancel = context.WithCancel(ctx)
	hashes := w.manifestHashes
	w.downloads.Go(func() {
		for _, hash := range hashes {
			startDownload(ctx, &w.downloads, w.manifests, func() ([]byte, error) { return source.fetchObject(ctx, hash) })
		}
	})
	return w, nil
}

// addWindow adds the replay window of the task that has view.
func (w *windowPrefetch) addWindow(ctx context.Context, view *protocol.State) error {
	log, isAudited := w.source.summaries, view.Task == w.source.task.GetName()
	if !isAudited && w.source.isArchive {
		return nil // It holds the summaries of other tasks only as objects.
	} else if !isAudited {
		log = newSummaryLog(&source{client: w.source.client, view: w.source.view}, view)
	}
	for count := min(view.SummaryCount, log.count); count > 0; count-- {
		summary, err := log.getSummary(ctx, count-1)
		if err != nil && !isAudited {
			return nil // An export that serves as a mirror has no such page either.
		} else if err != nil {
			return err
		}
		encoded := protocol.Encode(summary)
		hash := protocol.HashBytes(encoded)
		if w.summaries[hash] = encoded; !isAudited {
			if err := w.source.archive.writeFile(httpapi.FormatObjectPath(hash), encoded); err != nil {
				return err
			}
		}
		if summary.Round < view.Round.ReplayStart {
			break
		}
		if summary.CommittedCount > 0 {
			w.manifestHashes = append(w.manifestHashes, summary.Manifest)
		}
	}
	return nil
}

// fetchObject returns the object with hash, which it downloads if it is not prefetched.
func (w *windowPrefetch) fetchObject(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	if encoded, isKnown := w.summaries[hash]; isKnown {
		return encoded, nil
	}
	if len(w.manifestHashes) > 0 && w.manifestHashes[0] == hash {
		w.manifestHashes = w.manifestHashes[1:]
		return receiveDownload(ctx, w.manifests)
	}
	return w.source.fetchObject(ctx, hash)
}

func (w *windowPrefetch) stopDownloads() {
	w.cancel()
	w.downloads.Wait()
}
