package httpserver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestConnectionLimitLeavesDescriptorsForFiles(t *testing.T) {
	for descriptorLimit, expected := range map[int]int{1024: 256, 2048: 512, 4096: 1536, 65536: 32256} {
		testutil.RequireEqual(t, "connection limit", computeConnectionLimit(descriptorLimit), expected)
	}
}

func TestFloodsOfTwoListenersShareOneBudget(t *testing.T) {
	const maxConnections = 32
	var budget descriptorBudget
	encrypted, plain, monitoring := newConnectionTable(maxConnections), newConnectionTable(maxConnections), newConnectionTable(4)
	for _, table := range []*connectionTable{encrypted, plain, monitoring} {
		defer budget.addTable(table, maxConnections)()
	}
	openCount := 0
	openConnection := func(table *connectionTable) *serverConnection {
		connection := newAddressedConnection(table, 0)
		if budget.admitConnection(connection) == nil {
			openCount++
		}
		return connection
	}
	peer, unit, scraper := openConnection(encrypted), openConnection(encrypted), openConnection(monitoring)
	encrypted.protectConnection(peer, connectionOwner{key: protocol.PublicKey{1}, isPeer: true})
	encrypted.protectConnection(unit, connectionOwner{key: protocol.PublicKey{2}})
	testutil.RequireEqual(t, "isNearLimit", budget.exceedsPercent(90), false)
	for _, table := range []*connectionTable{plain, encrypted, plain} {
		for range 100 {
			openConnection(table)
		}
		testutil.RequireEqual(t, "number of open connections", openCount, maxConnections)
	}
	testutil.RequireEqual(t, "isNearLimit", budget.exceedsPercent(90), true)
	if peer.element == nil || unit.element == nil || scraper.element == nil {
		t.Fatal("a flood evicted the peer, the unit or the monitoring client")
	}
	if encrypted.count < maxConnections/2 {
		t.Fatalf("TLS listener keeps %d connections, expected at least %d", encrypted.count, maxConnections/2)
	}
}

func TestAdmissionBelowTheBudgetLocksNoOtherTable(t *testing.T) {
	const maxConnections = 8
	var budget descriptorBudget
	table, otherTable := newConnectionTable(maxConnections), newConnectionTable(maxConnections)
	defer budget.addTable(table, maxConnections)()
	defer budget.addTable(otherTable, maxConnections)()
	var admittedCount atomic.Int64
	openAndCloseConnection := func() {
		connection := newAddressedConnection(table, 0)
		if budget.admitConnection(connection) == nil {
			admittedCount.Add(1)
		}
		table.removeConnection(connection)
	}
	for range maxConnections + 1 { // The last one causes a scan, which finds the others closed.
		openAndCloseConnection()
	}
	otherTable.mutex.Lock()
	defer otherTable.mutex.Unlock()
	go openAndCloseConnection()
	testutil.WaitUntil(t, "every connection is admitted without an eviction", func() bool { return admittedCount.Load() == maxConnections+2 })
}

func TestUnitsGetRoomAtTheRateAtWhichConnectionsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget descriptorBudget
		table := newConnectionTable(200)
		defer budget.addTable(table, 200)()
		countUnits := func() (unitCount int) {
			for ; budget.takeRoomForUnits(1); unitCount++ {
			}
			return unitCount
		}
		burstCount := countUnits()
		time.Sleep(100 * time.Millisecond)
		laterCount := countUnits()
		for range 101 {
			table.units.busy.PushBack(nil)
		}
		time.Sleep(time.Minute)
		testutil.RequireEqual(t, "units", []int{burstCount, laterCount, countUnits()}, []int{51, 10, 0})
	})
}

func TestUnitsGetRoomAtTheRateOfAThrottledListener(t *testing.T) {
	for interval, expected := range map[time.Duration]int{50 * time.Millisecond: 11, time.Minute: 7} {
		synctest.Test(t, func(t *testing.T) {
			var budget descriptorBudget
			defer budget.addTable(newConnectionTable(200), 200)()
			countUnits := func() (unitCount int) {
				for ; budget.takeRoomForUnits(1); unitCount++ {
				}
				return unitCount
			}
			budget.recordAcceptInterval(interval)
			throttledCount := countUnits()
			time.Sleep(evictionCycleDuration)
			testutil.RequireEqual(t, "units", []int{throttledCount, countUnits()}, []int{expected, 51})
		})
	}
}
