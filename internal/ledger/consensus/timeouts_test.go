package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// failViews delivers the timeout certificates of the views below endView, which the validator only observes.
func (v *testValidator) failViews(endView uint64) {
	for view := v.GetView(); view < endView; view++ {
		v.Receive(0, &Message{Certificate: certifyVote(newTimeoutVote(view))})
	}
	v.advanceTime(0)
}

func measureLargest(values [][]byte) int {
	return len(slices.MaxFunc(values, func(a, b []byte) int { return len(a) - len(b) }))
}

func TestProposalAfterManyViewsIsSmallAndAcceptedOnlyWithEveryTimeout(t *testing.T) {
	const view = 150*testcommittee.DepotCount + testSelf
	leader := newTestValidator(t)
	leader.failViews(view)
	proposal := leader.sent[slices.IndexFunc(leader.sent, func(message *Message) bool { return message.Proposal != nil })].Proposal
	if size, recordSize := len(protocol.Encode(proposal)), measureLargest(leader.records); size > 8<<10 || recordSize > 1<<10 {
		t.Fatalf("proposal has %d bytes and its record %d, expected at most 8 KiB and 1 KiB", size, recordSize)
	}
	block := newTestBlock(0, 0)
	proposal = newProposal(view+1, block, 0)
	proposal.Timeouts = proposal.Timeouts[view-MaxFutureViews:]
	for endView, isAccepted := range map[uint64]bool{view - MaxFutureViews: false, view - MaxFutureViews + 1: true} {
		follower := newTestValidator(t)
		follower.failViews(endView)
		follower.deliverProposal(proposal)
		if actual := follower.HasSigned(new(newVote(protocol.VotePrepare, view+1, block))); actual != isAccepted {
			t.Errorf("validator in view %d prepared the proposal of view %d: %t, expected %t", endView, view+1, actual, isAccepted)
		}
	}
}

func TestAttachmentsFitBesideTheLargestBlockAtEveryDepotCount(t *testing.T) {
	for depotCount := protocol.MinDepotCount; depotCount <= protocol.MaxDepotCount; depotCount++ {
		committee, maxCount := protocol.NewCommittee(depotCount), uint64(0)
		for failedViewCount := range uint64(10_000) {
			maxCount = max(maxCount, countAttachedTimeouts(committee, failedViewCount))
		}
		certificate := protocol.VoteCertificate{
			Vote: protocol.Vote{Type: protocol.VoteTimeout, Height: protocol.MaxLogSize, View: maxCount},
		}
		for depotIndex := depotCount - committee.GetQuorum(); depotIndex < depotCount; depotIndex++ {
			certificate.Signatures = certificate.Signatures.Add(depotIndex, protocol.Signature{})
		}
		timeouts := slices.Repeat([]protocol.VoteCertificate{certificate}, int(maxCount))
		size := len(protocol.Encode(&Message{Proposal: &Proposal{Prepared: &certificate, Timeouts: timeouts}}))
		if size > MaxAttachmentsSize {
			t.Errorf("%d depots attach %d bytes, expected at most %d", depotCount, size, MaxAttachmentsSize)
		}
		// Validators of earlier releases reject a proposal with any other count.
		if depotCount == protocol.DefaultDepotCount && maxCount != 1024 {
			t.Errorf("%d depots attach up to %d certificates, expected 1024", depotCount, maxCount)
		}
	}
}

func TestStalledValidatorRepeatsOnlyTheTimeoutsThatAPeerNeedsNext(t *testing.T) {
	v := newTestValidator(t)
	v.failViews(301)
	for sender := range testSelf {
		v.deliverVotes(newVote(protocol.VotePrepare, 301, newTestBlock(sender, 0)), sender)
	}
	v.deliverVotes(newTimeoutVote(100), 1)
	v.sent = nil
	v.advanceTime(testRetryInterval)
	hasNextView := slices.ContainsFunc(v.sent, func(message *Message) bool { return message.Certificate != nil && message.Certificate.Vote.View == 100 })
	if !hasNextView || len(v.sent) > 2*MaxFutureViews {
		t.Errorf("validator repeated %d messages, with view 100: %t; expected at most %d with it", len(v.sent), hasNextView, 2*MaxFutureViews)
	}
}

func TestLateViewsDoNotFailAtOnce(t *testing.T) {
	const view, pace = 168, 10 * time.Second
	v := newTestValidator(t)
	v.failViews(view)
	v.deliverProposal(newProposal(view, newTestBlock(0, protocol.NewMilliseconds(365*24*time.Hour)), 0))
	v.advanceTime(pace - time.Millisecond)
	v.requireSignedVotes()
	v.advanceTime(time.Millisecond)
	v.requireSignedVotes(newTimeoutVote(view))
}
