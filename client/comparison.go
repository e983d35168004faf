package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/transport"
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
	// retrySources holds the sources whose failure may pass.
	retrySources []source
}

// collectHeads asks sources, in order and in parallel batches, until it has targetCount heads.
// It returns only fatal errors. It links the heads after the last batch: the head of a later
// batch is usually the largest, and would need every proof again.
func (m *comparison) collectHeads(ctx context.Context, sources []source, targetCount int) error {
	isLinked := true
	for ctx.Err() == nil {
		var batch []source
		var err error
		switch batch, sources = m.selectBatch(sources, targetCount-len(m.heads)); {
		case len(batch) > 0:
			isLinked, err = false, m.fetchBatch(ctx, batch)
		case isLinked:
			return nil
		default:
			isLinked, err = true, m.linkHeads(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchBatch adds the heads of batch, which it requests in parallel.
func (m *comparison) fetchBatch(ctx context.Context, batch []source) error {
	heads, errs := make([]*candidate, len(batch)), make([]error, len(batch))
	var group sync.WaitGroup
	for index, source := range batch {
		group.Go(func() {
			heads[index], errs[index] = m.client.fetchHead(ctx, source, m.limits, transport.Request{Path: httpapi.PathHead})
		})
	}
	group.Wait()
	for index, source := range batch {
		if errs[index] != nil {
			m.recordFailure(ctx, source, errs[index])
		} else if err := m.addHead(ctx, heads[index]); err != nil {
			return err
		}
	}
	return nil
}

// selectBatch splits off at most count sources of distinct depots that have no head yet.
func (m *comparison) selectBatch(sources []source, count int) (batch, remainder []source) {
	isUsed := map[source]bool{}
	for _, head := range m.heads {
		isUsed[head.source.getGroup()] = true
	}
	for _, source := range sources {
		if len(batch) < count && !isUsed[source.getGroup()] {
			isUsed[source.getGroup()] = true
			batch = append(batch, source)
		} else {
			remainder = append(remainder, source)
		}
	}
	return batch, remainder
}

// addHead inserts head, which breaks the invariant of heads until linkHeads is called.
func (m *comparison) addHead(ctx context.Context, head *candidate) error {
	err := m.client.checkFreshness(head, m.base)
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

// linkHeads drops the largest head until its source proves that it extends all others. The
// burden lies there because only that source is known to have the log.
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
	}
	for _, head := range slices.Concat(m.heads[1:], m.staleHeads) {
		statements = append(statements, head.getStatement())
	}
	for _, statement := range statements {
		if err := m.client.provePrefix(ctx, m.limits, statement, m.heads[0]); err != nil {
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
	m.limits.recordFailure(err)
	if isRetryable(err) {
		m.retrySources = append(m.retrySources, failed)
	}
}

// hasKeyMismatch reports whether a store presented a key other than that of the roster.
func (m *comparison) hasKeyMismatch() bool {
	return slices.ContainsFunc(m.failures, func(err error) bool { return errors.Is(err, transport.ErrKeyMismatch) })
}
