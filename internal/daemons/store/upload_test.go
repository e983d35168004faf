package store_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testupload"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestInvalidUploadsAreRefusedBeforeTheBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node, oldUpdate, revokedKey := c.getNode(0), c.newUpdate(0, 0), c.UnitKeys[0]
		c.AppendNext(c.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{revokedKey.GetPublicKey()}}}))
		c.closeRound()
		round, sampledKeys := c.Chain.GetSnapshot().State.Round, c.ListSampledKeys()
		unsampledKey := c.UnitKeys[slices.IndexFunc(c.UnitKeys, func(key *protocol.PrivateKey) bool {
			return key != revokedKey && !slices.Contains(sampledKeys, key)
		})]
		valid, stored, committed := c.newUpdate(0, 0), c.newUpdate(1, 0), c.newUpdate(2, 0)
		c.uploadUpdate(node, stored)
		c.AppendNext(c.CertifyEnvelope(committed.envelope, []uint64{1}, testchain.FirstQuorum))
		c.publishBlocks()
		forged, oversized := *valid, *valid
		forged.envelope.Signature[0] ^= 1
		oversized.blob = append(slices.Clone(valid.blob), 0)

		buildRequest := func(submitted *testUpdate) httpclient.Request { return c.buildUpload(node, submitted) }
		buildWithHeader := func(name, value string) httpclient.Request {
			request := buildRequest(valid)
			request.Header.Set(name, value)
			return request
		}
		otherPath := buildRequest(valid)
		otherPath.Path = httpapi.FormatUploadPath(&stored.envelope.Envelope)
		for _, test := range []struct {
			name           string
			request        httpclient.Request
			expectedCode   protocol.ErrorCode
			expectedStatus int
		}{
			{"forged envelope", buildRequest(&forged), protocol.CodeInvalidSignature, 403},
			{"bound to another depot", c.buildUpload(c.getNode(1), valid), protocol.CodeInvalidSignature, 403},
			{"unknown unit", buildRequest(c.signUpdate(testchain.DeriveKey("unenrolled", 0), &round, 0)), protocol.CodeUnknownUnit, 403},
			{"revoked unit", buildRequest(c.signUpdate(revokedKey, &round, 0)), protocol.CodeRevokedUnit, 403},
			{"unsampled unit", buildRequest(c.signUpdate(unsampledKey, &round, 0)), protocol.CodeNotSampled, 403},
			{"replayed envelope", buildRequest(oldUpdate), protocol.CodeRoundClosed, 409},
			{"future round", buildRequest(c.signUpdate(sampledKeys[0], &protocol.Round{Number: round.Number + 1}, 0)), protocol.CodeRoundNotOpen, 503},
			{"false base model", buildRequest(c.signUpdate(sampledKeys[0], &protocol.Round{Number: round.Number}, 0)), protocol.CodeUnknownBaseModel, 409},
			{"second update after a stored one", buildRequest(c.newUpdate(1, 1)), protocol.CodeDuplicateUpdate, 409},
			{"second update after a committed one", buildRequest(c.newUpdate(2, 1)), protocol.CodeDuplicateUpdate, 409},
			{"oversized", buildRequest(&oversized), protocol.CodeSizeMismatch, 400},
			{"negative upload length", buildWithHeader(httpapi.HeaderUploadLength, "-1"), protocol.CodeMalformed, 400},
			{"short upload length", buildWithHeader(httpapi.HeaderUploadLength, "100"), protocol.CodeSizeMismatch, 400},
			{"no authorization", buildWithHeader(httpapi.HeaderAuthorization, ""), protocol.CodeMalformed, 400},
			{"path of another envelope", otherPath, protocol.CodeMalformed, 400},
		} {
			err := c.requireRefusal(node, test.request)
			response, isResponse := errors.AsType[*httpclient.ResponseError](err)
			if !isResponse || protocol.GetErrorCode(err) != test.expectedCode || response.Status != test.expectedStatus {
				t.Errorf("%s: error is %v, expected code %s and status %d", test.name, err, test.expectedCode, test.expectedStatus)
			}
		}
		c.uploadUpdate(node, valid)
		c.commitUpdate(valid)
	})
}

func TestWrongContentIsDiscardedAndLimited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node, valid := c.getNode(0), c.newUpdate(0, 0)
		corrupt := *valid
		corrupt.blob = c.newUpdate(0, 1).blob
		testchain.RequireCode(t, c.sendUpload(node, c.buildUpload(node, &corrupt)), protocol.CodeHashMismatch)
		for range 4 * protocol.CountSegments(len(valid.blob)) {
			testchain.RequireCode(t, c.sendUpload(c.getNode(1), c.buildUpload(c.getNode(1), &corrupt)), protocol.CodeHashMismatch)
		}
		testchain.RequireCode(t, c.requireRefusal(c.getNode(1), c.buildUpload(c.getNode(1), valid)), protocol.CodeRateLimited)
		c.uploadUpdate(node, valid)
		c.requireReplicas(valid, c.commitUpdate(valid))
	})
}

