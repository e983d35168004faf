package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
)

func newArchiveCommand() *cobra.Command {
	var flags readerFlags
	var selection selectionFlags
	var directory string
	command := &cobra.Command{
		Use:   "archive --output DIR",
		Short: "Export audited rounds to a directory",
		Long: `Audit the selected rounds and write everything that their audit needs to a directory.
"fedledger audit --archive" verifies the directory offline, or through any static web server.
Repeat an interrupted export with the same directory; it keeps the blobs that it has.`,
		Example: "  fedledger archive --since 2027-01-01 --until 2027-01-31 --output january",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if directory == "" {
				return newUsageError("flag --output is required")
			}
			options, err := selection.parseOptions(command)
			if err != nil {
				return err
			}
			err = reportAudit(command, &flags, options, func(ctx context.Context, lightClient *client.Client, options audit.Options) (*audit.Report, error) {
				return audit.Export(ctx, lightClient, directory, options)
			})
			if err == nil {
				printLine(command.ErrOrStderr(), "wrote the archive to %s", directory)
			}
			return err
		},
	}
	flags.register(command)
	selection.register(command)
	command.Flags().StringVar(&directory, "output", "", "`DIR` of the archive; it must be new or empty (required)")
	return command
}
