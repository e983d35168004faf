package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

var errNoReceipt = errors.New("no receipt within the failover timeout")

// Update is a signed envelope with its blob. A unit stores both durably before it submits them,
// because a depot attests only one envelope per round and unit.
type Update struct {
	Envelope protocol.SignedEnvelope
	// Blob holds Size bytes, and supports concurrent reads.
	Blob io.ReaderAt
	Size int64
}

// NewUpdate signs blob as the update of the unit with key in round.
func NewUpdate(networkID protocol.Hash, key *protocol.PrivateKey, round *protocol.Round, blob []byte, loss float32) *Update {
	envelope := protocol.Envelope{
		Round:     round.Number,
		Unit:      key.GetPublicKey(),
		BaseModel: round.BaseModel.Model,
		Blob:      protocol.HashBytes(blob),
		Loss:      protocol.NewFloat32(loss),
	}
	return &Update{Envelope: protocol.SignEnvelope(networkID, key, envelope), Blob: bytes.NewReader(blob), Size: int64(len(blob))}
}

// Submit uploads update, fails over between depots, and returns a verified receipt that extends
// the stored checkpoint. It may be called again for the same update, also after its round.
//
// No single depot can end it with an error. It fails with ErrRoundClosed if the round's manifest
// lacks the update, and with ErrRefused if three depots give the same final reason or another
// update of the unit is committed. When ctx ends first, the outcome is unknown.
func (c *Client) Submit(ctx context.Context, key *protocol.PrivateKey, update *Update) (*protocol.Receipt, error) {
	envelope := &update.Envelope.Envelope
	if envelope.Unit != key.GetPublicKey() {
		return nil, fmt.Errorf("envelope belongs to unit %s, but key is %s", envelope.Unit, key.GetPublicKey())
	}
	if update.Size <= 0 {
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "update has %d bytes", update.Size)
	}
	view, err := c.requireView(ctx)
	if err != nil {
		return nil, err
	}
	c.emitEvent(source{depotIndex: -1}, Event{Kind: EventSubmit, Round: envelope.Round, Envelope: envelope})
	s := &submission{client: c, key: key, update: update, envelope: envelope, limits: c.newTimeouts(ctx), polls: map[source]chan struct{}{}}
	if timeLeft := c.GetTimeLeft(); timeLeft > 0 && view.GetRound().Number == envelope.Round {
		// Each of two hostile depots may use a third of the time left. An earlier failover in a
		// short round would only add work to a network that is slow because it is saturated.
		s.limits.budget = max(s.limits.stall, timeLeft/protocol.WeakQuorum)
		s.limits.stall = cmp.Or(c.failoverTimeout, min(maxFailoverTimeout, s.limits.budget))
	}
	s.limits.minRate = c.getMinUploadRate()
	s.limits.extendForSlowLink(max(c.downlink.estimateDuration(update.Size), c.uplink.estimateDuration(update.Size)))
	var offerContext context.Context
	offerContext, s.cancel = context.WithCancel(ctx)
	s.offerToDepots(offerContext)
	s.pollGroup.Wait()
	s.finish(nil, newCancellationError(ctx, fmt.Sprintf("submit the update of round %d", envelope.Round)))
	return s.receipt, s.err
}

// submission is one call of Submit. One goroutine uploads to one depot at a time, while the
// long polls for a receipt at earlier depots continue and can end it.
type submission struct {
	client   *Client
	key      *protocol.PrivateKey
	update   *Update
	envelope *protocol.Envelope

	// These fields belong to the uploading goroutine.
	limits       *timeouts
	attemptCount int
	sentBytes    [protocol.DepotCount]int64
	refusals     [protocol.DepotCount]protocol.ErrorCode
	// overloadedDepots have refused the upload for lack of capacity.
	overloadedDepots protocol.DepotSet
	// timedOutDepots were too slow, or served no receipt in time.
	timedOutDepots protocol.DepotSet
	// uploadEndTime is when a store last completed the upload, until waitDuringOverload clears it.
	uploadEndTime time.Time
	// polls holds, for each store, a channel that is closed when its long poll has ended.
	polls     map[source]chan struct{}
	pollGroup sync.WaitGroup

	continuousPollOnce sync.Once

	cancel     context.CancelFunc
	finishOnce sync.Once
	receipt    *protocol.Receipt
	err        error
}

// finish sets the result, unless there is one, and stops all requests.
func (s *submission) finish(receipt *protocol.Receipt, err error) {
	s.finishOnce.Do(func() { s.receipt, s.err = receipt, err })
	s.cancel()
}

func (s *submission) offerToDepots(ctx context.Context) {
	startTime := time.Now()
	for passCount := 0; ; passCount++ {
		for _, store := range s.client.sources.listForUpload(s.envelope.Round, s.envelope.Unit) {
			if s.offerToStore(ctx, store); ctx.Err() != nil {
				return
			}
			if passCount > 0 && !s.isTooLate() {
				pauseUnderOverload(ctx, min(time.Since(startTime), s.client.GetTimeLeft()))
			}
		}
		if notify.WaitForDuration(ctx, computeBackoff(passCount+2, maxBackoff)) != nil {
			return
		}
	}
}

