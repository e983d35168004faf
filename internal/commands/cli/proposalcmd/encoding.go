package proposalcmd

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/protocol"
)

func buildEncodingChange(_ *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
	encoding, err := protocol.ParseEncoding(arguments[1])
	if err != nil {
		return protocol.Action{}, cmdutil.NewUsageError("%w", err)
	}
	var names []string
	for _, group := range ledger.State.Next.Config.Schema.Groups {
		names = append(names, group.Name)
		if group.Name != arguments[0] {
			continue
		}
		if group.Encoding == encoding {
			err = cmdutil.NewUsageError("group %s already has encoding %s", group.Name, encoding)
		}
		return protocol.Action{SetEncoding: &protocol.SetEncoding{Group: group.Name, Encoding: encoding}}, err
	}
	return protocol.Action{}, cmdutil.NewUsageError("GROUP is %q, expected one of %q", arguments[0], names)
}

// printUpdateSizeEffect shows how proposal changes the bytes that units send and depots store, and
// warns if it leaves too few updates for each slice.
func printUpdateSizeEffect(writer io.Writer, committee protocol.Committee, current *protocol.Config, proposal *protocol.Proposal) {
	if !proposal.Action.IsChangingConfig() && proposal.Action.SetEncoding == nil {
		return
	}
	merged, err := proposal.MergeConfig(current)
	if err != nil || merged.Validate(committee) != nil {
		return
	}
	supported := merged.SelectDefaultEncoding(protocol.MaxUnitCount)
	for _, group := range merged.Schema.Groups {
		if group.Encoding.GetSliceCount() > supported.GetSliceCount() {
			cmdutil.PrintLine(writer, "warning: sample_size %d and min_updates %d support at most encoding %s for this model size, so group %s learns more slowly with encoding %s",
				merged.Parameters.SampleSize, merged.Parameters.MinUpdates, supported, group.Name, group.Encoding)
		}
	}
	if merged.Schema.GetBlobSize() != current.Schema.GetBlobSize() {
		cmdutil.PrintLine(writer, "changes the size of an update from %s to %s",
			cmdutil.FormatBytes(uint64(current.Schema.GetBlobSize())), cmdutil.FormatBytes(uint64(merged.Schema.GetBlobSize())))
	}
}
