package cmdutil

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/protocol"
)

const ConfigFlagName = "config"

// LoadConfigFile loads the file that the --config flag of command names.
func LoadConfigFile(command *cobra.Command, settings config.File) error {
	return MarkUsageError(config.Load(command.Flag(ConfigFlagName).Value.String(), settings))
}

func ParseUnsigned(name, text string, bitCount int) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, bitCount)
	if err != nil {
		return 0, NewUsageError("%s is %q, expected an unsigned %d-bit integer", name, text, bitCount)
	}
	return value, nil
}

func ParseKeyArgument(name, text string) (protocol.PublicKey, error) {
	key, err := protocol.ParsePublicKey(text)
	if err != nil {
		return key, NewUsageError("%s: %w", name, err)
	}
	return key, nil
}

// NewGroupCommand returns a command that only holds subcommands. Calling it with an
// unknown subcommand is a usage error; calling it with none prints its help.
func NewGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  RejectUnknownSubcommand,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func RejectUnknownSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	command.SuggestionsMinimumDistance = 2
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return NewUsageError("unknown command %q; similar commands: %s", arguments[0], strings.Join(suggestions, ", "))
	}
	return NewUsageError("unknown command %q", arguments[0])
}

// AddTaskFlag adds a flag that names a task. usage states any default, which pflag would print as "(default default)".
func AddTaskFlag(command *cobra.Command, target *protocol.TaskName, name, usage string) {
	command.Flags().TextVar(target, name, protocol.DefaultTask, usage)
	command.Flags().Lookup(name).DefValue = ""
}

// TaskUsage describes the flag --task.
const TaskUsage = "select the task `NAME` instead of the task \"default\""
