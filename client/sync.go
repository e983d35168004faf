package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// allSourcesCount is the targetCount of SyncAll.
const allSourcesCount = math.MaxInt

// SyncResult describes one advance of the view.
type SyncResult struct {
	// View is the new view, and Previous the one before it, or nil for a new client.
	View, Previous *View
	// SummaryCount is the number of summaries that were verified: all since Previous, or the
	// latest one for a new client. Summaries holds the last 1,024 of them. Those that WaitForCheckIn
	// has postponed count in the sync that verifies them.
	SummaryCount uint64
	Summaries    []protocol.Summary
	// ComparedCount is the number of depots or mirrors whose heads belong to the log of View.
	ComparedCount int
	// Failures holds a *SourceError for each forged, stale or unreachable source.
	Failures []error
}

// Sync advances the view to the largest head of three depots. It verifies the validator changes,
// that the head extends the stored checkpoint, and every round summary since.
//
// A client that was restarted, was offline for a round or missed one needs answers from three
// depots, or from all mirrors if there are fewer, because retired validator keys may have leaked.
// A new client needs three depots or one mirror, because two depots may be stale. Otherwise one
// answer is enough.
//
// A client with Options.UnitKey and a view gets those answers without a handshake where it can: three
// store keys attest their logs, and its new head extends them all.
//
// If the largest head differs from the local clock by more than 10 s, a client without Options.UnitKey asks every store.
// With Options.UnitKey, Sync continues for as long as three depots are overloaded.
//
// Sync reads no blocks. Only package audit detects an invalid entry in a new block that five
// validators signed.
func (c *Client) Sync(ctx context.Context) (*SyncResult, error) {
	return c.synchronize(ctx, nil, c.GetCommittee().GetWeakQuorum())
}

// SyncAll is Sync with a comparison of every reachable depot or mirror.
func (c *Client) SyncAll(ctx context.Context) (*SyncResult, error) {
	return c.synchronize(ctx, nil, allSourcesCount)
}

// synchronize advances the view to the largest of at least targetCount heads, if so many are
// available. The first of them is knownHead, unless that is nil.
func (c *Client) synchronize(ctx context.Context, knownHead *signedHead, targetCount int) (*SyncResult, error) {
	if err := c.viewLock.Acquire(ctx, 1); err != nil {
		return nil, newCancellationError(ctx, "sync")
	}
	defer c.viewLock.Release(1)
	m := &comparison{client: c, limits: c.newTimeouts(), base: c.GetView()}
	if knownHead != nil {
		if err := m.addHead(ctx, knownHead); err != nil {
			return nil, err
		}
		if err := m.linkHeads(ctx); err != nil {
			return nil, err
		}
		if len(m.heads) == 0 || c.needsComparison(m.base, knownHead.head) {
			targetCount = c.GetCommittee().GetWeakQuorum()
		}
	}
	if targetCount == c.GetCommittee().GetWeakQuorum() {
		routes := []route{routeDatagram, routePlain}
		if knownHead == nil && m.base != nil && c.isFollowingLedger(m.base) { // It may have connections with TLS.
			routes = routes[:1]
		}
		if err := m.compareWithoutTLS(ctx, routes...); err != nil {
			return nil, err
		}
	}
	if len(m.heads) < targetCount {
		if err := c.compareSources(ctx, m, targetCount); err != nil {
			if ctx.Err() == nil && !isFatal(err) && c.switchSources(m.askedSources[0]) {
				return nil, outageError{err} // The next attempt asks the depots.
			}
			return nil, err
		}
		for tried, isSilent := range m.silentRoutes {
			if isSilent && !m.isAttested {
				c.routes.recordResult(route(tried), false, c.getRoundPeriod())
			}
		}
	}
	if targetCount == allSourcesCount {
		if err := c.compareAddedSources(ctx, m); err != nil {
			return nil, err
		}
	}
	if knownHead == nil { // A long poll has a new round, and the next one finds a later round.
		if err := m.findCurrentHead(ctx); err != nil {
			return nil, err
		}
	}
	if m.isAttested {
		c.startCheckInClock(m.heads[0])
	}
	result, err := m.adoptHead(ctx)
	if err != nil {
		return nil, err
	}
	result.ComparedCount, result.Failures = len(m.heads), m.failures
	return result, nil
}

