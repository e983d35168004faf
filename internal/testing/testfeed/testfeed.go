// Package testfeed serves a testchain ledger through seven scripted validators, for tests
// of the local ledger and of what is built on it.
//
// The test goroutine appends to the ledger and then publishes. The validators keep the
// unresolvable addresses of the fixture. All connections are in memory, so that a test can run in
// a testing/synctest bubble.
package testfeed

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Filter modifies the copy of an item that a validator is about to send. Clearing both
// fields turns the item into a heartbeat.
type Filter func(item *httpapi.FeedItem)

// Network is a ledger with its validators.
type Network struct {
	*testchain.Ledger
	// Stack listens and dials in memory.
	Stack transport.Stack

	// UnreadyDepots holds the protocol.DepotSet of the validators that report that they do not vote.
	UnreadyDepots atomic.Uint32
	// StartingDepots holds those that report that they have not caught up since their start.
	StartingDepots atomic.Uint32
	// StartingMode is the mode that those report, or "" for "starting". Set it before they start.
	StartingMode string
	// IgnoredClockStep holds the milliseconds that all validators report in httpapi.HeaderIgnoredClockStep.
	IgnoredClockStep atomic.Int64
	// AcceptedStoreKeys, if set, replaces the store keys of the genesis as those that the validators serve.
	AcceptedStoreKeys atomic.Pointer[protocol.DepotKeys]

	test           testing.TB
	publishedCount int
	stopValidator  [testcommittee.DepotCount]func()

	mutex           sync.Mutex
	items           []httpapi.FeedItem
	transitionSizes []uint64
	filters         [testcommittee.DepotCount]Filter
	entries         [testcommittee.DepotCount][]protocol.Entry
	feedCounts      [testcommittee.DepotCount]int
	published       chan struct{}
}

// NewNetwork returns a network at height 0 in which no validator runs yet.
func NewNetwork(t testing.TB, options testchain.Options) *Network {
	var memory memnet.Network
	return &Network{
		Ledger: testchain.NewLedger(testchain.NewFixture(options)), test: t, publishedCount: 1, published: make(chan struct{}),
		Stack: transport.Stack{Listen: memory.OpenListener, Dial: memory.OpenConnection},
	}
}

// OpenListener returns a listener that Stack reaches at address.
func (n *Network) OpenListener(address string) net.Listener {
	listener, err := n.Stack.OpenListener(context.Background(), address)
	testutil.RequireNoError(n.test, err)
	return listener
}

// StartServer makes a server reachable at address through Stack.
func (n *Network) StartServer(address string, options httpserver.Options) (stop func()) {
	listener := n.OpenListener(address)
	return testutil.RunUntilCleanup(n.test, func(ctx context.Context) error { return httpserver.Serve(ctx, n.Stack, listener, options) })
}

// StartValidators starts the genesis validators of depots.
func (n *Network) StartValidators(depots protocol.DepotSet) {
	for depotIndex := range depots.All() {
		mux := http.NewServeMux()
		mux.HandleFunc("GET "+httpapi.PathFeed, func(writer http.ResponseWriter, request *http.Request) {
			n.serveFeed(writer, request, depotIndex)
		})
		mux.Handle("POST "+httpapi.PathEntries, httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
			return n.acceptEntries(writer, request, depotIndex)
		}))
		mux.Handle("GET "+httpapi.PathValidatorReadiness, httpserver.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) error {
			writer.Header().Set(httpapi.HeaderIgnoredClockStep, strconv.FormatInt(n.IgnoredClockStep.Load(), 10))
			if protocol.DepotSet(n.StartingDepots.Load()).Contains(depotIndex) {
				return protocol.Errorf(protocol.CodeNotYetAvailable, httpapi.ValidatorModePrefix+"%s, height 0", cmp.Or(n.StartingMode, "starting"))
			}
			if protocol.DepotSet(n.UnreadyDepots.Load()).Contains(depotIndex) {
				return protocol.Errorf(protocol.CodeNotYetAvailable, "validator is not ready")
			}
			return nil
		}))
		n.stopValidator[depotIndex] = n.StartServer(n.Network.Genesis.Depots[depotIndex].Endpoints.ValidatorAddress, httpserver.Options{
			Handler: mux, Key: n.ValidatorKeys[depotIndex], IsPeerOnly: true,
			IsPeerKey: func(key protocol.PublicKey) bool {
				return slices.Contains(cmp.Or(n.AcceptedStoreKeys.Load(), n.Network.Genesis.Depots.GetStoreKeys())[:], key)
			},
		})
	}
}

// StopValidators stops the validators of depots, which frees their addresses.
func (n *Network) StopValidators(depots protocol.DepotSet) {
	for depotIndex := range depots.All() {
		n.stopValidator[depotIndex]()
	}
}

// NewLocalLedger returns a local ledger of depot 0 on fs, which is not yet running.
func (n *Network) NewLocalLedger(fs vfs.FS, mirrorURLs ...string) *localledger.Ledger {
	db, err := ledgerdb.Open(fs, "ledger", n.Network, nil)
	testutil.RequireNoError(n.test, err)
	n.test.Cleanup(func() { _ = db.Close() }) // Fails if the test has injected disk errors.
	created, err := localledger.New(localledger.Options{
		Network: n.Network, DB: db, Key: n.StoreKeys[0], Stack: n.Stack, MirrorURLs: mirrorURLs,
		Now:           testchain.StartTime.ToTime,
		WriteEvidence: func(name string, data []byte) error { return vfs.WriteFileAtomic(fs, name, data) },
	})
	testutil.RequireNoError(n.test, err)
	return created
}

