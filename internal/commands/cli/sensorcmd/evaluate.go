package sensorcmd

import (
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/evaluation"
)

type evaluateFlags struct {
	inferenceFlags
	// firstDate and lastDate are zero if unset.
	firstDate, lastDate    time.Time
	isRawData, isFollowing bool
	// stops is set by the first call of compareModels, so that all rounds of --follow have the same data.
	stops []sensorfile.StopSeries
}

func NewEvaluateCommand() *cobra.Command {
	var flags evaluateFlags
	command := &cobra.Command{
		Use:   "evaluate CSV_FILE...",
		Short: "Measure the error of one or two models on the data of stops",
		Long: `Measure the error of the predictions for sensor CSV files, each of one stop or several, beside the errors of
repeating the previous hour and the previous week. Give --round or --model twice to compare two models.

All predictors are scored on the same hours: those for which each has a prediction. LOSS is the mean
squared error of log(1 + count); the other errors are in passengers. The files are not sent anywhere.`,
		Args: cobra.MinimumNArgs(1),
		RunE: flags.runEvaluation,
	}
	flags.register(command)
	command.Flags().TimeVar(&flags.firstDate, "from", time.Time{}, []string{time.DateOnly}, "first local `DATE` to score, as YYYY-MM-DD; earlier readings still serve as inputs")
	command.Flags().TimeVar(&flags.lastDate, "to", time.Time{}, []string{time.DateOnly}, "last local `DATE` to score")
	command.Flags().BoolVar(&flags.isRawData, "raw-data", false, "pass the files to the command of --trainer unread, and print its held-out loss")
	command.Flags().BoolVar(&flags.isFollowing, "follow", false,
		"print a line for the model of each round as it finishes; --round selects the first")
	command.MarkFlagsMutuallyExclusive("follow", "model")
	command.MarkFlagsMutuallyExclusive("raw-data", "from")
	command.MarkFlagsMutuallyExclusive("raw-data", "to")
	return command
}

func (f *evaluateFlags) runEvaluation(command *cobra.Command, paths []string) error {
	if !f.lastDate.IsZero() && f.lastDate.Before(f.firstDate) {
		return cmdutil.NewUsageError("--to is %s, which is before --from %s", f.lastDate.Format(time.DateOnly), f.firstDate.Format(time.DateOnly))
	}
	if f.isRawData && f.trainerCommand == "" {
		return cmdutil.NewUsageError("--raw-data requires --trainer")
	}
	defer f.closeTrainer()
	if f.isFollowing {
		if err := f.prepareInference(1); err != nil {
			return err
		}
		return f.followRounds(command, paths)
	}
	models, err := f.loadModels(command, 2)
	if err != nil {
		return err
	} else if f.isRawData {
		return f.printHeldOutLosses(command, models, paths)
	}
	result, err := f.compareModels(command, models, paths)
	if err != nil {
		return err
	}
	cmdutil.PrintLine(command.ErrOrStderr(), "scored %d of %s with a reading; the others lack the inputs of a predictor",
		result.HourCount, cmdutil.FormatCount(result.HourCount+result.UnscoredHourCount, "hour"))
	for _, name := range result.OmittedPredictors {
		cmdutil.PrintLine(command.ErrOrStderr(), "%s is omitted, because no hour has that earlier reading", name)
	}
	if f.IsJSON {
		return cmdutil.WriteJSON(command.OutOrStdout(), result)
	}
	table := cmdutil.NewTable(command.OutOrStdout(), "PREDICTOR", "HOURS", "LOSS", "MEAN ABSOLUTE ERROR", "ROOT MEAN SQUARED ERROR")
	for _, metrics := range result.Metrics {
		table.AddRow(metrics.Predictor, result.HourCount, fmt.Sprintf("%.4f", metrics.Loss),
			fmt.Sprintf("%.2f", metrics.MeanAbsoluteError), fmt.Sprintf("%.2f", metrics.RootMeanSquaredError))
	}
	return table.Flush()
}

func (f *evaluateFlags) compareModels(command *cobra.Command, models []namedModel, paths []string,
) (result *evaluation.Result, err error) {
	comparison := &evaluation.Comparison{ModelNames: []string{"model"}}
	if len(models) == 2 {
		comparison.ModelNames = []string{models[0].name, models[1].name}
	}
	if f.stops == nil {
		if f.stops, err = f.sensor.readStops(command, paths, f.networkTimeZone); err != nil {
			return nil, err
		}
	}
	for _, stop := range f.stops {
		if err := f.addSeries(command, comparison, models, stop.Series); errors.Is(err, trainer.ErrNoData) {
			cmdutil.PrintLine(command.ErrOrStderr(), "warning: %s is not scored: %v", stop.Name, err)
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", stop.Name, err)
		}
	}
	result, err = comparison.ComputeResult()
	return result, cmdutil.MarkUsageError(err)
}

func (f *evaluateFlags) addSeries(command *cobra.Command, comparison *evaluation.Comparison, models []namedModel, timeSeries *series.Series) (err error) {
	if !f.lastDate.IsZero() {
		timeSeries = timeSeries.Slice(0, findDateIndex(timeSeries, f.lastDate.AddDate(0, 0, 1)))
	}
	firstIndex, predictions := findDateIndex(timeSeries, f.firstDate), make([][]float32, len(models))
	if timeSeries.Slice(firstIndex, len(timeSeries.Counts)).CountReadings() == 0 {
		return nil
	}
	for modelIndex, named := range models {
		if predictions[modelIndex], err = f.predictSeries(command, named, timeSeries, firstIndex); err != nil {
			return err
		}
	}
	modelCounts := make([]float32, len(models))
	for index := firstIndex; index < len(timeSeries.Counts); index++ {
		for modelIndex := range models {
			modelCounts[modelIndex] = predictions[modelIndex][index]
		}
		comparison.AddHour(timeSeries, index, modelCounts...)
	}
	return nil
}

// findDateIndex returns the index of the first hour of series on or after the local date.
func findDateIndex(timeSeries *series.Series, date time.Time) int {
	localHour := date.Unix() / int64(time.Hour/time.Second)
	return sort.Search(len(timeSeries.Counts), func(index int) bool { return timeSeries.GetLocalHour(index) >= localHour })
}
