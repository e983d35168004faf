package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const allDepots = 1<<maxDepotCount - 1

// contentFile is a blob or model file that some depots must serve.
type contentFile struct {
	event     Event // The kind, round and key of its probes.
	taskIndex int
	holders   uint16
	isVoid    bool // For a blob, the outcome of its round.
	blobSize  int  // 0 for a model file.
	// pending is the set of holders that may be asked, until one has served it.
	pending uint16
	// isAnswered means that a result is recorded.
	isAnswered bool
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
	blobSize := computeLayout(settings.Schema).getBlobSize()
	blobCount := min(len(closed.Updates), max(1, maxBlobBytesPerRound/blobSize))
	for _, index := range rand.Perm(len(closed.Updates))[:blobCount] {
		update := closed.Updates[index]
		files = append(files, &contentFile{event: Event{Kind: KindStoreBlob, Round: finished.Round, Key: update.Unit}, holders: update.Holders, pending: update.Holders,
			isVoid: finished.Outcome != outcomeAggregated, blobSize: blobSize})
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

// probeContents probes every pending file once.
func (p *Prober) probeContents(ctx context.Context) {
	var unreachableDepots atomic.Uint32
	var group errgroup.Group
	group.SetLimit(maxConcurrentFileProbes)
	for _, file := range p.listRetainedContents() {
		if file.pending != 0 {
			group.Go(func() error {
				p.probeFile(ctx, file, &unreachableDepots)
				return nil
			})
		}
	}
	_ = group.Wait() // No function of the group returns an error.
}

func (p *Prober) listRetainedContents() []*contentFile {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.contents = slices.DeleteFunc(p.contents, func(file *contentFile) bool { return file.isExpired(p.latest) })
	return slices.Clone(p.contents)
}

func (p *Prober) hasExpired(file *contentFile) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return file.isExpired(p.latest)
}

// probeDepot requests each replica of depot until it is served or recovery has ended, and returns them all. After
// that end, the first timeout leaves the others unanswered, so that a silent store cannot prolong the probe.
func (p *Prober) probeDepot(ctx, recovery context.Context, depot int) (replicas []*contentFile) {
	var group sync.WaitGroup
	defer group.Wait()
	var unreachableDepots atomic.Uint32
	window := semaphore.NewWeighted(maxFinalProbeBytes)
	for _, file := range p.listRetainedContents() {
		replica := *file
		if replica.pending, replica.isAnswered = file.holders&(1<<depot), false; replica.pending == 0 {
			continue
		}
		replicas = append(replicas, &replica)
		size := min(cmp.Or(file.blobSize, maxFinalProbeBytes), maxFinalProbeBytes)
		weight := int64(max(size, maxFinalProbeBytes/maxConcurrentFinalProbes))
		if window.Acquire(ctx, weight) != nil {
			continue
		}
		group.Go(func() {
			defer window.Release(weight)
			repeatUntil(recovery, func() bool {
				if p.hasExpired(&replica) {
					return true
				}
				var timeouts atomic.Uint32
				timeouts.Store(unreachableDepots.Load())
				if p.probeFile(ctx, &replica, &timeouts); recovery.Err() != nil {
					unreachableDepots.Or(timeouts.Load())
				}
				return replica.pending == 0
			})
		})
	}
	return replicas
}

// recordUnprobedReplicas takes the replicas of each depot. It requires that no probe is running.
func (p *Prober) recordUnprobedReplicas(replicas [][]*contentFile) {
	for depot, files := range replicas {
		for _, file := range files {
			if !file.isAnswered && !file.isExpired(p.latest) {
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
		file.isAnswered = file.isAnswered || ctx.Err() == nil
		switch {
		case err == nil:
			file.pending = 0
		case errors.Is(err, context.DeadlineExceeded):
			unreachableDepots.Or(uint32(depotBit))
		}
	}
}
