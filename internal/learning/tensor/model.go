// Package tensor holds models in memory, reads and writes safetensors files, and
// infers a schema from a model. It reads only what the caller supplies.
//
// A safetensors file is a little-endian uint64 header size, a JSON header that maps
// each tensor name to its dtype, shape and data_offsets, and the tensor data. Parse
// accepts every valid file within the limits of package protocol. Encode writes the
// one canonical file of a model, which docs/model-formats.md specifies.
//
// A Model is safe for concurrent reads.
package tensor

import (
	"io"
	"math"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// Tensor is a named array in row-major order.
type Tensor struct {
	Name     string
	DataType protocol.DataType
	Shape    []uint32
	// Floats holds the elements of an F32 tensor.
	Floats []float32
	// Integers holds the elements of an I64 tensor.
	Integers []int64
}

// Model is a set of tensors.
type Model struct {
	// Tensors is sorted bytewise by name, like the tensors of a schema.
	Tensors []Tensor
	// FrozenBase is the hash of the file with the other tensors of the model, or zero.
	FrozenBase protocol.Hash

	// readRange is nil unless the model is lazy, and closer unless it then owns a file.
	readRange RangeReader
	closer    io.Closer
}

// NewModel returns a model of schema in which every element is zero.
func NewModel(schema *protocol.Schema) *Model {
	model := &Model{Tensors: make([]Tensor, len(schema.Tensors)), FrozenBase: schema.FrozenBase.GetHash()}
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		tensor := Tensor{Name: spec.Name, DataType: spec.DataType, Shape: spec.Shape}
		if spec.DataType == protocol.DataTypeI64 {
			tensor.Integers = make([]int64, spec.CountElements())
		} else {
			tensor.Floats = make([]float32, spec.CountElements())
		}
		model.Tensors[index] = tensor
	}
	return model
}

// Clone returns a model that shares no elements with m.
func (m *Model) Clone() *Model {
	tensors := slices.Clone(m.Tensors)
	for index := range tensors {
		tensors[index].Floats = slices.Clone(tensors[index].Floats)
		tensors[index].Integers = slices.Clone(tensors[index].Integers)
	}
	return &Model{Tensors: tensors, FrozenBase: m.FrozenBase, readRange: m.readRange}
}

// FindTensor returns the tensor with name, or nil.
func (m *Model) FindTensor(name string) *Tensor {
	if index, isFound := m.findIndex(name); isFound {
		return &m.Tensors[index]
	}
	return nil
}

func (m *Model) findIndex(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(m.Tensors, name, func(tensor Tensor, name string) int {
		return strings.Compare(tensor.Name, name)
	})
}

// ListSpecs returns the name, dtype and shape of each tensor. Every tensor is frozen.
func (m *Model) ListSpecs() []protocol.TensorSpec {
	specs := make([]protocol.TensorSpec, len(m.Tensors))
	for index, tensor := range m.Tensors {
		specs[index] = protocol.TensorSpec{Name: tensor.Name, DataType: tensor.DataType, Shape: tensor.Shape, Group: protocol.FrozenGroup}
	}
	return specs
}

// CheckSchema requires that m has exactly the tensors of schema, with their dtypes
// and shapes, and that every element is finite, or infinite in a verbatim tensor.
// Then m.Tensors and schema.Tensors have the same indexes.
func (m *Model) CheckSchema(schema *protocol.Schema) error {
	if err := m.CheckShapes(schema); err != nil {
		return err
	}
	for index := range m.Tensors {
		tensor, spec := &m.Tensors[index], &schema.Tensors[index]
		if count := len(tensor.Floats) + len(tensor.Integers); count != spec.CountElements() {
			return protocol.Errorf(protocol.CodeInvalidValue,
				"tensor %q has %d elements, expected %d for shape %v", spec.Name, count, spec.CountElements(),
				spec.Shape)
		}
		if err := CheckFloats(spec, tensor.Floats, 0); err != nil {
			return err
		}
	}
	return nil
}

// CheckShapes is CheckSchema without the elements. m may be lazy.
func (m *Model) CheckShapes(schema *protocol.Schema) error {
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		tensor := m.FindTensor(spec.Name)
		if tensor == nil {
			return protocol.Errorf(protocol.CodeInvalidValue, "tensor %q is missing", spec.Name)
		}
		if err := tensor.checkSpec(spec); err != nil {
			return err
		}
	}
	for index := range m.Tensors {
		if name := m.Tensors[index].Name; index >= len(schema.Tensors) || name != schema.Tensors[index].Name {
			return protocol.Errorf(protocol.CodeInvalidValue, "tensor %q is not in the schema", name)
		}
	}
	return nil
}

func (t *Tensor) checkSpec(spec *protocol.TensorSpec) error {
	if t.DataType != spec.DataType {
		return protocol.Errorf(protocol.CodeInvalidValue, "tensor %q has dtype %s, expected %s", t.Name, t.DataType, spec.DataType)
	}
	if !slices.Equal(t.Shape, spec.Shape) {
		return protocol.Errorf(protocol.CodeInvalidValue, "tensor %q has shape %v, expected %v", t.Name, t.Shape, spec.Shape)
	}
	return nil
}

// CheckFloats requires that floats, the elements of the tensor of spec from start on, are finite, or
// infinite in a verbatim tensor.
func CheckFloats(spec *protocol.TensorSpec, floats []float32, start int) error {
	for index, value := range floats {
		if !protocol.NewFloat32(value).IsFinite() && (!spec.IsVerbatim || !isInfinite(value)) {
			return protocol.Errorf(protocol.CodeInvalidValue,
				"tensor %q has %v at index %d, expected a finite value", spec.Name, value, start+index)
		}
	}
	return nil
}

func (t *Tensor) hasInfinity() bool { return slices.ContainsFunc(t.Floats, isInfinite) }

func isInfinite(value float32) bool { return math.IsInf(float64(value), 0) }
