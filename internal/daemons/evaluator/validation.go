package evaluator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

// Validation holds the data and the trainer of a task.
type Validation struct {
	// Patterns are those of filepath.Glob.
	Patterns    []string
	IsDataRaw   bool
	Declaration sensorfile.Declaration
	// TrainerCommand is empty for the built-in trainer. It runs in TrainerDirectory, and prints to Output.
	TrainerCommand   []string
	TrainerDirectory string
	Output           io.Writer
}

// stop is one stop of a sensor file, or the path of raw data, which has no source.
type stop struct {
	name   string
	source privacy.Source
}

// readStops fails for any missing or invalid file, because the remaining ones might not show a harm.
func (v *Validation) readStops(timeZone string) (stops []stop, _ error) {
	var paths []string
	for _, pattern := range v.Patterns {
		matches, err := filepath.Glob(pattern)
		if len(matches) == 0 {
			return nil, fmt.Errorf("data_files: %s: %w", pattern, cmp.Or(err, errors.New("no such file")))
		}
		paths = append(paths, matches...)
	}
	declaration := v.Declaration
	declaration.TimeZone = cmp.Or(declaration.TimeZone, timeZone)
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		if v.IsDataRaw {
			stops = append(stops, stop{name: path})
			continue
		}
		fileStops, err := sensorfile.ReadStops(path, declaration)
		if err != nil {
			return nil, err
		}
		for _, read := range fileStops {
			read.Series.RemoveStuckPeriods()
			read.Series.RemoveFinalStuckPeriod()
			// As at a stop, a trainer command receives noisy counts. The key makes its results repeat.
			source := privacy.NewStaticSource(read.Series, sha256.Sum256(read.Series.FormatCSV()))
			stops = append(stops, stop{read.Name, source})
		}
	}
	return stops, nil
}

// computeLosses returns the mean loss of each of copies, over the stopCount stops that have data for all of them.
func (r *review) computeLosses(ctx context.Context, copies []*modelCopy) (losses []float64, stopCount int, err error) {
	stops, err := r.validation.readStops(r.config.Parameters.TimeZone)
	if err != nil {
		return nil, 0, err
	}
	selectTrainer := func(data stop) (trainer.Evaluator, error) {
		return crowding.NewTrainer(data.source).(trainer.Evaluator), nil
	}
	if v := r.validation; len(v.TrainerCommand) > 0 {
		external, err := command.New(command.Config{
			Arguments: v.TrainerCommand, ProgramDirectory: v.TrainerDirectory, Stderr: v.Output, MayStayRunning: true,
			WorkDirectory: command.SelectWorkDirectory(r.getDirectory()), FrozenBaseDirectory: r.getDirectory(),
		})
		if err != nil {
			return nil, 0, err
		}
		// It deletes the work directory, and whatever a killed daemon has left.
		defer func() { external.Close(); _ = command.RemoveOrphans(r.getDirectory()) }()
		selectTrainer = func(data stop) (trainer.Evaluator, error) {
			return external, external.SetData(data.source, data.name)
		}
	}
	requests := make([]*trainer.Request, len(copies))
	for index := range copies {
		if requests[index], err = r.newRequest(copies[index]); err != nil {
			return nil, 0, err
		}
	}
	losses = make([]float64, len(copies))
	for _, data := range stops {
		stopTrainer, err := selectTrainer(data)
		stopLosses := make([]float64, len(copies))
		for index := 0; index < len(copies) && err == nil; index++ {
			if stopLosses[index], err = stopTrainer.Evaluate(ctx, requests[index]); err != nil {
				err = fmt.Errorf("evaluate the model of round %d on %s: %w", copies[index].Model.Round, data.name, err)
			}
		}
		if errors.Is(err, trainer.ErrNoData) {
			r.Logger.Warn("stop is not scored", "error", err)
			continue
		} else if err != nil {
			return nil, 0, err
		}
		stopCount++
		for index, loss := range stopLosses {
			if math.IsNaN(loss) {
				loss = math.Inf(1)
			}
			losses[index] += loss
		}
	}
	if stopCount == 0 {
		return nil, 0, fmt.Errorf("none of the %d stops of data_files has enough held-out data", len(stops))
	}
	for index := range losses {
		losses[index] /= float64(stopCount)
	}
	return losses, stopCount, nil
}
