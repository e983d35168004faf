package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// A unit compares depots without a handshake. The store keys of three depots attest their logs for its nonces, and
// then one notice proves that its head extends all of them. One of the three is honest, exactly as in a comparison of
// heads over TLS, which remains the fallback and the only source of evidence.
//
// An attestation that the notice does not cover is never dropped unexamined: it may come from the only honest depot,
// beside a fork that retired keys have signed. Its store is asked for its head over TLS. A lie therefore costs one
// handshake at the depot that told it, and none at an honest one.

// errNeedsTLS is never returned to a caller of the package.
var errNeedsTLS = errors.New("attestations do not decide the comparison")

// claim is the log of a depot.
type claim struct {
	source source
	log    protocol.Checkpoint
	// head is nil until validators are known to have signed log, or an extension of it that this depot serves.
	head *signedHead
}

// isCounted reports whether c proves the answer of a depot that is not behind base.
func (c *claim) isCounted(base *View) bool {
	return c.log.Size >= base.Checkpoint.Checkpoint.Size && (c.head == nil || !c.head.isAnonymous)
}

// compareWithoutTLS tries to complete m.heads from attestations on routes, and sets m.isAttested if it has. Afterwards
// m.heads holds no anonymous head. The error is fatal.
func (m *comparison) compareWithoutTLS(ctx context.Context, routes ...route) (err error) {
	if m.base != nil {
		err = m.compareAttestations(ctx, routes)
	}
	m.heads = slices.DeleteFunc(m.heads, func(head *signedHead) bool { return head.isAnonymous })
	if errors.Is(err, errNeedsTLS) {
		return nil
	}
	return err
}

// compareAttestations returns nil if m.heads has the same head for each of at least three depots.
func (m *comparison) compareAttestations(ctx context.Context, routes []route) error {
	c := m.client
	var claims []*claim
	sources, committee := c.sources.listForRead(), c.GetCommittee()
	sources = sources[:min(len(sources), committee.Len(), notice.MaxAttesterCount)]
	for _, head := range slices.Concat(m.heads, m.staleHeads) {
		claims = append(claims, &claim{head.source, head.getLog(), head})
		if !head.isAnonymous {
			sources = slices.DeleteFunc(sources, head.source.hasGroupOf)
		}
	}
	listCounted := func() []*claim {
		return slices.DeleteFunc(slices.Clone(claims), func(other *claim) bool { return !other.isCounted(m.base) })
	}
	var refusalCount atomic.Int32
	fetchUnlessOverloaded := func(ctx context.Context, asked routedSource) (log protocol.Checkpoint, err error) {
		if int(refusalCount.Load()) >= committee.GetWeakQuorum() { // The other depots are probably as overloaded.
			return log, errNeedsTLS
		}
		if log, err = c.fetchAttestation(ctx, asked); getResponseCode(err) == protocol.CodeOverloaded {
			refusalCount.Add(1)
		}
		return log, err
	}
	// Each faulty depot can spoil one pass with its attestation, and one by withholding its notice.
	for range 1 + 2*committee.GetMaxFaultyCount() {
		missingCount := committee.GetWeakQuorum() - len(listCounted())
		result := askWithoutTLS(ctx, c, sources, routes, missingCount, fetchUnlessOverloaded)
		if len(result.Answers) < missingCount {
			m.recordMissingAttestations(result)
			return errNeedsTLS
		}
		for _, answer := range result.Answers {
			claims = append(claims, &claim{source: answer.Source.source, log: answer.Value})
			sources = slices.DeleteFunc(sources, answer.Source.hasGroupOf)
		}
		slices.SortStableFunc(claims, func(a, b *claim) int { return cmp.Compare(b.log.Size, a.log.Size) })
		head, err := m.fetchCoveringHead(ctx, claims, routes)
		if err != nil {
			return err
		}
		if claims, err = m.examineClaims(ctx, head, claims); err != nil {
			return err
		}
		if counted := listCounted(); len(counted) >= committee.GetWeakQuorum() && head.hasPrefix(claims[0].log) {
			return m.acceptHead(ctx, head, counted)
		}
	}
	return errNeedsTLS
}

// askWithoutTLS limits the time by which blocked routes delay the comparison over TLS.
func askWithoutTLS[Value any](ctx context.Context, c *Client, stores []source, routes []route, answerCount int,
	ask func(context.Context, routedSource) (Value, error),
) *hedge.Result[routedSource, Value] {
	timeout := c.getFailoverTimeout()
	if slices.Contains(routes, routePlain) {
		timeout *= plainTimeoutFactor
	}
	ctx, cancel := notify.WithActiveTimeout(ctx, timeout)
	defer cancel()
	return askOverRoutes(ctx, c, c.listRoutes(stores, routes...), answerCount, ask)
}

