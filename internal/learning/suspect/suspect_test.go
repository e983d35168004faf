package suspect

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newSchema returns a group with momentum of chunkCount chunks, after a chunk of statistics.
func newSchema(chunkCount int) *protocol.Schema {
	return &protocol.Schema{
		Tensors: []protocol.TensorSpec{{Name: "mean", Shape: []uint32{3}}, {Name: "weight", Shape: []uint32{uint32(chunkCount * protocol.ChunkLength)}, Group: 1}},
		Groups:  []protocol.GroupSpec{{Name: "statistics"}, {Name: "weights", HasMomentum: true}},
	}
}

// generateBlob returns weight times a vector that all blobs share, plus noise of the same norm
// as that vector. Its statistics are large and equal in all blobs.
func generateBlob(schema *protocol.Schema, weight float64, noise *rand.Rand) []byte {
	blob, shared := make([]byte, schema.GetBlobSize()), rand.New(rand.NewPCG(0, 0))
	for chunkIndex := range len(blob) / protocol.ChunkSize {
		chunk := update.NewChunk(protocol.EncodingInt8, blob[chunkIndex*protocol.ChunkSize:])
		chunk.SetMultiplier(1)
		for index := range chunk.GetCodes() {
			chunk.GetCodes()[index] = byte(int8(10 * (weight*shared.NormFloat64() + noise.NormFloat64())))
		}
	}
	clear(blob[:protocol.ChunkSize])
	blob[0], blob[2] = 255, 127
	return blob
}

func TestSketchPreservesCosine(t *testing.T) {
	noise := rand.New(rand.NewPCG(1, 1))
	for _, chunkCount := range []int{8, 9, 1000} {
		schema := newSchema(chunkCount)
		sketcher := NewSketcher(schema, protocol.Hash{1})
		reference := sketcher.ComputeSketch(protocol.PublicKey{}, 0, generateBlob(schema, 1, noise))
		for weight, expected := range map[float64]float64{1: 0.5, 0: 0, -1: -0.5} {
			sketch := sketcher.ComputeSketch(protocol.PublicKey{}, 0, generateBlob(schema, weight, rand.New(rand.NewPCG(2, 2))))
			actual := float64(computeInnerProduct(sketch.direction, reference.direction))
			if math.Abs(actual-expected) > 0.1 || len(sketch.direction) > sketchLength {
				t.Errorf("%d chunks: cosine is %.3f from %d elements, expected %.1f from at most %d", chunkCount, actual, len(sketch.direction), expected, sketchLength)
			}
		}
		if sketch := sketcher.ComputeSketch(protocol.PublicKey{}, 0, make([]byte, schema.GetBlobSize())); sketch != nil {
			t.Errorf("sketch of a zero update is %v, expected nil", sketch)
		}
	}
}

func TestTrackerFindsPersistentMinority(t *testing.T) {
	const unitCount, attackerCount, occasionalUnit, excludedUnit = 150, 30, 40, 41
	schema, noise, tracker := newSchema(2), rand.New(rand.NewPCG(1, 1)), NewTracker()
	for round := range minComparedCount {
		if findings := tracker.ListSuspects(); round < 2 && len(findings) > 0 || len(findings) > 1 {
			t.Fatalf("findings after %d rounds are %+v, expected no opposing unit yet", round, findings)
		}
		sketcher, sketches := NewSketcher(schema, protocol.HashValue(round)), make([]*Sketch, unitCount+1)
		for index := range unitCount {
			weight := 0.5
			if index < attackerCount || index == occasionalUnit && round < 3 {
				weight = -3 // The attackers dominate the sum.
			}
			sketches[index] = sketcher.ComputeSketch(protocol.PublicKey{byte(index)}, 0, generateBlob(schema, weight, noise))
		}
		tracker.AddSketches(sketches)
		tracker.AddManifest(&protocol.Manifest{Exclusions: []protocol.Exclusion{{Unit: protocol.PublicKey{excludedUnit}}}})
	}
	findings := tracker.ListSuspects()
	if len(findings) != attackerCount+1 || findings[0].Unit[0] != excludedUnit || findings[0].IsOpposing {
		t.Fatalf("findings are %+v, expected the excluded unit and then %d attackers", findings, attackerCount)
	}
	for _, finding := range findings[1:] {
		if finding.Unit[0] >= attackerCount || !finding.IsOpposing || finding.HasRepeatedExclusions {
			t.Errorf("finding is %+v, expected an opposing attacker", finding)
		}
	}
}

func TestSmallRoundHasNoScores(t *testing.T) {
	schema := newSchema(1)
	sketch := NewSketcher(schema, protocol.Hash{}).ComputeSketch(protocol.PublicKey{}, 0, generateBlob(schema, 1, rand.New(rand.NewPCG(1, 1))))
	tracker := NewTracker()
	if tracker.AddSketches([]*Sketch{sketch, nil, nil, nil, nil}); len(tracker.records) != 0 {
		t.Errorf("records are %v, expected none", tracker.records)
	}
}

