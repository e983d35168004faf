package query

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// history indexes the ledger of task up to height. Its lists are in the order of rounds, and grow or are replaced,
// so a copy stays valid.
type history struct {
	task                 protocol.TaskName
	height, summaryCount uint64
	events               []Event
	// markerChanges holds the heights at which the governance.Marker changed.
	markerChanges []uint64
	// roundModels holds the result of each aggregated round, in 32 bytes.
	roundModels []roundModel
	// manifests holds the manifest of each finished round, in 16 bytes.
	manifests []roundManifest
	// installedModels holds the model of the genesis and of each replacement.
	installedModels []installedModel
	// delayHeights holds the heights of the task's delayed proposals whose delay is not known to have ended.
	delayHeights []uint64
}

type roundModel struct {
	round uint64
	// prefixes has the order of listModelFiles.
	prefixes [3][8]byte
}

type roundManifest struct {
	round  uint64
	prefix [8]byte
}

type installedModel struct {
	height uint64
	model  protocol.ModelHashes
}

func listModelFiles(model *protocol.ModelHashes) [3]protocol.Hash {
	return [3]protocol.Hash{model.Model, model.Quantized, model.Optimizer}
}

// historyIndex keeps the history in memory. Service.Run and each reader extend it.
type historyIndex struct {
	mutex   sync.Mutex
	current history
}

// advanceTo returns a history that includes snapshot. It fails with ledgerdb.ErrIncomplete
// while db lacks blocks.
func (i *historyIndex) advanceTo(db *ledgerdb.DB, snapshot *chain.Snapshot) (*history, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	next := i.current
	next.task = snapshot.State.Task
	if next.height >= snapshot.Header.Height {
		return &next, nil
	}
	if db.GetGap() != nil {
		return nil, ledgerdb.ErrIncomplete
	}
	if err := next.addProposals(db, snapshot.Header.Height); err != nil {
		return nil, err
	}
	if err := next.addSummaries(db, snapshot.State.SummaryCount); err != nil {
		return nil, err
	}
	slices.SortStableFunc(next.events[len(i.current.events):], func(a, b Event) int { return cmp.Compare(a.Height, b.Height) })
	if err := next.linkEvents(db, len(i.current.events)); err != nil {
		return nil, err
	}
	// The last event of an overdue round commits after the proposals of later rounds. Readers share the old list.
	compareRounds := func(a, b Event) int { return cmp.Compare(a.Round, b.Round) }
	if !slices.IsSortedFunc(next.events[max(1, len(i.current.events))-1:], compareRounds) {
		next.events = slices.SortedStableFunc(slices.Values(next.events), compareRounds)
	}
	i.current = next
	return &next, nil
}

// linkEvents relates the events from index start to the earlier rounds and proposals.
func (h *history) linkEvents(db *ledgerdb.DB, start int) error {
	for index := start; index < len(h.events); index++ {
		event := &h.events[index]
		if (event.Kind == EventRollback || event.Kind == EventReturn) && *event.TargetRound > 0 {
			target, err := db.SelectTask(h.task).FindSummary(*event.TargetRound)
			if err != nil {
				return err
			}
			if event.baseRound = target.Round; target.Reason == protocol.ReasonSkipped {
				event.baseRound = target.FirstRound - 1
			}
		}
		for earlier := index - 1; earlier >= 0 && event.record != nil &&
			h.events[earlier].Round >= event.Round-event.record.OverdueRounds; earlier-- {
			if h.events[earlier].record == nil {
				continue
			}
			if record := *h.events[earlier].record; record.MarkReplacement(event.record) {
				h.events = slices.Clone(h.events) // Readers share the earlier events.
				h.events[earlier].record, h.events[earlier].Description = &record, record.Description
			}
		}
	}
	return nil
}

func (h *history) addProposals(db *ledgerdb.DB, lastHeight uint64) error {
	changes, err := governance.FindMarkerChanges(h.height, lastHeight, nil, func(heights []uint64) (markers []governance.Marker, _ error) {
		for _, height := range heights {
			header, state, err := db.GetHeaderAndState(height)
			if err != nil {
				return nil, err
			}
			markers = append(markers, governance.NewMarker(header, state))
		}
		return markers, nil
	})
	for index := 0; err == nil && index < len(changes); index++ {
		err = h.addBlock(db, changes[index])
	}
	h.height, h.markerChanges = lastHeight, append(h.markerChanges, changes...)
	return err
}

