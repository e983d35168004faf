package unitcmd

import (
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/language"
	"golang.org/x/text/search"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/cli/proposalcmd"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// minKeyPrefixLength keeps the number of a stop from matching keys.
const minKeyPrefixLength = 6

type foundUnit struct {
	protocol.Unit
	// LedgerName is a pseudonym if the name is private.
	LedgerName string `json:"ledger_name"`
	IsRevoked  bool   `json:"revoked"`
}

func NewUnitFindCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	command := &cobra.Command{
		Use:   "find [TEXT] [--names UNITS.csv]",
		Short: "Find units by the name of their stop, or stops by their unit",
		Long: `List the units whose stop name or pseudonym contains TEXT, or whose key starts with it. Without TEXT,
list all. The explorer can load the output of --json.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags.Register(command)
	namesPath := command.Flags().String("names", "", netconfig.StopNamesUsage)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		names, err := netconfig.ReadStopNames(*namesPath)
		if err != nil {
			return err
		}
		ledger, err := proposalcmd.OpenGovernedLedger(command, &flags)
		if err != nil {
			return err
		}
		defer ledger.Client.Close()
		if *namesPath == "" && ledger.State.Next.Config.Parameters.HasPrivateStopNames {
			cmdutil.PrintLine(command.ErrOrStderr(), "stop names are private; pass the enrollment file with --names")
		}
		units := findUnits(ledger.State, names, strings.TrimSpace(strings.Join(arguments, "")))
		if flags.IsJSON {
			return cmdutil.WriteJSON(command.OutOrStdout(), units)
		}
		table := cmdutil.NewTable(command.OutOrStdout(), "UNIT", "REVOKED", "STOP")
		for _, unit := range units {
			table.AddRow(unit.Key, unit.IsRevoked, unit.Name)
		}
		return table.Flush()
	}
	return command
}

// findUnits ignores case and accents.
func findUnits(state *governance.State, names netconfig.StopNames, text string) []foundUnit {
	var waitingUnits []protocol.Unit
	for _, waiting := range state.Record.WaitingUnits {
		waitingUnits = append(waitingUnits, waiting.Unit)
	}
	found, pattern := []foundUnit{}, search.New(language.Und, search.Loose).CompileString(text)
	for listIndex, units := range [][]protocol.Unit{state.Next.Units.Active, waitingUnits, state.Next.Units.Revoked} {
		for _, unit := range units {
			name := names.GetName(unit)
			matchIndex, _ := pattern.IndexString(name + "\n" + unit.Name)
			if text == "" || matchIndex >= 0 || len(text) >= minKeyPrefixLength && strings.HasPrefix(unit.Key.String(), strings.ToLower(text)) {
				found = append(found, foundUnit{Unit: protocol.Unit{Key: unit.Key, Name: name}, LedgerName: unit.Name, IsRevoked: listIndex == 2})
			}
		}
	}
	return found
}
