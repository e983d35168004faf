package engine

import (
	"cmp"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// Limits of ledgerClock; journal/time.md explains them.
const (
	// minClockStep is the smallest change of the wall clock against the monotonic clock that
	// counts as a step.
	minClockStep protocol.Milliseconds = 20
	// A step is stable after one round period, limited to this range.
	minStableStepAge = 5 * time.Second
	maxStableStepAge = time.Minute
	// maxHoldover is the age from which a forward step applies although the ledger contradicts it.
	maxHoldover = time.Hour
	// viewsPerBlockGap bounds the view timeouts by which faulty leaders delay and backdate a block.
	viewsPerBlockGap = 8
)

// ledgerClock derives the ledger time from the wall clock and the time offset. After a step of
// the wall clock it continues on the monotonic clock (holdover), because one time server can step
// the clocks of all depots, and a committed time cannot be taken back.
//
// The ledger only selects between two readings of the local clock, so no peer can set the time.
type ledgerClock struct {
	// appliedOrigin and observedOrigin are wall times of monotonic time zero: the one in use, and
	// the one since stepTime. They differ during a holdover.
	appliedOrigin, observedOrigin protocol.Timestamp
	stepTime                      time.Duration
	offset                        protocol.Milliseconds
	// isConfirmed is true once the time from appliedOrigin has matched the last block.
	isConfirmed bool
	// isDisputed is true if every leader failed before the last block, as when the validators'
	// times differ. The earliest time then prevails, so a match does not justify a holdover.
	isDisputed bool
}

// readTime returns the ledger time at now. blockTime is the time of the last block.
func (c *ledgerClock) readTime(now consensus.Instant, offset protocol.Milliseconds, blockTime protocol.Timestamp, parameters *protocol.Parameters) protocol.Timestamp {
	elapsed := protocol.NewMilliseconds(now.Monotonic)
	origin := now.Wall.Add(-elapsed)
	if computeDistance(origin, c.observedOrigin) >= minClockStep {
		c.stepTime = now.Monotonic
	}
	heldTime, steppedTime := c.appliedOrigin.Add(elapsed+offset), now.Wall.Add(offset)
	heldDistance, steppedDistance := computeDistance(heldTime, blockTime), computeDistance(steppedTime, blockTime)
	maxBlockGap := protocol.NewMilliseconds(2*IdleBlockInterval) + parameters.MaxClockSkew + viewsPerBlockGap*parameters.ViewTimeout
	stepAge := now.Monotonic - c.stepTime
	isStable := stepAge >= min(max(parameters.RoundPeriod.ToDuration(), minStableStepAge), maxStableStepAge)

	var isApplied bool
	switch isHeldMatch, isSteppedMatch := heldDistance <= maxBlockGap, steppedDistance <= maxBlockGap; {
	case !c.isConfirmed || computeDistance(origin, c.appliedOrigin) < minClockStep:
		isApplied = true
	case offset != c.offset:
		// The new offset may already account for the step.
		isApplied = steppedDistance < heldDistance
	case isHeldMatch == isSteppedMatch:
		isApplied = isStable
	case isHeldMatch:
		// A step to before the last block would only stall the rounds.
		isApplied = steppedTime > heldTime && (stepAge >= maxHoldover || isStable && c.isDisputed)
	default:
		isApplied = true
	}
	c.observedOrigin, c.offset = origin, offset
	if isApplied {
		c.appliedOrigin, c.isConfirmed = origin, c.isConfirmed || steppedDistance <= maxBlockGap
		return steppedTime
	}
	return heldTime
}

func computeDistance(a, b protocol.Timestamp) protocol.Milliseconds {
	return protocol.Milliseconds(max(a, b) - min(a, b))
}

// setTime records a reading of the local clocks. The wall time of e.now is the ledger time.
func (e *Engine) setTime(reading consensus.Instant) {
	offset := e.snapshot.State.TimeOffset
	if e.config.GetLocalTimeOffset != nil {
		offset = cmp.Or(offset, protocol.NewMilliseconds(e.config.GetLocalTimeOffset()))
	}
	e.clockReading, e.clock.isDisputed = reading, e.lastCommit.Vote.View > uint64(e.getCommittee().Len())
	e.now = consensus.Instant{
		Monotonic: reading.Monotonic,
		Wall:      e.clock.readTime(reading, offset, e.snapshot.Header.Time, &e.snapshot.Config.Parameters),
	}
}

// GetIgnoredClockStep returns the step of the wall clock that the ledger time does not include.
func (e *Engine) GetIgnoredClockStep() protocol.Milliseconds {
	return protocol.Milliseconds(e.clock.observedOrigin - e.clock.appliedOrigin)
}
