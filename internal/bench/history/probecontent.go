package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const allDepots = 1<<maxDepotCount - 1

// contentFile is a blob or model file that some depots must serve.
type contentFile struct {
	event     Event // The kind, round and key of its probes.
	taskIndex int
	holders   uint16
	isVoid    bool // For a blob, the outcome of its round.
	// pending is the set of holders that have yet to serve it. Before the final probe, one suffices.
	pending uint16
	// answered is the set of holders with a recorded result in the final probe.
	answered uint16
}

// readContentList selects the files of a finished round that the prober will read.
func (f *follower) readContentList(ctx context.Context, finished *summary) ([]*contentFile, error) {
	var closed manifest
	var settings config
	if err := f.readObject(ctx, finished.Manifest, &closed); err != nil || len(closed.Updates) == 0 {
		return nil, err
	}
	if err := f.readObject(ctx, finished.Config, &settings); err != nil {
		return nil, err
	}
	var files []*contentFile
	// The base model expires with the previous round number.
	for index, model := range []modelHashes{closed.BaseModel, finished.Model} {
		for _, hash := range model.listFiles() {
			event := Event{Kind: KindStoreModel, Round: finished.Round - 1 + uint64(index), Key: hash}
			files = append(files, &contentFile{event: event, holders: allDepots, pending: allDepots})
		}
	}
	blobCount := min(len(closed.Updates), max(1, maxBlobBytesPerRound/computeLayout(settings.Schema).getBlobSize()))
	for _, index := range rand.Perm(len(closed.Updates))[:blobCount] {
		update := closed.Updates[index]
		files = append(files, &contentFile{event: Event{Kind: KindStoreBlob, Round: finished.Round, Key: update.Unit}, holders: update.Holders, pending: update.Holders,
			isVoid: finished.Outcome != outcomeAggregated})
	}
	return files, nil
}

// addContents schedules files for probing. The caller holds the mutex.
func (p *Prober) addContents(files []*contentFile) {
	for _, file := range files {
		if file.event.Kind == KindStoreModel {
			if p.knownModelFiles[file.event.Key] {
				continue
			}
			p.knownModelFiles[file.event.Key] = true
		}
		p.contents = append(p.contents, file)
	}
}

// probeContents probes every pending file once, and reports whether none remains pending.
func (p *Prober) probeContents(ctx context.Context) (isDone bool) {
	p.mutex.Lock()
	p.contents = slices.DeleteFunc(p.contents, func(file *contentFile) bool { return file.isExpired(p.latest) })
	files := slices.Clone(p.contents)
	p.mutex.Unlock()

	var hasPendingFile atomic.Bool
	var unreachableDepots atomic.Uint32
	var group errgroup.Group
	group.SetLimit(maxConcurrentFileProbes)
	for _, file := range files {
		if file.pending == 0 {
			continue
		}
		group.Go(func() error {
			if p.probeFile(ctx, file, &unreachableDepots); file.pending != 0 {
				hasPendingFile.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // No function of the group returns an error.
	return !hasPendingFile.Load()
}

// recordUnprobedReplicas requires that no probe is running.
func (p *Prober) recordUnprobedReplicas() {
	for _, file := range p.contents {
		for depot := range maxDepotCount {
			if (file.pending&^file.answered)>>depot&1 != 0 && !file.isExpired(p.latest) {
				p.recorder.Append(Event{Kind: KindUnprobed, Depot: depot, Round: file.event.Round, Key: file.event.Key})
			}
		}
	}
}

func (f *contentFile) isExpired(views []*taskView) bool {
	latest := views[f.taskIndex]
	if f.event.Kind == KindStoreBlob {
		return f.event.Round < latest.BlobsRetainedFrom || f.isVoid && f.event.Round < getField[uint64](latest.Extension, voidBlobsRetainedFromKey)
	}
	return f.event.Round < latest.ModelsRetainedFrom
}

// probeFile asks the stores of the pending holders in random order. It skips the depots that have
// timed out in this pass, so that a paused store delays the pass only once.
func (p *Prober) probeFile(ctx context.Context, file *contentFile, unreachableDepots *atomic.Uint32) {
	path := fmt.Sprintf("/v1/models/%x", file.event.Key)
	if file.event.Kind == KindStoreBlob {
		path = fmt.Sprintf("/v1/blobs/%d/%x", file.event.Round, file.event.Key)
	}
	for _, index := range rand.Perm(len(p.stores)) {
		store := p.stores[index]
		depotBit := uint16(1) << store.Depot
		if file.pending&depotBit&^uint16(unreachableDepots.Load()) == 0 {
			continue
		}
		_, err := p.probePath(ctx, store, path, file.event)
		if p.isFinal && ctx.Err() == nil {
			file.answered |= depotBit
		}
		switch {
		case err == nil && p.isFinal:
			file.pending &^= depotBit
		case err == nil:
			file.pending = 0
		case errors.Is(err, context.DeadlineExceeded):
			unreachableDepots.Or(uint32(depotBit))
		}
	}
}
