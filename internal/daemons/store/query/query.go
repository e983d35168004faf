// Package query answers the JSON queries of the ledger explorer from a store's mirror. The
// results carry no proofs; a reader verifies them with the commands that the explorer shows.
//
// A query reads a number of summaries, manifests and blocks that limits.go bounds, and sees
// the ledger at one height. Only the index of the history reads every summary, once after a
// start. A Service is safe for concurrent use.
package query

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// Service executes queries.
type Service struct {
	mirror  *mirror.Mirror
	reports UnitReports
	history historyIndex
	// core admits one query at a time, so readers cannot starve the rounds of CPU. It guards the
	// fields below.
	core       transport.AddressMutex
	manifests  *lru.Cache[protocol.Hash, *protocol.Manifest]
	faultLists *lru.Cache[faultListID, []UnitHealth]
	names      nameIndex
	activity   activityIndex
}

// NewService returns the service of the ledger in source.
func NewService(source *mirror.Mirror, reports UnitReports) *Service {
	s := &Service{mirror: source, reports: reports}
	s.manifests, _ = lru.New[protocol.Hash, *protocol.Manifest](maxCachedManifests) // Fails only for a length below 1.
	s.faultLists, _ = lru.New[faultListID, []UnitHealth](maxCachedFaultLists)
	s.history.current.installedModels = []installedModel{{model: source.GetNetwork().Genesis.Model}}
	return s
}

// Ledger is the ledger at one height. Its methods are the queries.
type Ledger struct {
	*Service
	db       *ledgerdb.DB
	snapshot *chain.Snapshot
	updates  []chain.Update
	retained mirror.RetainedRounds
}

// Execute calls query with the current ledger, one query of service at a time and in turn for each address.
// It fails with protocol.CodeOverloaded if the wait takes longer than queueTimeout.
func Execute[T any](ctx context.Context, service *Service, query func(*Ledger) (T, error)) (result T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	unlock, err := service.core.Lock(ctx)
	if err != nil {
		return result, protocol.Errorf(protocol.CodeOverloaded, "query did not start within %v", queueTimeout)
	}
	defer unlock()
	return query(service.getLedger())
}

func (s *Service) getLedger() *Ledger {
	view, _ := s.mirror.Watch()
	return &Ledger{Service: s, db: s.mirror.GetDB(), snapshot: view.Snapshot, updates: view.Updates, retained: s.mirror.GetRetainedRounds()}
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
	// Governance changes with every proposal.
	Governance protocol.Hash `json:"governance"`
	// Released is the model that stops serve. It is absent in protocol version 1.
	Released protocol.RoundModel `json:"released,omitzero"`
	// IsHeld is true while operators suspend releases, and HasPendingModel while a rollback or a new model
	// awaits the next round.
	IsHeld          bool `json:"held"`
	HasPendingModel bool `json:"pending_model"`
	// IsIncomplete is true while the store fetches older blocks.
	IsIncomplete bool `json:"incomplete"`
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
		Governance:      snapshot.State.Governance,
		Released:        snapshot.State.Release.Released,
		IsHeld:          snapshot.State.Release.IsHeld,
		HasPendingModel: snapshot.PendingModel != nil,
		IsIncomplete:    s.mirror.GetDB().GetGap() != nil,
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

// Position selects a page of a growing list that is shown newest first. The page omits the Offset
// newest items, and all but the End oldest. With End, new items do not move it.
type Position struct{ Offset, End uint64 }

// buildReversePage returns the page at position of count items. listItems returns a new slice of the
// items with indexes start to end-1, oldest first.
func buildReversePage[Item any](count uint64, position Position, listItems func(start, end uint64) ([]Item, error)) (*Page[Item], error) {
	end := min(count-min(count, position.Offset), position.End)
	items, err := listItems(end-min(end, pageLength), end)
	slices.Reverse(items)
	return &Page[Item]{Offset: int(count - end), Limit: pageLength, Total: int(count), Items: append([]Item{}, items...)}, err
}
