package cli

import (
	"os"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

// readModel returns the model in the safetensors file at path, or the untrained built-in
// model if path is empty.
func readModel(path string) (*tensor.Model, error) {
	if path == "" {
		return crowding.NewInitialModel(0), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	defer file.Close()
	model, err := tensor.Read(file)
	if err != nil {
		return nil, newUsageError("%s: %w", path, err)
	}
	return model, nil
}
