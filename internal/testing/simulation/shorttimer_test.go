package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// delayMessages delays each message by the result of getDelay, or drops it if that is negative.
func (w *world) delayMessages(getDelay func(sender *node, message *engine.Message) time.Duration) {
	w.conditions.isBlocked = func(sender, recipient *node, message *engine.Message) bool {
		delay := getDelay(sender, message)
		if delay > 0 {
			w.scheduleEvent(delay, func() { recipient.receiveMessage(sender.key.GetPublicKey(), message) })
		}
		return delay != 0
	}
}

// The two next leaders have behaved until the block is due. Delays around the short timeout split
// the honest validators between commit and timeout votes.
func TestTwoHostileLeadersCostLessThanOneViewTimeout(t *testing.T) {
	var worstDuration time.Duration
	for delay := time.Millisecond; delay < 2*viewTimeout; delay += delay/3 + time.Millisecond {
		runScenario(t, func(w *world) {
			attackBlock := func(description string, isCommitted func() bool) {
				proposer, startTime := int(w.checker.getSnapshot().Header.Proposer), w.now
				w.delayMessages(func(sender *node, message *engine.Message) time.Duration {
					if distance := (sender.depotIndex - proposer + testcommittee.DepotCount) % testcommittee.DepotCount; distance != 1 && distance != 2 {
						return 0
					} else if getVoteType(message) == protocol.VoteProposal {
						return delay + w.drawDuration(delay/3)
					} else if getVoteType(message) == protocol.VotePrepare || message.Heartbeat != nil {
						return 0
					}
					return -1
				})
				w.runUntil(description, viewTimeout, isCommitted)
				w.conditions.isBlocked, worstDuration = nil, max(worstDuration, w.now-startTime)
			}
			getRound := func() *protocol.Round { return &w.checker.getSnapshot().State.Round }
			for range testcommittee.DepotCount {
				w.commitOneBlock(viewTimeout)
			}
			height, round := w.getHeight(), getRound()
			w.submitToAllNodes()
			attackBlock("an update commits", func() bool { return w.getHeight() > height })
			w.runFor(protocol.Milliseconds(round.Deadline - w.nodes[0].readClocks().Wall).ToDuration())
			attackBlock("the cutoff commits", func() bool { return getRound().Phase == protocol.PhaseAggregating })
			w.runUntil("all nodes have the cutoff", viewTimeout, func() bool { return w.getMinHeight() == w.getHeight() })
			w.submitToAllNodes()
			attackBlock("the model commits", func() bool { return getRound().Number > round.Number })
		})
	}
	t.Logf("the slowest block took %v", worstDuration)
}

// With a commit latency of two message delays, the short timeout is six. Each further silent leader costs half of
// that, and the delay of its timeout votes. The first honest leader still has the time for its proposal.
func TestSilentLeadersAfterTheFirstCostHalfAShortTimeout(t *testing.T) {
	const messageDelay = viewTimeout / 10
	for _, test := range []struct{ depotCount, silentCount int }{{7, 1}, {7, 2}, {10, 3}} {
		runScenarioOnFixture(t, getFixturesByDepotCount[test.depotCount]()[0], func(w *world) {
			w.conditions.minDelay, w.conditions.maxDelay = messageDelay, messageDelay
			// Leaders that became late while the timers adapted to that delay propose again in a third quarter. The
			// loop ends in the first quarter of a round, which has no exempt leader.
			round := w.checker.getSnapshot().State.Round.Number
			for w.err == nil && w.checker.getSnapshot().State.Round.Number < round+4 {
				w.commitOneBlock(roundPeriod)
			}
			w.runFor(2 * messageDelay)
			snapshot, silent := w.checker.getSnapshot(), protocol.DepotSet(0)
			expected := snapshot.GetCommittee().GetSuccessor(int(snapshot.Header.Proposer), 1)
			for range test.silentCount {
				silent, expected = silent.Add(expected), snapshot.GetCommittee().GetSuccessor(expected, 1)
			}
			w.dropProposals(silent)
			w.commitOneBlock(8*messageDelay + time.Duration(test.silentCount)*17*messageDelay/4)
			if actual := int(w.checker.getSnapshot().Header.Proposer); actual != expected {
				w.reportViolation("%+v: proposer is %d, expected %d", test, actual, expected)
			}
			w.dropProposals(0)
		})
	}
}

const lateLeaders protocol.DepotSet = 0b1100

func newLongRoundFixture(period protocol.Milliseconds) *testchain.Fixture {
	config := testchain.NewConfig(64)
	config.Parameters = getFixtures()[0].Network.Genesis.Config.Parameters
	config.Parameters.RoundPeriod, config.Parameters.SampleSize = period, 64
	return testchain.NewFixture(testchain.Options{UnitCount: 64, Config: config})
}

