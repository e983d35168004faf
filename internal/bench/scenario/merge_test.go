package scenario

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// recordedRun holds the events of a round in which every sampled unit got a receipt.
type recordedRun struct {
	network *protocol.Network
	round   *RoundEvent
	audit   *AuditEvent
	units   []*fleet.Event
}

// newRecordedRun returns a run whose last receipt arrives 4 s after the round opens and 1 s
// after its last byte, and whose model arrives 0.5 s after the deadline.
func newRecordedRun() *recordedRun {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 4}))
	opening := ledger.AppendNext().Snapshot.State
	entries := ledger.CertifyUpdates(len(ledger.ListSampledKeys()))
	height := ledger.AppendNext(entries...).Block.Header.Height
	run := &recordedRun{network: ledger.Network, audit: &AuditEvent{Round: opening.Round.Number}}
	for index, entry := range entries {
		envelope := entry.Update.Envelope.Envelope
		endTime := opening.Round.OpenTime.ToTime().Add(4 * time.Second / time.Duration(index+1))
		run.units = append(run.units, &fleet.Event{
			UnitIndex: index, Unit: envelope.Unit, Round: envelope.Round, Blob: envelope.Blob, Outcome: fleet.OutcomeSaved,
			Receipt: ledger.GetReceipt(height, index, height+1), LastByteTime: endTime.Add(-time.Second), EndTime: endTime,
		})
	}
	run.round = &RoundEvent{Ordinal: 1, FinishedRound: devnet.FinishedRound{
		Summary:   protocol.Summary{Round: opening.Round.Number, Outcome: protocol.OutcomeAggregated},
		Opening:   opening,
		Manifest:  ledger.AppendCutoff().Manifest,
		ModelTime: opening.Round.Deadline.Add(500).ToTime(),
	}}
	return run
}

func (r *recordedRun) buildReport(t *testing.T) *Report {
	t.Helper()
	directory := t.TempDir()
	writeEvents := func(processName string, events ...Event) {
		log, err := openEventLog(directory, processName)
		if err != nil {
			t.Fatal(err)
		}
		for _, event := range events {
			log.record(event)
		}
		if err := log.close(); err != nil {
			t.Fatal(err)
		}
	}
	writeEvents(observerName, Event{Network: r.network}, Event{Round: r.round}, Event{Audit: r.audit})
	for index, event := range r.units {
		writeEvents(fmt.Sprintf("load-%d", index%2), Event{Unit: event})
	}
	scenario := newScenario()
	scenario.Rounds.Count = 1
	report, err := mergeEventFiles(scenario, directory)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestReportMeasuresRoundTime(t *testing.T) {
	report := newRecordedRun().buildReport(t)
	var text bytes.Buffer
	if err := report.WriteText(&text); err != nil || !strings.Contains(text.String(), "worst round 4.50 s, 100.00% saved, 1 rounds audited, 0 violations") {
		t.Errorf("WriteText returned %v and\n%s", err, &text)
	}
	actual := []Seconds{report.TransferSecondsMax, report.PublicationSecondsMax, report.ReceiptSecondsP99}
	if expected := []Seconds{4, 0.5, 1}; !slices.Equal(actual, expected) {
		t.Errorf("transfer, publication and receipt seconds are %v, expected %v", actual, expected)
	}
}

func TestReportDetectsViolations(t *testing.T) {
	for expected, change := range map[string]func(*recordedRun){
		"not in the manifest":        func(r *recordedRun) { r.round.Manifest.Updates = r.round.Manifest.Updates[1:] },
		"receipt is for another":     func(r *recordedRun) { r.units[0].Receipt = r.units[1].Receipt },
		"0 depots signed":            func(r *recordedRun) { r.units[0].Receipt.Checkpoint.Signatures = protocol.MultiSignature{} },
		"told that it missed":        func(r *recordedRun) { r.units[0].Outcome = fleet.OutcomeClosed },
		"valid update was refused":   func(r *recordedRun) { r.units[0].Outcome = fleet.OutcomeRefused },
		"out-of-bound update was":    func(r *recordedRun) { r.units[0].IsOutOfBound = true },
		"honest update was excluded": func(r *recordedRun) { r.round.Manifest.Exclusions = []protocol.Exclusion{{Unit: r.units[0].Unit}} },
		"saved_fraction":             func(r *recordedRun) { r.units = r.units[1:] },
		"0 rounds passed the audit":  func(r *recordedRun) { r.audit = nil },
		"is void":                    func(r *recordedRun) { r.round.Summary.Outcome = protocol.OutcomeVoid },
	} {
		run := newRecordedRun()
		change(run)
		if violations := run.buildReport(t).Violations; len(violations) == 0 || !strings.Contains(violations[0], expected) {
			t.Errorf("violations are %q, expected one with %q", violations, expected)
		}
	}
}

func FuzzReadEvents(f *testing.F) {
	f.Add([]byte(`{"version":1}{"network":{}}{"round":{"Ordinal":1,"Manifest":{}}}{"unit":{"outcome":"saved"}}{"usage":{"name":"a"}}`))
	f.Add([]byte(`{"version":2}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		merger := newMerger(newScenario())
		if readEvents(bytes.NewReader(data), merger.addEvent) != nil {
			return
		}
		if report := merger.finishReport(); report.AuditedRoundCount == 0 && report.ViolationCount == 0 {
			t.Error("a run without an audited round has no violation")
		}
	})
}
