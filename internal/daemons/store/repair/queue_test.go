package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var queueTestTime = time.Unix(1e9, 0)

// newStartedQueue returns a queue whose rounds below end are unchecked.
func newStartedQueue(end uint64) *queue {
	q := newQueue(&progress{})
	q.followLedger(&layout{isListed: true}, nil, 1, end)
	q.isStarting = false
	return &q
}

// runJobs finishes at most maxCount jobs with result, and returns their rounds.
func runJobs(q *queue, now time.Time, maxCount int, result shortfall) (rounds []uint64) {
	for len(rounds) < maxCount {
		next := q.selectJob(now)
		if next == nil {
			break
		}
		rounds = append(rounds, next.state.round)
		q.recordPlan(next.state.round, &plan{shortfall: result}, nil)
		q.finishJob(next, now)
	}
	return rounds
}

func TestQueueOrdersTheOpenRoundThenReportsThenHistoryNewestFirst(t *testing.T) {
	q := newStartedQueue(6)
	testutil.RequireEqual(t, "first rounds", runJobs(q, queueTestTime, 2, shortfall{}), []uint64{5, 4})
	q.reportDamage(5)
	q.reportDamage(6)
	testutil.RequireEqual(t, "later rounds", runJobs(q, queueTestTime, 9, shortfall{}), []uint64{6, 5, 3, 2, 1})
	testutil.RequireEqual(t, "number of states", len(q.states), 0)
}

func TestActionsOfHistoryYieldToTheOpenRoundAndNeverBlockIt(t *testing.T) {
	q := newStartedQueue(6)
	history := q.selectJob(queueTestTime)
	for q.admitAction(history, 1) {
	}
	testutil.RequireEqual(t, "running actions", history.actionCount, minWindowSize)
	q.reportDamage(6)
	open := q.selectJob(queueTestTime)
	open.isAdmitting = true
	testutil.RequireEqual(t, "admission beside a full window", q.admitAction(open, 1), true)
	history.actionCount = 0
	testutil.RequireEqual(t, "admission of history", q.admitAction(history, 1), false)
}

func TestRetriesShareOneBudgetAndReachEveryIncompleteRound(t *testing.T) {
	const roundCount = 6000
	q, missing, retried := newStartedQueue(roundCount+1), shortfall{heldBlobs: 1}, map[uint64]bool{}
	testutil.RequireEqual(t, "first checks", len(runJobs(q, queueTestTime, 2*roundCount, missing)), roundCount)
	for elapsed := time.Second; len(retried) < roundCount; elapsed += minRetryInterval {
		rounds := runJobs(q, queueTestTime.Add(elapsed), roundCount, missing)
		for _, round := range rounds {
			retried[round] = true
		}
		if len(rounds) > 4 || elapsed > 2*roundCount*retryCost {
			t.Fatalf("%d retries start after %s, when %d rounds have had one", len(rounds), elapsed, len(retried))
		}
	}
	testutil.RequireEqual(t, "unchecked rounds", q.countUncheckedRounds(), 0)
}

func TestChangingLostStoresStarvesNeitherOldRoundsNorAHandover(t *testing.T) {
	q, visitCounts := newStartedQueue(10), map[uint64]int{}
	for step := range 40 {
		q.followLedger(&layout{isListed: true, lostStores: map[storeID]bool{{1, "store"}: step%2 == 0}}, nil, 1, 10)
		for _, round := range runJobs(q, queueTestTime, 1, shortfall{}) {
			visitCounts[round]++
		}
		isComplete, _ := q.isCompleteThrough(9, protocol.Hash{})
		testutil.RequireEqual(t, "completion", isComplete, step >= 8)
	}
	testutil.RequireEqual(t, "visits of round 1", visitCounts[1], 4)
}

