package server

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// demandCount gives each demand a higher rank than all earlier ones, so that its patch is cached.
var demandCount atomic.Uint64

func newFreeDemand(key patchKey) patchDemand {
	return patchDemand{key: key, freeCount: math.MaxInt, rank: demandCount.Add(1)}
}

func openModels(directory string, reserveBytes uint64) *modelfiles.Store {
	return testutil.RequireValue(modelfiles.Open(vfs.Default, directory, reserveBytes, slog.New(slog.DiscardHandler)))
}

// requestPatch simulates an encoder that takes 10 ms for a patch of half the size of the copy.
func requestPatch(cache *patchCache, baseIndex int, isExempt bool, encodingCount *atomic.Int32) bool {
	demand := newFreeDemand(patchKey{base: patchBase{hash: protocol.HashValue(baseIndex)}})
	if !isExempt {
		demand.freeCount = 0
	}
	return nil != cache.getPatch(demand, nil, func() (*encodedPatch, error) {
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
		testutil.RequireEqual(t, "cached bytes", cache.memoryBytes.Load(), cachedCopyCount*100)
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

func TestAnonymousRequestsForRecentBasesGetATenthOfACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const openRound, recentCount, encodingDuration = 1000, recentAgeFactor * referenceCopyAge, 200 * time.Millisecond
		var cache patchCache
		index, model := newDitheredIndex(openRound)
		// requestRecentPatches returns the number of encodings for every recent base and every variant.
		requestRecentPatches := func(isSigned bool) (encodingCount int) {
			for age := range uint64(recentCount) {
				for _, hash := range model.Dithered {
					target, _ := index.findCopy(hash)
					key := patchKey{patchBase{protocol.HashValue(age), target.variant}, target}
					cache.getPatch(index.assessDemand(key, openRound-1-age, isSigned), nil, func() (*encodedPatch, error) {
						encodingCount++
						time.Sleep(encodingDuration)
						return &encodedPatch{body: patch.JoinRecords(1, [][]byte{{0}}), cacheLimit: maxPatchMemoryBytes}, nil
					})
				}
			}
			return encodingCount
		}
		anonymousCount := requestRecentPatches(false)
		limit := 1 + float64(publicPatchBurst/encodingDuration)/(1-publicPatchCoreShare)
		if anonymousCount == 0 || float64(anonymousCount) > limit {
			t.Errorf("one address caused %d encodings, expected 1 to %.0f", anonymousCount, limit)
		}
		testutil.RequireEqual(t, "encodings for sampled units", requestRecentPatches(true),
			recentCount*protocol.DitheredCopyCount-anonymousCount)
	})
}

func TestEncodersOfLargeCopiesShareALimitInBytes(t *testing.T) {
	for copySize, expected := range map[int64]int{2 << 20: maxPatchWorkers, 205 << 20: 2, 600 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			var cache patchCache
			var encodingCount atomic.Int32
			for index := range 2 * maxPatchWorkers {
				key := patchKey{base: patchBase{hash: protocol.HashValue(index)}}
				go cache.getPatch(patchDemand{key: key, freeCount: 100, copySize: copySize}, nil, func() (*encodedPatch, error) {
					encodingCount.Add(1)
					time.Sleep(time.Second)
					return &encodedPatch{body: patch.JoinRecords(1, [][]byte{{0}}), cacheLimit: maxPatchMemoryBytes}, nil
				})
			}
			synctest.Wait()
			testutil.RequireEqual(t, "concurrent encoders", int(encodingCount.Load()), min(expected, runtime.GOMAXPROCS(0)))
			time.Sleep(time.Minute)
			testutil.RequireEqual(t, "finished encoders", encodingCount.Load(), 2*maxPatchWorkers)
		})
	}
}

func TestOnlyTheTargetsOfATaskThatUnitsStillNeedAreRetained(t *testing.T) {
	var cache patchCache
	current, released := protocol.Hash{1}, protocol.Hash{2}
	expected := map[usedCopy]bool{
		{hash: protocol.Hash{3}, source: current, variant: 1}:  true,
		{hash: released, source: released}:                     true,
		{hash: protocol.Hash{4}, source: released, variant: 1}: false,
		{hash: protocol.Hash{5}, source: protocol.Hash{5}}:     false,
		{hash: protocol.Hash{6}, task: "other"}:                true,
	}
	for target := range expected {
		cache.getPatch(newFreeDemand(patchKey{target: target}), nil, func() (*encodedPatch, error) { return newHalfSizePatch(), nil })
	}
	var state protocol.State
	state.Release.Released.Model = protocol.ModelHashes{Model: protocol.Hash{7}, Quantized: released}
	cache.retainTargets(&state, current)
	for target, isRetained := range expected {
		testutil.RequireEqual(t, fmt.Sprint("patch to ", target.hash[0], " is cached"), cache.patches[patchKey{target: target}] != nil, isRetained)
	}
	testutil.RequireEqual(t, "cached bytes", cache.memoryBytes.Load(), 3*50)
}

