package simulation

import (
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// scheduleClockFaults gives each node a wrong clock. In some runs, a time server also steps the
// clocks of a few or of all nodes until endTime.
func (w *world) scheduleClockFaults(endTime time.Duration) {
	w.finalClockOffset = drawElement(w, 0, maxClockSkew/2, 5*maxClockSkew)
	w.checker.maxClockOffset = w.finalClockOffset
	for _, n := range w.nodes {
		n.clockOffset = w.drawDuration(2*w.finalClockOffset) - w.finalClockOffset
	}
	if !w.drawChance(0.25) {
		return
	}
	w.repeatEventUntil(endTime, 10*viewTimeout, func() {
		offset, rate := drawElement(w, 0, roundPeriod, -roundPeriod, time.Hour, -time.Hour), drawElement(w, 0.2, 0.7, 1)
		w.checker.maxClockOffset = max(w.checker.maxClockOffset, offset)
		for _, n := range w.nodes {
			if w.drawChance(rate) {
				n.clockOffset = offset
			}
		}
	})
}

// repairClocks corrects all clocks. While the ledger is ahead of them, operators raise the time
// offset: with a proposal or, in version 1, with a setting and a restart.
func (w *world) repairClocks() {
	for _, n := range w.nodes {
		n.clockOffset = w.finalClockOffset - w.drawDuration(maxClockSkew/2)
	}
	w.repeatEvent(2*viewTimeout, func() bool {
		snapshot := w.checker.getSnapshot()
		offset := protocol.Milliseconds(snapshot.Header.Time - testchain.StartTime.Add(protocol.NewMilliseconds(w.now+w.finalClockOffset)))
		switch {
		case offset.ToDuration() <= max(snapshot.State.TimeOffset.ToDuration(), w.localTimeOffset)+2*maxClockSkew:
		case snapshot.State.Version == protocol.Version1:
			w.localTimeOffset = offset.ToDuration()
			for _, n := range w.nodes {
				if n.engine != nil {
					n.crashProcess()
					n.startProcess()
				}
			}
		case w.operators.pending == nil && len(w.operators.queue) == 0:
			w.proposeAction(func(*chain.Snapshot) protocol.Action {
				return protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: offset}}
			})
		}
		return true
	})
}