func TestTrackerFindsSharedDirection(t *testing.T) {
	const unitCount, attackerCount = 100, 20
	schema := newSchema(2)
	for name, test := range map[string]struct {
		honestWeight, attackerWeight              float64
		isNoiseShared, isAttackerSmall            bool
		isCoordinatedExpected, isDominantExpected bool
	}{
		"equal updates":              {attackerWeight: 1, isNoiseShared: true, isCoordinatedExpected: true, isDominantExpected: true},
		"shared direction and noise": {attackerWeight: 1, isDominantExpected: true},
		"equal updates of tiny norm": {attackerWeight: 1, isNoiseShared: true, isAttackerSmall: true},
		"all units in one direction": {honestWeight: 3, attackerWeight: 3},
	} {
		noise, tracker := rand.New(rand.NewPCG(1, 1)), NewTracker()
		for round := range minComparedCount {
			sketcher, sketches := NewSketcher(schema, protocol.HashValue(round)), make([]*Sketch, unitCount)
			for index := range sketches {
				weight, unitNoise := test.honestWeight, noise
				if index < attackerCount {
					if weight = test.attackerWeight; test.isNoiseShared {
						unitNoise = rand.New(rand.NewPCG(2, uint64(round)))
					}
				}
				sketches[index] = sketcher.ComputeSketch(protocol.PublicKey{byte(index)}, 0, generateBlob(schema, weight, unitNoise))
				if index < attackerCount && test.isAttackerSmall {
					sketches[index].norm /= 10
				}
			}
			tracker.AddSketches(sketches)
		}
		findings := tracker.ListSuspects()
		if test.isDominantExpected && len(findings) != attackerCount {
			t.Errorf("%s: %d findings, expected %d", name, len(findings), attackerCount)
		}
		for _, finding := range findings {
			if finding.Unit[0] >= attackerCount || finding.IsOpposing ||
				finding.IsCoordinated != test.isCoordinatedExpected || finding.IsDominant != test.isDominantExpected {
				t.Errorf("%s: finding is %+v, expected an attacker as in %+v", name, finding, test)
			}
		}
	}
}

func TestCosineEstimateIsIndependentOfEncoding(t *testing.T) {
	const chunkCount = 200
	config := &protocol.Config{Schema: *newSchema(chunkCount)}
	config.Parameters.L2Bounds = []protocol.Float32{protocol.NewFloat32(1), protocol.NewFloat32(1)}
	for _, encodingName := range []string{"int8", "2bit", "1bit"} {
		testutil.RequireNoError(t, config.Schema.SelectEncodings(encodingName, protocol.EncodingRotated1Bit))
		computeSketch := func(cosine float64) *Sketch {
			delta, random := make([]float32, (1+chunkCount)*protocol.ChunkLength), rand.New(rand.NewPCG(1, 1))
			for index := range delta {
				delta[index] = float32(cosine*random.NormFloat64() + math.Sqrt(1-cosine*cosine)*random.NormFloat64())
			}
			blob := testutil.RequireValue(update.EncodeDelta(config, delta, &protocol.Round{Number: 1}, protocol.PublicKey{}))
			return NewSketcher(&config.Schema, protocol.Hash{1}).ComputeSketch(protocol.PublicKey{}, 0, blob)
		}
		reference := computeSketch(1)
		for _, expected := range []float64{-0.4, 0, 0.5, 0.9, 1} {
			actual := reference.estimateCosine(computeInnerProduct(reference.direction, computeSketch(expected).direction))
			if math.Abs(float64(actual)-expected) > 0.07 {
				t.Errorf("%s: estimated cosine is %.3f, expected %v", encodingName, actual, expected)
			}
		}
	}
}

// Units that submit one vector have disjoint codes unless they share a slice.
func TestTrackerFindsEqualUpdatesInSlices(t *testing.T) {
	const unitCount, attackerCount, chunkCount = 800, 160, 16
	config, random, tracker := &protocol.Config{Schema: *newSchema(chunkCount)}, rand.New(rand.NewPCG(1, 1)), NewTracker()
	config.Schema.Groups[1].Encoding = protocol.EncodingSliced8
	config.Parameters.L2Bounds = []protocol.Float32{protocol.NewFloat32(1), protocol.NewFloat32(1)}
	delta := make([]float32, (1+chunkCount)*protocol.ChunkLength)
	for round := range uint64(minComparedCount) {
		sketcher, sketches := NewSketcher(&config.Schema, protocol.HashValue(round)), make([]*Sketch, unitCount)
		for index := range sketches {
			if index == 0 || index >= attackerCount {
				for elementIndex := range delta {
					delta[elementIndex] = float32(random.NormFloat64())
				}
			}
			unit := protocol.PublicKey{byte(index), byte(index >> 8)}
			blob := testutil.RequireValue(update.EncodeDelta(config, delta, &protocol.Round{Number: round}, unit))
			sketches[index] = sketcher.ComputeSketch(unit, config.Schema.SelectSlice(round, protocol.Hash{}, unit), blob)
		}
		tracker.AddSketches(sketches)
	}
	findings := tracker.ListSuspects()
	testutil.RequireEqual(t, "number of findings", len(findings), attackerCount)
	for _, finding := range findings {
		if finding.Unit[0] >= attackerCount || finding.Unit[1] != 0 || !finding.IsCoordinated {
			t.Errorf("finding is %+v, expected a coordinated attacker", finding)
		}
	}
}