// recordMissingAttestations tells the comparison over TLS about overloaded depots and silent routes.
func (m *comparison) recordMissingAttestations(result *hedge.Result[routedSource, protocol.Checkpoint]) {
	silent := result.Open
	for _, failure := range result.Failures {
		if getResponseCode(failure.Err) == protocol.CodeOverloaded {
			m.overloadCounts[failure.Source.depotIndex] = maxFailuresAfterOverload
			m.plainRefusalCount++
		} else if !errors.Is(failure.Err, errNeedsTLS) {
			silent = append(silent, failure.Source)
		}
	}
	for _, asked := range silent {
		m.silentRoutes[asked.route] = len(result.Answers) == 0
	}
}

// fetchCoveringHead returns a head with its roots at the sizes of claims, which are sorted by descending size. It asks
// the depot with the largest log first, and sends no request if all depots have a head that the client has too.
func (m *comparison) fetchCoveringHead(ctx context.Context, claims []*claim, routes []route) (*signedHead, error) {
	c := m.client
	var sizes []uint64
	var stores []source
	for _, listed := range claims {
		if sizes = append(sizes, listed.log.Size); !slices.Contains(stores, listed.source) {
			stores = append(stores, listed.source)
		}
	}
	if sizes = slices.Compact(sizes); len(sizes) == 1 && len(m.heads) > 0 {
		return m.heads[0], nil
	}
	result := askWithoutTLS(ctx, c, stores, routes, 1,
		func(ctx context.Context, asked routedSource) (*signedHead, error) {
			head, err := c.fetchNotice(ctx, asked, m.base, sizes...)
			// With an old notice, a hostile depot could make honest ones prove their attestations over TLS.
			own := claims[slices.IndexFunc(claims, func(listed *claim) bool { return listed.source == asked.source })]
			if err == nil && head.getSize() < own.log.Size {
				return nil, fmt.Errorf("%w: notice has size %d, attested was %d", ErrStale, head.getSize(), own.log.Size)
			}
			return head, err
		})
	if len(result.Answers) == 0 {
		return nil, errNeedsTLS
	}
	return result.Answers[0].Value, nil
}

// examineClaims returns the claims that are prefixes of head, and the larger ones that validators have signed.
// If they have signed one that conflicts with head, it looks for evidence, and leaves the rest to TLS.
func (m *comparison) examineClaims(ctx context.Context, head *signedHead, claims []*claim) (kept []*claim, _ error) {
	for _, examined := range claims {
		if !head.hasPrefix(examined.log) && examined.head == nil {
			var err error
			if examined.head, err = m.fetchAttestedHead(ctx, examined); err != nil {
				m.recordFailure(ctx, examined.source, err)
				continue
			}
		}
		if !head.hasPrefix(examined.log) && examined.log.Size <= head.getSize() {
			return nil, cmp.Or(m.replaceHeads(ctx, examined.head, head), errNeedsTLS)
		}
		kept = append(kept, examined)
	}
	return kept, nil
}

// fetchAttestedHead makes the store of examined prove over TLS that validators have signed its attested log. It waits
// twice as long as a comparison over TLS does before it asks other depots instead.
func (m *comparison) fetchAttestedHead(ctx context.Context, examined *claim) (*signedHead, error) {
	c := m.client
	ctx, cancel := notify.WithActiveTimeout(ctx, 2*c.getDelayedRaceConfig().HedgeDelay)
	defer cancel()
	path := fmt.Sprintf("%s?%s=%d", httpapi.PathHead, httpapi.QueryKnownSize, examined.log.Size)
	head, err := c.fetchHead(ctx, examined.source, m.limits, httpclient.Request{Path: path})
	if err != nil {
		return nil, err
	}
	if err := checkpoint.VerifyConsistency(head.extension.Consistency, examined.log, head.getLog()); err != nil {
		return nil, fmt.Errorf("head does not extend the attestation of its store: %w", err)
	}
	return head, nil
}

// replaceHeads links heads to each other and to the stored checkpoint. The error is fatal.
func (m *comparison) replaceHeads(ctx context.Context, heads ...*signedHead) error {
	m.heads = nil
	for _, head := range heads {
		if err := m.addHead(ctx, head); err != nil {
			return err
		}
	}
	return m.linkHeads(ctx)
}

// acceptHead counts head once for each of claims, which it extends.
func (m *comparison) acceptHead(ctx context.Context, head *signedHead, claims []*claim) error {
	if err := m.replaceHeads(ctx, head); err != nil || len(m.heads) == 0 {
		return cmp.Or(err, errNeedsTLS)
	}
	m.heads, m.isAttested = nil, true
	for _, counted := range claims {
		attested := *head
		attested.source, attested.isAnonymous = counted.source, false
		m.heads = append(m.heads, &attested)
	}
	return nil
}
