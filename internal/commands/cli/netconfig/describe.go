package netconfig

import (
	"io"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/protocol"
)

func PrintGroups(writer io.Writer, schema *protocol.Schema) {
	for groupIndex, elementCount := range schema.CountGroupElements() {
		group := &schema.Groups[groupIndex]
		cmdutil.PrintLine(writer, "  group %s: %d parameters, encoding %s", group.Name, elementCount, group.Encoding)
		if group.MinAlignedLength > 0 && group.Encoding.IsRotated() {
			cmdutil.PrintLine(writer, "    tensors of fewer than %d elements share rounding errors; "+
				"freeze those that no trainer changes",
				group.MinAlignedLength)
		}
	}
	if base := schema.FrozenBase; base != nil {
		cmdutil.PrintLine(writer, "  frozen base %s: %s, which each unit downloads once", base.Hash,
			cmdutil.FormatBytes(uint64(base.Size)))
	}
	for index := range schema.Tensors {
		if spec := &schema.Tensors[index]; spec.IsLookupTable {
			cmdutil.PrintLine(writer, "  lookup table %s: %d rows", spec.Name, spec.Shape[0])
		}
	}
}

func PrintDepot(writer io.Writer, depot *protocol.Depot) {
	cmdutil.PrintLine(writer, "  name %s", depot.Name)
	cmdutil.PrintLine(writer, "  operator key  %s", depot.OperatorKey)
	cmdutil.PrintLine(writer, "  validator key %s", depot.ValidatorKey)
	cmdutil.PrintLine(writer, "  VRF key       %s", depot.VRFKey)
	cmdutil.PrintLine(writer, "  store key     %s", depot.StoreKey)
	PrintEndpoints(writer, &depot.Endpoints)
}

func PrintEndpoints(writer io.Writer, endpoints *protocol.Endpoints) {
	cmdutil.PrintLine(writer, "  validator at %s", endpoints.ValidatorAddress)
	for _, store := range endpoints.Stores {
		cmdutil.PrintLine(writer, "  store %s at %s", store.Name, store.Address)
	}
}

func PrintConfig(writer io.Writer, config *protocol.Config, model protocol.ModelHashes) {
	schema := &config.Schema
	cmdutil.PrintLine(writer, "  model %s: %d tensors, %s per update", model.Model, len(schema.Tensors), cmdutil.FormatBytes(uint64(schema.GetBlobSize())))
	PrintGroups(writer, schema)
	PrintParameters(writer, &config.Parameters)
}

func PrintParameters(writer io.Writer, parameters *protocol.Parameters) {
	for _, parameter := range ListParameters(parameters) {
		cmdutil.PrintLine(writer, "  %s %s", parameter.Name, parameter.Value)
	}
}
