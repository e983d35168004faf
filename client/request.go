package client

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// streamResponse sends request and passes a successful response to consume. The body fails
// if it stalls or is too slow for limits.
func (c *Client) streamResponse(ctx context.Context, source source, limits *timeouts, request httpclient.Request,
	consume func(response *http.Response, body io.Reader) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	request.StallTimeout = max(request.StallTimeout, limits.stall)
	response, err := c.sendRequest(ctx, source, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if c.hasSingleSource() {
		return consume(response, response.Body)
	}
	body := &minRateReader{Reader: response.Body, timeout: slowBodyFactor * limits.stall}
	body.timer = notify.StartActiveTimer(body.timeout, func() { cancel(transport.ErrStalled) })
	defer body.timer.Stop()
	return consume(response, body)
}

// requestBody returns the body of a response. A body above maxSize is a verification failure.
func (c *Client) requestBody(ctx context.Context, source source, limits *timeouts, request httpclient.Request, maxSize int64) ([]byte, error) {
	body, _, err := c.requestResponse(ctx, source, limits, request, maxSize)
	return body, err
}

// requestResponse is requestBody that also returns the response header.
func (c *Client) requestResponse(ctx context.Context, source source, limits *timeouts, request httpclient.Request, maxSize int64,
) (data []byte, header http.Header, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	consume := func(response *http.Response, body io.Reader) (err error) {
		if maxSize <= httpapi.MaxProofSize && !c.hasSingleSource() {
			// Only a proxy drops the length. Reading up to the limit would cost two TLS records.
			if response.ContentLength < 0 && source.depotIndex >= 0 {
				return markInvalid(errors.New("response of a store has no Content-Length"))
			}
			defer notify.StartActiveTimer(limits.stall, func() { cancel(transport.ErrStalled) }).Stop()
		}
		header = response.Header
		data, err = readBody(response, body, maxSize)
		return err
	}
	for failureIndex := 0; ; failureIndex++ {
		if err = c.streamResponse(ctx, source, limits, request, consume); ctx.Err() != nil || !c.mustResume(failureIndex, err) {
			return data, header, err
		}
	}
}

func readBody(response *http.Response, body io.Reader, maxSize int64) ([]byte, error) {
	if response.ContentLength > maxSize {
		return nil, newOversizeError(maxSize)
	}
	data, err := httpclient.ReadLimited(body, int(min(maxSize, math.MaxInt-1)))
	if protocol.GetErrorCode(err) == protocol.CodeTooLarge {
		return nil, markInvalid(err)
	} else if err != nil {
		return nil, markInterrupted(err)
	}
	return data, nil
}

// requestProof returns the decoded and unverified body of a small response from one source.
func requestProof[T any](ctx context.Context, c *Client, source source, limits *timeouts, request httpclient.Request) (*T, error) {
	body, err := c.requestBody(ctx, source, limits, request, httpapi.MaxProofSize)
	if err != nil {
		return nil, err
	}
	value, err := protocol.Decode[T](body)
	return value, markInvalid(err)
}

func newOversizeError(maxSize int64) error {
	return markInvalid(protocol.Errorf(protocol.CodeTooLarge, "response exceeds the limit of %d bytes", maxSize))
}

// minRateReader restarts timer after each segment's worth of bytes. That ends a body which never
// stalls but never ends either, while no other source can replace it.
type minRateReader struct {
	io.Reader
	timer   *notify.ActiveTimer
	timeout time.Duration
	size    int
}

func (r *minRateReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	if r.size += size; r.size >= protocol.SegmentSize {
		r.size = 0
		r.timer.Reset(r.timeout)
	}
	return size, err
}
