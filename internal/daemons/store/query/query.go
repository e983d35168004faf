// Package query answers the JSON queries of the ledger explorer from a store's local ledger. The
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

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// Service executes queries.
type Service struct {
	ledger    *localledger.Ledger
	reports   UnitReports
	histories localledger.TaskMap[historyIndex]
	finder    summaryFinder
	durations durationLog
	phases    *lru.Cache[taskRound, *Phases]
	// core admits one query at a time, so readers cannot starve the rounds of CPU. It guards the
	// fields below.
	core       httpserver.AddressMutex
	manifests  *lru.Cache[protocol.Hash, *protocol.Manifest]
	faultLists *lru.Cache[faultListID, []UnitHealth]
	names      nameIndex
	activities localledger.TaskMap[activityIndex]
}

// NewService returns the service of the ledger in source.
func NewService(source *localledger.Ledger, reports UnitReports) *Service {
	s := &Service{ledger: source, reports: reports, finder: newSummaryFinder()}
	s.manifests, _ = lru.New[protocol.Hash, *protocol.Manifest](maxCachedManifests) // Fails only for a length below 1.
	s.faultLists, _ = lru.New[faultListID, []UnitHealth](maxCachedFaultLists)
	s.durations.rounds, _ = lru.New[taskRound, [3][]protocol.Milliseconds](maxTimedRounds)
	s.phases, _ = lru.New[taskRound, *Phases](maxTimedRounds)
	s.histories.GetValue(protocol.DefaultTask).current.installedModels = []installedModel{{model: source.GetNetwork().Genesis.Model}}
	return s
}

// Ledger is the ledger of one task at one height. Its methods are the queries.
type Ledger struct {
	*Service
	view *localledger.View
	db   *ledgerdb.DB
	// The other fields belong to task.
	task      protocol.TaskName
	summaries ledgerdb.TaskDB
	activity  *activityIndex
	snapshot  *chain.Snapshot
	updates   []chain.Update
	retained  localledger.RetainedRounds
}

// Execute calls query with the current ledger of task, one query of service at a time and in turn for each address.
// It fails with protocol.CodeOverloaded if the wait takes longer than queueTimeout.
func Execute[T any](ctx context.Context, service *Service, task protocol.TaskName, query func(*Ledger) (T, error),
) (result T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	unlock, err := service.core.Lock(ctx)
	if err != nil {
		return result, protocol.Errorf(protocol.CodeOverloaded, "query did not start within %v", queueTimeout)
	}
	defer unlock()
	ledger, err := service.GetLedger(task)
	if err != nil {
		return result, err
	}
	return query(ledger)
}

// GetLedger fails with protocol.CodeNotFound if the ledger lacks task.
func (s *Service) GetLedger(task protocol.TaskName) (*Ledger, error) {
	view, _ := s.ledger.Watch()
	if view.SelectTask(task) == nil {
		return nil, protocol.Errorf(protocol.CodeNotFound, "the ledger has no task %s", task)
	}
	return s.selectLedger(view, task), nil
}

func (s *Service) selectLedger(view *localledger.View, task protocol.TaskName) *Ledger {
	db, selected := s.ledger.GetDB(), view.SelectTask(task)
	return &Ledger{
		Service: s, view: view, db: db, task: task, summaries: db.SelectTask(task), activity: s.activities.GetValue(task),
		snapshot: selected.Snapshot, updates: selected.Updates, retained: s.ledger.GetRetention()[task],
	}
}

func (s *Service) listLedgers(view *localledger.View) (ledgers []*Ledger) {
	for _, task := range view.Snapshot.ListTaskNames() {
		ledgers = append(ledgers, s.selectLedger(view, task))
	}
	return ledgers
}

// getNetworkRound exceeds the round number of a task that is overdue or has ended.
func (l *Ledger) getNetworkRound() uint64 { return l.view.Snapshot.State.Round.Number }

// Overview describes the network, and the current round of one task.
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
	// Task and Tasks are absent until a proposal has added or paused a task.
	Task  *TaskOverview  `json:"task,omitempty"`
	Tasks []TaskOverview `json:"tasks,omitempty"`
}

// TaskOverview describes a task and its current round.
type TaskOverview struct {
	protocol.TaskSpec
	Round protocol.Round `json:"round"`
	// IsOverdue is true while later rounds run without the task, and UpdateCount counts the updates of Round.
	IsOverdue     bool   `json:"overdue"`
	UpdateCount   int    `json:"update_count"`
	SampleSize    uint32 `json:"sample_size"`
	RoundInterval uint32 `json:"round_interval"`
	ReleasedRound uint64 `json:"released_round"`
	SummaryCount  uint64 `json:"summary_count"`
}

func (l *Ledger) describeTask() TaskOverview {
	state, parameters, updateCount := &l.snapshot.State, &l.snapshot.Config.Parameters, len(l.updates)
	if l.snapshot.Manifest != nil {
		updateCount = len(l.snapshot.Manifest.Updates)
	}
	return TaskOverview{
		TaskSpec: *l.snapshot.GetTaskSpec(), Round: state.Round,
		IsOverdue:   l.snapshot.Manifest != nil && state.Round.Number < l.getNetworkRound(),
		UpdateCount: updateCount, SampleSize: parameters.SampleSize, RoundInterval: max(1, parameters.RoundInterval),
		ReleasedRound: state.Release.Released.Round, SummaryCount: state.SummaryCount,
	}
}

// GetOverview reads only memory, and needs no Execute.
func (l *Ledger) GetOverview() *Overview {
	s, snapshot := l.Service, l.snapshot
	overview := &Overview{
		NetworkID:       snapshot.NetworkID,
		NetworkName:     s.ledger.GetNetwork().Genesis.Name,
		Time:            protocol.NewTimestamp(s.ledger.GetLedgerTime()),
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
		IsIncomplete:    s.ledger.GetDB().GetGap() != nil,
	}
	if l.view.Snapshot.State.HasTasks() {
		overview.Task = new(l.describeTask())
		for _, task := range s.listLedgers(l.view) {
			overview.Tasks = append(overview.Tasks, task.describeTask())
		}
	}
	return overview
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
