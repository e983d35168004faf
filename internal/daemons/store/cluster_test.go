package store_test

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testupload"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	// testParameterCount gives blobs of several segments.
	testParameterCount  = 150_000
	testUnitCount       = 24
	testSampleSize      = 20
	firstRoundDirectory = teststores.BlobDirectory + "/1"
)

// testCluster adds the requests of units to a cluster with scripted validators.
type testCluster struct {
	*teststores.Cluster
	t      *testing.T
	client *httpclient.Client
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
	c.client = httpclient.New(c.Stack, httpclient.Options{})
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

func (c *testCluster) buildUpload(node *teststores.Node, submitted *testUpdate) httpclient.Request {
	return testupload.BuildRequest(protocol.AuthorizeUpload(c.Ledger.Network.ID, submitted.unitKey, submitted.envelope, c.getTarget(node).Key), submitted.blob)
}

func (c *testCluster) sendUpload(node *teststores.Node, request httpclient.Request) error {
	_, err := c.client.Fetch(c.t.Context(), c.getTarget(node), request, 0)
	return err
}

func (c *testCluster) uploadUpdate(node *teststores.Node, submitted *testUpdate) {
	c.t.Helper()
	testutil.RequireNoError(c.t, c.sendUpload(node, c.buildUpload(node, submitted)))
}

// uploadFirstSegment leaves an incomplete blob at node.
func (c *testCluster) uploadFirstSegment(node *teststores.Node, submitted *testUpdate) {
	c.t.Helper()
	request := c.buildUpload(node, submitted)
	request.Body = bytes.NewReader(testupload.BuildBody(submitted.blob, 0, 1))
	testchain.RequireCode(c.t, c.sendUpload(node, request), protocol.CodeTruncated)
}

// requireRefusal requires that node refuses request without admitting it.
func (c *testCluster) requireRefusal(node *teststores.Node, request httpclient.Request) error {
	c.t.Helper()
	sender := &segmentSender{testUpdate: c.newUpdate(0, 0), cluster: c, firstIndex: -1}
	err := c.sendUpload(node, httpclient.NewSegmentRequest(c.t.Context(), request.Path, request.Header, len(sender.blob), sender))
	if err == nil || sender.firstIndex >= 0 {
		c.t.Errorf("store asked for the body of %s, with error %v", request.Path, err)
	}
	return err
}

func (c *testCluster) fetchBlob(node *teststores.Node, submitted *testUpdate, header http.Header) ([]byte, error) {
	path := httpapi.FormatBlobPath(submitted.envelope.Envelope.Round, submitted.envelope.Envelope.Unit)
	return c.client.Fetch(c.t.Context(), c.getTarget(node), httpclient.Request{Path: path, Header: header}, len(submitted.blob))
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
