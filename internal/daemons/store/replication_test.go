package store_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// offerHandler replaces the handling of offers. next is the honest handler.
type offerHandler func(writer http.ResponseWriter, request *http.Request, next http.Handler)

func (h offerHandler) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == replication.PathReplicas {
			h(writer, request, next)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

func neverAttest(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
	transport.WriteProgress(writer, &httpapi.UploadProgress{})
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

var hostileOfferHandlers = map[string]offerHandler{
	"accept and never attest": neverAttest,
	"never answer": func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body)
	},
	"read very slowly": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		transport.WriteProgress(writer, &httpapi.UploadProgress{})
		for notify.WaitForDuration(request.Context(), 50*time.Millisecond) == nil {
			if _, err := request.Body.Read(make([]byte, 1)); err != nil {
				return
			}
		}
	},
	"corrupt signature": func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		transport.WriteProgress(writer, &httpapi.UploadProgress{})
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, request)
		body := recorder.Body.Bytes()
		body[len(body)-1] ^= 1
		_, _ = writer.Write(body)
	},
	"false duplicate": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		transport.WriteProgress(writer, &httpapi.UploadProgress{})
		transport.WriteError(writer, protocol.Errorf(protocol.CodeDuplicateUpdate, "duplicate"))
	},
	"endless response": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		transport.WriteProgress(writer, &httpapi.UploadProgress{})
		_, _ = io.Copy(io.Discard, request.Body)
		for err := error(nil); err == nil; {
			_, err = writer.Write(make([]byte, 1024))
		}
	},
}

func TestHostileHoldersDoNotBlockUpdates(t *testing.T) {
	t.Parallel()
	for name, handler := range hostileOfferHandlers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, teststores.Options{})
				c.getNode(1).WrapHandler, c.getNode(2).WrapHandler = handler.wrapHandler, handler.wrapHandler
				requireHonestHolders(c.startDepots(protocol.AllDepots))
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
			c.getNode(depotIndex).WrapHandler = offerHandler(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
				envelope, _ := httpapi.ParseHeaderValue[protocol.SignedEnvelope](replication.HeaderEnvelope, request.Header.Get(replication.HeaderEnvelope))
				transport.WriteProgress(writer, &httpapi.UploadProgress{SegmentCount: math.MaxUint32})
				message := protocol.BuildAttestationMessage(c.Ledger.Network.ID, &envelope.Envelope, []uint64{1})
				transport.WriteValue(writer, transport.CacheNever,
					replication.Attestation{SquaredNorms: []uint64{1}, Signature: c.StoreKeys[depotIndex].Sign(message)})
			}).wrapHandler
		}
		requireHonestHolders(c.startDepots(protocol.AllDepots))
	})
}

func TestWriteQuorumOfThreeHedgesWhenBothReceiversStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Parameters.WriteQuorum = 3 }})
		c.getNode(1).WrapHandler, c.getNode(2).WrapHandler = offerHandler(neverAttest).wrapHandler, offerHandler(neverAttest).wrapHandler
		requireHonestHolders(c.startDepots(protocol.AllDepots))
	})
}

// buildOffer returns a request that sends all segments of blob, without waiting for a report.
func buildOffer(envelope *protocol.SignedEnvelope, blob []byte) transport.Request {
	chain := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(blob), len(blob)))
	var body []byte
	for segmentIndex := range chain.CountVerified() {
		frame := testutil.RequireValue(chain.BuildFrame(new([protocol.MaxSegmentFrameSize]byte), bytes.NewReader(blob), segmentIndex))
		body = append(binary.BigEndian.AppendUint32(body, uint32(segmentIndex)), frame...)
	}
	return transport.Request{
		Method: http.MethodPut, Path: replication.PathReplicas,
		Header: http.Header{replication.HeaderEnvelope: {httpapi.FormatHeaderValue(envelope)}, "Expect": {"100-continue"}},
		Body:   &observedReader{Reader: bytes.NewReader(body)}, ContentLength: int64(len(body)),
	}
}

// newOfferSender returns a function that sends a request to node with the key of depot 6.
func (c *testCluster) newOfferSender(node *teststores.Node) func(transport.Request) error {
	client := c.Stack.NewClient(transport.ClientOptions{Key: c.StoreKeys[6], MaxConnectionsPerHost: 256})
	c.t.Cleanup(client.Close)
	return func(request transport.Request) error {
		_, err := transport.FetchValue[replication.Attestation](c.t.Context(), client, c.getTarget(node), request, 1024)
		return err
	}
}

func TestHostileOffersDoNotBlockTheUnit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Only five depots run, so the certificate needs the attacked one.
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		submitted, sendOffer := c.newUpdate(0, 0), c.newOfferSender(c.getNode(1))
		forged := submitted.envelope
		forged.Envelope.Loss++
		testchain.RequireCode(t, sendOffer(buildOffer(&forged, submitted.blob)), protocol.CodeInvalidSignature)
		testchain.RequireCode(t, sendOffer(buildOffer(&submitted.envelope, c.newUpdate(0, 1).blob)), protocol.CodeHashMismatch)
		testchain.RequireCode(t, sendOffer(buildOffer(&submitted.envelope, submitted.blob[1:])), protocol.CodeHashMismatch)
		maxOffersPerDepot := 128 + c.Ledger.Network.Genesis.Config.Parameters.SampleSize
		for range maxOffersPerDepot {
			offer := buildOffer(&submitted.envelope, submitted.blob)
			offer.StallTimeout = time.Hour
			startStalledUpload(c, sendOffer, offer, 10)
		}
		testchain.RequireCode(t, sendOffer(buildOffer(&submitted.envelope, submitted.blob)), protocol.CodeRateLimited)

		c.uploadUpdate(c.getNode(0), submitted)
		c.requireReplicas(submitted, c.commitUpdate(submitted))
	})
}

func TestHolderBecomesEntryStoreWithoutBytes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(protocol.AllDepots)
		node, submitted := c.getNode(1), c.newUpdate(0, 0)
		sendOffer := c.newOfferSender(node)
		// Depot 6 replicates to one holder and never submits a certificate.
		testutil.RequireNoError(t, sendOffer(buildOffer(&submitted.envelope, submitted.blob)))
		offer, patch := buildOffer(&submitted.envelope, submitted.blob), c.buildPatch(node, submitted, 0, len(submitted.blob))
		testutil.RequireNoError(t, sendOffer(offer))
		if offset, err := c.sendUpload(node, patch); err != nil || offset != len(submitted.blob) {
			t.Fatalf("offset is %d with error %v, expected %d", offset, err, len(submitted.blob))
		}
		if wasBodyRead(patch) {
			t.Fatal("store asked for a blob that it holds")
		}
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

func TestUnitWithEnvelopesAtTwoSiblingsKeepsTheCommittedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{StoresPerDepot: 2}).startDepots(testchain.FirstQuorum)
		committed, other := c.newUpdate(0, 0), c.newUpdate(0, 1)
		for depotIndex := range testchain.FirstQuorum.All() {
			sendOffer := c.newOfferSender(c.RankNodes(depotIndex, teststores.Blob{Key: committed.getKey()})[1])
			testutil.RequireNoError(t, sendOffer(buildOffer(&other.envelope, other.blob)))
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
			client := c.Stack.NewClient(transport.ClientOptions{Key: test.key})
			_, err := client.Fetch(t.Context(), c.getTarget(node), transport.Request{Path: test.path}, len(submitted.blob))
			client.Close()
			testchain.RequireCode(t, err, test.expectedCode)
		}
	})
}
