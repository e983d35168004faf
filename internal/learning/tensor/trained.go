package tensor

import "github.com/ciderlane/fedledger/protocol"

// ParseTrained parses the file that a trainer derived from base, and requires the tensors of base.
// A trainer with a dtype narrower than F32 has rounded base when it loaded it. ParseTrained adds
// that rounding error back, so that the difference from base is the effect of training alone.
func ParseTrained(file []byte, base *Model) (*Model, error) {
	model, entries, err := parseFile(file)
	if err != nil {
		return nil, err
	}
	specs := base.ListSpecs()
	for index := range specs {
		specs[index].IsVerbatim = base.Tensors[index].hasInfinity()
	}
	if err := model.CheckSchema(&protocol.Schema{Tensors: specs}); err != nil {
		return nil, err
	}
	for index, entry := range entries {
		if roundFloat := elementFormats[entry.DataType].roundFloat; roundFloat != nil && !specs[index].IsVerbatim {
			for elementIndex, value := range base.Tensors[index].Floats {
				model.Tensors[index].Floats[elementIndex] += value - roundFloat(value)
			}
		}
	}
	return model, nil
}
