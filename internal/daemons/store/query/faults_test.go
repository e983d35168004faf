package query

import (
	"math"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

type reportMap map[protocol.PublicKey]*protocol.UnitReport

func (m reportMap) FindReport(unit protocol.PublicKey) *protocol.UnitReport { return m[unit] }

func TestSilentAndFailingUnitsHaveTheirCause(t *testing.T) {
	source := newOpenRound()
	units := source.Network.Genesis.Units
	source.AppendRound(testUnitCount - 1)
	for range DefaultMinMissedCount - 1 {
		source.AppendRound(26)
	}
	source.AppendCutoff() // A round without any update counts against no unit.
	testutil.RequireEqual(t, "counts below the threshold", testutil.RequireValue(openLedger(t, source).ListFaultyUnits(DefaultMinMissedCount, 0)).Counts, map[string]int{"silent": 1})

	source.AppendNext(source.CertifyUpdate(source.UnitKeys[27], protocol.Hash{1}, []uint64{math.MaxUint64}, testchain.FirstQuorum))
	source.AppendRound(26)
	source.Append(source.Chain.GetSnapshot().State.Round.Deadline.Add(35_000))
	ledger := openLedger(t, source)
	ledger.reports = reportMap{
		units[0].Key:  {Round: 3, LastFailure: protocol.UnitFailure{Round: 3, Cause: protocol.CauseLink}}, // It has recovered.
		units[26].Key: {Round: 7, LastFailure: protocol.UnitFailure{Round: 7, Cause: protocol.CauseData}, Software: protocol.Software{Release: "=1+1"}},
	}
	var output strings.Builder
	testutil.RequireNoError(t, ledger.WriteFaultyUnits(t.Context(), protocol.DefaultTask, &output, DefaultMinMissedCount))
	testutil.RequireEqual(t, "rows", strings.Split(output.String(), "\n")[1:], []string{
		units[26].Key.String() + ",stop-26,failing,data,5,'=1+1,1,2027-01-15T08:00:10Z,7",
		units[27].Key.String() + ",stop-27,failing,l2_bound,0,,7,2027-01-15T08:01:10Z,",
		units[28].Key.String() + ",stop-28,silent,,5,,1,2027-01-15T08:00:10Z,",
		units[29].Key.String() + ",stop-29,silent,,6,,,,",
		"",
	})

	details := testutil.RequireValue(ledger.ListUnitRounds(units[27].Key, newestPosition))
	testutil.RequireEqual(t, "rounds without any update", details.Health.OutageCount, uint64(1))
	testutil.RequireEqual(t, "number of rounds", len(details.Rounds.Items), 9)
	for _, item := range details.Rounds.Items {
		round := item.Summary.Round
		testutil.RequireEqual(t, "sampling, update and exclusion in round "+formatNumber(round),
			[3]bool{item.IsSampled, item.Update != nil, item.Exclusion != nil}, [3]bool{round <= 8, round == 1 || round == 7, round == 7})
	}
}

func TestFailingUnitThatStopsReportingBecomesSilent(t *testing.T) {
	source := newOpenRound()
	for range DefaultMinMissedCount {
		source.AppendRound(testUnitCount - 1)
	}
	key := source.Network.Genesis.Units[testUnitCount-1].Key
	for _, expected := range []UnitCondition{ConditionFailing, ConditionSilent} {
		ledger := openLedger(t, source)
		ledger.reports = reportMap{key: {Round: 2, LastFailure: protocol.UnitFailure{Round: 1, Cause: protocol.CauseData}}}
		testutil.RequireEqual(t, "condition", testutil.RequireValue(ledger.describeUnitHealth(key)).Condition, expected)
		snapshot := source.Chain.GetSnapshot()
		source.Append(snapshot.State.Round.Deadline.Add((protocol.UnitReportInterval + reportDelayRounds) * snapshot.Config.Parameters.RoundPeriod))
	}
}

func TestFailureExplainsTheMissedRoundsBetweenTwoUpdates(t *testing.T) {
	source := newOpenRound()
	const firstUpdateRound, failureRound, secondUpdateRound = 2, 4, 6
	for round := 1; round <= secondUpdateRound+1; round++ {
		if round == firstUpdateRound || round == secondUpdateRound {
			source.AppendRound(testUnitCount)
		} else {
			source.AppendRound(testUnitCount - 1)
		}
	}
	ledger, key := openLedger(t, source), source.Network.Genesis.Units[testUnitCount-1].Key
	failure := protocol.UnitFailure{Round: failureRound, Cause: protocol.CauseData}
	ledger.reports = reportMap{key: {Round: failureRound, LastFailure: failure}}
	for _, item := range testutil.RequireValue(ledger.ListUnitRounds(key, newestPosition)).Rounds.Items {
		round := item.Summary.Round
		testutil.RequireEqual(t, "a failure is shown in round "+formatNumber(round), item.Failure != nil, round > firstUpdateRound && round < secondUpdateRound)
	}
	testutil.RequireEqual(t, "failure", *testutil.RequireValue(ledger.DescribeRound(failureRound+1, FilterMissing, 0)).Manifest.Units.Items[0].Failure, failure)
}

func TestCellsStayText(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", "Östra": "Östra", "=1": "'=1", "\t@a": "'\t@a", "007": "'007", "＝1": "'＝1", "a; b": "a; b", `a;=1; "-2`: `a;'=1;' "-2`,
	} {
		testutil.RequireEqual(t, "cell of "+text, protectCell(text), expected)
	}
}

