package aggregate_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newBlobsAtTheBound returns random blobs with the multiplier of a normal delta at the bound.
func newBlobsAtTheBound(schema *protocol.Schema, count int) (blobs [][]byte) {
	random, layout := rand.New(rand.NewPCG(8, 8)), update.ComputeLayout(schema)
	levelDeviation := map[int]float64{1: 1, 2: 2, 8: 45}[layout.Encodings[0].GetCodeWidth()]
	multiplier := max(1, protocol.StepsPerBound/math.Sqrt(float64(layout.GetLength()))/levelDeviation)
	for range count {
		blob := newRandomBlob(random, schema, 1)
		for _, chunk := range layout.SplitBlob(blob) {
			chunk.SetMultiplier(uint16(multiplier + random.Float64()))
		}
		blobs = append(blobs, blob)
	}
	return blobs
}

// BenchmarkSum reports the time per blob of an encoded sum of 400 blobs.
func BenchmarkSum(b *testing.B) {
	const blobCount = 400
	for _, length := range []uint32{2_000_000, 64_000_000} {
		for _, encoding := range []protocol.Encoding{protocol.EncodingSliced8, protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit, protocol.EncodingInt8} {
			runSum := func(b *testing.B, weight int) {
				schema := aggregate.NewVectorSchema(length)
				schema.Groups[0].Encoding = encoding
				blobs := newBlobsAtTheBound(schema, 16)
				for b.Loop() {
					sum := aggregate.NewSum(schema)
					sum.Scheduler = tiles.NewScheduler(b.Context())
					for index := range blobCount {
						testutil.RequireNoError(b, sum.AddBlobs(protocol.Summand{SliceIndex: index % schema.CountSlices(), Weight: weight}, blobs[index%len(blobs)]))
					}
					testutil.RequireValue(sum.Encode())
				}
				b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*blobCount), "ms/blob")
			}
			b.Run(fmt.Sprint(length, "/", encoding), func(b *testing.B) { runSum(b, 1) })
			b.Run(fmt.Sprint(length, "/", encoding, "-weighted"), func(b *testing.B) { runSum(b, 16) })
		}
	}
}

// BenchmarkPublication times the steps after the sums of the holder sets. The hash of the model file is
// sequential, and therefore the limit of WriteNextModel on any number of cores.
func BenchmarkPublication(b *testing.B) {
	for _, length := range []uint32{2_000_000, 47_700_000} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			config, base := newVectorRound(length, protocol.EncodingSliced8)
			part, total := aggregate.NewSum(&config.Schema), aggregate.NewSum(&config.Schema)
			for index, blob := range newBlobsAtTheBound(&config.Schema, 64) {
				testutil.RequireNoError(b, part.AddBlobs(protocol.Summand{SliceIndex: index % 8, Weight: 1}, blob))
			}
			testutil.RequireNoError(b, total.MergeEncoded(testutil.RequireValue(part.Encode())))
			total.Scheduler = tiles.NewScheduler(b.Context())
			b.Run("hash", func(b *testing.B) {
				for b.Loop() {
					sha256.Sum256(base.Model)
				}
			})
			b.Run("Encode", func(b *testing.B) {
				for b.Loop() {
					testutil.RequireValue(total.Encode())
				}
			})
			included := make([]protocol.CommittedUpdate, 1)
			for _, name := range []protocol.OptimizerName{protocol.OptimizerSGD, protocol.OptimizerAdam, protocol.OptimizerYogi} {
				b.Run("WriteNextModel"+string(name), func(b *testing.B) {
					config.Parameters.ServerOptimizer.Name = name
					trained := testutil.RequireValue(aggregate.ComputeNextModel(config, 1, base, total, included))
					for b.Loop() {
						testutil.RequireValue(aggregate.WriteNextModel(config, 2, trained.GetVersion(), total, included, aggregate.Outputs{}))
					}
				})
			}
		})
	}
}
