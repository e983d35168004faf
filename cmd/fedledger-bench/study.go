package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/testing/study"
)

// studyReport is the result of any study.
type studyReport interface{ FormatMarkdown() string }

func newStudyCommand() *cobra.Command {
	command := &cobra.Command{Use: "study", Short: "Measure the quality of learning in simulations; see docs/learning.md"}
	command.AddCommand(newForecastCommand(), newAttacksCommand(), newRecoveryCommand())
	return command
}

// newSimulationCommand returns a command that prints the report of runStudy.
func newSimulationCommand(use, short string, settings *study.Settings, runStudy func(context.Context, []string) (studyReport, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	flags := command.Flags()
	flags.UintSliceVar(&settings.Seeds, "seeds", settings.Seeds, "a seed for each repetition")
	flags.IntVar(&settings.RoundCount, "rounds", settings.RoundCount, "train for `N` rounds")
	flags.Uint32Var(&settings.SampleSize, "sample-size", settings.SampleSize, "`N` units sampled per round")
	flags.Float32Var(&settings.L2Bound, "l2-bound", settings.L2Bound, "`BOUND` on the L2 norm of an update")
	flags.StringVar(&settings.TrainerConfig, "trainer-config", "", "options of the built-in trainer, as `JSON`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		report, err := runStudy(command.Context(), arguments)
		if err == nil {
			_, err = fmt.Fprint(command.OutOrStdout(), report.FormatMarkdown())
		}
		return err
	}
	return command
}

func newForecastCommand() *cobra.Command {
	settings := study.NewSettings()
	var start time.Time
	command := newSimulationCommand("forecast STOPS.csv", "Compare federated training with its baselines on a file with a column per stop", &settings,
		func(ctx context.Context, arguments []string) (studyReport, error) {
			data, err := os.ReadFile(arguments[0])
			if err != nil {
				return nil, err
			}
			allSeries, err := study.ParseStops(data, start)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", arguments[0], err)
			}
			return study.CompareForecasts(ctx, settings, allSeries)
		})
	command.Args = cobra.ExactArgs(1)
	command.Flags().TimeVar(&start, "start", time.Time{}, []string{time.DateOnly}, "`DATE` at whose midnight the first row starts")
	cobra.CheckErr(command.MarkFlagRequired("start"))
	return command
}

func newAttacksCommand() *cobra.Command {
	settings := study.NewSettings()
	var attackNames []string
	var plotPath string
	command := newSimulationCommand("attacks", "Measure held-out loss and the suspect report under attack", &settings,
		func(ctx context.Context, _ []string) (studyReport, error) {
			report, err := study.MeasureAttacks(ctx, settings, attackNames)
			if err == nil && plotPath != "" {
				err = os.WriteFile(plotPath, []byte(report.FormatSVG()), 0o644)
			}
			return report, err
		})
	command.Flags().StringSliceVar(&attackNames, "attacks", study.ListAttackNames(), "the attacks to run")
	command.Flags().StringVar(&plotPath, "plot", "", "write the loss curves to the SVG `FILE`")
	return command
}

func newRecoveryCommand() *cobra.Command {
	settings := study.NewSettings()
	settings.RoundCount = 300
	var attackNames []string
	command := newSimulationCommand("recovery", "Attack a trained model, then revoke the suspects and roll it back", &settings,
		func(ctx context.Context, _ []string) (studyReport, error) {
			return study.MeasureRecovery(ctx, settings, attackNames)
		})
	command.Flags().StringSliceVar(&attackNames, "attacks", []string{"opposition", "drift", "implant", "disguised-implant"}, "the attacks to run")
	return command
}
