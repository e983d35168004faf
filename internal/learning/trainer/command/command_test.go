package command

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// scriptPrefix defines the output paths. $0 is the test's directory.
const scriptPrefix = `result="$0/work/trainer-result.json"; trained="$0/work/trainer-trained.safetensors"; `

const successScript = `cp "$0/output" "$trained"; echo '{"loss": 0.5}' > "$result"`

func newModel(name string, values ...float32) *tensor.Model {
	return &tensor.Model{Tensors: []tensor.Tensor{{Name: name, DataType: protocol.DataTypeF32, Shape: []uint32{uint32(len(values))}, Floats: values}}}
}

func newRequest() *trainer.Request {
	return &trainer.Request{Model: newModel("weight", 1, 2), Round: 7, TimeLeft: time.Minute, Config: `{"note": "$(false) 'x'"}`}
}

// newScriptTrainer returns a trainer that runs script, and the directory that holds output.
func newScriptTrainer(t *testing.T, script string, output *tensor.Model) (*Trainer, string) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "output"), output.Encode(), 0o600))
	scriptTrainer, err := New(Config{
		Arguments:     []string{"sh", "-c", scriptPrefix + script, directory},
		DataPath:      filepath.Join(directory, "data.csv"),
		WorkDirectory: filepath.Join(directory, "work"),
		Stderr:        io.Discard,
	})
	testutil.RequireNoError(t, err)
	return scriptTrainer, directory
}

func TestCommandReceivesRequestAndReturnsModel(t *testing.T) {
	request, expected := newRequest(), newModel("weight", 3, 4)
	script := `cp "$FEDLEDGER_REQUEST" "$0/request"; cp "$0/work/trainer-base.safetensors" "$0/base"; ` + successScript
	scriptTrainer, directory := newScriptTrainer(t, script, expected)
	result, err := scriptTrainer.Train(t.Context(), request)
	testutil.RequireNoError(t, err)
	if result.Loss != 0.5 || !reflect.DeepEqual(result.Model, expected) {
		t.Errorf("result is %v with loss %v, expected %v with loss 0.5", result.Model, result.Loss, expected)
	}
	data, err := os.ReadFile(filepath.Join(directory, "request"))
	testutil.RequireNoError(t, err)
	var actualRequest map[string]any
	testutil.RequireNoError(t, json.Unmarshal(data, &actualRequest))
	expectedRequest := map[string]any{
		"version": 1.0, "round": 7.0, "seconds_left": 60.0, "config": request.Config, "data_path": directory + "/data.csv",
		"base_model_path":    directory + "/work/trainer-base.safetensors",
		"trained_model_path": directory + "/work/trainer-trained.safetensors",
		"result_path":        directory + "/work/trainer-result.json",
	}
	if !reflect.DeepEqual(actualRequest, expectedRequest) {
		t.Errorf("request is %v, expected %v", actualRequest, expectedRequest)
	}
	if base, err := os.ReadFile(filepath.Join(directory, "base")); err != nil || string(base) != string(request.Model.Encode()) {
		t.Errorf("base model file differs from the request's model; error: %v", err)
	}
	if entries, err := os.ReadDir(filepath.Join(directory, "work")); err != nil || len(entries) != 0 {
		t.Errorf("work directory holds %v, expected nothing; error: %v", entries, err)
	}
}

func TestFailureNamesItsCauseAndAffectsOneRound(t *testing.T) {
	valid := newModel("weight", 3, 4)
	for _, testCase := range []struct {
		script   string
		output   *tensor.Model
		expected string
	}{
		{"exit 3", valid, "exit status 3"},
		{successScript + "; kill -KILL $$", valid, "signal: killed"},
		{"true", valid, "without a valid result"},
		{`mkfifo "$result"`, valid, "not a regular file"},
		{`head -c 70000 /dev/zero > "$result"`, valid, "at most 65536 bytes"},
		{`echo '{"loss": NaN}' > "$result"`, valid, "NaN or infinite"},
		{`echo '{"loss": 1e39}' > "$result"`, valid, "FINITE_FLOAT32"},
		{`echo '{"loss": 1, "no_data": true}' > "$result"`, valid, "invalid result"},
		{`echo '{"no_data": true}' > "$result"`, valid, trainer.ErrNoData.Error()},
		{`echo '{"loss": 1}' > "$result"`, valid, "no such file"},
		{successScript + `; echo text > "$trained"`, valid, "safetensors"},
		{successScript, newModel("weight", 1, float32(math.NaN())), `tensor "weight" has NaN at index 1`},
		{successScript, newModel("weight", 1), `tensor "weight" has shape [1], expected [2]`},
		{successScript, newModel("other", 1, 2), `tensor "weight" is missing`},
	} {
		t.Run(testCase.expected, func(t *testing.T) {
			script := `if mkdir "$0/started"; then ` + testCase.script + "; else " + successScript + "; fi"
			scriptTrainer, directory := newScriptTrainer(t, script, testCase.output)
			if _, err := scriptTrainer.Train(t.Context(), newRequest()); err == nil || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("error is %v, expected %q", err, testCase.expected)
			}
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "output"), valid.Encode(), 0o600))
			_, err := scriptTrainer.Train(t.Context(), newRequest())
			testutil.RequireNoError(t, err)
		})
	}
}

