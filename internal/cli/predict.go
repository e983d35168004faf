package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/trainer/sensor"
)

// inferenceFlags selects the model that predict and evaluate run.
type inferenceFlags struct {
	readerFlags
	modelPath string
}

func (f *inferenceFlags) register(command *cobra.Command) {
	f.readerFlags.register(command)
	registerModelRound(command)
	command.Flags().StringVar(&f.modelPath, "model", "", "run the safetensors `FILE` instead of a model on the ledger")
	for _, name := range []string{"genesis", "store", "round"} {
		command.MarkFlagsMutuallyExclusive("model", name)
	}
}

// loadInputs reads the CSV file first, so that an invalid one costs no download.
func (f *inferenceFlags) loadInputs(command *cobra.Command, csvPath string) (*crowding.Network, *sensor.Series, error) {
	series, err := sensor.ReadFile(csvPath)
	if err != nil {
		return nil, nil, newUsageError("%w", err)
	}
	model, err := f.loadModel(command)
	if err != nil {
		return nil, nil, err
	}
	network, err := crowding.NewNetwork(model)
	if err != nil {
		return nil, nil, newUsageError(`%w; download it with "fedledger model get" and run it with its own code`, err)
	}
	return network, series, nil
}

func (f *inferenceFlags) loadModel(command *cobra.Command) (*tensor.Model, error) {
	if f.modelPath != "" {
		return readModel(f.modelPath)
	}
	lightClient, err := f.openClient(command, "")
	if err != nil {
		return nil, err
	}
	defer lightClient.Close()
	file, data, err := downloadModel(command.Context(), lightClient, getModelRound(command))
	if err != nil {
		return nil, err
	}
	printLine(command.ErrOrStderr(), "model after round %d, SHA-256 %s", file.Round, file.Hash)
	return tensor.Parse(data)
}

type prediction struct {
	Timestamp string `json:"timestamp"`
	// Count is nil for an hour without a reading.
	Count     *float32 `json:"count"`
	Predicted float32  `json:"predicted"`
}

func newPredictCommand() *cobra.Command {
	var flags inferenceFlags
	command := &cobra.Command{
		Use:   "predict CSV_FILE",
		Short: "Predict a stop's hourly counts with the built-in network",
		Long: `Predict each hour of a sensor CSV file from the readings before it, and write the result as CSV.
The last row is the forecast for the hour after the last reading. The file is not sent anywhere.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			network, series, err := flags.loadInputs(command, arguments[0])
			if err != nil {
				return err
			}
			predictions := listPredictions(network, series)
			if len(predictions) == 0 {
				return newUsageError("%s has no readings", arguments[0])
			}
			if flags.isJSON {
				return writeJSON(command.OutOrStdout(), predictions)
			}
			return writePredictions(command.OutOrStdout(), predictions)
		},
	}
	flags.register(command)
	return command
}

func listPredictions(network *crowding.Network, series *sensor.Series) []prediction {
	var predictions []prediction
	for _, example := range crowding.BuildInputs(series) {
		current := prediction{
			Timestamp: sensor.FormatHour(series.StartHour + int64(example.Index)),
			Predicted: float32(math.Round(100*network.PredictCount(&example)) / 100),
		}
		if !sensor.IsGap(example.Target) {
			current.Count = &series.Counts[example.Index]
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
			count = sensor.FormatCount(*current.Count)
		}
		records = append(records, []string{current.Timestamp, count, fmt.Sprintf("%.2f", current.Predicted)})
	}
	return csv.NewWriter(writer).WriteAll(records)
}
