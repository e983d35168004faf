package sensorcmd

import (
	"encoding/csv"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
)

type prediction struct {
	Timestamp string `json:"timestamp"`
	// Count is nil for an hour without a reading.
	Count     *float32 `json:"count"`
	Predicted float32  `json:"predicted"`
}

func NewPredictCommand() *cobra.Command {
	var flags inferenceFlags
	command := &cobra.Command{
		Use:   "predict CSV_FILE",
		Short: "Predict a stop's hourly counts",
		Long: `Predict each hour of a sensor CSV file from the readings before it, and write the result as CSV.
The last row is the forecast for the hour after the last reading. The file is not sent anywhere.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			defer flags.closeTrainer()
			models, err := flags.loadModels(command, 1)
			if err != nil {
				return err
			}
			timeSeries, err := flags.sensor.ReadSeries(command, arguments[0], flags.networkTimeZone)
			if err != nil {
				return err
			}
			removeStuckPeriods(command, []sensorfile.StopSeries{{Name: arguments[0], Series: timeSeries}}, false)
			counts, err := flags.predictSeries(command, models[0], timeSeries, 0)
			if err != nil {
				return err
			}
			predictions := listPredictions(timeSeries, counts)
			if len(predictions) == 0 {
				return cmdutil.NewUsageError("%s has no readings", arguments[0])
			}
			return cmdutil.PrintResult(command, predictions, writePredictions)
		},
	}
	flags.register(command)
	return command
}

func listPredictions(timeSeries *series.Series, counts []float32) []prediction {
	var predictions []prediction
	for index, count := range counts {
		if series.IsGap(count) {
			continue
		}
		current := prediction{Timestamp: series.FormatHour(timeSeries.GetLocalHour(index)), Predicted: float32(math.Round(100*float64(count)) / 100)}
		if index < len(timeSeries.Counts) && !series.IsGap(timeSeries.Counts[index]) {
			current.Count = &timeSeries.Counts[index]
		}
		predictions = append(predictions, current)
	}
	return predictions
}

func writePredictions(writer io.Writer, predictions []prediction) error {
	records := [][]string{{"timestamp", "count", "predicted"}}
	for _, current := range predictions {
		count := ""
		if current.Count != nil {
			count = series.FormatCount(*current.Count)
		}
		records = append(records, []string{current.Timestamp, count, fmt.Sprintf("%.2f", current.Predicted)})
	}
	return csv.NewWriter(writer).WriteAll(records)
}
