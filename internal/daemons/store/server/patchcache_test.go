package server

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// requestPatch simulates an encoder that takes 10 ms for a patch of half the size of the copy.
func requestPatch(cache *patchCache, baseIndex int, isExempt bool, encodingCount *atomic.Int32) bool {
	return nil != cache.getPatch(patchKey{base: patchBase{hash: protocol.HashValue(baseIndex)}}, netip.Prefix{}, isExempt, func() (*encodedPatch, error) {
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
			key := patchKey{base: patchBase{hash: protocol.HashValue(baseIndex)}, target: usedCopy{source: previous}}
			cache.getPatch(key, netip.Prefix{}, true, func() (*encodedPatch, error) { return newHalfSizePatch(), nil })
			for range baseIndex {
				forecast.recordRequest(key)
			}
		}
		var keys []patchKey
		state := &protocol.State{Round: protocol.Round{BaseModel: protocol.ModelHashes{Quantized: previous}}}
		for _, key := range forecast.listLikelyPatches(state, &protocol.ModelHashes{Quantized: protocol.Hash{1}}) {
			keys = append(keys, patchKey{base: key.base})
		}
		testutil.RequireEqual(t, "likely bases", len(keys), 1+baseCount-minPreparedRequestCount)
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

func TestCacheHoldsThePatchesOfARoundOfAMillionUnits(t *testing.T) {
	// One of five stores serves a fifth of the sample. The sizes bound those of the synthetic copies of the scenarios.
	const copySize, unitCount, sampledCount = 2_100_000, 1_000_000, 30_000
	var cache patchCache
	random, patchBytes := rand.New(rand.NewPCG(1, 0)), make([]byte, copySize)
	encodingCounts := map[patchKey]int{}
	for range sampledCount / 5 {
		age := 1 + int(random.ExpFloat64()*unitCount/sampledCount)
		key := patchKey{base: patchBase{hash: protocol.HashValue(age)}, target: usedCopy{variant: protocol.CopyVariant(1 + random.IntN(protocol.DitheredCopyCount))}}
		cache.getPatch(key, netip.Prefix{}, true, func() (*encodedPatch, error) {
			encodingCounts[key]++
			records := [][]byte{patchBytes[:min(copySize, int(90_000*math.Sqrt(float64(age))))]}
			return &encodedPatch{contentSize: copySize, records: records, cacheLimit: computePatchCacheLimit(copySize, unitCount, sampledCount)}, nil
		})
	}
	testutil.RequireEqual(t, "most encodings of one patch", slices.Max(slices.Collect(maps.Values(encodingCounts))), 1)
	testutil.RequireEqual(t, "limit for one sampled unit", computePatchCacheLimit(copySize, unitCount, 1), maxCachedPatchBytes)
}

func newHalfSizePatch() *encodedPatch {
	return &encodedPatch{contentSize: 100, records: [][]byte{make([]byte, 50)}, cacheLimit: computePatchCacheLimit(100, 20_000, 2_000)}
}

func TestOneAddressCannotSpendThePatchBudgetOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache patchCache
		encodingCount := 0
		requestNewPatch := func(addressIndex byte) bool {
			address := netip.PrefixFrom(netip.AddrFrom4([4]byte{127, 0, 0, addressIndex}), 32)
			return nil != cache.getPatch(patchKey{base: patchBase{hash: protocol.HashValue(encodingCount)}}, address, false, func() (*encodedPatch, error) {
				encodingCount++
				time.Sleep(10 * time.Millisecond)
				return newHalfSizePatch(), nil
			})
		}
		for requestNewPatch(0) {
		}
		testutil.RequireEqual(t, "another address gets its patch", requestNewPatch(1), true)
		for addressIndex := range byte(100) {
			for requestNewPatch(addressIndex) {
			}
		}
		if limit := publicAddressShareCount * 200 / (1 - publicAddressShareCount*publicPatchCoreShare); float64(encodingCount) > limit+1 {
			t.Errorf("100 addresses caused %d encodings, expected at most %.0f", encodingCount, limit)
		}
	})
}

func TestManyAddressesCannotSpendThePatchBudgetOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache patchCache
		requestCount := 0
		requestNewPatch := func(addressIndex byte) bool {
			requestCount++
			address := netip.PrefixFrom(netip.AddrFrom4([4]byte{127, 0, 0, addressIndex}), 32)
			return nil != cache.getPatch(patchKey{base: patchBase{hash: protocol.HashValue(requestCount)}}, address, false, func() (*encodedPatch, error) {
				time.Sleep(10 * time.Millisecond)
				return newHalfSizePatch(), nil
			})
		}
		const addressCount = 100
		testutil.RequireEqual(t, "the first request gets its patch", requestNewPatch(0), true)
		for addressIndex := range byte(addressCount) {
			for requestNewPatch(addressIndex) {
			}
		}
		knownissue.ExpectFailure(t, "several addresses can spend the budget of all anonymous patches", func() error {
			if !requestNewPatch(addressCount) {
				return errors.New("a further address gets plain frames instead of its first patch")
			}
			return nil
		})
	})
}