func TestCacheHoldsThePatchesOfARoundOfAMillionUnits(t *testing.T) {
	// One of five stores serves a fifth of the sample. The sizes bound those of the synthetic copies of the scenarios.
	const copySize, unitCount, sampledCount = 2_100_000, 1_000_000, 30_000
	var cache patchCache
	random, patchBytes := rand.New(rand.NewPCG(1, 0)), make([]byte, copySize)
	encodingCounts, models := map[patchKey]int{}, openModels(t.TempDir(), 0)
	for range sampledCount / 5 {
		age := 1 + int(random.ExpFloat64()*unitCount/sampledCount)
		key := patchKey{base: patchBase{hash: protocol.HashValue(age)}, target: usedCopy{variant: protocol.CopyVariant(1 + random.IntN(protocol.DitheredCopyCount))}}
		cache.getPatch(newFreeDemand(key), models, func() (*encodedPatch, error) {
			encodingCounts[key]++
			records := [][]byte{patchBytes[:min(copySize, int(90_000*math.Sqrt(float64(age))))]}
			return &encodedPatch{body: patch.JoinRecords(copySize, records), cacheLimit: ComputePatchCacheLimit(copySize, unitCount, sampledCount)}, nil
		})
	}
	testutil.RequireEqual(t, "most encodings of one patch", slices.Max(slices.Collect(maps.Values(encodingCounts))), 1)
	testutil.RequireEqual(t, "limit for one sampled unit", ComputePatchCacheLimit(copySize, unitCount, 1), maxCachedPatchBytes)
}

func newHalfSizePatch() *encodedPatch {
	return &encodedPatch{body: patch.JoinRecords(100, [][]byte{make([]byte, 50)}), cacheLimit: ComputePatchCacheLimit(100, 20_000, 2_000)}
}

func TestOneAddressCannotSpendThePatchBudgetOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache patchCache
		encodingCount := 0
		requestNewPatch := func(addressIndex byte) bool {
			address := netip.PrefixFrom(netip.AddrFrom4([4]byte{127, 0, 0, addressIndex}), 32)
			return nil != cache.getPatch(patchDemand{key: patchKey{base: patchBase{hash: protocol.HashValue(encodingCount)}}, address: address}, nil, func() (*encodedPatch, error) {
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
			return nil != cache.getPatch(patchDemand{key: patchKey{base: patchBase{hash: protocol.HashValue(requestCount)}}, address: address}, nil, func() (*encodedPatch, error) {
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

func TestCompromisedUnitsEvictNoRecentPatchAndBuyBoundedEncoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recentCount, signedFreeCount, oldBaseCount = 30, 240, 3000
		var cache patchCache
		encodingCounts := map[bool]int{}
		request := func(baseRound int) bool {
			demand := patchDemand{key: patchKey{base: patchBase{hash: protocol.HashValue(baseRound)}}, rank: uint64(baseRound)}
			isRecent := baseRound >= oldBaseCount
			if demand.freeCount = signedFreeCount; isRecent {
				demand.freeCount = math.MaxInt
			}
			demand.address = netip.PrefixFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(baseRound)}), 32)
			return nil != cache.getPatch(demand, nil, func() (*encodedPatch, error) {
				encodingCounts[isRecent]++
				time.Sleep(100 * time.Millisecond)
				return newHalfSizePatch(), nil
			})
		}
		for index := range 2 * oldBaseCount {
			request(index % oldBaseCount)
			if index >= oldBaseCount/2 && !request(oldBaseCount+index%recentCount) {
				t.Fatalf("recent base gets no patch after %d requests for old ones", index)
			}
		}
		testutil.RequireEqual(t, "encodings of recent bases", encodingCounts[true], recentCount)
		// The budget is a burst of 80 encodings, and 40% of the time that all encodings take.
		if actual, limit := encodingCounts[false], signedFreeCount+(80+0.4*recentCount)/0.6+1; float64(actual) > limit {
			t.Errorf("old bases caused %d encodings, expected at most %.0f", actual, limit)
		}
	})
}

// diskCacheTest has a cache whose memory is full.
type diskCacheTest struct {
	handlers      ModelHandlers
	directory     string
	content       []byte
	encodingCount int
}

func newDiskCacheTest(t *testing.T, reserveBytes uint64) *diskCacheTest {
	test := &diskCacheTest{directory: t.TempDir(), content: make([]byte, 100_000)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(test.content)
	test.handlers.Models = openModels(test.directory, reserveBytes)
	test.handlers.patches.memoryBytes.Store(maxPatchMemoryBytes)
	return test
}

// download returns the body from the record with segmentIndex on. Each record has 10,000 bytes.
func (d *diskCacheTest) download(baseIndex, segmentIndex int) []byte {
	cache, key := &d.handlers.patches, patchKey{base: patchBase{hash: protocol.HashValue(baseIndex)}}
	encoded := cache.getPatch(newFreeDemand(key), d.handlers.Models, func() (*encodedPatch, error) {
		d.encodingCount++
		body := patch.JoinRecords(1, slices.Collect(slices.Chunk(d.content, 10_000)))
		return &encodedPatch{body: body, cacheLimit: maxPatchMemoryBytes + 3*len(d.content)}, nil
	})
	recorder := httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodGet, fmt.Sprint("/?segment=", segmentIndex), nil)
	_ = cache.writePatch(recorder, request, protocol.Hash{}, encoded)
	return recorder.Body.Bytes()
}

