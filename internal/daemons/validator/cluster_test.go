package validator

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const testTimeout = time.Minute

// sharedPort keeps a loopback port reserved across the restarts of a validator.
type sharedPort struct {
	listener net.Listener
	mutex    sync.Mutex
	current  *portListener
}

// portListener is the listener of one run. Connections that arrive without one are closed.
type portListener struct {
	net.Listener
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func newSharedPort(t testing.TB) *sharedPort {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	port := &sharedPort{listener: listener}
	_ = port.openListener().Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			port.mutex.Lock()
			current := port.current
			port.mutex.Unlock()
			select {
			case current.connections <- connection:
			case <-current.ctx.Done():
				_ = connection.Close()
			}
		}
	}()
	return port
}

func (p *sharedPort) getAddress() string { return p.listener.Addr().String() }

func (p *sharedPort) openListener() net.Listener {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = &portListener{Listener: p.listener, connections: make(chan net.Conn)}
	p.current.ctx, p.current.cancel = context.WithCancel(context.Background())
	return p.current
}

func (l *portListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *portListener) Close() error {
	l.cancel()
	return nil
}

type testNode struct {
	config    Config
	port      *sharedPort
	validator *Validator
	// stop returns the result of Run. It is nil while the node is stopped.
	stop func() error
}

// testCluster runs real daemons, and follows their ledger as a store does.
type testCluster struct {
	t     testing.TB
	nodes []*testNode
	// ledger signs entries. Its chain and log are advanced by followFeed.
	ledger  *testchain.Ledger
	history checkpoint.ValidatorHistory
	client  *transport.Client
}

// newTestCluster returns seven initialized, stopped nodes on in-memory filesystems.
func newTestCluster(t testing.TB, unitCount int) *testCluster {
	return newTestClusterOfVersion(t, unitCount, protocol.LatestVersion)
}

func newTestClusterOfVersion(t testing.TB, unitCount int, version uint64) *testCluster {
	config := testchain.NewConfig(unitCount)
	config.Parameters.RoundPeriod, config.Parameters.MinBlockInterval = protocol.NewMilliseconds(time.Hour), 0
	var ports []*sharedPort
	fixture := testchain.NewFixture(testchain.Options{Version: version, UnitCount: unitCount, Config: config, Endpoints: func(int) protocol.Endpoints {
		port := newSharedPort(t)
		ports = append(ports, port)
		return protocol.Endpoints{ValidatorAddress: port.getAddress(), Stores: []protocol.Store{{Name: "unused", Address: newSharedPort(t).getAddress()}}}
	}})
	cluster := &testCluster{
		t: t, ledger: testchain.NewLedger(fixture), history: checkpoint.NewValidatorHistory(fixture.Network),
		client: transport.Stack{}.NewClient(transport.ClientOptions{Key: fixture.StoreKeys[0]}),
	}
	t.Cleanup(cluster.client.Close)
	for depotIndex, key := range fixture.ValidatorKeys {
		cluster.addNode(key, ports[depotIndex])
	}
	return cluster
}

func (c *testCluster) addNode(key *protocol.PrivateKey, port *sharedPort) (nodeIndex int) {
	node := &testNode{port: port, config: Config{Network: c.ledger.Network, Key: key, Directory: "/data", FS: vfs.NewCrashableMem()}}
	testutil.RequireNoError(c.t, Initialize(node.config.FS, node.config.Directory, key.GetPublicKey()))
	c.nodes = append(c.nodes, node)
	return len(c.nodes) - 1
}

func (c *testCluster) startNodes(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		node := c.nodes[nodeIndex]
		node.config.Listener = node.port.openListener()
		validator, err := New(node.config)
		testutil.RequireNoError(c.t, err)
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		go func() { result <- validator.Run(ctx) }()
		stop := sync.OnceValue(func() error {
			cancel()
			return <-result
		})
		node.validator, node.stop = validator, stop
		c.t.Cleanup(func() { _ = stop() })
	}
}

func (c *testCluster) stopNodes(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		testutil.RequireNoError(c.t, c.nodes[nodeIndex].stop())
		c.nodes[nodeIndex].stop = nil
	}
}

func (c *testCluster) waitForStatus(nodeIndex int, description string, condition func(Status) bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, fmt.Sprintf("node %d %s", nodeIndex, description), func() bool { return condition(c.nodes[nodeIndex].validator.GetStatus()) })
}

func (c *testCluster) getTarget(nodeIndex int) transport.Target {
	node := c.nodes[nodeIndex]
	return transport.NewPinnedTarget(node.port.getAddress(), node.config.Key.GetPublicKey())
}

