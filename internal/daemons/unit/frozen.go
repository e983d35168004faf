package unit

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// A schema from before release 0.3 can have frozen tensors whose values the 8-bit copy rounds. The
// unit takes them from the model file once, and keeps them in a file of its data directory, which
// holds a SHA-256 and the safetensors file with that hash.

// decodeCopy decodes data, the 8-bit copy with hash of a model that view names, with exact frozen tensors.
func (t *task) decodeCopy(ctx context.Context, view *client.View, hash protocol.Hash, schema *protocol.Schema, data []byte, download func(client.ModelFile) ([]byte, error)) (*tensor.Model, error) {
	names := schema.ListQuantizedFrozenTensors()
	if len(names) == 0 {
		return t.prepareModel(aggregate.OpenCopy(schema, bytes.NewReader(data)))
	}
	model, err := training.DecodeModel(schema, data)
	if err != nil {
		return nil, err
	}
	releaseState := &view.GetState().Release
	sources := slices.Concat([]protocol.RoundModel{view.GetTrainingModel()}, releaseState.ListModels(), []protocol.RoundModel{t.override.model})
	sourceIndex := slices.IndexFunc(sources, func(source protocol.RoundModel) bool { return source.Model.Quantized == hash })
	if sourceIndex < 0 {
		return nil, fmt.Errorf("copy %s is no longer the base model, the released model or the candidate", hash)
	}
	round := sources[sourceIndex].Round
	if sourceIndex == 0 { // The base model follows a change in the previous round.
		round = view.GetRound().Number
	}
	fileName := fmt.Sprintf("frozen-of-%s.bin", sources[sourceIndex].Model.Model)
	if changeRound, isKnown := t.findFrozenChange(ctx, view, round); isKnown {
		prefix := "frozen"
		if t.state.Frozen.Rounds != nil { // Files of release 0.3.0 with the short prefix may have missed a rollback.
			prefix = "frozen-after"
		}
		fileName = fmt.Sprintf("%s-%d-%s.bin", prefix, changeRound, protocol.HashBytes(selectTensors(model, names).Encode()))
	}
	frozen, err := t.loadFrozenTensors(fileName, schema, func() ([]byte, error) { return download(client.GetExactFile(sources[sourceIndex])) })
	if err != nil {
		return nil, fmt.Errorf("exact values of the frozen tensors %q: %w", names, err)
	}
	for _, exact := range frozen.Tensors {
		*model.FindTensor(exact.Name) = exact
	}
	return model, nil
}

// loadFrozenTensors reads fileName, or writes it from the model file that download returns.
func (t *task) loadFrozenTensors(fileName string, schema *protocol.Schema, download func() ([]byte, error)) (*tensor.Model, error) {
	var checksum protocol.Hash
	modelSize, _, _ := aggregate.GetFileSizes(schema)
	if saved, _ := t.files.readLimitedFile(fileName, int64(len(checksum)+modelSize)); len(saved) > len(checksum) {
		checksum = protocol.HashBytes(saved[len(checksum):])
		if bytes.HasPrefix(saved, checksum[:]) {
			return tensor.Parse(saved[len(checksum):])
		}
		t.reportDamage(fmt.Errorf("%s does not match its checksum", t.files.GetPath(fileName)))
	}
	if err := t.reserveBytes(modelSize); err != nil {
		return nil, err
	}
	content, err := download()
	if err != nil {
		return nil, err
	}
	model, err := tensor.Parse(content)
	if err == nil {
		err = model.CheckSchema(schema)
	}
	if err != nil {
		return nil, err
	}
	frozen := selectTensors(model, schema.ListQuantizedFrozenTensors())
	content = frozen.Encode()
	checksum = protocol.HashBytes(content)
	if err := t.files.WriteFile(fileName, slices.Concat(checksum[:], content)); err != nil {
		t.logger.Warn("saving the frozen tensors failed", "error", err)
	}
	return frozen, nil
}

// selectTensors returns a model that shares the tensors of model with names.
func selectTensors(model *tensor.Model, names []string) *tensor.Model {
	selected := &tensor.Model{}
	for _, name := range names {
		selected.Tensors = append(selected.Tensors, *model.FindTensor(name))
	}
	return selected
}
