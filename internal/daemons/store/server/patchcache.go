package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// See journal/patch-cache.md for the measurements behind these limits.
const (
	// The cached patches take at most the size of cachedCopyCount copies if the units' copies have a mean
	// age of up to referenceCopyAge rounds. The 60 patches of such a round of Adam training take that of 16.
	cachedCopyCount  = 20
	referenceCopyAge = 10
	// With older copies, the cache grows to the larger of maxCachedCopyCount copies and maxCachedPatchBytes.
	maxCachedCopyCount  = 64
	maxCachedPatchBytes = 512 << 20
	maxCachedPatches    = 4096
	// maxPatchMemoryBytes is the part of the cache that is in memory. All further patches are on disk.
	maxPatchMemoryBytes = 64 << 20
	// maxPatchWorkers and maxPatchWorkerBytes limit the urgent encoders, and the others. Each counts as twice the
	// size of its copy, because it holds its records and their concatenation. One encoder can always run.
	maxPatchWorkers     = 4
	maxPatchWorkerBytes = 1 << 30
	// publicPatchCoreShare and publicPatchBurst limit the time spent on the encodings of one address that are
	// not free. All addresses get publicAddressShareCount times that, so one cannot exhaust it.
	publicAddressShareCount = 4
	maxPatchBudgets         = 1024
	publicPatchCoreShare    = 0.1
	publicPatchBurst        = 2 * time.Second
)

// patchBase is a variant of the 8-bit copy with hash.
type patchBase struct {
	hash    protocol.Hash
	variant protocol.CopyVariant
}

// patchKey names the patch from base to target.
type patchKey struct {
	base   patchBase
	target usedCopy
}

// patchDemand is what a request for a patch is entitled to.
type patchDemand struct {
	key     patchKey
	address netip.Prefix
	// The first encoding of key is free while fewer than freeCount keys have been encoded for the retained
	// targets of its task. Every other encoding needs the budgets of address and of all addresses.
	freeCount int
	// rank orders the patches by their value: one evicts only those of a lower rank, or larger ones of its own.
	rank uint64
	// isUrgent marks a patch for an opening, which waits for no other encoder.
	isUrgent bool
	// copySize is the size of the base in bytes.
	copySize int64
}

// encodedPatch is immutable once getPatch has returned it, except for its rank, which the cache's mutex guards.
type encodedPatch struct {
	// body has no Memory if the patch is in file.
	body patch.Body
	file *modelfiles.CacheFile
	// cacheLimit is the size of the cache in bytes when this patch is added.
	cacheLimit int
	demand     patchDemand
	// buffer bounds the memory or disk space that slow downloads hold after the eviction.
	buffer *httpserver.CachedBuffer
}

func comparePatchValues(a, b *encodedPatch) int {
	return cmp.Or(cmp.Compare(a.demand.rank, b.demand.rank), cmp.Compare(b.body.GetSize(), a.body.GetSize()))
}

// patchCache encodes each patch once, when it is first requested. The zero value is ready.
type patchCache struct {
	initialization sync.Once
	encodings      singleflight.Group
	// workerMemory bounds the running encoders, by patchDemand.isUrgent.
	workerMemory map[bool]*semaphore.Weighted
	// publicMutex admits one encoder that is not free, and guards addressBudgets. The budgets count its microseconds.
	publicMutex    sync.Mutex
	publicBudget   *rate.Limiter
	addressBudgets *simplelru.LRU[netip.Prefix, *rate.Limiter]
	// limit is the cacheLimit of the latest patch.
	limit atomic.Int64
	// memoryBytes and diskBytes include the patches that are about to be added. They change only under mutex.
	memoryBytes, diskBytes atomic.Int64

	mutex   sync.Mutex
	patches map[patchKey]*encodedPatch
	// encodedKeys maps each key whose encoding has started to whether that has ended. It outlasts an eviction.
	encodedKeys map[patchKey]bool
}

func (c *patchCache) initialize() {
	c.workerMemory = map[bool]*semaphore.Weighted{
		false: semaphore.NewWeighted(maxPatchWorkerBytes), true: semaphore.NewWeighted(maxPatchWorkerBytes),
	}
	c.publicBudget = newPatchBudget(publicAddressShareCount)
	c.addressBudgets, _ = simplelru.NewLRU[netip.Prefix, *rate.Limiter](maxPatchBudgets, nil) // The size is positive.
	c.patches, c.encodedKeys = map[patchKey]*encodedPatch{}, map[patchKey]bool{}
}

func newPatchBudget(shareCount int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(shareCount)*publicPatchCoreShare*rate.Limit(time.Second.Microseconds()),
		shareCount*int(publicPatchBurst.Microseconds()))
}

// getPatch returns the cached result of encode, which it may move to a file of models. The result is nil if
// encode fails, or if demand has no free encoding and a budget is spent.
func (c *patchCache) getPatch(
	demand patchDemand, models *modelfiles.Store, encode func() (*encodedPatch, error),
) *encodedPatch {
	c.initialization.Do(c.initialize)
	cached, isFree := c.findPatch(demand)
	if cached != nil {
		return cached
	} else if !isFree {
		c.publicMutex.Lock()
		defer c.publicMutex.Unlock()
		addressBudget, hasBudget := c.addressBudgets.Get(demand.address)
		if !hasBudget {
			addressBudget = newPatchBudget(1)
			c.addressBudgets.Add(demand.address, addressBudget)
		}
		if c.publicBudget.Tokens() <= 0 || addressBudget.Tokens() <= 0 {
			cached, _ = c.findPatch(demand)
			return cached
		}
		defer func(startTime time.Time) {
			cost := int(min(time.Since(startTime), publicPatchBurst).Microseconds())
			c.publicBudget.ReserveN(time.Now(), cost)
			addressBudget.ReserveN(time.Now(), cost)
		}(time.Now())
	}
	result, _, _ := c.encodings.Do(fmt.Sprint(demand.key), func() (any, error) {
		if cached, _ := c.findPatch(demand); cached != nil {
			return cached, nil
		}
		minSize := maxPatchWorkerBytes / int64(min(runtime.GOMAXPROCS(0), maxPatchWorkers))
		size, memory := min(max(2*demand.copySize, minSize), maxPatchWorkerBytes), c.workerMemory[demand.isUrgent]
		_ = memory.Acquire(context.Background(), size) // It fails only with its context.
		defer memory.Release(size)
		encoded, err := encode()
		if err != nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.encodedKeys[demand.key] = true
			return (*encodedPatch)(nil), nil
		}
		encoded.demand, encoded.buffer = demand, httpserver.NewCachedBuffer(encoded.body.GetSize())
		c.addPatch(encoded, models)
		return encoded, nil
	})
	return result.(*encodedPatch)
}

