package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// GetBlob fills buffer with the blob of an update from the manifest of round. The length of
// buffer is the blob size of the round's schema. Concurrent calls share one queue, which limits the
// requests to each depot, so a caller should make as many as it has buffers for.
func (t *Task) GetBlob(ctx context.Context, round uint64, update *protocol.CommittedUpdate, buffer []byte) error {
	path := httpapi.FormatBlobPath(round, update.Unit)
	sources, holderCount := t.sources.listBlobSources(round, update)
	var isBufferUsed, isExpiryClaimed atomic.Bool
	siblings := siblingLimit{retryable: map[source]bool{}, maxDuration: 2 * slowBodyFactor * t.getFailoverTimeout()}
	// One of three depots is honest, so their claims of expiry end the wait for a silent one.
	jobContext, stopJob := context.WithCancel(ctx)
	defer stopJob()
	var claimingDepots protocol.DepotSet
	err := t.runWithRetries(ctx, sources, "GET "+path, func(policy *retryPolicy) error {
		blob, _, err := t.blobQueue.AddJob(jobContext, hedge.Job[source]{
			Sources: sources, HolderCount: holderCount, InitialDuration: t.getFailoverTimeout() / hedgesPerFailoverTimeout,
			OnFailure: func(store source, failureIndex int, err error) (time.Duration, bool) {
				if errors.Is(err, errSiblingOmitted) {
					return hedge.NoRetry, false
				}
				delay, isRetryable := policy.recordFailure(store, failureIndex, err)
				siblings.setRetryable(store, isRetryable)
				if getResponseCode(err) == protocol.CodeExpired && store.depotIndex >= 0 {
					if claimingDepots = claimingDepots.Add(store.depotIndex); claimingDepots.Len() >= t.GetCommittee().GetWeakQuorum() {
						stopJob()
					}
				}
				return delay, isRetryable
			},
			Fetch: func(ctx context.Context, store source) ([]byte, time.Duration, error) {
				if !siblings.admitStore(store) {
					return nil, 0, errSiblingOmitted
				}
				startTime := time.Now()
				destination := buffer
				if isBufferUsed.Swap(true) {
					destination = make([]byte, len(buffer))
				}
				responseDelay, err := t.readBlob(ctx, store, policy.startRequest(), path, update.Blob, destination)
				if getResponseCode(err) == "" {
					siblings.addDuration(store, time.Since(startTime))
				}
				isExpiryClaimed.CompareAndSwap(false, getResponseCode(err) == protocol.CodeExpired)
				return destination, responseDelay, err
			},
		}).WaitForValue()
		copy(buffer, blob)
		return err
	})
	return t.convertExpiry(ctx, path, err, isExpiryClaimed.Load(), func(state *protocol.State) bool {
		if round < state.BlobsRetainedFrom || round >= state.VoidBlobsRetainedFrom {
			return round < state.BlobsRetainedFrom
		}
		summary, err := t.GetSummary(ctx, round)
		return err == nil && state.HasExpiredBlobs(summary)
	})
}

var errSiblingOmitted = errors.New("other stores of the depot were too slow")

// siblingLimit ends the tries of further stores of a depot whose requests for one blob have failed slowly. A hostile
// depot could otherwise multiply the duration of a failing read by the number of its stores.
type siblingLimit struct {
	// maxDuration is twice the timeout of a silent store, so the sibling of one is still asked.
	maxDuration time.Duration

	mutex sync.Mutex
	// retryable holds the stores that the retryPolicy repeats, whatever their duration.
	retryable map[source]bool
	durations [protocol.MaxDepotCount]time.Duration
}

func (l *siblingLimit) admitStore(store source) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return store.depotIndex < 0 || l.retryable[store] || l.durations[store.depotIndex] < l.maxDuration
}

func (l *siblingLimit) setRetryable(store source, isRetryable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retryable[store] = isRetryable
}

func (l *siblingLimit) addDuration(store source, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if store.depotIndex >= 0 {
		l.durations[store.depotIndex] += duration
	}
}

// readBlob fills destination with the body at path of store, which must have expectedHash.
func (c *Client) readBlob(ctx context.Context, store source, limits *timeouts, path string, expectedHash protocol.Hash, destination []byte,
) (responseDelay time.Duration, err error) {
	// A store sends no header while the request waits for its link.
	request, startTime := httpclient.Request{Path: path, StallTimeout: slowBodyFactor * limits.stall}, time.Now()
	err = c.streamResponse(ctx, store, limits, request, func(_ *http.Response, body io.Reader) error {
		responseDelay = time.Since(startTime)
		// io.ReadFull would report a short file like an interrupted response.
		size, excess := 0, make([]byte, 1)
		for {
			rest := destination[size:]
			if len(rest) == 0 {
				rest = excess
			}
			readSize, err := body.Read(rest)
			size += readSize
			switch {
			case size > len(destination):
				return newOversizeError(int64(len(destination)))
			case errors.Is(err, io.EOF) && size < len(destination):
				return markInvalid(protocol.Errorf(protocol.CodeSizeMismatch, "blob %s has %d bytes, expected %d", expectedHash, size, len(destination)))
			case errors.Is(err, io.EOF):
				return markInvalid(protocol.CheckHash("content", protocol.HashBytes(destination), expectedHash))
			case err != nil:
				return markInterrupted(err)
			}
		}
	})
	return responseDelay, err
}

// convertExpiry replaces err, the result of a read of path, with ErrExpired if isExpired accepts a
// verified state. isClaimed tells whether a source said so, which is not enough. Invalid data is no sign of
// expiry, so its error stands unless faulty depots explain it.
func (t *Task) convertExpiry(ctx context.Context, path string, err error, isClaimed bool, isExpired func(*protocol.State) bool) error {
	if err == nil || isFatal(err) || ctx.Err() != nil || errors.Is(err, ErrVerification) && !isOutage(err) {
		return err
	}
	hasExpired := func() bool {
		if t.Client.GetView() == nil {
			return false
		}
		view, err := t.requireView(ctx)
		return err == nil && isExpired(view.GetState())
	}
	if isClaimed && !hasExpired() {
		// The content may have expired after the view. If this Sync fails, err stands.
		if _, syncErr := t.Client.Sync(ctx); isFatal(syncErr) {
			return syncErr
		}
	}
	if hasExpired() {
		return fmt.Errorf("GET %s: %w", path, ErrExpired)
	}
	return err
}

// MayBeDeleted reports whether the deletion of content explains err, the error of its read. That includes
// invalid data from faulty depots, beside a source that lacks the content.
func MayBeDeleted(err error) bool { return errors.Is(err, ErrExpired) || isOutage(err) }

// listBlobSources returns the sources of the blob of update in round. The first holderCount are its holders,
// or the preferred mirror. Only invalid data counts as a penalty, because a reader needs every honest link.
func (s *sourceSet) listBlobSources(round uint64, update *protocol.CommittedUpdate) (sources []source, holderCount int) {
	sources = s.listForUnit(round, update.Unit)
	if len(s.mirrors) > 0 {
		return sources, 1
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var holders, others []source
	for index, store := range sources {
		penalty := s.penalties[store.getGroup()]
		isTrusted := !penalty.hasServedInvalidData || time.Now().After(penalty.endTime)
		if index < s.roster.GetCommittee().Len() && update.Holders.Contains(store.depotIndex) && isTrusted {
			holders = append(holders, store)
		} else {
			others = append(others, store)
		}
	}
	return slices.Concat(holders, others), len(holders)
}
