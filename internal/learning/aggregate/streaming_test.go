package aggregate_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var allEncodings = []protocol.Encoding{
	protocol.EncodingInt8, protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit,
	protocol.EncodingSliced2, protocol.EncodingSliced4, protocol.EncodingSliced8,
}

// newRandomConfig returns tensors of every kind in random order, with lengths around the sizes of chunks and tiles.
func newRandomConfig(random *rand.Rand) *protocol.Config {
	config := &protocol.Config{Parameters: protocol.Parameters{MinUpdates: 3, Momentum: protocol.NewFloat32(0.8)}}
	config.Parameters.HasDitheredCopies = random.IntN(4) > 0
	config.Parameters.CoordinateLimit = protocol.NewFloat32(float32(random.IntN(3)))
	schema := &config.Schema
	for groupIndex := range 4 {
		group := protocol.GroupSpec{Name: fmt.Sprint("group", groupIndex), HasMomentum: groupIndex%2 == 1}
		if group.HasMomentum {
			group.Encoding, group.IsAligned = allEncodings[random.IntN(len(allEncodings))], random.IntN(2) == 0
		}
		schema.Groups = append(schema.Groups, group)
		config.Parameters.L2Bounds = append(config.Parameters.L2Bounds, protocol.NewFloat32(float32(1+random.IntN(50))))
	}
	for index, kind := range random.Perm(12) {
		length := []int{2, 256, 1024, 1 << 16, 2 << 16, 1<<18 + 1 + random.IntN(9999)}[random.IntN(6)] + random.IntN(3) - 1
		spec := protocol.TensorSpec{
			Name: fmt.Sprintf("tensor%02d", index), DataType: protocol.DataTypeF32, Shape: []uint32{uint32(length)},
			Group: kind%5 - 1, IsNonNegative: random.IntN(5) == 0,
		}
		if spec.Group == 2 || kind == 0 {
			spec.DataType = protocol.DataTypeI64
		}
		schema.Tensors = append(schema.Tensors, spec)
	}
	return config
}

func newRandomBlob(random *rand.Rand, schema *protocol.Schema, multiplierLimit int) []byte {
	blob := make([]byte, schema.GetBlobSize())
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint64()), byte(random.Uint64())}).Read(blob)
	for _, chunk := range update.ComputeLayout(schema).SplitBlob(blob) {
		chunk.SetMultiplier(uint16(random.IntN(multiplierLimit)))
	}
	return blob
}

func TestTilesGiveTheBitsOfWholeFiles(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			config, scheduler := newRandomConfig(random), tiles.NewScheduler(t.Context())
			schema := &config.Schema
			testutil.RequireNoError(t, schema.Validate())
			base := testutil.RequireValue(aggregate.NewInitialFiles(schema, aggregate.NewRandomModel(random, schema).Encode()))
			for round := range uint64(2) {
				sum, part := aggregate.NewSum(schema), aggregate.NewSum(schema)
				sum.Scheduler = scheduler
				steps, included := make([]int32, update.ComputeLayout(schema).GetLength()), make([]protocol.CommittedUpdate, 1+random.IntN(60))
				for range included {
					sliceIndex, blob := random.IntN(schema.CountSlices()), newRandomBlob(random, schema, []int{3, 40, 300}[seed%3])
					aggregate.AddBlobElementwise(schema, steps, sliceIndex, blob)
					testutil.RequireNoError(t, []*aggregate.Sum{sum, sum, sum, part}[random.IntN(4)].AddBlobs(protocol.Summand{SliceIndex: sliceIndex, Weight: 1}, blob))
				}
				testutil.RequireNoError(t, sum.MergeEncoded(testutil.RequireValue(part.Encode())))
				if !bytes.Equal(testutil.RequireValue(sum.Encode()), aggregate.EncodeWholeSum(steps)) {
					t.Fatalf("sum of round %d differs from the reference", round)
				}
				next := testutil.RequireValue(aggregate.ComputeNextModel(config, round, base, sum, included))
				if expected := aggregate.ComputeWholeModel(config, round, base, steps, included); !reflect.DeepEqual(next, expected) {
					t.Fatalf("files of round %d differ, with hashes %v, expected %v", round, next.Hashes, expected.Hashes)
				}
				testutil.RequireEqual(t, "derived hashes", testutil.RequireValue(next.GetVersion().DeriveHashes(scheduler, schema)), next.Hashes)
				base = next
			}
		})
	}
}

