// Package teststores runs real stores, with filesystems and connections in memory, behind the
// scripted validators of package testfeed. A test runs them in a testing/synctest bubble.
//
// The test plays the units and the consensus: it writes blobs to the disks of their holders,
// commits them, and commits the model certificate that the stores submit. A Cluster belongs to
// the test goroutine, and its methods end the test on failure.
package teststores

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Paths on the filesystem of a Node.
const (
	BlobDirectory    = dataDirectory + "/" + store.BlobDirectoryName
	ModelDirectory   = dataDirectory + "/" + store.ModelDirectoryName
	dataDirectory    = "data"
	initialModelPath = "initial.safetensors"
)

// Options selects the genesis of a Cluster. Zero fields have defaults.
type Options struct {
	// StoresPerDepot is 1, and UnitCount 64.
	StoresPerDepot, UnitCount int
	Retention                 protocol.Retention
	// Version is the latest protocol version.
	Version uint64
	// ChangeConfig may modify testchain.NewConfig.
	ChangeConfig func(*protocol.Config)
}

// Cluster is a network whose stores the test starts and stops.
type Cluster struct {
	*testfeed.Network
	// Nodes holds the stores in order of creation.
	Nodes []*Node
	// Model holds the files of the current model, computed without the stores.
	Model *aggregate.Files

	// Task signs the entries of the task that Model and the methods on rounds concern.
	Task *testchain.Ledger

	test      testing.TB
	startTime time.Time
	client    *httpclient.Client
	// includedBlobs belongs to the current round.
	includedBlobs []Blob
}

// Node is one store.
type Node struct {
	DepotIndex int
	Store      protocol.Store
	// The next Start uses FS, WrapFS and WrapHandler. The last two may be nil.
	FS          *crashfs.FS
	WrapFS      func(vfs.FS) vfs.FS
	WrapHandler func(http.Handler) http.Handler
	// ClockOffset is added to the wall clock of the store from the next Start.
	ClockOffset time.Duration
	// ClockStep holds a time.Duration that is added to it at once.
	ClockStep atomic.Int64
	// Daemon is nil while the store is stopped.
	Daemon *store.Store

	cluster  *Cluster
	registry *prometheus.Registry
	stop     func()
}

// NewEndpoints returns the endpoints of a depot with the stores of storeIndexes.
func NewEndpoints(depotIndex int, storeIndexes ...int) protocol.Endpoints {
	endpoints := protocol.Endpoints{ValidatorAddress: fmt.Sprintf("depot-%d.invalid:7400", depotIndex)}
	for _, storeIndex := range storeIndexes {
		endpoints.Stores = append(endpoints.Stores, protocol.Store{
			Name: fmt.Sprintf("store-%d", storeIndex), Address: fmt.Sprintf("depot-%d.invalid:%d", depotIndex, 7443+storeIndex),
		})
	}
	return endpoints
}

// NewCluster returns a cluster with round 1 open and no store running. Only the first store
// has the initial model.
func NewCluster(t testing.TB, options Options) *Cluster {
	if _, isTest := t.(*testing.T); isTest {
		synctest.Wait() // Panics outside a bubble, where a suspension of the process would expire timeouts.
	}
	unitCount := cmp.Or(options.UnitCount, 64)
	config := testchain.NewConfig(unitCount)
	config.Schema.Tensors[0].Shape = []uint32{4096}
	if options.ChangeConfig != nil {
		options.ChangeConfig(config)
	}
	model, err := aggregate.NewInitialFiles(&config.Schema, tensor.NewModel(&config.Schema).Encode())
	testutil.RequireNoError(t, err)
	storeIndexes := make([]int, max(options.StoresPerDepot, 1))
	for index := range storeIndexes {
		storeIndexes[index] = index
	}
	c := &Cluster{test: t, startTime: time.Now(), Model: model, Network: testfeed.NewNetwork(t, testchain.Options{
		UnitCount: unitCount, Config: config, Model: model.Hashes, Retention: options.Retention, Version: options.Version,
		Endpoints: func(depotIndex int) protocol.Endpoints { return NewEndpoints(depotIndex, storeIndexes...) },
	})}
	c.Task = c.SelectTask(protocol.DefaultTask)
	c.client = httpclient.New(c.Stack, httpclient.Options{})
	t.Cleanup(c.client.Close)
	for depotIndex, depot := range c.Network.Network.Genesis.Depots.All() {
		for _, entry := range depot.Endpoints.Stores {
			c.AddNode(depotIndex, entry)
		}
	}
	testutil.RequireNoError(t, vfs.WriteFileAtomic(c.Nodes[0].FS, initialModelPath, model.Model))
	c.StartValidators(testcommittee.AllDepots)
	c.CommitEntries()
	return c
}

// AddNode adds a stopped store with an empty disk. It does not change the roster.
func (c *Cluster) AddNode(depotIndex int, entry protocol.Store) *Node {
	node := &Node{DepotIndex: depotIndex, Store: entry, FS: crashfs.New(), cluster: c}
	c.Nodes = append(c.Nodes, node)
	return node
}

// ListNodes returns the stores of depots.
func (c *Cluster) ListNodes(depots protocol.DepotSet) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !depots.Contains(node.DepotIndex) })
}

