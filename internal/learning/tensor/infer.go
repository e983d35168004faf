package tensor

import (
	"cmp"
	"path"
	"regexp"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// The groups of an inferred schema, in their order.
var (
	weightsGroup    = protocol.GroupSpec{Name: "weights", HasMomentum: true}
	statisticsGroup = protocol.GroupSpec{Name: "statistics"}
	countersGroup   = protocol.GroupSpec{Name: "counters"}
)

// The names of BatchNorm statistics in PyTorch, Keras and MXNet; in PaddlePaddle; and in Flax.
var (
	meanPattern     = regexp.MustCompile(`((^|[./_])(running|moving)_|(^|[./])_|(^|[./])batch_stats([./].*)?[./])mean(:\d+)?$`)
	variancePattern = regexp.MustCompile(`((^|[./_])(running|moving)_|(^|[./])_|(^|[./])batch_stats([./].*)?[./])(var|variance|stddev)(:\d+)?$`)
)

// SchemaOptions controls InferSchema.
type SchemaOptions struct {
	// FrozenPatterns holds the patterns, as in matchName, of the tensors that updates do not change.
	// Each pattern must match a tensor.
	FrozenPatterns []string
	// TrainedPatterns, unless empty, freezes the tensors that it does not match, and overrides the marks of a file.
	TrainedPatterns []string
	// LookupPatterns selects the lookup tables in the same way, instead of isLikelyLookupTable. The
	// empty pattern selects none.
	LookupPatterns []string
	// Version is the protocol version of the network. The schema has no default that needs a later one.
	Version uint64
	// Replaced, unless nil, is the schema of the model that a Checkpoint replaces.
	Replaced *protocol.Schema

	// entries holds the marks of a checkpoint by tensor name.
	entries map[string]headerEntry
}

// selectFrozen reports for each of specs whether it is frozen. isMarked tells what its file declares.
func (o *SchemaOptions) selectFrozen(specs []protocol.TensorSpec, isMarked func(index int) bool) ([]bool, error) {
	isFrozen, frozenErr := matchPatterns(specs, "--freeze", o.FrozenPatterns)
	isTrained, trainedErr := matchPatterns(specs, "--train", o.TrainedPatterns)
	if err := cmp.Or(frozenErr, trainedErr); err != nil {
		return nil, err
	}
	for index := range specs {
		isFrozen[index] = isFrozen[index] || !isTrained[index] && (len(o.TrainedPatterns) > 0 || isMarked(index))
	}
	return isFrozen, nil
}

// InferSchema returns a valid schema for model. I64 tensors form the group "counters",
// BatchNorm running statistics the group "statistics", and all others the group
// "weights", which alone has momentum. Empty groups are omitted, and empty tensors frozen.
// The 8-bit copy holds every frozen tensor exactly.
func InferSchema(model *Model, options SchemaOptions) (*protocol.Schema, error) {
	schema := &protocol.Schema{Tensors: model.ListSpecs()}
	isFrozen, err := options.selectFrozen(schema.Tensors, func(index int) bool {
		return options.entries[schema.Tensors[index].Name].isFrozen
	})
	if err != nil {
		return nil, err
	}
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		isEmpty := spec.CountElements() == 0
		isFrozen[index], spec.IsVerbatim = isFrozen[index] || isEmpty, isEmpty || model.Tensors[index].hasInfinity()
		if spec.IsVerbatim && !isFrozen[index] {
			return nil, protocol.Errorf(protocol.CodeInvalidValue, "tensor %q has an infinite element; if it is a constant such as a mask, name it with --freeze", spec.Name)
		}
	}
	for _, group := range []protocol.GroupSpec{weightsGroup, statisticsGroup, countersGroup} {
		groupIndex := len(schema.Groups)
		for index := range schema.Tensors {
			if spec := &schema.Tensors[index]; !isFrozen[index] && selectGroup(spec) == group {
				spec.Group = groupIndex
				schema.Groups = append(schema.Groups[:groupIndex], group)
			}
		}
	}
	if len(schema.Groups) == 0 {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "model has no tensor that is not frozen")
	}
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		spec.IsNonNegative = variancePattern.MatchString(spec.Name)
		// The flag is set only where it is needed, because protocol version 1 lacks it.
		spec.IsVerbatim = spec.IsVerbatim || isFrozen[index] && !schema.IsExactInCopy(spec)
	}
	if err := markLookupTables(schema, options); err != nil {
		return nil, err
	}
	if err := schema.Validate(); err != nil {
		return nil, err
	}
	if schema.Groups[0].HasMomentum && options.Version >= protocol.Version5 {
		alignWeights(schema)
	}
	return schema, nil
}

// Padding may add one chunk for each chunksPerPaddingChunk, or else minPaddingBudget chunks, which are 2 KB
// in 1bit. See journal/aligned-tensors.md.
const chunksPerPaddingChunk, minPaddingBudget = 8, 16

// alignWeights aligns as many tensors of the first group as the budget for padding allows, the longest first.
func alignWeights(schema *protocol.Schema) {
	group := &schema.Groups[0]
	group.Encoding = protocol.EncodingRotated1Bit // No later change of the encoding has longer chunks.
	packedCount := schema.CountGroupChunks()[0]
	maxCount := packedCount + max(packedCount/chunksPerPaddingChunk, minPaddingBudget)
	for group.IsAligned = true; schema.CountGroupChunks()[0] > maxCount; {
		group.MinAlignedLength = max(2, 2*group.MinAlignedLength)
	}
	group.Encoding = protocol.EncodingInt8
}

func matchPatterns(specs []protocol.TensorSpec, flagName string, patterns []string) ([]bool, error) {
	isMatched := make([]bool, len(specs))
	for _, pattern := range patterns {
		matchCount := 0
		for index := range specs {
			isMatch, err := matchName(pattern, specs[index].Name)
			if err != nil {
				return nil, protocol.Errorf(protocol.CodeInvalidValue, "%s pattern %q: %v", flagName, pattern, err)
			}
			if isMatch {
				isMatched[index] = true
				matchCount++
			}
		}
		if matchCount == 0 {
			return nil, protocol.Errorf(protocol.CodeInvalidValue, "%s pattern %q matches no tensor", flagName, pattern)
		}
	}
	return isMatched, nil
}

// matchName is path.Match, except that wildcards also match "/", which Keras and Flax use where
// PyTorch uses ".", and that a name matches itself even if it has brackets.
func matchName(pattern, name string) (bool, error) {
	if pattern == name {
		return true, nil
	}
	// No tensor name has a control character.
	return path.Match(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(name, "/", "\x00"))
}

func selectGroup(spec *protocol.TensorSpec) protocol.GroupSpec {
	switch {
	case spec.DataType == protocol.DataTypeI64:
		return countersGroup
	case meanPattern.MatchString(spec.Name) || variancePattern.MatchString(spec.Name):
		return statisticsGroup
	default:
		return weightsGroup
	}
}
