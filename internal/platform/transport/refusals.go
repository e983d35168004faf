package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/protocol"
)

// A full listener tells a client that it is overloaded without the cost of a handshake. A connection that
// only closed would look like a dead store, which a client penalizes and does not wait for.

// overloadAlert is a TLS alert from the range for private use.
const overloadAlert tls.AlertError = 224

// overloadRecord is the unencrypted, fatal overloadAlert.
var overloadRecord = []byte{21, 3, 3, 0, 2, 2, byte(overloadAlert)}

// deferrableProtocol is the ALPN value of a handshake that yields to others. A client gains nothing by it.
const deferrableProtocol = "fedledger-later"

type deferrableKey struct{}

// WithDeferrableHandshakes returns a context whose requests to pinned targets let other connections go first.
// A full listener refuses them early with protocol.CodeOverloaded, so the caller must try again later.
func WithDeferrableHandshakes(ctx context.Context) context.Context {
	return context.WithValue(ctx, deferrableKey{}, true)
}

// hasDeferrableHello reports whether the unread bytes of the socket with descriptor offer deferrableProtocol.
func hasDeferrableHello(descriptor int) bool {
	var hello [sniffedSize]byte
	size, _, _ := unix.Recvfrom(descriptor, hello[:], unix.MSG_DONTWAIT|unix.MSG_PEEK)
	return bytes.Contains(hello[:max(0, size)], []byte(deferrableProtocol))
}

// acquireDeferrableSlot is acquireSlot that lets only a few such handshakes of an address wait before
// the others. It refuses none, because their clients would return with further connections.
func (q *handshakeQueue) acquireDeferrableSlot(connection *serverConnection) error {
	if err := connection.bucket.deferrableSlots.Acquire(connection.lifetime, 1); err != nil {
		return err
	}
	defer connection.bucket.deferrableSlots.Release(1)
	return q.acquireSlot(connection)
}

// refuseSocket closes an accepted connection from which nothing has been read.
func refuseSocket(socket net.Conn) {
	checkSocket(socket, func(descriptor int) bool {
		// Unread bytes would turn the close into a reset, which may overtake the alert.
		var hello [typicalHeaderSize]byte
		if size, _, _ := unix.Recvfrom(descriptor, hello[:], unix.MSG_DONTWAIT); size > 0 && hello[0] == tlsHandshakeRecordType {
			sendOverloadRecord(descriptor)
		}
		return false
	})
	_ = socket.Close() // The client has nothing to lose.
}

// evict closes the connection. If its handshake has got no answer yet, the client learns why.
func (c *serverConnection) evict() {
	if c.isHelloUnanswered.Swap(false) {
		checkSocket(c.Conn, func(descriptor int) bool { sendOverloadRecord(descriptor); return false })
	}
	_ = c.Close() // Its handler reports the failure of the next read or write.
}

// sendOverloadRecord never blocks. If it fails, the client sees a closed connection.
func sendOverloadRecord(descriptor int) {
	_ = unix.Send(descriptor, overloadRecord, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

// convertOverloadAlert returns the error of a failed handshake, with overloadAlert as the response that it stands for.
func convertOverloadAlert(err error) error {
	// crypto/tls exports only the text of a received alert.
	if remote, _ := errors.AsType[*net.OpError](err); remote != nil && remote.Op == "remote error" && remote.Err.Error() == overloadAlert.Error() {
		return &ResponseError{
			Status: http.StatusServiceUnavailable,
			cause:  protocol.Error{Code: protocol.CodeOverloaded, Message: "store has no room for another connection"},
		}
	}
	return err
}
