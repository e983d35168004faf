package cli

import (
	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/protocol"
)

func newKeyCommand() *cobra.Command {
	return newGroupCommand("key", "Manage operator and delegate keys",
		&cobra.Command{
			Use:   "generate FILE",
			Short: "Write a new private key and print its public key",
			Args:  cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				key := protocol.GeneratePrivateKey()
				if err := keyfile.Write(arguments[0], key); err != nil {
					return newUsageError("%w", err)
				}
				printLine(command.OutOrStdout(), "%s", key.GetPublicKey())
				return nil
			},
		},
		&cobra.Command{
			Use:   "show FILE",
			Short: "Print the public key of a private key file",
			Args:  cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				key, err := readKeyFile(arguments[0])
				if err == nil {
					printLine(command.OutOrStdout(), "%s", key.GetPublicKey())
				}
				return err
			},
		})
}

func readKeyFile(path string) (*protocol.PrivateKey, error) {
	key, err := keyfile.Read(path)
	return key, markUsageError(err)
}
