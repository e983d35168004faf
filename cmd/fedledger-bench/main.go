// Command fedledger-bench runs benchmark and fault scenarios; see docs/scenarios.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/bench/emulator"
	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/commands/flagcheck"
	"github.com/ciderlane/fedledger/internal/platform/version"
)

func main() {
	ctx, stopNotifications := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stopNotifications)
	root := newRootCommand()
	flagcheck.SetArguments(root, os.Args[1:])
	if err := root.ExecuteContext(ctx); err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:          "fedledger-bench",
		Short:        "Run benchmark and fault scenarios on real fedledger processes",
		Version:      version.Get(),
		SilenceUsage: true,
	}
	root.AddCommand(newRunCommand(), newEmulateCommand(), newGenerateCommand(), newReportCommand(), newDepotCommand(), newNodeCommand(), newLoadCommand(), newObserveCommand(), newStudyCommand(), newCentralCommand())
	return root
}

func newRunCommand() *cobra.Command {
	command := newLocalCommand(&scenario.LocalOptions{})
	command.Use, command.Short = "run SCENARIO.toml", "Run a scenario on this machine"
	return command
}

func newEmulateCommand() *cobra.Command {
	emulation := &scenario.Emulation{Settings: emulator.NewSettings()}
	options := &scenario.LocalOptions{Emulation: emulation}
	command := newLocalCommand(options)
	command.Use, command.Short = "emulate SCENARIO.toml", "Run a scenario in network namespaces with emulated links, as root"
	flags := command.Flags()
	flags.Float64SliceVar(&emulation.LinkMbits, "link-mbits", []float64{1000}, "line `RATES` of the stores: one value, or one per depot")
	flags.DurationVar(&emulation.RoundTrip, "round-trip", 20*time.Millisecond, "round trip between two stores")
	flags.DurationVar(&emulation.UnitRoundTrip, "unit-round-trip", 20*time.Millisecond, "round trip between a store and a client")
	flags.DurationVar(&emulation.QueueDuration, "queue", 50*time.Millisecond, "length of the drop-tail queue of a link")
	flags.Float64Var(&emulation.LossFraction, "loss", 0, "`FRACTION` of the packets that are lost at random")
	flags.IntVar(&emulation.MTU, "mtu", emulation.MTU, "largest packet in `BYTES`")
	flags.StringVar(&emulation.CongestionControl, "congestion-control", emulation.CongestionControl, "TCP `ALGORITHM`")
	flags.StringVar(&options.Executable, "executable", "", "`PATH` of another fedledger-bench that runs the processes, to compare commits")
	return command
}

// newLocalCommand returns a command that runs a scenario on this machine with options.
func newLocalCommand(options *scenario.LocalOptions) *cobra.Command {
	command := newReportingCommand(func(command *cobra.Command, settings *scenario.Scenario, arguments []string) (_ *scenario.Report, err error) {
		options.ScenarioPath, options.Progress = arguments[0], command.ErrOrStderr()
		if options.Executable == "" {
			if options.Executable, err = os.Executable(); err != nil {
				return nil, err
			}
		}
		return scenario.RunLocally(command.Context(), settings, *options)
	})
	command.Args = cobra.ExactArgs(1)
	command.Flags().StringVar(&options.Directory, "directory", "", "put the data in a new subdirectory of `DIR`, and keep its logs and events")
	return command
}

func newReportCommand() *cobra.Command {
	command := newReportingCommand(func(_ *cobra.Command, settings *scenario.Scenario, arguments []string) (*scenario.Report, error) {
		return scenario.BuildReport(settings, arguments[1:]...)
	})
	command.Use, command.Short, command.Args = "report SCENARIO.toml DIR...", "Merge and check the event files of a run", cobra.MinimumNArgs(2)
	return command
}

// newReportingCommand returns a command that prints the result of buildReport for the
// scenario in its first argument, and fails if the report has a violation or its run was interrupted.
func newReportingCommand(buildReport func(*cobra.Command, *scenario.Scenario, []string) (*scenario.Report, error)) *cobra.Command {
	command := &cobra.Command{}
	isJSON := command.Flags().Bool("json", false, "print the report as one line of JSON")
	jsonPath := command.Flags().String("json-file", "", "also write that line to `FILE`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := scenario.Load(arguments[0])
		if err != nil {
			return err
		}
		report, err := buildReport(command, settings, arguments)
		if err != nil {
			return err
		}
		line, err := json.Marshal(report)
		if err != nil {
			return err
		}
		if line = append(line, '\n'); *isJSON {
			_, err = command.OutOrStdout().Write(line)
		} else {
			err = report.WriteText(command.OutOrStdout())
		}
		if *jsonPath != "" {
			err = errors.Join(err, os.WriteFile(*jsonPath, line, 0o644))
		}
		if err != nil || report.ViolationCount == 0 && !report.PromiseCheck.IsInterrupted {
			return err
		}
		command.SilenceErrors = true // The report lists the violations and stays the last line.
		return fmt.Errorf("%d violations, interrupted: %t", report.ViolationCount, report.PromiseCheck.IsInterrupted)
	}
	return command
}
