// Package command runs an external program, in any language, as a trainer.
//
// The program finds the path of a JSON request in the environment variable
// FEDLEDGER_REQUEST. It performs the request's task on the model at base_model_path, writes
// result_path, and exits with status 0. docs/training.md specifies the contract. A program may
// also offer to stay running; see server.go.
//
// One program runs at a time, and each trainer needs its own work directory.
package command

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// A request to train has format version 1, which every trainer supports. The other tasks need version 2, and
// a model with a frozen base version 3.
const (
	trainingVersion   = 1
	contractVersion   = 2
	frozenBaseVersion = 3
)

// Tasks. A request to train names none.
const (
	taskTrain    = ""
	taskEvaluate = "evaluate"
	taskPredict  = "predict"
)

const requestVariable = "FEDLEDGER_REQUEST"

// Config describes a trainer command.
type Config struct {
	// Arguments holds the program and its arguments. No shell interprets them.
	Arguments []string
	// ProgramDirectory is the working directory of the program, whose path each run resolves again. If it is empty, the program has the caller's.
	ProgramDirectory string
	// Source provides the series that the program receives. It always has noise, also for results
	// that stay at the stop, because a program may keep data between its runs.
	Source privacy.Source
	// DataPath replaces a nil Source, for data that is no sensor file. It is passed to the program
	// as an absolute path, and may be empty.
	DataPath string
	// WorkDirectory holds the files of a round while the program runs. It is created if needed.
	WorkDirectory string
	// FrozenBaseDirectory holds the frozen bases that models name.
	FrozenBaseDirectory string
	// Stderr receives the standard output and standard error of the program. Nil discards them.
	Stderr io.Writer
	// MayStayRunning accepts a program's offer to stay running between requests, and asks it to use
	// one thread. It trades memory for time, so units leave it false. The caller must call Close.
	MayStayRunning bool
}

// requestFile is the JSON request.
type requestFile struct {
	Version          int     `json:"version"`
	Task             string  `json:"task,omitempty"`
	HorizonHours     int     `json:"horizon_hours,omitempty"`
	Round            uint64  `json:"round"`
	SecondsLeft      float64 `json:"seconds_left"`
	Config           string  `json:"config"`
	DataPath         string  `json:"data_path,omitempty"`
	LogCountsPath    string  `json:"log_counts_path,omitempty"`
	BaseModelPath    string  `json:"base_model_path"`
	FrozenBasePath   string  `json:"frozen_base_path,omitempty"`
	TrainedModelPath string  `json:"trained_model_path"`
	ResultPath       string  `json:"result_path"`
	Seed             uint32  `json:"seed,omitempty"`
	MayStayRunning   bool    `json:"may_stay_running,omitempty"`
	// MetricNames is set only for training.
	MetricNames []string `json:"metrics,omitempty"`

	// endHour is the UTC hour after the last one to predict.
	endHour int64
	// series is the content of DataPath, unless that is raw data.
	series *series.Series
}

// Trainer sends a request to a program for each call. It implements trainer.Trainer and trainer.Evaluator.
type Trainer struct {
	config      Config
	requestPath string
	// template holds the fields of the request that are the same in every round.
	template requestFile
	// canEvaluate and canPredict hold the tasks of the program's latest result.
	canEvaluate, canPredict atomic.Bool
	// architectures holds those of the latest result, or nil before the first.
	architectures atomic.Pointer[[]protocol.Architecture]
	// workLock guards the work directory and the fields below.
	workLock *semaphore.Weighted
	// server is the program that stays running, if any.
	server *server
	// hasOffered tells that the latest result offered to stay running, and hasServerFailed that
	// the program then exited before it was ready.
	hasOffered, hasServerFailed bool
}

// New fails if the program does not exist.
func New(config Config) (*Trainer, error) {
	if len(config.Arguments) == 0 || config.WorkDirectory == "" {
		return nil, errors.New("trainer command needs a program and a work directory")
	}
	program := config.Arguments[0]
	if config.ProgramDirectory != "" && strings.Contains(program, "/") && !filepath.IsAbs(program) {
		// filepath.Join would resolve ".." before the symbolic links.
		program = config.ProgramDirectory + "/" + program
	}
	if _, err := exec.LookPath(program); err != nil {
		return nil, fmt.Errorf("trainer command: %w", err)
	}
	var err error
	if config.WorkDirectory, err = filepath.Abs(config.WorkDirectory); err != nil {
		return nil, err
	}
	template := requestFile{
		Version:          trainingVersion,
		MayStayRunning:   config.MayStayRunning,
		BaseModelPath:    filepath.Join(config.WorkDirectory, "trainer-base.safetensors"),
		TrainedModelPath: filepath.Join(config.WorkDirectory, "trainer-trained.safetensors"),
		ResultPath:       filepath.Join(config.WorkDirectory, "trainer-result.json"),
	}
	if config.DataPath != "" {
		if template.DataPath, err = filepath.Abs(config.DataPath); err != nil {
			return nil, err
		}
	}
	return &Trainer{config: config, requestPath: filepath.Join(config.WorkDirectory, "trainer-request.json"), template: template, workLock: semaphore.NewWeighted(1)}, nil
}

