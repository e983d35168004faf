package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
)

const (
	// tcpSegmentSize is the usual largest payload of a packet.
	tcpSegmentSize = 1460
	// initialWindowSize is the number of bytes that a TCP sender may send before any acknowledgement (RFC 6928).
	initialWindowSize = 10 * tcpSegmentSize
	// maxShortPacketGrowth covers the short packets of a handshake and a few responses. A hostile source can send any number.
	maxShortPacketGrowth = 8 * tcpSegmentSize
	// maxStalledSize is Linux's initial receive window. A response that stalls behind other traffic has not outgrown it.
	maxStalledSize = 64 << 10
	// A store's side of a handshake has up to handshakeSize bytes, and its end of a TLS connection closeAlertSize.
	handshakeSize, closeAlertSize = 640, 24
	// framingDivisor gives the share that TLS records add to a body at most.
	framingDivisor = 50
)

type maxBodySizeKey struct{}

// withMaxBodySize marks the requests of ctx as those of a body that may exceed one packet.
func withMaxBodySize(ctx context.Context, maxSize int64) context.Context {
	return context.WithValue(ctx, maxBodySizeKey{}, maxSize)
}

// trackedResponse is a response body that counts what its source may have sent ahead, if the client abandons it.
type trackedResponse struct {
	io.ReadCloser
	ctx        context.Context
	connection atomic.Pointer[countingConnection]
	// startSize is the number of bytes that connection had received before the request.
	startSize atomic.Int64
	// maxSize is the value of withMaxBodySize, until a Content-Length that the request accepts replaces it.
	maxSize int64
	// isEnded tells that the source sends nothing more, or that the rest has been counted.
	isEnded atomic.Bool
}

// sendTrackedRequest is next.RoundTrip with a trackedResponse.
func sendTrackedRequest(next http.RoundTripper, request *http.Request) (*http.Response, error) {
	tracked := &trackedResponse{ctx: request.Context()}
	tracked.maxSize, _ = tracked.ctx.Value(maxBodySizeKey{}).(int64)
	response, err := next.RoundTrip(request.WithContext(httptrace.WithClientTrace(tracked.ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			if connection, isCounting := httpclient.FindDialedConnection(info.Conn).(*countingConnection); isCounting {
				tracked.startSize.Store(connection.receivedSize.Load())
				tracked.connection.Store(connection)
			}
		},
	})))
	if err != nil {
		if tracked.ctx.Err() != nil {
			tracked.countRest()
		}
		return nil, err
	}
	if response.ContentLength > 0 {
		tracked.maxSize = min(response.ContentLength, max(tracked.maxSize, httpapi.MaxProofSize))
	}
	if response.Body != http.NoBody {
		tracked.ReadCloser, response.Body = response.Body, tracked
	}
	return response, nil
}

func (t *trackedResponse) Read(buffer []byte) (int, error) {
	size, err := t.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) || err != nil && t.ctx.Err() == nil {
		t.isEnded.Store(true)
	}
	return size, err
}

func (t *trackedResponse) Close() error {
	t.countRest()
	return t.ReadCloser.Close()
}

// countRest counts the rest of the response, up to the largest congestion window that its sender can have.
func (t *trackedResponse) countRest() {
	connection := t.connection.Load()
	if connection == nil || t.isEnded.Swap(true) {
		return
	}
	receivedSize := connection.receivedSize.Load()
	windowSize, arrivedSize := initialWindowSize+min(connection.windowGrowth.Load(), receivedSize+maxShortPacketGrowth), receivedSize-t.startSize.Load()
	if errors.Is(context.Cause(t.ctx), transport.ErrStalled) {
		windowSize = min(windowSize, maxStalledSize)
	}
	// The header takes up to one packet. The limit on bodySize prevents an overflow.
	bodySize := min(t.maxSize, arrivedSize+windowSize)
	connection.counter.abandonedBytes.Add(uint64(max(0, min(windowSize, tcpSegmentSize+bodySize+bodySize/framingDivisor-arrivedSize))))
}
