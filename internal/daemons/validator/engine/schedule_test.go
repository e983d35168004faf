package engine

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestBatchThatEndsEarlyIsForwardedWithItsUpdate(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	e.deliverBlocks()
	snapshot, config := *e.snapshot, *e.snapshot.Config
	config.Parameters.MinBlockInterval = 1000
	snapshot.Config, e.snapshot = &config, &snapshot
	e.pool.arrivals = arrivalStatistics{round: 1, count: 999}
	e.now.Monotonic = 2 * time.Second
	e.Submit(e.now, 0, e.ledger.CertifyUpdates(1))
	forwardCount := 0
	for range 9 {
		e.now.Monotonic += 100 * time.Millisecond
		for _, send := range testutil.RequireValue(e.Step(e.now)).Sends {
			_, err := DecodeMessage(protocol.Encode(send.Message))
			testutil.RequireNoError(t, err)
			forwardCount += len(send.Message.Entries)
		}
	}
	if forwardCount < 3 {
		t.Errorf("the update was forwarded %d times, expected a first attempt and a retry to all peers", forwardCount)
	}
}
