package engine

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// runBatches passes updateCount updates, gap apart and the last one at lastArrival, through the pool of a
// round of 300 s. It returns the number of batches, and the longest and the last update's wait.
func runBatches(t *testing.T, updateCount int, gap, lastArrival time.Duration) (batchCount int, maxWait, lastWait time.Duration) {
	e := newTestEngine(t, SigningRecord{})
	snapshot, config := *e.snapshot, *e.snapshot.Config
	config.Parameters = protocol.NewParameters(5*time.Minute, nil)
	snapshot.Config, snapshot.State.Round.Deadline = &config, e.now.Wall.Add(config.Parameters.RoundPeriod)
	e.snapshot = &snapshot
	endBatch := func() {
		batchEnd := e.computeBatchEnd()
		batchCount, maxWait, lastWait = batchCount+1, max(maxWait, batchEnd-e.pool.updates[0].arrivalTime), batchEnd-e.pool.arrivals.lastTime
		e.recordSurplus(&chain.Result{Updates: make([]chain.Update, len(e.pool.updates))})
		e.pool.removeEntries(func(*protocol.Entry) bool { return true })
		e.heightStart = batchEnd
	}
	for remainingCount := updateCount - 1; remainingCount >= 0; remainingCount-- {
		arrivalTime := lastArrival - time.Duration(remainingCount)*gap
		if e.computeBatchEnd() < arrivalTime {
			endBatch()
		}
		e.pool.addEntry(pendingEntry{entry: protocol.Entry{Update: &protocol.AvailabilityCertificate{}}, key: entryKey{round: 1}, arrivalTime: arrivalTime})
	}
	if endBatch(); e.computeBatchEnd() != consensus.Never {
		t.Error("an empty pool has a batch")
	}
	return batchCount, maxWait, lastWait
}

func TestBatchesGrowOnlyWhileSpreadUpdatesKeepArriving(t *testing.T) {
	const interval, maxDuration = 150 * time.Millisecond, 750 * time.Millisecond
	for name, test := range map[string]struct {
		updateCount          int
		gap, lastArrival     time.Duration
		maxBatchCount        int
		maxWait, maxLastWait time.Duration
	}{
		"single update":         {1, 0, time.Minute, 1, interval, interval},
		"burst":                 {1400, 2 * time.Millisecond, 3 * time.Second, 44, interval, interval},
		"burst after training":  {1400, 2 * time.Millisecond, 2 * time.Minute, 44, interval, interval},
		"saturated links":       {1400, 18 * time.Millisecond, 26 * time.Second, 44, maxDuration, interval},
		"spread over 80 s":      {1400, 57 * time.Millisecond, 80 * time.Second, 101, maxDuration, 8 * 57 * time.Millisecond},
		"spread over 280 s":     {1400, 200 * time.Millisecond, 280 * time.Second, 351, maxDuration, maxDuration},
		"close to the deadline": {50, 200 * time.Millisecond, 299_800 * time.Millisecond, 50, interval, interval},
	} {
		batchCount, maxWait, lastWait := runBatches(t, test.updateCount, test.gap, test.lastArrival)
		if batchCount > test.maxBatchCount || maxWait > test.maxWait || lastWait > test.maxLastWait {
			t.Errorf("%s: %d batches, longest wait %v and last wait %v, expected at most %d, %v and %v",
				name, batchCount, maxWait, lastWait, test.maxBatchCount, test.maxWait, test.maxLastWait)
		}
	}
}

func TestLateUpdateOfABurstWaitsOnlyForTheIntervalSinceTheLastBlock(t *testing.T) {
	e := newTestEngine(t, SigningRecord{})
	snapshot, config := *e.snapshot, *e.snapshot.Config
	config.Parameters = protocol.NewParameters(5*time.Minute, nil)
	snapshot.Config, e.snapshot, e.heightStart = &config, &snapshot, time.Second
	for arrivalTime, expected := range map[time.Duration]time.Duration{1100 * time.Millisecond: 1150 * time.Millisecond, 2 * time.Second: 2016 * time.Millisecond} {
		e.pool = newPool()
		e.pool.arrivals = arrivalStatistics{round: 1, count: 999}
		e.pool.addEntry(pendingEntry{entry: protocol.Entry{Update: &protocol.AvailabilityCertificate{}}, key: entryKey{round: 1}, arrivalTime: arrivalTime})
		if actual := e.computeBatchEnd(); actual != expected {
			t.Errorf("batch of an update at %v ends at %v, expected %v", arrivalTime, actual, expected)
		}
	}
}

func TestSurplusOfABurstPaysForEarlyBlocksOfItsRound(t *testing.T) {
	for name, test := range map[string]struct {
		interval       protocol.Milliseconds
		hasOpenedRound bool
		expectedCount  int
	}{
		"default interval": {150, false, (1000 - minFullBatchLength) / (minFullBatchLength - 1)},
		"long interval":    {1000, false, (1000 - 200) / (200 - 1)},
		"next round":       {150, true, 0},
	} {
		e := newTestEngine(t, SigningRecord{})
		snapshot, config := *e.snapshot, *e.snapshot.Config
		config.Parameters.MinBlockInterval = test.interval
		snapshot.Config, e.snapshot = &config, &snapshot
		e.recordSurplus(&chain.Result{Updates: make([]chain.Update, 1000)})
		e.recordSurplus(&chain.Result{HasOpenedRound: test.hasOpenedRound})
		e.pool.addEntry(pendingEntry{entry: protocol.Entry{Update: &protocol.AvailabilityCertificate{}}, key: entryKey{round: 1}})
		earlyCount := 0
		for ; earlyCount < 1000 && e.computeBatchEnd() == e.heightStart; earlyCount++ {
			e.recordSurplus(&chain.Result{Updates: make([]chain.Update, 1)})
		}
		if earlyCount != test.expectedCount {
			t.Errorf("%s: %d single updates got a block at once, expected %d", name, earlyCount, test.expectedCount)
		}
	}
}

func TestBatchBeforeASlowBlockContinuesWhileUpdatesArrive(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct{ latency, lastArrival, deadline, expected time.Duration }{
		"fast block":            {100 * millisecond, 100 * millisecond, time.Minute, 0},
		"arrivals end":          {1550 * millisecond, 300 * millisecond, time.Minute, 450 * millisecond},
		"arrivals continue":     {1550 * millisecond, 650 * millisecond, time.Minute, 700 * millisecond},
		"close to the deadline": {1550 * millisecond, 300 * millisecond, deadlineMargin, 0},
	} {
		e := newTestEngine(t, SigningRecord{})
		snapshot, config := *e.snapshot, *e.snapshot.Config
		config.Parameters = protocol.NewParameters(5*time.Minute, nil)
		snapshot.State.Round.Deadline = e.now.Wall.Add(protocol.NewMilliseconds(test.deadline))
		snapshot.Config = &config
		e.snapshot, e.heightStart, e.surplusCount = &snapshot, 0, minFullBatchLength
		e.latency.addSample(e.getCommittee(), test.latency)
		for _, arrivalTime := range []time.Duration{0, test.lastArrival} {
			entry := protocol.Entry{Update: &protocol.AvailabilityCertificate{}}
			e.pool.addEntry(pendingEntry{entry: entry, key: entryKey{round: 1}, arrivalTime: arrivalTime})
		}
		if actual := e.computeBatchEnd(); actual != test.expected {
			t.Errorf("%s: batch ends at %v, expected %v", name, actual, test.expected)
		}
	}
}
