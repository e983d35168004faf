package localledger

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// retainedRoundsName is the metadata key of the RetainedRounds of the last stored block.
	retainedRoundsName = "retained-rounds"
	summariesPerLoad   = 1024
)

// RetainedRounds holds the first rounds whose blobs and models a store keeps and serves. Only
// aggregated rounds count toward them. They equal the fields of the state, except that those also
// count the void rounds of protocol version 1 and the empty ones of version 2, and can be greater.
type RetainedRounds struct {
	_                     struct{} `cbor:",toarray"`
	BlobsFrom, ModelsFrom uint64
	// VoidBlobsFrom also expires the blobs of the void rounds below it. Only void rounds with updates count toward it.
	VoidBlobsFrom uint64
}

// HasExpiredBlobs reports whether the store no longer keeps the blobs of the round of summary.
func (r RetainedRounds) HasExpiredBlobs(summary *protocol.Summary) bool {
	return summary.Round < r.BlobsFrom || summary.Outcome == protocol.OutcomeVoid && summary.Round < r.VoidBlobsFrom
}

// Retention holds the RetainedRounds of each task.
type Retention map[protocol.TaskName]RetainedRounds

// ReadRetention returns the fields of the states of all tasks of snapshot.
func ReadRetention(snapshot *chain.Snapshot) Retention {
	retention := Retention{}
	for _, task := range snapshot.ListTasks() {
		state := &task.State
		retention[state.Task] = RetainedRounds{
			BlobsFrom: state.BlobsRetainedFrom, ModelsFrom: state.ModelsRetainedFrom, VoidBlobsFrom: state.VoidBlobsRetainedFrom,
		}
	}
	return retention
}

// computeRetention returns that of the last verified block. Only the default task has rounds of the protocol
// versions whose states expire too much.
func (l *Ledger) computeRetention() Retention {
	retention := ReadRetention(l.chain.GetSnapshot())
	retention[protocol.DefaultTask] = l.retention.RetainedRounds
	return retention
}

// HasExpiredBlobs reports whether the stored ledger shows that the blobs of task in round have expired.
func (l *Ledger) HasExpiredBlobs(task protocol.TaskName, round uint64) bool {
	retained := l.GetRetention()[task]
	if round < retained.BlobsFrom || round >= retained.VoidBlobsFrom {
		return round < retained.BlobsFrom
	}
	summary, err := l.options.DB.SelectTask(task).FindSummary(round)
	return err == nil && retained.HasExpiredBlobs(summary)
}

// GetRetention returns the retained rounds of the stored ledger, which never decrease. The map is read-only.
func (l *Ledger) GetRetention() Retention { return *l.retainedRounds.Load() }

// retentionTracker derives RetainedRounds from consecutive blocks.
type retentionTracker struct {
	RetainedRounds
	db *ledgerdb.DB
	// aggregatedRounds and voidRounds list the rounds with updates of the summaries from firstIndex, ascending.
	aggregatedRounds, voidRounds []uint64
	firstIndex                   uint64
	// genesisVersion is the earliest protocol version whose rules the fields of the state reflect.
	genesisVersion uint64
	// hasAppliedHistory is true once applyHistory has succeeded.
	hasAppliedHistory bool
}

// loadRetentionTracker continues from the last block of db, which has state. A database without
// the metadata belongs to a store that lacks what state has expired, unless it began at a snapshot.
func loadRetentionTracker(db *ledgerdb.DB, state *protocol.State, genesisVersion uint64) (*retentionTracker, error) {
	isStateExact := genesisVersion >= protocol.Version3
	retained := &RetainedRounds{BlobsFrom: state.BlobsRetainedFrom, ModelsFrom: state.ModelsRetainedFrom, VoidBlobsFrom: state.VoidBlobsRetainedFrom}
	if hasUsedSyncPoint, err := db.HasUsedSyncPoint(); err != nil {
		return nil, err
	} else if hasUsedSyncPoint && !isStateExact {
		retained.VoidBlobsFrom = 0
		if genesisVersion == protocol.Version1 {
			retained = &RetainedRounds{}
		}
	}
	data, err := db.GetMetadata(retainedRoundsName)
	if data != nil && !isStateExact {
		retained, err = protocol.Decode[RetainedRounds](data)
	}
	if err != nil {
		return nil, err
	}
	return &retentionTracker{RetainedRounds: *retained, db: db, firstIndex: state.SummaryCount, genesisVersion: genesisVersion}, nil
}

