package cli

import (
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/protocol"
)

func addEncodingFlag(flags *pflag.FlagSet, name *string) {
	flags.StringVar(name, "encoding", "", "`ENCODING` of the updates of weights: "+protocol.EncodingNames+
		" (default: 1bit with the most slices that the sample supports, or int8 for a small model)")
}

func buildEncodingChange(_ *cobra.Command, arguments []string, ledger *governedLedger) (protocol.Action, error) {
	encoding, err := protocol.ParseEncoding(arguments[1])
	if err != nil {
		return protocol.Action{}, newUsageError("%w", err)
	}
	var names []string
	for _, group := range ledger.state.Next.Config.Schema.Groups {
		names = append(names, group.Name)
		if group.Name != arguments[0] {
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
		if group.MinAlignedLength > 0 && group.Encoding.IsRotated() {
			printLine(writer, "    tensors of fewer than %d elements share rounding errors; "+
				"freeze those that no trainer changes",
				group.MinAlignedLength)
		}
	}
	if base := schema.FrozenBase; base != nil {
		printLine(writer, "  frozen base %s: %s, which each unit downloads once", base.Hash,
			formatBytes(uint64(base.Size)))
	}
	for index := range schema.Tensors {
		if spec := &schema.Tensors[index]; spec.IsLookupTable {
			printLine(writer, "  lookup table %s: %d rows", spec.Name, spec.Shape[0])
		}
	}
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
			printLine(writer, "warning: sample_size %d and min_updates %d support at most encoding %s for this model size, so group %s learns more slowly with encoding %s",
				merged.Parameters.SampleSize, merged.Parameters.MinUpdates, supported, group.Name, group.Encoding)
		}
	}
	if merged.Schema.GetBlobSize() != current.Schema.GetBlobSize() {
		printLine(writer, "changes the size of an update from %s to %s",
			formatBytes(uint64(current.Schema.GetBlobSize())), formatBytes(uint64(merged.Schema.GetBlobSize())))
	}
}
