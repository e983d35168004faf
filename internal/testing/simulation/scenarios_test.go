package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// runScenario runs scenario with several seeds, each time on seven ready validators with
// min_block_interval 0, and then requires progress.
func runScenario(t *testing.T, scenario func(*world)) {
	t.Helper()
	runScenarioOnFixture(t, getFixtures()[0], scenario)
}

func runScenarioOnFixture(t *testing.T, fixture *testchain.Fixture, scenario func(*world)) {
	t.Helper()
	for seed := range uint64(7) {
		w := newWorld(seed, fixture)
		for _, n := range w.nodes {
			w.scheduleEvent(w.drawDuration(viewTimeout), n.startProcess)
		}
		w.runFor(viewTimeout)
		w.waitForProgress(progressTimeout)
		scenario(w)
		w.waitForProgress(progressTimeout)
		if w.err != nil {
			t.Fatalf("seed %d: %v", seed, w.err)
		}
	}
}

func (w *world) buildUncommittedEntry() protocol.Entry {
	snapshot := w.checker.getSnapshot()
	entry := w.buildEntry(snapshot)
	for _, unit := range snapshot.Units.Active {
		if entry.Update != nil && w.hasCommittedUpdate(&entry.Update.Envelope.Envelope) {
			entry.Update.Envelope.Envelope.Unit = unit.Key
		}
	}
	return entry
}

func (w *world) submitToAllNodes() {
	entry := w.buildUncommittedEntry()
	for _, n := range w.nodes {
		n.submitEntry(entry)
	}
}

func (w *world) hasCommittedUpdate(envelope *protocol.Envelope) bool {
	for _, result := range w.checker.results {
		for _, update := range result.Updates {
			if committed := &update.Certificate.Envelope.Envelope; committed.Round == envelope.Round && committed.Unit == envelope.Unit {
				return true
			}
		}
	}
	return false
}

// commitOneBlock requires that all running nodes commit a submitted entry within timeout.
func (w *world) commitOneBlock(timeout time.Duration) {
	height := w.getHeight()
	w.submitToAllNodes()
	w.runUntil("all nodes commit", timeout, func() bool { return w.getMinHeight() > height })
}

func (w *world) getMinHeight() uint64 {
	height := w.getHeight()
	for _, n := range w.listHonestValidators() {
		height = min(height, n.disk.getHeight())
	}
	return height
}

func (w *world) requireStall(duration time.Duration) {
	height := w.getHeight()
	w.submitToAllNodes()
	if w.runFor(duration); w.getHeight() != height {
		w.reportViolation("height is %d, expected a stall at %d", w.getHeight(), height)
	}
}

func crashNodes(nodes ...*node) {
	for _, n := range nodes {
		n.crashProcess()
	}
}

func startNodes(nodes ...*node) {
	for _, n := range nodes {
		n.startProcess()
	}
}

func wipeNodes(nodes ...*node) {
	for _, n := range nodes {
		n.crashProcess()
		n.disk = newEmptyDisk(n.world.fixture.Network)
		n.startProcess()
	}
}

func blockVoteType(voteType protocol.VoteType) linkFilter {
	return func(_, _ *node, message *engine.Message) bool { return getVoteType(message) == voteType }
}

func TestTwoCrashedLeadersCostNoTimeout(t *testing.T) {
	for distance := 1; distance <= 3; distance++ {
		runScenario(t, func(w *world) {
			crashNodes(w.nodes[2], w.nodes[2+distance])
			w.runFor(viewTimeout)
			for range 10 {
				// Three phases and one skip, each with one message delay and one fsync.
				w.commitOneBlock(5 * (w.conditions.maxDelay + w.maxWriteLatency))
			}
		})
	}
}

func TestFiveValidatorsRecoverAfterCrashingWithTimeoutVotes(t *testing.T) {
	runScenario(t, func(w *world) {
		crashNodes(w.nodes[5:]...)
		w.conditions.isBlocked = func(_, _ *node, message *engine.Message) bool { return message.Consensus != nil }
		w.requireStall(3 * viewTimeout)
		crashNodes(w.nodes...)
		w.conditions.isBlocked = nil
		startNodes(w.nodes[:5]...)
	})
}

func TestValidatorsWithDifferentCertificatesCommit(t *testing.T) {
	runScenario(t, func(w *world) {
		// Only node 0 gets a prepare certificate, and only the others a timeout certificate.
		w.conditions.isBlocked = func(_, recipient *node, message *engine.Message) bool {
			return getVoteType(message) == protocol.VoteCommit ||
				recipient.index == 0 && getVoteType(message) == protocol.VoteTimeout ||
				recipient.index != 0 && getVoteType(message) == protocol.VotePrepare
		}
		w.requireStall(4 * viewTimeout)
		crashNodes(w.nodes[5:]...)
		w.conditions.isBlocked = nil
	})
}

func TestPartitionStallsAndResumesAfterHealing(t *testing.T) {
	runScenario(t, func(w *world) {
		w.conditions.isBlocked = func(sender, recipient *node, _ *engine.Message) bool {
			return sender.index < 4 != (recipient.index < 4)
		}
		w.requireStall(4 * roundPeriod)
		w.conditions.isBlocked = nil
		w.commitOneBlock(2 * viewTimeout)
	})
}

