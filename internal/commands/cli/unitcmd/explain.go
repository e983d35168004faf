package unitcmd

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

func NewUnitExplainCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	var keyText string
	var round uint64
	command := &cobra.Command{
		Use:   "explain [--round R] [--key KEY]",
		Short: "Explain why a unit's update was or was not counted in a round",
		Long: "Explain, from the verified manifest, why a unit's update was or was not counted in a round.\n" +
			"Without --key, the unit, the genesis file and the mirrors are those of --config.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := selectUnitKey(command, &flags, keyText)
			if err != nil {
				return err
			}
			lightClient, err := flags.OpenClient(command, "")
			if err != nil {
				return err
			}
			defer lightClient.Close()
			result, err := lightClient.Sync(command.Context())
			if err != nil {
				return err
			}
			if round == 0 && result.View.LastSummary == nil {
				return fmt.Errorf("%w: no round has ended yet", client.ErrUnavailable)
			}
			explanation, err := lightClient.ExplainUpdate(command.Context(), cmp.Or(round, result.View.GetRound().Number-1), key)
			if err != nil {
				return err
			}
			if flags.IsJSON {
				return cmdutil.WriteJSON(command.OutOrStdout(), explanation)
			}
			subject := fmt.Sprint("round ", explanation.Round)
			if explanation.Task != protocol.DefaultTask {
				subject += " of task " + explanation.Task.String()
			}
			cmdutil.PrintLine(command.OutOrStdout(), "%s: %s: %s", subject, explanation.Status, explanation.Reason)
			return nil
		},
	}
	flags.Register(command)
	command.Flags().StringVar(&keyText, "key", "", "public `KEY` of the unit")
	command.Flags().Uint64Var(&round, "round", 0, "round number `R` (default: the last one that ended)")
	return command
}

// selectUnitKey parses keyText. If that is empty, it returns the key of the configured unit, and
// fills the flags that were not given from its configuration.
func selectUnitKey(command *cobra.Command, flags *cmdutil.ReaderFlags, keyText string) (protocol.PublicKey, error) {
	if keyText != "" {
		return cmdutil.ParseKeyArgument("--key", keyText)
	}
	settings := config.NewUnit()
	if err := cmdutil.LoadConfigFile(command, settings); err != nil {
		return protocol.PublicKey{}, err
	}
	if !command.Flags().Changed("genesis") {
		flags.GenesisPath = settings.GenesisFile
	}
	if len(flags.StoreURLs) == 0 {
		flags.StoreURLs = settings.MirrorURLs
	}
	if len(flags.StoreURLs) == 0 && !command.Flags().Changed("genesis") {
		flags.UnitStorage = unit.NewReadOnlyStorage(vfs.Default, settings.DataDirectory)
	}
	return readUnitKey(settings)
}

func readUnitKey(settings *config.Unit) (protocol.PublicKey, error) {
	key, err := keyfile.Read(filepath.Join(settings.DataDirectory, unit.KeyFileName))
	if err != nil {
		return protocol.PublicKey{}, cmdutil.NewUsageError("read the unit key, which `fedledger unit` generates on its first start: %w", err)
	}
	return key.GetPublicKey(), nil
}
