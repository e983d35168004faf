package httpserver

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// limitedListener registers each connection in a connectionTable. One goroutine calls Accept.
//
// While new connections evict ones in use, it accepts them at a limited rate. They then wait in the
// kernel's backlog, instead of evicting each other before any has been answered.
type limitedListener struct {
	net.Listener
	table *connectionTable
	// isPeerOnly disables that limit, because a flood would fill the backlog that the few peers need.
	isPeerOnly bool
	// nextAcceptTime is zero unless the last connection evicted one in use.
	nextAcceptTime time.Time
	// deferralDebt grows with each old deferrable handshake that is accepted, and shrinks with each connection.
	deferralDebt int
}

func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.acceptSocket()
	if errors.Is(err, syscall.EMFILE) { // Files or outgoing connections exceed their reserve. net/http retries.
		closeConnections(l.table.evictAnonymousConnection())
	}
	if err != nil {
		return nil, err
	}
	l.deferralDebt = max(0, l.deferralDebt-1)
	connection := newServerConnection(accepted, l.table)
	victim := l.table.budget.admitConnection(connection)
	closeConnections(victim)
	l.table.updateConnection(connection, func() {})
	if victim == nil || victim.isUnused() || l.isPeerOnly {
		l.nextAcceptTime = time.Time{}
		return connection, nil
	}
	if time.Since(l.nextAcceptTime) > evictionCycleDuration {
		l.nextAcceptTime = time.Now()
	}
	count, anonymousCount := l.table.countConnections()
	interval := evictionCycleDuration / time.Duration(max(1, anonymousCount, count/minAnonymousShareDivisor))
	l.nextAcceptTime = l.nextAcceptTime.Add(interval)
	l.table.budget.recordAcceptInterval(interval)
	return connection, nil
}

// acceptSocket waits for nextAcceptTime, and then skips the clients that have left the backlog,
// or waited too long in it.
func (l *limitedListener) acceptSocket() (net.Conn, error) {
	if l.nextAcceptTime.IsZero() {
		return l.Listener.Accept()
	}
	time.Sleep(time.Until(l.nextAcceptTime))
	for {
		accepted, err := l.Listener.Accept()
		if err != nil || !hasClientLeft(accepted) && !l.hasWaitedTooLong(accepted) {
			return accepted, err
		}
		refuseSocket(accepted)
	}
}

// hasWaitedTooLong reports whether the first bytes of connection are older than evictionCycleDuration,
// unless it may be that of a peer. In a longer queue, every request would time out before its turn. Beyond
// their share, deferrable handshakes have only maxDeferrableBacklogDuration.
func (l *limitedListener) hasWaitedTooLong(connection net.Conn) bool {
	return !l.table.findBucket(connection.RemoteAddr().String()).hasPeer.Load() && checkSocket(connection, func(descriptor int) bool {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return false
		}
		age := time.Duration(info.Last_data_recv) * time.Millisecond
		return age > evictionCycleDuration || age > maxDeferrableBacklogDuration && hasDeferrableHello(descriptor) && !l.takeDeferrableShare()
	})
}

// takeDeferrableShare reports whether an old deferrable handshake is accepted. All connections of a
// standing backlog are old, so without a share any flood would exclude those handshakes.
func (l *limitedListener) takeDeferrableShare() bool {
	if l.deferralDebt >= deferrableBurstCount*connectionsPerDeferrable {
		return false
	}
	l.deferralDebt += connectionsPerDeferrable
	return true
}
