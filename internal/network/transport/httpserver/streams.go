package httpserver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// ServeStream answers a request of OpenStream with serve. The stream ends with serve or the server.
func ServeStream(writer http.ResponseWriter, request *http.Request, serve func(io.ReadWriteCloser)) error {
	state := getRequestState(request)
	if request.Header.Get("Upgrade") != transport.StreamProtocol || state.body != nil {
		return protocol.Errorf(protocol.CodeMalformed, "path requires an Upgrade to %s", transport.StreamProtocol)
	}
	state.connections.Add(1) // Hijack removes the connection from this count.
	defer state.connections.Done()
	hijacked, _, err := http.NewResponseController(writer).Hijack() // The client sends nothing before the response.
	if err != nil {
		return err
	}
	stream := &serverStream{Conn: hijacked, socket: state.connection}
	defer stream.Close()
	defer context.AfterFunc(request.Context(), func() { _ = stream.Close() })()
	if _, err := io.WriteString(stream, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+transport.StreamProtocol+"\r\n\r\n"); err == nil {
		serve(stream)
	}
	return nil
}

type serverStream struct {
	net.Conn
	socket      *serverConnection
	renewalTime time.Time
}

func (s *serverStream) Read(buffer []byte) (int, error) {
	if now := time.Now(); now.Sub(s.renewalTime) > serverIdleTimeout/deadlineRenewalsPerTimeout {
		s.renewalTime = now
		_ = s.SetReadDeadline(now.Add(serverIdleTimeout)) // It fails only for a closed connection.
	}
	return s.Conn.Read(buffer)
}

// Close sends no TLS alert, which would wait for a stalled client.
func (s *serverStream) Close() error { return errors.Join(s.socket.Close(), s.Conn.Close()) }
