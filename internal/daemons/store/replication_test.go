package store_test

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testupload"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var neverAttest = answerQueries(func(*protocol.Envelope, *replication.Report) {})

var hostileHolders = map[string]hostileHolder{
	"accept and never attest": neverAttest,
	"never answer":            func(_ *http.Request, stream io.ReadWriteCloser) { _, _ = io.Copy(io.Discard, stream) },
	"close the stream":        func(*http.Request, io.ReadWriteCloser) {},
	"read very slowly": func(request *http.Request, stream io.ReadWriteCloser) {
		for err := error(nil); err == nil; _, err = stream.Read(make([]byte, 1)) {
			_ = notify.WaitForDuration(request.Context(), 50*time.Millisecond)
		}
	},
	"corrupt signature": answerQueries(func(_ *protocol.Envelope, report *replication.Report) { report.Attestation = &protocol.Signature{1} }),
	"false duplicate":   answerQueries(func(_ *protocol.Envelope, report *replication.Report) { report.Refusal = protocol.CodeDuplicateUpdate }),
	"false progress":    answerQueries(func(_ *protocol.Envelope, report *replication.Report) { report.SegmentCount = math.MaxUint32 }),
	"endless response": func(_ *http.Request, stream io.ReadWriteCloser) {
		for err := error(nil); err == nil; {
			_, err = stream.Write(make([]byte, 1024))
		}
	},
}

func TestHostileHoldersDoNotBlockUpdates(t *testing.T) {
	t.Parallel()
	for name, handler := range hostileHolders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, teststores.Options{})
				c.getNode(1).WrapHandler, c.getNode(2).WrapHandler = handler.wrapHandler, handler.wrapHandler
				requireHonestHolders(c.startDepots(testcommittee.AllDepots))
			})
		})
	}
}

// requireHonestHolders requires that updates commit without depots 1 and 2.
func requireHonestHolders(c *testCluster) {
	c.t.Helper()
	updates := []*testUpdate{c.newUpdate(0, 0), c.newUpdate(1, 0), c.newUpdate(2, 0)}
	for _, submitted := range updates {
		c.uploadUpdate(c.getNode(0), submitted)
	}
	for _, submitted := range updates {
		holders := c.commitUpdate(submitted)
		if holders&0b110 != 0 {
			c.t.Fatalf("holders are %07b, expected neither depot 1 nor 2", holders)
		}
		c.requireReplicas(submitted, holders)
	}
}

func TestSignedWrongNormsAreIgnored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{})
		for _, depotIndex := range []int{1, 2} {
			c.getNode(depotIndex).WrapHandler = answerQueries(func(envelope *protocol.Envelope, report *replication.Report) {
				report.Attestation = new(c.StoreKeys[depotIndex].Sign(protocol.BuildAttestationMessage(c.Ledger.Network.ID, envelope, []uint64{1})))
			}).wrapHandler
		}
		requireHonestHolders(c.startDepots(testcommittee.AllDepots))
	})
}

func TestWriteQuorumOfThreeHedgesWhenBothReceiversStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Parameters.WriteQuorum = 3 }})
		c.getNode(1).WrapHandler, c.getNode(2).WrapHandler = neverAttest.wrapHandler, neverAttest.wrapHandler
		requireHonestHolders(c.startDepots(testcommittee.AllDepots))
	})
}

func TestHostileOffersDoNotBlockTheUnit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Only five depots run, so the certificate needs the attacked one.
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		submitted, sender := c.newUpdate(0, 0), c.newOfferSender(c.getNode(1))
		forged := submitted.envelope
		forged.Envelope.Loss++
		testchain.RequireCode(t, sender.sendOffer(&forged, submitted.blob), protocol.CodeInvalidSignature)
		testchain.RequireCode(t, sender.sendOffer(&submitted.envelope, c.newUpdate(0, 1).blob), protocol.CodeHashMismatch)
		testchain.RequireCode(t, sender.sendOffer(&submitted.envelope, submitted.blob[1:]), protocol.CodeSizeMismatch)
		maxOffersPerDepot := 128 + c.Ledger.Network.Genesis.Config.Parameters.SampleSize
		for range maxOffersPerDepot {
			testutil.RequireValue(sender.sendFrames(&submitted.envelope, nil, false))
		}
		testchain.RequireCode(t, sender.sendOffer(&submitted.envelope, submitted.blob), protocol.CodeRateLimited)

		c.uploadUpdate(c.getNode(0), submitted)
		c.requireReplicas(submitted, c.commitUpdate(submitted))
	})
}

func TestHolderBecomesEntryStoreWithoutBytes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node, submitted := c.getNode(1), c.newUpdate(0, 0)
		sender := c.newOfferSender(node)
		// Depot 6 replicates to one holder and never submits a certificate.
		testutil.RequireNoError(t, sender.sendOffer(&submitted.envelope, submitted.blob))
		testutil.RequireNoError(t, sender.sendOffer(&submitted.envelope, submitted.blob))
		unit := testutil.RequireValue(c.sendSegments(node, submitted, 0))
		testutil.RequireEqual(t, "first segment that the store asks for", unit.firstIndex, unit.endIndex)
		c.requireReplicas(submitted, c.commitUpdate(submitted))
	})
}

func TestSiblingReplacesFailedStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{StoresPerDepot: 2}).startDepots(testchain.FirstQuorum)
		submitted := c.newUpdate(0, 0)
		c.RankNodes(1, teststores.Blob{Key: submitted.getKey()})[0].Stop()
		c.uploadUpdate(c.getNode(0), submitted)
		c.requireReplicas(submitted, c.commitUpdate(submitted))
	})
}

func TestSiblingKeepsTheBlobsOfAFullStoreUntilItHasSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{StoresPerDepot: 2})
		submitted := c.newUpdate(0, 0)
		blob := teststores.Blob{Key: submitted.getKey(), Data: submitted.blob}
		nodes := c.RankNodes(1, blob)
		var handoverCount atomic.Int32
		nodes[0].WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.Contains(request.URL.Path, "/handovers/") {
					handoverCount.Add(1)
				}
				honest.ServeHTTP(writer, request)
			})
		}
		c.startDepots(testchain.FirstQuorum)
		nodes[0].FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: 400 << 20, TotalBytes: 1 << 40})
		time.Sleep(2 * time.Second)
		c.uploadUpdate(c.getNode(0), submitted)
		c.requireReplicas(submitted, c.commitUpdate(submitted))
		c.closeRound()
		time.Sleep(time.Minute)
		testutil.RequireEqual(t, "handover requests to the full store", handoverCount.Load(), 0)
		nodes[0].FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		time.Sleep(3 * time.Minute)
		testutil.RequireEqual(t, "replicas at the two stores", []bool{nodes[0].HasBlob(blob), nodes[1].HasBlob(blob)}, []bool{true, false})
	})
}

func TestUnitWithEnvelopesAtTwoSiblingsKeepsTheCommittedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{StoresPerDepot: 2}).startDepots(testchain.FirstQuorum)
		committed, other := c.newUpdate(0, 0), c.newUpdate(0, 1)
		for depotIndex := range testchain.FirstQuorum.All() {
			sender := c.newOfferSender(c.RankNodes(depotIndex, teststores.Blob{Key: committed.getKey()})[1])
			testutil.RequireNoError(t, sender.sendOffer(&other.envelope, other.blob))
		}
		c.uploadUpdate(c.RankNodes(0, teststores.Blob{Key: committed.getKey()})[0], committed)
		holders := c.commitUpdate(committed)
		c.requireReplicas(committed, holders)
		c.closeRound()
		for depotIndex := range holders.All() {
			actual, err := c.fetchBlob(c.RankNodes(depotIndex, teststores.Blob{Key: committed.getKey()})[1], committed, nil)
			if err != nil || !bytes.Equal(actual, committed.blob) {
				t.Fatalf("sibling in depot %d failed with %v or served another blob, expected the committed one", depotIndex, err)
			}
		}
	})
}

func TestPeerPathsRequireStoreKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		node, submitted := c.getNode(0), c.newUpdate(0, 0)
		c.uploadUpdate(node, submitted)
		path := peers.FormatBlobPath(submitted.getKey())
		for _, test := range []struct {
			key          *protocol.PrivateKey
			path         string
			expectedCode protocol.ErrorCode
		}{
			{c.StoreKeys[6], path, ""},
			{nil, path, protocol.CodeForbidden},
			{nil, "/v1/%70" + path[len("/v1/p"):], protocol.CodeForbidden},
			{nil, "/v1/unknown", protocol.CodeNotFound},
			{submitted.unitKey, path, protocol.CodeForbidden},
			{c.ValidatorKeys[0], path, protocol.CodeForbidden},
		} {
			client := httpclient.New(c.Stack, httpclient.Options{Key: test.key})
			_, err := client.Fetch(t.Context(), c.getTarget(node), httpclient.Request{Path: test.path}, len(submitted.blob))
			client.Close()
			testchain.RequireCode(t, err, test.expectedCode)
		}
	})
}

// Each incomplete blob occupies memory or disk until the round ends.
func TestStoreKeepsTheSegmentsOfOneEnvelopePerUnit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		sender, first := c.newOfferSender(c.getNode(1)), c.newUpdate(0, 0)
		report := testutil.RequireValue(sender.sendFrames(&first.envelope, testupload.BuildFrames(first.blob)[:2], false))
		testutil.RequireEqual(t, "segment count", report.SegmentCount, 2)
		second := c.newUpdate(0, 1)
		testchain.RequireCode(t, sender.sendOffer(&second.envelope, second.blob), protocol.CodeDuplicateUpdate)
		c.uploadUpdate(c.getNode(0), first)
		c.requireReplicas(first, c.commitUpdate(first))
	})
}

func TestReplicasContinueAfterTheRestartOfANeededHolder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		submitted := c.newUpdate(0, 0)
		c.uploadFirstSegment(c.getNode(0), submitted)
		c.getNode(1).Crash()
		c.startDepots(testchain.FirstQuorum).uploadUpdate(c.getNode(0), submitted)
		c.requireReplicas(submitted, c.commitUpdate(submitted))
	})
}
