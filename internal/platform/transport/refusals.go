package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// A full listener tells a client that it is overloaded without the cost of a handshake. A connection that
// only closed would look like a dead store, which a client penalizes and does not wait for.

// overloadAlert is a TLS alert from the range for private use.
const overloadAlert tls.AlertError = 224

// overloadRecord is the unencrypted, fatal overloadAlert.
var overloadRecord = []byte{21, 3, 3, 0, 2, 2, byte(overloadAlert)}

// retryDelayUnit is that of the byte after overloadRecord, which tells the client when to dial again. A TLS client
// that does not know that byte stops reading at the alert.
const retryDelayUnit = 100 * time.Millisecond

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
	record := append(slices.Clip(overloadRecord), byte(retryDelay/retryDelayUnit))
	if isInMemory(socket.LocalAddr()) {
		_, _ = socket.Write(record) // These are its first bytes, so its buffer has room.
	}
	checkSocket(socket, func(descriptor int) bool {
		return unix.Send(descriptor, record, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL) != nil
	})
}

// parseRetryDelay returns the delay in the first bytes from a server, or zero if they are no refusal that names one.
// A hostile store cannot name a longer one than an honest store.
func parseRetryDelay(received []byte) time.Duration {
	if rest, isRefusal := bytes.CutPrefix(received, overloadRecord); isRefusal && len(rest) > 0 {
		return min(time.Duration(rest[0])*retryDelayUnit, flow.RetryDelay)
	}
	return 0
}

// convertOverloadAlert returns the error of a failed handshake, with overloadAlert as the response that it stands for.
func convertOverloadAlert(err error, retryDelay time.Duration) error {
	// crypto/tls exports only the text of a received alert.
	if remote, _ := errors.AsType[*net.OpError](err); remote != nil && remote.Op == "remote error" && remote.Err.Error() == overloadAlert.Error() {
		return &ResponseError{
			Status: http.StatusServiceUnavailable, retryDelay: retryDelay,
			cause: protocol.Error{Code: protocol.CodeOverloaded, Message: "store has no room for another connection"},
		}
	}
	return err
}

// refusalMemory fails the dials to one address for the delay that its last refusal named. It keeps the hints
// apart, so that a refused poll delays no upload.
type refusalMemory struct{ byHint sync.Map }

type refusal struct {
	err       error
	retryTime time.Time
}

// runDial calls dial unless a refusal is in force.
func (m *refusalMemory) runDial(ctx context.Context, dial func() (net.Conn, error)) (net.Conn, error) {
	if last, isFound := m.byHint.Load(getHandshakeHint(ctx)); isFound && time.Now().Before(last.(refusal).retryTime) {
		return nil, last.(refusal).err
	}
	connection, err := dial()
	if refused, _ := errors.AsType[*ResponseError](err); refused != nil && refused.retryDelay > 0 {
		// The random part spreads the return of the clients that were refused together.
		delay := refused.retryDelay + rand.N(refused.retryDelay)
		m.byHint.Store(getHandshakeHint(ctx), refusal{err, time.Now().Add(delay)})
	}
	return connection, err
}
