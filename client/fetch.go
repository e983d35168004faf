package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Fetch returns the first response to a GET of path that has at most maxSize bytes and that
// verify accepts. An error of verify counts as ErrVerification, and leads to the next source.
func (c *Client) Fetch(ctx context.Context, path string, maxSize int64, verify func(body []byte) error) ([]byte, error) {
	return c.fetchFrom(ctx, c.sources.listForRead(), path, maxSize, verify)
}

// ListHeadMirrors returns the URLs of the mirrors that served the head of the latest sync, and then of those whose
// smaller head was current by the local clock.
func (c *Client) ListHeadMirrors() []string {
	return slices.Clone(*cmp.Or(c.headMirrors.Load(), new([]string)))
}

// FetchOptionalFile returns the unverified file at path of mirrorURL, an element of ListHeadMirrors. The result is nil
// if that mirror lacks the file, which is no fault.
func (c *Client) FetchOptionalFile(ctx context.Context, mirrorURL, path string, maxSize int64) ([]byte, error) {
	index := slices.IndexFunc(c.sources.mirrors, func(mirror source) bool { return mirror.target.URL == mirrorURL })
	if index < 0 {
		return nil, fmt.Errorf("%w %q: it is not among Options.Mirrors", ErrInvalidMirror, mirrorURL)
	}
	mirror := c.sources.mirrors[index]
	body, _, err := c.requestResponse(ctx, mirror, c.newTimeouts(), httpclient.Request{Path: path}, maxSize)
	if archive.IsMissing(err) {
		return nil, nil
	} else if err != nil {
		body, err = c.fetchFrom(ctx, []source{mirror}, path, maxSize, func([]byte) error { return nil })
	}
	if strings.HasPrefix(http.DetectContentType(body), "text/html") { // Some web servers answer every unknown path with a page.
		return nil, nil
	}
	return body, err
}

func (c *Client) fetchFrom(ctx context.Context, sources []source, path string, maxSize int64, verify func([]byte) error) ([]byte, error) {
	var verified []byte
	race, isSmall := flow.NewRace(c.GetCommittee(), c.getDelayedRaceConfig()), maxSize <= httpapi.MaxProofSize
	if isSmall {
		race = flow.NewRace(c.GetCommittee(), c.getRaceConfig())
	} else {
		ctx = withMaxBodySize(ctx, maxSize)
	}
	err := c.trySources(ctx, sources, "GET "+path, race, func(ctx context.Context, source source, limits *timeouts, attempt *hedge.Attempt) error {
		if err := c.waitForReadRoom(ctx, source); err != nil {
			return err
		}
		return c.streamResponse(ctx, source, limits, httpclient.Request{Path: path}, func(response *http.Response, reader io.Reader) error {
			if !isSmall { // Several sources may send a small body at once.
				if err := attempt.Activate(getExpectedSize(response, maxSize, false)); err != nil {
					return err
				}
			}
			body, err := readBody(response, io.TeeReader(reader, attempt), maxSize)
			if err != nil {
				return err
			}
			if err := attempt.Activate(0); err != nil {
				return err
			}
			verified = body
			return markInvalid(verify(body))
		})
	})
	if err != nil {
		return nil, err
	}
	return verified, nil
}

