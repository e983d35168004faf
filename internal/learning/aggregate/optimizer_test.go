package aggregate

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var optimizerNames = []protocol.OptimizerName{protocol.OptimizerSGD, protocol.OptimizerAdam, protocol.OptimizerYogi}

// newVectorConfig returns one int8 tensor with a fixed bound of 1 and no coordinate limit.
func newVectorConfig(elementCount uint32, optimizer protocol.ServerOptimizer) *protocol.Config {
	config := &protocol.Config{Parameters: protocol.Parameters{
		SampleSize: 4, MinUpdates: 1, L2Bounds: []protocol.Float32{protocol.NewFloat32(1)},
		Momentum: protocol.NewFloat32(0.8),
	}}
	config.Parameters.ServerOptimizer = optimizer
	config.Schema.Tensors = []protocol.TensorSpec{{Name: "w", DataType: protocol.DataTypeF32, Shape: []uint32{elementCount}}}
	config.Schema.Groups = []protocol.GroupSpec{{Name: "weights", HasMomentum: true}}
	return config
}

// runWeightedRound gives the unit with each index the blob and the example count with that index.
func runWeightedRound(t *testing.T, config *protocol.Config, base *Files, blobs [][]byte, counts ...uint32) *Files {
	t.Helper()
	sum, updates := NewSum(&config.Schema), make([]protocol.CommittedUpdate, len(blobs))
	for index, blob := range blobs {
		record := &updates[index]
		record.Unit[0], record.ExampleCount = byte(index), counts[index]
		record.SquaredNorms = testutil.RequireValue(update.ComputeSquaredNorms(&config.Schema, blob))
		testutil.RequireNoError(t, sum.AddBlobs(config.ComputeSummand(1, base.Hashes.Model, record), blob))
	}
	return testutil.RequireValue(ComputeNextModel(config, 1, base, sum, updates))
}

// buildInt8Blob returns a blob whose element with each index has getLevel(index) * multiplier steps.
func buildInt8Blob(schema *protocol.Schema, multiplier uint16, getLevel func(index int) int8) []byte {
	blob := make([]byte, schema.GetBlobSize())
	for start, chunk := range update.ComputeLayout(schema).SplitBlob(blob) {
		chunk.SetMultiplier(multiplier)
		for index := range chunk.GetCodes() {
			chunk.GetCodes()[index] = byte(getLevel(start + index))
		}
	}
	return blob
}

func listWeights(files *Files) []float32 {
	return testutil.RequireValue(tensor.Parse(files.Model)).Tensors[0].Floats
}

// The reference is Algorithm 2 of Reddi et al. in float64, on the mean weighted by example count. For sgd it is
// FedAvgM. The tensor has two tiles.
func TestOptimizersAgreeWithThePublishedAlgorithms(t *testing.T) {
	const elementCount, roundCount, eta, tau, beta1, beta2 = tileLength + 512, 60, 0.01, 0.0001, 0.8, 0.99
	for _, name := range optimizerNames {
		config := newVectorConfig(elementCount, protocol.ServerOptimizer{Name: name, LearningRate: protocol.NewFloat32(eta)})
		if config.Parameters.MaxExampleCount = 1000; name != protocol.OptimizerSGD {
			config.Parameters.ServerOptimizer.Epsilon = protocol.NewFloat32(tau)
		}
		files, random := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema)), rand.New(rand.NewPCG(1, 2))
		x, m, v := make([]float64, elementCount), make([]float64, elementCount), slices.Repeat([]float64{tau * tau}, elementCount)
		for range roundCount {
			counts := []uint32{1 + random.Uint32N(999), 1 + random.Uint32N(999), 5000}
			blobs, delta := make([][]byte, len(counts)), make([]float64, elementCount)
			for unit, count := range counts {
				blobs[unit] = buildInt8Blob(&config.Schema, 2, func(index int) int8 {
					level := random.IntN(1+index%100) - index%37
					delta[index] += float64(min(count, 1000)) / float64(counts[0]+counts[1]+1000) * 2 * float64(level) / 65536
					return int8(level)
				})
			}
			files = runWeightedRound(t, config, files, blobs, counts...)
			for index, d := range delta {
				switch name {
				case protocol.OptimizerSGD:
					m[index] = beta1*m[index] + d
					x[index] += eta * m[index]
					continue
				case protocol.OptimizerAdam:
					v[index] = beta2*v[index] + (1-beta2)*d*d
				default:
					v[index] -= (1 - beta2) * d * d * math.Copysign(1, v[index]-d*d)
				}
				m[index] = beta1*m[index] + (1-beta1)*d
				x[index] += eta * m[index] / (math.Sqrt(v[index]) + tau)
			}
		}
		var squaredError, squaredNorm float64
		for index, weight := range listWeights(files) {
			squaredError, squaredNorm = squaredError+math.Pow(float64(weight)-x[index], 2), squaredNorm+x[index]*x[index]
		}
		// Rounding can reverse the sign in yogi where v equals d * d, which changes that step by 1%.
		relativeError := math.Sqrt(squaredError / squaredNorm)
		if t.Logf("%q: %.2g", name, relativeError); !(relativeError < 1e-4) {
			t.Errorf("optimizer %q has a relative error of %v", name, relativeError)
		}
	}
}

