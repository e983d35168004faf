package diagnosis

import (
	"encoding/json"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// healthFixture is a network with a round period of 10 s. A nil status is an unreachable store.
type healthFixture struct {
	Observation
	// LastSummary is that of the default task.
	LastSummary *protocol.Summary
	statuses    [testcommittee.DepotCount]*httpapi.Status
}

var openedSnapshot = testchain.NewLedger(testchain.NewFixture(testchain.Options{})).AppendNext().Snapshot

func newHealthFixture(blockAge protocol.Milliseconds) *healthFixture {
	f := &healthFixture{Observation: Observation{
		Header: new(openedSnapshot.Header), State: new(openedSnapshot.State), Parameters: &openedSnapshot.Config.Parameters,
		Roster: openedSnapshot.Roster, LocalTime: testchain.StartTime.Add(blockAge),
	}}
	for index := range f.statuses {
		f.statuses[index] = &httpapi.Status{Time: f.LocalTime, BlockTime: f.Header.Time, IsValidatorReachable: true}
	}
	return f
}

func (f *healthFixture) editStatuses(firstDepotIndex int, edit func(*httpapi.Status)) {
	for _, status := range f.statuses[firstDepotIndex:] {
		edit(status)
	}
}

func (f *healthFixture) saturateDisks(firstDepotIndex int, savedCount uint32) {
	f.LastSummary = &protocol.Summary{Round: 7, SampledCount: 100, CommittedCount: savedCount}
	f.editStatuses(firstDepotIndex, func(s *httpapi.Status) { s.SaturatedResources = []httpapi.Resource{"\x1b[2J", httpapi.ResourceDisk} })
}

func (f *healthFixture) assessNetwork() NetworkHealth {
	for depotIndex, status := range f.statuses {
		report := StoreReport{DepotIndex: depotIndex, Health: HealthUnreachable}
		if status != nil {
			report.Health, report.Status = AssessStatus(testutil.RequireValue(json.Marshal(status)), protocol.Hash{}, f.Header.Time)
		}
		f.Reports = append(f.Reports, report)
	}
	f.Tasks = append(f.Tasks, TaskObservation{
		IsActive: true, Round: &f.State.Round, MinUpdates: f.Parameters.MinUpdates, LastSummary: f.LastSummary,
	})
	return AssessNetwork(&f.Observation)
}

// addTask adds an active task with a sample of 10 in the open round 1.
func (f *healthFixture) addTask(last *protocol.Summary) *protocol.Round {
	round := &protocol.Round{Number: 1, Phase: protocol.PhaseOpen, SampledCount: 10}
	f.State.Tasks.Directory = protocol.Hash{1}
	f.Tasks = append(f.Tasks, TaskObservation{Name: "b", IsActive: true, Round: round, MinUpdates: 4, LastSummary: last})
	return round
}

var overdueRound = protocol.Round{Phase: protocol.PhaseAggregating}

var voidSummary = &protocol.Summary{Round: 7, Reason: protocol.ReasonTooFewUpdates}

func TestVerdictNamesStateAndCause(t *testing.T) {
	testutil.RequireEqual(t, "idle block interval", idleBlockInterval.ToDuration(), engine.IdleBlockInterval)
	for _, test := range []struct {
		blockAge protocol.Milliseconds
		cause    HealthCause
		summary  string
		edit     func(*healthFixture)
	}{
		{11_000, CauseNone, "Healthy: the ledger is current, and all 7", func(*healthFixture) {}},
		{0, CauseNone, "Healthy", func(f *healthFixture) { f.LocalTime = 0 }},
		{0, CauseNone, "Healthy", func(f *healthFixture) { f.LastSummary, f.Header.UpdateCount = voidSummary, 2 }},
		{-60_000, CauseNone, "Healthy", func(f *healthFixture) { f.State.TimeOffset = 60_000 }},
		{6001, CauseTooFewValidators, "Stalled: 4 of 7 validators are up, and 5 are needed", func(f *healthFixture) { clear(f.statuses[4:]) }},
		{0, CauseTooFewStores, "Stalled: the stores of 4 of 7 depots take uploads, and 5 are needed", func(f *healthFixture) { clear(f.statuses[4:]) }},
		{0, CauseTooFewStores, "Stalled: the stores of 3 of 7", func(f *healthFixture) { f.editStatuses(3, func(s *httpapi.Status) { s.IsDiskFull = true }) }},
		{20_000, CauseNoBlocks, "Stalled: no block for 20s, although 7 depots", func(*healthFixture) {}},
		{20_000, CauseTooFewStores, "Stalled: the stores of 0 of 7", func(f *healthFixture) {
			f.editStatuses(0, func(s *httpapi.Status) { s.IsDiskFull, s.Unstored = true, &httpapi.UnstoredLedger{} })
		}},
		{20_000, CauseNoBlocks, "Stalled: no block for 20s", func(f *healthFixture) { f.editStatuses(0, func(s *httpapi.Status) { s.IsDiskFull = true }) }},
		{20_000, CauseObserverBehind, "Unknown", func(f *healthFixture) { // Each depot lists a store with an old ledger first.
			for depotIndex, status := range f.statuses {
				f.Reports = append(f.Reports, StoreReport{DepotIndex: depotIndex, Health: HealthDiskFull, Status: new(*status)})
				status.BlockTime = status.Time
			}
		}},
		{3_600_000, CauseNone, "Healthy", func(f *healthFixture) { f.editStatuses(2, func(s *httpapi.Status) { s.IgnoredClockStep = 3_599_000 }) }},
		{3_600_000, CauseNoBlocks, "Stalled", func(f *healthFixture) { f.editStatuses(5, func(s *httpapi.Status) { s.IgnoredClockStep = 3_599_000 }) }},
		{9001, CauseNoBlocks, "Stalled: no block for 9s", func(f *healthFixture) { f.IdleDuration = 9001 }},
		{20_000, CauseDepotsUnreachable, "Unknown: no recent block is known, and 1 of 7", func(f *healthFixture) { clear(f.statuses[1:]) }},
		{20_000, CauseObserverBehind, "Unknown", func(f *healthFixture) { f.editStatuses(4, func(s *httpapi.Status) { s.BlockTime = s.Time }) }},
		{-300_000_000, CauseFutureBlockTime, "Stalled: the last block is 3 days ahead", func(f *healthFixture) { f.ParentTime = f.Header.Time - 1 }},
		{-60_000, CauseFutureBlockTime, "Degraded: the last block is 1m0s ahead", func(*healthFixture) {}},
		{-60_000, CauseTooFewUpdates, "Stalled: round 7 was void with 0 saved updates, and 2 are needed", func(f *healthFixture) { f.LastSummary = voidSummary }},
		{0, CauseModelOverdue, "Stalled: round 1 has no model 11s after", func(f *healthFixture) {
			f.State.Round.Phase, f.State.Round.Deadline = protocol.PhaseAggregating, f.Header.Time-11_000
		}},
		{0, CauseModelOverdue, "Degraded: round 0 of task b has no model", func(f *healthFixture) { *f.addTask(nil) = overdueRound }},
		{0, CauseDepotFaults, "Degraded: 6 of 7 depots are healthy (depot-6: unreachable); no store has some saved updates or model files, " +
			"according to depot-2; round 0 of task b has no model", func(f *healthFixture) {
			*f.addTask(nil), f.statuses[2].LostBlobCount, f.statuses[6] = overdueRound, 1, nil
		}},
		{0, CauseModelOverdue, "Stalled: round 1 has no model 11s after its deadline; no store has some saved updates", func(f *healthFixture) {
			f.State.Round.Phase, f.State.Round.Deadline, f.statuses[2].LostBlobCount = protocol.PhaseAggregating, f.Header.Time-11_000, 1
		}},
		{0, CauseTooFewUpdates, "Degraded: round 7 of task b was void with 0 saved updates, and 4 are needed", func(f *healthFixture) {
			f.addTask(voidSummary)
			f.Header.UpdateCount = f.State.Round.SampledCount + 3
		}},
		{0, CauseNone, "Healthy", func(f *healthFixture) {
			f.addTask(voidSummary)
			f.Header.UpdateCount = f.State.Round.SampledCount + 4
		}},
		{0, CauseTooFewUpdates, "Stalled: round 7 of task b was void with 0 saved updates, and 4 are needed; round 7 of task default", func(f *healthFixture) {
			f.addTask(voidSummary)
			f.LastSummary, f.Header.UpdateCount = voidSummary, 4
		}},
		{0, CauseTooFewUpdates, "Degraded: round 7 of task b", func(f *healthFixture) { // One of the two has enough.
			f.addTask(voidSummary)
			f.LastSummary, f.Header.UpdateCount = voidSummary, 5
		}},
		{0, CauseTooFewUpdates, "Stalled: round 7 of task default", func(f *healthFixture) { // Task b trained earlier.
			f.addTask(&protocol.Summary{Round: 6}).Phase, f.LastSummary = protocol.PhaseIdle, voidSummary
		}},
		{0, CauseTooFewUpdates, "Stalled: round 7 of task default", func(f *healthFixture) { // Task b was never due.
			f.addTask(nil).Phase, f.LastSummary = protocol.PhaseIdle, voidSummary
		}},
		{0, CauseTooFewUpdates, "Degraded: round 7 of task default", func(f *healthFixture) {
			f.addTask(&protocol.Summary{Round: 7}).Phase, f.LastSummary = protocol.PhaseIdle, voidSummary
		}},
		{0, CauseNone, "Healthy", func(f *healthFixture) { // Operators have lowered min_updates.
			f.LastSummary = &protocol.Summary{Round: 7, Reason: protocol.ReasonTooFewUpdates, CommittedCount: 2}
		}},
		{0, CauseDistantDeadline, "Degraded: the deadline of round 1 is 30s away", func(f *healthFixture) { f.State.Round.Deadline += 20_000 }},
		{0, CauseNone, "Healthy", func(f *healthFixture) { f.saturateDisks(5, 60) }},
		{0, CauseNone, "Healthy", func(f *healthFixture) { f.saturateDisks(0, 100) }},
		{0, CauseOverload, "Degraded: round 7 saved 60 of 100 updates; saturated: disk at depot-4, depot-5, depot-6", func(f *healthFixture) { f.saturateDisks(4, 60) }},
		{0, CauseTooFewUpdates, "Stalled: round 7 was void with 1 saved updates, and 2 are needed; saturated: disk at", func(f *healthFixture) {
			f.saturateDisks(0, 1)
			f.LastSummary.Reason = protocol.ReasonTooFewUpdates
		}},
		{0, CauseDepotsUnreachable, "Unknown: the ledger is current, but the stores of only 1 of 7", func(f *healthFixture) {
			f.statuses[0].ActiveDepots = testcommittee.AllDepots
			clear(f.statuses[1:])
		}},
		{0, CauseTooFewUpdates, "Stalled: round 7 was void", func(f *healthFixture) {
			f.statuses[0].ActiveDepots, f.LastSummary = testcommittee.AllDepots, voidSummary
			clear(f.statuses[1:])
		}},
		{0, CauseDepotsUnreachable, "Unknown: the ledger is current, but the stores of only 1 of 7", func(f *healthFixture) {
			f.statuses[0].ActiveDepots = 0b111
			clear(f.statuses[1:])
		}},
		{0, CauseDepotsUnreachable, "Unknown: the ledger is current, but the stores of only 2 of 7", func(f *healthFixture) {
			f.statuses[0].ActiveDepots, f.statuses[1].ActiveDepots = 0b1, testcommittee.AllDepots
			clear(f.statuses[2:])
		}},
		{0, CauseTooFewStores, "Stalled: the stores of 2 of 7", func(f *healthFixture) {
			f.statuses[0].ActiveDepots, f.statuses[1].ActiveDepots = 0b1111, testcommittee.AllDepots
			clear(f.statuses[2:])
		}},
		{0, CauseDepotFaults, "Degraded: 4 of 7", func(f *healthFixture) {
			f.editStatuses(1, func(s *httpapi.Status) { s.LiveDepots = testcommittee.AllDepots })
			clear(f.statuses[4:])
		}},
		{0, CauseTooFewStores, "Stalled: the stores of 4 of 7", func(f *healthFixture) {
			f.editStatuses(2, func(s *httpapi.Status) { s.LiveDepots = testcommittee.AllDepots })
			clear(f.statuses[4:])
		}},
		{0, CauseDepotFaults, "Degraded: 6 of 7 depots are healthy (depot-3: validator not ready)", func(f *healthFixture) { f.statuses[3].ValidatorFault = "mode starting" }},
		{0, CauseContentLost, "Degraded: no store has some saved updates or model files, according to depot-2", func(f *healthFixture) { f.statuses[2].LostModelFileCount = 1 }},
		{0, CauseDamagedDatabase, "Degraded: a ledger database is damaged at depot-2", func(f *healthFixture) { f.statuses[2].DamagedDatabaseCount = 1 }},
		{0, CauseDepotFaults, "Degraded: 5 of 7 depots are healthy (depot-1: validator unreachable; depot-6: unreachable)", func(f *healthFixture) {
			f.statuses[1].IsValidatorReachable, f.statuses[1].IsCatchingUp, f.statuses[6] = false, true, nil
		}},
	} {
		fixture := newHealthFixture(test.blockAge)
		test.edit(fixture)
		if actual := fixture.assessNetwork(); actual.Cause != test.cause || !strings.HasPrefix(actual.Summary, test.summary) || (actual.Remedy == "") != (test.cause == CauseNone) {
			t.Errorf("verdict is %+v, expected cause %s and summary %q", actual, test.cause, test.summary)
		}
	}
}

func TestTwoHostileDepotsNeitherHideNorFakeAStall(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		hasOldBlock, hasVoidRound := rapid.Bool().Draw(t, "old block"), rapid.Bool().Draw(t, "void round")
		blockAge := protocol.Milliseconds(rapid.Int64Range(0, 11_000).Draw(t, "block age"))
		if hasOldBlock {
			blockAge += 11_001
		}
		fixture := newHealthFixture(blockAge)
		if hasVoidRound {
			fixture.LastSummary = voidSummary
		}
		times := rapid.SampledFrom([]protocol.Timestamp{-1 << 63, 0, fixture.Header.Time, fixture.LocalTime, 1<<63 - 1})
		for range testcommittee.MaxFaultyDepots {
			fixture.statuses[rapid.IntRange(0, testcommittee.DepotCount-1).Draw(t, "depot")] = rapid.SampledFrom([]*httpapi.Status{nil, {
				Time: times.Draw(t, "time"), BlockTime: times.Draw(t, "block time"), DepotIndex: rapid.Int().Draw(t, "claimed depot"),
				IsValidatorReachable: rapid.Bool().Draw(t, "validator"), IsDiskFull: rapid.Bool().Draw(t, "full disk"),
			}}).Draw(t, "status")
		}
		if actual := fixture.assessNetwork(); (actual.State == NetworkStalled) != (hasOldBlock || hasVoidRound) || actual.State == NetworkUnknown {
			t.Fatalf("verdict is %+v, expected a stall exactly with an old block or a void round", actual)
		}
	})
}