// Train implements trainer.Trainer.
func (t *Trainer) Train(ctx context.Context, request *trainer.Request) (trained *trainer.Result, err error) {
	content := t.template
	for _, spec := range request.Metrics {
		content.MetricNames = append(content.MetricNames, spec.Name)
	}
	err = t.runTask(ctx, request, &content, func(result *resultFile) error {
		model, err := readTrainedModel(t.template.TrainedModelPath, request.Model)
		if err != nil {
			return fmt.Errorf("trainer command returned an invalid model: %w", err)
		}
		trained = result.buildTrainingResult(model)
		return nil
	})
	return trained, err
}

// AcceptLazyModels implements trainer.LazyModelReader.
func (t *Trainer) AcceptLazyModels() {}

// ListArchitectures implements trainer.ArchitectureLister.
func (t *Trainer) ListArchitectures() []protocol.Architecture {
	if architectures := t.architectures.Load(); architectures != nil {
		return *architectures
	}
	return nil
}

// HasDeclaredTasks reports whether the program has returned a result, before which its tasks are unknown.
func (t *Trainer) HasDeclaredTasks() bool { return t.architectures.Load() != nil }

// CanEvaluate implements trainer.Evaluator.
func (t *Trainer) CanEvaluate() bool { return t.canEvaluate.Load() }

// Evaluate implements trainer.Evaluator.
func (t *Trainer) Evaluate(ctx context.Context, request *trainer.Request) (loss float64, err error) {
	content := t.template
	content.Version, content.Task = contractVersion, taskEvaluate
	err = t.runTask(ctx, request, &content, func(result *resultFile) error {
		loss = result.getHeldOutLoss()
		return nil
	})
	return loss, err
}

// CanPredict reports whether the program's latest result declared the task of Predict.
func (t *Trainer) CanPredict() bool { return t.canPredict.Load() }

// runTask runs the program, and calls readOutput with a valid result while its files exist.
func (t *Trainer) runTask(ctx context.Context, request *trainer.Request, content *requestFile, readOutput func(result *resultFile) error) (err error) {
	if err := t.workLock.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for the previous run of the trainer command: %w", err)
	}
	defer t.workLock.Release(1)
	// Files that survived a power loss must not pass for the output of this round.
	if err := t.removeFiles(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.removeFiles()) }()
	startContext, cancelStart := context.WithTimeout(ctx, request.TimeLeft+request.GracePeriod)
	defer cancelStart()
	t.startOfferedServer(startContext)
	if err := t.writeSeries(request.Clock, content); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(t.config.WorkDirectory, 0o700), writeModel(content.BaseModelPath,
		request.Model)); err != nil {
		return fmt.Errorf("write the input of the trainer command: %w", err)
	}
	t.freeMemory() // The garbage of the caller would add to the peak of the program.
	// The wait for the previous run and the preparation count only toward a deadline of ctx.
	timeLeft := request.TimeLeft
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeLeft = max(0, min(timeLeft, time.Until(deadline)-request.GracePeriod))
	}
	if err := t.writeRequest(request, *content, timeLeft); err != nil {
		return fmt.Errorf("write the input of the trainer command: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, timeLeft+request.GracePeriod)
	defer cancel()
	err = t.runProgram(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("trainer command exceeded its timeout of %v and was killed: %w", (timeLeft + request.GracePeriod).Round(time.Millisecond), err)
	} else if err != nil {
		return err
	}
	result, err := t.readResult(content.Task)
	if err != nil {
		return err
	}
	return readOutput(result)
}

func (t *Trainer) freeMemory() {
	if !t.config.MayStayRunning {
		debug.FreeOSMemory()
	}
}

func (t *Trainer) removeFiles() error {
	return errors.Join(os.RemoveAll(t.requestPath), os.RemoveAll(t.template.BaseModelPath),
		os.RemoveAll(t.template.TrainedModelPath), os.RemoveAll(t.template.ResultPath), t.removeSeries())
}

func (t *Trainer) writeRequest(request *trainer.Request, content requestFile, timeLeft time.Duration) error {
	content.Round, content.SecondsLeft, content.Config, content.Seed = request.Round, timeLeft.Seconds(), request.Config, request.Seed
	if hash := request.Model.FrozenBase; hash != (protocol.Hash{}) {
		path, err := filepath.Abs(filepath.Join(t.config.FrozenBaseDirectory, tensor.FormatFrozenBaseName(hash)))
		if _, statErr := os.Stat(path); err != nil || statErr != nil {
			return cmp.Or(err, statErr)
		}
		content.Version, content.FrozenBasePath = frozenBaseVersion, path
	}
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return os.WriteFile(t.requestPath, encoded, 0o600)
}

func (t *Trainer) readResult(task string) (*resultFile, error) {
	data, err := readOutputFile(t.template.ResultPath, getMaxResultSize(task))
	if err != nil {
		return nil, fmt.Errorf("trainer command exited without a valid result: %w", err)
	}
	result, err := parseResult(task, data)
	if err != nil {
		return nil, err
	}
	t.hasOffered = result.CanStayRunning && t.config.MayStayRunning
	t.canEvaluate.Store(slices.Contains(result.Tasks, taskEvaluate))
	t.canPredict.Store(slices.Contains(result.Tasks, taskPredict))
	t.architectures.Store(new(result.Architectures)) // It comes last, because HasDeclaredTasks reads it.
	if result.HasNoData {
		return nil, trainer.ErrNoData
	}
	return result, nil
}