// The vector has several tasks, whose lanes overflow into the totals at the same time.
func TestParallelAdditionsOfALargeVectorMatchTheReference(t *testing.T) {
	random, schema := rand.New(rand.NewPCG(3, 3)), aggregate.NewVectorSchema(4_300_000)
	schema.Groups[0].Encoding = protocol.EncodingSliced8
	sum, steps := aggregate.NewSum(schema), make([]int32, update.ComputeLayout(schema).GetLength())
	sum.Scheduler = tiles.NewScheduler(t.Context())
	for index := range 18 {
		blob := newRandomBlob(random, schema, 30_000)
		aggregate.AddBlobElementwise(schema, steps, index%2, blob)
		testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{SliceIndex: index % 2, Weight: 1}, blob))
		clear(blob) // A caller reuses its buffer.
	}
	if !bytes.Equal(testutil.RequireValue(sum.Encode()), aggregate.EncodeWholeSum(steps)) {
		t.Error("sum differs from the reference")
	}
}

func TestAnyRangeOfAConvertedCopyIsThatOfTheWholeFile(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 2))
		schema, variant := &newRandomConfig(random).Schema, protocol.CopyVariant(1+seed%2)
		files := testutil.RequireValue(aggregate.NewInitialFiles(schema, aggregate.NewRandomModel(random, schema).Encode()))
		dithered := aggregate.NewDithering(schema, files.Hashes.Quantized, variant).OpenResult(bytes.NewReader(files.Quantized))
		whole, expansion := aggregate.DitherWholeCopy(schema, files, variant), aggregate.NewExpansion(schema, variant)
		for reader, expected := range map[*io.SectionReader][]byte{dithered: whole, expansion.OpenResult(dithered): expansion.ComputeResult(whole)} {
			testutil.RequireEqual(t, "size", reader.Size(), int64(len(expected)))
			for range 300 {
				start := []int{random.IntN(len(expected)), random.IntN(20), len(expected) - 1 - random.IntN(60)}[random.IntN(3)]
				actual := make([]byte, min(len(expected)-start, random.IntN(1<<random.IntN(19))))
				if _, err := reader.ReadAt(actual, int64(start)); err != nil || !bytes.Equal(actual, expected[start:][:len(actual)]) {
					t.Fatalf("seed %d: %d bytes at offset %d differ from the whole file, with error %v", seed, len(actual), start, err)
				}
			}
		}
	}
}

// A unit with a trainer command takes this path, and every other one that of the loaded models.
func TestLazyModelsGiveTheFileAndTheBlobOfLoadedOnes(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 3))
		config := newRandomConfig(random)
		schema, round := &config.Schema, &protocol.Round{Number: seed}
		files := testutil.RequireValue(aggregate.NewInitialFiles(schema, aggregate.NewRandomModel(random, schema).Encode()))
		content := aggregate.DeriveCopy(schema, files.Quantized, files.Hashes.Quantized, protocol.CopyVariant(seed%3))
		base, trained := aggregate.DecodeWholeCopy(schema, content, protocol.CopyVariant(seed%3)), aggregate.NewRandomModel(random, schema)
		lazyBase := testutil.RequireValue(aggregate.OpenCopy(schema, bytes.NewReader(content)))
		lazyTrained := testutil.RequireValue(tensor.OpenTrained(bytes.NewReader(trained.Encode()), lazyBase))
		if !bytes.Equal(lazyBase.Encode(), base.Encode()) || !reflect.DeepEqual(testutil.RequireValue(lazyBase.Load()), base) {
			t.Fatalf("seed %d: the lazy copy differs from the whole one", seed)
		}
		layout := update.ComputeLayout(schema)
		delta := make([]float32, layout.GetLength())
		for tensorIndex, offset := range layout.TensorOffsets {
			if schema.Tensors[tensorIndex].Group == protocol.FrozenGroup {
				continue
			}
			for index, value := range trained.Tensors[tensorIndex].Floats {
				delta[offset+index] = value - base.Tensors[tensorIndex].Floats[index]
			}
			for index, value := range trained.Tensors[tensorIndex].Integers {
				delta[offset+index] = float32(value - base.Tensors[tensorIndex].Integers[index])
			}
		}
		expected := testutil.RequireValue(update.EncodeDelta(config, delta, round, protocol.PublicKey{}))
		for _, models := range [][2]*tensor.Model{{base, trained}, {lazyBase, lazyTrained}} {
			if !bytes.Equal(testutil.RequireValue(update.EncodeModel(config, models[0], models[1], round, protocol.PublicKey{})), expected) {
				t.Errorf("seed %d: the blob differs from that of the whole vector; laziness is %t", seed, models[0].IsLazy())
			}
		}
	}
}

