package aggregate

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// Version is one model version, whose files the caller has verified against Hashes.
type Version struct {
	// Model is the canonical safetensors file.
	Model tensor.Content
	// Quantized is the 8-bit copy that units download. Its scales are an input of the next version.
	Quantized tensor.Content
	// Optimizer is the state of the server optimizer.
	Optimizer tensor.Content
	Hashes    protocol.ModelHashes
}

// Outputs receives the files of a version, in concurrent writes that do not overlap. A file whose
// field is nil is only hashed. After an error, the files are incomplete.
type Outputs struct{ Model, Quantized, Optimizer io.WriterAt }

// GetFileSizes returns the exact sizes of the model file and the 8-bit copy of every version under schema, and the
// largest result of GetOptimizerSize.
func GetFileSizes(schema *protocol.Schema) (modelSize, quantizedSize, maxOptimizerSize int) {
	layout := tensor.ComputeFileLayout(schema.Tensors, schema.FrozenBase.GetHash())
	return layout.Size, getQuantizedSize(schema),
		GetOptimizerSize(schema, schema.CountMomentumElements() <= protocol.MaxSecondMomentCount)
}

// GetVersionSize returns the size of the three files that a round computes under config.
func GetVersionSize(config *protocol.Config) uint64 {
	modelSize, quantizedSize, _ := GetFileSizes(&config.Schema)
	optimizerSize := GetOptimizerSize(&config.Schema, config.Parameters.ServerOptimizer.HasSecondMoments())
	return uint64(modelSize) + uint64(quantizedSize) + uint64(optimizerSize)
}

// WriteInitialModel writes the files of the model in any safetensors file, with zero momentum. The model
// must match schema, which is valid, and be finite.
func WriteInitialModel(scheduler Scheduler, schema *protocol.Schema, safetensors tensor.Content, outputs Outputs) (
	hashes protocol.ModelHashes, err error,
) {
	loadElements, err := openCheckedModel(schema, safetensors)
	if err == nil {
		pass := newModelPass(schema)
		pass.loadTile = func(tile *modelTile, buffers *tileBuffers) error {
			clear(buffers.optimizer)
			return loadElements(tile, buffers)
		}
		hashes, err = pass.writeFiles(scheduler, outputs)
	}
	if err != nil {
		return hashes, fmt.Errorf("initial model: %w", err)
	}
	return hashes, nil
}

// openCheckedModel returns the function that fills buffers.model from a safetensors file. It refuses what
// tensor.Model.CheckSchema does.
func openCheckedModel(schema *protocol.Schema, safetensors tensor.Content) (
	func(*modelTile, *tileBuffers) error, error,
) {
	model, err := tensor.OpenModel(safetensors)
	if err != nil {
		return nil, err
	}
	return func(tile *modelTile, buffers *tileBuffers) error {
		elements, err := model.ReadElements(tile.tensorIndex, tile.start, tile.count, &buffers.elements)
		elements.StoreElements(buffers.model)
		return cmp.Or(err, tensor.CheckFloats(&schema.Tensors[tile.tensorIndex], elements.Floats, tile.start))
	}, model.CheckShapes(schema)
}

// newPass checks the sizes and headers of v, and returns a pass that starts from it.
func (v *Version) newPass(schema *protocol.Schema) (*modelPass, error) {
	pass := newModelPass(schema)
	pass.baseCopy, pass.hasSecondMoments = v.Quantized, v.Hashes.HasSecondMoments
	header := make([]byte, min(int64(len(pass.layout.Header)), v.Model.Size()))
	if err := tensor.ReadRange(v.Model, header, 0); err != nil {
		return nil, err
	}
	if v.Model.Size() != int64(pass.layout.Size) || !bytes.Equal(header, pass.layout.Header) {
		return nil, protocol.Errorf(protocol.CodeMalformed,
			"base model of %d bytes is not a canonical file of the schema", v.Model.Size())
	}
	stateFormat, _ := getOptimizerFormat(pass.hasSecondMoments)
	return pass, cmp.Or(stateFormat.checkFile(v.Optimizer, GetOptimizerSize(schema, pass.hasSecondMoments)),
		quantizedFormat.checkFile(v.Quantized, getQuantizedSize(schema)))
}

