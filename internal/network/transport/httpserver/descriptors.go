package httpserver

import (
	"fmt"
	"math"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// minReservedDescriptors covers the open tables of the ledger database, the connections to other
// depots and the files in transfer.
const minReservedDescriptors = 1024

// processBudget is global because the descriptor limit applies to the process.
var processBudget descriptorBudget

// descriptorBudget limits the accepted connections of several listeners together.
type descriptorBudget struct {
	mutex          sync.Mutex
	maxConnections int
	tables         map[*connectionTable]bool
	// countUpperBound is the number of connections at the last scan of tables plus the admissions since.
	// Below maxConnections, an admission needs no scan and so waits for no other table's mutex.
	countUpperBound int
	// roomTime is when TakeRoomForUnits may succeed again.
	roomTime time.Time
	// A listener limited its rate to one connection per acceptInterval at throttleTime.
	acceptInterval time.Duration
	throttleTime   time.Time
}

// selectBudget returns the budget of the listener at address. Connections in memory take no descriptor.
func selectBudget(address net.Addr) *descriptorBudget {
	if isInMemory(address) {
		return &descriptorBudget{}
	}
	return &processBudget
}

func isInMemory(address net.Addr) bool {
	_, isInMemory := address.(interface{ IsInMemory() })
	return isInMemory
}

// readConnectionLimit returns how many descriptors the process may use for accepted connections.
func readConnectionLimit() (int, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the file descriptor limit: %w", err)
	}
	return computeConnectionLimit(int(min(limit.Cur, 1<<30))), nil
}

// computeConnectionLimit leaves each connection a second descriptor, for the file that it serves.
func computeConnectionLimit(descriptorLimit int) int {
	return max(descriptorLimit/4, (descriptorLimit-minReservedDescriptors)/2)
}

// readAnonymousMemoryLimit returns the memory that the anonymous connections of a listener may use.
func readAnonymousMemoryLimit() int {
	processLimit := debug.SetMemoryLimit(-1)
	if processLimit == math.MaxInt64 {
		return minAnonymousMemoryLimit
	}
	return int(min(max(minAnonymousMemoryLimit, processLimit), math.MaxInt))
}

// addTable makes table share the budget, whose size becomes maxConnections, until remove is called.
func (b *descriptorBudget) addTable(table *connectionTable, maxConnections int) (remove func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.tables == nil {
		b.tables = map[*connectionTable]bool{}
	}
	b.tables[table], b.maxConnections = true, maxConnections
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.tables, table)
	}
}

// admitConnection adds connection to its table, and returns the connection to close in exchange,
// or nil. If the budget is used up, the listener with the most anonymous connections evicts one, so
// a flood of one listener displaces no authenticated client of another.
func (b *descriptorBudget) admitConnection(connection *serverConnection) (victim *serverConnection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.countUpperBound < b.maxConnections {
		b.countUpperBound++
		return connection.table.addConnection(connection)
	}
	var selected *connectionTable
	totalCount, selectedCount, selectedAnonymousCount := 0, 0, 0
	for table := range b.tables {
		count, anonymousCount := table.countConnections()
		totalCount += count
		if anonymousCount > selectedAnonymousCount || anonymousCount == selectedAnonymousCount && count > selectedCount {
			selected, selectedCount, selectedAnonymousCount = table, count, anonymousCount
		}
	}
	b.countUpperBound = totalCount + 1
	if ownCount, _ := connection.table.countConnections(); totalCount < b.maxConnections || ownCount >= connection.table.maxConnections {
		return connection.table.addConnection(connection)
	}
	victim = selected.evictConnection()
	connection.table.addConnection(connection) // The table is below its own limit.
	return victim
}

func (t *connectionTable) countConnections() (count, anonymousCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.count, t.count - t.units.countConnections() - t.peers.countConnections()
}

// evictConnection returns the connection to close, or nil if the table is empty.
func (t *connectionTable) evictConnection() (victim *serverConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.count > 0 {
		victim = t.selectVictim()
		t.dropConnection(victim)
	}
	return victim
}

// evictAnonymousConnection returns the connection to close, or nil if none is anonymous.
func (t *connectionTable) evictAnonymousConnection() (victim *serverConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.anonymousSize > 0 {
		victim = t.selectAnonymousQueue().getVictim()
		t.dropConnection(victim)
	}
	return victim
}

// IsNearConnectionLimit reports whether the listeners of this process hold nine tenths of the
// connections that they may.
func IsNearConnectionLimit() bool { return processBudget.exceedsPercent(90) }

// HasSpareConnections reports whether they hold at most a quarter, so that a round has room beside the waiting ones.
func HasSpareConnections() bool { return !processBudget.exceedsPercent(25) }

func (b *descriptorBudget) exceedsPercent(percent int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	totalCount := 0
	for table := range b.tables {
		count, _ := table.countConnections()
		totalCount += count
	}
	return totalCount > min(b.maxConnections, defaultMaxConnections)*percent/100
}

// TakeRoomForUnits reports whether the listeners of this process have room for unitCount more. Transfers of units must
// hold less than half of the connections. An invited unit is invisible for a round trip, so the rate has a limit too.
func TakeRoomForUnits(unitCount int) bool { return processBudget.takeRoomForUnits(unitCount) }

func (b *descriptorBudget) takeRoomForUnits(unitCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	busyCount, now := 0, time.Now()
	for table := range b.tables {
		table.mutex.Lock()
		busyCount += table.units.busy.Len()
		table.mutex.Unlock()
	}
	if len(b.tables) == 0 {
		return true
	} else if busyCount > b.maxConnections/2 || b.roomTime.Sub(now) > evictionCycleDuration/4 {
		return false
	}
	interval := evictionCycleDuration / time.Duration(b.maxConnections)
	if now.Sub(b.throttleTime) < evictionCycleDuration { // Further units would only time out in the kernel's backlog.
		interval = max(interval, min(b.acceptInterval, minAnonymousShareDivisor*interval))
	}
	b.roomTime = now.Add(max(0, b.roomTime.Sub(now)) + time.Duration(unitCount)*interval)
	return true
}

func (b *descriptorBudget) recordAcceptInterval(interval time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.acceptInterval, b.throttleTime = interval, time.Now()
}
