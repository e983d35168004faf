package history

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Store is the public endpoint of one store.
type Store struct {
	Depot int
	Name  string
	URL   string // Without a trailing slash.
}

// Prober records what honest stores serve. It verifies nothing: Check does. Call Run during the
// faults, and RunFinalProbe after it has returned.
type Prober struct {
	client   *http.Client
	recorder *Recorder
	stores   []Store
	isFinal  bool
	// isContentListFixed keeps the rounds that finish during the final probe from prolonging it.
	isContentListFixed bool

	mutex           sync.Mutex
	contents        []*contentFile // The retained files of the finished rounds.
	knownModelFiles map[digest]bool
	latest          []*taskView // Of the highest recorded block.
	size            uint64      // Of the log that ends with that block.
}

// NewProber returns a prober of the given stores, none of which may be Byzantine.
func NewProber(client *http.Client, recorder *Recorder, stores []Store) *Prober {
	return &Prober{client: client, recorder: recorder, stores: stores, knownModelFiles: map[digest]bool{}}
}

// Run follows the ledger of every store, and reads the content of each finished round from one of
// its holders, until ctx ends. Stores may fail meanwhile.
func (p *Prober) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, store := range p.stores {
		follower := p.newFollower(store)
		group.Go(func() { follower.followLedger(ctx) })
	}
	repeatUntil(ctx, func() bool {
		p.probeContents(ctx)
		return false
	})
	group.Wait()
}

// RunFinalProbe reads the whole ledger again from each of stores, and the selected retained content from
// every holder among them. It repeats failed requests until recovery, a child of ctx, ends. It then still
// requests each remaining replica once. There must be at least one store, and all must be honest and running.
func (p *Prober) RunFinalProbe(ctx, recovery context.Context, stores []Store) {
	p.stores, p.isFinal = stores, true
	invokedAt := time.Now()
	var targetSize uint64
	var depots uint16
	for _, store := range stores {
		depots |= 1 << store.Depot
		if size, err := p.readLogSize(recovery, store); err == nil {
			targetSize = max(targetSize, size)
		}
	}
	var group sync.WaitGroup
	followers := make([]*follower, len(stores))
	for index, store := range stores {
		followers[index] = p.newFollower(store)
		group.Go(func() { followers[index].probeWholeLedger(recovery, max(targetSize, 1), invokedAt) })
	}
	group.Wait()
	p.isContentListFixed = true
	// The ledger goes on and expires content, also during one pass. The checker excuses a refusal only if it has
	// the block that expired the file, so the blocks are read beside the probes and once more after their timeout.
	following, stopFollowing := context.WithCancel(ctx)
	group.Go(func() { followers[0].followLedger(following) })
	var probes sync.WaitGroup
	replicas := make([][]*contentFile, maxDepotCount)
	for _, depot := range listDepots(depots) {
		probes.Go(func() { replicas[depot] = p.probeDepot(ctx, recovery, depot) })
	}
	probes.Wait()
	stopFollowing()
	group.Wait()
	if errors.Is(ctx.Err(), context.Canceled) {
		p.recorder.Append(Event{Kind: KindInterruption})
	}
	lastRead, cancel := context.WithTimeout(context.WithoutCancel(ctx), responseTimeout)
	defer cancel()
	for _, follower := range followers {
		group.Go(func() { _ = follower.readNewBlocks(lastRead) }) // One current store suffices.
	}
	group.Wait()
	p.recordUnprobedReplicas(replicas)
}

// repeatUntil calls attempt, with pauses, until it returns true or ctx ends.
func repeatUntil(ctx context.Context, attempt func() (isDone bool)) {
	for !attempt() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(probeInterval):
		}
	}
}

// refusalError is an HTTP error response.
type refusalError struct{ status, code string }

func (e refusalError) Error() string { return fmt.Sprintf("status %s with code %q", e.status, e.code) }

func (p *Prober) fetchPath(ctx context.Context, store Store, path string) ([]byte, error) {
	if strings.HasPrefix(path, "/v1/models/") {
		return p.fetchRanges(ctx, store, path)
	}
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	body, _, err := p.sendRequest(ctx, store, path, http.Header{})
	return body, err
}

// fetchRanges reads a file over one connection per rangeBytes. With 0.1% loss and a round trip of
// 80 ms, one connection carries 0.7 MB/s, however idle the store is. Each maxConcurrentRanges of the
// file add one responseTimeout, so that the required rate does not grow with its size.
func (p *Prober) fetchRanges(ctx context.Context, store Store, path string) ([]byte, error) {
	startTime := time.Now()
	fetchRange := func(ctx context.Context, index int) ([]byte, http.Header, error) {
		ctx, cancel := context.WithDeadline(ctx, startTime.Add(responseTimeout*time.Duration(1+index/maxConcurrentRanges)))
		defer cancel()
		for {
			body, header, err := p.sendRequest(ctx, store, path, http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", index*rangeBytes, (index+1)*rangeBytes-1)}})
			// The other ranges fill the queue of a thin link. The timeout of the file still applies.
			if refusal, _ := errors.AsType[refusalError](err); refusal.code != "overloaded" {
				return body, header, err
			}
			time.Sleep(probeInterval)
		}
	}
	first, header, err := fetchRange(ctx, 0)
	_, sizeText, isRange := strings.Cut(header.Get("Content-Range"), "/")
	if err != nil || !isRange {
		return first, err
	}
	size, _ := strconv.Atoi(sizeText) // A wrong size gives a file with a wrong hash.
	ranges := make([][]byte, 1+(min(max(size, 1), maxResponseBytes)-1)/rangeBytes)
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentRanges)
	for index := 1; index < len(ranges); index++ {
		requests.Go(func() (err error) {
			ranges[index], _, err = fetchRange(ctx, index)
			return err
		})
	}
	err = requests.Wait()
	ranges[0] = first
	return slices.Concat(ranges...), err
}

func (p *Prober) sendRequest(ctx context.Context, store Store, path string, header http.Header) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, store.URL+path, nil)
	if err != nil {
		return nil, nil, err
	}
	request.Header = header
	response, err := p.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPartialContent {
		err = refusalError{response.Status, response.Header.Get("Fedledger-Error")}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("GET %s: %w", path, err)
	}
	return body, response.Header, nil
}

// probePath fetches path and records the response as event, unless the end of ctx interrupted it.
func (p *Prober) probePath(ctx context.Context, store Store, path string, event Event) ([]byte, error) {
	event.InvokedAt, event.Client, event.Depot, event.IsFinal = time.Now(), store.Name, store.Depot, p.isFinal
	body, err := p.fetchPath(ctx, store, path)
	isFile := event.Kind == KindStoreBlob || event.Kind == KindStoreModel
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, err
	case err != nil:
		event.Failure, event.IsRefusal = err.Error(), errors.As(err, new(refusalError))
	case isFile && len(body) > maxStoredFileBytes:
		event.Hash = sha256.Sum256(body)
	default:
		event.Body = body
	}
	p.recorder.Append(event)
	return body, err
}

func (p *Prober) readLogSize(ctx context.Context, store Store) (uint64, error) {
	body, err := p.probePath(ctx, store, "/v1/head", Event{Kind: KindStoreHead})
	if err != nil {
		return 0, err
	}
	var served head
	err = decode(body, &served)
	return served.Signed.Checkpoint.Size, err
}

// publishBlock shares the effects of a block with the content probes, if no other store served it before.
func (p *Prober) publishBlock(height uint64, after []*taskView, content []*contentFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height < p.size {
		return
	}
	p.size, p.latest = height+1, after
	if !p.isContentListFixed {
		p.addContents(content)
	}
}
