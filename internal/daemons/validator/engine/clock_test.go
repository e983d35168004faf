package engine

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestLedgerClockAppliesOnlyPlausibleSteps(t *testing.T) {
	const second, minute, hour, day = time.Second, time.Minute, time.Hour, 24 * time.Hour
	const century = 36_500 * day
	// All fields but elapsed and offset are differences from the true time.
	type reading struct{ elapsed, wallClock, blockTime, offset, expected time.Duration }
	for name, readings := range map[string][]reading{
		"short forward step":  {{}, {second, century, 0, 0, 0}, {4 * second, century, 0, 0, 0}, {4 * second, 0, 0, 0, 0}},
		"short backward step": {{}, {second, -century, 0, 0, 0}, {4 * second, -century, 0, 0, 0}, {4 * second, 0, 0, 0, 0}},
		"short small step":    {{}, {second, 5 * second, 0, 0, 0}, {4 * second, 5 * second, 0, 0, 0}, {4 * second, 0, 0, 0, 0}},
		"short step in an outage": {
			{}, {hour, day, -hour, 0, 0}, {hour + 3*second, day, -hour, 0, 0}, {hour + 3*second, 0, -hour, 0, 0},
		},
		"leaders at the bounds of the block time do not end a holdover": {
			{}, {second, day, 3 * second, 0, 0}, {2 * minute, day, -15 * second, 0, 0},
		},
		"slewing":                    {{}, {minute, 10 * time.Millisecond, 0, 0, 10 * time.Millisecond}},
		"lasting small step":         {{}, {second, 4 * second, 0, 0, 0}, {second + minute, 4 * second, 0, 0, 4 * second}},
		"lasting step in an outage":  {{}, {hour, day, -hour, 0, 0}, {hour + minute, day, -hour, 0, day}},
		"lasting backward step":      {{}, {second, -day, 0, 0, 0}, {day / 2, -day, 0, 0, 0}},
		"lasting forward step":       {{}, {second, day, 0, 0, 0}, {hour, day, 0, 0, 0}, {hour + second, day, 0, 0, day}},
		"start with an unset clock":  {{0, -century, -hour, 0, -century}, {second, 0, -hour, 0, 0}},
		"only this clock was ahead":  {{0, day, 0, 0, day}, {second, 0, 0, 0, 0}},
		"resume after a suspension":  {{}, {second, hour, 0, 0, 0}, {2 * second, hour, hour, 0, hour}},
		"offset ends a holdover":     {{0, day, day, 0, day}, {second, 0, day, 0, day}, {2 * second, 0, day, day + hour, day + hour}},
		"offset during a short step": {{}, {second, -century, 0, 0, 0}, {2 * second, -century, 0, hour, hour}},
		"others left the holdover":   {{0, day, day, 0, day}, {second, 0, day, 0, day}, {2 * minute, 0, day - minute, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			var clock ledgerClock
			parameters := protocol.NewParameters(5*time.Minute, nil)
			for index, step := range readings {
				toTime := func(difference time.Duration) protocol.Timestamp {
					return testchain.StartTime.Add(protocol.NewMilliseconds(step.elapsed + difference))
				}
				now := consensus.Instant{Monotonic: step.elapsed, Wall: toTime(step.wallClock)}
				if actual := clock.readTime(now, protocol.NewMilliseconds(step.offset), toTime(step.blockTime), &parameters); actual != toTime(step.expected) {
					t.Fatalf("reading %d is %d ms from the true time, expected %s", index, actual-toTime(0), step.expected)
				}
			}
		})
	}
}

func TestCommittedTimeOffsetReplacesTheLocalOneAtOnce(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	e.config.GetLocalTimeOffset = func() time.Duration { return time.Minute }
	e.setTime(consensus.Instant{Wall: testchain.StartTime})
	testutil.RequireEqual(t, "ledger time", e.now.Wall, testchain.StartTime+60_000)
	e.ledger.AppendNext(e.ledger.SignProposal(protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: 90_000}}))
	for _, committed := range e.ledger.Blocks[1:] {
		e.commitBlock(e.ledger.Results[committed.Block.Header.Height], &committed.Certificate)
	}
	testutil.RequireEqual(t, "ledger time", e.now.Wall, testchain.StartTime+90_000)
}
