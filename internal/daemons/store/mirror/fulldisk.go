package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

var errSourceAhead = errors.New("source is ahead of the stored ledger")

// GetUnstoredSnapshot returns the latest committed snapshot while the disk has no space for its
// blocks, and nil otherwise.
func (m *Mirror) GetUnstoredSnapshot() *chain.Snapshot { return m.unstoredSnapshot.Load() }

// getNextHeight returns the height of the first block that the mirror needs.
func (m *Mirror) getNextHeight() uint64 {
	if snapshot := m.GetUnstoredSnapshot(); snapshot != nil {
		return snapshot.Header.Height + 1
	}
	return m.options.DB.GetSize()
}

// followWithoutStoring verifies blocks in memory only, beginning with the nonempty group, until
// the disk has space. It then returns to the stored ledger. The view and the head do not advance.
func (m *Mirror) followWithoutStoring(ctx context.Context, group []delivery) error {
	m.options.Logger.Error("disk has no space for the ledger; blocks are verified but not stored", "height", m.GetSnapshot().Header.Height)
	spaceChecks := time.NewTicker(spaceCheckInterval)
	defer spaceChecks.Stop()
	var lastSource *source
	for isDiskFull := true; isDiskFull; isDiskFull = m.options.IsDiskFull() {
		m.advanceChain(group, func(*chain.Result, *protocol.CommittedBlock) {})
		m.unstoredRetainedRounds.Store(new(m.retention.RetainedRounds))
		m.unstoredSnapshot.Store(m.chain.GetSnapshot())
		for _, item := range group {
			item.source.isAhead, lastSource = true, item.source
		}
		releaseGroup(group)
		select {
		case <-ctx.Done():
			return nil
		case <-spaceChecks.C:
			group = nil
		case first := <-m.deliveries:
			group = m.collectGroup(first)
		}
	}
	m.options.Logger.Info("disk has space for the ledger again")
	m.unstoredSnapshot.Store(nil)
	m.unstoredRetainedRounds.Store(nil)
	lastSource.restart() // The other sources restart with their next item.
	for _, item := range group {
		item.source.restart()
	}
	releaseGroup(group)
	return m.loadChain()
}

// restart ends the connection without recording a failure, so that the next one begins at the stored height.
func (s *source) restart() {
	s.isRejected = true
	s.disconnect(errSourceAhead)
}