func TestOutputFromBeforeRestartIsIgnored(t *testing.T) {
	scriptTrainer, directory := newScriptTrainer(t, "true", newModel("weight", 3, 4))
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(directory, "work"), 0o700))
	testutil.RequireNoError(t, os.Rename(filepath.Join(directory, "output"), filepath.Join(directory, "work", "trainer-trained.safetensors")))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "work", "trainer-result.json"), []byte(`{"loss": 1}`), 0o600))
	if _, err := scriptTrainer.Train(t.Context(), newRequest()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error is %v, expected a missing result", err)
	}
}

func TestDeadlineOfCallerIsReportedAsTimeout(t *testing.T) {
	scriptTrainer, _ := newScriptTrainer(t, "sleep 600", newModel("weight", 3, 4))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := scriptTrainer.Train(ctx, newRequest()); err == nil || !strings.Contains(err.Error(), "exceeded its timeout") {
		t.Errorf("error is %v, expected a timeout", err)
	}
}

func TestTimeoutEndsCommand(t *testing.T) {
	scriptTrainer, _ := newScriptTrainer(t, "trap '' TERM; sleep 600", newModel("weight", 3, 4))
	request := newRequest()
	request.TimeLeft = 100 * time.Millisecond
	_, err := scriptTrainer.Train(t.Context(), request)
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "timeout of 100ms") {
		t.Errorf("error is %v, expected a timeout of 100ms", err)
	}
}

// A child process holds a FIFO open, so the end of that FIFO proves that it has exited.
func TestChildProcessesAreKilled(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		script := `exec 3> "$0/fifo"; sleep 600 & ` + successScript
		if isCancelled {
			script += "; wait"
		}
		scriptTrainer, directory := newScriptTrainer(t, script, newModel("weight", 3, 4))
		testutil.RequireNoError(t, syscall.Mkfifo(filepath.Join(directory, "fifo"), 0o600))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		trainErrors := make(chan error, 1)
		go func() {
			_, err := scriptTrainer.Train(ctx, newRequest())
			trainErrors <- err
		}()
		fifo, err := os.Open(filepath.Join(directory, "fifo"))
		testutil.RequireNoError(t, err)
		defer fifo.Close()
		var expected error
		if isCancelled {
			cancel()
			expected = context.Canceled
		}
		if err := <-trainErrors; !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
		timer := notify.StartActiveTimer(30*time.Second, func() { fifo.Close() })
		defer timer.Stop()
		if _, err := io.ReadAll(fifo); err != nil {
			t.Errorf("child process is still running with isCancelled=%v: %v", isCancelled, err)
		}
	}
}

func TestNewRefusesMissingProgram(t *testing.T) {
	for _, arguments := range [][]string{nil, {filepath.Join(t.TempDir(), "missing")}} {
		if _, err := New(Config{Arguments: arguments, WorkDirectory: t.TempDir()}); err == nil {
			t.Errorf("arguments %q were accepted", arguments)
		}
	}
}

func FuzzParseResult(f *testing.F) {
	for _, seed := range []string{`{"loss": 0.5}`, `{"no_data": true}`, `{"loss": -Infinity}`, `{"loss": 1e39}`, `null`, `{"held_out_loss": 1}`, `{"predictions": [null, -1]}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if result, err := parseResult(taskTrain, data); err == nil && !result.HasNoData && !protocol.NewFloat32(*result.Loss).IsFinite() {
			t.Errorf("accepted loss %v", *result.Loss)
		}
		if result, err := parseResult(taskEvaluate, data); err == nil && !result.HasNoData && result.getHeldOutLoss() < 0 {
			t.Errorf("accepted held-out loss %v", result.getHeldOutLoss())
		}
	})
}
