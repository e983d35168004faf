// Package command runs an external program, in any language, as a trainer.
//
// The program finds the path of a JSON request in the environment variable
// FEDLEDGER_REQUEST. It reads base_model_path, writes trained_model_path and result_path,
// and exits with status 0. docs/training.md specifies the contract.
//
// Calls of Train are sequential, and each trainer needs its own work directory.
package command

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// contractVersion is the format version of a trainer's request.
const contractVersion = 1

const requestVariable = "FEDLEDGER_REQUEST"

// Config describes a trainer command.
type Config struct {
	// Arguments holds the program and its arguments. No shell interprets them.
	Arguments []string
	// DataPath is passed to the program as an absolute path. It may be empty.
	DataPath string
	// WorkDirectory holds the files of a round while the program runs. It is created if needed.
	WorkDirectory string
	// Stderr receives the standard output and standard error of the program. Nil discards them.
	Stderr io.Writer
}

// requestFile is the JSON request.
type requestFile struct {
	Version          int     `json:"version"`
	Round            uint64  `json:"round"`
	SecondsLeft      float64 `json:"seconds_left"`
	Config           string  `json:"config"`
	DataPath         string  `json:"data_path,omitempty"`
	BaseModelPath    string  `json:"base_model_path"`
	TrainedModelPath string  `json:"trained_model_path"`
	ResultPath       string  `json:"result_path"`
}

// resultFile is the JSON result. Exactly one field is set.
type resultFile struct {
	Loss      *float32 `json:"loss"`
	HasNoData bool     `json:"no_data"`
}

type commandTrainer struct {
	config      Config
	requestPath string
	// template holds the fields of the request that are the same in every round.
	template requestFile
}

// New returns a trainer that runs the command once in each round. It fails if the program
// does not exist.
func New(config Config) (trainer.Trainer, error) {
	if len(config.Arguments) == 0 || config.WorkDirectory == "" {
		return nil, errors.New("trainer command needs a program and a work directory")
	}
	if _, err := exec.LookPath(config.Arguments[0]); err != nil {
		return nil, fmt.Errorf("trainer command: %w", err)
	}
	var err error
	if config.WorkDirectory, err = filepath.Abs(config.WorkDirectory); err != nil {
		return nil, err
	}
	template := requestFile{
		Version:          contractVersion,
		BaseModelPath:    filepath.Join(config.WorkDirectory, "trainer-base.safetensors"),
		TrainedModelPath: filepath.Join(config.WorkDirectory, "trainer-trained.safetensors"),
		ResultPath:       filepath.Join(config.WorkDirectory, "trainer-result.json"),
	}
	if config.DataPath != "" {
		if template.DataPath, err = filepath.Abs(config.DataPath); err != nil {
			return nil, err
		}
	}
	return &commandTrainer{config: config, requestPath: filepath.Join(config.WorkDirectory, "trainer-request.json"), template: template}, nil
}

func (t *commandTrainer) Train(ctx context.Context, request *trainer.Request) (result *trainer.Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, request.TimeLeft)
	defer cancel()
	// Files that survived a power loss must not pass for the output of this round.
	if err := t.removeFiles(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, t.removeFiles()) }()
	baseFile := request.Model.Encode()
	if err := t.writeInput(request, baseFile); err != nil {
		return nil, fmt.Errorf("write the input of the trainer command: %w", err)
	}
	err = runProcessGroup(ctx, t.config.Arguments, requestVariable+"="+t.requestPath, t.config.Stderr)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("trainer command exceeded its timeout of %v and was killed: %w", request.TimeLeft.Round(time.Millisecond), err)
	} else if err != nil {
		return nil, err
	}
	loss, err := readLoss(t.template.ResultPath)
	if err != nil {
		return nil, err
	}
	model, err := readTrainedModel(t.template.TrainedModelPath, request.Model, getMaxTrainedModelSize(len(baseFile)))
	if err != nil {
		return nil, fmt.Errorf("trainer command returned an invalid model: %w", err)
	}
	return &trainer.Result{Model: model, Loss: loss}, nil
}

func (t *commandTrainer) removeFiles() error {
	return errors.Join(os.RemoveAll(t.requestPath), os.RemoveAll(t.template.BaseModelPath),
		os.RemoveAll(t.template.TrainedModelPath), os.RemoveAll(t.template.ResultPath))
}

func (t *commandTrainer) writeInput(request *trainer.Request, baseFile []byte) error {
	content := t.template
	content.Round, content.SecondsLeft, content.Config = request.Round, request.TimeLeft.Seconds(), request.Config
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(t.config.WorkDirectory, 0o700); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(content.BaseModelPath, baseFile, 0o600), os.WriteFile(t.requestPath, encoded, 0o600))
}

func readLoss(path string) (float32, error) {
	data, err := readOutputFile(path, maxResultSize)
	if err != nil {
		return 0, fmt.Errorf("trainer command exited without a valid result: %w", err)
	}
	return parseResult(data)
}

// parseResult does not quote data in its errors, because a faulty program may have written
// sensor readings to it.
func parseResult(data []byte) (float32, error) {
	var result resultFile
	err := json.Unmarshal(data, &result)
	switch {
	case err != nil && (bytes.Contains(bytes.ToLower(data), []byte("nan")) || bytes.Contains(bytes.ToLower(data), []byte("inf"))):
		return 0, errors.New("trainer command returned a loss that is NaN or infinite")
	case err != nil || (result.Loss != nil) == result.HasNoData:
		return 0, errors.New(`trainer command returned an invalid result, expected {"loss": FINITE_FLOAT32} or {"no_data": true}`)
	case result.HasNoData:
		return 0, trainer.ErrNoData
	}
	return *result.Loss, nil
}

func readTrainedModel(path string, base *tensor.Model, maxSize int64) (*tensor.Model, error) {
	data, err := readOutputFile(path, maxSize)
	if err != nil {
		return nil, err
	}
	model, err := tensor.Parse(data)
	if err != nil {
		return nil, err
	}
	return model, model.CheckSchema(&protocol.Schema{Tensors: base.ListSpecs()})
}

func readOutputFile(path string, maxSize int64) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxSize {
		return nil, fmt.Errorf("%s is not a regular file of at most %d bytes", path, maxSize)
	}
	return os.ReadFile(path)
}
