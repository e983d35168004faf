package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// sendUnrecordedVotes makes the keys of senders sign a vote of the next height that their vote logs lack.
func (w *world) sendUnrecordedVotes(senders []*node, recipients ...*node) {
	for _, n := range senders {
		n.role = roleScripted
		vote := (&attacker{node: n}).signVote(protocol.Vote{Type: protocol.VotePrepare, Height: w.getHeight() + 1, View: 1, Block: protocol.Hash{1}})
		for _, recipient := range recipients {
			recipient.engine.Receive(recipient.readClocks(), n.key.GetPublicKey(), &engine.Message{Consensus: &consensus.Message{Vote: vote}})
		}
	}
}

// The late validator sends its first restart response, with those votes, long after the others have started.
func TestUnrecordedVotesOfRunningValidatorsDoNotStallARecovery(t *testing.T) {
	for seed := range uint64(7) {
		w := newWorld(seed, getFixtures()[0])
		late := w.nodes[6]
		w.conditions.isBlocked = func(sender, _ *node, message *engine.Message) bool {
			return sender == late && message.RestartResponse != nil
		}
		startNodes(w.nodes...)
		for range 3 {
			w.waitForProgress(progressTimeout)
		}
		w.runFor(viewTimeout / 4)
		w.sendUnrecordedVotes(w.nodes[:testcommittee.MaxFaultyDepots], late)
		w.conditions.isBlocked = nil
		w.runFor(viewTimeout)
		wipeNodes(w.nodes[2])
		w.startWorkload(viewTimeout/2, 1)
		if w.waitForProgress(progressTimeout); w.err != nil {
			t.Fatalf("seed %d: %v", seed, w.err)
		}
	}
}

// checkProgressAfter applies faults to a working network, and returns an error if no block follows.
func checkProgressAfter(t *testing.T, applyFaults func(*world)) error {
	w := newWorld(0, getFixtures()[0])
	startNodes(w.nodes...)
	w.waitForProgress(progressTimeout)
	w.runFor(viewTimeout / 4)
	applyFaults(w)
	height := w.getHeight()
	w.submitToAllNodes()
	w.runFor(100 * viewTimeout)
	if testutil.RequireNoError(t, w.err); w.getHeight() == height {
		return fmt.Errorf("the chain stalls at height %d%s", height, w.describeNodes())
	}
	return nil
}

func TestLostDiskBesideTwoStoppedValidators(t *testing.T) {
	knownissue.ExpectFailure(t, "a lost disk beside two stopped validators stalls the ledger", func() error {
		return checkProgressAfter(t, func(w *world) {
			crashNodes(w.nodes[:testcommittee.MaxFaultyDepots]...)
			wipeNodes(w.nodes[2])
		})
	})
}

func TestLostDiskBesideTwoValidatorsThatRestartAfterUnrecordedVotes(t *testing.T) {
	knownissue.ExpectFailure(t, "three validators that abstain stall the ledger", func() error {
		return checkProgressAfter(t, func(w *world) {
			hostile := w.nodes[:testcommittee.MaxFaultyDepots]
			w.sendUnrecordedVotes(hostile, w.nodes[testcommittee.MaxFaultyDepots:]...)
			crashNodes(hostile...)
			startNodes(hostile...)
			w.runFor(viewTimeout / 2)
			wipeNodes(w.nodes[2])
		})
	})
}

func TestThreeClocksAYearAheadBoundTheVoteLogAndRoundsResumeOnceCorrected(t *testing.T) {
	const year, maxRecordsSize = 365 * 24 * time.Hour, 1 << 20
	w := newWorld(0, getFixtures()[0])
	startNodes(w.nodes...)
	w.waitForProgress(progressTimeout)
	setClocks := func(offset time.Duration) {
		for _, n := range w.nodes[:3] {
			n.crashProcess()
			n.clockOffset = offset
			n.startProcess()
		}
	}
	w.checker.maxClockOffset = year
	setClocks(year)
	w.submitToAllNodes()
	w.runFor(5 * time.Second)
	view, recordsSize := w.nodes[6].engine.GetStatus().View, len(protocol.Encode(w.nodes[6].disk.records))
	if view < consensus.MaxUnpacedViews || recordsSize > maxRecordsSize {
		t.Fatalf("records have %d bytes in view %d, expected at most %d bytes in a paced view", recordsSize, view, maxRecordsSize)
	}
	// This validator then needs more certificates than one repetition holds.
	w.conditions.isBlocked = func(_, recipient *node, _ *engine.Message) bool { return recipient == w.nodes[6] }
	w.runUntil("a validator lags", time.Minute, func() bool { return w.nodes[5].engine.GetStatus().View > view+2*consensus.MaxFutureViews })
	w.conditions.isBlocked = nil
	crashNodes(w.nodes[3:5]...)
	setClocks(0)
	w.waitForProgress(progressTimeout)
	testutil.RequireNoError(t, w.err)
}

// More leaked keys than the fault model allows certify another block for a validator that replays their epoch.
func TestValidatorThatReplayedAFalseBlockRecoversOnceItsDataIsDeleted(t *testing.T) {
	runScenario(t, func(w *world) {
		victim, forger := w.nodes[6], &attacker{node: w.nodes[0]}
		w.runFor(viewTimeout / 4)
		crashNodes(victim)
		block := forger.buildBlock()
		certificate := protocol.VoteCertificate{Vote: protocol.Vote{Type: protocol.VoteCommit, Height: block.Header.Height, View: 1, Block: block.Header.ComputeHash()}}
		for _, n := range w.nodes[:testcommittee.Quorum] {
			certificate.Signatures = certificate.Signatures.Add(n.depotIndex, (&attacker{node: n}).signVote(certificate.Vote).Signature)
		}
		w.runFor(viewTimeout)
		for range 3 {
			w.waitForProgress(progressTimeout)
		}
		victim.role = roleScripted // The checker would report its block as a fork.
		startNodes(victim)
		encoded := protocol.Encode(&protocol.CommittedBlock{Block: *block, Certificate: certificate})
		victim.engine.Receive(victim.readClocks(), forger.node.key.GetPublicKey(), &engine.Message{Blocks: [][]byte{encoded}})
		if w.runFor(10 * viewTimeout); victim.disk.getHeight() != block.Header.Height {
			w.reportViolation("height is %d, expected a stall at %d", victim.disk.getHeight(), block.Header.Height)
		}
		wipeNodes(victim)
		victim.role = roleHonest
		w.startWorkload(viewTimeout/2, 1)
	})
}
