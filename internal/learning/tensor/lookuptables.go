package tensor

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// A matrix without a telling name is a lookup table from this many rows, and rows per column. Dense
// layers rarely widen their input more than four times.
const minUnnamedRowCount, minUnnamedAspectRatio = 2048, 16

var (
	// tablePattern matches the names of embeddings in PyTorch, Keras and Flax, also within a container.
	tablePattern = regexp.MustCompile(`(?i)(^|[./_])(emb|embeds?|embeddings?|wte|wpe|lookups?|tables?)([_\d][^./]*)?` +
		`([./]\d+)*(([./][^./]+)?([./]\d+)*[./]weight|:\d+)?$`)
	// densePattern matches the names of dense layers that may be tall, and have no bias: the factors of a low-rank
	// adapter, output layers and projections. Only the layer's own name counts, and not that of its parents.
	densePattern = regexp.MustCompile(`(?i)(^|[./_])lora([./_]|$)|(^|[./])kernel(:\d+)?$|(^|[./_])(head|out|output|` +
		`logits|classifier|decoder|generator|unembed|proj|projection|fc|linear|dense|hidden|mlp)` +
		`[_\d]*([./]\d+)*([./]weight)?$`)
	// weightPattern also matches the suffix that a weight shares with its bias, as in an LSTM's "weight_ih_l0".
	weightPattern = regexp.MustCompile(`(weight|kernel)([_:][^./]*)?$`)
)

// markLookupTables sets IsLookupTable on the trained matrices that options selects.
func markLookupTables(schema *protocol.Schema, options SchemaOptions) error {
	mayBeLookupTable := func(spec *protocol.TensorSpec) bool {
		return len(spec.Shape) == 2 && spec.Group != protocol.FrozenGroup && schema.Groups[spec.Group].HasMomentum
	}
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		if len(options.LookupPatterns) > 0 || options.Version < protocol.Version5 || !mayBeLookupTable(spec) ||
			spec.Shape[0] <= protocol.MaxLookupRowCount { // The mark would have no effect.
			continue
		}
		spec.IsLookupTable = *cmp.Or(options.entries[spec.Name].isLookupTable, new(isLikelyLookupTable(schema, spec)))
	}
	for _, pattern := range options.LookupPatterns {
		if pattern == "" {
			continue
		}
		isMatched, err := matchPatterns(schema.Tensors, "--lookup-table", []string{pattern})
		if err != nil {
			return err
		}
		hasMatch := false
		for index := range schema.Tensors {
			if spec := &schema.Tensors[index]; isMatched[index] && mayBeLookupTable(spec) {
				spec.IsLookupTable, hasMatch = true, true
			}
		}
		if !hasMatch {
			return protocol.Errorf(protocol.CodeInvalidValue, "--lookup-table pattern %q matches no trained matrix", pattern)
		}
	}
	return nil
}

// isLikelyLookupTable reports whether the matrix spec is an embedding, for a file that does not
// declare that. An embedding has no bias.
func isLikelyLookupTable(schema *protocol.Schema, spec *protocol.TensorSpec) bool {
	rowCount, columnCount := spec.Shape[0], spec.Shape[1]
	isTall := rowCount >= minUnnamedRowCount && rowCount/minUnnamedAspectRatio >= columnCount
	if densePattern.MatchString(spec.Name) || !isTall && !tablePattern.MatchString(spec.Name) {
		return false
	}
	biasName := weightPattern.ReplaceAllString(spec.Name, "bias$2")
	_, hasBias := slices.BinarySearchFunc(schema.Tensors, biasName, func(other protocol.TensorSpec, name string) int {
		return strings.Compare(other.Name, name)
	})
	return biasName == spec.Name || !hasBias
}
