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

// clockMatch is the result of comparing the clocks with a block at its arrival.
type clockMatch struct {
	// origin is the wall time of Mirror.startTime, by the last reading that matched the ledger.
	origin protocol.Timestamp
	// step is a later forward step of the wall clock that the block has contradicted, or zero.
	step protocol.Milliseconds
}

// computeClockError returns the distance between a wall time and the last block of snapshot.
func computeClockError(snapshot *chain.Snapshot, wallTime protocol.Timestamp) time.Duration {
	return wallTime.Add(snapshot.State.TimeOffset).ToTime().Sub(snapshot.Header.Time.ToTime()).Abs()
}

// compareClocks follows the arrival of the last block of snapshot. Validators ignore a forward step for up to an
// hour, during which new blocks must not look old. Without a new block, a step looks like a suspension of this machine.
func (m *Mirror) compareClocks(snapshot *chain.Snapshot) {
	wallTime, elapsed := protocol.NewTimestamp(m.options.Now()), protocol.NewMilliseconds(time.Since(m.startTime))
	wallError, previous := computeClockError(snapshot, wallTime), m.clockMatch.Load()
	if previous != nil {
		heldTime := previous.origin.Add(elapsed)
		if step := protocol.Milliseconds(wallTime - heldTime); step >= minClockStep && computeClockError(snapshot, heldTime) < min(wallError, maxBlockAge) {
			m.clockMatch.Store(&clockMatch{origin: previous.origin, step: step})
			return
		}
	}
	if wallError <= maxBlockAge {
		m.clockMatch.Store(&clockMatch{origin: wallTime.Add(-elapsed)})
	} else if previous != nil {
		m.clockMatch.Store(&clockMatch{origin: previous.origin})
	}
}

// readClock returns the wall time, and the step of compareClocks for as long as the last block of snapshot is recent without it.
func (m *Mirror) readClock(snapshot *chain.Snapshot) (wallTime protocol.Timestamp, step protocol.Milliseconds) {
	wallTime = protocol.NewTimestamp(m.options.Now())
	if match := m.clockMatch.Load(); match != nil && computeClockError(snapshot, wallTime.Add(-match.step)) <= maxBlockAge {
		step = match.step
	}
	return wallTime, step
}

// measureClockStep is the step of readClock, also before a block has contradicted it. It then may be a suspension
// of this machine, so it only keeps a verdict from taking a block of a few seconds ago for old.
func (m *Mirror) measureClockStep() protocol.Milliseconds {
	wallTime := protocol.NewTimestamp(m.options.Now())
	step := protocol.Milliseconds(m.validatorClockStep.Load()) // A mirror that started after the step has no earlier reading.
	if match := m.clockMatch.Load(); match != nil {
		step = protocol.Milliseconds(wallTime - match.origin.Add(protocol.NewMilliseconds(time.Since(m.startTime))))
	}
	if step < minClockStep || computeClockError(m.GetLatestSnapshot(), wallTime.Add(-step)) > maxBlockAge {
		return 0
	}
	return step
}
