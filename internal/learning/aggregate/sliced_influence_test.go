package aggregate

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// These are the bounds of docs/guarantees.md. The signs of the rotated direction maximize the
// movement along it, and the multiplier 128 gives 256 chunks the largest squared norm that is in bound.
func TestInfluenceOfOneSlicedUpdate(t *testing.T) {
	const elementCount = 256 * protocol.RotatedChunkLength
	direction, random := make([]float32, elementCount), rand.New(rand.NewPCG(1, 1))
	for index := range direction {
		direction[index] = float32(2*random.IntN(2)-1) / 512
	}
	for _, encoding := range []protocol.Encoding{protocol.EncodingRotated1Bit, protocol.EncodingSliced2, protocol.EncodingSliced4, protocol.EncodingSliced8} {
		config := &protocol.Config{Parameters: protocol.Parameters{MinUpdates: 1, L2Bounds: []protocol.Float32{protocol.NewFloat32(1)}}}
		schema, round := &config.Schema, &protocol.Round{Number: 1}
		schema.Tensors = []protocol.TensorSpec{{Name: "weights", DataType: protocol.DataTypeF32, Shape: []uint32{elementCount}}}
		schema.Groups = []protocol.GroupSpec{{Name: "weights", HasMomentum: true}}
		schema.Groups[0].Encoding = encoding
		blob, sum := testutil.RequireValue(update.EncodeDelta(config, direction, round, protocol.PublicKey{})), NewSum(schema)
		layout := update.ComputeLayout(schema)
		for _, chunk := range layout.SplitBlob(blob) {
			chunk.SetMultiplier(128)
		}
		norms := testutil.RequireValue(update.ComputeSquaredNorms(schema, blob))
		testutil.RequireEqual(t, "squared norm", norms[0], 1<<32)
		testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{SliceIndex: schema.SelectSlice(round.Number, round.BaseModel.Model, protocol.PublicKey{}), Weight: 1}, blob))
		files := testutil.RequireValue(ComputeNextModel(config, round.Number, newFiles(t, schema, tensor.NewModel(schema)), sum, []protocol.CommittedUpdate{{SquaredNorms: norms}}))
		change, projection := testutil.RequireValue(tensor.Parse(files.Model)).Tensors[0].Floats, 0.0
		for index, element := range change {
			projection += float64(element) * math.Copysign(1.0/512, float64(direction[index]))
		}
		expectedNorm := 1.25 * math.Sqrt(float64(encoding.GetSliceCount()))
		if norm := update.ComputeNorm(change); math.Abs(norm-expectedNorm) > 1e-4 || math.Abs(projection-1) > 0.02 {
			t.Errorf("%s moves the model by %v bounds, and by %v in the direction, expected %v and 1", encoding, norm, projection, expectedNorm)
		}
	}
}
