package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newEvaluateCommand() *cobra.Command {
	var flags inferenceFlags
	command := &cobra.Command{
		Use:   "evaluate CSV_FILE",
		Short: "Measure the error of the built-in network on a stop's data",
		Long: `Measure the error of the predictions for a sensor CSV file, beside the errors of repeating the
previous hour and the previous week. LOSS is the mean squared error of log(1 + count); the other
errors are in passengers. The file is not sent anywhere.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			network, series, err := flags.loadInputs(command, arguments[0])
			if err != nil {
				return err
			}
			evaluation, err := network.Evaluate(series)
			if err != nil {
				return newUsageError("%s: %w", arguments[0], err)
			}
			if flags.isJSON {
				return writeJSON(command.OutOrStdout(), evaluation)
			}
			table := newTable(command.OutOrStdout(), "PREDICTOR", "HOURS", "LOSS", "MEAN ABSOLUTE ERROR", "ROOT MEAN SQUARED ERROR")
			for _, metrics := range evaluation.Metrics {
				table.addRow(metrics.Predictor, evaluation.HourCount, fmt.Sprintf("%.4f", metrics.Loss),
					fmt.Sprintf("%.2f", metrics.MeanAbsoluteError), fmt.Sprintf("%.2f", metrics.RootMeanSquaredError))
			}
			return table.flush()
		},
	}
	flags.register(command)
	return command
}
