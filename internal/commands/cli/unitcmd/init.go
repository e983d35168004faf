// Package unitcmd implements the subcommands of unit.
package unitcmd

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/cli/sensorcmd"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const unitConfigFileName = "unit.toml"

func NewUnitInitCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "init --directory DIR [--name NAME]",
		Short: "Generate a unit's key and configuration if they are missing, and print its public key",
		Args:  cobra.NoArgs,
	}
	cmdutil.AddRequiredFlag(command, &directory, "directory", "`DIR` for the key, configuration and state")
	dataFile := command.Flags().String("data-file", "",
		"sensor CSV `FILE`, or raw data, of a new configuration (default: DIR/sensor.csv)")
	name := command.Flags().String("name", "", "`NAME` of the stop; prints an enrollment CSV file instead of only the key")
	trainerCommand := command.Flags().String("trainer", "",
		"shell `COMMAND` of a new configuration, which runs in the current directory (default: the built-in trainer)")
	var isDataRaw bool
	sensorcmd.AddRawDataFlag(command, &isDataRaw)
	var sensorSettings sensorcmd.SensorFlags
	sensorSettings.Register(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if isDataRaw && (*trainerCommand == "" || *dataFile == "") {
			return cmdutil.NewUsageError("--raw-data needs --trainer and --data-file")
		}
		if err := makeUnitDirectory(directory); err != nil {
			return err
		}
		configPath := filepath.Join(directory, unitConfigFileName)
		if _, err := os.Stat(configPath); errors.Is(err, os.ErrNotExist) {
			settings := config.NewUnit()
			settings.DataFile, settings.IsDataRaw = "sensor.csv", isDataRaw
			if *trainerCommand != "" {
				settings.TrainerCommand = []string{"/bin/sh", "-c", *trainerCommand}
				if settings.TrainerDirectory, err = os.Getwd(); err != nil {
					return err
				}
			}
			if settings.Declaration, err = sensorSettings.LoadDeclaration(""); err != nil {
				return err
			} else if sensorSettings.Path != "" {
				settings.Sensor, settings.Declaration = new(settings.Declaration), sensorfile.Declaration{}
			}
			if *dataFile != "" {
				// The configuration resolves a relative path against DIR, not the working directory.
				if settings.DataFile, err = filepath.Abs(*dataFile); err != nil {
					return err
				}
			}
			if err := config.Write(configPath, settings); err != nil {
				return err
			}
		}
		settings := config.NewUnit()
		if err := config.Load(configPath, settings); err != nil {
			return cmdutil.NewUsageError("%w", err)
		} else if isDataRaw && !settings.IsDataRaw || *trainerCommand != "" && len(settings.TrainerCommand) == 0 {
			return cmdutil.NewUsageError("%s exists, and is not changed; set its trainer_command and raw_data", configPath)
		}
		if err := vfs.MakeDirectory(vfs.Default, settings.DataDirectory); err != nil {
			return err
		}
		key, err := keyfile.ReadOrGenerate(filepath.Join(settings.DataDirectory, unit.KeyFileName))
		if err != nil {
			return err
		}
		if !command.Flags().Changed("name") {
			cmdutil.PrintLine(command.OutOrStdout(), "%s", key.GetPublicKey())
			return nil
		}
		if err := (protocol.Unit{Key: key.GetPublicKey(), Name: *name}).Validate(); err != nil {
			return cmdutil.NewUsageError("--name: %w", err)
		}
		return netconfig.WriteUnitList(command.OutOrStdout(), key.GetPublicKey(), *name)
	}
	return command
}

// makeUnitDirectory creates a missing directory that other users can traverse to the model file.
func makeUnitDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := durable.MakeDirectory(durable.OS, path); err != nil {
		return err
	}
	return durable.AddPermissions(durable.OS, path, 0o111)
}
