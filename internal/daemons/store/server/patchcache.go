package server

import (
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/platform/transport"
)

const (
	// The cached patches take at most the size of cachedCopyCount copies if the units' copies have a mean
	// age of up to referenceCopyAge rounds. The 60 patches of such a round of Adam training take that of 16.
	cachedCopyCount     = 20
	referenceCopyAge    = 10
	maxCachedPatchBytes = 512 << 20
	maxCachedPatches    = 4096
	maxPatchWorkers     = 8
	// publicPatchCoreShare and publicPatchBurst limit the time spent on patches for the anonymous readers
	// of one address. All addresses get publicAddressShareCount times that, so one cannot exhaust it.
	publicAddressShareCount = 4
	maxPatchBudgets         = 1024
	publicPatchCoreShare    = 0.1
	publicPatchBurst        = 2 * time.Second
	// cacheMissingPatch lets a proxy absorb the whole files sent for a patch, and later get the patch.
	cacheMissingPatch = "public, max-age=60"
)

// patchKey names the patch from base to target.
type patchKey struct {
	base   patchBase
	target usedCopy
}

type encodedPatch struct {
	contentSize int
	records     [][]byte
	// cacheLimit is the size of the cache in bytes when this patch is added.
	cacheLimit int
	// memory is set when the patch is added.
	memory *transport.CachedBuffer
}

// patchCache encodes each patch once, when it is first requested. The zero value is ready.
type patchCache struct {
	initialization sync.Once
	encodings      singleflight.Group
	// workerSlots bounds the running encoders.
	workerSlots chan struct{}
	// publicMutex admits one anonymous reader's encoder, and guards addressBudgets. The budgets count its microseconds.
	publicMutex    sync.Mutex
	publicBudget   *rate.Limiter
	addressBudgets *simplelru.LRU[netip.Prefix, *rate.Limiter]

	mutex       sync.Mutex
	patches     *simplelru.LRU[patchKey, *encodedPatch]
	cachedBytes int
}

func (c *patchCache) initialize() {
	c.workerSlots = make(chan struct{}, min(runtime.GOMAXPROCS(0), maxPatchWorkers))
	c.publicBudget = newPatchBudget(publicAddressShareCount)
	c.addressBudgets, _ = simplelru.NewLRU[netip.Prefix, *rate.Limiter](maxPatchBudgets, nil)   // The size is positive.
	c.patches, _ = simplelru.NewLRU(maxCachedPatches, func(_ patchKey, evicted *encodedPatch) { // The size is positive.
		c.cachedBytes -= patch.SumRecordSizes(evicted.records)
		evicted.memory.MarkEvicted()
	})
}

func newPatchBudget(shareCount int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(shareCount)*publicPatchCoreShare*rate.Limit(time.Second.Microseconds()), shareCount*int(publicPatchBurst.Microseconds()))
}

// getPatch returns the cached result of encode. It is nil if encode fails, or if the request is not
// exempt from the budgets of anonymous readers and that of address or of all is spent.
func (c *patchCache) getPatch(key patchKey, address netip.Prefix, isExempt bool, encode func() (*encodedPatch, error)) *encodedPatch {
	c.initialization.Do(c.initialize)
	if cached := c.findPatch(key); cached != nil {
		return cached
	}
	if !isExempt {
		c.publicMutex.Lock()
		defer c.publicMutex.Unlock()
		addressBudget, hasBudget := c.addressBudgets.Get(address)
		if !hasBudget {
			addressBudget = newPatchBudget(1)
			c.addressBudgets.Add(address, addressBudget)
		}
		if c.publicBudget.Tokens() <= 0 || addressBudget.Tokens() <= 0 {
			return c.findPatch(key)
		}
		defer func(startTime time.Time) {
			cost := int(min(time.Since(startTime), publicPatchBurst).Microseconds())
			c.publicBudget.ReserveN(time.Now(), cost)
			addressBudget.ReserveN(time.Now(), cost)
		}(time.Now())
	}
	result, err, _ := c.encodings.Do(fmt.Sprint(key), func() (any, error) {
		if cached := c.findPatch(key); cached != nil {
			return cached, nil
		}
		c.workerSlots <- struct{}{}
		defer func() { <-c.workerSlots }()
		encoded, err := encode()
		if err == nil {
			c.addPatch(key, encoded)
		}
		return encoded, err
	})
	if err != nil {
		return nil
	}
	return result.(*encodedPatch)
}

func (c *patchCache) findPatch(key patchKey) *encodedPatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, _ := c.patches.Get(key)
	return cached
}

func (c *patchCache) addPatch(key patchKey, encoded *encodedPatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.patches.Remove(key) // Add would replace it without the callback.
	encoded.memory = transport.NewCachedBuffer(patch.SumRecordSizes(encoded.records))
	c.patches.Add(key, encoded)
	c.cachedBytes += patch.SumRecordSizes(encoded.records)
	for c.cachedBytes > encoded.cacheLimit {
		c.patches.RemoveOldest()
	}
}

// computePatchCacheLimit grows with the square of the mean age of the units' copies, which is unitCount
// divided by sampledCount, because both the number of bases and the size of a patch grow with that age.
func computePatchCacheLimit(copySize, unitCount int, sampledCount uint32) int {
	ageRatio := max(1, float64(unitCount)/float64(max(1, sampledCount))/referenceCopyAge)
	return int(min(cachedCopyCount*ageRatio*ageRatio*float64(copySize), maxCachedPatchBytes))
}
