package store_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	// testParameterCount gives blobs of several copy buffers, offered with Expect: 100-continue.
	testParameterCount  = 150_000
	testUnitCount       = 24
	testSampleSize      = 20
	firstRoundDirectory = teststores.BlobDirectory + "/1"
)

// testCluster adds the requests of units to a cluster with scripted validators.
type testCluster struct {
	*teststores.Cluster
	t      *testing.T
	client *transport.Client
}

// newTestCluster returns a cluster with round 1 open and no store running.
func newTestCluster(t *testing.T, options teststores.Options) *testCluster {
	changeConfig := options.ChangeConfig
	options.UnitCount, options.ChangeConfig = testUnitCount, func(config *protocol.Config) {
		config.Schema.Tensors[0].Shape, config.Parameters.SampleSize = []uint32{testParameterCount}, testSampleSize
		if changeConfig != nil {
			changeConfig(config)
		}
	}
	c := &testCluster{Cluster: teststores.NewCluster(t, options), t: t}
	c.client = c.Stack.NewClient(transport.ClientOptions{})
	t.Cleanup(c.client.Close)
	return c
}

// startDepots returns once the running stores have the ledger, and count exactly each other as live.
func (c *testCluster) startDepots(depots protocol.DepotSet) *testCluster {
	c.StartDepots(depots)
	c.publishBlocks()
	for _, node := range c.Nodes {
		if node.Daemon == nil {
			continue
		}
		pool := node.Daemon.GetPeers()
		for nodeIndex, peer := range pool.ListAllStores() {
			c.waitUntil("a store has probed "+peer.Address, func() bool { return pool.IsLive(peer) == (c.Nodes[nodeIndex].Daemon != nil) })
		}
	}
	return c
}

func (c *testCluster) getNode(depotIndex int) *teststores.Node {
	return c.ListNodes(1 << depotIndex)[0]
}

func (c *testCluster) getTarget(node *teststores.Node) transport.Target {
	return transport.NewPinnedTarget(node.Store.Address, c.StoreKeys[node.DepotIndex].GetPublicKey())
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, description, isSatisfied)
}

func (c *testCluster) publishBlocks() {
	size := c.Publish()
	for _, node := range c.Nodes {
		c.waitUntil("a store has the checkpoint", func() bool { return node.Daemon == nil || node.Daemon.GetStatus().CheckpointSize == size })
	}
}

func (c *testCluster) waitForCertificate(submitted *testUpdate) (entry protocol.Entry) {
	c.t.Helper()
	c.waitUntil("an availability certificate is submitted", func() bool {
		for _, entry = range c.ListSubmissions(0) {
			if entry.Update != nil && entry.Update.Envelope == submitted.envelope {
				return true
			}
		}
		return false
	})
	return entry
}

// commitUpdate commits the certificate that the stores submit, which the chain verifies, and
// returns its holders.
func (c *testCluster) commitUpdate(submitted *testUpdate) protocol.DepotSet {
	c.t.Helper()
	entry := c.waitForCertificate(submitted)
	testutil.RequireNoError(c.t, entry.Update.VerifySignatures(c.Ledger.Network.ID, c.Chain.GetSnapshot().StoreKeys))
	expectedNorms, err := update.ComputeSquaredNorms(&c.Chain.GetSnapshot().Config.Schema, submitted.blob)
	if err != nil || !slices.Equal(entry.Update.SquaredNorms, expectedNorms) {
		c.t.Fatalf("squared norms are %v, expected %v (error %v)", entry.Update.SquaredNorms, expectedNorms, err)
	}
	c.CommitBlobs([]teststores.Blob{{Entry: entry, Data: submitted.blob}})
	c.publishBlocks()
	return entry.Update.Attestations.Signers
}

// closeRound commits the cutoff.
func (c *testCluster) closeRound() {
	c.CloseRound()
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
func (c *testCluster) buildPatch(node *teststores.Node, submitted *testUpdate, start, end int) transport.Request {
	authorization := protocol.AuthorizeUpload(c.Ledger.Network.ID, submitted.unitKey, submitted.envelope, c.getTarget(node).Key)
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

func (c *testCluster) buildHead(node *teststores.Node, submitted *testUpdate) transport.Request {
	request := c.buildPatch(node, submitted, 0, 0)
	request.Method, request.Body = http.MethodHead, nil
	return request
}

func wasBodyRead(request transport.Request) bool {
	return request.Body.(*observedReader).wasRead.Load()
}

// sendUpload returns the offset in the response.
func (c *testCluster) sendUpload(node *teststores.Node, request transport.Request) (offset int, err error) {
	response, err := c.client.Send(c.t.Context(), c.getTarget(node), request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return strconv.Atoi(response.Header.Get(httpapi.HeaderUploadOffset))
}

func (c *testCluster) uploadRange(node *teststores.Node, submitted *testUpdate, start, end int) {
	c.t.Helper()
	offset, err := c.sendUpload(node, c.buildPatch(node, submitted, start, end))
	if err != nil || offset != end {
		c.t.Fatalf("upload offset is %d with error %v, expected %d", offset, err, end)
	}
}

func (c *testCluster) uploadUpdate(node *teststores.Node, submitted *testUpdate) {
	c.t.Helper()
	c.uploadRange(node, submitted, 0, len(submitted.blob))
}

func (c *testCluster) getUploadOffset(node *teststores.Node, submitted *testUpdate) int {
	c.t.Helper()
	offset, err := c.sendUpload(node, c.buildHead(node, submitted))
	testutil.RequireNoError(c.t, err)
	return offset
}

func (c *testCluster) fetchBlob(node *teststores.Node, submitted *testUpdate, header http.Header) ([]byte, error) {
	path := httpapi.FormatBlobPath(submitted.envelope.Envelope.Round, submitted.envelope.Envelope.Unit)
	return c.client.Fetch(c.t.Context(), c.getTarget(node), transport.Request{Path: path, Header: header}, len(submitted.blob))
}

// requireReplicas requires that one store of each of holders has the intact blob.
func (c *testCluster) requireReplicas(submitted *testUpdate, holders protocol.DepotSet) {
	c.t.Helper()
	for depotIndex := range holders.All() {
		if !slices.ContainsFunc(c.ListNodes(1<<depotIndex), func(node *teststores.Node) bool {
			return node.HasBlob(teststores.Blob{Key: submitted.getKey(), Data: submitted.blob})
		}) {
			c.t.Fatalf("depot %d attested a blob that it does not hold", depotIndex)
		}
	}
}
