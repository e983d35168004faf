package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// Fetch returns the first response to a GET of path that has at most maxSize bytes and that
// verify accepts. An error of verify counts as ErrVerification, and leads to the next source.
func (c *Client) Fetch(ctx context.Context, path string, maxSize int64, verify func(body []byte) error) ([]byte, error) {
	return c.fetchFrom(ctx, c.sources.listForRead(), path, maxSize, verify)
}

func (c *Client) fetchFrom(ctx context.Context, sources []source, path string, maxSize int64, verify func([]byte) error) ([]byte, error) {
	var body []byte
	err := c.trySources(ctx, sources, "GET "+path, func(source source, limits *timeouts) (err error) {
		if body, err = c.requestBody(ctx, source, limits, transport.Request{Path: path}, maxSize); err != nil {
			return err
		}
		return markInvalid(verify(body))
	})
	if err != nil {
		return nil, err
	}
	return body, nil
}

// fetchValue is fetchFrom for a body that is one encoded T.
func fetchValue[T any](ctx context.Context, c *Client, sources []source, path string, maxSize int64, verify func(*T) error) (*T, error) {
	var value *T
	_, err := c.fetchFrom(ctx, sources, path, maxSize, func(body []byte) (err error) {
		if value, err = protocol.Decode[T](body); err != nil {
			return err
		}
		return verify(value)
	})
	if err != nil {
		return nil, err
	}
	return value, nil
}

// trySources calls try for each source until one succeeds. It repeats the sources whose
// failure may pass for RetryDuration, and for longer while a slow transfer makes progress
// or an honest depot says that it is overloaded.
func (c *Client) trySources(ctx context.Context, sources []source, description string, try func(source, *timeouts) error) error {
	startTime, limits := time.Now(), c.newTimeouts(ctx)
	if len(sources) >= protocol.WeakQuorum {
		limits.minRate = c.getMinDownloadRate()
	}
	failures := map[source]error{}
	for passCount := 0; ; passCount++ {
		var retrySources, overloadedSources []source
		hasProgress := false
		for _, source := range sources {
			err := try(source, limits)
			if err == nil || isFatal(err) {
				return err
			}
			if ctx.Err() != nil {
				return newCancellationError(ctx, description)
			}
			failures[source] = c.recordFailure(source, err)
			limits.recordFailure(err)
			if isRetryable(err) {
				retrySources = append(retrySources, source)
			}
			if getResponseCode(err) == protocol.CodeOverloaded {
				overloadedSources = append(overloadedSources, source)
				if passCount > 0 {
					pauseUnderOverload(ctx, time.Since(startTime))
				}
			}
			hasProgress = hasProgress || countGroups(overloadedSources) >= protocol.WeakQuorum || isTooSlow(err) && limits.canGrow()
		}
		if len(retrySources) == 0 || !hasProgress && time.Since(startTime) >= c.retryDuration {
			return summarizeFailures(description, slices.Collect(maps.Values(failures)))
		}
		if sources = retrySources; notify.WaitForDuration(ctx, computeBackoff(passCount, maxBackoff)) != nil {
			return newCancellationError(ctx, description)
		}
	}
}

// RetryWhileUnavailable repeats operation, with a backoff, while it fails with ErrUnavailable. A
// single read gives up at once if no source accepts a connection; this outlasts such an outage,
// also if up to two depots serve invalid data during it.
// When ctx ends first, the error matches its cause and describes the last failure.
func RetryWhileUnavailable(ctx context.Context, operation func() error) error {
	var lastErr error
	for failureCount := 0; ; failureCount++ {
		err := operation()
		if !isOutage(err) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if notify.WaitForDuration(ctx, computeBackoff(failureCount, maxBackoff)) != nil {
			return fmt.Errorf("%w; last failure: %w", context.Cause(ctx), lastErr)
		}
	}
}