// getExpectedSize returns the size by which a response is timed. The source chooses Content-Length,
// but a transfer that it understates ends early. One with isSizeKnown would not.
func getExpectedSize(response *http.Response, maxSize int64, isSizeKnown bool) int {
	if response.ContentLength >= 0 && !isSizeKnown {
		maxSize = min(maxSize, response.ContentLength)
	}
	return int(min(max(0, maxSize), math.MaxInt32))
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

// fetchProvenValue is fetchValue for a small T whose verification needs further requests to its source.
// verify runs concurrently for several sources, and classifies its own errors.
func fetchProvenValue[T any](ctx context.Context, c *Client, sources []source, path string,
	verify func(context.Context, source, *timeouts, *T) error,
) (verified *T, err error) {
	err = c.trySources(ctx, sources, "GET "+path, flow.NewRace(c.GetCommittee(), c.getRaceConfig()), func(ctx context.Context, source source, limits *timeouts, attempt *hedge.Attempt) error {
		value, err := requestProof[T](ctx, c, source, limits, httpclient.Request{Path: path})
		if err == nil {
			err = verify(ctx, source, limits, value)
		}
		return hedge.StoreResult(attempt, &verified, value, err)
	})
	return verified, err
}

// trySources calls try for sources, as hedge.Run does with a retryPolicy, until one succeeds.
func (c *Client) trySources(ctx context.Context, sources []source, description string, race *flow.Race,
	try func(context.Context, source, *timeouts, *hedge.Attempt) error,
) error {
	raceContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	return c.runWithRetries(ctx, sources, description, func(policy *retryPolicy) error {
		return hedge.Run(raceContext, hedge.Plan[source]{
			Race: race, Sources: sources, OnFailure: policy.recordFailure,
			GetGroup: func(grouped source) int { return slices.IndexFunc(sources, grouped.hasGroupOf) }, IsPreferred: c.hasOpened,
			Try: func(ctx context.Context, source source, attempt *hedge.Attempt) error {
				defer c.demoteIfOvertaken(ctx, source)
				err := try(ctx, source, policy.startRequest(), attempt)
				if isFatal(err) {
					stop(err)
				}
				return err
			},
		})
	})
}

// maxMirrorOverloadDuration limits the retries of overloaded mirrors, all of which may be hostile.
const maxMirrorOverloadDuration = 5 * time.Minute

// retryPolicy repeats the sources of one read whose failure may pass, for RetryDuration, and for longer while
// an honest depot, or every mirror of a reader, says that it is overloaded. Those that sent no bad body are also asked again while a
// slow source prolongs the read.
type retryPolicy struct {
	client   *Client
	sources  []source
	limits   atomic.Pointer[timeouts]
	failures map[source]error
	// The first request sets startTime and retryTimer, which sets isLate. A read may wait in a queue before it.
	firstRequest sync.Once
	startTime    time.Time
	retryTimer   *notify.ActiveTimer
	isLate       atomic.Bool
}

// startRequest returns the timeouts of the next request.
func (p *retryPolicy) startRequest() *timeouts {
	p.firstRequest.Do(func() {
		p.startTime, p.retryTimer = time.Now(), notify.StartActiveTimer(p.client.retryDuration, func() { p.isLate.Store(true) })
		p.limits.Store(p.client.newTimeouts())
	})
	return p.limits.Load()
}

// runWithRetries calls read with a new retryPolicy, and classifies its error by the failures of sources.
func (c *Client) runWithRetries(ctx context.Context, sources []source, description string, read func(*retryPolicy) error) error {
	policy := &retryPolicy{client: c, sources: sources, failures: map[source]error{}}
	err := read(policy)
	if policy.retryTimer != nil {
		policy.retryTimer.Stop()
	}
	switch {
	case err == nil || isFatal(err):
		return err
	case ctx.Err() != nil:
		return newCancellationError(ctx, description)
	default:
		err = c.summarizeFailures(description, slices.Collect(maps.Values(policy.failures)))
		for failed := range policy.failures {
			if c.bypassMirrors(failed) {
				return outageError{err} // The next attempt asks the depots.
			}
		}
		return err
	}
}

// recordFailure implements hedge.Plan.OnFailure.
func (p *retryPolicy) recordFailure(failed source, failureIndex int, err error) (time.Duration, bool) {
	relaxed := *p.limits.Load()
	relaxed.recordFailure(p.client.GetCommittee(), err)
	p.limits.Store(&relaxed)
	p.failures[failed] = p.client.recordFailure(failed, err)
	overloaded := slices.DeleteFunc(slices.Clone(p.sources), func(other source) bool { return getResponseCode(p.failures[other]) != protocol.CodeOverloaded })
	hasNoAlternative := p.client.unitKey == nil && len(overloaded) > 0 && len(overloaded) == len(p.client.sources.mirrors)
	hasTime := !p.isLate.Load() || countGroups(overloaded) >= p.client.GetCommittee().GetWeakQuorum() || hasNoAlternative && time.Since(p.startTime) < maxMirrorOverloadDuration
	switch delay := computeRetryDelay(failureIndex, time.Since(p.startTime)); {
	case hasTime && isRetryable(err) || p.client.mustResume(failureIndex, err):
		return delay, true
	case errors.Is(err, ErrVerification) || errors.Is(err, errInterrupted): // It could waste bytes again.
		return hedge.NoRetry, false
	default:
		return max(delay, relaxed.stall), false
	}
}

// demoteIfOvertaken lets the next operations start at the source that replaced the attempt of ctx.
func (c *Client) demoteIfOvertaken(ctx context.Context, overtaken source) {
	if errors.Is(context.Cause(ctx), hedge.ErrOvertaken) {
		c.sources.demoteSource(overtaken, c.getRoundPeriod())
	}
}

// recordFailure reports the failure of source, and penalizes it unless an honest and healthy
// store would fail in the same way.
func (c *Client) recordFailure(source source, err error) error {
	if source.isPlainStore() { // Anyone on the path may have caused it.
		return &SourceError{URL: source.target.URL, DepotIndex: source.depotIndex, Err: err}
	}
	switch getResponseCode(err) {
	case protocol.CodeOverloaded, protocol.CodeRateLimited, protocol.CodeRoundNotOpen, protocol.CodeRoundClosed,
		protocol.CodeNotYetAvailable, protocol.CodeNotFound, protocol.CodeExpired:
	default:
		c.sources.penalizeSource(source, errors.Is(err, ErrVerification), c.getRoundPeriod())
	}
	c.emitEvent(source, Event{Kind: EventFailure, Err: err})
	return &SourceError{URL: source.target.URL, DepotIndex: source.depotIndex, Err: err}
}
