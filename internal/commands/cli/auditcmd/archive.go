package auditcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
)

func NewArchiveCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	var selection selectionFlags
	var directory string
	var isFollowing bool
	command := &cobra.Command{
		Use:   "archive --output DIR",
		Short: "Export audited rounds to a directory",
		Long: `Audit the selected rounds and write everything that their audit needs to a directory.
"fedledger audit --archive" verifies the directory offline, or through any static web server.
Repeat an interrupted export with the same directory; it keeps the blobs that it has.

With --follow, the archive is continuous: each round is appended as it finishes, in a few files.
It starts at --first-round, at --since or at the oldest retained round, and ends after --last-round
or with the first round after --until. Repeat the command to continue after a stop or a crash.
It waits through outages, and exits with 4 if a round expired before it was archived.`,
		Example: "  fedledger archive --since 2027-01-01 --until 2027-01-31 --output january\n  fedledger archive --follow --output history",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if directory == "" {
				return cmdutil.NewUsageError("flag --output is required")
			}
			options, err := selection.parseOptions(command)
			if err != nil {
				return err
			}
			err = reportAudit(command, &flags, options, func(ctx context.Context, lightClient *client.Client, options audit.Options) (*audit.Report, error) {
				if isFollowing {
					return audit.FollowExport(ctx, lightClient, directory, options)
				}
				return audit.Export(ctx, lightClient, directory, options)
			})
			if err == nil {
				cmdutil.PrintLine(command.ErrOrStderr(), "wrote the archive to %s", directory)
			}
			return err
		},
	}
	flags.Register(command)
	selection.register(command)
	command.Flags().StringVar(&directory, "output", "", "`DIR` of the archive; it must be new, empty or the one to resume (required)")
	command.Flags().BoolVar(&isFollowing, "follow", false, "keep appending each round as it finishes")
	command.MarkFlagsMutuallyExclusive("follow", "sample")
	return command
}
