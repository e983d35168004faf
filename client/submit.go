package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Update is a signed envelope with its blob. A unit stores both durably before it submits them,
// because a depot attests only one envelope per round and unit.
type Update struct {
	Envelope protocol.SignedEnvelope
	// Blob holds Size bytes, and supports concurrent reads.
	Blob io.ReaderAt
	Size int64
	// DownloadDuration and TrainingDuration are optional, and only inform the operators of depots. Submit sends them
	// if TrainingDuration is positive.
	DownloadDuration, TrainingDuration time.Duration

	// chain is nil unless SignUpdate has hashed the blob.
	chain *protocol.SegmentChain
}

// NewUpdate signs blob as the update of the unit with key in round.
func NewUpdate(networkID protocol.Hash, key *protocol.PrivateKey, round *protocol.Round, blob []byte, loss float32) *Update {
	envelope := protocol.Envelope{Round: round.Number, Unit: key.GetPublicKey(), BaseModel: round.BaseModel.Model, Loss: protocol.NewFloat32(loss)}
	update, _ := SignUpdate(networkID, key, envelope, bytes.NewReader(blob), int64(len(blob))) // It fails only with its reader.
	return update
}

// SignUpdate signs envelope with the hash of the size bytes of blob. Submit does not hash them again.
func SignUpdate(networkID protocol.Hash, key *protocol.PrivateKey, envelope protocol.Envelope, blob io.ReaderAt, size int64) (*Update, error) {
	chain, err := protocol.ComputeSegmentChain(blob, int(size))
	if err != nil {
		return nil, fmt.Errorf("read the blob: %w", err)
	}
	envelope.Blob = chain.GetHash()
	return &Update{Envelope: protocol.SignEnvelope(networkID, key, envelope), Blob: blob, Size: size, chain: &chain}, nil
}

func (u *Update) getSegmentChain() (protocol.SegmentChain, error) {
	if u.chain != nil && u.chain.GetHash() == u.Envelope.Envelope.Blob && int64(u.chain.GetSize()) == u.Size {
		return *u.chain, nil
	}
	return protocol.ComputeSegmentChain(u.Blob, int(u.Size))
}

// Submit uploads update, fails over between depots, and returns a verified receipt that extends
// the stored checkpoint. It may be called again for the same update, also after its round.
//
// No single depot can end it with an error. It fails with ErrRoundClosed if the round has closed without the
// update, which one depot proves or, before protocol version 4, three state, and
// with ErrRefused if three give the same final reason or another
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
	s := c.newSubmission(envelope)
	s.key, s.update, s.startTime = key, update, time.Now()
	if s.chain, err = update.getSegmentChain(); err != nil {
		return nil, fmt.Errorf("%w: read the blob: %w", errStorage, err)
	}
	// An uplink is rarely faster than its downlink, so reaching that rate needs no comparison.
	config := c.getRaceConfig(c.uplinkRates.Load(), c.downlinkRates.Load())
	config.IsUpload, config.SufficientRate = true, min(config.SufficientRate, flow.SufficientUploadRate)
	return s.run(c.attachTokens(ctx, view.GetNetworkRound().Seed), flow.NewRace(c.GetCommittee(), config))
}

// WaitForOutcome is Submit for a round that is closed in the view, and needs no update. It returns the receipt
// of whichever update unit has saved in round.
func (c *Client) WaitForOutcome(ctx context.Context, round uint64, unit protocol.PublicKey) (*protocol.Receipt, error) {
	view, err := c.requireView(ctx)
	if err != nil {
		return nil, err
	} else if !view.GetRound().IsClosed(round) {
		return nil, fmt.Errorf("%w: round %d is not closed", ErrUnavailable, round)
	}
	s := c.newSubmission(&protocol.Envelope{Round: round, Unit: unit})
	return s.run(ctx, flow.NewRace(c.GetCommittee(), c.getRaceConfig()))
}

func (c *Client) newSubmission(envelope *protocol.Envelope) *submission {
	return &submission{client: c, envelope: envelope, proofTime: time.Now(), polls: map[source]chan struct{}{}, closingLock: semaphore.NewWeighted(1)}
}

