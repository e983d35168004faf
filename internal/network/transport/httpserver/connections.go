package httpserver

import (
	"container/list"
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// connectionOwner is the authenticated identity of a connection.
type connectionOwner struct {
	key    protocol.PublicKey
	isPeer bool
}

// connectionState determines the memory of a connection, and its order of eviction.
type connectionState int

const (
	// stateWaiting is that of a new connection and of a long poll.
	stateWaiting connectionState = iota
	stateServing
	stateIdle
)

// connectionQueue holds connections, of which each list is oldest first.
type connectionQueue struct {
	idle, busy list.List
	// memorySize is the sum over the connections.
	memorySize int
}

func (q *connectionQueue) countConnections() int { return q.idle.Len() + q.busy.Len() }

// getList counts the long poll of a unit as idle. Such polls would otherwise fill the share of the units
// for a whole round, and leave their transfers unprotected.
func (q *connectionQueue) getList(connection *serverConnection) *list.List {
	if connection.state == stateIdle || connection.state == stateWaiting && !connection.isAnonymous() {
		return &q.idle
	}
	return &q.busy
}

func (q *connectionQueue) getVictim() *serverConnection {
	idle, busy := getOldestConnection(&q.idle), getOldestConnection(&q.busy)
	if busy == nil || idle != nil && (!idle.isAnonymous() || idle.isUnused() || idle.linkTime.Before(busy.linkTime)) {
		return idle
	}
	return busy
}

// getOldestConnection returns nil if connections is empty.
func getOldestConnection(connections *list.List) *serverConnection {
	if connections.Len() == 0 {
		return nil
	}
	return connections.Front().Value.(*serverConnection)
}

// addressBucket holds the state of the source addresses with one hash.
type addressBucket struct {
	// anonymous is guarded by the mutex of the table, and throttledCount by that of its addressThrottle.
	anonymous                                       connectionQueue
	throttledCount                                  int
	responseLimiter, handshakeLimiter, plainLimiter *rate.Limiter
	// hasPeer is set once a peer has authenticated from one of the addresses.
	hasPeer atomic.Bool
}

// connectionTable limits the number of connections, and the memory of the anonymous ones, by eviction.
// Refusing new connections would let a flood that arrives first lock everyone out.
//
// Unused anonymous connections go first, and then the oldest one of the addresses with the most memory.
// A flood therefore evicts itself, and an honest client that shares its address has a whole cycle of
// that queue in which to authenticate. Authenticated connections are limited per owner, and units
// together to three quarters of what the peers leave.
type connectionTable struct {
	maxConnections, maxAnonymousSize int
	budget                           *descriptorBudget
	addressSeed                      maphash.Seed
	buffers, signedBodies            bufferTable
	scheduler                        *admission.Scheduler
	redeemToken                      func(transport.Token) bool
	throttle                         addressThrottle

	mutex sync.Mutex
	// count covers all connections, and anonymousSize is the memory of the anonymous ones.
	count, anonymousSize int
	// Each open connection is in exactly one queue: that of a bucket, units or peers.
	buckets      [addressBucketCount]addressBucket
	units, peers connectionQueue
	// byOwner indexes the connections in units and peers, oldest first.
	byOwner map[connectionOwner][]*serverConnection
}

func newConnectionTable(maxConnections int) *connectionTable {
	table := &connectionTable{
		maxConnections:   maxConnections,
		maxAnonymousSize: readAnonymousMemoryLimit(),
		budget:           &processBudget,
		scheduler:        admission.NewScheduler(nil),
		addressSeed:      maphash.MakeSeed(),
		byOwner:          map[connectionOwner][]*serverConnection{},
	}
	table.signedBodies.isSigned = true
	for index := range table.buckets {
		bucket := &table.buckets[index]
		bucket.responseLimiter = rate.NewLimiter(responseBytesPerSecond, responseBurstSize)
		bucket.handshakeLimiter = rate.NewLimiter(handshakesPerSecond, handshakeBurstCount)
		bucket.plainLimiter = rate.NewLimiter(plainConnectionsPerSecond, plainConnectionBurstCount)
	}
	return table
}

func (t *connectionTable) findBucket(remoteAddress string) *addressBucket {
	return &t.buckets[maphash.Comparable(t.addressSeed, ParseAddressPrefix(remoteAddress))%addressBucketCount]
}

// ParseAddressPrefix returns the addresses that the client at the host:port remoteAddress controls.
// Addresses that are not IP addresses share the zero prefix.
func ParseAddressPrefix(remoteAddress string) netip.Prefix {
	addressAndPort, _ := netip.ParseAddrPort(remoteAddress)
	address := addressAndPort.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // One IPv6 subscriber controls a /64.
	return prefix
}

// addConnection registers connection, and returns the connection to close in exchange, or nil.
func (t *connectionTable) addConnection(connection *serverConnection) (victim *serverConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.count >= t.maxConnections {
		victim = t.selectVictim()
		t.dropConnection(victim)
	}
	t.linkConnection(connection)
	return victim
}

// selectVictim requires an open connection.
func (t *connectionTable) selectVictim() *serverConnection {
	switch {
	case t.anonymousSize > 0:
		return t.selectAnonymousQueue().getVictim()
	case t.units.countConnections() > 0:
		return t.units.getVictim()
	default:
		return t.peers.getVictim()
	}
}

// selectAnonymousQueue returns the largest queue with an unused connection. It returns the largest of all
// if there is none, or if that one has most of the memory, so that a flood closes no other's connection.
func (t *connectionTable) selectAnonymousQueue() *connectionQueue {
	largest, largestWithUnused := &t.buckets[0].anonymous, (*connectionQueue)(nil)
	for index := range t.buckets {
		queue := &t.buckets[index].anonymous
		if queue.memorySize > largest.memorySize {
			largest = queue
		}
		if queue.idle.Len() > 0 && (largestWithUnused == nil || queue.memorySize > largestWithUnused.memorySize) && getOldestConnection(&queue.idle).isUnused() {
			largestWithUnused = queue
		}
	}
	if largestWithUnused == nil || largest.memorySize > t.anonymousSize/2 {
		return largest
	}
	return largestWithUnused
}

// updateConnection applies change to the state or the header size of connection, and then closes
// anonymous connections until their memory is within the limit.
func (t *connectionTable) updateConnection(connection *serverConnection, change func()) {
	var victims []*serverConnection
	t.mutex.Lock()
	if connection.element != nil {
		t.unlinkConnection(connection)
		change()
		t.linkConnection(connection)
	}
	for t.anonymousSize > t.maxAnonymousSize {
		victim := t.selectAnonymousQueue().getVictim()
		t.dropConnection(victim)
		victims = append(victims, victim)
	}
	t.mutex.Unlock()
	closeConnections(victims...)
}

// closeConnections evicts connections, and ignores nil.
func closeConnections(connections ...*serverConnection) {
	for _, connection := range connections {
		if connection != nil {
			connection.refuse(evictionRetryDelay)
		}
	}
}

// protectConnection assigns an anonymous connection to owner. If the owner then has too many, its
// oldest connection becomes anonymous again. If all units have too many, an idle one does, or else
// connection stays anonymous, so that running transfers finish.
func (t *connectionTable) protectConnection(connection *serverConnection, owner connectionOwner) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connection.authenticationTime = time.Now()
	if connection.element == nil || !connection.isAnonymous() {
		return
	}
	limit := maxConnectionsPerUnit
	if owner.isPeer {
		connection.bucket.hasPeer.Store(true)
		limit = max(t.maxConnections/connectionSharesPerPeerKey, 1)
	}
	if owned := t.byOwner[owner]; len(owned) >= limit {
		t.demoteConnection(owned[0])
	}
	if !owner.isPeer && t.units.countConnections() >= max(1, (t.maxConnections-t.peers.countConnections())/4*3) {
		if t.units.idle.Len() == 0 {
			return
		}
		t.demoteConnection(t.units.getVictim())
	}
	t.unlinkConnection(connection)
	connection.owner, t.byOwner[owner] = owner, append(t.byOwner[owner], connection)
	t.linkConnection(connection)
}

