package aggregate

import (
	"bytes"

	"github.com/ciderlane/fedledger/protocol"
)

// Files is a Version in memory, for simulations and tests.
type Files struct {
	Model, Quantized, Optimizer []byte
	Hashes                      protocol.ModelHashes
}

// GetVersion returns readers of f.
func (f *Files) GetVersion() *Version {
	return &Version{bytes.NewReader(f.Model), bytes.NewReader(f.Quantized), bytes.NewReader(f.Optimizer), f.Hashes}
}

// MemoryFile is an output that has the size of the file that is written to it.
type MemoryFile []byte

// WriteAt implements io.WriterAt for a range within m.
func (m MemoryFile) WriteAt(data []byte, offset int64) (int, error) {
	return copy(m[offset:], data), nil
}

func collectFiles(schema *protocol.Schema, hasSecondMoments bool, write func(Outputs) (protocol.ModelHashes, error),
) (*Files, error) {
	modelSize, quantizedSize, _ := GetFileSizes(schema)
	model, quantized := make(MemoryFile, modelSize), make(MemoryFile, quantizedSize)
	optimizer := make(MemoryFile, GetOptimizerSize(schema, hasSecondMoments))
	hashes, err := write(Outputs{model, quantized, optimizer})
	if err != nil {
		return nil, err
	}
	return &Files{model, quantized, optimizer, hashes}, nil
}

// NewInitialFiles is WriteInitialModel in memory.
func NewInitialFiles(schema *protocol.Schema, safetensors []byte) (*Files, error) {
	return collectFiles(schema, false, func(outputs Outputs) (protocol.ModelHashes, error) {
		return WriteInitialModel(nil, schema, bytes.NewReader(safetensors), outputs)
	})
}

// ComputeNextModel is WriteNextModel in memory.
func ComputeNextModel(config *protocol.Config, roundNumber uint64, base *Files, sum *Sum,
	included []protocol.CommittedUpdate,
) (*Files, error) {
	hasSecondMoments := HasNextSecondMoments(config, &base.Hashes, included)
	return collectFiles(&config.Schema, hasSecondMoments, func(outputs Outputs) (protocol.ModelHashes, error) {
		return WriteNextModel(config, roundNumber, base.GetVersion(), sum, included, outputs)
	})
}
