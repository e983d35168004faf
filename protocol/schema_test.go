package protocol_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newSchemaAtVersion4Limit returns a schema of 2^26 elements, followed by the tensors.
func newSchemaAtVersion4Limit(tensors ...protocol.TensorSpec) *protocol.Schema {
	schema := &protocol.Schema{
		Tensors: []protocol.TensorSpec{{Name: "a", DataType: protocol.DataTypeF32, Shape: []uint32{1 << 13, 1 << 13}}},
		Groups:  []protocol.GroupSpec{{Name: "weights", HasMomentum: true}},
	}
	schema.Tensors = append(schema.Tensors, tensors...)
	return schema
}

func newSpec(dataType protocol.DataType, group int, shape ...uint32) protocol.TensorSpec {
	spec := protocol.TensorSpec{Name: "b", DataType: dataType, Group: group, Shape: shape}
	spec.IsVerbatim = group == protocol.FrozenGroup
	return spec
}

// The Python auditor's test_aggregation_rules.py has the cases of both tests.
func TestSchemaNeedsVersion5(t *testing.T) {
	testutil.RequireNoError(t, protocol.CheckFieldVersions("schema", newSchemaAtVersion4Limit(), protocol.Version1))
	aligned, table := newSchemaAtVersion4Limit(), newSchemaAtVersion4Limit()
	aligned.Groups[0].IsAligned, table.Tensors[0].IsLookupTable = true, true
	for _, schema := range []*protocol.Schema{
		aligned, table,
		newSchemaAtVersion4Limit(newSpec(protocol.DataTypeF32, 0)),
		newSchemaAtVersion4Limit(newSpec(protocol.DataTypeF32, protocol.FrozenGroup, 0, 1<<27)),
		newSchemaAtVersion4Limit(newSpec(protocol.DataTypeF32, 0, 3<<26)),
		newSchemaAtVersion4Limit(newSpec(protocol.DataTypeI64, protocol.FrozenGroup, 3<<25)),
	} {
		testutil.RequireNoError(t, schema.Validate())
		config := protocol.Config{Schema: *schema}
		replacement := &protocol.Proposal{Action: protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config}}}
		for _, value := range []any{&protocol.Genesis{Config: config}, replacement} {
			testutil.RequireNoError(t, protocol.CheckFieldVersions("value", value, protocol.Version5))
			testchain.RequireCode(t, protocol.CheckFieldVersions("value", value, protocol.Version4), protocol.CodeUnsupportedVersion)
		}
	}
}

func TestInvalidTensorIsRefused(t *testing.T) {
	vector, frozen := newSpec(protocol.DataTypeF32, 0, 2), newSpec(protocol.DataTypeF32, protocol.FrozenGroup, 2, 2)
	vector.IsLookupTable, frozen.IsLookupTable = true, true
	for _, spec := range []protocol.TensorSpec{
		vector, frozen, newSpec(protocol.DataTypeF32, 0, 3<<26+1), newSpec(protocol.DataTypeI64, protocol.FrozenGroup, 3<<25+1),
		newSpec(protocol.DataTypeF32, 0, 1<<16, 1<<16, 1<<16, 1<<16),
	} {
		testchain.RequireCode(t, newSchemaAtVersion4Limit(spec).Validate(), protocol.CodeInvalidValue)
	}
}
