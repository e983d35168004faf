package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// A stream is a connection between depots that an HTTP Upgrade has turned into plain bytes in both
// directions. Its server closes it after serverIdleTimeout without a byte.
const streamProtocol = "fedledger-stream"

// MaxStreamWriteSize limits a write to the result of OpenStream, which takes one system call.
const MaxStreamWriteSize = 200 << 10

var streamBatchBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, MaxStreamWriteSize+MaxStreamWriteSize/64)) }}

// OpenStream returns a stream to the handler of path, which the caller closes. ctx limits only the opening.
func (c *Client) OpenStream(ctx context.Context, target Target, path string) (io.ReadWriteCloser, error) {
	ctx, monitor := startStallMonitor(ctx, c.options.StallTimeout)
	defer monitor.stop()
	opened, request := &clientStream{}, &Request{Path: path, Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {streamProtocol}}}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(information httptrace.GotConnInfo) { opened.socket = findClientSocket(information.Conn) },
	})
	httpRequest, err := buildHTTPRequest(ctx, target, request, monitor)
	if err != nil {
		return nil, err
	}
	response, err := c.getRoundTripper(target.Key).RoundTrip(httpRequest)
	if err != nil {
		return nil, wrapRequestError(target, request, err)
	}
	stream, isStream := response.Body.(io.ReadWriteCloser)
	if !isStream {
		defer response.Body.Close()
		return nil, wrapRequestError(target, request, parseResponseError(response))
	}
	opened.ReadWriteCloser = stream
	return opened, nil
}

type clientStream struct {
	io.ReadWriteCloser
	socket *clientSocket
}

func (s *clientStream) Write(data []byte) (int, error) {
	s.socket.batcher.startBatch(&streamBatchBuffers)
	size, err := s.ReadWriteCloser.Write(data)
	return size, errors.Join(err, s.socket.batcher.flushBatch(s.socket.Conn))
}

// ServeStream answers a request of OpenStream with serve. The stream ends with serve or the server.
func ServeStream(writer http.ResponseWriter, request *http.Request, serve func(io.ReadWriteCloser)) error {
	state := getRequestState(request)
	if request.Header.Get("Upgrade") != streamProtocol || state.body != nil {
		return protocol.Errorf(protocol.CodeMalformed, "path requires an Upgrade to %s", streamProtocol)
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
	if _, err := io.WriteString(stream, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+streamProtocol+"\r\n\r\n"); err == nil {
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
