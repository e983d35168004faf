package store

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/internal/update"
	"github.com/ciderlane/fedledger/internal/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	// testParameterCount gives blobs of several copy buffers, offered with Expect: 100-continue.
	testParameterCount = 150_000
	testUnitCount      = 24
	testSampleSize     = 20
)

type clusterOptions struct {
	storesPerDepot int
	writeQuorum    uint8
	retention      protocol.Retention
}

// testCluster runs real stores against scripted validators, so a test decides what commits.
type testCluster struct {
	*testfeed.Network
	t            *testing.T
	initialModel []byte
	nodes        [protocol.DepotCount][]*testNode
	client       *transport.Client
}

// testNode is one store. A test may change fs and wrapHandler while it is stopped.
type testNode struct {
	peers.Peer
	fs          vfs.FS
	wrapHandler func(http.Handler) http.Handler
	store       *Store
	stop        func()
}

// newTestCluster returns a network at height 0 in which nothing runs.
func newTestCluster(t *testing.T, options clusterOptions) *testCluster {
	config := testchain.NewConfig(testSampleSize)
	config.Schema.Tensors[0].Shape = []uint32{testParameterCount}
	config.Parameters.WriteQuorum = cmp.Or(options.writeQuorum, protocol.Quorum)
	config.Parameters.RoundPeriod, config.Parameters.MinRoundDuration = 600_000, 600_000
	files, err := aggregate.NewInitialFiles(&config.Schema, tensor.NewModel(&config.Schema).Encode())
	testchain.RequireCode(t, err, "")
	c := &testCluster{t: t, initialModel: files.Model}
	c.Network = testfeed.NewNetwork(t, testchain.Options{
		UnitCount: testUnitCount, Config: config, Model: files.Hashes, Retention: options.retention,
		Endpoints: func(depotIndex int) protocol.Endpoints {
			return buildEndpoints(depotIndex, max(options.storesPerDepot, 1))
		},
	})
	for depotIndex, depot := range c.Ledger.Network.Genesis.Depots {
		for _, store := range depot.Endpoints.Stores {
			peer := peers.Peer{DepotIndex: depotIndex, Name: store.Name, Address: store.Address, Key: depot.StoreKey}
			c.nodes[depotIndex] = append(c.nodes[depotIndex], &testNode{Peer: peer, fs: vfs.NewCrashableMem()})
		}
	}
	c.client = c.Stack.NewClient(transport.ClientOptions{})
	t.Cleanup(c.client.Close)
	return c
}

func buildEndpoints(depotIndex, storeCount int) protocol.Endpoints {
	endpoints := protocol.Endpoints{ValidatorAddress: fmt.Sprintf("depot-%d.invalid:7700", depotIndex)}
	for storeIndex := range storeCount {
		endpoints.Stores = append(endpoints.Stores, protocol.Store{
			Name: fmt.Sprintf("store-%d", storeIndex), Address: fmt.Sprintf("depot-%d.invalid:%d", depotIndex, 7701+storeIndex),
		})
	}
	return endpoints
}

// startFirstRound starts the validators and the stores of depots, and opens round 1.
func (c *testCluster) startFirstRound(depots protocol.DepotSet) *testCluster {
	c.StartValidators(protocol.AllDepots)
	c.startDepots(depots)
	c.AppendNext()
	c.publishBlocks()
	return c
}

// startDepots returns once the stores of depots see each other as live.
func (c *testCluster) startDepots(depots protocol.DepotSet) {
	for depotIndex := range depots.All() {
		for _, node := range c.nodes[depotIndex] {
			c.startNode(node)
		}
	}
	// A store counts as live before its first probe, which may precede its start.
	for _, node := range c.listRunningNodes() {
		c.waitUntil("a probe succeeds", func() bool { return node.store.peers.GetLiveDepots()&depots == depots })
	}
}

func (c *testCluster) startNode(node *testNode) {
	testchain.RequireCode(c.t, vfs.WriteFileAtomic(node.fs, "/model", c.initialModel), "")
	stack := c.Stack
	stack.WrapHandler = node.wrapHandler
	store, err := New(Config{
		Network: c.Ledger.Network, Key: c.StoreKeys[node.DepotIndex], Name: node.Name, Directory: "/data",
		Listener: c.OpenListener(node.Address), InitialModelPath: "/model", FS: node.fs, Stack: stack,
	})
	testchain.RequireCode(c.t, err, "")
	node.store, node.stop = store, testfeed.RunUntilCleanup(c.t, store.Run)
}

