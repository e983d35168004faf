package cli

import (
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

// readModel returns the model in the safetensors file at path, or the untrained built-in
// model if path is empty.
func readModel(path string) (*tensor.Model, error) {
	if path == "" {
		return crowding.NewInitialModel(0), nil
	}
	model, err := modelfile.Read(path)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return model, nil
}
