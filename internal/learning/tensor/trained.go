package tensor

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// OpenTrained returns the lazy model in the file that a trainer derived from base, which may be lazy. A tensor that
// the file omits is unchanged. It requires finite elements, except in a tensor with infinities in base.
//
// A trainer with a dtype narrower than F32 has rounded base when it loaded it. OpenTrained adds
// that rounding error back, so that the difference from base is the effect of training alone.
func OpenTrained(file Content, base *Model) (*Model, error) {
	model, entries, err := openChangedTensors(file, base)
	if err != nil {
		return nil, err
	}
	specs := base.ListSpecs()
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
	trained := NewLazyModel(specs, func(output *Tensor, tensorIndex, start int) error {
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
	})
	trained.FrozenBase = base.FrozenBase
	return trained, nil
}

// openChangedTensors returns a lazy model with the tensors of base, and the entry of each. It ignores other tensors
// only in a complete checkpoint of a model with a frozen base, so that a misspelled name is an error.
func openChangedTensors(file Content, base *Model) (*Model, []headerEntry, error) {
	header, err := openFile(file, checkpointLimits)
	if err != nil {
		return nil, nil, err
	}
	unknownName, entries := "", make([]headerEntry, len(base.Tensors))
	for index, tensor := range base.Tensors {
		entries[index] = headerEntry{name: tensor.Name, DataType: string(tensor.DataType), Shape: tensor.Shape}
	}
	for _, entry := range header.entries {
		if index, isFound := base.findIndex(entry.name); isFound {
			entries[index] = entry
		} else {
			unknownName = cmp.Or(unknownName, entry.name)
		}
	}
	isMissing := func(entry headerEntry) bool { return entry.data == nil }
	if index := slices.IndexFunc(entries, isMissing); unknownName != "" && index >= 0 {
		return nil, nil, protocol.Errorf(protocol.CodeInvalidValue, "tensor %q is missing, and %q is not in the schema",
			entries[index].name, unknownName)
	} else if unknownName != "" && base.FrozenBase == (protocol.Hash{}) {
		return nil, nil, protocol.Errorf(protocol.CodeInvalidValue, "tensor %q is not in the schema", unknownName)
	}
	model := openEntries(entries)
	readFile := model.readRange
	model.readRange = func(output *Tensor, tensorIndex, start int) error {
		if entries[tensorIndex].data != nil {
			return readFile(output, tensorIndex, start)
		}
		elements, err := base.ReadElements(tensorIndex, start, len(output.Floats)+len(output.Integers), new(Tensor))
		copy(output.Floats, elements.Floats)
		copy(output.Integers, elements.Integers)
		return err
	}
	return model, entries, model.CheckShapes(&protocol.Schema{Tensors: base.ListSpecs()})
}
