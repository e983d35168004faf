package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// follower reads the ledger of one store in order.
type follower struct {
	prober        *Prober
	store         Store
	size          uint64 // The blocks below this height are recorded with their objects.
	state         state
	views         []*taskView
	servedObjects map[digest]bool
}

func (p *Prober) newFollower(store Store) *follower {
	return &follower{prober: p, store: store, servedObjects: map[digest]bool{}}
}

// followLedger reads new blocks until ctx ends.
func (f *follower) followLedger(ctx context.Context) {
	repeatUntil(ctx, func() bool {
		_ = f.readNewBlocks(ctx) // The next attempt resumes after the failure.
		return false
	})
}

func (f *follower) readNewBlocks(ctx context.Context) error {
	size, err := f.prober.readLogSize(ctx, f.store)
	if err != nil {
		return err
	}
	for f.size < size {
		invokedAt, end := time.Now(), min(size, f.size+maxBlocksPerRequest)
		frames, err := f.prober.fetchPath(ctx, f.store, fmt.Sprintf("/v1/blocks/%d/%d", f.size, end))
		if err != nil {
			return err
		}
		for f.size < end {
			if len(frames) < 4 || uint64(binary.BigEndian.Uint32(frames)) > uint64(len(frames)-4) {
				return fmt.Errorf("the frame of block %d is truncated", f.size)
			}
			body := frames[4:][:binary.BigEndian.Uint32(frames)]
			frames = frames[4+len(body):]
			if err := f.readBlockObjects(ctx, body); err != nil {
				return fmt.Errorf("block %d: %w", f.size, err)
			}
			// The objects come first, so that the checker has those of every recorded block.
			f.prober.recorder.Append(Event{Kind: KindStoreBlock, InvokedAt: invokedAt, Client: f.store.Name, Depot: f.store.Depot, Body: body})
			f.size++
		}
	}
	return nil
}

// readBlockObjects records the ledger objects that a block introduces.
func (f *follower) readBlockObjects(ctx context.Context, body []byte) error {
	var committed struct {
		_     struct{} `cbor:",toarray"`
		Block struct {
			_       struct{} `cbor:",toarray"`
			Header  header
			Entries cbor.RawMessage
		}
		Certificate cbor.RawMessage
	}
	if err := decodingMode.Unmarshal(body, &committed); err != nil {
		return err
	}
	header, after, views := committed.Block.Header, f.state, f.views
	if header.Height != f.size {
		return fmt.Errorf("the store served height %d instead", header.Height)
	}
	if header.State != hashValue(f.state) {
		if err := f.readObject(ctx, header.State, &after); err != nil {
			return err
		}
		var err error
		if views, err = loadViews(&after, func(hash digest, value any) error {
			return f.readObject(ctx, hash, value)
		}); err != nil {
			return err
		}
	}
	hashes := []digest{header.Validators, after.Roster}
	for _, view := range views {
		hashes = append(hashes, view.Config, view.Round.Manifest, view.spec.Units)
	}
	if after.Units != f.state.Units {
		var units cbor.RawMessage
		if err := f.readObject(ctx, after.Units, &units); err != nil {
			return err
		}
		hashes = append(hashes, listUnitPages(units)...)
	}
	for _, hash := range hashes {
		if hash != (digest{}) && !f.servedObjects[hash] {
			if err := f.readObject(ctx, hash, new(cbor.RawMessage)); err != nil {
				return err
			}
		}
	}
	var content []*contentFile
	for index, view := range views {
		var knownHash digest
		if index < len(f.views) {
			knownHash = f.views[index].LastSummary
		}
		for hash := view.LastSummary; hash != knownHash; {
			var finished summary
			if err := f.readSummary(ctx, view.spec.Name, hash, &finished); err != nil {
				return err
			}
			if finished.Manifest != (digest{}) {
				files, err := f.readContentList(ctx, &finished)
				if err != nil {
					return err
				}
				for _, file := range files {
					file.taskIndex, file.event.Task = index, view.spec.Name
				}
				content = append(content, files...)
			}
			hash = finished.Previous
		}
	}
	f.state, f.views = after, views
	f.prober.publishBlock(header.Height, views, content)
	return nil
}

func (f *follower) readObject(ctx context.Context, hash digest, value any) error {
	body, err := f.prober.probePath(ctx, f.store, fmt.Sprintf("/v1/objects/%x", hash), Event{Kind: KindStoreObject, Key: hash})
	if err != nil {
		return err
	}
	if sha256.Sum256(body) != hash {
		return fmt.Errorf("the bytes of object %x have another hash", hash)
	}
	f.servedObjects[hash] = true
	return decodingMode.Unmarshal(body, value)
}

// readSummary reads a summary by its hash, and again by its first and last round number.
func (f *follower) readSummary(ctx context.Context, task string, hash digest, value *summary) error {
	if err := f.readObject(ctx, hash, value); err != nil {
		return err
	}
	prefix := "/v1"
	if task != "" {
		prefix += "/tasks/" + task
	}
	for _, number := range slices.Compact([]uint64{value.FirstRound, value.Round}) {
		if _, err := f.prober.probePath(ctx, f.store, fmt.Sprintf("%s/rounds/%d", prefix, number),
			Event{Kind: KindStoreSummary, Round: number, Task: task}); err != nil {
			return err
		}
	}
	return nil
}

// probeWholeLedger retries until the store has served targetSize blocks, and records the result.
func (f *follower) probeWholeLedger(ctx context.Context, targetSize uint64, invokedAt time.Time) {
	event := Event{Kind: KindStoreLedger, InvokedAt: invokedAt, Client: f.store.Name, Depot: f.store.Depot, IsFinal: true}
	repeatUntil(ctx, func() bool {
		err := f.readNewBlocks(ctx)
		event.Failure = ""
		if f.size < targetSize {
			event.Failure = fmt.Sprintf("it served %d of %d blocks; last error: %v", f.size, targetSize, err)
		}
		return event.Failure == ""
	})
	if event.Failure == "" || !errors.Is(ctx.Err(), context.Canceled) {
		f.prober.recorder.Append(event)
	}
}