// observedOutput discards what is written to it.
type observedOutput func(offset int64) error

func (o observedOutput) WriteAt(data []byte, offset int64) (int, error) { return len(data), o(offset) }

func newVectorRound(length uint32, encoding protocol.Encoding) (*protocol.Config, *aggregate.Files) {
	config := &protocol.Config{Schema: *aggregate.NewVectorSchema(length), Parameters: protocol.Parameters{
		MinUpdates: 3, Momentum: protocol.NewFloat32(0.8), L2Bounds: []protocol.Float32{protocol.NewFloat32(0.05)},
	}}
	config.Schema.Groups[0].Encoding, config.Parameters.HasDitheredCopies = encoding, true
	model := aggregate.NewRandomModel(rand.New(rand.NewPCG(1, 1)), &config.Schema)
	return config, testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model.Encode()))
}

func TestNextModelStopsBetweenTilesAndAllocatesNoFile(t *testing.T) {
	const tileCount = 128
	config, base := newVectorRound(tileCount<<16, protocol.EncodingSliced8)
	writeModel := func(ctx context.Context, output observedOutput) error {
		sum := aggregate.NewSum(&config.Schema)
		sum.Scheduler = tiles.NewScheduler(ctx)
		_, err := aggregate.WriteNextModel(config, 1, base.GetVersion(), sum, make([]protocol.CommittedUpdate, 1), aggregate.Outputs{Model: output})
		return err
	}
	errStopped := errors.New("stopped")
	for name, stop := range map[string]func(context.CancelCauseFunc) error{
		"cancellation": func(cancel context.CancelCauseFunc) error { cancel(errStopped); return nil },
		"failed write": func(context.CancelCauseFunc) error { return errStopped },
	} {
		ctx, cancel := context.WithCancelCause(t.Context())
		var writeCount atomic.Int32
		err := writeModel(ctx, func(int64) error {
			if writeCount.Add(1) == 5 {
				return stop(cancel)
			}
			return nil
		})
		if cancel(nil); !errors.Is(err, errStopped) || writeCount.Load() > tileCount/4 {
			t.Errorf("%s gives error %v after %d of %d tiles", name, err, writeCount.Load(), tileCount)
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	testutil.RequireNoError(t, writeModel(t.Context(), func(int64) error { return nil }))
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; size > uint64(len(base.Model))*3/4 {
		t.Errorf("a model of %d bytes allocated %d", len(base.Model), size)
	}
}

// Each chunk has constant or random codes, and a multiplier at a boundary of the lanes of some code width.
func TestLargestSampleOfExtremeBlobsMatchesTheReferenceInEveryEncoding(t *testing.T) {
	multipliers := []uint16{0, 1, 2, 128, 256, 257, 258, 21_844, 21_845, 21_846, 32_768, 65_534, 65_535}
	for seed, encoding := range allEncodings {
		random, schema := rand.New(rand.NewPCG(uint64(seed), 4)), aggregate.NewVectorSchema(2049)
		schema.Groups[0].Encoding = encoding
		sum, steps := aggregate.NewSum(schema), make([]int32, update.ComputeLayout(schema).GetLength())
		for index := range protocol.MaxSampleSize {
			blob, sliceIndex := newRandomBlob(random, schema, 1), random.IntN(encoding.GetSliceCount())
			for chunk := range slices.Chunk(blob, encoding.GetChunkSize()) {
				if code := []int{-1, 0x00, 0x7f, 0x80, 0xff}[index/1000%5]; code >= 0 {
					copy(chunk, bytes.Repeat([]byte{byte(code)}, len(chunk)))
				}
				binary.LittleEndian.PutUint16(chunk, multipliers[random.IntN(1+index/100%len(multipliers))])
			}
			aggregate.AddBlobElementwise(schema, steps, sliceIndex, blob)
			testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{SliceIndex: sliceIndex, Weight: 1}, blob))
			isChecked := index%997 == 0 || index == protocol.MaxSampleSize-1
			if isChecked && !bytes.Equal(testutil.RequireValue(sum.Encode()), aggregate.EncodeWholeSum(steps)) {
				t.Fatalf("sum of %d blobs in encoding %q differs from the reference", index+1, encoding)
			}
		}
	}
}
