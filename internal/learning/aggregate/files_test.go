package aggregate

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newMixedConfig returns a config with every kind of tensor. Its groups interleave in name
// order, and no tensor ends at a chunk boundary.
func newMixedConfig() *protocol.Config {
	const f32, i64, frozen = protocol.DataTypeF32, protocol.DataTypeI64, protocol.FrozenGroup
	return &protocol.Config{
		Parameters: protocol.Parameters{
			MinUpdates: 3,
			Momentum:   protocol.NewFloat32(0.8),
			L2Bounds:   []protocol.Float32{protocol.NewFloat32(0.3), protocol.NewFloat32(70), protocol.NewFloat32(5000)},
		},
		Schema: protocol.Schema{
			Tensors: []protocol.TensorSpec{
				{Name: "a.bias", DataType: f32, Shape: []uint32{7}, Group: 0},
				{Name: "a.count", DataType: i64, Shape: []uint32{}, Group: 2},
				{Name: "a.mean", DataType: f32, Shape: []uint32{1100}, Group: 1},
				{Name: "a.variance", DataType: f32, Shape: []uint32{300}, Group: 1, IsNonNegative: true},
				{Name: "a.weight", DataType: f32, Shape: []uint32{41, 43}, Group: 0},
				{Name: "b.count", DataType: i64, Shape: []uint32{300}, Group: 2, IsNonNegative: true},
				{Name: "b.frozen", DataType: f32, Shape: []uint32{1025}, Group: frozen},
				{Name: "b.index", DataType: i64, Shape: []uint32{2}, Group: frozen},
				{Name: "b.scale", DataType: f32, Shape: []uint32{1030}, Group: 0, IsNonNegative: true},
			},
			Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}, {Name: "statistics"}, {Name: "counters"}},
		},
	}
}

func newRandomModel(random *rand.Rand, schema *protocol.Schema) *tensor.Model {
	model := tensor.NewModel(schema)
	for _, current := range model.Tensors {
		for index := range current.Floats {
			current.Floats[index] = float32(int16(random.Uint64())) / 32768
		}
		for index := range current.Integers {
			current.Integers[index] = int64(uint8(random.Uint64()))
		}
	}
	return model
}

func newFiles(t testing.TB, schema *protocol.Schema, model *tensor.Model) *Files {
	t.Helper()
	files, err := NewInitialFiles(schema, model.Encode())
	testutil.RequireNoError(t, err)
	return files
}

func runRound(t *testing.T, config *protocol.Config, base *Files, blobs ...[]byte) *Files {
	t.Helper()
	sum := NewSum(&config.Schema)
	testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{Weight: 1}, blobs...))
	updates := make([]protocol.CommittedUpdate, len(blobs))
	for index, blob := range blobs {
		updates[index].SquaredNorms = testutil.RequireValue(update.ComputeSquaredNorms(&config.Schema, blob))
	}
	next, err := ComputeNextModel(config, 1, base, sum, updates)
	testutil.RequireNoError(t, err)
	return next
}

// applyReferenceOptimizer follows "Next model" in docs/model-formats.md. It computes each
// float32 operation in float64 and rounds it, which gives the same result and cannot be fused.
func applyReferenceOptimizer(config *protocol.Config, model, velocities *tensor.Model, blobs [][]byte) {
	round := func(value float64) float64 { return float64(float32(value)) }
	steps, offset := computeReferenceSum(blobs), 0
	for groupIndex, group := range config.Schema.Groups {
		scale := float64(config.Parameters.L2Bounds[groupIndex].ToFloat()) / 65536 / float64(max(len(blobs), int(config.Parameters.MinUpdates)))
		for tensorIndex, spec := range config.Schema.Tensors {
			if spec.Group != groupIndex {
				continue
			}
			floats, integers := model.Tensors[tensorIndex].Floats, model.Tensors[tensorIndex].Integers
			for index := range integers {
				if integers[index] += int64(math.RoundToEven(float64(steps[offset+index]) * scale)); spec.IsNonNegative {
					integers[index] = max(integers[index], 0)
				}
			}
			for index := range floats {
				change := round(round(float64(steps[offset+index])) * round(scale))
				if velocity := &velocities.Tensors[tensorIndex].Floats[index]; group.HasMomentum {
					change = round(round(float64(config.Parameters.Momentum.ToFloat())*float64(*velocity)) + change)
					*velocity = float32(change)
				}
				if floats[index] = float32(float64(floats[index]) + change); spec.IsNonNegative {
					floats[index] = max(floats[index], 0)
				}
			}
			offset += spec.CountElements()
		}
		offset += -offset & 255
	}
}

