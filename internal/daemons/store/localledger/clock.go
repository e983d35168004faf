package localledger

import (
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// GetLedgerTime estimates the ledger time from the store's clock. No result may depend on it.
func (l *Ledger) GetLedgerTime() time.Time {
	snapshot := l.GetLatestSnapshot()
	wallTime, step := l.readClock(snapshot)
	return max(wallTime.Add(snapshot.State.TimeOffset-step), snapshot.Header.Time).ToTime()
}

// clockMatch is the result of comparing the clocks with a block at its arrival.
type clockMatch struct {
	// origin is the wall time of Ledger.startTime, by the last reading that matched the ledger.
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
func (l *Ledger) compareClocks(snapshot *chain.Snapshot) {
	wallTime, elapsed := protocol.NewTimestamp(l.options.Now()), protocol.NewMilliseconds(time.Since(l.startTime))
	wallError, previous := computeClockError(snapshot, wallTime), l.clockMatch.Load()
	if previous != nil {
		heldTime := previous.origin.Add(elapsed)
		if step := protocol.Milliseconds(wallTime - heldTime); step >= minClockStep && computeClockError(snapshot, heldTime) < min(wallError, maxBlockAge) {
			l.clockMatch.Store(&clockMatch{origin: previous.origin, step: step})
			return
		}
	}
	if wallError <= maxBlockAge {
		l.clockMatch.Store(&clockMatch{origin: wallTime.Add(-elapsed)})
	} else if previous != nil {
		l.clockMatch.Store(&clockMatch{origin: previous.origin})
	}
}

// readClock returns the wall time, and the step of compareClocks for as long as the last block of snapshot is recent without it.
func (l *Ledger) readClock(snapshot *chain.Snapshot) (wallTime protocol.Timestamp, step protocol.Milliseconds) {
	wallTime = protocol.NewTimestamp(l.options.Now())
	if match := l.clockMatch.Load(); match != nil && computeClockError(snapshot, wallTime.Add(-match.step)) <= maxBlockAge {
		step = match.step
	}
	return wallTime, step
}

// measureClockStep is the step of readClock, also before a block has contradicted it. It then may be a suspension
// of this machine, so it only keeps a verdict from taking a block of a few seconds ago for old.
func (l *Ledger) measureClockStep() protocol.Milliseconds {
	wallTime := protocol.NewTimestamp(l.options.Now())
	step := protocol.Milliseconds(l.validatorClockStep.Load()) // A local ledger that started after the step has no earlier reading.
	if match := l.clockMatch.Load(); match != nil {
		step = protocol.Milliseconds(wallTime - match.origin.Add(protocol.NewMilliseconds(time.Since(l.startTime))))
	}
	if step < minClockStep || computeClockError(l.GetLatestSnapshot(), wallTime.Add(-step)) > maxBlockAge {
		return 0
	}
	return step
}
