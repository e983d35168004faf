package server

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/stalledreaders"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Bodies outside their cache share 128 MiB, and those inside it count only toward the cache.
func TestStalledDownloadsHoldBoundedMemory(t *testing.T) {
	const bodySize, uncachedCount, cachedPatchCount = 16 << 20, 8, 12
	body := make([]byte, bodySize)
	synctest.Test(t, func(t *testing.T) {
		var patches patchCache
		models := openModels(t.TempDir(), 0)
		actual := stalledreaders.CountHeldResponses(t, 40, func(writer http.ResponseWriter, request *http.Request, hash protocol.Hash) error {
			demand := newFreeDemand(patchKey{base: patchBase{hash: hash}})
			return patches.writePatch(writer, request, hash, patches.getPatch(demand, models, func() (*encodedPatch, error) {
				return &encodedPatch{body: patch.JoinRecords(bodySize, [][]byte{body}), cacheLimit: cachedPatchCount * bodySize}, nil
			}))
		})
		testutil.RequireEqual(t, "cached bytes in memory", patches.memoryBytes.Load() <= maxPatchMemoryBytes, true)
		testutil.RequireEqual(t, "held patches", actual, cachedPatchCount+uncachedCount)
	})
}

func TestUnfinishedRequestBodiesHoldBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual := stalledreaders.CountHeldResponses(t, 40, func(_ http.ResponseWriter, request *http.Request, _ protocol.Hash) error {
			request.Body = io.NopCloser(bytes.NewReader(make([]byte, 8<<20)))
			body, release := httpserver.TrackRequestBody(request)
			defer release()
			testutil.RequireValue(body.Read(make([]byte, 8<<20)))
			<-request.Context().Done()
			return nil
		})
		testutil.RequireEqual(t, "held bodies of 8 MiB, which count twice", actual, 8)
	})
}

func TestProposalsAreDecodedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var decoder proposalDecoder
		request := httptest.NewRequest(http.MethodPost, "/", nil)
		_, release, _ := decoder.decodeProposal(request, nil)
		var hasDecoded atomic.Bool
		go func() {
			_, release, _ := decoder.decodeProposal(request, nil)
			hasDecoded.Store(true)
			release()
		}()
		synctest.Wait()
		testutil.RequireEqual(t, "second proposal is decoded beside the first", hasDecoded.Load(), false)
		release()
		synctest.Wait()
		testutil.RequireEqual(t, "second proposal is decoded after the first", hasDecoded.Load(), true)
	})
}
