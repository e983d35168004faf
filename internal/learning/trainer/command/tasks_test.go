package command

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestResultDeclaresTasks(t *testing.T) {
	for result, expected := range map[string][2]bool{
		`{"loss": 1}`:                                        {false, false},
		`{"loss": 1, "tasks": ["evaluate"]}`:                 {true, false},
		`{"loss": 1, "tasks": ["predict", "evaluate", "x"]}`: {true, true},
	} {
		scriptTrainer, _ := newScriptTrainer(t, successScript+`; echo '`+result+`' > "$result"`, newModel("weight", 3, 4))
		testutil.RequireValue(scriptTrainer.Train(t.Context(), newRequest()))
		if actual := [2]bool{scriptTrainer.CanEvaluate(), scriptTrainer.CanPredict()}; actual != expected {
			t.Errorf("result %s gives CanEvaluate and CanPredict %v, expected %v", result, actual, expected)
		}
	}
}

func TestEvaluationResults(t *testing.T) {
	for result, expected := range map[string]string{
		`{"held_out_loss": 0.25}`: "0.25 <nil>",
		`{"diverged": true}`:      "+Inf <nil>",
		`{"no_data": true}`:       "no training data",
		`{"held_out_loss": -1}`:   "NON_NEGATIVE_NUMBER",
		`{"loss": 0.25}`:          "NON_NEGATIVE_NUMBER", // The program ignored the task and trained.
	} {
		script := `grep -q '"version":2,"task":"evaluate"' "$FEDLEDGER_REQUEST" && echo '` + result + `' > "$result"`
		scriptTrainer, _ := newScriptTrainer(t, script, newModel("weight", 3, 4))
		if actual := fmt.Sprint(scriptTrainer.Evaluate(t.Context(), newRequest())); !strings.Contains(actual, expected) {
			t.Errorf("result %s gives %q, expected %q", result, actual, expected)
		}
	}
}

func TestPredictionReturnsCounts(t *testing.T) {
	scriptTrainer, directory := newScriptTrainer(t, `cp "$FEDLEDGER_REQUEST" "$0/request"; echo '{"predictions": [null, 2.5, -1]}' > "$result"`, newModel("weight", 3, 4))
	scriptTrainer.config.Source = &privacy.StaticSource{GetSeries: func() *series.Series { return &series.Series{} }, AllowsShortHistory: true}
	if actual, expected := fmt.Sprint(scriptTrainer.Predict(t.Context(), newRequest(), &series.Series{}, 3)), "[NaN 2.5 0] <nil>"; actual != expected {
		t.Errorf("result is %q, expected %q", actual, expected)
	}
	var request requestFile
	testutil.RequireNoError(t, json.Unmarshal(testutil.RequireValue(os.ReadFile(filepath.Join(directory, "request"))), &request))
	if request.Version != 2 || request.Task != "predict" || request.HorizonHours != 3 {
		t.Errorf("request is %+v, expected version 2, task predict and a horizon of 3 hours", request)
	}
}

func TestSecondsLeftExcludesTheWaitForAnotherRun(t *testing.T) {
	const waitDuration = 300 * time.Millisecond
	scriptTrainer, directory := newScriptTrainer(t, `cp "$FEDLEDGER_REQUEST" "$0/request"; `+successScript, newModel("weight", 3, 4))
	request := newRequest()
	ctx, cancel := context.WithTimeout(t.Context(), request.TimeLeft)
	defer cancel()
	testutil.RequireNoError(t, scriptTrainer.workLock.Acquire(ctx, 1))
	time.AfterFunc(waitDuration, func() { scriptTrainer.workLock.Release(1) })
	testutil.RequireValue(scriptTrainer.Train(ctx, request))
	var written requestFile
	testutil.RequireNoError(t, json.Unmarshal(testutil.RequireValue(os.ReadFile(filepath.Join(directory, "request"))), &written))
	if limit := (request.TimeLeft - waitDuration).Seconds(); written.SecondsLeft > limit {
		t.Errorf("seconds_left is %v, expected at most %v", written.SecondsLeft, limit)
	}
}

func TestLateCommandFinishesInItsGracePeriod(t *testing.T) {
	scriptTrainer, _ := newScriptTrainer(t, "sleep 0.1; "+successScript, newModel("weight", 3, 4))
	request := newRequest()
	request.TimeLeft, request.GracePeriod = time.Millisecond, time.Minute
	testutil.RequireValue(scriptTrainer.Train(t.Context(), request))
}
