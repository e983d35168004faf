package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// requestPatch simulates an encoder that takes 10 ms for a patch of half the size of the copy.
func requestPatch(cache *patchCache, baseIndex int, isExempt bool, encodingCount *atomic.Int32) bool {
	return nil != cache.getPatch(patchKey{base: protocol.HashValue(baseIndex)}, isExempt, func() (*encodedPatch, error) {
		encodingCount.Add(1)
		time.Sleep(10 * time.Millisecond)
		return newHalfSizePatch(), nil
	})
}

func TestEachPatchIsEncodedOnceInBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache patchCache
		var encodingCount atomic.Int32
		for baseIndex := range 100 {
			var requests sync.WaitGroup
			for range 20 {
				requests.Go(func() { requestPatch(&cache, baseIndex, true, &encodingCount) })
			}
			requests.Wait()
		}
		testutil.RequireEqual(t, "encodings", encodingCount.Load(), 100)
		testutil.RequireEqual(t, "cached bytes", cache.cachedBytes, cachedCopyCount*100)
	})
}

func TestAnonymousReadersGetATenthOfACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache patchCache
		var encodingCount atomic.Int32
		for baseIndex, startTime := 0, time.Now(); requestPatch(&cache, baseIndex, false, &encodingCount) || time.Since(startTime) < 10*time.Second; baseIndex++ {
			time.Sleep(time.Millisecond)
		}
		if count := encodingCount.Load(); count < 298 || count > 302 {
			t.Errorf("10 s of anonymous requests caused %d encodings, expected 200 for the burst and 100 for the share", count)
		}
		testutil.RequireEqual(t, "a sampled unit gets its patch", requestPatch(&cache, -1, true, &encodingCount), true)
		testutil.RequireEqual(t, "an anonymous reader gets a cached patch", requestPatch(&cache, -1, false, &encodingCount), true)
	})
}

func TestMostRequestedPatchesArePreparedWithinTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache patchCache
		var forecast patchForecast
		var encodingCount atomic.Int32
		const baseCount = 200
		previous := protocol.HashValue(baseCount)
		for baseIndex := range baseCount {
			key := patchKey{base: protocol.HashValue(baseIndex), target: usedCopy{source: previous}}
			cache.getPatch(key, true, func() (*encodedPatch, error) { return newHalfSizePatch(), nil })
			for range baseIndex {
				forecast.recordRequest(key)
			}
		}
		var keys []patchKey
		state := &protocol.State{Round: protocol.Round{BaseModel: protocol.ModelHashes{Quantized: previous}}}
		for _, key := range forecast.listLikelyPatches(state, &protocol.ModelHashes{Quantized: protocol.Hash{1}}) {
			keys = append(keys, patchKey{base: key.base})
		}
		testutil.RequireEqual(t, "likely bases", len(keys), maxPreparedPatches)
		cache.retainTargets([]protocol.Hash{{}})
		testutil.RequireEqual(t, "cached bytes of the previous target", cache.cachedBytes, 0)
		cache.preparePatches(keys, func() bool { return false }, func(patchKey) (*encodedPatch, error) {
			time.Sleep(10 * time.Millisecond)
			return newHalfSizePatch(), nil
		})
		for age := range 2 * (cachedCopyCount - maxPreparationWorkers) {
			requestPatch(&cache, baseCount-age, true, &encodingCount)
		}
		testutil.RequireEqual(t, "encodings for the most requested bases", encodingCount.Load(), 0)
	})
}

func newHalfSizePatch() *encodedPatch {
	return &encodedPatch{contentSize: 100, records: [][]byte{make([]byte, 50)}}
}