func TestLongDelaysAndClockSkewDoNotHaltTheChain(t *testing.T) {
	runScenario(t, func(w *world) {
		w.conditions.minDelay, w.conditions.maxDelay = viewTimeout, viewTimeout*5/4
		w.checker.maxClockOffset, w.finalClockOffset = 10*maxClockSkew, 10*maxClockSkew
		for _, n := range w.nodes {
			n.clockOffset = w.drawDuration(2*w.checker.maxClockOffset) - w.checker.maxClockOffset
		}
		w.commitOneBlock(300 * viewTimeout)
		w.endFaults()
	})
}

// Validators refuse each other's block times at once, so dozens of views pass in milliseconds.
func TestViewsThatWrongClocksEndDoNotLengthenTheTimeout(t *testing.T) {
	runScenario(t, func(w *world) {
		const viewCount = 35
		w.checker.maxClockOffset = time.Hour
		for _, n := range w.nodes[:3] {
			n.crashProcess()
			n.clockOffset = time.Hour
			n.startProcess()
		}
		w.submitToAllNodes()
		getView := func() uint64 { return w.nodes[6].engine.GetStatus().View }
		w.runUntil("the views have passed", progressTimeout, func() bool { return getView() >= viewCount })
		w.conditions.isBlocked = blockVoteType(protocol.VoteProposal)
		w.runUntil("five silent leaders have timed out", 6*viewTimeout, func() bool { return getView() >= viewCount+5 })
		w.endFaults()
	})
}

// All clocks were an hour slow. Only the three validators that restart apply the correction at once.
func TestHoldoverEndsWhenValidatorsDisagreeOnTheTime(t *testing.T) {
	runScenario(t, func(w *world) {
		w.checker.maxClockOffset = time.Hour
		for _, n := range w.nodes {
			n.clockOffset = time.Hour
		}
		crashNodes(w.nodes[:3]...)
		startNodes(w.nodes[:3]...)
		correctTime := w.nodes[0].readClocks().Wall
		w.runUntil("a block has the correct time", progressTimeout, func() bool { return w.checker.getSnapshot().Header.Time > correctTime })
	})
}

func TestPeersThatClaimFalseHeightsDoNotStallSync(t *testing.T) {
	runScenario(t, func(w *world) {
		crashNodes(w.nodes[6])
		for range 5 {
			w.commitOneBlock(progressTimeout)
		}
		for _, n := range w.nodes[:2] {
			n.role, n.attacker = roleScripted, &attacker{node: n, attacks: attackLieAboutState}
		}
		w.conditions.isBlocked = func(sender, _ *node, message *engine.Message) bool {
			return sender.index < 2 && len(message.Blocks) > 0
		}
		startNodes(w.nodes[6])
		w.runUntil("node 6 is ready", 2*viewTimeout, func() bool { return w.nodes[6].engine.GetStatus().IsReady })
	})
}

// A validator votes at height H while its peers are at H-2, so it must abstain through
// their height plus two.
func TestWipedValidatorThatWasAheadDoesNotVoteAgain(t *testing.T) {
	runScenario(t, func(w *world) {
		w.runFor(viewTimeout / 4)
		// The leader of the second height from now is the only one to commit the first.
		ahead, height := w.nodes[(w.checker.getSnapshot().Header.Proposer+2)%testcommittee.DepotCount], w.getHeight()
		w.conditions.isBlocked = func(sender, recipient *node, message *engine.Message) bool {
			return recipient != ahead && getVoteType(message) == protocol.VoteCommit || sender == ahead && len(message.Blocks) > 0
		}
		w.submitToAllNodes()
		w.runUntil("one node commits", viewTimeout, func() bool { return ahead.disk.getHeight() > height })
		w.submitToAllNodes()
		w.runUntil("that node proposes", viewTimeout, func() bool { return hasStoredVote(ahead, height+2) })
		wipeNodes(ahead)
		w.runUntil("that node abstains", viewTimeout, func() bool { return ahead.engine.GetStatus().Mode == engine.ModeAbstaining })
		// With a pending entry, it would propose another block as soon as it may.
		ahead.submitEntry(w.buildUncommittedEntry())
		ahead.submitEntry(w.buildEntry(w.checker.getSnapshot()))
		w.conditions.isBlocked = nil
		w.startWorkload(viewTimeout/10, 1)
	})
}

func hasStoredVote(n *node, height uint64) bool {
	return slices.ContainsFunc(n.disk.records, func(data []byte) bool {
		signed := testutil.RequireValue(protocol.Decode[consensus.Message](data)).GetSignedVote()
		return signed != nil && signed.Vote.Height == height
	})
}