// SetFilter applies filter, which may be nil, to the feeds of depots.
func (n *Network) SetFilter(depots protocol.DepotSet, filter Filter) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for depotIndex := range depots.All() {
		n.filters[depotIndex] = filter
	}
}

// PublishBlocks sends the new blocks, with the checkpoints of validator changes only.
func (n *Network) PublishBlocks() {
	for ; n.publishedCount < len(n.Blocks); n.publishedCount++ {
		n.appendItem(httpapi.FeedItem{Block: n.Blocks[n.publishedCount]})
		if n.Results[n.publishedCount].HasChangedValidators {
			n.mutex.Lock()
			n.transitionSizes = append(n.transitionSizes, uint64(n.publishedCount+1))
			n.mutex.Unlock()
			n.appendItem(httpapi.FeedItem{Checkpoint: n.SignCheckpoint(uint64(n.publishedCount + 1))})
		}
	}
}

// Publish sends the new blocks and the checkpoint of the whole ledger, and returns its size.
func (n *Network) Publish() uint64 {
	n.PublishBlocks()
	n.appendItem(httpapi.FeedItem{Checkpoint: n.SignCheckpoint(uint64(len(n.Blocks)))})
	return uint64(len(n.Blocks))
}

// PublishTo calls Publish and waits until follower serves the checkpoint.
func (n *Network) PublishTo(follower *localledger.Ledger) uint64 {
	n.test.Helper()
	size := n.Publish()
	testutil.WaitUntil(n.test, "the head has size "+strconv.FormatUint(size, 10), func() bool { return follower.GetHead().GetSize() == size })
	return size
}

func (n *Network) appendItem(item httpapi.FeedItem) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.items = append(n.items, item)
	close(n.published)
	n.published = make(chan struct{})
}

func (n *Network) serveFeed(writer http.ResponseWriter, request *http.Request, depotIndex int) {
	fromHeight, _ := httpserver.ParseQueryUint(request, httpapi.QueryFromHeight, 0)
	n.mutex.Lock()
	n.feedCounts[depotIndex]++
	n.mutex.Unlock()
	for sentCount := 0; request.Context().Err() == nil; {
		n.mutex.Lock()
		items, transitionSizes, filter, published := n.items[sentCount:], n.transitionSizes, n.filters[depotIndex], n.published
		n.mutex.Unlock()
		sentCount += len(items)
		if len(items) == 0 {
			items = []httpapi.FeedItem{{}}
		}
		for index, item := range items { // Every feed gets the latest checkpoint.
			if item.Block != nil && item.Block.Block.Header.Height < fromHeight ||
				index < len(items)-1 && item.Checkpoint != nil && item.Checkpoint.Checkpoint.Size < fromHeight &&
					!slices.Contains(transitionSizes, item.Checkpoint.Checkpoint.Size) {
				continue
			}
			if filter != nil { // It may delay item, but not the earlier ones.
				_ = http.NewResponseController(writer).Flush()
			}
			// A failed write cancels the request, which ends the loop.
			_, _ = writer.Write(protocol.AppendFrame(nil, encodeFiltered(&item, filter)))
		}
		_ = http.NewResponseController(writer).Flush()
		select {
		case <-published:
		case <-request.Context().Done():
		case <-time.After(httpapi.FeedHeartbeatInterval):
		}
	}
}

func encodeFiltered(item *httpapi.FeedItem, filter Filter) []byte {
	encoded := protocol.Encode(item)
	if filter == nil {
		return encoded
	}
	copied, err := protocol.Decode[httpapi.FeedItem](encoded)
	if err != nil {
		panic(err)
	}
	filter(copied)
	return protocol.Encode(copied)
}

func (n *Network) acceptEntries(writer http.ResponseWriter, request *http.Request, depotIndex int) error {
	for {
		frame, err := protocol.ReadFrame(request.Body, protocol.MaxBlockSize)
		if errors.Is(err, io.EOF) {
			writer.WriteHeader(http.StatusAccepted)
			return nil
		}
		if err != nil {
			return err
		}
		entry, err := protocol.Decode[protocol.Entry](frame)
		if err != nil {
			return err
		}
		n.mutex.Lock()
		n.entries[depotIndex] = append(n.entries[depotIndex], *entry)
		n.mutex.Unlock()
	}
}

// CountSubmissions returns how often the validator of a depot has received entry.
func (n *Network) CountSubmissions(depotIndex int, entry protocol.Entry) (count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, received := range n.entries[depotIndex] {
		if received.ComputeHash() == entry.ComputeHash() {
			count++
		}
	}
	return count
}

// ListSubmissions returns the entries that the validator of a depot has received.
func (n *Network) ListSubmissions(depotIndex int) []protocol.Entry {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.entries[depotIndex])
}

// CountFeeds returns how many feed requests the validator of a depot has received.
func (n *Network) CountFeeds(depotIndex int) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.feedCounts[depotIndex]
}
