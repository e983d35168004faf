package patch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func newSchema(encoding protocol.Encoding, elementCounts ...uint32) *protocol.Schema {
	schema := &protocol.Schema{Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}}}
	schema.Groups[0].Encoding = encoding
	for index, elementCount := range elementCounts {
		schema.Tensors = append(schema.Tensors, protocol.TensorSpec{Name: fmt.Sprint("t", index), DataType: protocol.DataTypeF32, Shape: []uint32{elementCount}})
	}
	return schema
}

// newCopy returns the copy of fixed weights within ±gain, plus normal noise with deviation.
func newCopy(schema *protocol.Schema, gain, deviation float64) []byte {
	random, model := rand.New(rand.NewPCG(1, 2)), tensor.NewModel(schema)
	for _, current := range model.Tensors {
		for index := range current.Floats {
			current.Floats[index] = float32(gain*(2*random.Float64()-1) + deviation*random.NormFloat64())
		}
	}
	return testutil.RequireValue(aggregate.NewInitialFiles(schema, model.Encode())).Quantized
}

func newTestBase(schema *protocol.Schema, content []byte) *Base {
	return testutil.RequireValue(NewBase(schema, protocol.HashBytes(content), content))
}

// AppendPatch appends to output the patch of a segment of target.
func (b *Base) AppendPatch(output, target []byte, segmentIndex int) []byte {
	buffers := workspaces.Get().(*workspace)
	defer workspaces.Put(buffers)
	if buffers.base.loadSegments(b.content, segmentIndex, 1) != nil || buffers.target.loadSegments(bytes.NewReader(target), segmentIndex, 1) != nil {
		panic("copy lacks the segment")
	}
	return b.appendPatch(output, buffers, segmentIndex)
}

// checkRoundTrip returns the size of the patches of all segments.
func checkRoundTrip(t *testing.T, base *Base, target []byte) (patchSize int) {
	t.Helper()
	for segmentIndex := range protocol.CountSegments(len(target)) {
		patch := base.AppendPatch(nil, target, segmentIndex)
		offset, size := protocol.LocateSegment(len(target), segmentIndex)
		actual := make([]byte, size)
		if err := base.ApplyPatch(actual, patch, segmentIndex); err != nil || !bytes.Equal(actual, target[offset:][:size]) || len(patch) > MaxSize {
			t.Fatalf("patch of %d bytes does not restore segment %d of %d bytes; error is %v", len(patch), segmentIndex, len(target), err)
		}
		patchSize += len(patch)
	}
	return patchSize
}

// The exact tensor moves a segment boundary across a block, and the next one moves the end of the file.
func TestAnyContentIsRestoredAtEveryBlockAlignment(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for shift := range uint32(blockSize) {
		schema := newSchema(protocol.EncodingRotated1Bit, 1025+shift%4, 1+shift/4, 31_230+shift%7)
		base, target := newCopy(schema, 1, 0), newCopy(schema, 1.9, float64(shift)/4000)
		checkRoundTrip(t, newTestBase(schema, base), target)
		_, _ = random.Read(base)
		checkRoundTrip(t, newTestBase(schema, base), target)
		checkRoundTrip(t, newTestBase(schema, target), base)
	}
}

func TestFileGivesTheRecordsOfACopyInMemory(t *testing.T) {
	schema := newSchema(protocol.EncodingRotated1Bit, 100, 9*protocol.SegmentSize+77, 2000)
	content, target := newCopy(schema, 1, 0), newCopy(schema, 1, 0.01)
	chain := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(target), len(target)))
	inMemory, inFile := newTestBase(schema, content), testutil.RequireValue(OpenBase(schema, protocol.HashBytes(content), bytes.NewReader(content)))
	for _, variant := range []protocol.CopyVariant{2, protocol.PlainCopy} {
		inMemory, _ = inMemory.ConvertToVariant(variant)
		inFile, _ = inFile.ConvertToVariant(variant)
	}
	for segmentIndex, record := range testutil.RequireValue(inFile.EncodeRecords(target, chain)) {
		if !bytes.HasSuffix(record, inMemory.AppendPatch(nil, target, segmentIndex)) {
			t.Errorf("record of segment %d differs", segmentIndex)
		}
	}
	checkRoundTrip(t, inFile, target)
}

func TestSingleChangedByteIsRestored(t *testing.T) {
	schema := newSchema(protocol.EncodingRotated1Bit, 100, 2000)
	base := newTestBase(schema, newCopy(schema, 1, 0))
	for offset := range base.memory {
		target := bytes.Clone(base.memory)
		target[offset]--
		checkRoundTrip(t, base, target)
	}
}