func TestStoreOfStalledLedgerIsNotCatchingUp(t *testing.T) {
	body := []byte(`{"time_ms": 30000, "block_time_ms": 1000, "catching_up": true, "validator_reachable": true}`)
	for blockTime, expected := range map[protocol.Timestamp]Health{1000: HealthOK, 1001: HealthCatchingUp} {
		actual, _ := AssessStatus(body, protocol.Hash{}, blockTime)
		testutil.RequireEqual(t, "health", actual, expected)
	}
}

func TestStalledLedgerDoesNotExcuseMissingContent(t *testing.T) {
	for _, field := range []string{"missing_blob_count", "missing_model_file_count", "unchecked_round_count"} {
		body := []byte(`{"time_ms": 30000, "block_time_ms": 1000, "catching_up": true, "validator_reachable": true, "` + field + `": 1}`)
		actual, _ := AssessStatus(body, protocol.Hash{}, 1000)
		testutil.RequireEqual(t, "health with "+field, actual, HealthCatchingUp)
	}
}

func TestTwoDepotsCannotRaiseTheUnstoredSequence(t *testing.T) {
	var reports []StoreReport
	for depotIndex, value := range []uint64{900, 900, 2, 1} {
		unstored := &httpapi.UnstoredLedger{Round: 10 * value, Sequence: value}
		report := StoreReport{DepotIndex: depotIndex, Status: &httpapi.Status{Unstored: unstored}}
		reports = append(reports, report, report) // A depot may have several stores.
	}
	testutil.RequireEqual(t, "result of four depots", CombineUnstoredLedgers(protocol.DefaultCommittee, reports), reports[4].Status.Unstored)
	testutil.RequireEqual(t, "result of two depots", CombineUnstoredLedgers(protocol.DefaultCommittee, reports[:4]), &httpapi.UnstoredLedger{})
}

