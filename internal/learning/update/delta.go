package update

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// rangeLength is the number of elements that the encoder holds at once. It is a multiple of every chunk length.
const rangeLength = 32 << 10

// vectorReader returns the elements of an update vector from start to end. They are valid until the next call.
type vectorReader func(start, end int) ([]float32, error)

// visitRanges passes the elements from start to end to visit, in consecutive ranges.
func (read vectorReader) visitRanges(start, end int, visit func(start int, values []float32)) error {
	for ; start < end; start += rangeLength {
		values, err := read(start, min(start+rangeLength, end))
		if err != nil {
			return err
		}
		visit(start, values)
	}
	return nil
}

// vectorPart locates a tensor in the update vector.
type vectorPart struct{ tensorIndex, start, end int }

// modelDelta computes ranges of the vector trained - base.
type modelDelta struct {
	base, trained *tensor.Model
	// parts is in the order of the vector.
	parts                     []vectorPart
	values                    []float32
	baseBuffer, trainedBuffer tensor.Tensor
}

func newModelDelta(schema *protocol.Schema, base, trained *tensor.Model) (*modelDelta, error) {
	// A further pass over a lazy model would cost as much as its encoding, which refuses a non-finite norm.
	checkModel := func(model *tensor.Model) error {
		if model.IsLazy() {
			return model.CheckShapes(schema)
		}
		return model.CheckSchema(schema)
	}
	if err := checkModel(base); err != nil {
		return nil, fmt.Errorf("base model: %w", err)
	}
	if err := checkModel(trained); err != nil {
		return nil, fmt.Errorf("trained model: %w", err)
	}
	delta := &modelDelta{base: base, trained: trained}
	for index, offset := range ComputeLayout(schema).TensorOffsets {
		if spec := &schema.Tensors[index]; spec.Group != protocol.FrozenGroup {
			delta.parts = append(delta.parts, vectorPart{index, offset, offset + spec.CountElements()})
		}
	}
	slices.SortFunc(delta.parts, func(a, b vectorPart) int { return a.start - b.start })
	return delta, nil
}

// readRange is a vectorReader.
func (d *modelDelta) readRange(start, end int) ([]float32, error) {
	d.values = slices.Grow(d.values[:0], end-start)[:end-start]
	clear(d.values)
	partIndex, _ := slices.BinarySearchFunc(d.parts, start+1, func(part vectorPart, end int) int {
		return part.end - end
	})
	for ; partIndex < len(d.parts) && d.parts[partIndex].start < end; partIndex++ {
		part := d.parts[partIndex]
		first := max(start, part.start)
		differences := d.values[first-start : min(end, part.end)-start]
		base, baseErr := d.base.ReadElements(part.tensorIndex, first-part.start, len(differences), &d.baseBuffer)
		trained, trainedErr := d.trained.ReadElements(part.tensorIndex, first-part.start, len(differences),
			&d.trainedBuffer)
		if err := cmp.Or(baseErr, trainedErr); err != nil {
			return nil, err
		}
		for index, value := range trained.Floats {
			differences[index] = value - base.Floats[index]
		}
		for index, value := range trained.Integers {
			differences[index] = float32(value - base.Integers[index])
		}
	}
	return d.values, nil
}

// ComputeDelta returns the vector trained - base, without the frozen tensors.
func ComputeDelta(schema *protocol.Schema, base, trained *tensor.Model) ([]float32, error) {
	delta, err := newModelDelta(schema, base, trained)
	if err != nil {
		return nil, err
	}
	return delta.readRange(0, ComputeLayout(schema).GetLength())
}
