package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// comparison collects heads of distinct depots that all belong to one log.
type comparison struct {
	client *Client
	limits *timeouts
	// base is the stored view, or nil.
	base *View
	// heads is sorted by descending size, and the first one provably extends base and all others.
	heads []*candidate
	// staleHeads are older than base. They do not count, but may prove a conflict.
	staleHeads []*candidate
	failures   []error
	// isAttested tells that heads is the result of compareAttestations.
	isAttested bool
	// plainRefusalCount is the number of overloaded depots that have refused an attestation since the last pass.
	plainRefusalCount int
	// silentRoutes marks the routes on which no depot has attested.
	silentRoutes [routeTLS]bool
	// retrySources holds the sources whose failure may pass.
	retrySources []source
	// askedSources holds those of all passes of compareSources.
	askedSources []source
	// timedOutSources holds the first source of each depot or mirror that has timed out.
	timedOutSources []source
	// overloadCounts holds for each depot the number of further failures for which it counts as overloaded.
	// Such a depot also closes connections, or lets them time out.
	overloadCounts [protocol.MaxDepotCount]int
	// overloadPassCount is the number of passes for that reason, and overloadPauseCount that of the pauses since
	// the last head. pauseDuration is their sum, and deferralDuration that since the unit last did not yield.
	overloadPassCount, overloadPauseCount int
	pauseDuration, deferralDuration       time.Duration
}

// collectHeads asks sources, in order, until it has targetCount heads. It returns only fatal errors.
// It links the heads at the end: a later head is usually the largest, and would need every proof again.
func (m *comparison) collectHeads(ctx context.Context, sources []source, targetCount int) (err error) {
	for headCount := len(m.heads) + 1; err == nil && len(m.heads) < headCount && ctx.Err() == nil; {
		if sources, err = m.fetchHeads(ctx, slices.Clone(sources), targetCount); err == nil {
			headCount = len(m.heads)
			unlinkedSources := m.listHeadSources()
			err = m.linkHeads(ctx)
			// Each further store of a depot that has failed a proof could take as long.
			sources = slices.DeleteFunc(sources, func(other source) bool {
				return slices.ContainsFunc(unlinkedSources, other.hasGroupOf) && !slices.ContainsFunc(m.listHeadSources(), other.hasGroupOf)
			})
		}
	}
	return err
}

// maxSlowStoreCount is the number of stores of a depot for whose heads a sync waits one after another.
const maxSlowStoreCount = 2

type headResult struct {
	source source
	head   *candidate
	err    error
	isSlow bool
}

// fetchHeads requests as many heads as are missing, and returns the sources that have not answered.
// Whenever a head is late, it asks two depots more, so two hostile ones cost one hedge delay. Of three
// requests, one goes to an honest depot. They are late only in relation to the first head, so that
// overloaded depots get no further handshakes. After maxSlowStoreCount slow failures of a depot, it asks
// the other stores of that depot at once, so listing many gains it nothing.
func (m *comparison) fetchHeads(ctx context.Context, idle []source, targetCount int) ([]source, error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, results := m.client, make(chan headResult, len(idle))
	var asked, superseded []source
	slowFailureCounts := map[source]int{}
	// Among equal heads, that of the preferred source comes first and serves the further requests.
	preference := append(m.listHeadSources(), idle...)
	hedgeDelay := c.getDelayedRaceConfig().HedgeDelay
	hedgeTimer, spareCount, refusalCount, hasHead := time.After(hedgeDelay), 0, m.plainRefusalCount, false
	m.plainRefusalCount = 0
	for len(m.heads) < targetCount {
		index := slices.IndexFunc(idle, func(next source) bool {
			return !slices.ContainsFunc(m.listHeadSources(), next.hasGroupOf) && slices.ContainsFunc(asked, next.hasGroupOf) &&
				slowFailureCounts[next.getGroup()] >= maxSlowStoreCount
		})
		if index < 0 && len(m.heads)+countGroups(asked)-spareCount < targetCount {
			index = slices.IndexFunc(idle, func(next source) bool {
				return !slices.ContainsFunc(append(m.listHeadSources(), asked...), next.hasGroupOf)
			})
		}
		// The other depots are probably as overloaded, so compareSources asks them after a pause.
		isDeferred := refusalCount >= c.GetCommittee().GetWeakQuorum() && targetCount == c.GetCommittee().GetWeakQuorum() && c.isDeferrable(ctx, m.heads) && len(m.listOverloadCandidates()) > 0
		if index >= 0 && !isDeferred {
			next, limits, ctx := idle[index], *m.limits, c.deferHandshakes(ctx, m.heads)
			if targetCount == c.GetCommittee().GetWeakQuorum() { // A timeout would add a handshake as well.
				limits.stall = max(limits.stall, 2*c.getFailoverTimeout())
			}
			asked, idle = append(asked, next), slices.Delete(idle, index, index+1)
			requests.Go(func() {
				startTime := time.Now()
				head, err := c.fetchHead(ctx, next, &limits, m.newHeadRequest(next, targetCount))
				if err == nil {
					head.requestDuration = time.Since(startTime)
				}
				results <- headResult{source: next, head: head, err: err, isSlow: time.Since(startTime) >= hedgeDelay}
			})
			continue
		} else if len(asked) == 0 {
			break
		}
		activeTimer := hedgeTimer
		if !hasHead && countGroups(asked) >= c.GetCommittee().GetWeakQuorum() {
			activeTimer = nil
		}
		select {
		case <-activeTimer:
			spareCount += c.GetCommittee().GetMaxFaultyCount()
			hedgeTimer = time.After(hedgeDelay * time.Duration(spareCount))
		case result := <-results:
			if !slices.Contains(asked, result.source) {
				continue
			}
			asked = slices.DeleteFunc(asked, func(other source) bool { return other == result.source })
			if result.isSlow { // A stale head is a failure as well.
				slowFailureCounts[result.source.getGroup()]++
			}
			if result.err != nil {
				if m.recordFailure(ctx, result.source, result.err); getResponseCode(result.err) == protocol.CodeOverloaded {
					refusalCount++
				}
				continue
			} else if err := m.addHead(ctx, result.head); err != nil {
				return nil, err
			}
			if duration := result.head.requestDuration; activeTimer == nil {
				hedgeTimer = time.After(max(hedgeDelay-duration, 2*duration))
			}
			hasHead = true
			if slices.ContainsFunc(m.listHeadSources(), result.source.hasGroupOf) {
				superseded = append(superseded, slices.DeleteFunc(slices.Clone(asked), func(other source) bool { return !other.hasGroupOf(result.source) })...)
				asked = slices.DeleteFunc(asked, result.source.hasGroupOf)
			}
		}
	}
	slices.SortFunc(m.heads, func(a, b *candidate) int {
		return slices.Index(preference, a.source) - slices.Index(preference, b.source)
	})
	for _, overtaken := range asked {
		c.sources.demoteSource(overtaken, c.getRoundPeriod())
	}
	return slices.Concat(idle, asked, superseded), nil
}

