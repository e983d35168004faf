package transport

import (
	"container/list"
	"hash/maphash"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/protocol"
)

// connectionOwner is the authenticated identity of a connection.
type connectionOwner struct {
	key    protocol.PublicKey
	isPeer bool
}

// connectionTable enforces the connection limit by eviction. Refusing new connections
// would let a flood that arrives first lock everyone out.
//
// The victim is the oldest anonymous connection from the addresses with the most anonymous
// connections. A flood therefore evicts itself, and an honest client that shares its
// address has a whole cycle of that queue in which to authenticate. Authenticated
// connections are limited per owner, and units together to half of the table.
type connectionTable struct {
	maxConnections int
	addressSeed    maphash.Seed
	buffers        bufferTable
	resumeSlots    [addressBucketCount]*semaphore.Weighted

	mutex sync.Mutex
	count int
	// Each open connection is in exactly one of these queues, oldest first.
	anonymous [addressBucketCount]list.List
	units     list.List
	peers     list.List
	// byOwner indexes the connections in units and peers, oldest first.
	byOwner map[connectionOwner][]*serverConnection
}

func newConnectionTable(maxConnections int) *connectionTable {
	table := &connectionTable{
		maxConnections: maxConnections,
		addressSeed:    maphash.MakeSeed(),
		byOwner:        map[connectionOwner][]*serverConnection{},
	}
	for index := range table.resumeSlots {
		table.resumeSlots[index] = semaphore.NewWeighted(resumeSlotsPerBucket)
	}
	return table
}

// addConnection registers connection, and returns the connection to close in exchange, or nil.
func (t *connectionTable) addConnection(connection *serverConnection) (victim *serverConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.count >= t.maxConnections {
		victim = t.selectVictim()
		t.unlinkConnection(victim)
	}
	t.linkConnection(connection, t.getAnonymousQueue(connection))
	return victim
}

func (t *connectionTable) selectVictim() *serverConnection {
	queue := &t.anonymous[0]
	for index := range t.anonymous {
		if t.anonymous[index].Len() > queue.Len() {
			queue = &t.anonymous[index]
		}
	}
	if t.units.Len() > t.maxConnections/2 || queue.Len() == 0 {
		queue = &t.units
	}
	if queue.Len() == 0 {
		queue = &t.peers
	}
	return queue.Front().Value.(*serverConnection)
}

func (t *connectionTable) getAnonymousQueue(connection *serverConnection) *list.List {
	return &t.anonymous[t.getAddressBucket(connection)]
}

func (t *connectionTable) getResumeSlots(connection *serverConnection) *semaphore.Weighted {
	return t.resumeSlots[t.getAddressBucket(connection)]
}

func (t *connectionTable) getAddressBucket(connection *serverConnection) uint64 {
	return maphash.Comparable(t.addressSeed, ParseAddressPrefix(connection.RemoteAddr().String())) % addressBucketCount
}

// ParseAddressPrefix returns the addresses that the client at the host:port remoteAddress controls.
// Addresses that are not IP addresses share the zero prefix.
func ParseAddressPrefix(remoteAddress string) netip.Prefix {
	addressAndPort, _ := netip.ParseAddrPort(remoteAddress)
	address := addressAndPort.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // One IPv6 subscriber controls a /64.
	return prefix
}

// protectConnection assigns an anonymous connection to owner. If the owner then has too many, its
// oldest connection becomes anonymous again.
func (t *connectionTable) protectConnection(connection *serverConnection, owner connectionOwner) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if connection.queue == nil || connection.owner != (connectionOwner{}) {
		return
	}
	queue, limit := &t.units, maxConnectionsPerUnit
	if owner.isPeer {
		queue, limit = &t.peers, max(t.maxConnections/connectionSharesPerPeerKey, 1)
	}
	if owned := t.byOwner[owner]; len(owned) >= limit {
		oldest := owned[0]
		t.unlinkConnection(oldest)
		t.linkConnection(oldest, t.getAnonymousQueue(oldest))
	}
	t.unlinkConnection(connection)
	t.linkConnection(connection, queue)
	connection.owner = owner
	t.byOwner[owner] = append(t.byOwner[owner], connection)
}

func (t *connectionTable) removeConnection(connection *serverConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if connection.queue != nil {
		t.unlinkConnection(connection)
	}
}

func (t *connectionTable) linkConnection(connection *serverConnection, queue *list.List) {
	connection.queue, connection.element = queue, queue.PushBack(connection)
	t.count++
}

func (t *connectionTable) unlinkConnection(connection *serverConnection) {
	connection.queue.Remove(connection.element)
	t.count--
	owned := slices.DeleteFunc(t.byOwner[connection.owner], func(other *serverConnection) bool { return other == connection })
	if len(owned) == 0 {
		delete(t.byOwner, connection.owner)
	} else {
		t.byOwner[connection.owner] = owned
	}
	connection.queue, connection.element, connection.owner = nil, nil, connectionOwner{}
}

// serverConnection is an accepted connection whose writes fail when they stall.
type serverConnection struct {
	net.Conn
	table   *connectionTable
	batcher writeBatcher
	// hasWriteDeadline is true while a deadline set by the caller replaces the stall timeout.
	hasWriteDeadline atomic.Bool
	hasReadBody      atomic.Bool

	// The table's mutex guards these fields. queue is nil after eviction or Close.
	queue   *list.List
	element *list.Element
	owner   connectionOwner
}

func (c *serverConnection) Write(data []byte) (int, error) {
	return c.batcher.writeData(writerFunc(c.writeToSocket), data)
}

// writeToSocket renews the deadline for each part of data, so that it limits a stall and not the
// duration of a large response.
func (c *serverConnection) writeToSocket(data []byte) (writtenSize int, _ error) {
	for part := range slices.Chunk(data, maxBatchSize) {
		if !c.hasWriteDeadline.Load() {
			if err := c.Conn.SetWriteDeadline(time.Now().Add(defaultStallTimeout)); err != nil {
				return writtenSize, err
			}
		}
		size, err := c.Conn.Write(part)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (c *serverConnection) SetWriteDeadline(deadline time.Time) error {
	c.hasWriteDeadline.Store(!deadline.IsZero())
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *serverConnection) Close() error {
	c.table.removeConnection(c)
	return c.Conn.Close()
}

// limitedListener registers each connection in a connectionTable.
type limitedListener struct {
	net.Listener
	table *connectionTable
}

func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &serverConnection{Conn: accepted, table: l.table}
	if victim := processBudget.admitConnection(connection); victim != nil {
		_ = victim.Close() // Its handler reports the failure of its next read or write.
	}
	return connection, nil
}