// The last 500 rounds include only a zero blob, so the velocities become subnormal. The pinned
// hashes must be the same on every architecture.
func TestRoundsMatchReferenceAndPinnedHashes(t *testing.T) {
	random, config := rand.New(rand.NewPCG(5, 5)), newMixedConfig()
	schema := &config.Schema
	testutil.RequireNoError(t, schema.Validate())
	model, velocities := newRandomModel(random, schema), tensor.NewModel(schema)
	files := newFiles(t, schema, model)
	for round := range 600 {
		blobs := [][]byte{make([]byte, schema.GetBlobSize())}
		for round < 100 && len(blobs) <= round%7 {
			blobs = append(blobs, newRandomBlob(random, schema, 1<<(round%17)-1))
		}
		files = runRound(t, config, files, blobs...)
		applyReferenceOptimizer(config, model, velocities, blobs)
		if !bytes.Equal(files.Model, model.Encode()) {
			t.Fatalf("model of round %d differs from the reference", round)
		}
	}
	actual := []string{files.Hashes.Model.String(), files.Hashes.Quantized.String(), files.Hashes.Optimizer.String()}
	expected := []string{
		"ca1019d056c63f7883b280f1ba9de234f02dc361fe4f30a6c08641067e7337cf",
		"7562b4cf90e24ac84a87949ecf8e73e0b2cb3b1548854e8b1e1ab6e76edc17ca",
		"e872015c2dd886a83cb9610b5c17be0aeb388a8a7f365b8b9ea636e6daba3c16",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("hashes are %v, expected %v", actual, expected)
	}
}

func TestExampleOfTheSpecification(t *testing.T) {
	config := &protocol.Config{Schema: *newVectorSchema(2), Parameters: protocol.Parameters{
		MinUpdates: 3, Momentum: protocol.NewFloat32(0.8), L2Bounds: []protocol.Float32{protocol.NewFloat32(0.5)},
	}}
	model, blob := tensor.NewModel(&config.Schema), make([]byte, protocol.ChunkSize)
	copy(model.Tensors[0].Floats, []float32{1, -2})
	copy(blob, []byte{100, 0, 5, 256 - 7})
	files := runRound(t, config, newFiles(t, &config.Schema, model), blob)
	actual := []string{hex.EncodeToString(files.Model[8+56:]), hex.EncodeToString(files.Optimizer), hex.EncodeToString(files.Quantized)}
	if expected := []string{"ab29803f2b1d00c0", "464c4f5001000000abaaa63a5655e9ba", "464c513801000000ab29803f2b1d00c0"}; !slices.Equal(actual, expected) {
		t.Errorf("files are %v, expected %v", actual, expected)
	}
}

func TestNothingIncludedKeepsAllFiles(t *testing.T) {
	random, config := rand.New(rand.NewPCG(6, 6)), newMixedConfig()
	initial := newFiles(t, &config.Schema, newRandomModel(random, &config.Schema))
	base := runRound(t, config, initial, newRandomBlob(random, &config.Schema, 9))
	if !reflect.DeepEqual(runRound(t, config, base), base) {
		t.Error("a round without included updates changed the files")
	}
	if protocol.HashBytes(initial.Model) != initial.Hashes.Model || protocol.HashBytes(initial.Optimizer) != initial.Hashes.Optimizer {
		t.Error("ComputeNextModel modified its base")
	}
	modelSize, quantizedSize, _ := GetFileSizes(&config.Schema)
	optimizerSize := GetOptimizerSize(&config.Schema, false)
	if modelSize != len(base.Model) || quantizedSize != len(base.Quantized) || optimizerSize != len(base.Optimizer) {
		t.Errorf("sizes %d, %d and %d differ from those of the files", modelSize, quantizedSize, optimizerSize)
	}
}

