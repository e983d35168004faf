package client

import (
	"context"
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// The roster that a client knows may be outdated, and the only depots that still match it may be
// stale or hostile. The functions here find the others.

// listUnaskedSources returns the sources that may have the heads which m lacks, and that m has not asked. It
// lowers quorum if they are the stores of a smaller committee.
func (m *comparison) listUnaskedSources(ctx context.Context, quorum *int) []source {
	sources := m.listUnpinnedSources()
	// Retired validator keys can sign any roster, so its stores would not make a returning client's
	// comparison include an honest depot, however long the others have been unreachable.
	c := m.client
	if len(sources) == 0 && m.base == nil && !c.hasLostView && len(m.heads) > 0 && len(c.sources.mirrors) == 0 {
		if roster, err := c.fetchRoster(ctx, c.listSourcesForHeads(m.heads), nil, m.heads[0].head.Last.State.Roster); err == nil {
			sources, *quorum = c.sources.listForRoster(roster), min(*quorum, roster.GetCommittee().GetWeakQuorum())
		}
	}
	return slices.DeleteFunc(sources, func(other source) bool { return slices.Contains(m.askedSources, other) })
}

// listUnpinnedSources returns, without a pinned key, the stores that presented another key than the
// expected one and have not been asked in that way.
func (m *comparison) listUnpinnedSources() (sources []source) {
	for _, store := range m.askedSources {
		store.target.Key = protocol.PublicKey{}
		if !slices.Contains(m.askedSources, store) && !slices.Contains(sources, store) && slices.ContainsFunc(m.failures, func(failure error) bool {
			sourceError, _ := errors.AsType[*SourceError](failure)
			return sourceError.URL == store.target.URL && isKeyMismatch(failure)
		}) {
			sources = append(sources, store)
		}
	}
	return sources
}

// listProvers returns the sources that may have a proof for views: the stores of their rosters, and those of the client.
func (c *Client) listProvers(views ...*View) []source {
	provers := c.sources.listForRead()
	for _, view := range views {
		if len(c.sources.mirrors) == 0 && view.Roster.Validate() == nil {
			provers = append(provers, slices.DeleteFunc(c.sources.listForRoster(&view.Roster), func(store source) bool {
				return slices.ContainsFunc(provers, func(known source) bool { return known.target.URL == store.target.URL })
			})...)
		}
	}
	for index := range provers {
		if provers[index].depotIndex >= 0 { // A proof verifies itself, and the store key may have changed.
			provers[index].target.Key = protocol.PublicKey{}
		}
	}
	return provers
}

func isKeyMismatch(err error) bool { return errors.Is(err, httpclient.ErrKeyMismatch) }

// isRosterOutdated reports whether, given failures, store keys have changed and all the other sources
// may belong to faulty depots.
func (c *Client) isRosterOutdated(sources []source, failures map[source]error) bool {
	hasKeyMismatch := slices.ContainsFunc(sources, func(store source) bool { return isKeyMismatch(failures[store]) })
	remaining := slices.DeleteFunc(slices.Clone(sources), func(store source) bool { return failures[store] != nil })
	return hasKeyMismatch && countGroups(remaining) < c.GetCommittee().GetWeakQuorum()
}

// syncAfterKeyMismatch replaces the roster of the submission in the background if err shows that it may be outdated.
func (s *submission) syncAfterKeyMismatch(err error) {
	if !isKeyMismatch(err) {
		return
	}
	s.rosterSyncOnce.Do(func() { s.pollGroup.Go(func() { _ = s.syncThroughOutage() }) })
}

// syncThroughOutage advances the view, and ends the submission after a fatal error.
func (s *submission) syncThroughOutage() error {
	err := RetryWhileUnavailable(s.ctx, func() error {
		_, err := s.client.Sync(s.ctx)
		return err
	})
	if isFatal(err) {
		s.finish(nil, err)
	}
	return err
}
