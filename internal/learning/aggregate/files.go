package aggregate

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// Files holds one model version.
type Files struct {
	// Model is the canonical safetensors file.
	Model []byte
	// Quantized is the 8-bit copy that units download. Its scales are an input of the next version.
	Quantized []byte
	// Optimizer is the momentum state.
	Optimizer []byte
	Hashes    protocol.ModelHashes
}

// GetFileSizes returns the exact sizes of the files of every model under schema.
func GetFileSizes(schema *protocol.Schema) (modelSize, quantizedSize, optimizerSize int) {
	return tensor.ComputeFileLayout(schema.Tensors).Size, getQuantizedSize(schema), getOptimizerSize(schema)
}

// NewInitialFiles returns the files of the model in any safetensors file, with zero
// momentum. The model must match schema, which is valid, and be finite.
func NewInitialFiles(schema *protocol.Schema, safetensors []byte) (*Files, error) {
	model, err := tensor.Parse(safetensors)
	if err == nil {
		err = model.CheckSchema(schema)
	}
	if err != nil {
		return nil, fmt.Errorf("initial model: %w", err)
	}
	optimizer := optimizerFormat.newFile(getOptimizerSize(schema))
	canonical := model.Encode()
	return hashFiles(canonical, encodeQuantized(schema, tensor.ComputeFileLayout(schema.Tensors), canonical, nil), optimizer), nil
}

// RestoreFiles checks the model and optimizer state of a version that was computed elsewhere,
// and derives its 8-bit copy again. It refuses NaN and infinity, whose conversion to an
// integer differs between processors.
func RestoreFiles(config *protocol.Config, stored *Files) (*Files, error) {
	files, err := ComputeNextModel(config, 0, stored, NewSum(&config.Schema), nil)
	if err != nil {
		return nil, err
	}
	for offset := prefixSize; offset < len(files.Optimizer); offset += 4 {
		if !protocol.Float32(binary.LittleEndian.Uint32(files.Optimizer[offset:])).IsFinite() {
			return nil, protocol.Errorf(protocol.CodeInvalidValue, "optimizer state has a non-finite velocity at offset %d", offset)
		}
	}
	model, err := tensor.Parse(files.Model)
	if err != nil {
		return nil, err
	}
	files.Quantized = restoreQuantized(&config.Schema, tensor.ComputeFileLayout(config.Schema.Tensors), files.Model, files.Quantized)
	files.Hashes.Quantized = protocol.HashBytes(files.Quantized)
	if files.Hashes.HasDitheredCopies() {
		files.hashDitheredCopies(&config.Schema)
	}
	return files, model.CheckSchema(&config.Schema)
}

// ComputeNextModel applies the optimizer to base with the sum of a round's included updates.
// base.Hashes is from the ledger, and the caller has verified the three files of base
// against it. It modifies no argument. If included is empty, the result is equal to base.
func ComputeNextModel(config *protocol.Config, roundNumber uint64, base *Files, sum *Sum, included []protocol.CommittedUpdate) (*Files, error) {
	schema := &config.Schema
	layout := tensor.ComputeFileLayout(schema.Tensors)
	if len(base.Model) != layout.Size || !bytes.HasPrefix(base.Model, layout.Header) {
		return nil, protocol.Errorf(protocol.CodeMalformed, "base model of %d bytes is not a canonical file of the schema", len(base.Model))
	}
	if err := optimizerFormat.checkFile(base.Optimizer, getOptimizerSize(schema)); err != nil {
		return nil, err
	}
	if err := quantizedFormat.checkFile(base.Quantized, getQuantizedSize(schema)); err != nil {
		return nil, err
	}
	if err := sum.checkChunkCount(countChunks(schema)); err != nil {
		return nil, err
	}
	model, optimizer := bytes.Clone(base.Model), bytes.Clone(base.Optimizer)
	quantized, boundReduction := base.Quantized, base.Hashes.BoundReduction
	if len(included) > 0 {
		applyOptimizer(config, config.ListBounds(&base.Hashes), layout, model, optimizer, sum.invertRotation(roundNumber), len(included))
		quantized = encodeQuantized(schema, layout, model, base.Quantized)
		boundReduction = computeBoundReduction(config, &base.Hashes, included)
	}
	files := hashFiles(model, quantized, optimizer)
	files.Hashes.BoundReduction = boundReduction
	if len(included) == 0 {
		files.Hashes.Dithered = base.Hashes.Dithered
	} else if config.Parameters.HasDitheredCopies {
		files.hashDitheredCopies(schema)
	}
	return files, nil
}

func hashFiles(model, quantized, optimizer []byte) *Files {
	return &Files{Model: model, Quantized: quantized, Optimizer: optimizer, Hashes: protocol.ModelHashes{
		Model:     protocol.HashBytes(model),
		Quantized: protocol.HashBytes(quantized),
		Optimizer: protocol.HashBytes(optimizer),
	}}
}