// pauseUnderOverload separates the requests of an operation that every source has refused and
// that has waited for waitDuration. Thousands of units that asked each depot in turn, without a
// pause, would fill a thin link with handshakes.
func pauseUnderOverload(ctx context.Context, waitDuration time.Duration) {
	limit := min(waitDuration/overloadPauseRatio, maxOverloadPause)
	_ = notify.WaitForDuration(ctx, time.Duration(rand.Float64()*float64(limit))) // The next request reports the cancellation.
}

// errInterrupted marks a response that began and then failed.
var errInterrupted = errors.New("response was interrupted")

func markInterrupted(err error) error { return fmt.Errorf("%w: %w", errInterrupted, err) }

// isRetryable reports whether a request that failed with err may succeed at the same source.
func isRetryable(err error) bool {
	return isTimeout(err) || errors.Is(err, errInterrupted) || errors.Is(err, ErrStale) || getResponseCode(err).IsRetryable()
}

// recordFailure reports the failure of source, and penalizes it unless an honest and healthy
// store would fail in the same way.
func (c *Client) recordFailure(source source, err error) error {
	switch getResponseCode(err) {
	case protocol.CodeOverloaded, protocol.CodeRateLimited, protocol.CodeRoundNotOpen, protocol.CodeRoundClosed,
		protocol.CodeNotYetAvailable, protocol.CodeNotFound, protocol.CodeExpired:
	default:
		c.sources.penalizeSource(source, errors.Is(err, ErrVerification), c.getRoundPeriod())
	}
	c.emitEvent(source, Event{Kind: EventFailure, Err: err})
	return &SourceError{URL: source.target.URL, DepotIndex: source.depotIndex, Err: err}
}

// streamResponse sends request and passes a successful response to consume. The body fails
// if it stalls or is too slow for limits.
func (c *Client) streamResponse(ctx context.Context, source source, limits *timeouts, request transport.Request,
	consume func(response *http.Response, body io.Reader) error,
) error {
	monitor := newProgressMonitor(ctx, limits)
	request.StallTimeout = limits.stall
	response, err := c.transport.Send(monitor.ctx, source.target, request)
	if err != nil {
		return monitor.endTransfer(err)
	}
	monitor.startTransfer(response.ContentLength)
	if err = consume(response, io.TeeReader(response.Body, monitor)); err == nil {
		monitor.recordSuccess(&c.downlink)
		if monitor.isSlowForItsSize(c.getMinDownloadRate()) {
			c.sources.penalizeSource(source, false, c.getRoundPeriod())
		}
	}
	_ = response.Body.Close() // The content is verified independently of the connection.
	return monitor.endTransfer(err)
}

// requestBody returns the body of a response. A body above maxSize is a verification failure.
func (c *Client) requestBody(ctx context.Context, source source, limits *timeouts, request transport.Request, maxSize int64) ([]byte, error) {
	body, _, err := c.requestResponse(ctx, source, limits, request, maxSize)
	return body, err
}

// requestResponse is requestBody that also returns the response header.
func (c *Client) requestResponse(ctx context.Context, source source, limits *timeouts, request transport.Request, maxSize int64,
) (data []byte, header http.Header, err error) {
	if maxSize <= httpapi.MaxProofSize {
		limits = &timeouts{stall: limits.stall, budget: limits.stall}
	}
	err = c.streamResponse(ctx, source, limits, request, func(response *http.Response, body io.Reader) (err error) {
		header = response.Header
		if response.ContentLength > maxSize {
			return newOversizeError(maxSize)
		}
		data, err = transport.ReadLimited(body, int(min(maxSize, math.MaxInt-1)))
		if protocol.GetErrorCode(err) == protocol.CodeTooLarge {
			return markInvalid(err)
		} else if err != nil {
			return markInterrupted(err)
		}
		return nil
	})
	return data, header, err
}

// requestProof returns the decoded and unverified body of a small response from one source.
func requestProof[T any](ctx context.Context, c *Client, source source, limits *timeouts, request transport.Request) (*T, error) {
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
