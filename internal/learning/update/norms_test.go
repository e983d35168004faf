package update

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// newConfig returns a config with one tensor in each group and bounds of 1.
func newConfig(groupLengths ...int) *protocol.Config {
	config := &protocol.Config{Parameters: protocol.NewParameters(time.Minute, slices.Repeat([]protocol.Float32{protocol.NewFloat32(1)}, len(groupLengths)))}
	for index, length := range groupLengths {
		name := fmt.Sprint("group", index)
		config.Schema.Groups = append(config.Schema.Groups, protocol.GroupSpec{Name: name, HasMomentum: true})
		config.Schema.Tensors = append(config.Schema.Tensors,
			protocol.TensorSpec{Name: name, DataType: protocol.DataTypeF32, Shape: []uint32{uint32(length)}, Group: index})
	}
	return config
}

func computeReferenceNorms(schema *protocol.Schema, blob []byte) []uint64 {
	var norms []uint64
	for groupIndex, chunkCount := range schema.CountGroupChunks() {
		total, encoding := new(big.Int), schema.Groups[groupIndex].Encoding
		for range chunkCount {
			for _, level := range listReferenceLevels(encoding, blob[2:encoding.GetChunkSize()]) {
				steps := (int64(blob[0]) + 256*int64(blob[1])) * level
				total.Add(total, big.NewInt(steps*steps))
			}
			blob = blob[encoding.GetChunkSize():]
		}
		if !total.IsUint64() {
			total.SetUint64(math.MaxUint64)
		}
		norms = append(norms, total.Uint64())
	}
	return norms
}

func checkNorms(t *testing.T, schema *protocol.Schema, blob []byte, writeSize int) {
	t.Helper()
	sequential, shuffled, parts := NewNormWriter(schema), NewNormWriter(schema), slices.Collect(slices.Chunk(blob, writeSize))
	for index, shuffledIndex := range rand.New(rand.NewPCG(uint64(writeSize), 0)).Perm(len(parts)) {
		if writtenSize, err := sequential.Write(parts[index]); err != nil || writtenSize != len(parts[index]) {
			t.Fatalf("wrote %d of %d bytes: %v", writtenSize, len(parts[index]), err)
		}
		if _, err := shuffled.WriteAt(parts[shuffledIndex], int64(shuffledIndex*writeSize)); err != nil {
			t.Fatal(err)
		}
	}
	expected := computeReferenceNorms(schema, blob)
	for order, writer := range map[string]*NormWriter{"sequential": sequential, "shuffled": shuffled} {
		if actual, err := writer.GetSquaredNorms(); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("norms of %s writes are %v with error %v, expected %v", order, actual, err, expected)
		}
	}
}

func TestNormsMatchReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		schema := &newConfig(1+random.IntN(1000), 1+random.IntN(300), 256).Schema
		blob := make([]byte, schema.GetBlobSize())
		for index := range blob {
			blob[index] = byte(random.Uint32())
		}
		checkNorms(t, schema, blob, 1+random.IntN(700))
	}
}

func TestNormsOfConstantBlobs(t *testing.T) {
	schema := &newConfig(256).Schema
	for value := range 256 {
		checkNorms(t, schema, bytes.Repeat([]byte{byte(value)}, protocol.ChunkSize), protocol.ChunkSize)
	}
}

func TestNormSaturatesInItsGroupOnly(t *testing.T) {
	schema := &newConfig(1100*protocol.ChunkLength, 1).Schema
	chunk := append([]byte{0xff, 0xff}, bytes.Repeat([]byte{0x80}, protocol.ChunkLength)...)
	actual, err := ComputeSquaredNorms(schema, bytes.Repeat(chunk, 1101))
	if expected := []uint64{math.MaxUint64, 65535 * 65535 << 22}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("norms are %v with error %v, expected %v", actual, err, expected)
	}
}

func TestWrongBlobSizeIsRefused(t *testing.T) {
	schema := &newConfig(300).Schema
	for _, size := range []int{0, protocol.ChunkSize, schema.GetBlobSize() - 1, schema.GetBlobSize() + 1} {
		_, normError := ComputeSquaredNorms(schema, make([]byte, size))
		_, decodeError := decodeSteps(schema, make([]byte, size))
		if protocol.GetErrorCode(normError) != protocol.CodeSizeMismatch || protocol.GetErrorCode(decodeError) != protocol.CodeSizeMismatch {
			t.Errorf("size %d gives the errors %v and %v", size, normError, decodeError)
		}
	}
}

func FuzzNormWriter(f *testing.F) {
	f.Add([]byte{0x7f, 0x81, 3}, uint16(100))
	f.Add([]byte{0x80}, uint16(257))
	schema := newMixedSchema()
	f.Fuzz(func(t *testing.T, pattern []byte, writeSize uint16) {
		blob := make([]byte, schema.GetBlobSize())
		copy(blob, bytes.Repeat(pattern, len(blob)/max(1, len(pattern))))
		checkNorms(t, schema, blob, 1+int(writeSize))
	})
}
