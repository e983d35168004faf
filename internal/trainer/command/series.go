package command

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/internal/trainer"
	"github.com/ciderlane/fedledger/internal/trainer/sensor"
)

const countsFileName, logCountsFileName = "trainer-counts.csv", "trainer-log-counts.csv"

// writeSeries writes the series of Config.Source for task. Only predictions, which stay at the
// stop, see exact counts.
func (t *Trainer) writeSeries(clock trainer.Clock, task string) error {
	if t.config.Source == nil {
		return nil
	}
	loadSeries := t.config.Source.LoadTrainingSeries
	if task == taskPredict {
		loadSeries = t.config.Source.LoadExactSeries
	}
	series, err := loadSeries(clock)
	if errors.Is(err, sensor.ErrNotSensorFile) {
		return fmt.Errorf("%w; for other data, set raw_data = true", err)
	} else if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(t.config.WorkDirectory, 0o700),
		os.WriteFile(t.template.DataPath, series.FormatCSV(), 0o600), os.WriteFile(t.template.LogCountsPath, series.FormatLogCSV(), 0o600))
}

func (t *Trainer) removeSeries() error {
	directory := t.config.WorkDirectory
	return errors.Join(os.RemoveAll(filepath.Join(directory, countsFileName)), os.RemoveAll(filepath.Join(directory, logCountsFileName)))
}
