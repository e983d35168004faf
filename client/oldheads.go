package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// maxCurrentHeadAge is twice the interval of the blocks of an idle network.
const maxCurrentHeadAge = 10 * time.Second

// minClockYear precedes every network. A clock before it was never set.
const minClockYear = 2020

// isOld is also true for a head from the future, whose age is unknown. It is false while the local clock is unset.
func (h *signedHead) isOld() bool {
	last := &h.head.Last
	return h.arrivalTime.Year() >= minClockYear && h.arrivalTime.Sub(last.State.ToWallTime(last.Header.Time).ToTime()).Abs() > maxCurrentHeadAge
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
		startTime, hedgeDelay := time.Now(), c.getDelayedRaceConfig().HedgeDelay
		heads := m.fetchAllHeads(ctx, slices.DeleteFunc(sources, m.hasAnswered), 2*c.getFailoverTimeout())
		if time.Since(startTime) > 2*hedgeDelay { // The ledger may have advanced during the wait for a silent store.
			heads = append(heads, m.fetchAllHeads(ctx, listSources(slices.Concat(m.heads, heads)), 2*hedgeDelay)...)
		}
		heads = slices.DeleteFunc(heads, func(head *signedHead) bool { return head.getSize() <= m.heads[0].getSize() })
		m.heads = append(m.heads, selectLargestHeads(heads)...)
		if err := m.linkHeads(ctx); err != nil {
			return err
		} else if ctx.Err() != nil {
			return newCancellationError(ctx, "sync")
		} else if len(m.heads) == 0 {
			return c.summarizeSyncFailures(m.failures)
		}
		m.heads = selectLargestHeads(m.heads)
	}
	return nil
}

// selectLargestHeads keeps the largest head of each depot or mirror, in descending order of size.
func selectLargestHeads(heads []*signedHead) []*signedHead {
	slices.SortStableFunc(heads, func(a, b *signedHead) int { return cmp.Compare(b.getSize(), a.getSize()) })
	groups := map[source]bool{}
	return slices.DeleteFunc(heads, func(head *signedHead) bool {
		isCounted := groups[head.source.getGroup()]
		groups[head.source.getGroup()] = true
		return isCounted
	})
}

// hasAnswered reports whether store has a head or a failure, other than one under an outdated key.
func (m *comparison) hasAnswered(store source) bool {
	return slices.ContainsFunc(m.heads, func(head *signedHead) bool { return head.source.target.URL == store.target.URL }) ||
		slices.ContainsFunc(m.failures, func(failure error) bool {
			sourceError, _ := errors.AsType[*SourceError](failure)
			return sourceError.URL == store.target.URL && !isKeyMismatch(failure)
		})
}

// fetchAllHeads asks all sources at once, so that silent ones cost one timeout together, and returns the valid heads.
func (m *comparison) fetchAllHeads(ctx context.Context, sources []source, timeout time.Duration) (heads []*signedHead) {
	ctx, cancel := notify.WithActiveTimeout(ctx, timeout)
	defer cancel()
	limits := *m.limits
	heads, _ = hedge.Quorum[source, *signedHead]{
		Sources: sources, AnswerCount: len(sources),
		Ask: func(ctx context.Context, asked source) (*signedHead, error) {
			return m.client.fetchHead(ctx, asked, &limits, m.newHeadRequest(asked, allSourcesCount))
		},
		OnOutcome: func(ended *headOutcome) { m.recordFailure(ctx, ended.Source, ended.Err) },
	}.Run(ctx).ListValues()
	return heads
}
