package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// acceptClosing records that store denies the update in a closed round. A hostile store can do that for a saved
// update, so the submission ends only with a proof, or before version 4 once an honest depot is among the denials.
func (s *submission) acceptClosing(ctx context.Context, store source, limits *timeouts, response *httpapi.ReceiptResponse) error {
	if err := s.adoptClosingHead(ctx, store, limits, response); err != nil {
		return err
	}
	isProven, err := s.verifyAbsence(ctx, store, limits, response)
	if err != nil {
		return err
	}
	if !isProven && s.recordDenial(store) < s.client.GetCommittee().GetWeakQuorum() {
		s.pollGroup.Go(func() { s.pollQuorumAfterTimeout(ctx) })
		return nil
	}
	s.finishOnce.Do(func() {
		s.err = fmt.Errorf("%w: round %d has no update of unit %s", ErrRoundClosed, s.envelope.Round, s.envelope.Unit)
		s.client.emitEvent(store, Event{Kind: EventClosed, Round: s.envelope.Round, Envelope: s.envelope})
	})
	s.cancel()
	return nil
}

// verifyAbsence returns false without an error only for a round that closed before version 4.
func (s *submission) verifyAbsence(ctx context.Context, store source, limits *timeouts, response *httpapi.ReceiptResponse) (isProven bool, _ error) {
	c := s.client
	if state := &c.GetView().Head.Last.State; state.Version < protocol.Version4 && state.Round.IsClosed(s.envelope.Round) {
		return false, nil
	}
	head, err := c.verifyHead(ctx, store, limits, response.Closed, httpapi.HeadExtension{Consistency: response.Consistency})
	if err != nil {
		return false, err
	}
	// A store that has not reached the upgrade sends no proof, and its head shows the version.
	proof := cmp.Or(response.Absence, &protocol.AbsenceProof{Closing: head.head.Last})
	if isProven, err = checkpoint.VerifyAbsence(proof, s.envelope.Round, s.envelope.Unit, head.head.Checkpoint.Checkpoint); err != nil {
		return false, markInvalid(err)
	}
	if len(head.transitions) > len(c.GetView().Transitions) { // adoptCheckpoint does not store a change of validators.
		if _, err := c.synchronize(ctx, head, 1); err != nil {
			return false, err
		}
	}
	return isProven, c.adoptCheckpoint(ctx, store, limits, head.getStatement(), response.Consistency)
}

// pollQuorumAfterTimeout limits the wait for the further denials: three of any five depots answer at
// once. The race of the upload would give each later depot more time than the previous one.
func (s *submission) pollQuorumAfterTimeout(ctx context.Context) {
	if notify.WaitForDuration(ctx, s.client.getFailoverTimeout()) == nil {
		for _, store := range s.client.sources.listForUpload(s.envelope.Round, s.envelope.Unit)[:s.client.GetCommittee().GetQuorum()] {
			s.startReceiptPoll(ctx, store)
		}
	}
}

// adoptClosingHead advances the view to the head of response, unless the view has closed the round.
func (s *submission) adoptClosingHead(ctx context.Context, store source, limits *timeouts, response *httpapi.ReceiptResponse) error {
	c, round := s.client, s.envelope.Round
	if c.GetView().GetRound().IsClosed(round) {
		return c.refreshKeys(ctx)
	}
	head, err := c.verifyHead(ctx, store, limits, response.Closed, httpapi.HeadExtension{Consistency: response.Consistency})
	if err != nil {
		return err
	}
	if !head.head.Last.State.Round.IsClosed(round) {
		return markInvalid(fmt.Errorf("round %d is not closed in the head of size %d", round, head.getSize()))
	}
	if err := s.closingLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.closingLock.Release(1)
	if !c.GetView().GetRound().IsClosed(round) {
		_, err = c.synchronize(ctx, head, 1)
	}
	return err
}

// recordDenial returns the number of denials under the store keys of the view. A retired key may have leaked.
func (s *submission) recordDenial(store source) (denialCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.denials[store.depotIndex] = store
	for depotIndex, depot := range s.client.GetView().Roster.All() {
		if s.denials[depotIndex].target.Key == depot.StoreKey {
			denialCount++
		}
	}
	return denialCount
}

func (s *submission) hasDenied(store source) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.denials[store.depotIndex].target.Key == store.target.Key
}

// penalizeDenials is called once the update has a receipt.
func (s *submission) penalizeDenials() {
	s.mutex.Lock()
	denials := s.denials
	s.mutex.Unlock()
	for _, store := range denials {
		if store != (source{}) {
			_ = s.client.recordFailure(store, markInvalid(fmt.Errorf("store denied a saved update of round %d", s.envelope.Round)))
		}
	}
}