// compareSources collects heads until m has enough of them.
func (c *Client) compareSources(ctx context.Context, m *comparison, targetCount int) error {
	retryPeriod, endRetryPeriod := notify.WithActiveTimeout(ctx, c.retryDuration)
	defer endRetryPeriod()
	sources := c.sources.listForRead()
	quorum := min(c.GetCommittee().GetWeakQuorum(), countGroups(sources))
	for passCount, wasOverloaded := 0, false; ; passCount++ {
		m.retrySources, m.staleHeads = nil, nil
		headCount := len(m.heads)
		m.askedSources = append(m.askedSources, slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return slices.Contains(m.askedSources, s) })...)
		if err := m.collectHeads(ctx, sources, targetCount); err != nil {
			return err
		}
		// This precedes the heads, which depots that missed the upgrade may have served.
		if err := checkVersionClaims(m.failures, quorum); err != nil {
			return err
		}
		var unaskedSources []source
		if len(m.heads) < quorum {
			unaskedSources = m.listUnaskedSources(ctx, &quorum)
		}
		switch {
		case ctx.Err() != nil:
			return newCancellationError(ctx, "sync")
		case len(unaskedSources) > 0:
			sources = append(unaskedSources, m.retrySources...)
		case len(m.heads) >= quorum || len(m.heads) > 0 && !c.needsComparison(m.base, m.heads[0].head):
			return nil
		case len(m.listSourcesToRetry()) > 0:
			sources, wasOverloaded = m.prepareOverloadPass(ctx, len(m.heads) > headCount && wasOverloaded), true
			// Datagrams recover first, and then spare the stores these handshakes.
			if targetCount == c.GetCommittee().GetWeakQuorum() {
				if err := m.compareWithoutTLS(ctx, routeDatagram); err != nil || m.isAttested {
					return err
				}
			}
		case wasOverloaded: // The last pass has asked only some depots, and retryPeriod has ended.
			return c.compareSources(ctx, m, targetCount)
		// In a storm the first pass can outlast retryPeriod. With some heads, a second pass saves asking for all again.
		case len(m.retrySources) > 0 && (retryPeriod.Err() == nil || passCount == 0 && len(m.heads) > 0):
			sources = m.retrySources
			_ = notify.WaitForDuration(ctx, computeBackoff(passCount, maxBackoff))
		case len(m.heads) > 0 && m.base == nil && !c.hasLostView:
			return c.summarizeMissingHeads(fmt.Sprintf("sync has %d of %d heads, which may be stale; to read from one store regardless, name it as a mirror or with --store",
				len(m.heads), quorum), m.failures)
		case len(m.heads) > 0:
			return c.summarizeMissingHeads(fmt.Sprintf("sync after a restart or missed rounds has %d of %d heads; "+
				"if the other depots have moved or left, name stores of current depots in mirror_urls or with --store",
				len(m.heads), quorum), m.failures)
		default:
			return c.summarizeSyncFailures(m.failures)
		}
	}
}

// compareAddedSources collects the heads of the stores that the roster of the largest head adds,
// and discards the connection failures of those that it removes.
func (c *Client) compareAddedSources(ctx context.Context, m *comparison) error {
	previousSources, head := c.sources.listForRead(), m.heads[0]
	roster, err := c.fetchRoster(ctx, c.listSourcesForHeads(m.heads), m.base, head.head.Last.State.Roster)
	if err != nil {
		return err
	}
	c.sources.setRoster(roster)
	sources := c.sources.listForRead()
	m.failures = slices.DeleteFunc(m.failures, func(failure error) bool {
		sourceError, _ := errors.AsType[*SourceError](failure)
		return !errors.Is(failure, ErrVerification) && slices.ContainsFunc(previousSources, func(s source) bool {
			return s.target.URL == sourceError.URL && !slices.Contains(sources, s)
		})
	})
	addedSources := slices.DeleteFunc(sources, func(s source) bool { return slices.Contains(previousSources, s) })
	if err := m.collectHeads(ctx, addedSources, allSourcesCount); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return newCancellationError(ctx, "sync")
	}
	if len(m.heads) == 0 {
		return c.summarizeSyncFailures(m.failures)
	}
	return nil
}

