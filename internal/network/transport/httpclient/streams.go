package httpclient

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"

	"github.com/ciderlane/fedledger/internal/network/transport"
)

var streamBatchBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, transport.MaxStreamWriteSize+transport.MaxStreamWriteSize/64)) }}

// OpenStream returns a stream to the handler of path, which the caller closes. ctx limits only the opening.
func (c *Client) OpenStream(ctx context.Context, target transport.Target, path string) (io.ReadWriteCloser, error) {
	ctx, monitor := startStallMonitor(ctx, c.options.StallTimeout)
	defer monitor.stop()
	opened, request := &clientStream{}, &Request{Path: path, Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {transport.StreamProtocol}}}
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
	s.socket.batcher.StartBatch(&streamBatchBuffers)
	size, err := s.ReadWriteCloser.Write(data)
	return size, errors.Join(err, s.socket.batcher.FlushBatch(s.socket.Conn))
}