// StartDepots starts the stopped stores of depots.
func (c *Cluster) StartDepots(depots protocol.DepotSet) {
	c.startNodes(slices.DeleteFunc(c.ListNodes(depots), func(node *Node) bool { return node.Daemon != nil })...)
}

// startNodes opens all listeners before the first probe, so that the scheduler does not decide which
// stores count as live. In virtual time, it returns when the stores are idle.
func (c *Cluster) startNodes(nodes ...*Node) {
	for _, node := range nodes {
		node.Daemon = node.openDaemon()
	}
	for _, node := range nodes {
		node.stop = testutil.RunUntilCleanup(c.test, node.Daemon.Run)
	}
	c.test.Cleanup(func() { c.StopDepots(testcommittee.AllDepots) }) // Runs before the sequential cleanups.
	time.Sleep(time.Nanosecond)
}

// StopDepots stops the running stores of depots.
func (c *Cluster) StopDepots(depots protocol.DepotSet) {
	var shutdowns sync.WaitGroup
	defer shutdowns.Wait()
	for _, node := range c.ListNodes(depots) {
		if node.Daemon != nil {
			shutdowns.Go(node.Stop)
		}
	}
}

// Start starts the store.
func (n *Node) Start() { n.cluster.startNodes(n) }

func (n *Node) openDaemon() *store.Store {
	c, clockOffset := n.cluster, n.ClockOffset
	listener := c.OpenListener(n.Store.Address)
	n.registry = prometheus.NewRegistry()
	config := store.Config{
		Network: c.Network.Network, Key: c.StoreKeys[n.DepotIndex], Name: n.Store.Name, Directory: dataDirectory, Listener: listener,
		FS: n.FS, Stack: c.Stack, Registerer: n.registry,
		Now: func() time.Time {
			return testchain.StartTime.ToTime().Add(time.Since(c.startTime) + clockOffset + time.Duration(n.ClockStep.Load()))
		},
		Logger: slog.New(slog.NewTextHandler(c.test.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).
			With("at_depot", n.DepotIndex, "at_store", n.Store.Name),
	}
	config.Stack.WrapHandler = n.WrapHandler
	if n.WrapFS != nil {
		config.FS = n.WrapFS(n.FS)
	}
	if _, err := n.FS.Stat(initialModelPath); err == nil {
		config.InitialModelPath = initialModelPath
	}
	daemon, err := store.New(config)
	testutil.RequireNoError(c.test, err)
	return daemon
}

// Stop shuts the store down.
func (n *Node) Stop() {
	n.stop()
	n.Daemon = nil
}

// Crash stops the store and leaves only what it had fsynced before the call.
func (n *Node) Crash() {
	synced := crashfs.Crash(n.FS)
	n.Stop()
	n.FS = synced
}

// Send sends a request to the store as an anonymous reader, and returns the response body.
func (n *Node) Send(request httpclient.Request) ([]byte, error) {
	target := transport.NewPinnedTarget(n.Store.Address, n.cluster.StoreKeys[n.DepotIndex].GetPublicKey())
	return n.cluster.client.Fetch(context.Background(), target, request, protocol.MaxModelFileSize)
}

// FetchHeader returns the header of the response to a GET of path.
func (n *Node) FetchHeader(path string) (http.Header, error) {
	target := transport.NewPinnedTarget(n.Store.Address, n.cluster.StoreKeys[n.DepotIndex].GetPublicKey())
	response, err := n.cluster.client.Send(context.Background(), target, httpclient.Request{Path: path})
	if err != nil {
		return nil, err
	}
	return response.Header, response.Body.Close()
}

// OpenBlobs returns a second handle on the blob directory of the store, which must not write packs
// while the store runs.
func (n *Node) OpenBlobs() *blobfiles.Store {
	blobs, err := blobfiles.Open(blobfiles.Options{FS: n.FS, Directory: BlobDirectory})
	testutil.RequireNoError(n.cluster.test, err)
	return blobs
}

// HasBlob reports whether the store has an intact replica of blob.
func (n *Node) HasBlob(blob Blob) bool {
	return n.OpenBlobs().ReadBlob(blob.Key, make([]byte, len(blob.Data))) == nil
}

// GetModelPath returns the path of the model file with hash on the filesystem of any store.
func GetModelPath(hash protocol.Hash) string { return ModelDirectory + "/" + hash.String() }

// CountModelFiles returns how many of the three files of model are intact on the store.
func (n *Node) CountModelFiles(model protocol.ModelHashes) (count int) {
	for _, hash := range []protocol.Hash{model.Model, model.Quantized, model.Optimizer} {
		if data, err := vfs.ReadFile(n.FS, GetModelPath(hash)); err == nil && protocol.HashBytes(data) == hash {
			count++
		}
	}
	return count
}

// GetMetric returns the sum of the counters or gauges with name. If labelValue is not empty,
// it counts only those whose first label has that value.
func (n *Node) GetMetric(name, labelValue string) (sum float64) {
	families, err := n.registry.Gather()
	testutil.RequireNoError(n.cluster.test, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name && (labelValue == "" || metric.GetLabel()[0].GetValue() == labelValue) {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}
