package cli

import (
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/protocol"
)

func addEncodingFlag(flags *pflag.FlagSet, name *string) {
	flags.StringVar(name, "encoding", "", "encoding of the updates of weights, `1bit|2bit|int8` (default: 1bit, or int8 for a small model)")
}

func buildEncodingChange(_ *cobra.Command, arguments []string, ledger *governedLedger) (protocol.Action, error) {
	encoding, err := protocol.ParseEncoding(arguments[1])
	if err != nil {
		return protocol.Action{}, newUsageError("%w", err)
	}
	var names []string
	for _, group := range ledger.state.Next.Config.Schema.Groups {
		if names = append(names, group.Name); group.Name != arguments[0] {
			continue
		}
		if group.Encoding == encoding {
			err = newUsageError("group %s already has encoding %s", group.Name, encoding)
		}
		return protocol.Action{SetEncoding: &protocol.SetEncoding{Group: group.Name, Encoding: encoding}}, err
	}
	return protocol.Action{}, newUsageError("GROUP is %q, expected one of %q", arguments[0], names)
}

func printGroups(writer io.Writer, schema *protocol.Schema) {
	for groupIndex, elementCount := range schema.CountGroupElements() {
		group := &schema.Groups[groupIndex]
		printLine(writer, "  group %s: %d parameters, encoding %s", group.Name, elementCount, group.Encoding)
	}
}

// printUpdateSizeEffect shows how proposal changes the bytes that units send and depots store.
func printUpdateSizeEffect(writer io.Writer, current *protocol.Config, proposal *protocol.Proposal) {
	if proposal.Action.SetEncoding == nil && proposal.Action.ReplaceModel == nil {
		return
	}
	if merged, err := proposal.MergeConfig(current); err == nil && merged.Validate() == nil && merged.Schema.GetBlobSize() != current.Schema.GetBlobSize() {
		printLine(writer, "changes the size of an update from %s to %s",
			formatBytes(uint64(current.Schema.GetBlobSize())), formatBytes(uint64(merged.Schema.GetBlobSize())))
	}
}
