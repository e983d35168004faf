package update

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const fullSizeLength = 2_000_000

// newDelta returns a vector with norm. A larger tailWeight gives heavier tails.
func newDelta(random *rand.Rand, config *protocol.Config, norm, tailWeight float64) []float32 {
	delta := make([]float32, ComputeLayout(&config.Schema).GetLength())
	for index := range config.Schema.Tensors[0].CountElements() {
		delta[index] = float32(random.NormFloat64() * math.Exp(tailWeight*random.NormFloat64()))
	}
	scale := norm / ComputeNorm(delta)
	for index := range delta {
		delta[index] = float32(float64(delta[index]) * scale)
	}
	return delta
}

func encodeDelta(t testing.TB, config *protocol.Config, delta []float32, round uint64) (blob []byte, steps []int32) {
	t.Helper()
	blob, err := EncodeDelta(config, delta, &protocol.Round{Number: round}, protocol.PublicKey{})
	if err == nil {
		steps, err = decodeSteps(&config.Schema, blob)
	}
	if err != nil {
		t.Fatal(err)
	}
	return blob, steps
}

func TestEncodedDeltaIsInBoundAndCloseToClippedDelta(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for round := range uint64(500) {
		config := newConfig(1 + random.IntN(2000))
		bound := math.Ldexp(1, random.IntN(81)-40)
		config.Parameters.L2Bounds[0] = protocol.NewFloat32(float32(bound))
		norm := bound * math.Exp(8*random.Float64()-3)
		delta := newDelta(random, config, norm, 4*random.Float64())
		blob, steps := encodeDelta(t, config, delta, round)
		if squaredNorm := computeReferenceNorms(&config.Schema, blob)[0]; squaredNorm > protocol.MaxSquaredNorm {
			t.Fatalf("round %d: squared norm %d exceeds the bound", round, squaredNorm)
		}
		ditheredOffset := findFinestChunk(ComputeLayout(&config.Schema), blob)
		for index, step := range steps {
			expected := float64(delta[index]) / bound * min(1, 0.99*bound/norm) * protocol.StepsPerBound
			tolerance := float64(NewChunk(protocol.EncodingInt8, blob[index/protocol.ChunkLength*protocol.ChunkSize:]).GetMultiplier()) + 0.011*math.Abs(expected)
			if distance := ditheredOffset + protocol.ChunkLength - index; distance > 0 && distance <= minBlobEntropy {
				tolerance *= 2
			}
			if math.Abs(float64(step)-expected) > tolerance {
				t.Fatalf("round %d: element %d is %d steps, expected %v", round, index, step, expected)
			}
		}
	}
}

func TestQuantizeGroupShrinksUntilInBound(t *testing.T) {
	values := slices.Repeat([]float32{1.0 / 16}, protocol.ChunkLength)
	readValues := func(int, int) ([]float32, error) { return values, nil }
	squaredNorm, err := (&groupQuantizer{random: rand.NewPCG(1, 1)}).quantizeGroup(make([]byte, protocol.ChunkSize), readValues, len(values), 1.05*protocol.StepsPerBound)
	if err != nil || squaredNorm > protocol.MaxSquaredNorm || squaredNorm < protocol.ClippedSquaredNorm {
		t.Errorf("squared norm is %d, expected slightly below %d", squaredNorm, protocol.MaxSquaredNorm)
	}
}

func TestRoundingIsUnbiased(t *testing.T) {
	const length = 400 * protocol.ChunkLength
	for _, expected := range []float64{0.05, -0.05, 0.7, -130.3} {
		_, steps := encodeDelta(t, newConfig(length), slices.Repeat([]float32{float32(expected / protocol.StepsPerBound)}, length), 1)
		var total float64
		for _, step := range steps {
			total += float64(step)
		}
		if actual := total / length; math.Abs(actual-expected) > 0.01 {
			t.Errorf("mean is %v steps, expected %v", actual, expected)
		}
	}
}

