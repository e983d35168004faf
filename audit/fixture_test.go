package audit

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

// newHistory returns roundCount honest rounds.
func newHistory(roundCount int) *testhistory.History {
	history := testhistory.New(testchain.Options{})
	history.AppendRounds(roundCount)
	return history
}

// exceedBound makes the first update of a round violate the L2 bound.
func exceedBound(position int, _ protocol.PublicKey, blob []byte) {
	if position == 0 {
		blob[1] = 0xff
	}
}

// repeatContent gives the second update of a round the same blob in every round.
func repeatContent(position int, _ protocol.PublicKey, blob []byte) {
	if position == 1 {
		clear(blob)
		blob[0], blob[2] = 1, 1
	}
}

// newEventfulHistory returns a history with every outcome, both exclusion rules, and changes of
// units, validators, model and schema. Its last round is 12.
func newEventfulHistory() *testhistory.History {
	history := testhistory.New(testchain.Options{})
	history.AppendRound(testhistory.Round{EditBlob: repeatContent})
	second := history.AppendRound(testhistory.Round{EditBlob: exceedBound, UpdatesPerBlock: 1})
	history.AppendRound(testhistory.Round{UpdateCount: 1})
	history.AppendRound(testhistory.Round{PublicationDelay: 15_000}) // Skips rounds 5 and 6.
	history.AppendNext(history.SignDepotReplacement(1, "replacement"))
	history.AppendRound(testhistory.Round{IsAbandoned: true})
	history.AppendRound(testhistory.Round{EditBlob: repeatContent, Proposals: []protocol.Action{
		{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{history.UnitKeys[0].GetPublicKey()}}},
		{RollBackModel: &protocol.RollBack{Round: 2, Model: second.Model, Schema: protocol.HashValue(&history.Network.Genesis.Config.Schema)}},
	}})
	config := testchain.NewConfig(6)
	config.Schema.Tensors[0].Shape = []uint32{40, 70}
	history.AppendRound(testhistory.Round{Proposals: []protocol.Action{
		{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: history.AddZeroModel(&config.Schema)}},
	}})
	history.AppendRounds(3)
	for range blocksPerRange + 1 {
		history.AppendNext()
	}
	return history
}

func openClient(t testing.TB, history *testhistory.History, options client.Options) *client.Client {
	t.Helper()
	options.RetryDuration = time.Millisecond
	lightClient, err := client.Open(history.Network, options)
	if err != nil {
		t.Fatal(err)
	}
	return lightClient
}

// addTestClock gives options a local clock that is later than every history, unless it has one.
func addTestClock(options Options) Options {
	if options.getLocalTime == nil {
		options.getLocalTime = func() time.Time { return testchain.StartTime.ToTime().AddDate(10, 0, 0) }
	}
	return options
}

type auditResult struct {
	*Report
	rounds []RoundReport
	faults []Fault
	err    error
}

// runAudit calls Run with a new client of mirrors.
func runAudit(t testing.TB, history *testhistory.History, options Options, mirrors ...string) auditResult {
	t.Helper()
	return runAuditWithClient(t, history, options, client.Options{Mirrors: mirrors})
}

func runAuditWithClient(t testing.TB, history *testhistory.History, options Options, clientOptions client.Options) auditResult {
	t.Helper()
	options = addTestClock(options)
	var result auditResult
	var faults FaultLog
	clientOptions.StateDirectory, clientOptions.Observer = options.StateDirectory, faults.ObserveEvent
	lightClient := openClient(t, history, clientOptions)
	defer lightClient.Close()
	options.OnRound = func(round RoundReport) { result.rounds = append(result.rounds, round) }
	result.Report, result.err = Run(t.Context(), lightClient, options)
	result.faults = faults.ListFaults()
	return result
}

func (r auditResult) listRoundNumbers() []uint64 {
	var numbers []uint64
	for _, round := range r.rounds {
		numbers = append(numbers, round.Round)
	}
	return numbers
}

// requireRounds ends the test unless the audit passed and reported the expected rounds.
func (r auditResult) requireRounds(t testing.TB, expected ...uint64) {
	t.Helper()
	if actual := r.listRoundNumbers(); r.err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("audit reported rounds %v with error %v, expected rounds %v and no error", actual, r.err, expected)
	}
}

// requireClass ends the test unless the error matches expected and no other class of the client.
func (r auditResult) requireClass(t testing.TB, expected error) {
	t.Helper()
	for _, class := range []error{client.ErrVerification, client.ErrUnavailable, client.ErrExpired} {
		if errors.Is(r.err, class) != errors.Is(expected, class) {
			t.Fatalf("error is %v, expected only the class %q", r.err, expected)
		}
	}
}

// requireFailure ends the test unless the audit failed at expected with expectedText.
func (r auditResult) requireFailure(t testing.TB, expected location, expectedText string) {
	t.Helper()
	r.requireClass(t, client.ErrVerification)
	failure, isFailure := errors.AsType[*Failure](r.err)
	if !isFailure || (location{failure.Round, failure.Height}) != expected || !strings.Contains(failure.Error(), expectedText) {
		t.Fatalf("error is %v, expected a failure of round %d at height %d with %q", r.err, expected.round, expected.height, expectedText)
	}
}