func TestDeriveHashesRefusesNonFiniteValues(t *testing.T) {
	config := newMixedConfig()
	files := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
	testutil.RequireEqual(t, "hashes of valid files", deriveHashes(config, files), files.Hashes)
	endWithInfinity := func(file []byte) []byte { return slices.Concat(file[:len(file)-4], []byte{0, 0, 0x80, 0x7f}) }
	for name, stored := range map[string]*Files{
		"weight":   {Model: endWithInfinity(files.Model), Quantized: files.Quantized, Optimizer: files.Optimizer},
		"velocity": {Model: files.Model, Quantized: files.Quantized, Optimizer: endWithInfinity(files.Optimizer)},
	} {
		if _, err := stored.GetVersion().DeriveHashes(nil, &config.Schema); protocol.GetErrorCode(err) != protocol.CodeInvalidValue {
			t.Errorf("an infinite %s gives %v, expected code %s", name, err, protocol.CodeInvalidValue)
		}
	}
}

func TestMismatchedInputsAreRefused(t *testing.T) {
	config := newMixedConfig()
	model := tensor.NewModel(&config.Schema)
	base, sum := newFiles(t, &config.Schema, model), NewSum(&config.Schema)
	for index, testCase := range []struct {
		model, optimizer []byte
		sum              *Sum
		expected         protocol.ErrorCode
	}{
		{base.Model[:len(base.Model)-1], base.Optimizer, sum, protocol.CodeMalformed},
		{bytes.Replace(base.Model, []byte("a.bias"), []byte("a.Bias"), 1), base.Optimizer, sum, protocol.CodeMalformed},
		{base.Model, base.Optimizer[:100], sum, protocol.CodeSizeMismatch},
		{base.Model, bytes.Replace(base.Optimizer, []byte{1}, []byte{2}, 1), sum, protocol.CodeUnsupportedVersion},
		{base.Model, base.Optimizer, NewSum(newVectorSchema(1)), protocol.CodeSizeMismatch},
	} {
		_, err := ComputeNextModel(config, 1, &Files{Model: testCase.model, Quantized: base.Quantized, Optimizer: testCase.optimizer}, testCase.sum, make([]protocol.CommittedUpdate, 1))
		if protocol.GetErrorCode(err) != testCase.expected {
			t.Errorf("case %d gives %v, expected code %s", index, err, testCase.expected)
		}
	}
	model.Tensors[0].Floats[0] = float32(math.NaN())
	if _, err := NewInitialFiles(&config.Schema, model.Encode()); protocol.GetErrorCode(err) != protocol.CodeInvalidValue {
		t.Errorf("an initial model with NaN gives %v", err)
	}
}

func TestQuantizedCopyIsExactOrWithinHalfAScale(t *testing.T) {
	random, schema := rand.New(rand.NewPCG(7, 7)), &newMixedConfig().Schema
	for _, magnitude := range []float32{0, 1e-42, 127 * minBlockScale, 128 * minBlockScale, 1e-3, 1, math.MaxFloat32} {
		model := newRandomModel(random, schema)
		for _, current := range model.Tensors {
			for index := range current.Floats {
				current.Floats[index] *= magnitude
			}
		}
		model.FindTensor("a.weight").Floats[0] = -magnitude
		decoded, err := DecodeQuantized(schema, newFiles(t, schema, model).Quantized)
		testutil.RequireNoError(t, err)
		for _, expected := range model.Tensors {
			actual := decoded.FindTensor(expected.Name)
			if expected.Name != "a.weight" && expected.Name != "b.frozen" && !reflect.DeepEqual(*actual, expected) {
				t.Errorf("tensor %s is not exact", expected.Name)
			}
			for index, value := range expected.Floats {
				if math.Abs(float64(actual.Floats[index])-float64(value)) > float64(max(magnitude/253, 127*minBlockScale)) {
					t.Fatalf("element %d of %s is %v, expected %v", index, expected.Name, actual.Floats[index], value)
				}
			}
		}
	}
}

func FuzzDecodeQuantized(f *testing.F) {
	schema := newVectorSchema(1025)
	file := newFiles(f, schema, tensor.NewModel(schema)).Quantized
	f.Add(file)
	f.Add(file[:len(file)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		model, err := DecodeQuantized(schema, data)
		isValid := len(data) == len(file) && bytes.HasPrefix(data, file[:prefixSize])
		if isValid != (err == nil) || (isValid && len(model.Tensors[0].Floats) != 1025) {
			t.Errorf("file of %d bytes gives error %v", len(data), err)
		}
	})
}
