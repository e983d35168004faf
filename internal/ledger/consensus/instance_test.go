package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

func TestBlockCommitsAfterThreePhases(t *testing.T) {
	v, block := newTestValidator(t), newTestBlock(1, 0)
	prepare, commit := newVote(protocol.VotePrepare, 1, block), newVote(protocol.VoteCommit, 1, block)
	v.deliverProposal(newProposal(1, block, 0))
	v.deliverVotes(prepare, 0, 1, 2)
	v.requireSignedVotes(prepare)
	v.deliverVotes(prepare, 3)
	v.requireSignedVotes(prepare, commit)
	v.requireView(2)
	v.deliverVotes(commit, 0, 1, 2)
	if v.GetCommitted() != nil {
		t.Fatal("block is committed with four commit votes")
	}
	v.deliverVotes(commit, 3)
	if err := v.GetCommitted().VerifyCertificate(protocol.Hash{}, v.config.Validators); err != nil {
		t.Fatal(err)
	}
}

func TestTimedOutViewNeverGetsCommitVote(t *testing.T) {
	v := newTestValidator(t)
	v.deliverVotes(newTimeoutVote(1), 0, 1)
	v.requireSignedVotes()
	v.deliverVotes(newTimeoutVote(1), 2)
	v.deliverCertificates(newVote(protocol.VotePrepare, 1, newTestBlock(1, 0)))
	v.advanceTime(testRetryInterval)
	v.restartInstance()
	v.advanceTime(testRetryInterval)
	v.requireView(2)
	v.requireSignedVotes(newTimeoutVote(1))
}

func TestConflictingProposalAfterRestartGetsNoVote(t *testing.T) {
	v, block := newTestValidator(t), newTestBlock(1, 0)
	v.deliverProposal(newProposal(1, block, 0))
	v.restartInstance()
	v.deliverProposal(newProposal(1, newTestBlock(1, 1), 0))
	v.requireSignedVotes(newVote(protocol.VotePrepare, 1, block))
}

func TestInvalidProposalGetsTimeoutVote(t *testing.T) {
	newBlock, preparedBlock := newTestBlock(4, 0), newTestBlock(1, 0)
	for name, test := range map[string]struct {
		proposal *Proposal
		mutate   func(*Proposal)
	}{
		"missing first timeout":  {newProposal(4, newBlock, 0), func(p *Proposal) { p.Timeouts = p.Timeouts[1:] }},
		"missing last timeout":   {newProposal(4, newBlock, 0), func(p *Proposal) { p.Timeouts = p.Timeouts[:2] }},
		"repeated timeout":       {newProposal(4, newBlock, 0), func(p *Proposal) { p.Timeouts[1] = p.Timeouts[0] }},
		"prepare as timeout":     {newProposal(4, newBlock, 0), func(p *Proposal) { p.Timeouts[0] = *newProposal(2, newBlock, 1).Prepared }},
		"other block prepared":   {newProposal(4, newBlock, 1), func(p *Proposal) { p.Prepared = newProposal(2, preparedBlock, 1).Prepared }},
		"timeout as prepare":     {newProposal(4, preparedBlock, 1), func(p *Proposal) { p.Prepared = certifyVote(newTimeoutVote(1)) }},
		"forged prepare":         {newProposal(4, preparedBlock, 1), func(p *Proposal) { p.Prepared.Signatures.Signatures[4][0] ^= 1 }},
		"header is not signed":   {newProposal(4, newBlock, 0), func(p *Proposal) { p.Block.Header.Time++ }},
		"entries do not match":   {newProposal(4, newBlock, 0), func(p *Proposal) { p.Block.Entries = make([]protocol.Entry, 1) }},
		"proposer is not leader": {proposal: newProposal(4, preparedBlock, 0)},
		"time is too late":       {proposal: newProposal(4, newTestBlock(4, testClockSkew+1001), 0)},
		"time is too early":      {proposal: newProposal(4, newTestBlock(4, -testClockSkew-4001), 0)},
		"time overflows":         {proposal: newProposal(4, testApplication{}.BuildBlock(math.MaxInt64, 4), 0)},
	} {
		t.Run(name, func(t *testing.T) {
			v := newTestValidator(t)
			v.deliverCertificates(newTimeoutVote(1), newTimeoutVote(2), newTimeoutVote(3))
			if test.mutate != nil {
				test.mutate(test.proposal)
			}
			v.deliverProposal(test.proposal)
			v.requireSignedVotes(newTimeoutVote(4))
		})
	}
}