func (w *world) dropProposals(leaders protocol.DepotSet) {
	w.conditions.isBlocked = func(sender, _ *node, message *engine.Message) bool {
		return leaders.Contains(sender.depotIndex) && getVoteType(message) == protocol.VoteProposal
	}
}

func (w *world) makeLeadersLate(leaders protocol.DepotSet) {
	w.dropProposals(leaders)
	for range 3 * testcommittee.DepotCount { // An honest leader may have missed the first block.
		w.commitOneBlock(3 * viewTimeout)
	}
}

func TestLeadersThatMissedATurnAreSkippedWithoutATimer(t *testing.T) {
	runScenarioOnFixture(t, newLongRoundFixture(60_000), func(w *world) {
		w.makeLeadersLate(lateLeaders)
		for range 2 * testcommittee.DepotCount {
			w.commitOneBlock(viewTimeout / 5)
		}
	})
}

func TestOneMissedViewOfAThirdLeaderKeepsTwoLateOnesSkipped(t *testing.T) {
	runScenarioOnFixture(t, newLongRoundFixture(60_000), func(w *world) {
		for range testcommittee.DepotCount {
			w.commitOneBlock(viewTimeout)
		}
		w.makeLeadersLate(lateLeaders)
		const thirdLeader = 6
		for w.err == nil && w.checker.getSnapshot().Header.Proposer != thirdLeader-1 {
			w.commitOneBlock(viewTimeout)
		}
		w.dropProposals(lateLeaders.Add(thirdLeader))
		w.commitOneBlock(viewTimeout)
		w.dropProposals(lateLeaders)
		for range testcommittee.DepotCount {
			w.commitOneBlock(viewTimeout / 5)
		}
	})
}

// Validators that restarted at different heights disagree about the late leaders, so the only usable
// leader may be late for one whose commit vote is needed.
func TestLateLeadersCommitTheCutoffIfNoOtherLeaderDoes(t *testing.T) {
	runScenarioOnFixture(t, newLongRoundFixture(5_000), func(w *world) {
		w.makeLeadersLate(lateLeaders)
		round := w.checker.getSnapshot().State.Round
		w.runFor(protocol.Milliseconds(round.Deadline-w.nodes[0].readClocks().Wall).ToDuration() - viewTimeout)
		w.dropProposals(testcommittee.AllDepots &^ lateLeaders)
		w.runUntil("the cutoff commits", 30*viewTimeout, func() bool { return w.checker.getSnapshot().State.Round.IsClosed(round.Number) })
		w.dropProposals(0)
	})
}

// The short timer skips a validator whose messages take half a view timeout.
func TestDistantValidatorRevealsItsSeedUnderLoad(t *testing.T) {
	const period, unitCount = 4 * time.Second, 512
	config := testchain.NewConfig(unitCount)
	config.Parameters = getFixtures()[0].Network.Genesis.Config.Parameters
	config.Parameters.RoundPeriod, config.Parameters.SampleSize = protocol.NewMilliseconds(period), unitCount
	w := newWorld(1, testchain.NewFixture(testchain.Options{UnitCount: unitCount, Config: config}))
	startNodes(w.nodes...)
	w.startWorkload(viewTimeout/2, 1)
	w.delayMessages(func(sender *node, _ *engine.Message) time.Duration {
		return viewTimeout / 2 * time.Duration(sender.depotIndex/6)
	})
	if w.runFor((testcommittee.DepotCount + 2) * period); w.err != nil {
		t.Fatal(w.err)
	}
	var cutoffRounds []uint64
	for _, result := range w.checker.results {
		if round := &result.Snapshot.State.Round; round.Phase == protocol.PhaseAggregating {
			if cutoffRounds = append(cutoffRounds, round.Number); result.Snapshot.ListDueSeedProposers() != 0 {
				t.Errorf("round %d closed before depots %07b revealed their seeds", round.Number, result.Snapshot.ListDueSeedProposers())
			}
		}
	}
	if actual := len(slices.Compact(cutoffRounds)); actual < testcommittee.DepotCount {
		t.Fatalf("%d rounds closed, expected at least %d", actual, testcommittee.DepotCount)
	}
}

// A hostile store gives an update to every validator except the leader.
func TestLeaderThatLacksAnUpdateKeepsItsTurn(t *testing.T) {
	runScenarioOnFixture(t, getFixtures()[1], func(w *world) {
		for range testcommittee.DepotCount {
			w.commitOneBlock(viewTimeout)
		}
		entry, height, leader := w.buildUncommittedEntry(), w.getHeight(), w.nodes[0].engine.GetStatus().Leader
		for _, n := range slices.Delete(slices.Clone(w.nodes), leader, leader+1) {
			n.submitEntry(entry)
		}
		w.runUntil("the update commits", viewTimeout, func() bool { return w.getHeight() > height })
		if actual := int(w.checker.getSnapshot().Header.Proposer); actual != leader {
			w.reportViolation("proposer is %d, expected %d", actual, leader)
		}
	})
}