// addBlock advances past result. After an error, more stays retained until a later call succeeds.
func (t *retentionTracker) addBlock(result *chain.Result) error {
	state := &result.Snapshot.State
	if t.genesisVersion >= protocol.Version2 {
		t.BlobsFrom, t.ModelsFrom = state.BlobsRetainedFrom, state.ModelsRetainedFrom
	}
	if t.genesisVersion >= protocol.Version3 {
		t.VoidBlobsFrom = state.VoidBlobsRetainedFrom
		return nil
	}
	t.aggregatedRounds, t.voidRounds = appendCountedRounds(t.aggregatedRounds, t.voidRounds, result.Summaries)
	if !t.hasAppliedHistory && t.db.GetGap() == nil {
		if err := t.applyHistory(); err != nil {
			return err
		}
		t.hasAppliedHistory = true
	}
	return t.applyState(state)
}

// applyHistory repeats the last expiry of the stored blocks, which a snapshot may have skipped. If
// the retention has grown since, the store would otherwise request content that its peers have deleted.
func (t *retentionTracker) applyHistory() error {
	lastHeight := t.db.GetSize() - 1
	_, lastState, err := t.db.GetHeaderAndState(lastHeight)
	if err != nil {
		return err
	}
	for _, hasExpired := range []func(*protocol.State) bool{
		func(state *protocol.State) bool { return state.BlobsRetainedFrom == lastState.BlobsRetainedFrom },
		func(state *protocol.State) bool { return state.ModelsRetainedFrom == lastState.ModelsRetainedFrom },
		func(state *protocol.State) bool {
			return state.VoidBlobsRetainedFrom == lastState.VoidBlobsRetainedFrom
		},
	} {
		expiryState := lastState
		for low, high := uint64(0), lastHeight; low < high; {
			height := (low + high) / 2
			_, state, err := t.db.GetHeaderAndState(height)
			if err != nil {
				return err
			}
			if hasExpired(state) {
				high, expiryState = height, state
			} else {
				low = height + 1
			}
		}
		past := retentionTracker{RetainedRounds: t.RetainedRounds, db: t.db, firstIndex: expiryState.SummaryCount}
		if err := past.applyState(expiryState); err != nil {
			return err
		}
		t.RetainedRounds = past.RetainedRounds
	}
	return nil
}

// applyState applies the retention of state, whose last summary is also the tracker's.
func (t *retentionTracker) applyState(state *protocol.State) error {
	if err := t.advanceFirstRound(&t.BlobsFrom, &t.aggregatedRounds, t.BlobsFrom, state.BlobsRetainedFrom, state.Retention.BlobRounds); err != nil {
		return err
	}
	voidStart, voidLimit := max(t.BlobsFrom, t.VoidBlobsFrom), max(state.BlobsRetainedFrom, state.VoidBlobsRetainedFrom)
	if err := t.advanceFirstRound(&t.VoidBlobsFrom, &t.voidRounds, voidStart, voidLimit, state.Retention.BlobRounds); err != nil {
		return err
	}
	return t.advanceFirstRound(&t.ModelsFrom, &t.aggregatedRounds, t.ModelsFrom, state.ModelsRetainedFrom, state.Retention.ModelRounds)
}

// advanceFirstRound raises *firstRound to the length-th latest element of *rounds, up to limit.
// Both point into t. It loads no more summaries once the lists reach below start.
func (t *retentionTracker) advanceFirstRound(firstRound *uint64, rounds *[]uint64, start, limit, length uint64) error {
	if start >= limit || length == protocol.RetainForever {
		return nil
	}
	for uint64(len(*rounds)) < length {
		if t.firstIndex == 0 || len(t.aggregatedRounds) > 0 && t.aggregatedRounds[0] < start {
			return nil
		}
		startIndex := t.firstIndex - min(t.firstIndex, summariesPerLoad)
		summaries, err := t.db.ListSummaries(startIndex, t.firstIndex)
		if err != nil {
			return err
		}
		aggregatedRounds, voidRounds := appendCountedRounds(nil, nil, summaries)
		t.aggregatedRounds, t.voidRounds, t.firstIndex = slices.Concat(aggregatedRounds, t.aggregatedRounds), slices.Concat(voidRounds, t.voidRounds), startIndex
	}
	*firstRound = max(*firstRound, min(limit, (*rounds)[uint64(len(*rounds))-length]))
	return nil
}

func appendCountedRounds(aggregatedRounds, voidRounds []uint64, summaries []protocol.Summary) (_, _ []uint64) {
	for index := range summaries {
		if summary := &summaries[index]; summary.Outcome == protocol.OutcomeAggregated {
			aggregatedRounds = append(aggregatedRounds, summary.Round)
		} else if summary.IsCountedVoidRound() {
			voidRounds = append(voidRounds, summary.Round)
		}
	}
	return aggregatedRounds, voidRounds
}

// loadChain returns to the last stored block.
func (l *Ledger) loadChain() (err error) {
	if l.chain, err = l.options.DB.LoadChain(); err != nil {
		return err
	}
	if l.retention, err = loadRetentionTracker(l.options.DB, &l.chain.GetSnapshot().State, l.options.Network.Genesis.Version); err != nil {
		return err
	}
	l.retainedRounds.Store(new(l.computeRetention()))
	return nil
}
