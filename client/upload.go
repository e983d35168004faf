package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// segmentUpload is one request that uploads the blob in segments. It sends only a little beyond what
// two other depots have signed for, so a hostile store can waste no more than that. It implements
// transport.SegmentSource, and the mutex of the submission guards it.
type segmentUpload struct {
	*submission
	store   source
	attempt *hedge.Attempt
	cancel  context.CancelFunc
	changed notify.Signal
	// The store became active when it had firstIndex segments, and has since proved provenCount.
	isGranted               bool
	firstIndex, provenCount int
	nextIndex               int
	// withdrawalErr, unless nil, is why the request ends without a segment.
	withdrawalErr error
}

// sendSegments completes the upload at store. hasProgress tells whether it proved any.
func (s *submission) sendSegments(ctx context.Context, store source, header http.Header, attempt *hedge.Attempt) (hasProgress bool, err error) {
	upload := &segmentUpload{submission: s, store: store, attempt: attempt}
	s.mutex.Lock()
	header.Set(httpapi.HeaderWitnesses, strconv.Itoa(int(s.witnesses.ListDepots())))
	s.mutex.Unlock()
	requestContext, cancel := context.WithCancel(s.ctx)
	defer cancel()
	upload.cancel = cancel
	defer context.AfterFunc(ctx, func() { upload.withdraw(context.Cause(ctx)) })()
	request := httpclient.NewSegmentRequest(requestContext, httpapi.FormatUploadPath(s.envelope), header, s.chain.GetSize(), upload)
	response, err := s.client.transport.Send(requestContext, store.target, request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		_ = response.Body.Close() // Only the receipt is trusted.
		if upload.nextIndex < s.chain.CountVerified() {
			err = errIncompleteUpload
		}
	}
	return upload.provenCount > upload.firstIndex, cmp.Or(upload.withdrawalErr, err)
}

// withdraw ends the request with err. One that has sent no segment only ends its body, which keeps
// the connection unless the store is late with its answer.
func (u *segmentUpload) withdraw(err error) {
	defer u.changed.Broadcast()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.withdrawalErr = cmp.Or(u.withdrawalErr, err)
	if u.isGranted {
		u.cancel()
	} else {
		time.AfterFunc(u.client.getRaceConfig().HedgeDelay, u.cancel)
	}
}

// acceptAdmission makes the store, which holds heldCount segments, the one that gets the others.
func (u *segmentUpload) acceptAdmission(heldCount int) error {
	if err := u.attempt.WaitForTakeover(); err != nil {
		return err
	}
	if u.wouldWasteSegments(heldCount) {
		return hedge.ErrNotNeeded
	}
	return u.attempt.Activate(max(0, int(u.update.Size)-heldCount*protocol.SegmentSize))
}

// setWitness requires the mutex.
func (s *submission) setWitness(depotIndex, segmentCount int) {
	s.witnesses[depotIndex] = segmentCount
	s.witnessDepots.Store(uint32(s.witnesses.ListDepots()))
}

var errIncompleteUpload = errors.New("store acknowledged an incomplete upload")

func (u *segmentUpload) RecordProgress(progress *httpapi.UploadProgress) error {
	defer u.changed.Broadcast()
	if depotCount := u.client.GetCommittee().Len(); len(progress.Proofs) > depotCount {
		return markInvalid(fmt.Errorf("store sent %d proofs, expected at most %d", len(progress.Proofs), depotCount))
	}
	heldCount := int(min(progress.SegmentCount, uint32(u.chain.CountVerified())))
	u.mutex.Lock()
	isAdmission := !u.isGranted && u.withdrawalErr == nil
	u.mutex.Unlock()
	if isAdmission {
		if err := u.acceptAdmission(heldCount); err != nil {
			u.withdraw(err)
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.withdrawalErr != nil {
		return nil
	} else if !u.isGranted {
		u.isGranted, u.firstIndex, u.provenCount, u.nextIndex = true, heldCount, heldCount, heldCount
	}
	u.setWitness(u.store.depotIndex, min(heldCount, u.sentCount))
	for _, proof := range progress.Proofs {
		u.addProof(&proof)
	}
	return nil
}

// wouldWasteSegments reports whether the store, which holds heldCount segments, needs some again that
// another depot probably still has, or is one of at most two that proved nothing while active. That
// ends after half of the time left, because the other depots may never answer.
func (u *segmentUpload) wouldWasteSegments(heldCount int) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.setWitness(u.store.depotIndex, min(heldCount, u.sentCount))
	availableCount := min(u.safeCount, slices.Max(u.witnesses[:]))
	// A witness may have received all later segments since its proof.
	isBehind := heldCount+flow.MaxRepeatedSegments < availableCount || heldCount == 0 && availableCount > 0 && u.hasSentLastByte.Load()
	isSuspect := u.unprovenDepots.Contains(u.store.depotIndex) && u.unprovenDepots.Len() <= u.client.GetCommittee().GetMaxFaultyCount() && heldCount < u.chain.CountVerified()-1
	return (isBehind || isSuspect) && time.Since(u.proofTime) < u.client.GetTimeLeft()/2
}

// addProof ignores an invalid proof, which an honest store may have got from a hostile one.
func (u *segmentUpload) addProof(proof *protocol.ProgressProof) {
	segmentCount := int(min(proof.SegmentCount, uint32(u.sentCount)))
	isProgress := segmentCount > u.provenCount || !u.witnesses.ListDepots().Contains(int(proof.DepotIndex))
	if !isProgress || !proof.IsValid(u.client.network.ID, &u.client.GetView().Roster, u.envelope) {
		return
	}
	u.setWitness(int(proof.DepotIndex), max(u.witnesses[proof.DepotIndex], segmentCount))
	u.advanceProvenCount()
}

func (u *segmentUpload) advanceProvenCount() {
	if provenCount := min(u.witnesses.CountProven(u.client.GetCommittee(), u.store.depotIndex), u.nextIndex); provenCount > u.provenCount {
		u.unprovenDepots = u.unprovenDepots.Remove(u.store.depotIndex)
		u.attempt.RecordProgress((provenCount - u.provenCount) * protocol.SegmentSize)
		u.provenCount, u.safeCount, u.proofTime = provenCount, max(u.safeCount, provenCount), time.Now()
	}
}

func (u *segmentUpload) WaitForFrame(ctx context.Context, buffer *[protocol.MaxSegmentFrameSize]byte) (segmentIndex int, frame []byte, err error) {
	totalCount := u.chain.CountVerified()
	err = u.changed.WaitUntil(ctx, func() bool {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		segmentIndex = u.nextIndex
		if u.withdrawalErr != nil {
			segmentIndex = totalCount
			return true
		} else if !u.isGranted || segmentIndex >= min(totalCount, flow.GetSendLimit(u.firstIndex, u.provenCount)) {
			return u.isGranted && segmentIndex == totalCount
		}
		u.nextIndex, u.sentCount = segmentIndex+1, max(u.sentCount, segmentIndex+1)
		if u.provenCount == u.firstIndex {
			u.unprovenDepots = u.unprovenDepots.Add(u.store.depotIndex)
		}
		u.advanceProvenCount() // Other depots may already hold what this store has lost.
		return true
	})
	if err != nil {
		return 0, nil, err
	} else if segmentIndex == totalCount {
		return 0, nil, io.EOF
	}
	if frame, err = u.chain.BuildFrame(buffer, u.update.Blob, segmentIndex); err != nil {
		return 0, nil, u.failOnReadError(err)
	}
	u.recordSentBytes(u.store, len(frame), segmentIndex == totalCount-1)
	return segmentIndex, frame, nil
}
