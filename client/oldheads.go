package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// maxCurrentHeadAge is twice the interval of the blocks of an idle network.
const maxCurrentHeadAge = 10 * time.Second

func (h *candidate) isOld() bool {
	last := &h.head.Last
	return h.arrivalTime.Sub(last.State.ToWallTime(last.Header.Time).ToTime()) > maxCurrentHeadAge
}

// findCurrentHead asks all other stores if the largest head is old by the local clock, because any number of honest
// ones may be full, cut off or catching up. A unit does without it: its clock is unreliable, its long polls find a
// current store, and the requests of a fleet would delay the end of a stall.
func (m *comparison) findCurrentHead(ctx context.Context) error {
	c := m.client
	var askedRoster protocol.Hash
	for c.unitKey == nil && m.heads[0].isOld() && m.heads[0].head.Last.State.Roster != askedRoster {
		askedRoster = m.heads[0].head.Last.State.Roster
		sources := c.sources.listForRead()
		if len(c.sources.mirrors) == 0 {
			roster, err := c.fetchRoster(ctx, c.listSourcesForHeads(m.heads), m.base, askedRoster)
			if err != nil {
				return err
			}
			sources = c.sources.listForRoster(roster)
		}
		largestSize := m.heads[0].getSize()
		for _, head := range m.fetchHeadsUntilCurrent(ctx, slices.DeleteFunc(sources, m.hasAnswered)) {
			if head.getSize() > largestSize {
				m.heads, largestSize = append(m.heads, head), head.getSize()
			}
		}
		if err := m.linkHeads(ctx); err != nil {
			return err
		} else if ctx.Err() != nil {
			return newCancellationError(ctx, "sync")
		} else if len(m.heads) == 0 {
			return summarizeSyncFailures(c.network, m.failures)
		}
		groups := map[source]bool{} // Each depot counts once, with its largest head.
		m.heads = slices.DeleteFunc(m.heads, func(head *candidate) bool {
			isCounted := groups[head.source.getGroup()]
			groups[head.source.getGroup()] = true
			return isCounted
		})
	}
	return nil
}

// hasAnswered reports whether store has a head or a failure, other than one under an outdated key.
func (m *comparison) hasAnswered(store source) bool {
	return slices.ContainsFunc(m.heads, func(head *candidate) bool { return head.source.target.URL == store.target.URL }) ||
		slices.ContainsFunc(m.failures, func(failure error) bool {
			sourceError, _ := errors.AsType[*SourceError](failure)
			return sourceError.URL == store.target.URL && !isKeyMismatch(failure)
		})
}

// fetchHeadsUntilCurrent asks all sources at once, so that silent ones cost one timeout together. It returns the
// valid heads in the order of their arrival, up to the first one that is not old.
func (m *comparison) fetchHeadsUntilCurrent(ctx context.Context, sources []source) (heads []*candidate) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := notify.WithActiveTimeout(ctx, 2*m.client.getFailoverTimeout())
	defer cancel()
	results := make(chan headResult, len(sources))
	for _, asked := range sources {
		limits := *m.limits
		requests.Go(func() {
			head, err := m.client.fetchHead(ctx, asked, &limits, m.newHeadRequest(asked, allSourcesCount))
			results <- headResult{asked, head, err}
		})
	}
	for range sources {
		if result := <-results; result.err != nil {
			m.recordFailure(ctx, result.source, result.err)
		} else if heads = append(heads, result.head); !result.head.isOld() {
			break
		}
	}
	return heads
}
