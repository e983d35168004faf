package mirror

import (
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// GetLedgerTime estimates the ledger time from the store's clock. No result may depend on it.
func (m *Mirror) GetLedgerTime() time.Time {
	snapshot := m.GetLatestSnapshot()
	wallTime, step := m.readClock(snapshot)
	return max(wallTime.Add(snapshot.State.TimeOffset-step), snapshot.Header.Time).ToTime()
}

// readClock returns the wall time, and a forward step of it that the last block of snapshot contradicts.
// Validators ignore such a step for an hour, during which new blocks must not look old.
func (m *Mirror) readClock(snapshot *chain.Snapshot) (wallTime protocol.Timestamp, step protocol.Milliseconds) {
	wallTime, elapsed := protocol.NewTimestamp(m.options.Now()), protocol.NewMilliseconds(time.Since(m.startTime))
	isNearLastBlock := func(reading protocol.Timestamp) bool {
		return reading.Add(snapshot.State.TimeOffset).ToTime().Sub(snapshot.Header.Time.ToTime()).Abs() <= maxBlockAge
	}
	if isNearLastBlock(wallTime) {
		m.clockOrigin.Store(new(wallTime.Add(-elapsed)))
	} else if origin := m.clockOrigin.Load(); origin != nil && origin.Add(elapsed) < wallTime && isNearLastBlock(origin.Add(elapsed)) {
		step = protocol.Milliseconds(wallTime - origin.Add(elapsed))
	}
	return wallTime, step
}
