package httpserver

import (
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
)

// A full listener tells a client that it is overloaded without the cost of a handshake. A connection that
// only closed would look like a dead store, which a client penalizes and does not wait for.

// plainRefusal is the response to a refused connection without TLS.
var plainRefusal = fmt.Sprintf("HTTP/1.1 503 Service Unavailable\r\nRetry-After: %.0f\r\nContent-Length: 0\r\n"+
	"Connection: close\r\n\r\n", flow.RetryDelay.Seconds())

// refuseSocket closes an accepted connection from which nothing has been read.
func refuseSocket(socket net.Conn) {
	checkSocket(socket, func(descriptor int) bool {
		// Unread bytes would turn the close into a reset, which may overtake the alert.
		var hello [typicalHeaderSize]byte
		if size, _, _ := unix.Recvfrom(descriptor, hello[:], unix.MSG_DONTWAIT); size > 0 && hello[0] == tlsHandshakeRecordType {
			sendOverloadRecord(socket, evictionRetryDelay)
		}
		return false
	})
	_ = socket.Close() // The client has nothing to lose.
}

// refuse closes the connection. If its handshake has got no answer yet, the client learns why.
func (c *serverConnection) refuse(retryDelay time.Duration) {
	if c.isHelloUnanswered.Swap(false) {
		sendOverloadRecord(c.Conn, retryDelay)
	}
	_ = c.Close() // Its handler reports the failure of the next read or write.
}

// sendOverloadRecord never blocks. If it fails, the client sees a closed connection.
func sendOverloadRecord(socket net.Conn, retryDelay time.Duration) {
	record := append(slices.Clip(transport.OverloadRecord), byte(retryDelay/transport.RetryDelayUnit))
	if isInMemory(socket.LocalAddr()) {
		_, _ = socket.Write(record) // These are its first bytes, so its buffer has room.
	}
	checkSocket(socket, func(descriptor int) bool {
		return unix.Send(descriptor, record, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL) != nil
	})
}
