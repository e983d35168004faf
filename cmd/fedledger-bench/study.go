package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/bench/study"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
)

// studyReport is the result of any study.
type studyReport interface{ FormatMarkdown() string }

func newStudyCommand() *cobra.Command {
	command := &cobra.Command{Use: "study", Short: "Measure the quality of learning in simulations; see docs/learning.md"}
	command.AddCommand(newForecastCommand(), newDisclosureCommand(), newAttacksCommand(), newEncodingsCommand(), newRecoveryCommand(),
		newTablesCommand())
	return command
}

func parseFile[T any](path string, parseData func([]byte) (T, error)) (result T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return result, err
	}
	if result, err = parseData(data); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return result, err
}

// newSimulationCommand returns a command that prints the report of runStudy.
func newSimulationCommand(name, short string, settings *study.Settings, runStudy func(context.Context) (studyReport, error)) *cobra.Command {
	command := &cobra.Command{
		Use: name + " [STOPS.csv --start DATE]", Short: short, Args: cobra.MaximumNArgs(1),
		Long: short + ".\nSTOPS.csv has the column hour_index and a column of counts per stop. Without it, the stops are synthetic.",
	}
	flags := command.Flags()
	start := flags.Time("start", time.Time{}, []string{time.DateOnly}, "`DATE` at whose midnight the first row of STOPS.csv starts")
	isJSON := flags.Bool("json", false, "print the result of every run as JSON")
	flags.UintSliceVar(&settings.Seeds, "seeds", settings.Seeds, "a seed for each repetition")
	flags.IntVar(&settings.RoundCount, "rounds", settings.RoundCount, "train for `N` rounds")
	flags.IntVar(&settings.StopCount, "stops", settings.StopCount, "`N` synthetic stops")
	flags.Uint32Var(&settings.SampleSize, "sample-size", settings.SampleSize, "`N` units sampled per round")
	flags.Float32SliceVar(&settings.L2Bounds, "l2-bound", settings.L2Bounds, "the largest L2 `BOUND` of each tensor group")
	flags.StringVar(&settings.EncodingName, "encoding", "", "`ENCODING` of the updates of weights, as in fedledger simulate (default: that of a new network)")
	flags.StringVar(&settings.TrainerConfig, "trainer-config", "", "options of the trainer, as `JSON`")
	flags.StringSliceVar(&settings.DisabledDefenses, "disable", nil, "defenses to disable: "+strings.Join(study.ListDefenseNames(), ","))
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if (len(arguments) > 0) != flags.Changed("start") {
			return fmt.Errorf("study %s needs STOPS.csv and --start together", name)
		}
		if len(arguments) > 0 {
			if settings.Stops, err = parseFile(arguments[0], func(data []byte) ([]*series.Series, error) { return study.ParseStops(data, *start) }); err != nil {
				return err
			}
		}
		report, err := runStudy(command.Context())
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		}
		_, err = fmt.Fprint(command.OutOrStdout(), report.FormatMarkdown())
		return err
	}
	return command
}

func newForecastCommand() *cobra.Command {
	settings := study.NewSettings()
	return newSimulationCommand("forecast", "Compare federated training with its baselines", &settings,
		func(ctx context.Context) (studyReport, error) { return study.CompareForecasts(ctx, settings) })
}

func newAttacksCommand() *cobra.Command {
	settings, scenario := study.NewSettings(), study.NewScenario()
	command := newSimulationCommand("attacks", "Measure the training model, the released model and the predictions at stops under attack", &settings,
		func(ctx context.Context) (studyReport, error) { return study.MeasureAttacks(ctx, settings, scenario) })
	flags := command.Flags()
	flags.StringSliceVar(&scenario.AttackNames, "attacks", scenario.AttackNames, "the attacks to run")
	flags.IntSliceVar(&scenario.AttackerPercents, "attackers", scenario.AttackerPercents, "shares of compromised units, in `PERCENT`")
	flags.IntVar(&scenario.CleanRoundCount, "clean-rounds", 0, "start the attack after `N` rounds")
	flags.IntVar(&scenario.OfflinePercent, "offline", scenario.OfflinePercent, "`PERCENT` of the honest units that do not report during the attack")
	flags.BoolVar(&scenario.HasDataChange, "change-data", false, "train on counts without a daily pattern until the attack starts")
	flags.BoolVar(&scenario.HasRevocation, "revoke-suspects", false, "revoke every suspect after 100 rounds of the attack")
	flags.IntVar(&settings.Validation.StopCount, "validation-stops", 0, "give each of 7 depots an evaluator with `N` stops that never train")
	flags.IntVar(&settings.Validation.HubCount, "validation-hubs", 0, "replace `N` of each depot's stops by the busiest of the network")
	flags.BoolVar(&settings.Validation.IsInFleet, "validation-in-fleet", false, "let those stops train, except on their held-out hours")
	flags.Float64Var(&settings.Validation.MaxLossRatio, "max-loss-ratio", settings.Validation.MaxLossRatio, "that of the evaluators; inf approves every candidate")
	flags.IntVar(&scenario.FirstMeasuredRound, "measure-from", scenario.FirstMeasuredRound, "report the worst results from this `ROUND` on")
	return addTrainerFlags(command, &settings)
}

func newEncodingsCommand() *cobra.Command {
	settings := study.NewSettings()
	return addTrainerFlags(newSimulationCommand("encodings", "Compare the loss with each rotated encoding, or with --encoding, against int8", &settings,
		func(ctx context.Context) (studyReport, error) { return study.CompareEncodings(ctx, settings) }), &settings)
}

func addTrainerFlags(command *cobra.Command, settings *study.Settings) *cobra.Command {
	flags := command.Flags()
	flags.Func("model", "safetensors `FILE` of the initial model (default: the built-in network)", func(path string) (err error) {
		settings.Model, err = modelfile.Read(path)
		return err
	})
	flags.StringVar(&settings.TrainerCommand, "trainer", "", "shell `COMMAND` that trains, evaluates and predicts with --model")
	command.MarkFlagsRequiredTogether("model", "trainer")
	return command
}

func newRecoveryCommand() *cobra.Command {
	settings := study.NewSettings()
	settings.RoundCount = 300
	var attackNames []string
	command := newSimulationCommand("recovery", "Attack a trained model, then revoke the suspects and roll it back", &settings,
		func(ctx context.Context) (studyReport, error) {
			return study.MeasureRecovery(ctx, settings, attackNames)
		})
	command.Flags().StringSliceVar(&attackNames, "attacks", []string{"ascent", "drift", "implant", "disguised-implant"}, "the attacks to run")
	return command
}

func newTablesCommand() *cobra.Command {
	settings := study.NewSettings()
	settings.StopCount, settings.SampleSize, settings.RoundCount = 400, 40, 300
	var rowCount uint32
	command := newSimulationCommand("tables", "Train and attack an embedding table of which 168 rows are in use", &settings,
		func(ctx context.Context) (studyReport, error) {
			return study.MeasureLookupTables(ctx, settings, rowCount)
		})
	command.Flags().Uint32Var(&rowCount, "rows", 32768, "`N` rows of the large table")
	return command
}
