package transport

import (
	"context"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/notify"
)

// WaitForDelivery flushes the response, and returns when the client has acknowledged all of it,
// ctx is done or the connection fails. A completed write says less, because the queue of a
// saturated link can hold megabytes per connection.
func WaitForDelivery(ctx context.Context, writer http.ResponseWriter, request *http.Request) {
	connection := getRequestState(request).connection
	if connection == nil || http.NewResponseController(writer).Flush() != nil {
		return
	}
	for countUnacknowledgedBytes(connection.Conn) > 0 && notify.WaitForDuration(ctx, deliveryPollInterval) == nil {
	}
}

// countUnacknowledgedBytes returns zero if connection is closed or is not a socket. Like
// tls.Conn, a wrapper exposes its socket through a NetConn method.
func countUnacknowledgedBytes(connection net.Conn) (count int) {
	switch connection := connection.(type) {
	case interface{ NetConn() net.Conn }:
		return countUnacknowledgedBytes(connection.NetConn())
	case syscall.Conn:
		if socket, err := connection.SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.TIOCOUTQ) })
		}
	}
	return count
}
