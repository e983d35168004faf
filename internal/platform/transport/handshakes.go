package transport

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

var errClientLeft = errors.New("client closed the connection before its handshake")

// handshakeQueue runs the key exchanges and signatures of TLS handshakes on at most half of the cores,
// in turn for each address, and after the goroutines that are already runnable. While those fill the
// CPU, handshakes keep a minimum share of it.
type handshakeQueue struct {
	slots *semaphore.Weighted
	// admit is ServerOptions.AdmitHandshake, which only the holder of admissionSlot calls.
	admit         func(context.Context) error
	admissionSlot *semaphore.Weighted

	mutex sync.Mutex
	// nextYieldTime ends the period in which handshakes take their minimum share.
	nextYieldTime time.Time
}

func countHandshakeSlots() int64 { return int64(max(1, runtime.GOMAXPROCS(0)/2)) }

// acquireSlot waits until connection may compute. Its next read or write releases the slot.
func (q *handshakeQueue) acquireSlot(connection *serverConnection) error {
	if connection.hasHandshakeSlot.Load() {
		return nil
	}
	if err := connection.bucket.handshakeSlots.Acquire(connection.lifetime, 1); err != nil {
		return err
	}
	err := waitForToken(connection, connection.bucket.handshakeLimiter)
	if err == nil {
		err = q.waitForAdmission(connection)
	}
	if err == nil {
		err = q.slots.Acquire(connection.lifetime, 1)
	}
	if err != nil {
		connection.bucket.handshakeSlots.Release(1)
		return err
	}
	connection.hasHandshakeSlot.Store(true)
	if hasClientLeft(connection.Conn) {
		return errClientLeft
	}
	q.yieldProcessor()
	return nil
}

// waitForToken limits the address of connection to the rate of limiter. The caller holds a slot of that
// address, so the connections that are evicted from its queue have reserved no tokens.
func waitForToken(connection *serverConnection, limiter *rate.Limiter) error {
	if limiter.Allow() {
		return nil
	}
	if hasClientLeft(connection.Conn) {
		return errClientLeft
	}
	// The queue has made it the oldest connection, which would be evicted before it could authenticate.
	connection.table.updateConnection(connection, func() {})
	return limiter.Wait(connection.lifetime)
}

// waitForAdmission spends no admission on a client that has left.
func (q *handshakeQueue) waitForAdmission(connection *serverConnection) error {
	if q.admit == nil || connection.bucket.hasPeer.Load() {
		return nil
	}
	if err := q.admissionSlot.Acquire(connection.lifetime, 1); err != nil {
		return err
	}
	defer q.admissionSlot.Release(1)
	if hasClientLeft(connection.Conn) {
		return errClientLeft
	}
	return q.admit(connection.lifetime)
}

func (q *handshakeQueue) releaseSlot(connection *serverConnection) {
	if connection.hasHandshakeSlot.CompareAndSwap(true, false) {
		q.slots.Release(1)
		connection.bucket.handshakeSlots.Release(1)
	}
}

// yieldProcessor lets the runnable goroutines go first. The time that they take measures the load.
func (q *handshakeQueue) yieldProcessor() {
	q.mutex.Lock()
	startTime, nextYieldTime := time.Now(), q.nextYieldTime
	q.mutex.Unlock()
	if startTime.Before(nextYieldTime) {
		return
	}
	runtime.Gosched()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.nextYieldTime = time.Now().Add(time.Since(startTime) / otherTimePerHandshakeTime)
}

// hasClientLeft reports whether the kernel has received the end of connection, even behind unread bytes.
func hasClientLeft(connection net.Conn) bool {
	return checkSocket(connection, func(descriptor int) bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		return readyCount > 0
	})
}

// checkSocket reports whether the socket below connection is closed, or isUnusable.
func checkSocket(connection net.Conn, isUnusable func(descriptor int) bool) (result bool) {
	switch connection := connection.(type) {
	case syscall.Conn:
		socket, err := connection.SyscallConn()
		if err == nil {
			err = socket.Control(func(descriptor uintptr) { result = isUnusable(int(descriptor)) })
		}
		return result || err != nil
	case interface{ NetConn() net.Conn }:
		return checkSocket(connection.NetConn(), isUnusable)
	default:
		return false
	}
}