func (d *diskCacheTest) listFiles() []string {
	return testutil.RequireValue(filepath.Glob(filepath.Join(d.directory, "*", "*")))
}

func TestPatchesOnDiskStayWithinTheReservedSpace(t *testing.T) {
	test := newDiskCacheTest(t, 0)
	for baseIndex := range 5 {
		for segmentIndex := range 10 {
			testutil.RequireEqual(t, "body is complete", bytes.Equal(test.download(baseIndex, segmentIndex), test.content[10_000*segmentIndex:]), true)
		}
		fileCount := min(3, 1+baseIndex)
		testutil.RequireEqual(t, "files", len(test.listFiles()), fileCount)
		testutil.RequireEqual(t, "reserved bytes", int(test.handlers.CountReservedPatchBytes()), (3-fileCount)*len(test.content))
	}
	testutil.RequireEqual(t, "encodings", test.encodingCount, 5)
	test.handlers.patches.retainTargets(&protocol.State{}, protocol.Hash{1})
	testutil.RequireEqual(t, "files of an outdated target", len(test.listFiles()), 0)
	test.download(0, 0)
	openModels(test.directory, 0)
	testutil.RequireEqual(t, "files after a restart", len(test.listFiles()), 0)
}

func TestDamagedPatchFileSendsNoWrongByteAndIsEncodedAgain(t *testing.T) {
	for name, damage := range map[string]func(path string, content []byte) error{
		"flipped bit": func(path string, content []byte) error {
			return os.WriteFile(path, slices.Concat(content[:70_000], []byte{content[70_000] ^ 1}, content[70_001:]), 0o600)
		},
		"zeros":     func(path string, content []byte) error { return os.WriteFile(path, make([]byte, len(content)), 0o600) },
		"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)-1)) },
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		test := newDiskCacheTest(t, 0)
		test.download(0, 0)
		testutil.RequireNoError(t, damage(test.listFiles()[0], test.content))
		if actual := test.download(0, 0); len(actual) == len(test.content) || !bytes.HasPrefix(test.content, actual) {
			t.Errorf("%s: response has %d bytes, expected a correct prefix of the patch", name, len(actual))
		}
		testutil.RequireEqual(t, name+": next body is complete", bytes.Equal(test.download(0, 0), test.content), true)
		testutil.RequireEqual(t, name+": files", len(test.listFiles()), 1)
	}
}

func TestPatchIsServedFromMemoryIfTheDiskIsFull(t *testing.T) {
	test := newDiskCacheTest(t, math.MaxInt64)
	testutil.RequireEqual(t, "body is complete", bytes.Equal(test.download(0, 0), test.content), true)
	testutil.RequireEqual(t, "bytes on disk", test.handlers.patches.diskBytes.Load(), 0)
}

func TestConcurrentDownloadsEvictionsAndDamageLeakNoFileAndSendNoWrongByte(t *testing.T) {
	test := newDiskCacheTest(t, 0)
	cache := &test.handlers.patches
	var workers sync.WaitGroup
	for seed := range uint64(8) {
		workers.Go(func() {
			for random, index := rand.New(rand.NewPCG(seed, 0)), 0; index < 200; index++ {
				baseIndex := random.IntN(8)
				expected := test.content[1000*baseIndex:]
				demand := newFreeDemand(patchKey{base: patchBase{hash: protocol.HashValue(baseIndex)}})
				demand.rank = uint64(baseIndex)
				encoded := cache.getPatch(demand, test.handlers.Models, func() (*encodedPatch, error) {
					body := patch.JoinRecords(1, [][]byte{expected})
					return &encodedPatch{body: body, cacheLimit: maxPatchMemoryBytes + 3*len(test.content)}, nil
				})
				if paths, action := test.listFiles(), random.IntN(20); action == 0 {
					cache.retainTargets(&protocol.State{}, protocol.Hash{1})
				} else if action == 1 && len(paths) > 0 { // Another worker may have removed the file.
					_ = os.Truncate(paths[0], 50_000)
				} else if action == 2 && len(paths) > 0 {
					_ = os.Remove(paths[0])
				}
				if recorder := httptest.NewRecorder(); encoded != nil {
					request := httptest.NewRequest(http.MethodGet, "/?segment=0", nil)
					_ = cache.writePatch(recorder, request, protocol.Hash{}, encoded)
					if !bytes.HasPrefix(expected, recorder.Body.Bytes()) {
						t.Errorf("response for base %d is no prefix of its patch", baseIndex)
					}
				}
			}
		})
	}
	workers.Wait()
	cache.retainTargets(&protocol.State{}, protocol.Hash{1})
	testutil.RequireEqual(t, "files, bytes on disk and patches",
		[]int{len(test.listFiles()), int(cache.diskBytes.Load()), len(cache.patches)}, []int{0, 0, 0})
}
