package scenario

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func requireNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if !(math.Abs(actual-expected) < 1e-6) {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

// newPhaseMerger returns a round of 10 s in which nine units hold a receipt after 4 s. The tenth, which prefers
// the faulty depot 2, waits 4 s longer for its upload. Only store 0 has samples: it is bound by its cores in the
// first second, by its link in the second and by its disk in the third, and then idle.
func newPhaseMerger() (*merger, *roundRecord) {
	merger, record := newMerger(newScenario()), &roundRecord{RoundEvent: &RoundEvent{}}
	record.Opening.Round.OpenTime, record.Summary.Time, record.Summary.CommittedCount = 1_000_000, 1_010_000, 10
	openTime, _ := record.getPeriod()
	getTime := func(seconds Seconds) time.Time { return openTime.Add(seconds.ToDuration()) }
	for index := range 10 {
		delay, preferredDepot := Seconds(4*(index/9)), 2*(index/9)
		record.units = append(record.units, newUnitRecord(&fleet.Event{
			SeenTime: getTime(1), ArrivalTime: getTime(1), ReceiveTime: getTime(1.5), ModelTime: getTime(2),
			SubmitTime: getTime(2), LastByteTime: getTime(3 + delay), EndTime: getTime(4 + delay), FailoverCount: index / 9,
		}, true, "load", preferredDepot))
	}
	for index, counters := range []Counters{{CPUSeconds: 1}, {CPUSeconds: 0.2, SentBytes: 8e5}, {SyncSeconds: 0.6}, {}} {
		sample := SampleEvent{Host: "depot", CoreCount: 2, Time: getTime(Seconds(index + 1)), Duration: time.Second}
		node, machine := sample, sample
		node.Node, node.Counters = "depot-0/store-0", counters
		machine.CPUSeconds, machine.StolenSeconds = counters.CPUSeconds, counters.CPUSeconds/2
		merger.addSample(&node)
		merger.addSample(&machine)
	}
	for _, store := range merger.listHonestStores(0) {
		merger.linkRates[store.String()] = 1e6
	}
	merger.report.Faults = []*FaultEvent{
		{Action: ActionByzantine, Depots: newDepotSet([]int{2, 3}), StartTime: getTime(-1)},
		{Action: ActionKill, Depots: newDepotSet([]int{4}), StartTime: getTime(-2), EndTime: getTime(-1)},
	}
	record.requiredDownloadBytes, record.openingDownloadBytes, record.unitSentBytes = 15e6, 5e6, 2e5
	return merger, record
}

func TestPhasesDivideTheTimeOfUnitsAndDepots(t *testing.T) {
	merger, record := newPhaseMerger()
	phases := merger.buildPhases(record)
	testutil.RequireEqual(t, "receipts", phases.Receipt, Completion{P50: 4, P90: 4, Last: 8})
	testutil.RequireEqual(t, "upload", phases.Upload, Latency{P50: 1, P99: 5})
	requireNear(t, "share of the notice", phases.UnitShares["waiting_for_notice"], 10.0/40)
	requireNear(t, "share of receiving", phases.UnitShares["receiving"], 5.0/40)
	requireNear(t, "share of the upload", phases.UnitShares["waiting_for_upload"], 11.0/40)
	requireNear(t, "share of the receipt", phases.UnitShares["waiting_for_receipt"], 9.0/40)

	requireNear(t, "computing", phases.Depots.ComputingShare, 0.75/4)
	requireNear(t, "sending", phases.Depots.SendingShare, 0.8/4)
	requireNear(t, "disk", phases.Depots.DiskShare, 0.6/4)
	requireNear(t, "idle during receipts", phases.Depots.WaitingShares["waiting_for_receipt"], 0.9/4)
	requireNear(t, "stolen", phases.Depots.StolenShare.Max, 0.6/8)

	requireNear(t, "upload wait of the first", phases.First.StageSeconds["waiting_for_upload"], 1)
	requireNear(t, "upload wait of the last", phases.Last.StageSeconds["waiting_for_upload"], 5)
	requireNear(t, "faulty preference of the first", phases.First.FaultyPreferenceShare, 0)
	requireNear(t, "faulty preference of the slowest", phases.Slowest.FaultyPreferenceShare, 1)

	var text bytes.Buffer
	writePhaseTable(&text, []*RoundReport{{Phases: phases}})
	if expected := "hold a receipt\t4.00 / 4.00 / 8.00\n"; !strings.Contains(text.String(), expected) {
		t.Errorf("table lacks %q:\n%s", expected, &text)
	}
}

func TestLimitCountsOnlyHonestLinks(t *testing.T) {
	merger, record := newPhaseMerger()
	schema := merger.scenario.buildSchema()
	modelSize, _, _ := aggregate.GetFileSizes(schema)
	limit := merger.buildPhases(record).Limit
	testutil.RequireEqual(t, "links", limit.LinkCount, testcommittee.DepotCount-2)
	expected := (5e6+4*10*float64(schema.GetBlobSize()))/5e6 + float64(modelSize)/1e6 + 0.4
	requireNear(t, "limit", float64(limit.Seconds), expected)
	requireNear(t, "limit without prefetch", float64(limit.NoPrefetchSeconds), expected+2)
}

func TestPeriodUsageCountsOverlapInProportion(t *testing.T) {
	merger, record := newPhaseMerger()
	record.Opening.Round.OpenTime += 500
	merger.addPeriodUsage(record)
	requireNear(t, "CPU seconds", record.report.DepotCPUSeconds, 0.7)
	testutil.RequireEqual(t, "bytes", record.report.BytesPerPeriod, 1e6)
}

func TestSustainedRateReplacesALowerProbe(t *testing.T) {
	merger, record := newPhaseMerger()
	openTime, _ := record.getPeriod()
	store := merger.listHonestStores(0)[0]
	merger.linkRates[store.String()] = 1e4
	requireNear(t, "rate of a short round", merger.getLinkRate(store, openTime, openTime.Add(4*time.Second)), 1e4)
	requireNear(t, "rate of a long round", merger.getLinkRate(store, openTime, openTime.Add(10*time.Second)), 8e4)
	requireNear(t, "rate of an idle store", merger.getLinkRate(store, openTime, openTime.Add(100*time.Second)), 1e4)
}