func TestOutageOfTheDepotsIsNoFaultOfAUnit(t *testing.T) {
	config := testchain.NewConfig(testUnitCount)
	config.Parameters.MinUpdates = 10
	source := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: testUnitCount, Config: config}))
	source.AppendNext()
	source.AppendRound(testUnitCount)
	reports := reportMap{source.Network.Genesis.Units[testUnitCount-1].Key: {Round: 2, LastFailure: protocol.UnitFailure{Round: 2, Cause: protocol.CauseLink}}}
	requireCounts := func(minMissedCount uint64, expected map[string]int) {
		t.Helper()
		ledger := openLedger(t, source)
		ledger.reports = reports
		testutil.RequireEqual(t, "counts", testutil.RequireValue(ledger.ListFaultyUnits(minMissedCount, 0)).Counts, expected)
	}
	// The outage begins after three updates, and ends before the last three of a later round.
	for _, updateCount := range []int{3, 0, 3} {
		source.AppendNext(source.CertifyUpdates(updateCount)...)
		requireCounts(1, map[string]int{})
		source.AppendCutoff()
		requireCounts(1, map[string]int{})
	}
	// Units that stay away from working depots are listed, also if the rounds are void without them.
	for range 2 {
		source.AppendNext(source.CertifyUpdates(3)...)
		source.AppendCutoff()
	}
	requireCounts(2, map[string]int{"link": 1, "silent": testUnitCount - 4})
}

func TestOutageMayBeginAndEndInAggregatedRounds(t *testing.T) {
	source := newOpenRound()
	source.AppendRound(testUnitCount)
	source.AppendRound(20)
	source.AppendCutoff()
	source.AppendRound(20)
	testutil.RequireEqual(t, "counts", testutil.RequireValue(openLedger(t, source).ListFaultyUnits(1, 0)).Counts, map[string]int{})
	source.AppendCutoff()
	source.AppendRound(20)
	testutil.RequireEqual(t, "counts after a third miss", testutil.RequireValue(openLedger(t, source).ListFaultyUnits(1, 0)).Counts, map[string]int{"silent": testUnitCount - 20})
}

func TestUnitThatLacksASensorKeyFailsUntilItsNextUpdate(t *testing.T) {
	source := newOpenRound()
	source.AppendRound(testUnitCount)
	key := source.Network.Genesis.Units[0].Key
	report := &protocol.UnitReport{Round: 1, UnitReportExtension: protocol.UnitReportExtension{MissingSensorKey: "interval"}}
	for _, expected := range []string{"failing data interval", ""} {
		ledger, actual := openLedger(t, source), ""
		ledger.reports = reportMap{key: report}
		for _, unit := range testutil.RequireValue(ledger.ListFaultyUnits(DefaultMinMissedCount, 0)).Units.Items {
			actual += strings.Join([]string{string(unit.Condition), unit.Cause, unit.MissingSensorKey}, " ")
		}
		testutil.RequireEqual(t, "faulty units", actual, expected)
		source.AppendRound(testUnitCount)
	}
}
