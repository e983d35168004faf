package fleet

import (
	"context"
	"math"
	"sync"
	"unique"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// maxSharedCopies covers all but 0.1% of the units when a tenth is sampled in each round.
	maxSharedCopies = 64
	// maxSharedSegments covers the patches from 200 past copies to both variants, at 2 million parameters.
	maxSharedSegments = 1 << 15
)

// PastCopy holds the bases of one earlier copy by variant. A dithered one that is nil is derived on demand.
type PastCopy [1 + protocol.DitheredCopyCount]*patch.Base

// copyPool holds each 8-bit copy once for all units that have it.
type copyPool struct {
	// downloadLock is no sync.Mutex, because a wait for one stops virtual time.
	downloadLock *semaphore.Weighted
	copies       *lru.Cache[protocol.Hash, *sharedCopy]
	segments     *lru.Cache[segmentKey, func() (unique.Handle[string], error)]
	// pastCopies holds Config.PastCopies.
	pastCopies []*sharedCopy
}

type segmentKey struct {
	base, patch  protocol.Hash
	variant      protocol.CopyVariant
	segmentIndex int
}

// sharedCopy applies each distinct patch once. Every unit still verifies the result.
type sharedCopy struct {
	client.PatchBase
	pool    *copyPool
	variant protocol.CopyVariant
	content []byte
	// dithered returns the bases that derive from an 8-bit copy.
	dithered [protocol.DitheredCopyCount]func() *sharedCopy
	// expanded returns the base that a dithered copy gives for an 8-bit copy.
	expanded func() *sharedCopy
}

func newCopyPool(pastCopies []PastCopy) *copyPool {
	pool := &copyPool{downloadLock: semaphore.NewWeighted(1)}
	// Only a size below one is an error.
	pool.copies, _ = lru.New[protocol.Hash, *sharedCopy](maxSharedCopies)
	pool.segments, _ = lru.New[segmentKey, func() (unique.Handle[string], error)](maxSharedSegments)
	for _, bases := range pastCopies {
		pool.pastCopies = append(pool.pastCopies, pool.newSharedCopy(bases[protocol.PlainCopy], nil, bases))
	}
	return pool
}

func (p *copyPool) newSharedCopy(base client.PatchBase, content []byte, variants PastCopy) *sharedCopy {
	shared := &sharedCopy{PatchBase: base, pool: p, content: content}
	for index := range shared.dithered {
		shared.dithered[index] = sync.OnceValue(func() *sharedCopy {
			variant := protocol.CopyVariant(1 + index)
			converted := variants[variant]
			if converted == nil {
				converted, _ = base.(*patch.Base).ConvertToVariant(variant) // base is an 8-bit copy.
			}
			return &sharedCopy{PatchBase: converted, pool: p, variant: variant, expanded: sync.OnceValue(func() *sharedCopy {
				expanded, _ := converted.ConvertToVariant(protocol.PlainCopy) // Every variant converts to that.
				return &sharedCopy{PatchBase: expanded, pool: p}
			})}
		})
	}
	return shared
}

// ApplyPatch implements client.PatchBase.
func (c *sharedCopy) ApplyPatch(segment, patch []byte, segmentIndex int) error {
	getSegment := sync.OnceValues(func() (unique.Handle[string], error) {
		err := c.PatchBase.ApplyPatch(segment, patch, segmentIndex)
		return unique.Make(string(segment)), err
	})
	if previous, isCached, _ := c.pool.segments.PeekOrAdd(segmentKey{c.GetHash(), protocol.HashBytes(patch), c.variant, segmentIndex}, getSegment); isCached {
		getSegment = previous
	}
	shared, err := getSegment()
	copy(segment, shared.Value())
	return err
}