// listSourcesForHeads returns the sources for reading. It starts with those of heads that have the
// summaries of the first and no penalty, because their connections are open. Late ones follow prompt ones.
func (c *Client) listSourcesForHeads(heads []*signedHead) []source {
	sources, ranked, hedgeDelay := c.sources.listForRead(), slices.Clone(heads), c.getDelayedRaceConfig().HedgeDelay
	slices.SortStableFunc(ranked, func(a, b *signedHead) int { return int(a.requestDuration/hedgeDelay - b.requestDuration/hedgeDelay) })
	for _, head := range slices.Backward(ranked) {
		if head.head.Last.State.SummaryCount == heads[0].head.Last.State.SummaryCount {
			sources = slices.Insert(slices.DeleteFunc(sources, func(other source) bool { return other == head.source }), 0, head.source)
		}
	}
	return c.sources.rankSources(sources)
}

// adoptHead verifies the summaries and the roster of the first of m.heads, which extends m.base and the
// others, and stores the new view.
func (m *comparison) adoptHead(ctx context.Context) (*SyncResult, error) {
	c, base, heads := m.client, m.base, m.heads
	head, isCompared := heads[0], len(heads) >= c.GetCommittee().GetWeakQuorum()
	result := &SyncResult{View: base, Previous: base}
	hasAdvanced := base == nil || head.getSize() > base.Head.Checkpoint.Checkpoint.Size
	sources := c.listSourcesForHeads(heads)
	summarySources := sources
	if m.isAttested || head.isAnonymous { // No connection with TLS is open.
		summarySources = c.prependPlainSources(sources)
	}
	// The chain must pass through the last summary of base, which a single pass back to the backlog would not show.
	postponed := &SyncResult{View: base, Previous: base}
	if err := c.verifyBacklog(ctx, summarySources, postponed); err != nil {
		return nil, err
	}
	var backlog *summaryPosition
	if hasAdvanced {
		view := &View{Head: *head.head, Checkpoint: head.head.Checkpoint, Transitions: head.transitions}
		result.View = view
		if base != nil && isCompared {
			c.emitEvent(head.source, Event{Kind: EventNotice, Round: view.GetRound().Number, Head: &view.Head})
		}
		if base != nil && view.GetState().SummaryCount > base.GetState().SummaryCount+httpapi.MaxSummariesPerRequest {
			c.emitEvent(head.source, Event{Kind: EventCatchUp, Round: view.GetRound().Number, Head: &view.Head})
		}
		if backlog = c.postponeSummaries(ctx, head, result); backlog == nil {
			if err := c.verifyNewSummaries(ctx, summarySources, head.extension.Summaries, result); err != nil {
				return nil, err
			}
		}
		roster, err := c.fetchRoster(ctx, sources, base, view.GetState().Roster)
		if err != nil {
			return nil, err
		}
		view.Roster = *roster
	}
	postponed.addResult(result)
	result.SummaryCount, result.Summaries = postponed.SummaryCount, postponed.Summaries
	if c.checkView != nil {
		if err := c.checkView(ctx, c, result.View); err != nil {
			return nil, err
		}
	}
	if hasAdvanced {
		if err := c.storeState(result.View, backlog); err != nil {
			return nil, err
		}
	}
	var headMirrors []string
	for _, other := range heads {
		if other.source.depotIndex < 0 && (other.getSize() == head.getSize() || !other.isOld()) {
			headMirrors = append(headMirrors, other.source.target.URL)
		}
	}
	c.headMirrors.Store(&headMirrors)
	c.clock.observeBlock(head.head.Last.Header.Time, head.arrivalTime, isCompared && hasAdvanced)
	c.emitEvent(head.source, Event{Kind: EventHead, Round: result.View.GetRound().Number, Head: &result.View.Head})
	return result, nil
}

func (c *Client) fetchRoster(ctx context.Context, sources []source, base *View, hash protocol.Hash) (*protocol.Roster, error) {
	if base != nil && base.GetState().Roster == hash {
		return &base.Roster, nil
	}
	if genesisRoster := &c.network.Genesis.Depots; protocol.HashValue(genesisRoster) == hash {
		return genesisRoster, nil
	}
	roster, err := fetchObject[protocol.Roster](ctx, c, sources, hash, maxRosterSize)
	if err != nil {
		return nil, err
	}
	return roster, markInvalid(roster.Validate())
}