// startStalledUpload sends segmentCount segments and a part of the next, and then blocks. The result
// arrives once the store ends the request.
func (c *testCluster) startStalledUpload(node *teststores.Node, submitted *testUpdate, segmentCount int) <-chan error {
	reader, writer := io.Pipe()
	c.t.Cleanup(func() { _ = writer.Close() })
	request, result := c.buildUpload(node, submitted), make(chan error, 1)
	request.Body = io.MultiReader(io.LimitReader(request.Body, int64(len(testupload.BuildBody(submitted.blob, 0, segmentCount))+10)), reader)
	go func() { result <- c.sendUpload(node, request) }()
	time.Sleep(time.Second)
	return result
}

func TestRetryDisplacesAndResumesStalledUpload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node, submitted := c.getNode(0), c.newUpdate(0, 0)
		stalledResult := c.startStalledUpload(node, submitted, 3)
		startTime := time.Now()
		unit := testutil.RequireValue(c.sendSegments(node, submitted, 0))
		if delay := time.Since(startTime); delay > time.Second {
			t.Fatalf("retry waited %s of virtual time for the stalled request, expected at most 1s", delay)
		}
		testutil.RequireEqual(t, "first segment", unit.firstIndex, 3)
		testchain.RequireCode(t, <-stalledResult, protocol.CodeTruncated)
		c.requireReplicas(submitted, c.commitUpdate(submitted))
	})
}

func TestCutoffEndsUploadsAndDeletesUncommittedBlobs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node, committed := c.getNode(0), c.newUpdate(0, 0)
		c.uploadUpdate(node, committed)
		c.commitUpdate(committed)
		c.uploadUpdate(node, c.newUpdate(1, 0))
		c.uploadFirstSegment(node, c.newUpdate(2, 0))
		stalledResult := c.startStalledUpload(node, c.newUpdate(3, 0), 2)
		c.closeRound()
		testchain.RequireCode(t, <-stalledResult, protocol.CodeRoundClosed)
		c.waitUntil("only the committed blob remains", func() bool {
			keys, _ := node.OpenBlobs().ListBlobs(1)
			return len(keys) == 1 && keys[0] == committed.getKey()
		})
	})
}

func TestStoreWithoutQuorumRefusesUploads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(0b0001111)
		node, submitted := c.getNode(0), c.newUpdate(0, 0)
		err := c.requireRefusal(node, c.buildUpload(node, c.newUpdate(1, 0)))
		testchain.RequireCode(t, err, protocol.CodeOverloaded)
		c.startDepots(0b1000000)
		c.uploadUpdate(node, submitted)
		if holders := c.commitUpdate(submitted); holders != 0b1001111 {
			t.Fatalf("holders are %07b, expected the five live depots", holders)
		}
	})
}

func TestBurstAtOneStoreIsSavedAndPublished(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1}}).startDepots(testcommittee.AllDepots)
		node, updates := c.getNode(3), make([]*testUpdate, testSampleSize)
		var uploads sync.WaitGroup
		for index := range updates {
			updates[index] = c.newUpdate(index, 0)
			uploads.Go(func() {
				if err := c.sendUpload(node, c.buildUpload(node, updates[index])); err != nil {
					t.Errorf("upload %d: %v", index, err)
				}
			})
		}
		uploads.Wait()
		for _, submitted := range updates {
			c.requireReplicas(submitted, c.commitUpdate(submitted))
		}
		_, err := c.fetchBlob(node, updates[0], nil)
		testchain.RequireCode(t, err, protocol.CodeNotYetAvailable)

		c.closeRound()
		for _, node := range c.Nodes { // Two of them relay.
			blob, err := c.fetchBlob(node, updates[0], http.Header{"Range": {"bytes=1000-"}})
			if err != nil || !bytes.Equal(blob, updates[0].blob[1000:]) {
				t.Fatalf("depot %d returned %d bytes with error %v, expected the range of the blob", node.DepotIndex, len(blob), err)
			}
		}
		c.CommitEntries(c.WaitForCertificate())
		c.closeRound() // A void round expires nothing.
		_, err = c.fetchBlob(node, updates[0], nil)
		testchain.RequireCode(t, err, "")
		for index := range testSampleSize {
			submitted := c.newUpdate(index, 1)
			c.uploadUpdate(node, submitted)
			c.commitUpdate(submitted)
		}
		c.closeRound()
		c.CommitEntries(c.WaitForCertificate())
		c.publishBlocks()
		_, err = c.fetchBlob(node, updates[0], nil)
		testchain.RequireCode(t, err, protocol.CodeExpired)
	})
}