// findPatch returns the cached patch, or else whether demand may start or join a free encoding.
func (c *patchCache) findPatch(demand patchDemand) (cached *encodedPatch, isFree bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasEnded, hasStarted := c.encodedKeys[demand.key]
	if !hasStarted && c.countEncodedKeys(demand.key.target.task) < demand.freeCount {
		c.encodedKeys[demand.key], hasStarted = false, true
	}
	return c.patches[demand.key], hasStarted && !hasEnded
}

// countEncodedKeys requires the mutex.
func (c *patchCache) countEncodedKeys(task protocol.TaskName) (count int) {
	for key := range c.encodedKeys {
		if key.target.task == task {
			count++
		}
	}
	return count
}

// addPatch leaves added in memory, but outside the cache, if the cache or the disk has no space for it.
func (c *patchCache) addPatch(added *encodedPatch, models *modelfiles.Store) {
	counter, err := c.reserveSpace(added), error(nil)
	if counter == &c.diskBytes {
		if added.file, err = models.WriteCacheFile(added.body.Memory); err == nil {
			added.body.Memory = nil
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.encodedKeys[added.demand.key] = true
	if err != nil {
		counter.Add(-int64(added.body.GetSize()))
	}
	if counter == nil || err != nil {
		added.buffer.MarkEvicted()
	} else {
		c.patches[added.demand.key] = added
	}
}

// reserveSpace returns the counter to which it has charged added, or nil if the cache is full of better patches.
func (c *patchCache) reserveSpace(added *encodedPatch) *atomic.Int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limit.Store(int64(added.cacheLimit))
	size, counter := int64(added.body.GetSize()), &c.memoryBytes
	for c.countFreeBytes() < size || len(c.patches) >= maxCachedPatches {
		victim := slices.MinFunc(slices.AppendSeq([]*encodedPatch{added}, maps.Values(c.patches)), comparePatchValues)
		if victim == added {
			return nil
		}
		c.evictPatch(victim)
	}
	if c.memoryBytes.Load()+size > maxPatchMemoryBytes {
		counter = &c.diskBytes
	}
	counter.Add(size)
	return counter
}

func (c *patchCache) countFreeBytes() int64 {
	return c.limit.Load() - c.memoryBytes.Load() - c.diskBytes.Load()
}

// evictPatch requires the mutex.
func (c *patchCache) evictPatch(evicted *encodedPatch) {
	delete(c.patches, evicted.demand.key)
	evicted.buffer.MarkEvicted()
	if evicted.file == nil {
		c.memoryBytes.Add(-int64(evicted.body.GetSize()))
		return
	}
	evicted.file.Remove()
	c.diskBytes.Add(-int64(evicted.body.GetSize()))
}

// discardPatch makes the next request for an unreadable patch its first one.
func (c *patchCache) discardPatch(unreadable *encodedPatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.patches[unreadable.demand.key] == unreadable {
		c.evictPatch(unreadable)
		delete(c.encodedKeys, unreadable.demand.key)
	}
}

// retainTargets keeps, of the patches of the task of state, those to the variants of the 8-bit copy with hash
// source. Those to the 8-bit copies of its release stay with the lowest rank.
func (c *patchCache) retainTargets(state *protocol.State, source protocol.Hash) {
	c.initialization.Do(c.initialize)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key := range c.encodedKeys {
		if key.target.task != state.Task || key.target.source == source {
			continue
		}
		cached, isReleased := c.patches[key], slices.ContainsFunc(state.Release.ListModels(),
			func(model protocol.RoundModel) bool { return model.Model.Quantized == key.target.hash })
		if cached != nil && isReleased {
			cached.demand.rank = 0
			continue
		} else if cached != nil {
			c.evictPatch(cached)
		}
		delete(c.encodedKeys, key)
	}
}

// CountReservedPatchBytes returns the disk space that the patch cache may still take. It does not block.
func (h *ModelHandlers) CountReservedPatchBytes() uint64 {
	return uint64(max(0, h.patches.limit.Load()-maxPatchMemoryBytes-h.patches.diskBytes.Load()))
}

// ComputePatchCacheLimit grows with the square of the mean age of the units' copies, which is unitCount
// divided by sampledCount, because both the number of bases and the size of a patch grow with that age.
// A small fleet has at most one base per unit, beside the copies in use.
func ComputePatchCacheLimit(copySize, unitCount int, sampledCount uint32) int {
	ageRatio := max(1, float64(unitCount)/float64(max(1, sampledCount))/referenceCopyAge)
	copyCount := min(cachedCopyCount*ageRatio*ageRatio, float64(unitCount+usedCopyCount))
	return int(min(copyCount*float64(copySize), max(maxCachedCopyCount*float64(copySize), maxCachedPatchBytes)))
}