func TestRestartTrustsItsOldRoundsOnlyBesideCompleteSiblings(t *testing.T) {
	q := newQueue(&progress{IntactBelow: 1000})
	q.followLedger(&layout{isListed: true, siblings: []sibling{{}}}, nil, 1, 1000)
	testutil.RequireEqual(t, "awaited rounds", q.countUncheckedRounds(), 999)
	q.siblingsIntactBelow = 400
	testutil.RequireEqual(t, "awaited rounds beside an incomplete sibling", q.countUncheckedRounds(), 600)
	q.siblingsIntactBelow = 1000
	testutil.RequireEqual(t, "awaited rounds beside complete siblings", q.countUncheckedRounds(), startupRoundCount)
}

func TestOnlyTheOwnerUnderTheSameRosterConfirmsAHandover(t *testing.T) {
	var roster protocol.Roster
	roster[0].Endpoints.Stores = []protocol.Store{{Name: "a"}, {Name: "b"}}
	ranked, rosterHash := roster.RankStores(0, 0, protocol.PublicKey{}), protocol.Hash{1}
	for rank, store := range ranked {
		l := &layout{roster: &roster, rosterHash: rosterHash, self: storeID{0, store.Name}}
		l.addSibling(peers.Peer{Name: ranked[1-rank].Name}, true, false, false)
		testutil.RequireEqual(t, "confirmation", l.confirmsHandover(rosterHash, item{}), rank == 0)
		testutil.RequireEqual(t, "confirmation under another roster", l.confirmsHandover(protocol.Hash{2}, item{}), false)
	}
}

func TestRestartTrustsNoProgressFromBeforeARemovalOrAChangeOfTheCommittee(t *testing.T) {
	for name, test := range map[string]struct{ removalHeight, changeRound, expectedCount uint64 }{
		"earlier changes":                    {20, 500, startupRoundCount + 10},
		"later removal":                      {21, 500, 1009},
		"later committee":                    {20, 1000, 1009},
		"incomplete change of the committee": {20, 999, 1009},
	} {
		q := newQueue(&progress{IntactBelow: 1000, Handover: handoverID{RemovalHeight: 20, ChangeRound: 500}})
		handover := handoverID{RemovalHeight: test.removalHeight, ChangeRound: test.changeRound}
		q.followLedger(&layout{isListed: true, handover: handover}, nil, 1, 1010)
		testutil.RequireEqual(t, "awaited rounds with "+name, q.countUncheckedRounds(), test.expectedCount)
	}
}

func TestOnlyARoundThatWasSavedAsIntactContradictsTheProgress(t *testing.T) {
	for round, expected := range map[uint64]uint64{7: 0, 8: 8} {
		q := newQueue(&progress{IntactBelow: 8})
		q.followLedger(&layout{isListed: true}, nil, 1, round+1)
		runJobs(&q, queueTestTime, 1, shortfall{modelFiles: 3})
		testutil.RequireEqual(t, fmt.Sprint("resumedBelow after damage in round ", round), q.resumedBelow, expected)
	}
}

func TestEachRetainedRoundIsCheckedOncePerLayoutNewestFirst(t *testing.T) {
	q := newQueue(&progress{})
	for _, step := range []struct {
		first, end uint64
		key        protocol.Hash
		expected   []uint64
	}{
		{999_997, 1_000_000, protocol.Hash{1}, []uint64{999_999, 999_998, 999_997}},
		{999_997, 1_000_002, protocol.Hash{1}, []uint64{1_000_001, 1_000_000}},
		{999_999, 1_000_002, protocol.Hash{2}, []uint64{1_000_001, 1_000_000, 999_999}},
	} {
		q.followLedger(&layout{isListed: true, key: step.key}, nil, step.first, step.end)
		testutil.RequireEqual(t, "checked rounds", runJobs(&q, queueTestTime, 9, shortfall{}), step.expected)
	}
}

func TestDamageInTheOpenRoundDoesNotBlockARetry(t *testing.T) {
	q := newStartedQueue(3)
	runJobs(q, queueTestTime, 2, shortfall{heldBlobs: 1})
	q.reportDamage(3)
	testutil.RequireEqual(t, "round of the running job", q.selectJob(queueTestTime).state.round, 3)
	testutil.RequireEqual(t, "early retries", len(runJobs(q, queueTestTime, 9, shortfall{})), 0)
	testutil.RequireEqual(t, "retries", runJobs(q, queueTestTime.Add(time.Second), 9, shortfall{}), []uint64{2, 1})
}

