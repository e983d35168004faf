package aggregate

import (
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	fullSizeLength = 2_000_000
	holderSetCount = 21
)

// newFullSizeRound returns a config and blobs of normal deltas at the bound.
func newFullSizeRound(b *testing.B, encoding protocol.Encoding, blobCount int) (*protocol.Config, [][]byte) {
	random, config := rand.New(rand.NewPCG(8, 8)), newMixedConfig()
	config.Schema = *newVectorSchema(fullSizeLength)
	config.Schema.Groups[0].Encoding = encoding
	delta, blobs := make([]float32, update.ComputeLayout(&config.Schema).GetLength()), make([][]byte, blobCount)
	for blobIndex := range blobs {
		for index := range delta {
			delta[index] = float32(random.NormFloat64())
		}
		var err error
		blobs[blobIndex], err = update.EncodeDelta(config, delta, &protocol.Round{Number: 1}, protocol.PublicKey{})
		testutil.RequireNoError(b, err)
	}
	return config, blobs
}

func BenchmarkFullSizeRound(b *testing.B) {
	for _, encoding := range []protocol.Encoding{protocol.EncodingInt8, protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit, protocol.EncodingSliced8} {
		b.Run("AddBlobs/"+encoding.String(), func(b *testing.B) { measureAdditions(b, encoding) })
		b.Run("Publication/"+encoding.String(), func(b *testing.B) { measurePublication(b, encoding) })
	}
}

// measureAdditions rotates through the sums of all holder sets, so they are not in a cache.
func measureAdditions(b *testing.B, encoding protocol.Encoding) {
	config, blobs := newFullSizeRound(b, encoding, 32)
	sums := make([]*Sum, holderSetCount)
	for index := range sums {
		sums[index] = NewSum(&config.Schema)
		testutil.RequireNoError(b, sums[index].Merge(sums[0]))
		testutil.RequireNoError(b, sums[index].AddBlobs(0, blobs[0]))
	}
	// The memory roofline: one write to each cache line of the partial sums.
	b.Run("memory", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			partials := sums[index%len(sums)].partials
			for chunkIndex := range partials {
				for laneIndex := 0; laneIndex < len(partials[0].lanes); laneIndex += 4 {
					partials[chunkIndex].lanes[laneIndex][0]++
				}
			}
		}
	})
	b.Run("lanes", func(b *testing.B) {
		b.SetBytes(int64(len(blobs[0])))
		for index := 0; b.Loop(); index++ {
			testutil.RequireNoError(b, sums[index%len(sums)].AddBlobs(0, blobs[index%len(blobs)]))
		}
	})
	b.Run("batches", func(b *testing.B) {
		b.SetBytes(int64(BatchLength * len(blobs[0])))
		for index := 0; b.Loop(); index += BatchLength {
			testutil.RequireNoError(b, sums[0].AddBlobs(0, blobs[index%len(blobs):][:BatchLength]...))
		}
	})
}

func measurePublication(b *testing.B, encoding protocol.Encoding) {
	config, blobs := newFullSizeRound(b, encoding, 64)
	schema := &config.Schema
	sum, total := NewSum(schema), NewSum(schema)
	testutil.RequireNoError(b, sum.AddBlobs(0, blobs...))
	encoded, base := sum.Encode(), newFiles(b, schema, newRandomModel(rand.New(rand.NewPCG(9, 9)), schema))
	b.Logf("sum of %d blobs: %d bytes; 8-bit copy: %d bytes", len(blobs), len(encoded), len(base.Quantized))
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"Encode", func() error { sum.Encode(); return nil }},
		{"DecodeSum", func() error { _, err := DecodeSum(schema, encoded); return err }},
		{"Merge", func() error { return total.Merge(sum) }},
		{"invertRotation", func() error { sum.invertRotation(1); return nil }},
		{"ComputeNextModel", func() error {
			_, err := ComputeNextModel(config, 1, base, total, make([]protocol.CommittedUpdate, len(blobs)))
			return err
		}},
		{"DecodeQuantized", func() error { _, err := DecodeQuantized(schema, base.Quantized); return err }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				testutil.RequireNoError(b, step.run())
			}
		})
	}
}
