package tensor

import (
	"io"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// A lazy model has tensors without elements, and reads or computes each range when it is needed. Its
// memory is independent of its size. Only a function that says so accepts one; Load gives it its elements.

// rangeLength is the number of elements that a pass over a lazy model reads at once.
const rangeLength = 64 << 10

// A RangeReader fills the elements of output with those of a tensor from start on. The range starts at
// a multiple of protocol.ChunkLength, and ends at one or with the tensor. Calls may be concurrent.
type RangeReader func(output *Tensor, tensorIndex, start int) error

// NewLazyModel returns the model with the tensors of specs whose elements readRange supplies.
func NewLazyModel(specs []protocol.TensorSpec, readRange RangeReader) *Model {
	model := &Model{Tensors: make([]Tensor, len(specs)), readRange: readRange}
	for index, spec := range specs {
		model.Tensors[index] = Tensor{Name: spec.Name, DataType: spec.DataType, Shape: spec.Shape}
	}
	return model
}

// IsLazy reports whether the tensors of m lack their elements.
func (m *Model) IsLazy() bool { return m.readRange != nil }

// SetCloser makes Close close the file from which m reads.
func (m *Model) SetCloser(closer io.Closer) { m.closer = closer }

// Close releases the file of a lazy model. It does nothing for any other, or for nil.
func (m *Model) Close() {
	if m != nil && m.closer != nil {
		_ = m.closer.Close() // Nothing was written.
		m.closer = nil
	}
}

func (t *Tensor) countElements() int {
	return (&protocol.TensorSpec{Shape: t.Shape}).CountElements()
}

// resizeElements gives t count arbitrary elements of dataType.
func (t *Tensor) resizeElements(dataType protocol.DataType, count int) {
	if t.DataType, t.Floats, t.Integers = dataType, t.Floats[:0], t.Integers[:0]; dataType == protocol.DataTypeI64 {
		t.Integers = slices.Grow(t.Integers, count)[:count]
	} else {
		t.Floats = slices.Grow(t.Floats, count)[:count]
	}
}

func (t *Tensor) sliceElements(start, count int) Tensor {
	if t.DataType == protocol.DataTypeI64 {
		return Tensor{DataType: t.DataType, Integers: t.Integers[start : start+count]}
	}
	return Tensor{DataType: t.DataType, Floats: t.Floats[start : start+count]}
}

// ReadElements returns count elements of a tensor from start on, in the memory of m or of buffer. m may be lazy.
func (m *Model) ReadElements(tensorIndex, start, count int, buffer *Tensor) (Tensor, error) {
	whole := &m.Tensors[tensorIndex]
	if !m.IsLazy() {
		return whole.sliceElements(start, count), nil
	}
	skippedCount, end := start%protocol.ChunkLength, start+count
	alignedEnd := min(end+-end&(protocol.ChunkLength-1), whole.countElements())
	buffer.resizeElements(whole.DataType, alignedEnd-start+skippedCount)
	err := m.readRange(buffer, tensorIndex, start-skippedCount)
	return buffer.sliceElements(skippedCount, count), err
}

// visitElements passes the elements of a tensor to visit, in consecutive ranges. m may be lazy.
func (m *Model) visitElements(tensorIndex int, buffer *Tensor, visit func(start int, elements *Tensor) error) error {
	for start, count := 0, m.Tensors[tensorIndex].countElements(); start < count; start += rangeLength {
		elements, err := m.ReadElements(tensorIndex, start, min(rangeLength, count-start), buffer)
		if err == nil {
			err = visit(start, &elements)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Load returns m with its elements. It closes a lazy model.
func (m *Model) Load() (*Model, error) {
	if !m.IsLazy() {
		return m, nil
	}
	defer m.Close()
	loaded := NewModel(&protocol.Schema{Tensors: m.ListSpecs()})
	loaded.FrozenBase = m.FrozenBase
	for index := range loaded.Tensors {
		whole := &loaded.Tensors[index]
		for start, count := 0, whole.countElements(); start < count; start += rangeLength {
			elements := whole.sliceElements(start, min(rangeLength, count-start))
			if err := m.readRange(&elements, index, start); err != nil {
				return nil, err
			}
		}
	}
	return loaded, nil
}
