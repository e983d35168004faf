package tensor

import "github.com/ciderlane/fedledger/protocol"

// OpenTrained returns the lazy model in the file that a trainer derived from base, which may be lazy. It requires
// the tensors of base, and finite elements except in a tensor with infinities in base.
//
// A trainer with a dtype narrower than F32 has rounded base when it loaded it. OpenTrained adds
// that rounding error back, so that the difference from base is the effect of training alone.
func OpenTrained(file Content, base *Model) (*Model, error) {
	model, entries, err := openFile(file)
	if err != nil {
		return nil, err
	}
	specs := base.ListSpecs()
	if err := model.CheckShapes(&protocol.Schema{Tensors: specs}); err != nil {
		return nil, err
	}
	var buffer Tensor
	for index := range specs {
		spec := &specs[index]
		checkElements := func(start int, elements *Tensor) error { return CheckFloats(spec, elements.Floats, start) }
		err := model.visitElements(index, &buffer, checkElements)
		if err == nil && elementFormats[entries[index].DataType].roundFloat == nil {
			continue
		}
		if err := base.visitElements(index, &buffer, func(_ int, elements *Tensor) error {
			spec.IsVerbatim = spec.IsVerbatim || elements.hasInfinity()
			return nil
		}); err != nil {
			return nil, err
		}
		if err != nil && spec.IsVerbatim {
			err = model.visitElements(index, &buffer, checkElements)
		}
		if err != nil {
			return nil, err
		}
	}
	return NewLazyModel(specs, func(output *Tensor, tensorIndex, start int) error {
		roundFloat := elementFormats[entries[tensorIndex].DataType].roundFloat
		if err := model.readRange(output, tensorIndex, start); err != nil || roundFloat == nil ||
			specs[tensorIndex].IsVerbatim {
			return err
		}
		elements, err := base.ReadElements(tensorIndex, start, len(output.Floats), new(Tensor))
		for index, value := range elements.Floats {
			output.Floats[index] += value - roundFloat(value)
		}
		return err
	}), nil
}
