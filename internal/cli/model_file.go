package cli

import (
	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

// readModel returns the model in the safetensors file at path, or the untrained built-in
// model if path is empty.
func readModel(path string) (*tensor.Model, error) {
	if path == "" {
		return crowding.NewInitialModel(0), nil
	}
	data, err := readLimitedFile(path, protocol.MaxModelFileSize)
	if err != nil {
		return nil, err
	}
	model, err := tensor.Parse(data)
	if err != nil {
		return nil, newUsageError("%s: %w", path, err)
	}
	return model, nil
}
