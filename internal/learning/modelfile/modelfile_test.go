package modelfile

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestReadRefusesALoneShard(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"model.safetensors.index.json":  `{"weight_map": {"a": "encoder.safetensors", "b": "head.safetensors"}}`,
		"single.safetensors.index.json": `{"weight_map": {"a": "single.safetensors", "b": "single.safetensors"}}`,
		"unrelated.index.json":          `[`,
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	for name, isShard := range map[string]bool{
		"model-00001-of-00002.safetensors": true, "model-00010-of-00010.safetensors": true, "encoder.safetensors": true,
		"model-00001-of-00001.safetensors": false, "single.safetensors": false, "model.safetensors": false,
	} {
		path := filepath.Join(directory, name)
		testutil.RequireNoError(t, os.WriteFile(path, crowding.NewInitialModel(0).Encode(), 0o600))
		if _, err := Read(path); isShard != (err != nil) || isShard && !strings.Contains(err.Error(), "one shard") {
			t.Errorf("%s gives the error %v, expected the refusal of a shard: %v", name, err, isShard)
		}
	}
}

func writeFile(t *testing.T, directory, name string, content []byte) string {
	t.Helper()
	path := filepath.Join(directory, name)
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func encodeTensors(lengths map[string]uint32) []byte {
	var schema protocol.Schema
	for _, name := range slices.Sorted(maps.Keys(lengths)) {
		spec := protocol.TensorSpec{Name: name, DataType: protocol.DataTypeF32, Shape: []uint32{lengths[name]}}
		schema.Tensors = append(schema.Tensors, spec)
	}
	model := tensor.NewModel(&schema)
	for index := range model.Tensors {
		model.Tensors[index].Floats[0] = float32(lengths[model.Tensors[index].Name])
	}
	return model.Encode()
}

func TestShardsAndAModelBesideItsBaseGiveTheSourceOfOneFile(t *testing.T) {
	directory, options := t.TempDir(), tensor.SchemaOptions{Version: protocol.Version5,
		TrainedPatterns: []string{"lora"}}
	whole := writeFile(t, directory, "whole.safetensors",
		encodeTensors(map[string]uint32{"a": 1 << 20, "b": 7, "lora": 9}))
	expected := testutil.RequireValue(ReadSource(whole, options))
	writeFile(t, directory, "m-1-of-2.safetensors", encodeTensors(map[string]uint32{"b": 7, "lora": 9}))
	index := writeFile(t, directory, "m.safetensors.index.json",
		[]byte(`{"weight_map": {"a": "m-2-of-2.safetensors", "b": "m-1-of-2.safetensors", "lora": "m-1-of-2.safetensors"}}`))
	adapter := writeFile(t, directory, "adapter.safetensors", expected.Model.Encode())
	for path, cause := range map[string]string{
		index: "m-2-of-2.safetensors: no such file", adapter: tensor.FormatFrozenBaseName(expected.Model.FrozenBase),
		writeFile(t, directory, "outside.index.json",
			[]byte(`{"weight_map": {"a": "../a"}}`)): "expected a file in its directory",
		writeFile(t, directory, "empty.index.json", []byte(`{}`)): "weight_map",
	} {
		if _, err := ReadSource(path, options); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gives the error %v, expected %q", path, err, cause)
		}
	}
	writeFile(t, directory, "m-2-of-2.safetensors", encodeTensors(map[string]uint32{"a": 1 << 20}))
	testutil.RequireNoError(t, expected.WriteFrozenBase(directory))
	for path, options := range map[string]tensor.SchemaOptions{index: options, adapter: {Version: protocol.Version5}} {
		actual := testutil.RequireValue(ReadSource(path, options))
		testutil.RequireEqual(t, "schema of "+path, actual.Schema, expected.Schema)
		testutil.RequireEqual(t, "model of "+path, actual.Model.Encode(), expected.Model.Encode())
	}

	baseName := tensor.FormatFrozenBaseName(expected.Model.FrozenBase)
	damaged := testutil.RequireValue(os.ReadFile(filepath.Join(directory, baseName)))
	damaged[len(damaged)/2] ^= 1
	writeFile(t, directory, baseName, damaged)
	_, err := ReadSource(adapter, options)
	testutil.RequireEqual(t, "error code for a damaged base", protocol.GetErrorCode(err), protocol.CodeHashMismatch)
}