func TestRoundingDependsOnRoundAndUnitOnly(t *testing.T) {
	config := newConfig(1000)
	delta := newDelta(rand.New(rand.NewPCG(3, 3)), config, 1, 0)
	first, _ := encodeDelta(t, config, delta, 1)
	retry, _ := encodeDelta(t, config, delta, 1)
	otherRound, _ := encodeDelta(t, config, delta, 2)
	otherUnit, err := EncodeDelta(config, delta, &protocol.Round{Number: 1}, protocol.PublicKey{1})
	if err != nil || !bytes.Equal(first, retry) || bytes.Equal(first, otherRound) || bytes.Equal(first, otherUnit) {
		t.Errorf("only the retry must give the same blob; error: %v", err)
	}
}

func TestEncodeClipsGroupsSeparatelyAndOmitsFrozenTensors(t *testing.T) {
	config := newConfig(1, 1, 1)
	config.Schema.Groups, config.Schema.Tensors[2].Group = config.Schema.Groups[:2], protocol.FrozenGroup
	config.Schema.Tensors[1].DataType = protocol.DataTypeI64
	config.Parameters.L2Bounds[1] = protocol.NewFloat32(protocol.StepsPerBound)
	base, trained := tensor.NewModel(&config.Schema), tensor.NewModel(&config.Schema)
	base.Tensors[1].Integers[0], trained.Tensors[1].Integers[0] = 1<<50, 1<<50+5
	trained.Tensors[0].Floats[0], trained.Tensors[2].Floats[0] = -1000, 1
	blob, err := EncodeModel(config, base, trained, &protocol.Round{Number: 1}, protocol.PublicKey{})
	if err != nil {
		t.Fatal(err)
	}
	steps, err := decodeSteps(&config.Schema, blob)
	if err != nil || len(steps) != 512 || steps[0] > -64000 || steps[0] < -65536 || steps[256] != 5 {
		t.Errorf("steps are %v with error %v, expected about -64881 at index 0 and 5 at index 256", steps, err)
	}
}

func TestEncodeRefusesUnusableModels(t *testing.T) {
	config := newConfig(3)
	base, trained := tensor.NewModel(&config.Schema), tensor.NewModel(&config.Schema)
	if _, err := EncodeModel(config, base, trained, &protocol.Round{Number: 1}, protocol.PublicKey{}); !errors.Is(err, ErrZeroUpdate) {
		t.Errorf("error is %v, expected ErrZeroUpdate", err)
	}
	base.Tensors[0].Floats[0] = -math.MaxFloat32
	for expected, value := range map[string]float32{`trained model: tensor "group0" has NaN`: float32(math.NaN()), "has norm +Inf": math.MaxFloat32} {
		trained.Tensors[0].Floats[0] = value
		if _, err := EncodeModel(config, base, trained, &protocol.Round{Number: 1}, protocol.PublicKey{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func BenchmarkFullSizeUpdate(b *testing.B) {
	for _, encoding := range append(rotatedEncodings, protocol.EncodingInt8) {
		config := newEncodedConfig(encoding, fullSizeLength)
		delta := newDelta(rand.New(rand.NewPCG(4, 4)), config, 1, 0.5)
		blob, _ := encodeDelta(b, config, delta, 1)
		b.Run("EncodeDelta/"+encoding.String(), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				testutil.RequireValue(EncodeDelta(config, delta, &protocol.Round{Number: 1}, protocol.PublicKey{}))
			}
		})
		b.Run("ComputeSquaredNorms/"+encoding.String(), func(b *testing.B) {
			b.SetBytes(int64(len(blob)))
			for b.Loop() {
				testutil.RequireValue(ComputeSquaredNorms(&config.Schema, blob))
			}
		})
	}
}

// decodeSteps returns the vector of blob, in steps.
func decodeSteps(schema *protocol.Schema, blob []byte) ([]int32, error) {
	if err := CheckBlobSize(len(blob), schema.GetBlobSize()); err != nil {
		return nil, err
	}
	layout := ComputeLayout(schema)
	steps := make([]int32, layout.GetLength())
	for elementIndex, chunk := range layout.SplitBlob(blob) {
		chunk.AddSteps(steps[elementIndex:], 1)
	}
	return steps, nil
}
