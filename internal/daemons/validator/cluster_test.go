package validator

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const testTimeout = time.Minute

// runInVirtualTime runs test, in parallel with the others, in a synctest bubble.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

type testNode struct {
	config    Config
	address   string
	validator *Validator
	// stop returns the result of Run. It is nil while the node is stopped.
	stop func() error
}

func (n *testNode) openListener() net.Listener {
	return testutil.RequireValue(n.config.Stack.OpenListener(context.Background(), n.address))
}

// testCluster runs real daemons, and follows their ledger as a store does.
type testCluster struct {
	t     testing.TB
	stack transport.Stack
	nodes []*testNode
	// ledger signs entries. Its chain and log are advanced by followFeed.
	ledger  *testchain.Ledger
	history checkpoint.ValidatorHistory
	client  *httpclient.Client
}

// newTestCluster returns seven initialized, stopped nodes whose filesystems and network are in memory.
func newTestCluster(t testing.TB, unitCount int) *testCluster {
	return newTestClusterOfVersion(t, unitCount, protocol.LatestVersion)
}

func newTestClusterOfVersion(t testing.TB, unitCount int, version uint64) *testCluster {
	memory := new(memnet.Network)
	return newClusterOnStack(t, unitCount, version, transport.Stack{Listen: memory.OpenListener, Dial: memory.OpenConnection},
		func(index int) string { return fmt.Sprintf("node-%d.invalid:7400", index) })
}

// newClusterOnStack calls getAddress for the seven validators, and for seven stores that never run.
func newClusterOnStack(t testing.TB, unitCount int, version uint64, stack transport.Stack, getAddress func(index int) string) *testCluster {
	config := testchain.NewConfig(unitCount)
	config.Parameters.RoundPeriod, config.Parameters.MinBlockInterval = protocol.NewMilliseconds(time.Hour), 0
	fixture := testchain.NewFixture(testchain.Options{Version: version, UnitCount: unitCount, Config: config, Endpoints: func(depotIndex int) protocol.Endpoints {
		return protocol.Endpoints{ValidatorAddress: getAddress(depotIndex), Stores: []protocol.Store{{Name: "unused", Address: getAddress(testcommittee.DepotCount + depotIndex)}}}
	}})
	cluster := &testCluster{
		t: t, stack: stack, ledger: testchain.NewLedger(fixture), history: checkpoint.NewValidatorHistory(fixture.Network),
		client: httpclient.New(stack, httpclient.Options{Key: fixture.StoreKeys[0]}),
	}
	t.Cleanup(cluster.client.Close)
	for depotIndex, key := range fixture.ValidatorKeys {
		cluster.addNode(key, getAddress(depotIndex))
	}
	return cluster
}

func (c *testCluster) addNode(key *protocol.PrivateKey, address string) (nodeIndex int) {
	node := &testNode{address: address, config: Config{Stack: c.stack, Network: c.ledger.Network, Key: key, Directory: "/data", FS: crashfs.New()}}
	testutil.RequireNoError(c.t, Initialize(node.config.FS, node.config.Directory, key.GetPublicKey()))
	c.nodes = append(c.nodes, node)
	return len(c.nodes) - 1
}

func (c *testCluster) startNodes(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		node := c.nodes[nodeIndex]
		node.config.Listener = node.openListener()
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
	return transport.NewPinnedTarget(node.address, node.config.Key.GetPublicKey())
}

func encodeEntries(entries ...protocol.Entry) (body []byte) {
	for index := range entries {
		body = protocol.AppendFrame(body, protocol.Encode(&entries[index]))
	}
	return body
}

func (c *testCluster) postEntries(nodeIndex int, body []byte) error {
	_, err := c.client.Fetch(c.t.Context(), c.getTarget(nodeIndex),
		httpclient.Request{Method: http.MethodPost, Path: httpapi.PathEntries, Body: bytes.NewReader(body)}, 0)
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
	response, err := c.client.Send(ctx, c.getTarget(nodeIndex), httpclient.Request{Path: path})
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
