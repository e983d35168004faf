package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/bench/study"
)

func newDisclosureCommand() *cobra.Command {
	settings, disclosure := study.NewSettings(), study.NewDisclosureSettings()
	settings.RoundCount = 300
	command := newSimulationCommand("disclosure", "Recover readings and volumes from the updates of new units", &settings,
		func(ctx context.Context) (studyReport, error) {
			return study.MeasureDisclosure(ctx, settings, disclosure)
		})
	command.Flags().IntVar(&disclosure.TargetCount, "targets", disclosure.TargetCount, "attack `N` stops, with the data of the others")
	return command
}