// offerToStore uploads to store, unless it is too late, and waits one failover timeout for its
// receipt or proof of closing.
func (s *submission) offerToStore(ctx context.Context, store source) {
	waitStart := time.Now()
	if !s.isTooLate() {
		if s.refusals[store.depotIndex] != "" || s.hasBetterDepots(store) || s.waitDuringOverload(ctx) != nil {
			return
		}
		var err error
		if waitStart, err = s.uploadTo(ctx, store); ctx.Err() != nil {
			return
		}
		if err != nil && !s.handleUploadError(store, err) {
			if s.sentBytes[store.depotIndex] >= s.update.Size { // Only the acknowledgement may be lost.
				s.startContinuousPoll(ctx, *s.limits)
			}
			return
		}
		if err == nil {
			s.uploadEndTime = waitStart
		}
	}
	select {
	case <-s.startReceiptPoll(ctx, store):
	case <-time.After(time.Until(waitStart.Add(s.limits.stall))):
		s.recordFailure(store, errNoReceipt)
	case <-ctx.Done():
	}
}

func (s *submission) recordFailure(store source, err error) {
	_ = s.client.recordFailure(store, err)
	s.limits.recordFailure(err)
	switch {
	case getResponseCode(err) == protocol.CodeOverloaded:
		s.overloadedDepots = s.overloadedDepots.Add(store.depotIndex)
	case isTimeout(err):
		s.timedOutDepots = s.timedOutDepots.Add(store.depotIndex)
	default:
		s.overloadedDepots = s.overloadedDepots.Remove(store.depotIndex)
	}
}

// hasBetterDepots reports whether store has timed out, while three depots, and so an honest one,
// are only busy. A hostile depot is never busy, so it would otherwise get every retry.
func (s *submission) hasBetterDepots(store source) bool {
	return s.timedOutDepots.Contains(store.depotIndex) && (s.overloadedDepots&^s.timedOutDepots).Len() >= protocol.WeakQuorum
}

// waitDuringOverload gives a completed upload more time in a busy network, where a late receipt may
// be normal and a second copy delays every unit. It asks the depots that reported overload, if an
// honest one is among them, and otherwise all. The wait ends when it is long compared with the
// replication delay of any of those, so a depot that drops uploads cannot prolong it. It also ends
// when fewer than three are reachable, because stores that restart forget their replications.
func (s *submission) waitDuringOverload(ctx context.Context) error {
	uploadEndTime := s.uploadEndTime
	if s.uploadEndTime = (time.Time{}); uploadEndTime.IsZero() {
		return nil
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	waitContext, endWait := context.WithDeadline(ctx, uploadEndTime.Add(min(overloadedTimeoutFactor*s.limits.stall, s.limits.budget)))
	defer endWait()
	stores := slices.DeleteFunc(s.client.sources.listForUpload(s.envelope.Round, s.envelope.Unit), func(store source) bool {
		return s.overloadedDepots.Len() >= protocol.WeakQuorum && !s.overloadedDepots.Contains(store.depotIndex)
	})
	var unreachableCount atomic.Int64
	for _, store := range stores {
		requests.Go(func() {
			if delay, err := s.requestReplicationDelay(waitContext, store); err == nil {
				_ = notify.WaitForDuration(waitContext, time.Until(uploadEndTime.Add(replicationDelayFactor*delay)))
				endWait()
			} else if isUnreachable := !isTimeout(err) && getResponseCode(err) == ""; isUnreachable &&
				len(stores)-int(unreachableCount.Add(1)) < protocol.WeakQuorum {
				endWait()
			}
		})
	}
	<-waitContext.Done()
	return ctx.Err()
}

func (s *submission) requestReplicationDelay(ctx context.Context, store source) (time.Duration, error) {
	body, err := s.client.requestBody(ctx, store, s.limits, transport.Request{Path: httpapi.PathStatus}, httpapi.MaxProofSize)
	var status httpapi.Status
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return min(status.ReplicationDelay.ToDuration(), maxProjectedDuration), err
}

// isTooLate reports whether the round is closed, or its deadline has passed by more than the
// error of the clock, so that no upload can commit.
func (s *submission) isTooLate() bool {
	round := s.client.GetView().GetRound()
	clockSkew := s.client.config.Load().config.Parameters.MaxClockSkew.ToDuration()
	return round.IsClosed(s.envelope.Round) ||
		round.Number == s.envelope.Round && s.client.clock.getTimeUntil(round.Deadline) < -clockSkew
}

// handleUploadError records err, and reports whether store claims to have a receipt or a proof
// of closing.
func (s *submission) handleUploadError(store source, err error) (hasOutcome bool) {
	code := getResponseCode(err)
	if code == protocol.CodeRoundClosed || code == protocol.CodeDuplicateUpdate {
		return true
	}
	if isFatal(err) {
		s.finish(nil, err)
		return false
	}
	s.recordFailure(store, err)
	if code != "" && !code.IsRetryable() {
		s.refusals[store.depotIndex] = code
		if isFinalRefusal(code) && s.countRefusals(code) >= protocol.WeakQuorum {
			s.finish(nil, fmt.Errorf("%w by %d depots: %w", ErrRefused, protocol.WeakQuorum,
				protocol.Errorf(code, "%s for unit %s in round %d", code, s.envelope.Unit, s.envelope.Round)))
		}
	}
	return false
}

// isFinalRefusal reports whether code, from an honest depot, means that the envelope is invalid
// on the chain and so can never commit.
func isFinalRefusal(code protocol.ErrorCode) bool {
	switch code {
	case protocol.CodeUnknownUnit, protocol.CodeRevokedUnit, protocol.CodeNotSampled, protocol.CodeUnknownBaseModel,
		protocol.CodeInvalidValue, protocol.CodeSizeMismatch, protocol.CodeTooLarge:
		return true
	default:
		return false
	}
}

func (s *submission) countRefusals(code protocol.ErrorCode) int {
	count := 0
	for _, refusal := range s.refusals {
		if refusal == code {
			count++
		}
	}
	return count
}
