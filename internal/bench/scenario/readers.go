package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

const (
	// maxReadersPerStore limits ReaderSettings.CountPerStore.
	maxReadersPerStore = 10_000
	// readerRetryDelay follows a failed request of a public reader.
	readerRetryDelay = 100 * time.Millisecond
)

// ReaderSettings describes anonymous clients that repeat requests without a pause. They run in
// the load processes.
type ReaderSettings struct {
	CountPerStore int `toml:"per_store"`
	// Resources holds keys of readerResources, among which the readers are divided. Empty selects all.
	Resources []string `toml:"resources"`
}

// readerTarget is what the readers of a process know about the ledger.
type readerTarget struct {
	*client.View
	// blobPaths holds the blobs of the previous round, or else the genesis.
	blobPaths []string
}

// readerResources holds, for each resource, the function that returns its current path.
var readerResources = map[string]func(*readerTarget) string{
	"genesis": func(*readerTarget) string { return httpapi.PathGenesis },
	"head":    func(*readerTarget) string { return httpapi.PathHead },
	"units":   func(t *readerTarget) string { return httpapi.FormatObjectPath(t.GetState().Units) },
	"model":   func(t *readerTarget) string { return httpapi.FormatModelPath(t.GetRound().BaseModel.Model) },
	"copy":    func(t *readerTarget) string { return httpapi.FormatModelPath(t.GetRound().BaseModel.Quantized) },
	"blobs":   func(t *readerTarget) string { return t.blobPaths[rand.IntN(len(t.blobPaths))] },
	"blocks": func(t *readerTarget) string {
		return httpapi.FormatBlocksPath(t.GetHeight()-min(t.GetHeight(), httpapi.MaxBlocksPerRequest-1), t.GetHeight()+1)
	},
}

func (r *ReaderSettings) validate() error {
	errs := []error{checkRange("readers.per_store", r.CountPerStore, 0, maxReadersPerStore)}
	for _, resource := range r.Resources {
		if readerResources[resource] == nil {
			errs = append(errs, fmt.Errorf("readers.resources has %q, expected one of %q", resource, slices.Sorted(maps.Keys(readerResources))))
		}
	}
	return errors.Join(errs...)
}

// runReaders runs this shard's part of the public readers until ctx ends, and records their bytes.
func (l *loadShard) runReaders(ctx context.Context) error {
	firstReader, readerCount := l.shard.GetUnitRange(l.Readers.CountPerStore)
	if readerCount == 0 {
		return nil
	}
	resources := l.Readers.Resources
	if len(resources) == 0 {
		resources = slices.Sorted(maps.Keys(readerResources))
	}
	var target atomic.Pointer[readerTarget]
	var byteCount atomic.Int64
	var readers sync.WaitGroup
	err := l.followReaderTarget(ctx, func(latest *readerTarget) {
		if target.Swap(latest) != nil {
			return
		}
		for _, store := range peers.ConvertRoster(&l.network.Genesis.Depots) {
			for index := firstReader; index < firstReader+readerCount && !l.isDepotStopped(store.DepotIndex); index++ {
				getPath := func() string { return readerResources[resources[index%len(resources)]](target.Load()) }
				readers.Go(func() { byteCount.Add(l.repeatRead(ctx, store.GetTarget(), getPath)) })
			}
		}
	})
	readers.Wait()
	l.log.record(Event{ReaderBytes: byteCount.Load()})
	return err
}

// followReaderTarget calls onChange for each round until ctx ends.
func (l *loadShard) followReaderTarget(ctx context.Context, onChange func(*readerTarget)) error {
	watcher, err := l.openClient(l.network, client.Options{})
	if err != nil {
		return err
	}
	for round := uint64(0); notify.WaitForDuration(ctx, readerRetryDelay) == nil; {
		result, err := watcher.WaitForRound(ctx, round)
		if err != nil {
			continue
		}
		round = result.View.GetRound().Number
		target := &readerTarget{View: result.View}
		if manifest, err := watcher.GetManifest(ctx, round-1); err == nil && manifest != nil {
			for _, update := range manifest.Updates {
				target.blobPaths = append(target.blobPaths, httpapi.FormatBlobPath(manifest.Round, update.Unit))
			}
		}
		if len(target.blobPaths) == 0 {
			target.blobPaths = []string{httpapi.PathGenesis}
		}
		onChange(target)
	}
	return watcher.Close()
}

// repeatRead is one reader with its own connection.
func (l *loadShard) repeatRead(ctx context.Context, store transport.Target, getPath func() string) (byteCount int64) {
	connection := httpclient.New(l.Runtime.Stack, httpclient.Options{})
	defer connection.Close()
	for ctx.Err() == nil {
		response, err := connection.Send(ctx, store, httpclient.Request{Path: getPath()})
		if err != nil {
			_ = notify.WaitForDuration(ctx, readerRetryDelay) // The loop ends with ctx.
			continue
		}
		size, _ := io.Copy(io.Discard, response.Body) // The bytes of an interrupted response count too.
		byteCount += size
		_ = response.Body.Close()
	}
	return byteCount
}