func TestComparisonUnderEarlierLostStoresReportsNoLostDepot(t *testing.T) {
	roster := protocol.Roster{1: {Endpoints: protocol.Endpoints{Stores: []protocol.Store{{Name: "store"}}}}}
	before := layout{isListed: true, roster: &roster, placement: protocol.Placement{Committee: 0b11}}
	after, q := before, newStartedQueue(2)
	after.lostStores = map[storeID]bool{{1, "store"}: true}
	runJobs(q, queueTestTime, 1, shortfall{})
	q.reportDamage(1)
	running := q.selectJob(queueTestTime)
	q.followLedger(&after, nil, 1, 2)
	q.recordComparison(&before, &roundContent{first: 1, round: 1}, &inventory{}, &plan{})
	q.finishJob(running, queueTestTime)
	testutil.RequireEqual(t, "lost depots", q.listReplacedDepots(), 0)
	q.followLedger(&after, nil, 1, 2)
	testutil.RequireEqual(t, "compared rounds", runJobs(q, queueTestTime, 9, shortfall{}), []uint64{1})
	testutil.RequireEqual(t, "lost depots after the comparison", q.listReplacedDepots(), 0b10)
}

func TestOnlyALaterJobCompletesAnInvalidatedRound(t *testing.T) {
	q := newStartedQueue(2)
	running := q.selectJob(queueTestTime)
	q.invalidateRound(1)
	q.recordPlan(1, &plan{}, nil)
	q.finishJob(running, queueTestTime)
	for _, expected := range []bool{false, true} {
		isComplete, _ := q.isCompleteThrough(1, protocol.Hash{})
		testutil.RequireEqual(t, "completion", isComplete, expected)
		runJobs(q, queueTestTime, 1, shortfall{})
	}
}

// The ledger of a snapshot may reach the change only after the store has compared its rounds.
func TestStartAwaitsAllRoundsAgainAfterAChangeOfTheCommittee(t *testing.T) {
	q := newQueue(&progress{IntactBelow: 9})
	q.followLedger(&layout{isListed: true}, nil, 1, 9)
	runJobs(&q, queueTestTime, 9, shortfall{})
	q.followLedger(&layout{isListed: true, key: protocol.Hash{1}, handover: handoverID{ChangeRound: 9}}, nil, 1, 10)
	testutil.RequireEqual(t, "awaited rounds", q.countUncheckedRounds(), 9)
}

// An added store only takes blobs from the others, whereas a removal assigns them further ones.
func TestRunningStoreAwaitsItsOldRoundsOnlyIfItOwnsFurtherBlobs(t *testing.T) {
	buildLayout := func(names string) *layout {
		l := &layout{roster: &protocol.Roster{}, self: storeID{0, "a"}}
		for _, name := range names {
			l.roster[0].Endpoints.Stores = append(l.roster[0].Endpoints.Stores, protocol.Store{Name: string(name)})
		}
		l.applyOutages(nil)
		return l
	}
	for _, test := range []struct {
		before, after string
		expectedCount uint64
	}{{"ab", "ba", 0}, {"ab", "abc", 0}, {"ab", "a", 9}, {"ab", "acd", 9}, {"b", "ab", 9}} {
		q := newQueue(&progress{})
		q.followLedger(buildLayout(test.before), nil, 1, 10)
		runJobs(&q, queueTestTime, 9, shortfall{})
		q.isStarting = false
		q.followLedger(buildLayout(test.after), nil, 1, 10)
		change := test.before + " to " + test.after
		testutil.RequireEqual(t, "awaited rounds from "+change, q.countUncheckedRounds(), test.expectedCount)
		testutil.RequireEqual(t, "compared rounds from "+change, len(runJobs(&q, queueTestTime, 99, shortfall{})), 9)
	}
}