// The Python auditor's test_optimizer.py pins the same values. The zero updates let the first moments fall below minMoment.
func TestRoundsMatchReferenceAndPinnedHashesUnderServerOptimizers(t *testing.T) {
	config := newRulesConfig()
	config.Parameters.MaxExampleCount = 100
	files, hashes := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema)), []byte{}
	for _, phase := range []struct {
		name                   protocol.OptimizerName
		rate, epsilon          float32
		roundCount, multiplier int
	}{
		{"adam", 0, 0, 30, 9}, {"yogi", 0.02, 0, 30, 13}, {"yogi", 0, 0, 300, 0}, {"", 0.7, 0, 10, 5},
		{"adam", 16, 0x1p-40, 5, 1}, {"adam", 0.001, 0x1p-40, 5, 13}, {"", 0, 0, 1, 1}, {"adam", 0, 0x1p-40, 1400, 0},
	} {
		config.Parameters.ServerOptimizer = protocol.ServerOptimizer{
			Name: phase.name, LearningRate: protocol.NewFloat32(phase.rate), Epsilon: protocol.NewFloat32(phase.epsilon),
		}
		for round := range phase.roundCount {
			var blobs [][]byte
			for unit := range 1 + round%4*min(phase.multiplier, 1) {
				blobs = append(blobs, buildInt8Blob(&config.Schema, uint16(phase.multiplier), func(index int) int8 {
					return int8(index*(2*round+1) + 29*unit)
				}))
			}
			files = runWeightedRound(t, config, files, blobs, uint32(7*round), 3, 250, 61)
		}
		hashes = slices.Concat(hashes, files.Hashes.Model[:], files.Hashes.Optimizer[:])
	}
	testutil.RequireEqual(t, "the moments have become zero", bytes.Count(files.Optimizer[prefixSize:], []byte{0}), 8*4507)
	testutil.RequireEqual(t, "hash of the models and states", protocol.HashBytes(hashes).String(), "7fab4a1ee7c04dec9315a1eed222175366949a84371d7573a30c66d9405bc757")
}

func TestOptimizerStateContinuesOnlyUnderItsOwnKind(t *testing.T) {
	config := newVectorConfig(256, protocol.ServerOptimizer{})
	initial := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
	blob := buildInt8Blob(&config.Schema, 3, func(index int) int8 { return int8(index) })
	runOptimizer := func(name protocol.OptimizerName, base *Files, blobs ...[]byte) *Files {
		config.Parameters.ServerOptimizer.Name = name
		return runRound(t, config, base, blobs...)
	}
	for _, first := range optimizerNames {
		for _, second := range optimizerNames {
			base := runOptimizer(first, initial, blob)
			testutil.RequireEqual(t, "version after a round without updates", runOptimizer(second, base), base)
			next, fresh := runOptimizer(second, base, blob), runOptimizer(second, initial, blob)
			testutil.RequireEqual(t, fmt.Sprintf("%q restarts after %q", second, first),
				bytes.Equal(next.Optimizer, fresh.Optimizer), (first == "") != (second == ""))
			testutil.RequireEqual(t, "size", uint64(len(next.Model)+len(next.Quantized)+len(next.Optimizer)), GetVersionSize(config))
			testutil.RequireEqual(t, "derived hashes", testutil.RequireValue(next.GetVersion().DeriveHashes(nil, &config.Schema)), next.Hashes)
		}
	}
	for name, damage := range map[string]func(*Files){
		"negative second moment": func(files *Files) { tensor.StoreFloat(files.Optimizer[prefixSize+floatSize:], -1) },
		"infinite first moment":  func(files *Files) { tensor.StoreFloat(files.Optimizer[prefixSize:], float32(math.Inf(1))) },
		"wrong kind":             func(files *Files) { files.Hashes.HasSecondMoments = false },
	} {
		files := runOptimizer(protocol.OptimizerAdam, initial, blob)
		damage(files)
		if _, err := files.GetVersion().DeriveHashes(nil, &config.Schema); err == nil {
			t.Errorf("a state with a %s was accepted", name)
		}
	}
}

