// Package setupcmd implements the commands that set up a network: key, depot and genesis.
package setupcmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

func NewGenesisCommand() *cobra.Command {
	return cmdutil.NewGroupCommand("genesis", "Assemble, inspect and sign the genesis file",
		newGenesisCreateCommand(), newGenesisShowCommand(), newGenesisSignCommand(), newGenesisMergeCommand())
}

func newGenesisCreateCommand() *cobra.Command {
	var model netconfig.ModelFlags
	var unitsPath, modelPath, outputPath string
	genesis := protocol.Genesis{Version: protocol.LatestVersion}
	command := &cobra.Command{
		Use:   "create --name NAME --units UNITS.csv DESCRIPTOR.json...",
		Short: "Assemble an unsigned genesis file from the descriptors of 4 to 16 depots",
		Long: "Assemble an unsigned genesis file from the descriptors of 4 to 16 depots, and write the initial model " +
			"beside it as " + initialModelFileName + ". The command needs no key, so anyone can run it.",
		Args: func(_ *cobra.Command, paths []string) error {
			if len(paths) < protocol.MinDepotCount || len(paths) > protocol.MaxDepotCount {
				return cmdutil.NewUsageError("the arguments name %s, but a network needs %d to %d depots",
					cmdutil.FormatCount(len(paths), "depot descriptor"), protocol.MinDepotCount, protocol.MaxDepotCount)
			}
			return nil
		},
	}
	cmdutil.AddRequiredFlag(command, &genesis.Name, "name", "`NAME` of the network")
	cmdutil.AddRequiredFlag(command, &unitsPath, "units", "CSV `FILE` of the initial units, with the columns key and name")
	command.Flags().StringVar(&modelPath, "model", "", "safetensors `FILE` of the initial model (default: the built-in crowding network)")
	command.Flags().StringVar(&outputPath, "output", genesisFileName, "genesis `FILE` to create")
	var retention netconfig.RetentionFlags
	retention.Register(command.Flags())
	model.Register(command.Flags())
	command.RunE = func(command *cobra.Command, descriptorPaths []string) (err error) {
		for depotIndex, path := range descriptorPaths {
			if genesis.Depots[depotIndex], err = ReadDepotDescriptor(path); err != nil {
				return err
			}
		}
		if genesis.Units, err = netconfig.ReadUnitList(unitsPath, true); err != nil {
			return err
		}
		slices.SortFunc(genesis.Units, protocol.CompareUnits)
		parameters := protocol.NewParameters(netconfig.DefaultRoundPeriod, nil)
		committee := protocol.NewCommittee(len(descriptorPaths))
		parameters.WriteQuorum, parameters.HasPrivateStopNames = uint8(committee.GetWriteQuorum()), true
		// A file does not tell whether it is trained. This default can delay the first release, but
		// the opposite one lets compromised units replace a trained model. See journal/adaptive-attacks.md.
		parameters.IsPretrained = modelPath != ""
		config, files, err := model.BuildConfig(modelPath, committee, parameters, genesis.Version, len(genesis.Units))
		if err != nil {
			return err
		}
		model.Parameters.SelectCopies(config)
		netconfig.BindEvaluators(&config.Parameters, &genesis.Depots)
		governed.HideStopNames(genesis.Units, &config.Parameters)
		genesis.Config, genesis.Model = *config, files.Hashes
		genesis.Retention = retention.BuildRetention(config.Parameters.RoundPeriod)
		network, err := protocol.NewNetwork(genesis)
		if err := cmp.Or(err, genesis.CheckKeyStrength(), governed.CheckTrainable(config, &protocol.Config{}, len(genesis.Units))); err != nil {
			return cmdutil.NewUsageError("%w", err)
		}
		modelOutputPath := filepath.Join(filepath.Dir(outputPath), initialModelFileName)
		if err := cmdutil.CheckAbsent(outputPath, modelOutputPath); err != nil {
			return err
		}
		if err := model.Source.WriteFrozenBase(filepath.Dir(outputPath)); err != nil {
			return err
		}
		if err := cmdutil.ReplaceFile(modelOutputPath, files.Model); err != nil {
			return err
		}
		if base := config.Schema.FrozenBase; base != nil {
			cmdutil.PrintLine(command.OutOrStdout(), "keep %s beside %s; each unit downloads its %s once",
				tensor.FormatFrozenBaseName(base.Hash), initialModelFileName, cmdutil.FormatBytes(uint64(base.Size)))
		}
		printQuorums(command.OutOrStdout(), &genesis)
		return writeNetwork(command.OutOrStdout(), outputPath, network)
	}
	return command
}

func newGenesisShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show FILE",
		Short: "Check a genesis file and print its content and signers",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			network, err := cmdutil.ReadGenesisFile(arguments[0], false)
			if err != nil {
				return err
			}
			writer, genesis := command.OutOrStdout(), &network.Genesis
			for depotIndex := range genesis.Depots.All() {
				cmdutil.PrintLine(writer, "depot %d", depotIndex)
				netconfig.PrintDepot(writer, &genesis.Depots[depotIndex])
			}
			unitCount := fmt.Sprintf("%d units", len(genesis.Units))
			if network.CheckUnitList() != nil {
				unitCount = "unit list omitted"
			}
			cmdutil.PrintLine(writer, "%s, %s", unitCount, governed.FormatRetention(genesis.Retention))
			netconfig.PrintConfig(writer, &genesis.Config, genesis.Model)
			printQuorums(writer, genesis)
			printNetworkStatus(writer, network)
			return nil
		},
	}
}

