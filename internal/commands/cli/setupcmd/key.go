package setupcmd

import (
	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/protocol"
)

func NewKeyCommand() *cobra.Command {
	return cmdutil.NewGroupCommand("key", "Manage operator and delegate keys",
		&cobra.Command{
			Use:   "generate FILE",
			Short: "Write a new private key and print its public key",
			Args:  cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				key := protocol.GeneratePrivateKey()
				if err := keyfile.Write(arguments[0], key); err != nil {
					return cmdutil.NewUsageError("%w", err)
				}
				cmdutil.PrintLine(command.OutOrStdout(), "%s", key.GetPublicKey())
				return nil
			},
		},
		&cobra.Command{
			Use:   "show FILE",
			Short: "Print the public key of a private key file",
			Args:  cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				key, err := cmdutil.ReadKeyFile(arguments[0])
				if err == nil {
					cmdutil.PrintLine(command.OutOrStdout(), "%s", key.GetPublicKey())
				}
				return err
			},
		})
}
