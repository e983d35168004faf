package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	testHeight        = 5
	testViewTimeout   = time.Second
	testRetryInterval = testViewTimeout / 4
	testClockSkew     = 100
	// testSelf leads view 6. The parent's proposer is 0, so depot v leads view v.
	testSelf = 6
)

var testKeys = testchain.NewFixture(testchain.Options{}).ValidatorKeys

// testApplication accepts the blocks whose header counts their entries.
type testApplication struct{}

func (testApplication) BuildBlock(blockTime protocol.Timestamp, proposer int) *protocol.Block {
	return &protocol.Block{Header: protocol.Header{Version: protocol.LatestVersion, Height: testHeight, Time: blockTime, Proposer: uint8(proposer)}}
}

func (testApplication) ValidateBlock(block *protocol.Block, _ bool) error {
	if int(block.Header.EntryCount) != len(block.Entries) {
		return errors.New("entries do not match the header")
	}
	return nil
}

// testValidator drives the instance of testSelf, and keeps its records and sends.
type testValidator struct {
	t *testing.T
	*Instance
	conditions    Conditions
	records       [][]byte
	sent          []*Message
	equivocations []Equivocation
}

func newTestValidator(t *testing.T) *testValidator {
	v := &testValidator{t: t, conditions: Conditions{Now: Instant{Wall: testchain.StartTime}, CanSign: true, DueTime: Never}}
	v.restartInstance()
	return v
}

func (v *testValidator) restartInstance() {
	var validators protocol.DepotKeys
	for depotIndex, key := range testKeys {
		validators[depotIndex] = key.GetPublicKey()
	}
	v.Instance = NewInstance(Config{
		Verifier: Verifier{Scheme: Ed25519{}}, Application: testApplication{}, Key: testKeys[testSelf], Validators: &validators,
		Parent:      &protocol.Header{Height: testHeight - 1, Time: testchain.StartTime - 60_000},
		ViewTimeout: testViewTimeout, RetryInterval: testRetryInterval, MaxClockSkew: testClockSkew,
	})
	for _, data := range v.records {
		record, err := protocol.Decode[Message](data)
		if err == nil {
			err = v.Restore(record)
		}
		if err != nil {
			v.t.Fatal(err)
		}
	}
	v.advanceTime(0)
}

func (v *testValidator) advanceTime(duration time.Duration) {
	now := &v.conditions.Now
	now.Monotonic, now.Wall = now.Monotonic+duration, now.Wall.Add(protocol.NewMilliseconds(duration))
	v.Tick(v.conditions)
	output := v.TakeOutput()
	for _, record := range output.Records {
		v.records = append(v.records, protocol.Encode(record))
	}
	for _, send := range output.Sends {
		v.sent = append(v.sent, send.Message)
	}
	v.equivocations = append(v.equivocations, output.Equivocations...)
}

// deliverMessage delivers message twice.
func (v *testValidator) deliverMessage(sender int, message *Message) {
	for range 2 {
		v.Receive(sender, message)
		v.advanceTime(0)
	}
}

func (v *testValidator) deliverProposal(proposal *Proposal) {
	v.deliverMessage(int(proposal.Signed.Vote.View%testcommittee.DepotCount), &Message{Proposal: proposal})
}

func (v *testValidator) deliverCertificates(votes ...protocol.Vote) {
	for _, vote := range votes {
		v.deliverMessage(0, &Message{Certificate: certifyVote(vote)})
	}
}

func (v *testValidator) deliverVotes(vote protocol.Vote, senders ...int) {
	for _, sender := range senders {
		v.deliverMessage(sender, &Message{Vote: signTestVote(sender, vote)})
	}
}

// requireSignedVotes compares the distinct proposals and votes sent so far, in order.
func (v *testValidator) requireSignedVotes(expected ...protocol.Vote) {
	v.t.Helper()
	var actual []protocol.Vote
	for _, message := range v.sent {
		if signed := message.GetSignedVote(); signed != nil && !slices.Contains(actual, signed.Vote) {
			actual = append(actual, signed.Vote)
		}
	}
	if !slices.Equal(actual, expected) {
		v.t.Fatalf("signed votes are %+v, expected %+v", actual, expected)
	}
}

func (v *testValidator) requireView(expected uint64) {
	v.t.Helper()
	if actual := v.GetView(); actual != expected {
		v.t.Fatalf("view is %d, expected %d", actual, expected)
	}
}

func newTestBlock(proposer int, timeOffset protocol.Milliseconds) *protocol.Block {
	return testApplication{}.BuildBlock(testchain.StartTime.Add(timeOffset), proposer)
}

func newVote(voteType protocol.VoteType, view uint64, block *protocol.Block) protocol.Vote {
	return protocol.Vote{Type: voteType, Height: testHeight, View: view, Block: block.Header.ComputeHash()}
}

func newTimeoutVote(view uint64) protocol.Vote {
	return protocol.Vote{Type: protocol.VoteTimeout, Height: testHeight, View: view}
}

func signTestVote(depotIndex int, vote protocol.Vote) *SignedVote {
	return &SignedVote{Vote: vote, Signature: testKeys[depotIndex].Sign(vote.BuildMessage(protocol.Hash{}))}
}

func certifyVote(vote protocol.Vote) *protocol.VoteCertificate {
	return &protocol.VoteCertificate{Vote: vote, Signatures: testchain.SignMessage(testKeys, testchain.FirstQuorum, vote.BuildMessage(protocol.Hash{}))}
}

// newProposal returns a justified proposal, which is a re-proposal if preparedView > 0.
func newProposal(view uint64, block *protocol.Block, preparedView uint64) *Proposal {
	proposal := &Proposal{Signed: *signTestVote(int(view%testcommittee.DepotCount), newVote(protocol.VoteProposal, view, block)), Block: *block}
	if preparedView > 0 {
		proposal.Prepared = certifyVote(newVote(protocol.VotePrepare, preparedView, block))
	}
	for timedOut := preparedView + 1; timedOut < view; timedOut++ {
		proposal.Timeouts = append(proposal.Timeouts, *certifyVote(newTimeoutVote(timedOut)))
	}
	return proposal
}