// Only one validator has committed the last block, and its vote log forbids another vote at that height.
func TestOnlyCommitterLosesItsLedgerBesideTwoStoppedDepots(t *testing.T) {
	for _, hasVotedAgain := range []bool{false, true} {
		runScenario(t, func(w *world) {
			w.runFor(viewTimeout / 4)
			proposer, height := w.checker.getSnapshot().Header.Proposer, w.getHeight()
			committer := w.nodes[(proposer+2)%testcommittee.DepotCount]
			crashNodes(w.nodes[(proposer+5)%testcommittee.DepotCount], w.nodes[(proposer+6)%testcommittee.DepotCount])
			w.conditions.isBlocked = func(sender, _ *node, message *engine.Message) bool {
				return sender == committer && (getVoteType(message) == protocol.VoteCommit || sender.disk.getHeight() > height)
			}
			w.submitToAllNodes()
			w.runUntil("one node commits", viewTimeout, func() bool { return committer.disk.getHeight() > height })
			if hasVotedAgain {
				w.submitToAllNodes()
				w.runUntil("that node votes at the next height", viewTimeout, func() bool { return hasStoredVote(committer, height+2) })
			} else {
				crashNodes(committer) // The start advances the signing record.
				startNodes(committer)
			}
			w.replaceLedger(committer, 0)
			startNodes(committer)
			w.conditions.isBlocked = nil
		})
	}
}

func TestOldDiskWithEvidenceDoesNotVoteAgain(t *testing.T) {
	runScenario(t, func(w *world) {
		w.runFor(viewTimeout / 4)
		leader := w.nodes[w.nodes[0].engine.GetStatus().Leader]
		backup := leader.disk.makeBackup()
		w.conditions.isBlocked = blockVoteType(protocol.VotePrepare)
		w.requireStall(viewTimeout / 4)
		crashNodes(leader)
		leader.disk = backup
		startNodes(leader)
		w.requireStall(viewTimeout / 2)
		if mode := leader.engine.GetStatus().Mode; mode != engine.ModeAbstaining {
			w.reportViolation("mode is %q, expected %q", mode, engine.ModeAbstaining)
		}
		w.conditions.isBlocked = nil
		w.startWorkload(viewTimeout/2, 1)
	})
}

func TestThreeWipedValidatorsStallUntilOneIsOverridden(t *testing.T) {
	runScenario(t, func(w *world) {
		w.runFor(viewTimeout / 4)
		wipeNodes(w.nodes[:3]...)
		w.requireStall(3 * viewTimeout)
		crashNodes(w.nodes[0])
		w.nodes[0].disk.signingRecord = engine.SigningRecord{IsComplete: true, IncompleteThrough: w.getHeight() + 2}
		startNodes(w.nodes[0])
		w.startWorkload(viewTimeout/2, 1)
	})
}

func TestRetiredKeySignsItsTransitionCheckpoint(t *testing.T) {
	runScenarioOnFixture(t, getFixtures()[2], func(w *world) {
		crashNodes(w.nodes[5:]...)
		successor := w.rotateValidatorKey(0, 0)
		w.startWorkload(viewTimeout, 1)
		w.runUntil("the transition has a checkpoint", progressTimeout, func() bool {
			validators := w.checker.getSnapshot().Validators
			return validators.Epoch == 1 && w.nodes[1].engine.GetStatus().CheckpointSize == validators.ChangeHeight+1
		})
		if mode := w.nodes[0].engine.GetStatus().Mode; mode != engine.ModeObserving {
			w.reportViolation("mode of the retired key is %q, expected %q", mode, engine.ModeObserving)
		}
		w.requireStall(3 * viewTimeout)
		startNodes(successor)
	})
}

func TestValidatorJoinsAfterAllGenesisKeysAreGone(t *testing.T) {
	runScenario(t, func(w *world) {
		w.startWorkload(viewTimeout, 1)
		for depotIndex := range testcommittee.DepotCount {
			successor := w.rotateValidatorKey(depotIndex, depotIndex)
			if depotIndex > 0 {
				successor.bootstrapPeers = []engine.Peer{{Key: w.nodes[testcommittee.DepotCount].key.GetPublicKey()}}
			}
			w.runUntil("the key is replaced", progressTimeout, func() bool { return w.checker.getSnapshot().Validators.Epoch > uint64(depotIndex) })
			crashNodes(w.nodes[depotIndex])
			startNodes(successor)
			w.waitForProgress(progressTimeout)
		}
	})
}

func TestEntryOfOneValidatorPassesTwoCensoringLeaders(t *testing.T) {
	runScenario(t, func(w *world) {
		w.runFor(viewTimeout / 4)
		leader := w.nodes[0].engine.GetStatus().Leader
		for offset := range testcommittee.MaxFaultyDepots {
			n := w.nodes[(leader+offset)%testcommittee.DepotCount]
			n.role, n.attacker = roleScripted, &attacker{node: n, attacks: attackCensor}
		}
		entry := w.buildUncommittedEntry()
		w.nodes[(leader+testcommittee.DepotCount-1)%testcommittee.DepotCount].submitEntry(entry)
		w.runUntil("the entry commits", 3*viewTimeout, func() bool { return w.hasCommittedUpdate(&entry.Update.Envelope.Envelope) })
	})
}
