package protocol

import (
	"cmp"
	"slices"
)

// DataType is the safetensors element type of a tensor.
type DataType string

// Supported element types.
const (
	DataTypeF32 DataType = "F32"
	DataTypeI64 DataType = "I64"
)

// FrozenGroup is the group index of a tensor that updates do not change.
const FrozenGroup = -1

// TensorSpec describes one tensor of the model.
type TensorSpec struct {
	_        struct{} `cbor:",toarray"`
	Name     string   `json:"name"`
	DataType DataType `json:"dtype"`
	// Shape is empty for a zero-dimensional tensor.
	Shape []uint32 `json:"shape"`
	// Group is an index into Schema.Groups, or FrozenGroup.
	Group int `json:"group"`
	// IsNonNegative clamps the tensor at zero after aggregation, as a variance needs.
	IsNonNegative bool `json:"non_negative"`

	TensorSpecExtension `cbor:"extension" version:"2"`
}

// TensorSpecExtension holds the fields that later versions add to TensorSpec.
type TensorSpecExtension struct {
	// IsVerbatim marks a frozen tensor that is never quantized, and may be empty or hold infinities.
	IsVerbatim bool `cbor:"1,keyasint,omitempty,omitzero" json:"verbatim,omitzero"`
	// IsLookupTable marks a matrix, such as an embedding, of which training may use only a few rows.
	// Its coordinate limit stops shrinking at MaxLookupRowCount rows.
	IsLookupTable bool `cbor:"2,keyasint,omitempty,omitzero" json:"lookup_table,omitzero" version:"5"`
}

// CountElements returns the product of the shape of a validated tensor.
func (t *TensorSpec) CountElements() int {
	count := 1
	for _, dimension := range t.Shape {
		count *= int(dimension)
	}
	return count
}

// GroupSpec describes tensors that share one L2 bound, one quantization step and one encoding.
type GroupSpec struct {
	_    struct{} `cbor:",toarray"`
	Name string   `json:"name"`
	// HasMomentum is false for running statistics and integer buffers.
	HasMomentum bool `json:"momentum"`

	GroupSpecExtension `cbor:"extension" version:"2"`
}

// GroupSpecExtension holds the fields that later versions add to GroupSpec.
type GroupSpecExtension struct {
	Encoding Encoding `cbor:"1,keyasint,omitempty,omitzero" json:"encoding,omitzero" version:"2"`
	// IsAligned pads each tensor of the group to whole chunks. A chunk's rounding error spreads over
	// all its elements, so only then does a tensor that no trainer changes stay unchanged.
	IsAligned bool `cbor:"2,keyasint,omitempty,omitzero" json:"aligned,omitzero" version:"5"`
	// MinAlignedLength exempts the tensors with fewer elements from IsAligned. They share chunks with each other.
	MinAlignedLength uint32 `cbor:"3,keyasint,omitempty,omitzero" json:"min_aligned_length,omitzero" version:"5"`
}

// Schema fixes the tensors of the model and therefore the size of an update. An
// update holds the groups in order; a group holds its tensors in name order, padded
// to a whole number of chunks.
type Schema struct {
	_ struct{} `cbor:",toarray"`
	// Tensors is sorted bytewise by name.
	Tensors []TensorSpec `json:"tensors"`
	Groups  []GroupSpec  `json:"groups"`

	SchemaExtension `cbor:"extension" version:"5"`
}

// IsExactInCopy reports whether the 8-bit copy holds tensor with the same bytes as the model file.
func (s *Schema) IsExactInCopy(tensor *TensorSpec) bool {
	isStatistic := tensor.Group != FrozenGroup && !s.Groups[tensor.Group].HasMomentum
	return tensor.DataType == DataTypeI64 || tensor.IsNonNegative || tensor.IsVerbatim || isStatistic || tensor.CountElements() <= MaxExactElementCount
}

// ListQuantizedFrozenTensors returns the names of the frozen tensors whose values the 8-bit copy
// rounds. Only schemas that a release before 0.3 has inferred have any.
func (s *Schema) ListQuantizedFrozenTensors() (names []string) {
	for index := range s.Tensors {
		if tensor := &s.Tensors[index]; tensor.Group == FrozenGroup && !s.IsExactInCopy(tensor) {
			names = append(names, tensor.Name)
		}
	}
	return names
}

// CountGroupElements returns the number of elements in each group.
func (s *Schema) CountGroupElements() []int {
	counts := make([]int, len(s.Groups))
	for index := range s.Tensors {
		if tensor := &s.Tensors[index]; tensor.Group != FrozenGroup {
			counts[tensor.Group] += tensor.CountElements()
		}
	}
	return counts
}

// LayOutGroups returns the index of each tensor's first element within its group of an update, and the number
// of chunks in each group.
func (s *Schema) LayOutGroups() (tensorOffsets, chunkCounts []int) {
	tensorOffsets, chunkCounts = make([]int, len(s.Tensors)), make([]int, len(s.Groups))
	for groupIndex := range s.Groups {
		group, length := &s.Groups[groupIndex], 0
		chunkLength := group.Encoding.GetChunkLength()
		for index := range s.Tensors {
			if tensor := &s.Tensors[index]; tensor.Group == groupIndex {
				count, mask := tensor.CountElements(), 0
				if group.IsAligned && uint32(count) >= group.MinAlignedLength {
					mask = chunkLength - 1 // The length is a power of two.
				}
				tensorOffsets[index] = length + -length&mask
				length = tensorOffsets[index] + count + -count&mask
			}
		}
		chunkCounts[groupIndex] = (length + chunkLength - 1) / chunkLength
	}
	return tensorOffsets, chunkCounts
}

