package evaluator

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// trainerScript reports the model's last weight as its loss, after the commands in the file "fault".
const trainerScript = `work=$(dirname "$FEDLEDGER_REQUEST")
loss=$(tail -c 4 "$work/trainer-base.safetensors" | od -An -tf4)
result="{\"held_out_loss\": $loss}"
. ./fault
echo "$result" > "$work/trainer-result.json"`

func newModel(loss float32) *tensor.Model {
	model := mockstore.NewModel(8)
	model.Tensors[0].Floats = slices.Repeat([]float32{loss}, 8)
	return model
}

// fixture runs the evaluator of depot 0. Two hostile ones approve every candidate, so its verdict decides.
type fixture struct {
	*mockstore.Network
	t         *testing.T
	directory string
	evaluator *Evaluator
	stop      func()
}

func newFixture(t *testing.T, initial *tensor.Model) *fixture {
	t.Parallel()
	network := mockstore.Start(t, mockstore.Options{Model: initial, ReleaseInterval: 4, SampleSize: 4})
	f := &fixture{Network: network, t: t, directory: t.TempDir()}
	f.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(ledger.SignEvaluators(ledger.ListEvaluators(5))) })
	f.writeFile("fault", "")
	f.writeFile("data", "")
	return f
}

func (f *fixture) writeFile(name, text string) {
	testutil.RequireNoError(f.t, os.WriteFile(filepath.Join(f.directory, name), []byte(text), 0o600))
}

func (f *fixture) newValidation() *Validation {
	return &Validation{Patterns: []string{filepath.Join(f.directory, "data")}, IsDataRaw: true,
		TrainerCommand: []string{"/bin/sh", "-c", trainerScript}, TrainerDirectory: f.directory}
}

// startEvaluator stops any earlier evaluator, and keeps its files. validations has only the default task if it is nil.
func (f *fixture) startEvaluator(timeout time.Duration, validations map[protocol.TaskName]*Validation) {
	if f.stop != nil {
		f.stop()
	}
	if validations == nil {
		validations = map[protocol.TaskName]*Validation{protocol.DefaultTask: f.newValidation()}
	}
	instance := &Evaluator{
		Client: testutil.RequireValue(client.Open(f.History.Network, client.Options{})), Key: testchain.DeriveEvaluatorKey(0),
		Directory: f.directory, Validations: validations, MaxLossRatio: release.DefaultMaxLossRatio, Timeout: timeout,
		Logger: slog.New(slog.NewTextHandler(f.t.Output(), nil)),
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	result := make(chan error)
	go func() { result <- instance.Run(ctx) }()
	f.evaluator, f.stop = instance, sync.OnceFunc(func() {
		cancel()
		testutil.RequireNoError(f.t, <-result)
		testutil.RequireNoError(f.t, instance.Client.Close())
	})
	f.t.Cleanup(f.stop)
}

func (f *fixture) getRelease(task protocol.TaskName) (state protocol.Release) {
	f.Modify(func(ledger *testchain.Ledger) { state = ledger.SelectTask(task).GetView().State.Release })
	return state
}

func (f *fixture) waitUntil(description string, isMet func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout before %s; readiness is %v", description, f.evaluator.CheckReadiness())
		}
	}
}

func (f *fixture) nominateCandidate(model *tensor.Model) {
	for previous := f.getRelease("").Candidate.Model; ; {
		f.FinishRoundWithModel(model)
		if state := f.getRelease(""); state.HasCandidate() && state.Candidate.Model != previous {
			break
		}
	}
	f.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(ledger.SignEvaluations(true, 1, 2)...) })
}

// requireVerdict waits for the verdict on the candidate, finishes its scoring, and checks the effect.
func (f *fixture) requireVerdict(expected bool) {
	f.t.Helper()
	f.waitUntil("the verdict", func() bool { return !f.getRelease("").Review.Missing.Contains(0) })
	candidate := f.getRelease("").Candidate.Model
	for state := f.getRelease(""); state.HasCandidate(); state = f.getRelease("") {
		f.FinishRoundWithModel(testutil.RequireValue(tensor.Parse(f.GetContent(candidate.Model.Model))))
	}
	if state := f.getRelease(""); state.Review.Approvals.Contains(0) != expected || (state.Released == candidate) != expected {
		f.t.Fatalf("round %d has %+v and round %d is released, expected approval: %t", candidate.Round, state.Review,
			state.Released.Round, expected)
	}
}

func (f *fixture) judgeLoss(loss float32, expected bool) {
	f.t.Helper()
	f.nominateCandidate(newModel(loss))
	f.requireVerdict(expected)
}

func (f *fixture) waitForFailure(text string) {
	f.t.Helper()
	f.waitUntil("the failure "+text, func() bool {
		err := f.evaluator.CheckReadiness()
		return err != nil && strings.Contains(err.Error(), text)
	})
}

func TestSmallStepsDoNotCompoundAcrossRestarts(t *testing.T) {
	f := newFixture(t, newModel(2))
	f.startEvaluator(time.Minute, nil)
	f.judgeLoss(1, true)
	f.judgeLoss(1.015, true)
	f.startEvaluator(time.Minute, nil)
	f.judgeLoss(1.03, false) // It is only 1.5% worse than the released model.
	f.judgeLoss(0.9, true)
	f.judgeLoss(1, false)
}

