package auditcmd

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/platform/archive/bucket"
	"github.com/ciderlane/fedledger/internal/platform/durable"
)

// maxExportRetryCount ends an export after an outage of its bucket of about three minutes.
const maxExportRetryCount = 30

// openBucket returns nil if location is a directory.
func openBucket(command *cobra.Command, location string, isFollowing bool) (audit.ArchiveStorage, error) {
	if !strings.HasPrefix(location, bucket.Scheme+"://") {
		if err := durable.CheckLocalPath("flag --output", location); err != nil {
			return nil, cmdutil.NewUsageError("%w, or s3://BUCKET/PREFIX", err)
		}
		return nil, nil
	}
	options := bucket.Options{OnOutage: func(err error) {
		cmdutil.PrintLine(command.ErrOrStderr(), "warning: retrying after: %v", err)
	}}
	if !isFollowing {
		options.MaxRetryCount = maxExportRetryCount
	}
	return bucket.Open(command.Context(), location, options)
}

func NewArchiveCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	var selection selectionFlags
	var location string
	var isFollowing bool
	command := &cobra.Command{
		Use:   "archive --output LOCATION",
		Short: "Export audited rounds to a directory or a bucket",
		Long: `Audit the selected rounds and write everything that their audit needs to a directory.
"fedledger audit --archive" verifies the directory offline, or through any static web server.
Repeat an interrupted export with the same directory; it keeps the blobs that it has.

With --follow, the archive is continuous: each round is appended as it finishes, in a few files.
It starts at --first-round, at --since or at the oldest retained round, and ends after --last-round
or with the first round after --until. Repeat the command to continue after a stop or a crash.
It waits through outages, and exits with 4 if a round expired before it was archived.

The location s3://BUCKET/PREFIX is in S3-compatible storage. The AWS_* variables and the shared
AWS files select the credentials, the region and the server, as for the AWS CLI.`,
		Example: "  fedledger archive --since 2027-01-01 --until 2027-01-31 --output january\n  fedledger archive --follow --output s3://history/2027",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if location == "" {
				return cmdutil.NewUsageError("flag --output is required")
			}
			options, err := selection.parseOptions(command)
			if err != nil {
				return err
			}
			if options.ArchiveStorage, err = openBucket(command, location, isFollowing); err != nil {
				return err
			}
			err = reportAudit(command, &flags, options, func(ctx context.Context, lightClient *client.Client, options audit.Options) (*audit.Report, error) {
				if isFollowing {
					return audit.FollowExport(ctx, lightClient, location, options)
				}
				return audit.Export(ctx, lightClient, location, options)
			})
			if err == nil {
				cmdutil.PrintLine(command.ErrOrStderr(), "wrote the archive to %s", location)
			}
			return err
		},
	}
	flags.Register(command)
	selection.register(command)
	command.Flags().StringVar(&location, "output", "",
		"`LOCATION` of the archive, a directory or an s3 URL; it must be new, empty or the one to resume (required)")
	command.Flags().BoolVar(&isFollowing, "follow", false, "keep appending each round as it finishes")
	command.MarkFlagsMutuallyExclusive("follow", "sample")
	return command
}