// CountGroupChunks returns the number of chunks in each group.
func (s *Schema) CountGroupChunks() []int {
	_, counts := s.LayOutGroups()
	return counts
}

// GetBlobSize returns the size in bytes of every update under s.
func (s *Schema) GetBlobSize() int {
	size := 0
	for groupIndex, chunkCount := range s.CountGroupChunks() {
		size += chunkCount * s.Groups[groupIndex].Encoding.GetChunkSize()
	}
	return size
}

// Validate checks names, order, shapes, groups and limits.
func (s *Schema) Validate() error {
	if len(s.Tensors) == 0 || len(s.Tensors) > MaxTensorCount {
		return Errorf(CodeInvalidValue, "schema has %d tensors, expected 1 to %d", len(s.Tensors), MaxTensorCount)
	}
	if len(s.Groups) == 0 || len(s.Groups) > MaxGroupCount {
		return Errorf(CodeInvalidValue, "schema has %d groups, expected 1 to %d", len(s.Groups), MaxGroupCount)
	}
	parameterCount := 0
	for index := range s.Tensors {
		tensor := &s.Tensors[index]
		if err := s.validateTensor(tensor); err != nil {
			return err
		}
		if index > 0 && s.Tensors[index-1].Name >= tensor.Name {
			return Errorf(CodeInvalidValue, "tensor %q is repeated or not sorted by name", tensor.Name)
		}
		if parameterCount += tensor.CountElements(); tensor.DataType == DataTypeI64 {
			parameterCount += tensor.CountElements()
		}
		if parameterCount > MaxParameterCount {
			return Errorf(CodeInvalidValue, "schema has more than %d parameters, with I64 counted twice", MaxParameterCount)
		}
	}
	for groupIndex, elementCount := range s.CountGroupElements() {
		name := s.Groups[groupIndex].Name
		if err := cmp.Or(validateName("group name", name, MaxNameSize), s.Groups[groupIndex].validateEncoding()); err != nil {
			return err
		}
		if elementCount == 0 || slices.ContainsFunc(s.Groups[:groupIndex], func(g GroupSpec) bool { return g.Name == name }) {
			return Errorf(CodeInvalidValue, "group %q is empty or occurs twice", name)
		}
	}
	return s.FrozenBase.validate()
}

func (s *Schema) validateTensor(tensor *TensorSpec) error {
	if err := validateName("tensor name", tensor.Name, MaxTensorNameSize); err != nil {
		return err
	}
	switch {
	case tensor.Name == "__metadata__":
		return Errorf(CodeInvalidValue, "tensor name %q is reserved by safetensors", tensor.Name)
	case tensor.DataType != DataTypeF32 && tensor.DataType != DataTypeI64:
		return Errorf(CodeInvalidValue, "tensor %q has dtype %q, expected F32 or I64", tensor.Name, tensor.DataType)
	case tensor.Group < FrozenGroup || tensor.Group >= len(s.Groups):
		return Errorf(CodeInvalidValue, "tensor %q has group %d, expected %d to %d",
			tensor.Name, tensor.Group, FrozenGroup, len(s.Groups)-1)
	case tensor.DataType == DataTypeI64 && tensor.Group != FrozenGroup && s.Groups[tensor.Group].HasMomentum:
		return Errorf(CodeInvalidValue, "I64 tensor %q is in group %q, which has momentum", tensor.Name, s.Groups[tensor.Group].Name)
	case tensor.IsVerbatim && tensor.Group != FrozenGroup:
		return Errorf(CodeInvalidValue, "tensor %q is verbatim but not frozen", tensor.Name)
	case tensor.IsLookupTable && (len(tensor.Shape) != 2 || tensor.Group == FrozenGroup || !s.Groups[tensor.Group].HasMomentum):
		return Errorf(CodeInvalidValue, "lookup table %q must have two dimensions and a group with momentum", tensor.Name)
	case len(tensor.Shape) > MaxTensorRank:
		return Errorf(CodeInvalidValue, "tensor %q has %d dimensions, limit is %d", tensor.Name, len(tensor.Shape), MaxTensorRank)
	}
	if slices.Contains(tensor.Shape, 0) && !tensor.IsVerbatim || tensor.multiplyDimensions() > MaxParameterCount {
		return Errorf(CodeInvalidValue, "tensor %q has shape %v, expected 1 to %d elements", tensor.Name, tensor.Shape, MaxParameterCount)
	}
	return nil
}

// multiplyDimensions returns the product of the dimensions that are not zero, up to MaxParameterCount + 1.
func (t *TensorSpec) multiplyDimensions() uint64 {
	product := uint64(1)
	for _, dimension := range t.Shape {
		product = min(product*uint64(max(dimension, 1)), MaxParameterCount+1)
	}
	return product
}

// exceedsVersion4Limit reports whether s, which need not be valid, is too large for versions 1 to 4.
func (s Schema) exceedsVersion4Limit() bool {
	var parameterCount uint64
	for index := range s.Tensors {
		product := s.Tensors[index].multiplyDimensions()
		if !slices.Contains(s.Tensors[index].Shape, 0) {
			parameterCount += product
		}
		if max(product, parameterCount) > maxVersion4ParameterCount {
			return true
		}
	}
	return false
}

// ModelHashes names the three files of one model version by their SHA-256.
type ModelHashes struct {
	_ struct{} `cbor:",toarray"`
	// Model is the canonical safetensors file.
	Model Hash `json:"model"`
	// Quantized is the 8-bit copy that units download.
	Quantized Hash `json:"quantized"`
	// Optimizer is the state of the server optimizer.
	Optimizer Hash `json:"optimizer"`

	ModelHashesExtension `cbor:"extension" version:"2"`
}