func TestOperatorsResetTheBestRelease(t *testing.T) {
	for name, action := range map[string]func(*fixture){
		"forced release": func(f *fixture) {
			released := f.getRelease("").Released
			f.Modify(func(ledger *testchain.Ledger) {
				ledger.AppendNext(ledger.SignProposal(protocol.Action{ForceRelease: &released}))
			})
		},
		"replaced model": func(f *fixture) { f.ReplaceModel(newModel(3), "") },
		"damaged file":   func(f *fixture) { f.writeFile("tasks/default/best-release", "damaged") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newModel(1))
			f.startEvaluator(time.Minute, nil)
			f.judgeLoss(1.015, true)
			f.judgeLoss(1.03, false)
			action(f)
			f.judgeLoss(1.03, true)
		})
	}
}

func TestBestReleaseIsEvaluatedOnCurrentData(t *testing.T) {
	f := newFixture(t, newModel(1))
	f.startEvaluator(time.Minute, nil)
	f.judgeLoss(1.01, true)
	f.writeFile("fault", `result="{\"held_out_loss\": $(awk "BEGIN {print 10 - $loss}")}"`)
	f.judgeLoss(5, true)
}

func TestFailureIsNoVerdictAndIsRepeated(t *testing.T) {
	for expected, fault := range map[string]string{
		"exit status 3":    "exit 3",
		"timeout":          "sleep 600",
		"invalid result":   `result='{"loss": 1}'`,
		"held-out data":    `result='{"no_data": true}'`,
		"model of round 0": `[ $loss != 2 ] || exit 1`,
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t, newModel(2))
			f.writeFile("fault", fault)
			f.nominateCandidate(newModel(1))
			f.startEvaluator(3*time.Second, nil)
			f.waitForFailure(expected)
			testutil.RequireEqual(t, "the verdict is missing", f.getRelease("").Review.Missing.Contains(0), true)
			f.writeFile("fault", "")
			f.FinishRoundWithModel(newModel(1))
			f.requireVerdict(true)
			f.waitUntil("readiness", func() bool { return f.evaluator.CheckReadiness() == nil })
		})
	}
}

func TestDivergedCandidateIsRejected(t *testing.T) {
	f := newFixture(t, newModel(2))
	f.writeFile("fault", `result='{"diverged": true}'`)
	f.startEvaluator(time.Minute, nil)
	f.judgeLoss(1, false)
	f.writeFile("fault", `[ $loss != 2 ] || result='{"diverged": true}'`)
	f.judgeLoss(5, true)
}

func TestHangingTrainerDelaysNeitherAnotherTaskNorTheNextCandidate(t *testing.T) {
	f := newFixture(t, newModel(2))
	for name, source := range map[protocol.TaskName]*protocol.TaskName{"derived": new(protocol.DefaultTask), "unknown": nil} {
		var evaluators []protocol.Evaluator
		f.Modify(func(ledger *testchain.Ledger) { evaluators = ledger.ListEvaluators(5) })
		f.AddTask(name, 2, func(action *protocol.AddTask) {
			action.Config.Parameters.SampleSize, action.Config.Parameters.Evaluators, action.Source = 2, evaluators, source
		})
	}
	f.writeFile("fault", `case $work in */tasks/default/*) touch started; sleep 600;; esac`)
	f.nominateCandidate(newModel(1))
	for range 2 { // The added tasks start two rounds after the default task.
		f.FinishRoundWithModel(newModel(1))
	}
	f.startEvaluator(time.Hour, nil)
	f.waitUntil("the approval of the derived task", func() bool { return f.getRelease("derived").Review.Approvals.Contains(0) })
	f.waitForFailure("task unknown: the ledger lists this evaluator")
	f.waitUntil("the start of the trainer", func() bool {
		_, err := os.Stat(filepath.Join(f.directory, "started"))
		return err == nil
	})
	f.writeFile("fault", "")
	f.judgeLoss(1, true)
}

func TestBuiltInTrainerJudgesSensorFiles(t *testing.T) {
	initial, data := crowding.NewInitialModel(1), series.GenerateSeries(1, 0)
	examples, _ := crowding.SplitExamples(data)
	f := newFixture(t, initial)
	f.writeFile("stop.csv", string(data.FormatCSV()))
	f.writeFile("short.csv", string(data.Slice(5, 15).FormatCSV()))
	patterns := []string{filepath.Join(f.directory, "s*.csv"), filepath.Join(f.directory, "late.csv")}
	f.startEvaluator(time.Minute, map[protocol.TaskName]*Validation{protocol.DefaultTask: {Patterns: patterns}})
	f.waitForFailure("late.csv: no such file") // It shows before the first candidate.
	f.writeFile("late.csv", string(series.GenerateSeries(1, 1).FormatCSV()))
	f.FinishRoundWithModel(initial)
	f.waitUntil("readiness", func() bool { return f.evaluator.CheckReadiness() == nil })
	f.nominateCandidate(testutil.RequireValue(crowding.FitModel(initial, examples, 1)))
	f.requireVerdict(true)
	f.nominateCandidate(initial)
	f.requireVerdict(false)
}

func TestVerdictIsSubmittedAgainWithoutAnotherEvaluation(t *testing.T) {
	f := newFixture(t, newModel(2))
	for _, store := range f.Stores {
		store.SetFault(mockstore.RefuseWith(protocol.CodeInternal).RestrictTo("/v1/evaluations"))
	}
	f.nominateCandidate(newModel(1))
	f.startEvaluator(time.Minute, nil)
	f.waitForFailure("depots accepted")
	f.writeFile("fault", "exit 1")
	for _, store := range f.Stores {
		store.SetFault(nil)
	}
	f.FinishRoundWithModel(newModel(1))
	f.requireVerdict(true)
}
