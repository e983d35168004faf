package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// comparison collects heads of distinct depots that all belong to one log.
type comparison struct {
	client *Client
	limits *timeouts
	// base is the stored view, or nil.
	base *View
	// heads is sorted by descending size, and the first one provably extends base and all others.
	heads []*signedHead
	// staleHeads are older than base. They do not count, but may prove a conflict.
	staleHeads []*signedHead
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
		if sources, err = m.fetchHeads(ctx, sources, targetCount); err == nil {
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

type (
	headOutcome = hedge.Outcome[source, *signedHead]
	headResult  = hedge.Result[source, *signedHead]
)

// fetchHeads requests as many heads as are missing, and returns the sources that have not answered.
// Whenever a head is late, it asks two depots more, so two hostile ones cost one hedge delay. Of three
// requests, one goes to an honest depot. They are late only in relation to the first head, so that
// overloaded depots get no further handshakes. After maxSlowStoreCount slow failures of a depot, it asks
// the other stores of that depot at once, so listing many gains it nothing.
func (m *comparison) fetchHeads(ctx context.Context, sources []source, targetCount int) (_ []source, fatalErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, hedgeDelay, refusalCount := m.client, m.client.getDelayedRaceConfig().HedgeDelay, m.plainRefusalCount
	weakQuorum, missingCount := c.GetCommittee().GetWeakQuorum(), targetCount-len(m.heads)
	m.plainRefusalCount = 0
	// Among equal heads, that of the preferred source comes first and serves the further requests.
	preference, slowFailureCounts := append(m.listHeadSources(), sources...), map[source]int{}
	hasHead := func(store source) bool { return slices.ContainsFunc(m.listHeadSources(), store.hasGroupOf) }
	var mutex sync.Mutex // It orders the reads of m in Ask and its changes.
	result := hedge.Quorum[source, *signedHead]{
		Sources: sources, AnswerCount: missingCount, SpareCount: c.GetCommittee().GetMaxFaultyCount(),
		AreSiblings: source.hasGroupOf,
		Ask: func(ctx context.Context, asked source) (*signedHead, error) {
			mutex.Lock()
			ctx, limits := c.deferHandshakes(ctx, m.heads), *m.limits
			mutex.Unlock()
			if targetCount == weakQuorum { // A timeout would add a handshake as well.
				limits.stall = max(limits.stall, 2*c.getFailoverTimeout())
			}
			return c.fetchHead(ctx, asked, &limits, m.newHeadRequest(asked, targetCount))
		},
		CanStart: func(next source, hasRoom bool, result *headResult) bool {
			if slices.ContainsFunc(result.Open, next.hasGroupOf) {
				hasRoom = slowFailureCounts[next.getGroup()] >= maxSlowStoreCount
			}
			// The other depots are probably as overloaded, so compareSources asks them after a pause.
			isDeferred := refusalCount >= weakQuorum && targetCount == weakQuorum && c.isDeferrable(ctx, m.heads) &&
				len(m.listSourcesToRetry()) > 0
			return hasRoom && !hasHead(next) && !isDeferred
		},
		GetHedgeDelay: func(_ source, result *headResult) time.Duration {
			delay := hedgeDelay * time.Duration(max(1, len(result.Answers)+len(result.Open)-missingCount))
			if len(result.Answers) > 0 {
				return max(delay, 3*result.Answers[0].Duration)
			} else if countGroups(result.Open) >= weakQuorum {
				return hedge.NoHedge
			}
			return delay
		},
		OnOutcome: func(ended *headOutcome) {
			mutex.Lock()
			defer mutex.Unlock()
			if m.recordFailure(ctx, ended.Source, ended.Err); ended.Err == nil && fatalErr == nil {
				ended.Value.requestDuration = ended.Duration
				if fatalErr = m.addHead(ctx, ended.Value); fatalErr != nil {
					cancel()
				} else if !hasHead(ended.Source) {
					ended.Err = ErrStale
				}
			} else if getResponseCode(ended.Err) == protocol.CodeOverloaded {
				refusalCount++
			}
			if ended.Duration >= hedgeDelay {
				slowFailureCounts[ended.Source.getGroup()]++
			}
		},
	}.Run(ctx)
	slices.SortFunc(m.heads, func(a, b *signedHead) int {
		return slices.Index(preference, a.source) - slices.Index(preference, b.source)
	})
	for _, overtaken := range slices.DeleteFunc(slices.Clone(result.Open), hasHead) {
		c.sources.demoteSource(overtaken, c.getRoundPeriod())
	}
	return append(result.Unasked, result.Open...), fatalErr
}

// newHeadRequest asks for the proof from base together with the head, which saves a request. For a
// comparison of mirrors it does not, because their caches keep a separate proof for longer.
func (m *comparison) newHeadRequest(asked source, targetCount int) httpclient.Request {
	if m.base == nil || asked.depotIndex < 0 && targetCount > 1 {
		return httpclient.Request{Path: httpapi.PathHead}
	}
	return httpclient.Request{Path: fmt.Sprintf("%s?%s=%d", httpapi.PathHead, httpapi.QueryKnownSize, m.base.Checkpoint.Checkpoint.Size)}
}

func (m *comparison) listHeadSources() []source { return listSources(m.heads) }

func listSources(heads []*signedHead) (sources []source) {
	for _, head := range heads {
		sources = append(sources, head.source)
	}
	return sources
}

// addHead inserts head, which breaks the invariant of heads until linkHeads is called.
func (m *comparison) addHead(ctx context.Context, head *signedHead) error {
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
	slices.SortStableFunc(m.heads, func(a, b *signedHead) int { return cmp.Compare(b.getSize(), a.getSize()) })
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

// recordFailure ignores a nil err.
func (m *comparison) recordFailure(ctx context.Context, failed source, err error) {
	if err == nil || ctx.Err() != nil {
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
