package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/platform/version"
	"github.com/ciderlane/fedledger/protocol"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release and the supported protocol versions",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cmdutil.PrintLine(command.OutOrStdout(), "fedledger %s (protocol versions 1 to %d, %s, %s/%s)",
				version.Get(), protocol.LatestVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return nil
		},
	}
}
