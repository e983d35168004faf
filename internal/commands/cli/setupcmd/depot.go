package setupcmd

import (
	"errors"
	"net"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/validator"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// DescriptorVersion is the format version of a depot descriptor.
const DescriptorVersion = 1

// Files of a depot's directory.
const (
	genesisFileName         = "genesis.json"
	initialModelFileName    = "initial-model.safetensors"
	descriptorFileName      = "depot.json"
	validatorConfigFileName = "validator.toml"
	storeConfigFileName     = "store.toml"
)

const maxDescriptorSize = 64 << 10

// DepotDescriptor is the public file that a depot shares with the others.
type DepotDescriptor struct {
	Version uint64 `json:"version"`
	protocol.Depot
}

func ReadDepotDescriptor(path string) (protocol.Depot, error) {
	descriptor, err := cmdutil.ReadJSONFile[DepotDescriptor](path, maxDescriptorSize)
	if err != nil {
		return protocol.Depot{}, err
	}
	return descriptor.Depot, protocol.CheckVersion(path, descriptor.Version, DescriptorVersion)
}

func NewDepotCommand() *cobra.Command {
	return cmdutil.NewGroupCommand("depot", "Set up or restore a depot", newDepotInitCommand(), newDepotMarkRestoredCommand(), newDepotForceVotingCommand())
}

type depotInitFlags struct {
	name, host, operatorKey, directory string
	port, monitoringPort               uint16
}

func newDepotInitCommand() *cobra.Command {
	var flags depotInitFlags
	command := &cobra.Command{
		Use:   "init --name NAME --host HOST --operator-key KEY --directory DIR",
		Short: "Generate a depot's keys, configuration and public descriptor",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			depot, err := initializeDepot(&flags)
			if err != nil {
				return err
			}
			cmdutil.PrintLine(command.OutOrStdout(), "share %s with the other depots:", filepath.Join(flags.directory, descriptorFileName))
			netconfig.PrintDepot(command.OutOrStdout(), depot)
			return nil
		},
	}
	cmdutil.AddRequiredFlag(command, &flags.name, "name", "public `NAME` of the depot")
	cmdutil.AddRequiredFlag(command, &flags.host, "host", "DNS name or IP address (`HOST`) at which depots and units reach this machine")
	cmdutil.AddRequiredFlag(command, &flags.operatorKey, "operator-key", "public `KEY` of the operator, from 'fedledger key generate' on another machine")
	cmdutil.AddRequiredFlag(command, &flags.directory, "directory", "`DIR` for the keys, configuration and data")
	command.Flags().Uint16Var(&flags.port, "port", 7700, "port of the validator; the store uses the next")
	command.Flags().Uint16Var(&flags.monitoringPort, "monitoring-port", 9700, "loopback port of the validator's metrics; the store uses the next")
	return command
}

// initializeDepot validates all input before it writes the first file.
func initializeDepot(flags *depotInitFlags) (*protocol.Depot, error) {
	operatorKey, err := cmdutil.ParseKeyArgument("--operator-key", flags.operatorKey)
	if err != nil {
		return nil, err
	}
	joinPort := func(host string, port uint16, offset int) string {
		return net.JoinHostPort(host, strconv.Itoa(int(port)+offset))
	}
	validatorKey, storeKey := protocol.GeneratePrivateKey(), protocol.GeneratePrivateKey()
	depot := protocol.NewDepot(flags.name, operatorKey, validatorKey, storeKey, protocol.Endpoints{
		ValidatorAddress: joinPort(flags.host, flags.port, 0),
		Stores:           []protocol.Store{{Name: config.DefaultStoreName, Address: joinPort(flags.host, flags.port, 1)}},
	})
	validatorConfig, storeConfig := config.NewValidator(), config.NewStore()
	validatorConfig.ListenAddress, validatorConfig.MonitoringAddress = joinPort("", flags.port, 0), joinPort("127.0.0.1", flags.monitoringPort, 0)
	storeConfig.ListenAddress, storeConfig.MonitoringAddress = joinPort("", flags.port, 1), joinPort("127.0.0.1", flags.monitoringPort, 1)
	storeConfig.InitialModelFile = initialModelFileName
	if err := errors.Join(depot.Validate(), validatorConfig.Validate(), storeConfig.Validate()); err != nil {
		return nil, cmdutil.NewUsageError("%w", err)
	}

	getPath := func(name string) string { return filepath.Join(flags.directory, name) }
	if err := cmdutil.CheckAbsent(getPath(validatorConfig.KeyFile), getPath(storeConfig.KeyFile), getPath(validatorConfig.DataDirectory),
		getPath(validatorConfigFileName), getPath(storeConfigFileName), getPath(descriptorFileName)); err != nil {
		return nil, err
	}
	if err := vfs.MakeDirectory(vfs.Default, flags.directory); err != nil {
		return nil, err
	}
	// Only one of several simultaneous commands creates this file, and the others must write nothing.
	if err := keyfile.Write(getPath(validatorConfig.KeyFile), validatorKey); err != nil {
		return nil, err
	}
	if err := errors.Join(
		keyfile.Write(getPath(storeConfig.KeyFile), storeKey),
		validator.Initialize(vfs.Default, getPath(validatorConfig.DataDirectory), depot.ValidatorKey),
		config.Write(getPath(validatorConfigFileName), validatorConfig),
		config.Write(getPath(storeConfigFileName), storeConfig),
	); err != nil {
		return nil, err
	}
	// The descriptor is last, so that it exists only for a complete depot.
	return &depot, cmdutil.ReplaceFile(getPath(descriptorFileName), cmdutil.FormatJSONFile(DepotDescriptor{Version: DescriptorVersion, Depot: depot}))
}

func newDepotMarkRestoredCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mark-restored --config FILE",
		Short: "Delete the signing record of a stopped validator after restoring its data",
		Long: "Delete the signing record of a stopped validator after restoring its data from a backup or snapshot. " +
			"The validator then abstains until it can no longer repeat a vote that the copy lacks.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings := config.NewValidator()
			if err := cmdutil.LoadConfigFile(command, settings); err != nil {
				return err
			}
			return durable.ModifyDataDirectory(durable.OS, settings.DataDirectory, func() error {
				return validator.DeleteSigningRecord(vfs.Default, settings.DataDirectory)
			})
		},
	}
	cmdutil.AddRequiredFlag(command, new(string), cmdutil.ConfigFlagName, "configuration `FILE` of the validator")
	return command
}

func newDepotForceVotingCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "force-voting HEIGHT --config FILE",
		Short: "Let a stopped validator with a lost disk vote again, when too many of them stall the network",
		Long: "Let a stopped validator vote although its disk may lack votes up to HEIGHT. It counts as a Byzantine depot at those " +
			"heights, so follow the procedure in docs/consensus.md.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			height, err := cmdutil.ParseUnsigned("HEIGHT", arguments[0], 64)
			if err != nil {
				return err
			}
			settings := config.NewValidator()
			if err := cmdutil.LoadConfigFile(command, settings); err != nil {
				return err
			}
			key, err := cmdutil.ReadKeyFile(settings.KeyFile)
			if err != nil {
				return err
			}
			return durable.ModifyDataDirectory(durable.OS, settings.DataDirectory, func() error {
				return validator.OverrideSigningRecord(vfs.Default, settings.DataDirectory, key.GetPublicKey(), height)
			})
		},
	}
	cmdutil.AddRequiredFlag(command, new(string), cmdutil.ConfigFlagName, "configuration `FILE` of the validator")
	return command
}
