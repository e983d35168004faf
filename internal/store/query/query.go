// Package query answers the JSON queries of the ledger explorer from a store's mirror. The
// results carry no proofs; a reader verifies them with the commands that the explorer shows.
//
// A query reads a number of summaries, manifests and blocks that limits.go bounds, and sees
// the ledger at one height. A Service is safe for concurrent use.
package query

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/internal/ledgerdb"
	"github.com/ciderlane/fedledger/internal/store/mirror"
	"github.com/ciderlane/fedledger/protocol"
)

// Service executes queries.
type Service struct {
	mirror *mirror.Mirror
	// core admits one query at a time, so readers cannot starve the rounds of CPU.
	core      *semaphore.Weighted
	manifests *lru.Cache[protocol.Hash, *protocol.Manifest]
}

// NewService returns the service of the ledger in source.
func NewService(source *mirror.Mirror) *Service {
	manifests, _ := lru.New[protocol.Hash, *protocol.Manifest](maxCachedManifests) // Fails only for a length below 1.
	return &Service{mirror: source, core: semaphore.NewWeighted(1), manifests: manifests}
}

// Ledger is the ledger at one height. Its methods are the queries.
type Ledger struct {
	db        *ledgerdb.DB
	snapshot  *chain.Snapshot
	updates   []chain.Update
	retained  mirror.RetainedRounds
	manifests *lru.Cache[protocol.Hash, *protocol.Manifest]
}

// Execute calls query with the current ledger, after all earlier queries have returned. It
// fails with protocol.CodeOverloaded if that takes longer than queueTimeout.
func (s *Service) Execute(ctx context.Context, query func(*Ledger) (any, error)) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if s.core.Acquire(ctx, 1) != nil {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "query did not start within %v", queueTimeout)
	}
	defer s.core.Release(1)
	return query(s.getLedger())
}

func (s *Service) getLedger() *Ledger {
	view, _ := s.mirror.Watch()
	return &Ledger{db: s.mirror.GetDB(), snapshot: view.Snapshot, updates: view.Updates, retained: s.mirror.GetRetainedRounds(), manifests: s.manifests}
}

// Overview describes the network and its current round.
type Overview struct {
	NetworkID   protocol.Hash `json:"network_id"`
	NetworkName string        `json:"network_name"`
	// Time is the ledger time by the store's clock, against which a browser counts down to the deadline.
	Time            protocol.Timestamp    `json:"time_ms"`
	Header          protocol.Header       `json:"header"`
	Round           protocol.Round        `json:"round"`
	RoundPeriod     protocol.Milliseconds `json:"round_period_ms"`
	MinUpdates      uint32                `json:"min_updates"`
	SummaryCount    uint64                `json:"summary_count"`
	ActiveUnitCount int                   `json:"active_unit_count"`
}

// GetOverview reads only memory, and does not wait for other queries.
func (s *Service) GetOverview() *Overview {
	snapshot := s.mirror.GetSnapshot()
	return &Overview{
		NetworkID:       snapshot.NetworkID,
		NetworkName:     s.mirror.GetNetwork().Genesis.Name,
		Time:            protocol.NewTimestamp(s.mirror.GetLedgerTime()),
		Header:          snapshot.Header,
		Round:           snapshot.State.Round,
		RoundPeriod:     snapshot.Config.Parameters.RoundPeriod,
		MinUpdates:      snapshot.Config.Parameters.MinUpdates,
		SummaryCount:    snapshot.State.SummaryCount,
		ActiveUnitCount: len(snapshot.Units.Active),
	}
}

// Page is the part of a list of Total items that starts at Offset and has at most Limit items.
type Page[T any] struct {
	Offset int `json:"offset"`
	Limit  int `json:"limit"`
	Total  int `json:"total"`
	Items  []T `json:"items"`
}

// buildPage converts the elements of list that the page at offset holds. A page beyond the
// end is empty.
func buildPage[Element, Item any](list []Element, offset uint64, convert func(Element) Item) Page[Item] {
	page := Page[Item]{Offset: int(min(offset, uint64(len(list)))), Limit: pageLength, Total: len(list), Items: []Item{}}
	for _, element := range list[page.Offset:min(page.Offset+pageLength, len(list))] {
		page.Items = append(page.Items, convert(element))
	}
	return page
}