func (c *testCluster) stopNode(node *testNode) {
	c.RemoveAddress(node.Address)
	node.stop()
	node.store = nil
}

// crashDepots stops the stores of depots and drops their unsynced writes.
func (c *testCluster) crashDepots(depots protocol.DepotSet) {
	for depotIndex := range depots.All() {
		for _, node := range c.nodes[depotIndex] {
			node.fs = vfs.Crash(node.fs.(*vfs.MemFS))
		}
	}
	for _, node := range c.listRunningNodes() {
		if depots.Contains(node.DepotIndex) {
			c.stopNode(node)
		}
	}
}

func (c *testCluster) getNode(depotIndex int) *testNode { return c.nodes[depotIndex][0] }

func (c *testCluster) listRunningNodes() []*testNode {
	return slices.DeleteFunc(slices.Concat(c.nodes[:]...), func(node *testNode) bool { return node.store == nil })
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	testfeed.WaitUntil(c.t, description, isSatisfied)
}

func (c *testCluster) publishBlocks() {
	size := c.Publish()
	for _, node := range c.listRunningNodes() {
		c.waitUntil("a store has the checkpoint", func() bool { return node.store.GetStatus().CheckpointSize == size })
	}
}

func (c *testCluster) waitForEntry(description string, isExpected func(protocol.Entry) bool) (entry protocol.Entry) {
	c.t.Helper()
	c.waitUntil(description, func() bool {
		entries := c.ListSubmissions(0)
		index := slices.IndexFunc(entries, isExpected)
		if index >= 0 {
			entry = entries[index]
		}
		return index >= 0
	})
	return entry
}

// commitUpdate commits the certificate that the stores submit, which the chain verifies, and
// returns its holders.
func (c *testCluster) commitUpdate(submitted *testUpdate) protocol.DepotSet {
	c.t.Helper()
	entry := c.waitForEntry("an availability certificate is submitted", func(entry protocol.Entry) bool {
		return entry.Update != nil && entry.Update.Envelope == submitted.envelope
	})
	testchain.RequireCode(c.t, entry.Update.VerifySignatures(c.Ledger.Network.ID, c.Chain.GetSnapshot().StoreKeys), "")
	expectedNorms, err := update.ComputeSquaredNorms(&c.Chain.GetSnapshot().Config.Schema, submitted.blob)
	if err != nil || !slices.Equal(entry.Update.SquaredNorms, expectedNorms) {
		c.t.Fatalf("squared norms are %v, expected %v (error %v)", entry.Update.SquaredNorms, expectedNorms, err)
	}
	c.AppendNext(entry)
	c.publishBlocks()
	return entry.Update.Attestations.Signers
}

// closeRound commits the cutoff.
func (c *testCluster) closeRound() {
	c.AppendCutoff()
	c.publishBlocks()
}

type testUpdate struct {
	unitKey  *protocol.PrivateKey
	envelope protocol.SignedEnvelope
	blob     []byte
}

func (u *testUpdate) getKey() blobfiles.Key { return blobfiles.NewEnvelopeKey(&u.envelope.Envelope) }

// newUpdate returns an in-bound update of a sampled unit, with content that seed determines.
func (c *testCluster) newUpdate(sampleIndex int, seed byte) *testUpdate {
	snapshot := c.Chain.GetSnapshot()
	return c.signUpdate(c.ListSampledKeys()[sampleIndex], &snapshot.State.Round, seed)
}

func (c *testCluster) signUpdate(unitKey *protocol.PrivateKey, round *protocol.Round, seed byte) *testUpdate {
	blob := make([]byte, c.Ledger.Network.Genesis.Config.Schema.GetBlobSize())
	_, _ = rand.NewChaCha8(protocol.HashValue([]any{unitKey.GetPublicKey(), seed})).Read(blob)
	for chunk := range slices.Chunk(blob, protocol.ChunkSize) {
		chunk[0], chunk[1] = 1, 0
	}
	return &testUpdate{unitKey: unitKey, blob: blob, envelope: protocol.SignEnvelope(c.Ledger.Network.ID, unitKey, protocol.Envelope{
		Round: round.Number, Unit: unitKey.GetPublicKey(), BaseModel: round.BaseModel.Model, Blob: protocol.HashBytes(blob),
	})}
}

