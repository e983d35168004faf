package aggregate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func newVectorSchema(length uint32) *protocol.Schema {
	return &protocol.Schema{
		Tensors: []protocol.TensorSpec{{Name: "w", DataType: protocol.DataTypeF32, Shape: []uint32{length}}},
		Groups:  []protocol.GroupSpec{{Name: "weights", HasMomentum: true}},
	}
}

// newRandomBlob returns a blob with uniform values and multipliers up to maxMultiplier.
func newRandomBlob(random *rand.Rand, schema *protocol.Schema, maxMultiplier uint64) []byte {
	blob := make([]byte, schema.GetBlobSize())
	for index := range blob {
		blob[index] = byte(random.Uint64())
	}
	for chunk := range slices.Chunk(blob, protocol.ChunkSize) {
		binary.LittleEndian.PutUint16(chunk, uint16(random.Uint64()%(maxMultiplier+1)))
	}
	return blob
}

func computeReferenceSum(blobs [][]byte) []int32 {
	steps := make([]int32, len(blobs[0])/258*256)
	for _, blob := range blobs {
		for index := range steps {
			chunk := blob[index/256*258:]
			steps[index] += (int32(chunk[0]) + 256*int32(chunk[1])) * int32(int8(chunk[2+index%256]))
		}
	}
	return steps
}

// encodeReferenceSum follows "Encoded sum" in docs/model-formats.md.
func encodeReferenceSum(steps []int32) []byte {
	encoded := []byte("FLSM\x01\x00\x00\x00")
	for chunk := range slices.Chunk(steps, 256) {
		var codes []*big.Int
		width := 0
		for _, step := range chunk {
			code := big.NewInt(max(2*int64(step), -2*int64(step)-1))
			codes, width = append(codes, code), max(width, code.BitLen())
		}
		packed := new(big.Int)
		for index, code := range codes {
			packed.Or(packed, code.Lsh(code, uint(index*width)))
		}
		record := append(packed.FillBytes(make([]byte, 32*width)), byte(width))
		slices.Reverse(record)
		encoded = append(encoded, record...)
	}
	return encoded
}

func encodeSum(sum *Sum) []byte { return testutil.RequireValue(sum.Encode()) }

// decodeSum returns the elements of an encoded sum under a schema with one group.
func decodeSum(schema *protocol.Schema, data []byte) (*Sum, []int32, error) {
	sum := NewSum(schema)
	if err := sum.MergeEncoded(data); err != nil {
		return nil, nil, err
	}
	steps, err := sum.loadRange(sumTile{end: sum.layout.GetLength()}, new([]int32))
	return sum, steps, err
}

func checkSum(t *testing.T, sum *Sum, blobs [][]byte) {
	t.Helper()
	expected := encodeReferenceSum(computeReferenceSum(blobs))
	if !bytes.Equal(encodeSum(sum), expected) {
		t.Fatalf("sum of %d blobs differs from the reference", len(blobs))
	}
	extended := *sum
	err := extended.MergeEncoded(encodeReferenceSum(computeReferenceSum(blobs[:1])))
	if err != nil || !bytes.Equal(encodeSum(&extended), encodeReferenceSum(computeReferenceSum(slices.Concat(blobs, blobs[:1])))) {
		t.Fatalf("sum of %d blobs and an encoded one has error %v, or differs from the reference", len(blobs), err)
	}
}

func TestSumIsIndependentOfOrderAndGrouping(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, maxMultiplier := range []uint64{0, 1, 3, 40, 257, 300, math.MaxUint16} {
		schema := newVectorSchema(8000 + random.Uint32N(2000))
		blobs := make([][]byte, 300)
		for index := range blobs {
			blobs[index] = newRandomBlob(random, schema, maxMultiplier)
		}
		batched, streamed, merged := NewSum(schema), NewSum(schema), NewSum(schema)
		testutil.RequireNoError(t, batched.AddBlobs(protocol.Summand{Weight: 1}, blobs...))
		checkSum(t, batched, blobs)

		random.Shuffle(len(blobs), func(i, j int) { blobs[i], blobs[j] = blobs[j], blobs[i] })
		for _, blob := range blobs[:100] {
			testutil.RequireNoError(t, streamed.AddBlobs(protocol.Summand{Weight: 1}, blob))
		}
		batched = NewSum(schema)
		testutil.RequireNoError(t, batched.AddBlobs(protocol.Summand{Weight: 1}, blobs[100:200]...))
		testutil.RequireNoError(t, merged.AddBlobs(protocol.Summand{Weight: 1}, blobs[200:250]...))
		testutil.RequireNoError(t, merged.MergeEncoded(encodeSum(streamed)))
		testutil.RequireNoError(t, errors.Join(merged.Negate(), merged.Negate())) // This moves the lanes into the totals.
		testutil.RequireNoError(t, merged.MergeEncoded(encodeSum(batched)))
		testutil.RequireNoError(t, merged.AddBlobs(protocol.Summand{Weight: 1}, blobs[250:]...))
		checkSum(t, merged, blobs)
	}
}