func newGenesisSignCommand() *cobra.Command {
	var keyPath, descriptorPath string
	command := &cobra.Command{
		Use:   "sign FILE --key FILE --depot DESCRIPTOR.json",
		Short: "Check that the genesis holds your depot unchanged, and add your signature",
		Args:  cobra.ExactArgs(1),
	}
	cmdutil.AddRequiredFlag(command, &keyPath, "key", "private key `FILE` of the operator")
	cmdutil.AddRequiredFlag(command, &descriptorPath, "depot", "the operator's own copy of the descriptor `FILE` of the depot")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := readDraftNetwork(arguments[0])
		if err != nil {
			return err
		}
		key, err := cmdutil.ReadKeyFile(keyPath)
		if err != nil {
			return err
		}
		depot, err := ReadDepotDescriptor(descriptorPath)
		if err != nil {
			return err
		}
		depotIndex, isFound := network.Genesis.Depots.GetOperatorKeys().FindDepot(key.GetPublicKey())
		if !isFound || protocol.HashValue(&network.Genesis.Depots[depotIndex]) != protocol.HashValue(&depot) {
			return fmt.Errorf("%s does not list the depot of %s, unchanged, under operator key %s", arguments[0], descriptorPath, key.GetPublicKey())
		}
		if err := cmp.Or(network.Genesis.CheckKeyStrength(), network.AddSignature(key)); err != nil {
			return err
		}
		return writeNetwork(command.OutOrStdout(), arguments[0], network)
	}
	return command
}

func newGenesisMergeCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "merge COPY... --output FILE",
		Short: "Combine the signatures of separately signed copies into the final genesis file",
		Args:  cobra.MinimumNArgs(1),
	}
	cmdutil.AddRequiredFlag(command, &outputPath, "output", "genesis `FILE` to create")
	command.RunE = func(command *cobra.Command, paths []string) error {
		networks, err := readSignedCopies(command.Context(), paths)
		if err != nil {
			return err
		}
		merged := networks[0]
		for index, network := range networks {
			if network.ID != merged.ID {
				return fmt.Errorf("%s has fingerprint %s, but %s has %s", paths[index], network.ID, paths[0], merged.ID)
			}
			for depotIndex, signature := range network.Signatures.All() {
				merged.Signatures = merged.Signatures.Add(depotIndex, signature)
			}
		}
		committee := merged.Genesis.Depots.GetCommittee()
		if err := merged.Signatures.CheckSigners(committee, committee.Len()); err != nil {
			printNetworkStatus(command.OutOrStdout(), merged)
			return err
		}
		if err := cmdutil.CheckAbsent(outputPath); err != nil {
			return err
		}
		if err := writeUnitGenesis(command.OutOrStdout(), outputPath, *merged); err != nil {
			return err
		}
		return writeNetwork(command.OutOrStdout(), outputPath, merged)
	}
	return command
}

// writeUnitGenesis writes network without its unit list beside genesisPath, if it verifies without that.
func writeUnitGenesis(writer io.Writer, genesisPath string, network protocol.Network) error {
	if network.UnitListHash == (protocol.Hash{}) {
		return nil
	}
	network.Genesis.Units = nil
	data, err := network.FormatFile()
	path := filepath.Join(filepath.Dir(genesisPath), "unit-"+filepath.Base(genesisPath))
	if err := cmp.Or(err, cmdutil.CheckAbsent(path)); err != nil {
		return err
	}
	cmdutil.PrintLine(writer, "%s omits the unit list; give it to units as their genesis file", path)
	return cmdutil.ReplaceFile(path, data)
}

// readSignedCopies verifies the genesis files at paths in parallel, and returns the error of the
// first invalid one. Only the first network keeps its unit list.
func readSignedCopies(ctx context.Context, paths []string) ([]*protocol.Network, error) {
	networks, errs := make([]*protocol.Network, len(paths)), make([]error, len(paths))
	_ = parallel.ForEach(ctx, len(paths), runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
		if networks[index], errs[index] = readDraftNetwork(paths[index]); errs[index] == nil && index > 0 {
			networks[index].Genesis.Units = nil
		}
		return errs[index]
	})
	return networks, cmp.Or(errs...)
}

// readDraftNetwork requires the unit list, which an operator must see before signing.
func readDraftNetwork(path string) (*protocol.Network, error) {
	network, err := cmdutil.ReadGenesisFile(path, false)
	if err != nil {
		return nil, err
	}
	return network, network.CheckUnitList()
}

func writeNetwork(writer io.Writer, path string, network *protocol.Network) error {
	data, err := network.FormatFile()
	if err == nil {
		err = cmdutil.ReplaceFile(path, data)
	}
	if err == nil {
		printNetworkStatus(writer, network)
	}
	return err
}

func printQuorums(writer io.Writer, genesis *protocol.Genesis) {
	committee := genesis.Depots.GetCommittee()
	cmdutil.PrintLine(writer, "%d depots, of which %d may be faulty: %d sign a block or a proposal, %d store an update, %d sign a model",
		committee.Len(), committee.GetMaxFaultyCount(), committee.GetQuorum(),
		genesis.Config.Parameters.WriteQuorum, committee.GetWeakQuorum())
}

func printNetworkStatus(writer io.Writer, network *protocol.Network) {
	genesis := &network.Genesis
	cmdutil.PrintLine(writer, "network %s, fingerprint %s", genesis.Name, network.ID)
	cmdutil.PrintLine(writer, "signed by %d of %d operators", network.Signatures.Signers.Len(), genesis.Depots.GetCommittee().Len())
	for depotIndex := range (genesis.Depots.GetCommittee().GetMembers() &^ network.Signatures.Signers).All() {
		cmdutil.PrintLine(writer, "  missing: %s", genesis.Depots[depotIndex].Name)
	}
}