func (s *submission) run(ctx context.Context, race *flow.Race) (*protocol.Receipt, error) {
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.offerToDepots(race)
	if s.hasSentLastByte.Load() && s.update.Size >= minMeasuredSize {
		s.client.uplinkRates.Store(new(race.GetLinkRates()))
	}
	s.pollGroup.Wait()
	s.finish(nil, newCancellationError(ctx, fmt.Sprintf("submit the update of round %d", s.envelope.Round)))
	return s.receipt, s.err
}

// submission is one call of Submit, or without key and update of WaitForOutcome.
// One depot at a time gets the blob, while the long polls for a
// receipt at earlier depots continue and can end it.
type submission struct {
	client    *Client
	key       *protocol.PrivateKey
	update    *Update
	envelope  *protocol.Envelope
	chain     protocol.SegmentChain
	startTime time.Time

	sentBytes       [protocol.MaxDepotCount]atomic.Int64
	hasSentLastByte atomic.Bool
	// witnessDepots is witnesses.ListDepots, for use without the mutex.
	witnessDepots atomic.Uint32

	// refusals maps a store key to the protocol.ErrorCode of its latest final refusal.
	refusals sync.Map

	// mutex guards the fields up to polls.
	mutex     sync.Mutex
	witnesses flow.Witnesses
	// denials holds, for each depot, the store that has closed the round without the update.
	denials [protocol.MaxDepotCount]source
	// Of the sentCount segments that have left the unit, an honest depot has held safeCount since proofTime.
	sentCount, safeCount int
	proofTime            time.Time
	// unprovenDepots got segments in their last attempt and proved none.
	unprovenDepots protocol.DepotSet
	// polls holds, for each store, a channel that is closed when its long poll has ended.
	polls     map[source]chan struct{}
	pollGroup sync.WaitGroup

	continuousPollOnce, rosterSyncOnce, renewalOnce sync.Once
	openRequests                                    openRequests

	// closingLock lets only the first of the polls that end at a cutoff sync.
	closingLock *semaphore.Weighted

	// ctx ends with the submission.
	ctx        context.Context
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

// failOnReadError ends the submission, because no other depot can repair its blob.
func (s *submission) failOnReadError(err error) error {
	s.finish(nil, fmt.Errorf("%w: read the blob: %w", errStorage, err))
	return errStorage
}

func (s *submission) recordSentBytes(store source, size int, isLast bool) {
	s.sentBytes[store.depotIndex].Add(int64(size))
	if isLast {
		s.hasSentLastByte.Store(true)
		s.client.emitEvent(store, Event{Kind: EventLastByte, Round: s.envelope.Round})
	}
}

// offerToDepots runs until the submission ends, because no attempt succeeds and every failure is retried.
func (s *submission) offerToDepots(race *flow.Race) {
	listStores := func() []source { return s.client.sources.listForUpload(s.envelope.Round, s.envelope.Unit) }
	// A failure moves the upload to a sibling of the store.
	getStore := func(first source) source {
		stores := listStores()
		return stores[slices.IndexFunc(stores, func(store source) bool { return store.depotIndex == first.depotIndex })]
	}
	// The depot that has just completed the download has a connection, and was the fastest of those asked.
	stores, downloadSource := listStores(), s.client.downloadSource.Swap(nil)
	isDownloadSource := func(store source) bool { return downloadSource != nil && store.hasGroupOf(*downloadSource) }
	if index := slices.IndexFunc(stores, isDownloadSource); index > 0 {
		stores = slices.Concat(stores[index:index+1], stores[:index], stores[index+1:])
	}
	startTime := time.Now()
	_ = hedge.Run(s.ctx, hedge.Plan[source]{
		Race: race, Sources: stores, GetGroup: func(store source) int { return store.depotIndex },
		IsPreferred: func(store source) bool {
			if witnesses := protocol.DepotSet(s.witnessDepots.Load()); witnesses != 0 {
				return witnesses.Contains(store.depotIndex)
			}
			return isDownloadSource(store) || s.client.hasOpened(store)
		},
		Try: func(attemptContext context.Context, first source, attempt *hedge.Attempt) error {
			store := getStore(first)
			defer s.client.demoteIfOvertaken(attemptContext, store)
			if !isDownloadSource(store) && !s.isTooLate() {
				if err := s.client.waitForUploadRoom(attemptContext, store); err != nil {
					return err
				}
			}
			return s.offerToStore(attemptContext, store, attempt)
		},
		OnFailure: func(_ source, failureIndex int, _ error) (time.Duration, bool) {
			duration := min(time.Since(startTime), s.client.GetTimeLeft())
			return computeRetryDelay(failureIndex+2, max(duration, retryDelayDivisor*s.client.getFailoverTimeout())), true
		},
	})
}

var errNoReceipt = errors.New("store served no receipt")

// offerToStore uploads to store, unless it is too late, and waits for its receipt or denial.
// The long poll outlasts ctx.
func (s *submission) offerToStore(ctx context.Context, store source, attempt *hedge.Attempt) error {
	if !s.isTooLate() {
		isRepeated := s.hasSentLastByte.Load()
		if err := s.uploadTo(ctx, store, attempt); err != nil && !s.handleUploadError(ctx, store, err) {
			// The race may have given this store no time to answer.
			if isRepeated && errors.Is(err, hedge.ErrOvertaken) && s.sentBytes[store.depotIndex].Load() >= s.update.Size {
				s.startReceiptPoll(s.ctx, store)
			}
			if s.hasSentLastByte.Load() && ctx.Err() == nil && !errors.Is(err, hedge.ErrNotNeeded) { // Only the acknowledgement may be lost.
				s.startContinuousPoll(s.ctx)
			}
			return err
		}
	}
	pollEnded := s.startReceiptPoll(s.ctx, store)
	if err := attempt.Activate(0); err != nil {
		return err
	}
	attempt.RecordCompletion()
	return cmp.Or(notify.WaitForChannel(ctx, pollEnded), errNoReceipt)
}

var errUploadQuota = errors.New("depot has refused the blob, or has lost it too often")

// uploadTo completes the upload at store. After an interruption it resumes there.
func (s *submission) uploadTo(ctx context.Context, store source, attempt *hedge.Attempt) error {
	authorization := protocol.AuthorizeUpload(s.client.network.ID, s.key, s.update.Envelope, store.target.Key)
	for resumeCount := 0; ; resumeCount++ {
		if s.sentBytes[store.depotIndex].Load() >= maxUploadCopiesPerDepot*s.update.Size {
			return errUploadQuota
		}
		header := http.Header{
			httpapi.HeaderAuthorization: {httpapi.FormatAuthorization(&authorization)},
			httpapi.HeaderUploadLength:  {strconv.FormatInt(s.update.Size, 10)},
		}
		if s.update.TrainingDuration > 0 {
			header.Set(httpapi.HeaderDurations, httpapi.FormatDurations(httpapi.UnitDurations{
				Download: s.update.DownloadDuration, Training: s.update.TrainingDuration, Upload: time.Since(s.startTime),
			}))
		}
		hasProgress, err := s.sendSegments(ctx, store, header, attempt)
		code := getResponseCode(err)
		isResumable := code == protocol.CodeOffsetMismatch || code == protocol.CodeTruncated || code == "" && !isTimeout(err)
		if err == nil || !hasProgress || !isResumable || ctx.Err() != nil || resumeCount == maxUploadResumes {
			return err
		}
	}
}

// isTooLate reports whether the round is closed, or its deadline has passed by more than the
// error of the clock, so that no upload can commit.
func (s *submission) isTooLate() bool {
	round := s.client.GetView().GetRound()
	clockSkew := s.client.config.Load().config.Parameters.MaxClockSkew.ToDuration()
	return round.IsClosed(s.envelope.Round) ||
		round.Number == s.envelope.Round && s.client.clock.getTimeUntil(round.Deadline) < -clockSkew
}

// handleUploadError records err, and reports whether store claims to have a receipt or a denial.
func (s *submission) handleUploadError(ctx context.Context, store source, err error) (hasOutcome bool) {
	code := getResponseCode(err)
	if code == protocol.CodeRoundClosed || code == protocol.CodeDuplicateUpdate {
		return true
	}
	if ctx.Err() != nil || errors.Is(err, hedge.ErrNotNeeded) {
		return false
	}
	s.syncAfterKeyMismatch(err)
	if !errors.Is(err, errUploadQuota) {
		_ = s.client.recordFailure(store, err)
	}
	s.mutex.Lock()
	s.setWitness(store.depotIndex, 0)
	s.mutex.Unlock()
	if code != "" && !code.IsRetryable() && code != protocol.CodeTruncated {
		s.sentBytes[store.depotIndex].Store(maxUploadCopiesPerDepot * s.update.Size)
	}
	if isFinalRefusal(code) {
		s.acceptRefusal(store, code)
	}
	return false
}