func TestExtremeValuesDoNotOverflowLanes(t *testing.T) {
	for _, value := range []byte{0x7f, 0x80} {
		for _, multiplier := range []uint16{1, 129, 257, 258} {
			blob := append(binary.LittleEndian.AppendUint16(nil, multiplier), bytes.Repeat([]byte{value}, protocol.ChunkLength)...)
			blobs, sum := slices.Repeat([][]byte{blob}, 600), NewSum(newVectorSchema(1))
			testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{Weight: 1}, blobs...))
			checkSum(t, sum, blobs)
		}
	}
}

func TestLargestSampleAtTheBoundFitsInt32(t *testing.T) {
	blob := make([]byte, protocol.ChunkSize)
	copy(blob, []byte{0, 4, 64})
	sum := NewSum(newVectorSchema(1))
	testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{Weight: 1}, slices.Repeat([][]byte{blob}, protocol.MaxSampleSize)...))
	if actual := testutil.RequireValue(sum.loadRange(sum.listTiles()[0], new([]int32)))[0]; actual != protocol.MaxSampleSize*protocol.StepsPerBound {
		t.Errorf("sum is %d", actual)
	}
}

func TestWrongSizesLeaveSumUnchanged(t *testing.T) {
	schema := newVectorSchema(300)
	blob, sum := newRandomBlob(rand.New(rand.NewPCG(2, 2)), schema, 9), NewSum(schema)
	for index, err := range []error{
		sum.AddBlobs(protocol.Summand{Weight: 1}, blob, blob[1:]), sum.prepareReads(newVectorSchema(1)),
	} {
		if protocol.GetErrorCode(err) != protocol.CodeSizeMismatch {
			t.Errorf("call %d gives %v, expected a size mismatch", index, err)
		}
	}
	checkSum(t, sum, [][]byte{make([]byte, len(blob))})
}

func TestEveryBitWidthIsDecoded(t *testing.T) {
	random, schema := rand.New(rand.NewPCG(3, 3)), newVectorSchema(256)
	for width := range maxBitWidth + 1 {
		steps := make([]int32, 256)
		for index := range steps {
			steps[index] = int32(int64(random.Uint64N(1<<width)) - int64(1)<<width/2)
		}
		expected := encodeReferenceSum(steps)
		sum, decoded, err := decodeSum(schema, expected)
		testutil.RequireNoError(t, err)
		if !slices.Equal(decoded, steps) || !bytes.Equal(encodeSum(sum), expected) || len(expected) > GetMaxEncodedSumSize(schema) {
			t.Errorf("width %d differs from the reference or exceeds the size limit", width)
		}
	}
}

var invalidSums = map[string]protocol.ErrorCode{
	"":                                 protocol.CodeMalformed,
	"FLOP\x01\x00\x00\x00\x00\x00":     protocol.CodeMalformed,
	"FLSM\x02\x00\x00\x00\x00\x00":     protocol.CodeUnsupportedVersion,
	"FLSM\x01\x00\x00\x00\x00":         protocol.CodeMalformed,
	"FLSM\x01\x00\x00\x00\x00\x00\x00": protocol.CodeMalformed,
	"FLSM\x01\x00\x00\x00\x00\x01\x01": protocol.CodeMalformed,
	"FLSM\x01\x00\x00\x00\x00\x01" + string(make([]byte, 32)):    protocol.CodeMalformed,
	"FLSM\x01\x00\x00\x00\x00\x21" + string(make([]byte, 32*33)): protocol.CodeMalformed,
}

func TestDecodeSumRefusesOtherEncodings(t *testing.T) {
	for data, expected := range invalidSums {
		if _, _, err := decodeSum(newVectorSchema(300), []byte(data)); protocol.GetErrorCode(err) != expected {
			t.Errorf("%q gives %v, expected code %s", data, err, expected)
		}
	}
}

func FuzzDecodeSum(f *testing.F) {
	schema := newVectorSchema(300)
	f.Add(encodeReferenceSum(computeReferenceSum([][]byte{newRandomBlob(rand.New(rand.NewPCG(4, 4)), schema, 3)})))
	for data := range invalidSums {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if sum, _, err := decodeSum(schema, data); err == nil && !bytes.Equal(encodeSum(sum), data) {
			t.Error("accepted an encoding that is not canonical")
		}
	})
}
