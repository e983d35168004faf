package tensor

import (
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestLookupTablesAreSelectedByNameAndShapeOrByPattern(t *testing.T) {
	tables := map[string][]uint32{
		"embedding.weight": {300, 64}, "model.embed_tokens.weight": {1000, 300}, "transformer.wte.weight": {300, 8},
		"stop_emb.weight": {300, 8}, "embeddings.2.weight": {300, 8}, "Embed_0/embedding": {300, 8},
		"embedding_1/embeddings:0": {300, 8}, "stop.weight": {2048, 128}, "memory": {5000, 4},
		"embeddings.stop.weight": {300, 64}, "decoder.embed_tokens.weight": {300, 64},
		"tables.route.0.weight": {300, 64},
	}
	others := map[string][]uint32{
		"hour_embedding.weight": {168, 64}, "member.weight": {300, 8}, "wide.weight": {2048, 129},
		"value_embedding.weight": {512, 7}, "value_embedding.bias": {512}, "dense/kernel:0": {4096, 8}, "dense/bias:0": {8},
		"query.lora_B.default.weight": {4096, 8}, "patch_embedding.hidden.weight": {1024, 32}, "position_embedding": {1, 512, 8},
		"lstm.weight_ih_l0": {2048, 8}, "lstm.bias_ih_l0": {2048}, "cell.weight_ih": {3072, 16}, "cell.bias_ih": {3072},
		"lm_head.weight": {4096, 8}, "output.weight": {4096, 8}, "embed_out.weight": {4096, 8},
		"mlp.up_proj.weight":         {4096, 8},
		"time_embed.linear_1.weight": {300, 8}, "Dense_0/kernel": {4096, 8}, "head.2.weight": {4096, 8},
	}
	var schema protocol.Schema
	for _, shapes := range []map[string][]uint32{tables, others} {
		for name, shape := range shapes {
			schema.Tensors = append(schema.Tensors, protocol.TensorSpec{Name: name, DataType: protocol.DataTypeF32, Shape: shape})
		}
	}
	slices.SortFunc(schema.Tensors, func(a, b protocol.TensorSpec) int { return strings.Compare(a.Name, b.Name) })
	model := NewModel(&schema)
	requireTables := func(options SchemaOptions, isExpected func(name string) bool) {
		t.Helper()
		inferred := testutil.RequireValue(InferSchema(model, options))
		testutil.RequireEqual(t, "alignment", inferred.Groups[0].IsAligned, options.Version >= protocol.Version5)
		for _, spec := range inferred.Tensors {
			testutil.RequireEqual(t, "mark of "+spec.Name, spec.IsLookupTable, isExpected(spec.Name))
		}
	}
	requireTables(SchemaOptions{Version: protocol.Version5}, func(name string) bool { return tables[name] != nil })
	requireTables(SchemaOptions{Version: protocol.Version4}, func(string) bool { return false })
	requireTables(SchemaOptions{Version: protocol.Version5, LookupPatterns: []string{""}}, func(string) bool { return false })
	requireTables(SchemaOptions{Version: protocol.Version5, LookupPatterns: []string{"dense/*"}},
		func(name string) bool { return name == "dense/kernel:0" })
	requireTables(SchemaOptions{Version: protocol.Version5, FrozenPatterns: []string{"memory"}},
		func(name string) bool { return tables[name] != nil && name != "memory" })
	for pattern, expected := range map[string]string{"absent": "matches no tensor", "*.bias": "matches no trained matrix"} {
		_, err := InferSchema(model, SchemaOptions{Version: protocol.Version5, LookupPatterns: []string{pattern}})
		checkError(t, err, expected)
	}
}
