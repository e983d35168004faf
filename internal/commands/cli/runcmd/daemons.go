// Package runcmd implements the commands that run a daemon or a devnet.
package runcmd

import (
	"context"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/unitcmd"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
)

func NewValidatorCommand() *cobra.Command {
	return newDaemonCommand("validator", "Run a depot's validator, which orders the ledger", config.NewValidator(), daemon.RunValidator)
}

func NewStoreCommand() *cobra.Command {
	return newDaemonCommand("store", "Run a depot's store, which keeps updates and serves all clients", config.NewStore(), daemon.RunStore)
}

func NewEvaluatorCommand() *cobra.Command {
	return newDaemonCommand("evaluator", "Run a depot's evaluator, which judges release candidates on validation data",
		config.NewEvaluator(), daemon.RunEvaluator)
}

func NewUnitCommand() *cobra.Command {
	command := newDaemonCommand("unit", "Run a unit, which trains and uploads when it is sampled", config.NewUnit(), daemon.RunUnit)
	// Other users may traverse the data directory, but read only the model and the forecast.
	command.PreRun = func(*cobra.Command, []string) { syscall.Umask(0o077) }
	command.AddCommand(unitcmd.NewUnitInitCommand(), unitcmd.NewUnitCheckCommand(), unitcmd.NewUnitExplainCommand(), unitcmd.NewUnitFindCommand())
	return command
}

// newDaemonCommand returns a command that loads its configuration file into settings and
// calls run until the process is interrupted.
func newDaemonCommand[Settings config.File](role, short string, settings Settings,
	run func(context.Context, Settings, daemon.Environment) error,
) *cobra.Command {
	command := &cobra.Command{
		Use:   role + " --config FILE",
		Short: short,
		Args:  cmdutil.RejectUnknownSubcommand,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := cmdutil.LoadConfigFile(command, settings); err != nil {
				return err
			}
			environment := daemon.NewEnvironment(command.ErrOrStderr())
			environment.Stack.Dial = cmdutil.DialContext
			return run(command.Context(), settings, environment)
		},
	}
	command.PersistentFlags().String(cmdutil.ConfigFlagName, role+".toml", "TOML configuration `FILE`")
	return command
}