// newHeadRequest asks for the proof from base together with the head, which saves a request. For a
// comparison of mirrors it does not, because their caches keep a separate proof for longer.
func (m *comparison) newHeadRequest(asked source, targetCount int) transport.Request {
	if m.base == nil || asked.depotIndex < 0 && targetCount > 1 {
		return transport.Request{Path: httpapi.PathHead}
	}
	return transport.Request{Path: fmt.Sprintf("%s?%s=%d", httpapi.PathHead, httpapi.QueryKnownSize, m.base.Checkpoint.Checkpoint.Size)}
}

func (m *comparison) listHeadSources() []source { return listSources(m.heads) }

func listSources(heads []*candidate) (sources []source) {
	for _, head := range heads {
		sources = append(sources, head.source)
	}
	return sources
}

// addHead inserts head, which breaks the invariant of heads until linkHeads is called.
func (m *comparison) addHead(ctx context.Context, head *candidate) error {
	err := m.client.checkFreshness(head, m.base)
	if recovered := m.client.recoveredStatement; m.base == nil && recovered != nil && head.getSize() < recovered.Checkpoint.Checkpoint.Size {
		err = fmt.Errorf("%w: size is %d, but the last receipt has size %d", ErrStale, head.getSize(), recovered.Checkpoint.Checkpoint.Size)
	}
	switch {
	case err == nil:
		m.heads = append(m.heads, head)
	case isFatal(err):
		return err
	default:
		m.staleHeads = append(m.staleHeads, head)
		m.recordFailure(ctx, head.source, err)
	}
	return nil
}

// linkHeads drops the largest head until its source proves that it extends all others. Only
// that source is known to have the log, so only its head is dropped.
func (m *comparison) linkHeads(ctx context.Context) error {
	slices.SortStableFunc(m.heads, func(a, b *candidate) int { return cmp.Compare(b.getSize(), a.getSize()) })
	for len(m.heads) > 0 {
		err := m.linkLargestHead(ctx)
		if err == nil || isFatal(err) {
			return err
		}
		m.recordFailure(ctx, m.heads[0].source, err)
		m.heads = m.heads[1:]
	}
	return nil
}

func (m *comparison) linkLargestHead(ctx context.Context) error {
	var statements []*Statement
	if m.base != nil {
		statements = append(statements, m.base.getStatement())
	} else if m.client.recoveredStatement != nil {
		statements = append(statements, m.client.recoveredStatement)
	}
	for _, head := range slices.Concat(m.heads[1:], m.staleHeads) {
		statements = append(statements, head.getStatement())
	}
	provers := m.listHeadSources()
	if len(m.askedSources) == 0 { // The only head came with a long poll or a receipt.
		provers = m.client.listHedgedProvers(provers[0])
	}
	for _, statement := range statements {
		if err := m.client.provePrefix(ctx, provers, m.limits, statement, m.heads[0]); err != nil {
			return err
		}
	}
	return nil
}

func (m *comparison) recordFailure(ctx context.Context, failed source, err error) {
	if ctx.Err() != nil {
		return
	}
	m.failures = slices.DeleteFunc(m.failures, func(earlier error) bool {
		sourceError, _ := errors.AsType[*SourceError](earlier)
		return sourceError.URL == failed.target.URL && !errors.Is(earlier, ErrVerification)
	})
	m.failures = append(m.failures, m.client.recordFailure(failed, err))
	// Only one store of each depot counts, because timeouts are doubled for a cause that is no faulty depot.
	if !slices.ContainsFunc(m.timedOutSources, failed.hasGroupOf) && isTimeout(err) {
		m.timedOutSources = append(m.timedOutSources, failed)
	}
	if slices.Contains(m.timedOutSources, failed) {
		m.limits.recordFailure(m.client.GetCommittee(), err)
	}
	if failed.depotIndex >= 0 {
		count := &m.overloadCounts[failed.depotIndex]
		if *count = max(0, *count-1); getResponseCode(err) == protocol.CodeOverloaded {
			*count = maxFailuresAfterOverload
		}
	}
	if isRetryable(err) {
		m.retrySources = append(m.retrySources, failed)
	}
}