func encodeEntries(entries ...protocol.Entry) (body []byte) {
	for index := range entries {
		body = protocol.AppendFrame(body, protocol.Encode(&entries[index]))
	}
	return body
}

func (c *testCluster) postEntries(nodeIndex int, body []byte) error {
	_, err := c.client.Fetch(c.t.Context(), c.getTarget(nodeIndex),
		transport.Request{Method: http.MethodPost, Path: httpapi.PathEntries, Body: bytes.NewReader(body)}, 0)
	return err
}

// followFeed verifies blocks and checkpoints from a node until isDone accepts a checkpoint
// that covers all received blocks. onBlock may be nil.
func (c *testCluster) followFeed(nodeIndex int, onBlock func(*chain.Result), isDone func(*chain.Snapshot) bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	ledger := c.ledger
	path := fmt.Sprintf("%s?%s=%d", httpapi.PathFeed, httpapi.QueryFromHeight, ledger.Log.GetCheckpoint().Size)
	response, err := c.client.Send(ctx, c.getTarget(nodeIndex), transport.Request{Path: path})
	testutil.RequireNoError(c.t, err)
	defer response.Body.Close()
	for {
		frame, err := protocol.ReadFrame(response.Body, protocol.MaxBlockSize)
		testutil.RequireNoError(c.t, err)
		item, err := protocol.Decode[httpapi.FeedItem](frame)
		testutil.RequireNoError(c.t, err)
		if item.Block != nil {
			c.applyBlock(item.Block, onBlock)
		}
		if item.Checkpoint != nil && c.verifyCheckpoint(item.Checkpoint) && isDone(ledger.Chain.GetSnapshot()) {
			return
		}
	}
}

func (c *testCluster) applyBlock(committed *protocol.CommittedBlock, onBlock func(*chain.Result)) {
	result, err := c.ledger.Chain.VerifyCommitted(committed, chain.TrustEntrySignatures)
	testutil.RequireNoError(c.t, err)
	c.ledger.Chain.Commit(result)
	c.ledger.Log.Append(result.Snapshot.BlockHash)
	if result.HasChangedValidators {
		c.history = append(c.history, result.Snapshot.Validators)
	}
	if onBlock != nil {
		onBlock(result)
	}
}

// verifyCheckpoint reports whether signed covers all received blocks.
func (c *testCluster) verifyCheckpoint(signed *protocol.SignedCheckpoint) bool {
	testutil.RequireNoError(c.t, c.history.VerifyCheckpoint(c.ledger.Network.ID, signed))
	expectedRoot, err := checkpoint.ComputeRoot(signed.Checkpoint.Size, &c.ledger.Log)
	testutil.RequireNoError(c.t, err)
	if signed.Checkpoint.Root != expectedRoot {
		c.t.Fatalf("checkpoint of size %d has root %s, expected %s", signed.Checkpoint.Size, signed.Checkpoint.Root, expectedRoot)
	}
	return signed.Checkpoint.Size == c.ledger.Chain.GetSnapshot().Header.Height+1
}

func (c *testCluster) waitForOpenRound(nodeIndex int) {
	c.t.Helper()
	c.followFeed(nodeIndex, nil, func(snapshot *chain.Snapshot) bool { return snapshot.State.Round.Phase == protocol.PhaseOpen })
}

// commitEntry submits entry to one node only, and waits for its checkpoint.
func (c *testCluster) commitEntry(nodeIndex int, entry protocol.Entry) {
	c.t.Helper()
	height := c.ledger.Chain.GetSnapshot().Header.Height
	c.waitForStatus(nodeIndex, "has caught up", func(status Status) bool { return status.Height >= height })
	testutil.RequireNoError(c.t, c.postEntries(nodeIndex, encodeEntries(entry)))
	isCommitted := false
	c.followFeed(nodeIndex, func(result *chain.Result) {
		for _, committed := range result.Block.Entries {
			isCommitted = isCommitted || committed.ComputeHash() == entry.ComputeHash()
		}
	}, func(*chain.Snapshot) bool { return isCommitted })
}

// commitUpdates commits the next count updates of the round, one per block.
func (c *testCluster) commitUpdates(nodeIndex, count int) {
	c.t.Helper()
	committedCount := int(c.ledger.Chain.GetSnapshot().Header.UpdateCount)
	for _, entry := range c.ledger.CertifyUpdates(committedCount + count)[committedCount:] {
		c.commitEntry(nodeIndex, entry)
	}
}