func TestBlockTimeRules(t *testing.T) {
	t.Run("a block slightly ahead waits for the clock", func(t *testing.T) {
		v, block := newTestValidator(t), newTestBlock(1, testClockSkew+10)
		v.deliverProposal(newProposal(1, block, 0))
		v.advanceTime(9 * time.Millisecond)
		v.requireSignedVotes()
		v.advanceTime(time.Millisecond)
		v.requireSignedVotes(newVote(protocol.VotePrepare, 1, block))
	})
	t.Run("a slow clock accepts the parent time plus one", func(t *testing.T) {
		v := newTestValidator(t)
		v.conditions.Now.Wall = 0
		block := testApplication{}.BuildBlock(v.config.Parent.Time+1, 1)
		v.deliverProposal(newProposal(1, block, 0))
		v.requireSignedVotes(newVote(protocol.VotePrepare, 1, block))
	})
	t.Run("the lower bound widens with the view", func(t *testing.T) {
		v, block := newTestValidator(t), newTestBlock(4, -testClockSkew-4000)
		v.deliverProposal(newProposal(4, block, 0))
		v.requireSignedVotes(newVote(protocol.VotePrepare, 4, block))
	})
	t.Run("a re-proposal ignores the clock", func(t *testing.T) {
		v, block := newTestValidator(t), newTestBlock(1, -50_000)
		v.deliverProposal(newProposal(3, block, 1))
		v.requireSignedVotes(newVote(protocol.VoteCommit, 1, block), newVote(protocol.VotePrepare, 3, block))
	})
}

func TestMutatedCertificateIsIgnored(t *testing.T) {
	type certificate = protocol.VoteCertificate
	mutations := map[string]func(*certificate){
		"type":            func(c *certificate) { c.Vote.Type = (c.Vote.Type-1)%3 + 2 },
		"unknown type":    func(c *certificate) { c.Vote.Type = 200 },
		"proposal type":   func(c *certificate) { c.Vote.Type = protocol.VoteProposal; *c = *certifyVote(c.Vote) },
		"height":          func(c *certificate) { c.Vote.Height++; *c = *certifyVote(c.Vote) },
		"view":            func(c *certificate) { c.Vote.View++ },
		"block":           func(c *certificate) { c.Vote.Block[0] ^= 1 },
		"signers":         func(c *certificate) { c.Signatures.Signers <<= 1 },
		"eighth signer":   func(c *certificate) { c.Signatures.Signers = c.Signatures.Signers.Remove(4).Add(7) },
		"last signature":  func(c *certificate) { c.Signatures.Signatures[4][0] ^= 1 },
		"short signature": func(c *certificate) { c.Signatures.Signatures = c.Signatures.Signatures[:4] },
		"four signers": func(c *certificate) {
			c.Signatures = protocol.MultiSignature{Signers: 0b1111, Signatures: c.Signatures.Signatures[:4]}
		},
		"repeated signer": func(c *certificate) { c.Signatures.Signatures = slices.Repeat(c.Signatures.Signatures[:1], 5) },
	}
	block := newTestBlock(1, 0)
	for _, vote := range []protocol.Vote{newVote(protocol.VotePrepare, 1, block), newVote(protocol.VoteCommit, 1, block), newTimeoutVote(1)} {
		for name, mutate := range mutations {
			v, mutated := newTestValidator(t), certifyVote(vote)
			mutate(mutated)
			if v.deliverMessage(0, &Message{Certificate: mutated}); len(v.records) != 0 {
				t.Errorf("certificate of type %d with mutation %q was recorded", vote.Type, name)
			}
			if v.deliverCertificates(vote); len(v.records) == 0 {
				t.Errorf("valid certificate of type %d was ignored after mutation %q", vote.Type, name)
			}
		}
	}
}

func TestVoteCountsOnlyForItsSigner(t *testing.T) {
	v := newTestValidator(t)
	for sender := range testSelf {
		v.deliverMessage(sender, &Message{Vote: signTestVote(0, newTimeoutVote(1))})
	}
	v.deliverMessage(2, &Message{Proposal: newProposal(1, newTestBlock(1, 0), 0)})
	v.requireSignedVotes()
}

func TestCertifiedBlockReplacesPreparedOneAfterRestart(t *testing.T) {
	v, received, certified := newTestValidator(t), newTestBlock(1, 0), newTestBlock(1, 1)
	v.deliverProposal(newProposal(1, received, 0))
	v.deliverCertificates(newVote(protocol.VoteCommit, 1, certified))
	v.restartInstance()
	if request := v.sent[len(v.sent)-1].BlockRequest; request == nil || request.Block != certified.Header.ComputeHash() {
		t.Fatalf("last message has block request %+v, expected one for the certified block", request)
	}
	v.deliverMessage(0, &Message{Block: received})
	v.deliverMessage(0, &Message{Block: &protocol.Block{Header: certified.Header, Entries: make([]protocol.Entry, 1)}})
	if committed := v.GetCommitted(); committed != nil {
		t.Fatalf("committed %+v before the certified block arrived", committed.Block)
	}
	v.deliverMessage(1, &Message{Block: certified})
	if actual := v.GetCommitted().Block.Header.Time; actual != certified.Header.Time {
		t.Fatalf("committed block has time %d, expected %d", actual, certified.Header.Time)
	}
}