// The factors are those of docs/learning.md. Each element gets its own history, of which those that grow by a
// constant factor come closest to the limit of a step.
func TestAdaptiveOptimizersHaveThePublishedInfluence(t *testing.T) {
	const elementCount, rate, epsilon = 1 << 14, 1, 1.0 / defaultMaxGain
	for _, name := range optimizerNames[1:] {
		step := optimizerStep{scale: 0x1p-20, maxSteps: math.MaxInt32, name: name, momentum: 0.8, learningRate: rate, epsilon: epsilon}
		state, random := make([]byte, 2*floatSize*elementCount), rand.New(rand.NewPCG(3, 4))
		step.resetState(state[:len(state)/2]) // The other second moments have decayed to zero.
		var maxStep, maxExcess float32
		for round := range 60 {
			honest, attacked := make([]int32, elementCount), make([]int32, elementCount)
			for index := range honest {
				magnitude := math.Exp2(float64(10+index%21)) * math.Pow(1+float64(index%31)/50, float64(round-59))
				honest[index] = int32(magnitude * (1 - float64(index%3)*random.Float64()))
				attacked[index] = honest[index] + int32(random.NormFloat64()*math.Exp2(float64(8+random.IntN(12))))
			}
			weights, attackedWeights := make([]byte, floatSize*elementCount), make([]byte, floatSize*elementCount)
			step.addAdaptiveStep(attackedWeights, bytes.Clone(state), attacked)
			step.addAdaptiveStep(weights, state, honest)
			for index := range honest {
				change := tensor.LoadFloat(weights[floatSize*index:])
				difference := math.Abs(float64(tensor.LoadFloat(attackedWeights[floatSize*index:]) - change))
				limit := 0.22 * rate / epsilon * math.Abs(float64(attacked[index]-honest[index])) * step.scale
				if name == protocol.OptimizerYogi {
					limit += 0.035 * rate
				}
				maxStep, maxExcess = max(maxStep, change, -change), max(maxExcess, float32(difference/(limit+1e-6)))
			}
		}
		if maxStep > 3.4*rate || maxStep < 3.2*rate || maxExcess > 1 || maxExcess < 0.7 {
			t.Errorf("%s: the largest step is %v and the largest influence %v of its limit, expected up to 3.4 and 1", name, maxStep, maxExcess)
		}
	}
}

func TestLargestWeightedSumDoesNotOverflow(t *testing.T) {
	for _, sampleSize := range []uint32{1, 7, 151, 2000, protocol.MaxSampleSize} {
		config := newVectorConfig(256, protocol.ServerOptimizer{})
		config.Parameters.SampleSize, config.Parameters.MaxExampleCount = sampleSize, math.MaxUint32
		blob := buildInt8Blob(&config.Schema, 512, func(index int) int8 { return int8(-128 * (1 - min(index, 1))) })
		files := runWeightedRound(t, config, newFiles(t, &config.Schema, tensor.NewModel(&config.Schema)),
			slices.Repeat([][]byte{blob}, int(sampleSize)), slices.Repeat([]uint32{math.MaxUint32}, int(sampleSize))...)
		requireClose(t, fmt.Sprint("mean of ", sampleSize, " updates at the bound"), listWeights(files)[0], -1)
	}
}

func TestClaimedExampleCountDoesNotRaiseTheInfluenceOfAUnit(t *testing.T) {
	config := newVectorConfig(256, protocol.ServerOptimizer{})
	config.Parameters.MinUpdates, config.Parameters.MaxExampleCount = 4, 1000
	hostile := buildInt8Blob(&config.Schema, 1024, func(index int) int8 { return int8(64 * (1 - min(index, 1))) })
	honest := make([]byte, len(hostile))
	files := runWeightedRound(t, config, newFiles(t, &config.Schema, tensor.NewModel(&config.Schema)),
		[][]byte{hostile, honest, honest, honest}, math.MaxUint32, 1, 1, 1)
	requireClose(t, "change", listWeights(files)[0], 0.25)
}