// observedReader records whether the store asked for a body.
type observedReader struct {
	io.Reader
	wasRead atomic.Bool
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	r.wasRead.Store(true)
	return r.Reader.Read(buffer)
}

// buildPatch returns the request that uploads the bytes of submitted from start to end.
func (c *testCluster) buildPatch(node *testNode, submitted *testUpdate, start, end int) transport.Request {
	authorization := protocol.AuthorizeUpload(c.Ledger.Network.ID, submitted.unitKey, submitted.envelope, node.Key)
	return transport.Request{
		Method: http.MethodPatch, Path: httpapi.FormatUploadPath(&submitted.envelope.Envelope),
		Header: http.Header{
			httpapi.HeaderAuthorization: {httpapi.FormatAuthorization(&authorization)},
			httpapi.HeaderTusResumable:  {httpapi.TusVersion},
			httpapi.HeaderUploadOffset:  {strconv.Itoa(start)},
			"Content-Type":              {httpapi.ContentTypeUpload},
			"Expect":                    {"100-continue"},
		},
		Body: &observedReader{Reader: bytes.NewReader(submitted.blob[start:end])}, ContentLength: int64(end - start),
	}
}

func wasBodyRead(request transport.Request) bool {
	return request.Body.(*observedReader).wasRead.Load()
}

// sendUpload returns the offset in the response.
func (c *testCluster) sendUpload(node *testNode, request transport.Request) (offset int, err error) {
	response, err := c.client.Send(c.t.Context(), node.GetTarget(), request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return strconv.Atoi(response.Header.Get(httpapi.HeaderUploadOffset))
}

// sendWithRetries repeats a request that the store refuses as overloaded, as a unit does. A
// store does so for a moment after a probe has failed.
func (c *testCluster) sendWithRetries(node *testNode, buildRequest func() transport.Request) (offset int, err error) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		offset, err = c.sendUpload(node, buildRequest())
		if protocol.GetErrorCode(err) != protocol.CodeOverloaded || time.Now().After(deadline) {
			return offset, err
		}
	}
}

func (c *testCluster) uploadRange(node *testNode, submitted *testUpdate, start, end int) {
	c.t.Helper()
	offset, err := c.sendWithRetries(node, func() transport.Request { return c.buildPatch(node, submitted, start, end) })
	if err != nil || offset != end {
		c.t.Fatalf("upload offset is %d with error %v, expected %d", offset, err, end)
	}
}

func (c *testCluster) uploadUpdate(node *testNode, submitted *testUpdate) {
	c.t.Helper()
	c.uploadRange(node, submitted, 0, len(submitted.blob))
}

func (c *testCluster) getUploadOffset(node *testNode, submitted *testUpdate) int {
	c.t.Helper()
	offset, err := c.sendWithRetries(node, func() transport.Request {
		request := c.buildPatch(node, submitted, 0, 0)
		request.Method, request.Body = http.MethodHead, nil
		return request
	})
	testchain.RequireCode(c.t, err, "")
	return offset
}

func (c *testCluster) fetchBlob(node *testNode, submitted *testUpdate, header http.Header) ([]byte, error) {
	path := httpapi.FormatBlobPath(submitted.envelope.Envelope.Round, submitted.envelope.Envelope.Unit)
	return c.client.Fetch(c.t.Context(), node.GetTarget(), transport.Request{Path: path, Header: header}, len(submitted.blob))
}

// requireReplicas requires that one store of each of holders has the intact blob.
func (c *testCluster) requireReplicas(submitted *testUpdate, holders protocol.DepotSet) {
	c.t.Helper()
	for depotIndex := range holders.All() {
		if !slices.ContainsFunc(c.nodes[depotIndex], func(node *testNode) bool {
			blobs, err := blobfiles.Open(blobfiles.Options{FS: node.fs, Directory: "/data/" + BlobDirectoryName})
			return err == nil && blobs.ReadBlob(submitted.getKey(), make([]byte, len(submitted.blob))) == nil
		}) {
			c.t.Fatalf("depot %d attested a blob that it does not hold", depotIndex)
		}
	}
}