func TestLeaderWaitsThenFetchesAndReproposesPreparedBlock(t *testing.T) {
	v, block := newTestValidator(t), newTestBlock(5, 0)
	commit := newVote(protocol.VoteCommit, 5, block)
	v.deliverCertificates(newVote(protocol.VotePrepare, 5, block))
	v.deliverMessage(0, &Message{Block: block})
	v.advanceTime(testRetryInterval - 1)
	v.requireSignedVotes(commit)
	v.advanceTime(1)
	v.requireSignedVotes(commit, newVote(protocol.VoteProposal, 6, block), newVote(protocol.VotePrepare, 6, block))
}

func TestViewTimerRunsOnlyWhileDueAndDoubles(t *testing.T) {
	v := newTestValidator(t)
	v.conditions.ProposeTime = Never
	v.advanceTime(time.Hour)
	v.conditions.DueTime = v.conditions.Now.Monotonic
	v.advanceTime(0)
	var expected []protocol.Vote
	for view := uint64(1); view <= 15; view++ {
		v.advanceTime(testViewTimeout<<((view-1)/7) - 1)
		v.requireSignedVotes(expected...)
		v.advanceTime(1)
		expected = append(expected, newTimeoutVote(view))
		v.requireSignedVotes(expected...)
		v.deliverCertificates(newTimeoutVote(view))
	}
}

func TestConsecutiveStaleLeadersAreSkippedTogether(t *testing.T) {
	v := newTestValidator(t)
	v.conditions.StaleLeaders = protocol.DepotSet(0).Add(1).Add(2)
	v.advanceTime(0)
	v.requireSignedVotes(newTimeoutVote(1), newTimeoutVote(2))
	v.deliverCertificates(newTimeoutVote(2))
	v.requireView(1)
	v.deliverCertificates(newTimeoutVote(1))
	v.requireView(3)
}

func TestAbstainingValidatorCommitsWithoutSigning(t *testing.T) {
	v, block := newTestValidator(t), newTestBlock(1, 0)
	v.conditions.CanSign = false
	v.deliverProposal(newProposal(1, block, 0))
	v.deliverCertificates(newVote(protocol.VotePrepare, 1, block))
	v.advanceTime(2 * testViewTimeout)
	v.deliverCertificates(newVote(protocol.VoteCommit, 1, block))
	v.requireSignedVotes()
	if v.GetCommitted() == nil {
		t.Fatal("block is not committed")
	}
}

func TestEquivocationIsReportedOncePerViewAndSigner(t *testing.T) {
	v := newTestValidator(t)
	for timeOffset := range protocol.Milliseconds(3) {
		v.deliverProposal(newProposal(1, newTestBlock(1, timeOffset), 0))
		v.deliverVotes(newVote(protocol.VotePrepare, 1, newTestBlock(1, timeOffset)), 2)
	}
	v.deliverVotes(newTimeoutVote(1), 3)
	v.deliverVotes(newVote(protocol.VoteCommit, 1, newTestBlock(1, 0)), 3, 4)
	var actual []int
	for _, equivocation := range v.equivocations {
		actual = append(actual, equivocation.DepotIndex)
	}
	if expected := []int{1, 2, 3}; !slices.Equal(actual, expected) {
		t.Fatalf("equivocators are %v, expected %v", actual, expected)
	}
}

func TestFutureViewsOccupyBoundedMemory(t *testing.T) {
	v := newTestValidator(t)
	for view := uint64(2); view < 10*MaxFutureViews; view++ {
		v.deliverVotes(newTimeoutVote(view), 0)
		v.deliverCertificates(newTimeoutVote(view))
		v.deliverProposal(&Proposal{Signed: *signTestVote(int(view%testcommittee.DepotCount), newVote(protocol.VoteProposal, view, newTestBlock(0, 0)))})
	}
	if actual := len(v.views); actual > MaxFutureViews+1 {
		t.Fatalf("instance holds %d views, expected at most %d", actual, MaxFutureViews+1)
	}
}

func TestProposalRestartsTheShortTimerOnce(t *testing.T) {
	const timeout = testViewTimeout / 10
	v, block := newTestValidator(t), newTestBlock(1, 0)
	v.conditions.ShortTimer = ShortTimer{StartTime: v.conditions.Now.Monotonic, Timeout: timeout}
	v.advanceTime(0)
	v.advanceTime(timeout - 1)
	v.deliverProposal(newProposal(1, block, 0))
	v.advanceTime(timeout - 1)
	v.deliverProposal(newProposal(1, block, 0))
	v.requireSignedVotes(newVote(protocol.VotePrepare, 1, block))
	v.advanceTime(1)
	v.requireSignedVotes(newVote(protocol.VotePrepare, 1, block), newTimeoutVote(1))
}
