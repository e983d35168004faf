package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/platform/transport"
)

// initialWindowSize is the number of bytes that a TCP sender may send before any acknowledgement (RFC 6928).
const initialWindowSize = 14_600

// streamCountedResponse is streamResponse for a body of up to maxSize bytes. If the client abandons the response, it
// counts what the source may have sent ahead: at most as much again as has arrived, because a window doubles per round trip.
func (c *Client) streamCountedResponse(ctx context.Context, current source, limits *timeouts, request transport.Request, maxSize int64,
	consume func(*http.Response, io.Reader) error,
) error {
	var isSent atomic.Bool
	var receivedSize byteCounter
	isAnswered := false
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { isSent.Store(true) }})
	err := c.streamResponse(ctx, current, limits, request, func(response *http.Response, body io.Reader) error {
		if isAnswered = true; response.ContentLength >= 0 {
			maxSize = min(maxSize, response.ContentLength)
		}
		return consume(response, io.TeeReader(body, &receivedSize))
	})
	// A source that has failed sends nothing more.
	isAbandoned := ctx.Err() != nil || isAnswered && !errors.Is(err, errInterrupted)
	if err != nil && isSent.Load() && isAbandoned {
		c.traffic.abandonedBytes.Add(uint64(max(0, min(maxSize-receivedSize.Load(), initialWindowSize+receivedSize.Load()))))
	}
	return err
}
