// Package sensorcmd implements the commands that work on sensor files: sensor, predict, evaluate, simulate and
// calibrate.
package sensorcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
)

const sensorInitDescription = `Propose the section [sensor] for a sensor CSV file, and print the hours that it gives.

The output is TOML. Save it for --sensor, or append it to unit.toml. A comment that starts with
CHECK marks each choice that the file cannot decide: confirm those with the sensor's vendor.
Settings that you pass are kept, so pass a corrected one to see its hours.`

func NewSensorCommand() *cobra.Command {
	var flags SensorFlags
	command := &cobra.Command{
		Use:   "init CSV_FILE",
		Short: "Propose the declaration of a sensor file, and print the hours that it gives",
		Long:  sensorInitDescription,
		Args:  cobra.ExactArgs(1),
	}
	hourCount := command.Flags().Uint("hours", 48, "print the last `N` hours; 0 prints all")
	flags.Register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		known, err := flags.LoadDeclaration("")
		if err != nil {
			return err
		}
		proposal, err := sensorfile.Propose(arguments[0], known)
		if err != nil {
			return cmdutil.NewUsageError("%w", err)
		}
		section, err := proposal.FormatSection()
		if err != nil {
			return err
		}
		output, timeSeries, report := command.OutOrStdout(), proposal.Series, proposal.Report
		if _, err := fmt.Fprintln(output, "\n"+section); err != nil {
			return err
		}
		if proposal.Stop != "" {
			cmdutil.PrintLine(output, "# The file has several stops. Each unit selects its own with the key stop.")
			cmdutil.PrintLine(output, "# These are the hours of %q.", proposal.Stop)
		}
		if proposal.ReadErr != nil {
			return cmdutil.NewUsageError("%s: the proposal does not read the file: %w", arguments[0], proposal.ReadErr)
		}
		gapCount := len(timeSeries.Counts) - timeSeries.CountReadings()
		cmdutil.PrintLine(output, "# %s and %s, %s", cmdutil.FormatCount(timeSeries.CountReadings(), "hour"),
			cmdutil.FormatCount(gapCount, "gap"), report)
		firstIndex := 0
		if *hourCount > 0 {
			firstIndex = len(timeSeries.Counts) - int(min(*hourCount, uint(len(timeSeries.Counts))))
		}
		for index := firstIndex; index < len(timeSeries.Counts); index++ {
			value := series.FormatCount(timeSeries.Counts[index])
			if value == "" {
				value = "gap: " + report.DescribeGap(timeSeries.StartHour+int64(index))
			}
			cmdutil.PrintLine(output, "# %s  %s", series.FormatHour(timeSeries.GetLocalHour(index)), value)
		}
		return nil
	}
	return cmdutil.NewGroupCommand("sensor", "Declare the format of sensor files", command)
}