func TestUnstoredEndpointsNeedThreeDepotsThatAgree(t *testing.T) {
	newDepot := func(sequence uint64, address string) *httpapi.UnstoredDepot {
		return &httpapi.UnstoredDepot{Sequence: sequence, Endpoints: protocol.Endpoints{ValidatorAddress: address}}
	}
	forged, committed := newDepot(2, "forged:1"), newDepot(2, "committed:1")
	var reports []StoreReport
	for depotIndex, claim := range []*httpapi.UnstoredDepot{forged, forged, committed, committed, committed} {
		testutil.RequireEqual(t, "result without an agreement", CombineUnstoredLedgers(protocol.DefaultCommittee, reports).Depots[6], nil)
		report := StoreReport{DepotIndex: depotIndex, Status: &httpapi.Status{Unstored: &httpapi.UnstoredLedger{Depots: protocol.SlotArray[*httpapi.UnstoredDepot]{6: claim}}}}
		reports = append(reports, report, report)
	}
	testutil.RequireEqual(t, "result", CombineUnstoredLedgers(protocol.DefaultCommittee, reports).Depots[6], committed)
}

func TestNoValidatorIsBlamedForLackingAQuorumInAStall(t *testing.T) {
	for blockAge, expected := range map[protocol.Milliseconds]Health{1000: HealthValidatorNotReady, 20_000: HealthOK} {
		status := newHealthFixture(blockAge).statuses[0]
		status.ValidatorFault = "it hears 2 voting peers"
		actual, _ := AssessStatus(testutil.RequireValue(json.Marshal(status)), protocol.Hash{}, status.BlockTime)
		testutil.RequireEqual(t, "health", actual, expected)
	}
}