func TestPatchSizeFollowsTheChange(t *testing.T) {
	compact, int8Schema := newSchema(protocol.EncodingRotated1Bit, 200_000), newSchema(protocol.EncodingInt8, 200_000)
	for _, test := range []struct {
		name             string
		base, target     []byte
		maxBitsPerWeight float64
	}{
		{"no change", newCopy(compact, 0.9, 0), newCopy(compact, 0.9, 0), 0.006},
		// 2.6% of the values change by one, which is an entropy of 0.2 bits.
		{"small change", newCopy(compact, 0.9, 0), newCopy(compact, 0.9, 0.001), 0.22},
		// Half of the base's values lie midway between two new ones.
		{"doubled scales", newCopy(compact, 0.96, 0), newCopy(compact, 1, 0), 1.5},
		{"base of protocol version 1", newCopy(int8Schema, 0.9, 0), newCopy(compact, 0.9, 0), 0.6},
		{"int8 group", newCopy(int8Schema, 0.9, 0), newCopy(int8Schema, 0.9, 0.001), 0.9},
	} {
		if actual := 8 * float64(checkRoundTrip(t, newTestBase(compact, test.base), test.target)) / 200_000; actual > test.maxBitsPerWeight {
			t.Errorf("%s takes %.3f bits per weight, expected at most %v", test.name, actual, test.maxBitsPerWeight)
		}
	}
}

func FuzzApplyPatch(f *testing.F) {
	schema := newSchema(protocol.EncodingRotated1Bit, 30, 1500)
	content := newCopy(schema, 1, 0)
	base := newTestBase(schema, bytes.Clone(content))
	f.Add(base.AppendPatch(nil, content, 0), 0)
	f.Add(base.AppendPatch(nil, newCopy(schema, 1, 0.01), 0), 0)
	f.Add([]byte{modeRaw, 0, 0, modeRaw, 0, 0, modeRaw, 1, 0, escapeCode, modeRaw, 0, 0}, 0)
	f.Fuzz(func(t *testing.T, patch []byte, segmentIndex int) {
		segment := make([]byte, len(content))
		err := base.ApplyPatch(segment, patch, segmentIndex%4)
		if err != nil && protocol.GetErrorCode(err) == "" || !bytes.Equal(base.memory, content) {
			t.Errorf("error %v has no code, or the base was modified", err)
		} else if err == nil {
			checkRoundTrip(t, base, segment)
		}
	})
}

func BenchmarkPatch(b *testing.B) {
	for _, deviation := range []float64{0.003, 0.015, 0.05} {
		b.Run(fmt.Sprint("deviation=", deviation), func(b *testing.B) { measurePatch(b, deviation) })
	}
}

func measurePatch(b *testing.B, deviation float64) {
	schema := newSchema(protocol.EncodingRotated1Bit, 2_000_000)
	base, target := newTestBase(schema, newCopy(schema, 0.9, 0)), newCopy(schema, 0.9, deviation)
	patches := make([][]byte, protocol.CountSegments(len(target)))
	encodePatches := func() {
		for index := range patches {
			patches[index] = base.AppendPatch(patches[index][:0], target, index)
		}
	}
	encodePatches()
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encodePatches()
		}
		b.ReportMetric(float64(len(bytes.Join(patches, nil))), "bytes")
	})
	b.Run("apply", func(b *testing.B) {
		for b.Loop() {
			for index, patch := range patches {
				offset, size := protocol.LocateSegment(len(target), index)
				testutil.RequireNoError(b, base.ApplyPatch(target[offset:][:size], patch, index))
			}
		}
	})
}

// BenchmarkDitheredFile does the work of a store, which derives both copies as it reads them, and of a unit.
func BenchmarkDitheredFile(b *testing.B) {
	schema := newSchema(protocol.EncodingSliced8, 8_000_000)
	for _, deviation := range []float64{0.002, 0.015, 0.06} {
		content, source := newCopy(schema, 0.9, 0), newCopy(schema, 0.9, deviation)
		target := aggregate.NewDithering(schema, protocol.Hash{}, 1).OpenResult(bytes.NewReader(source))
		chain := testutil.RequireValue(protocol.ComputeSegmentChain(target, int(target.Size())))
		var records [][]byte
		b.Run(fmt.Sprint("deviation=", deviation, "/encode"), func(b *testing.B) {
			for b.Loop() {
				base, _ := testutil.RequireValue(OpenBase(schema, protocol.Hash{}, bytes.NewReader(content))).ConvertToVariant(1)
				records = testutil.RequireValue(base.EncodeFile(target, chain))
			}
			b.ReportMetric(float64(len(slices.Concat(records...))), "bytes")
		})
		base, _ := newTestBase(schema, content).ConvertToVariant(1)
		b.Run(fmt.Sprint("deviation=", deviation, "/apply"), func(b *testing.B) {
			for segment := make([]byte, protocol.SegmentSize); b.Loop(); {
				for index, record := range records {
					offset, size := protocol.LocateSegment(int(target.Size()), index)
					testutil.RequireNoError(b, base.ApplyPatch(segment[:size], record[4+min(offset, len(protocol.Hash{})):], index))
				}
			}
		})
	}
}
