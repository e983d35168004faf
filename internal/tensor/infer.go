package tensor

import (
	"path"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// The groups of an inferred schema, in their order.
var (
	weightsGroup    = protocol.GroupSpec{Name: "weights", HasMomentum: true}
	statisticsGroup = protocol.GroupSpec{Name: "statistics"}
	countersGroup   = protocol.GroupSpec{Name: "counters"}
)

// The last name components of BatchNorm statistics in PyTorch and Keras.
var (
	meanNames     = []string{"running_mean", "moving_mean"}
	varianceNames = []string{"running_var", "moving_variance"}
)

// SchemaOptions controls InferSchema.
type SchemaOptions struct {
	// FrozenPatterns holds path.Match patterns of the tensors that updates do not change.
	// Each pattern must match a tensor.
	FrozenPatterns []string
}

// InferSchema returns a valid schema for model. I64 tensors form the group "counters",
// BatchNorm running statistics the group "statistics", and all others the group
// "weights", which alone has momentum. Empty groups are omitted.
func InferSchema(model *Model, options SchemaOptions) (*protocol.Schema, error) {
	schema := &protocol.Schema{Tensors: model.ListSpecs()}
	isFrozen, err := matchPatterns(schema.Tensors, options.FrozenPatterns)
	if err != nil {
		return nil, err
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
		schema.Tensors[index].IsNonNegative = hasLastComponent(schema.Tensors[index].Name, varianceNames)
	}
	if err := schema.Validate(); err != nil {
		return nil, err
	}
	return schema, nil
}

func matchPatterns(specs []protocol.TensorSpec, patterns []string) ([]bool, error) {
	isMatched := make([]bool, len(specs))
	for _, pattern := range patterns {
		matchCount := 0
		for index := range specs {
			isMatch, err := path.Match(pattern, specs[index].Name)
			if err != nil {
				return nil, protocol.Errorf(protocol.CodeInvalidValue, "frozen pattern %q: %v", pattern, err)
			}
			if isMatch {
				isMatched[index] = true
				matchCount++
			}
		}
		if matchCount == 0 {
			return nil, protocol.Errorf(protocol.CodeInvalidValue, "frozen pattern %q matches no tensor", pattern)
		}
	}
	return isMatched, nil
}

func selectGroup(spec *protocol.TensorSpec) protocol.GroupSpec {
	switch {
	case spec.DataType == protocol.DataTypeI64:
		return countersGroup
	case hasLastComponent(spec.Name, meanNames) || hasLastComponent(spec.Name, varianceNames):
		return statisticsGroup
	default:
		return weightsGroup
	}
}

func hasLastComponent(name string, components []string) bool {
	return slices.Contains(components, name[strings.LastIndexAny(name, "./")+1:])
}
