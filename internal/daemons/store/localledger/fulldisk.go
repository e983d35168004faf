package localledger

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

var errSourceAhead = errors.New("source is ahead of the stored ledger")

// UnstoredLedger is the result of the committed blocks for which the disk has no space.
type UnstoredLedger struct {
	Snapshot *chain.Snapshot
	Retained Retention
	// ReusedModels maps each model that these blocks reinstall, as a rollback does, to the last round that
	// starts from it. Their other rounds start from the stored base model or from a new result.
	ReusedModels map[protocol.ModelHashes]uint64
}

// GetUnstoredLedger returns nil while the disk has space for the committed blocks.
func (l *Ledger) GetUnstoredLedger() *UnstoredLedger { return l.unstored.Load() }

// GetLatestSnapshot returns the snapshot of the highest committed block that the local ledger has verified,
// whether or not it is stored.
func (l *Ledger) GetLatestSnapshot() *chain.Snapshot {
	snapshot := l.GetSnapshot()
	if unstored := l.lastUnstored.Load(); unstored != nil && unstored.Header.Height > snapshot.Header.Height {
		return unstored
	}
	return snapshot
}

// recordBaseModel follows each block. It does not modify the map that l shares with its published copies.
func (l *UnstoredLedger) recordBaseModel(root *chain.Result, _ *protocol.CommittedBlock) {
	for _, task := range root.Snapshot.ListTaskNames() {
		result := root.SelectTask(task)
		round := &result.Snapshot.State.Round
		_, wasReused := l.ReusedModels[round.BaseModel]
		// An added task may start from a model of another one, and its first summary names that model.
		isInitial := round.BaseModel == result.Snapshot.GetTaskSpec().Initial.Model
		if result.HasOpenedRound &&
			(wasReused || isInitial || len(result.Summaries) == 0 || result.Summaries[0].Model != round.BaseModel) {
			l.ReusedModels = maps.Clone(l.ReusedModels)
			l.ReusedModels[round.BaseModel] = root.Snapshot.State.Round.Number
		}
	}
}

// getNextHeight returns the height of the first block that the local ledger needs.
func (l *Ledger) getNextHeight() uint64 {
	if unstored := l.GetUnstoredLedger(); unstored != nil {
		return unstored.Snapshot.Header.Height + 1
	}
	return l.options.DB.GetSize()
}

// followWithoutStoring verifies blocks in memory only, beginning with the nonempty group, until
// the disk has space. It then returns to the stored ledger. The view and the head do not advance.
func (l *Ledger) followWithoutStoring(ctx context.Context, group []delivery) error {
	l.options.Logger.Error("disk has no space for the ledger; blocks are verified but not stored", "height", l.GetSnapshot().Header.Height)
	spaceChecks := time.NewTicker(spaceCheckInterval)
	defer spaceChecks.Stop()
	var lastSource *source
	unstored := UnstoredLedger{ReusedModels: map[protocol.ModelHashes]uint64{}}
	for isDiskFull := true; isDiskFull; isDiskFull = l.options.IsDiskFull() {
		l.advanceChain(group, unstored.recordBaseModel)
		unstored.Snapshot, unstored.Retained = l.chain.GetSnapshot(), l.computeRetention()
		if unstored.Snapshot.Header.Height > l.GetLatestSnapshot().Header.Height {
			l.lastUnstored.Store(unstored.Snapshot)
		}
		l.unstored.Store(new(unstored))
		for _, item := range group {
			item.source.isAhead, lastSource = true, item.source
		}
		freeGroup(group)
		select {
		case <-ctx.Done():
			return nil
		case <-spaceChecks.C:
			group = nil
		case first := <-l.deliveries:
			group = l.collectGroup(first)
		}
	}
	l.options.Logger.Info("disk has space for the ledger again")
	l.unstored.Store(nil)
	lastSource.restart() // The other sources restart with their next item.
	for _, item := range group {
		item.source.restart()
	}
	freeGroup(group)
	return l.loadChain()
}

// restart ends the connection without recording a failure, so that the next one begins at the stored height.
func (s *source) restart() {
	s.isRejected = true
	s.disconnect(errSourceAhead)
}