func (h *history) addBlock(db *ledgerdb.DB, height uint64) error {
	committed, err := db.GetBlock(height)
	if err != nil {
		return err
	}
	for _, entry := range committed.Block.Entries {
		if signed := entry.Proposal; signed != nil && signed.Proposal.Task == h.task && signed.Proposal.Action.GetInstalledConfig() != nil {
			h.installedModels = append(h.installedModels, installedModel{height, *signed.Proposal.Action.GetInstalledModel()})
			if signed.Proposal.DelayRounds > 0 {
				h.delayHeights = append(h.delayHeights, height)
			}
		}
	}
	records, err := loadProposalRecords(db, &committed.Block)
	for index := range records {
		event := newProposalEvent(&records[index])
		if records[index].Task != h.task { // It changes no model of this task.
			event.Kind, event.TargetRound = EventProposal, nil
		}
		h.events = append(h.events, event)
	}
	return err
}

func loadProposalRecords(db *ledgerdb.DB, block *protocol.Block) ([]governance.ProposalRecord, error) {
	parent, roster, err := loadParentRoster(db, block.Header.Height)
	if err != nil {
		return nil, err
	}
	state, err := ledgerdb.LoadObject[protocol.State](db, block.Header.State)
	if err != nil {
		return nil, err
	}
	records := governance.ListProposalRecords(block, parent, state, roster)
	return records, cmp.Or(nameChangedParameters(db, parent, block, records),
		governance.CountOverdueRounds(records, parent, db.GetObject))
}

// loadParentRoster returns the state before the block at height, and the roster that committed that block.
func loadParentRoster(db *ledgerdb.DB, height uint64) (*protocol.State, *protocol.Roster, error) {
	_, parent, err := db.GetHeaderAndState(max(1, height) - 1)
	if err != nil {
		return nil, nil, err
	}
	roster, err := ledgerdb.LoadObject[protocol.Roster](db, parent.Roster)
	return parent, roster, err
}

func (h *history) addSummaries(db *ledgerdb.DB, count uint64) error {
	for h.summaryCount < count {
		summaries, err := db.SelectTask(h.task).ListSummaries(h.summaryCount, min(count, h.summaryCount+summaryBatchLength))
		if err != nil {
			return err
		}
		for index := range summaries {
			summary := &summaries[index]
			if summary.Decision.Verdict != "" || summary.Released != (protocol.RoundModel{}) {
				h.events = append(h.events, newReleaseEvent(summary))
			}
			if err := h.addDelayEvent(db, summary); err != nil {
				return err
			}
			if summary.Reason != protocol.ReasonSkipped {
				h.manifests = append(h.manifests, roundManifest{summary.Round, [8]byte(summary.Manifest[:])})
			}
			if summary.Outcome == protocol.OutcomeAggregated {
				model := roundModel{round: summary.Round}
				for fileIndex, hash := range listModelFiles(&summary.Model) {
					copy(model.prefixes[fileIndex][:], hash[:])
				}
				h.roundModels = append(h.roundModels, model)
			}
		}
		h.summaryCount += uint64(len(summaries))
	}
	return nil
}

// Run extends the history in each round, so that no reader waits for it after a start or a rebuild.
func (s *Service) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		view, _ := s.ledger.Watch()
		for _, ledger := range s.listLedgers(view) {
			_, _ = ledger.getHistory() // A reader gets the same error.
		}
		round := view.Snapshot.State.Round.Number
		_, _ = s.ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool { return next.State.Round.Number != round }) // Fails only with ctx.
	}
	return nil
}

func (l *Ledger) getHistory() (*history, error) {
	return l.histories.GetValue(l.task).advanceTo(l.db, l.snapshot)
}

// ListProposalHeights returns the hints of client.ListProposals.
func (l *Ledger) ListProposalHeights() ([]uint64, error) {
	indexed, err := l.getHistory()
	if err != nil {
		return nil, err
	}
	return append([]uint64{}, indexed.markerChanges...), nil
}