// DeriveHashes checks the model and optimizer state of a version that was computed elsewhere, and returns
// the hashes that it has with copies that derive from the model. Those are v.Hashes if its 8-bit copy does.
// It refuses NaN and infinity, whose conversion to an integer differs between processors.
func (v *Version) DeriveHashes(scheduler Scheduler, schema *protocol.Schema) (hashes protocol.ModelHashes, err error) {
	pass, err := v.newPass(schema)
	if err != nil {
		return hashes, err
	}
	loadElements, err := openCheckedModel(schema, v.Model)
	if err != nil {
		return hashes, err
	}
	pass.hasDitheredCopies = v.Hashes.HasDitheredCopies()
	pass.loadTile = func(tile *modelTile, buffers *tileBuffers) error {
		return cmp.Or(tensor.ReadRange(v.Optimizer, buffers.optimizer, tile.optimizer.offset),
			checkOptimizerRange(buffers.optimizer, pass.hasSecondMoments, tile.optimizer.offset),
			loadElements(tile, buffers))
	}
	hasChanged := make([]atomic.Bool, len(schema.Tensors))
	pass.onChangedBlocks = func(tensorIndex int) { hasChanged[tensorIndex].Store(true) }
	hashes, err = pass.writeFiles(scheduler, Outputs{})
	// A group may have had another encoding when the model was computed.
	for _, encoding := range []protocol.Encoding{protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit,
		protocol.EncodingInt8} {
		needsPass := false
		for index := range hasChanged {
			if hasChanged[index].Swap(false) && schema.Tensors[index].Group != protocol.FrozenGroup {
				pass.encodings[index], needsPass = encoding, true
			}
		}
		if needsPass && err == nil {
			hashes, err = pass.writeFiles(scheduler, Outputs{})
		}
	}
	hashes.BoundReduction = v.Hashes.BoundReduction
	return hashes, err
}

// WriteNextModel applies the optimizer to base with the sum of a round's included updates, writes the
// result, and returns its hashes. It uses sum.Scheduler. If included is empty, the result equals base.
func WriteNextModel(config *protocol.Config, roundNumber uint64, base *Version, sum *Sum,
	included []protocol.CommittedUpdate, outputs Outputs,
) (hashes protocol.ModelHashes, err error) {
	schema := &config.Schema
	pass, err := base.newPass(schema)
	if err != nil {
		return hashes, err
	}
	if err := sum.prepareReads(schema); err != nil {
		return hashes, err
	}
	if len(included) == 0 {
		return base.Hashes, base.CopyFiles(outputs)
	}
	totalWeight := 0
	for index := range included {
		totalWeight += config.ComputeSummand(roundNumber, base.Hashes.Model, &included[index]).Weight
	}
	optimizerSteps := listOptimizerSteps(config, &base.Hashes, totalWeight)
	pass.hasSecondMoments = config.Parameters.ServerOptimizer.HasSecondMoments()
	pass.hasDitheredCopies = config.Parameters.HasDitheredCopies
	pass.loadTile = func(tile *modelTile, buffers *tileBuffers) error {
		err := tensor.ReadRange(base.Model, buffers.model, tile.model.offset)
		if pass.hasSecondMoments == base.Hashes.HasSecondMoments {
			err = cmp.Or(err, tensor.ReadRange(base.Optimizer, buffers.optimizer, tile.optimizer.offset))
		} else {
			optimizerSteps[tile.tensorIndex].resetState(buffers.optimizer)
		}
		groupIndex := schema.Tensors[tile.tensorIndex].Group
		if err != nil || groupIndex == protocol.FrozenGroup {
			return err
		}
		start := sum.layout.TensorOffsets[tile.tensorIndex] + tile.start
		steps, err := sum.loadUnrotatedRange(roundNumber, groupIndex, start, tile.count, &buffers.steps)
		if err == nil {
			optimizerSteps[tile.tensorIndex].applyToRange(buffers.model, buffers.optimizer, steps)
		}
		return err
	}
	hashes, err = pass.writeFiles(sum.Scheduler, outputs)
	hashes.BoundReduction = computeBoundReduction(config, &base.Hashes, included)
	return hashes, err
}

// HasNextSecondMoments returns HasSecondMoments of the result of WriteNextModel, for a caller that allocates outputs.
func HasNextSecondMoments(config *protocol.Config, base *protocol.ModelHashes, included []protocol.CommittedUpdate,
) bool {
	if len(included) == 0 {
		return base.HasSecondMoments
	}
	return config.Parameters.ServerOptimizer.HasSecondMoments()
}

// CopyFiles writes the files of v to outputs.
func (v *Version) CopyFiles(outputs Outputs) error {
	copyFile := func(output io.WriterAt, file tensor.Content) (err error) {
		if output != nil {
			_, err = io.Copy(io.NewOffsetWriter(output, 0), io.NewSectionReader(file, 0, file.Size()))
		}
		return err
	}
	return cmp.Or(copyFile(outputs.Model, v.Model), copyFile(outputs.Quantized, v.Quantized),
		copyFile(outputs.Optimizer, v.Optimizer))
}