func (t *connectionTable) demoteConnection(connection *serverConnection) {
	t.dropConnection(connection)
	t.linkConnection(connection)
}

func (t *connectionTable) removeConnection(connection *serverConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if connection.element != nil {
		t.dropConnection(connection)
	}
}

func (t *connectionTable) getQueue(connection *serverConnection) *connectionQueue {
	switch {
	case connection.isAnonymous():
		return &connection.bucket.anonymous
	case connection.owner.isPeer:
		return &t.peers
	default:
		return &t.units
	}
}

func (t *connectionTable) linkConnection(connection *serverConnection) {
	connection.element, connection.linkTime = t.getQueue(connection).getList(connection).PushBack(connection), time.Now()
	t.addToTotals(connection, 1)
}

func (t *connectionTable) unlinkConnection(connection *serverConnection) {
	t.getQueue(connection).getList(connection).Remove(connection.element)
	connection.element = nil
	t.addToTotals(connection, -1)
}

func (t *connectionTable) addToTotals(connection *serverConnection, sign int) {
	size := sign * connection.estimateMemorySize()
	t.count += sign
	t.getQueue(connection).memorySize += size
	if connection.isAnonymous() {
		t.anonymousSize += size
	}
}

// dropConnection unlinks connection and clears its owner.
func (t *connectionTable) dropConnection(connection *serverConnection) {
	t.unlinkConnection(connection)
	t.clearOwner(connection)
}

// clearOwner requires an unlinked connection.
func (t *connectionTable) clearOwner(connection *serverConnection) {
	owned := slices.DeleteFunc(t.byOwner[connection.owner], func(other *serverConnection) bool { return other == connection })
	if len(owned) == 0 {
		delete(t.byOwner, connection.owner)
	} else {
		t.byOwner[connection.owner] = owned
	}
	connection.owner = connectionOwner{}
}
