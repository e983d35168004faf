package engine

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestBudgetChargesOnlyOldAndSurplusBlocks(t *testing.T) {
	const lastHeight, blockSize, storeCount = 3 * RecentBlockCount, 100 << 10, 4
	countServedBlocks := func(firstHeight uint64, copyCount int) (servedCount int) {
		var budget Budget
		for height := firstHeight; height <= lastHeight && budget.GetDelay(0) == 0; height++ {
			for range copyCount {
				budget.RecordBlock(height, lastHeight, blockSize, storeCount)
				budget.RecordBytes(checkpointAllowance)
			}
			servedCount++
		}
		return servedCount
	}
	const firstRecentHeight, burstLength = lastHeight - RecentBlockCount + 1, budgetBurstSize/(blockSize+checkpointAllowance) + 1
	testutil.RequireEqual(t, "recent blocks", countServedBlocks(firstRecentHeight, storeCount), RecentBlockCount)
	testutil.RequireEqual(t, "recent blocks with a surplus copy", countServedBlocks(firstRecentHeight, storeCount+1), burstLength)
	testutil.RequireEqual(t, "old blocks", countServedBlocks(1, 1), burstLength)
}

func TestRequestFloodGetsTheRateOfItsBudgets(t *testing.T) {
	const warmupDuration, measuredSeconds = 20 * time.Second, 4
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	e.deliverBlocks()
	requestAll := func(depotIndex int) (size int) {
		for _, request := range []*Message{{SyncRequest: 1}, {RestartRequest: &Nonce{}}} {
			e.Receive(e.now, e.ledger.ValidatorKeys[depotIndex].GetPublicKey(), request)
		}
		ready, err := e.Step(e.now)
		testutil.RequireNoError(t, err)
		for _, send := range ready.Sends {
			if len(send.Message.Blocks) > 0 || send.Message.RestartResponse != nil {
				size += len(protocol.Encode(send.Message))
			}
		}
		return size
	}
	measuredSize := 0
	for ; e.now.Monotonic < warmupDuration+measuredSeconds*time.Second; e.now.Monotonic, e.now.Wall = e.now.Monotonic+time.Millisecond, e.now.Wall+1 {
		if size := requestAll(0); e.now.Monotonic >= warmupDuration {
			measuredSize += size
		}
	}
	if expected := 2 * budgetBytesPerSecond * measuredSeconds; measuredSize < expected*9/10 || measuredSize > expected*11/10 {
		t.Errorf("flood drew %d bytes in %d s, expected about %d", measuredSize, measuredSeconds, expected)
	}
	if requestAll(1) == 0 {
		t.Error("another peer got no response during the flood")
	}
}

func TestRecentBlocksAreExemptAgainForOneRebuildPerDay(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	e.deliverBlocks()
	budget := &e.peers.byKey[e.ledger.ValidatorKeys[0].GetPublicKey()].blockBudget
	for _, test := range []struct {
		now      time.Duration
		isExempt bool
	}{{0, true}, {time.Hour, true}, {2 * time.Hour, false}, {26 * time.Hour, true}} {
		e.now.Monotonic = test.now
		budget.GetDelay(test.now)
		budget.RecordBytes(budgetBurstSize)
		e.deliverMessage(0, &Message{SyncRequest: 1})
		if isExempt := budget.GetDelay(test.now) == 0; isExempt != test.isExempt {
			t.Errorf("blocks requested at %v are exempt: %t, expected %t", test.now, isExempt, test.isExempt)
		}
	}
}

func TestAllowanceCoversTheCheckpointOfTheLargestCommittee(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{DepotCount: protocol.MaxDepotCount}))
	ledger.AppendNext()
	if size := len(protocol.Encode(ledger.SignCheckpoint(2))); size > checkpointAllowance {
		t.Errorf("checkpoint has %d bytes, expected at most %d", size, checkpointAllowance)
	}
}