// getSharedCopy returns the 8-bit copy that file names, which the watcher downloads once.
func (s *simulator) getSharedCopy(ctx context.Context, file client.ModelFile) (*sharedCopy, error) {
	if err := s.copies.downloadLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.copies.downloadLock.Release(1)
	if shared, isCached := s.copies.copies.Get(file.Hash); isCached {
		return shared, nil
	}
	config, err := s.watcher.GetConfig(ctx, file.Config)
	if err != nil {
		return nil, err
	}
	content, err := s.watcher.GetModel(ctx, file)
	if err != nil {
		return nil, err
	}
	shared := s.copies.newSharedCopy(client.NewPatchBase(&config.Schema, content), content, PastCopy{})
	s.copies.copies.Add(file.Hash, shared)
	return shared, nil
}

// findLastCopy returns the 8-bit copy from which the unit patches in round, or nil.
func (u *simulatedUnit) findLastCopy(round uint64) *sharedCopy {
	config, pool := &u.simulator.config, u.simulator.copies
	if len(pool.pastCopies) > 0 {
		return pool.pastCopies[config.DrawPastCopyIndex(u.index, round, len(pool.pastCopies))]
	} else if shared, isKept := pool.copies.Peek(u.lastCopy.Hash); isKept && config.KeepsCopies {
		return shared
	}
	return nil
}

// selectBase returns the base that c, which may be nil, gives unit for a copy of variant.
func (c *sharedCopy) selectBase(unit *simulatedUnit, variant protocol.CopyVariant) client.PatchBase {
	trainedVariant := unit.task.GetView().SelectTrainingFile(unit.key.GetPublicKey()).Variant
	switch {
	case c == nil:
		return nil
	case variant != protocol.PlainCopy:
		return c.dithered[variant-1]()
	case trainedVariant != protocol.PlainCopy:
		return c.dithered[trainedVariant-1]().expanded()
	default:
		return c
	}
}

// downloadCopy downloads and verifies the 8-bit copy file, with a patch if the unit has a copy.
func (u *simulatedUnit) downloadCopy(ctx context.Context, file client.ModelFile) error {
	file.Base = u.findLastCopy(file.Round).selectBase(u, file.Variant)
	_, err := u.client.DownloadModel(ctx, file, nil)
	if err == nil && u.simulator.config.KeepsCopies {
		u.lastCopy = file
	}
	return err
}

// downloadTrainingCopy is downloadCopy for a sampled unit. The pool derives its dithered copy from the 8-bit copy.
func (u *simulatedUnit) downloadTrainingCopy(ctx context.Context, view *client.View, isPrefetched bool) error {
	file := view.SelectTrainingFile(u.key.GetPublicKey())
	last := u.findLastCopy(file.Round)
	if pastCopies := u.simulator.copies.pastCopies; isPrefetched && len(pastCopies) > 0 {
		last = pastCopies[0]
	}
	file.Base, file.Partial = last.selectBase(u, file.Variant), &u.partial
	_, err := u.client.DownloadModel(ctx, file, nil)
	if err == nil && u.simulator.config.KeepsCopies {
		u.lastCopy = view.GetTrainingFile()
	}
	return err
}

// DrawPastCopyIndex returns which of copyCount past copies a unit holds in round.
func (c *Config) DrawPastCopyIndex(unitIndex int, round uint64, copyCount int) (index int) {
	// One seed selects a unit with drawRate. stayRate is the share of a sample that the previous one holds too.
	drawRate, stayRate := c.SampleFraction, c.SampleFraction
	if c.Tenure > 1 && c.SampleFraction < 1 {
		drawRate = 1 - math.Pow(1-c.SampleFraction, 1/float64(c.Tenure))
		stayRate = 1 - drawRate*(1-c.SampleFraction)/c.SampleFraction
	}
	random := newRandom("copy age", c.Seed, unitIndex, round)
	for rate := stayRate; index < copyCount-1 && random.Float64() >= rate; rate = drawRate {
		index++
	}
	return index
}

// keepLastCopy brings the last downloaded copy into the pool. After a failure, the unit has no copy.
func (u *simulatedUnit) keepLastCopy(ctx context.Context) {
	if u.unitTask != nil && u.lastCopy.Config != (protocol.Hash{}) {
		_, _ = u.simulator.getSharedCopy(ctx, u.lastCopy)
		u.lastCopy = client.ModelFile{Hash: u.lastCopy.Hash, Round: u.lastCopy.Round}
	}
}
