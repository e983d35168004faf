package aggregate

import (
	"bytes"
	"cmp"
	"crypto/sha3"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// A dithered copy has the layout of the 8-bit copy from which it derives, so that patches apply to
// both. Its values have one bit less, and its exact floats are rounded to bfloat16. A trailer holds
// the hash of the 8-bit copy, by which stores find the base of a patch, and a CRC-32 of the file.
const (
	// DitheredTrailerSize is the number of bytes by which a dithered copy exceeds the 8-bit copy.
	DitheredTrailerSize = len(protocol.Hash{}) + crc32.Size
	// ditherPeriod is the number of blocks after which the offsets repeat.
	ditherPeriod = 1024
	// maxBfloat16Bits is the largest finite bfloat16, as the bits of a float32.
	maxBfloat16Bits = 0x7f7f0000
)

var copyFormats = [1 + protocol.DitheredCopyCount]fileFormat{
	quantizedFormat, {name: "dithered copy", magic: "FLD1"}, {name: "dithered copy", magic: "FLD2"},
}

var ditherOffsets = buildDitherOffsets()

func buildDitherOffsets() (offsets [protocol.DitheredCopyCount][ditherPeriod + protocol.ChunkLength]byte) {
	for index, random := range sha3.SumSHAKE128([]byte("fedledger dither"), len(offsets[0])) {
		offsets[0][index], offsets[1][index] = ^random&1, random&1
	}
	return offsets
}

// getDitherOffsets returns 0 or 1 for each element of a block.
func getDitherOffsets(variant protocol.CopyVariant, blockIndex int) []byte {
	return ditherOffsets[variant-1][blockIndex%ditherPeriod:]
}

// DeriveCopy returns a variant of file, the 8-bit copy with hash under schema. It never modifies file.
func DeriveCopy(schema *protocol.Schema, file []byte, hash protocol.Hash, variant protocol.CopyVariant) []byte {
	if variant == protocol.PlainCopy {
		return bytes.Clone(file)
	}
	return NewDithering(schema, hash, variant).ComputeResult(file)
}

// ditherRange converts data, the bytes of a tensor in the 8-bit copy from the element with index
// firstBlock*ChunkLength on.
func ditherRange(
	schema *protocol.Schema, spec *protocol.TensorSpec, data []byte, firstBlock int, variant protocol.CopyVariant,
) {
	switch {
	case spec.Group == protocol.FrozenGroup || spec.DataType != protocol.DataTypeF32:
	case schema.IsExactInCopy(spec):
		ditherFloats(data, firstBlock, variant)
	default:
		ditherBlocks(data, firstBlock, variant)
	}
}

func ditherFloats(floats []byte, firstBlock int, variant protocol.CopyVariant) {
	for index := range len(floats) / floatSize {
		element := floats[floatSize*index:]
		offset := uint32(getDitherOffsets(variant, firstBlock+index/protocol.ChunkLength)[index%protocol.ChunkLength])
		bits := binary.LittleEndian.Uint32(element)
		magnitude := min((bits&math.MaxInt32+0x4000+offset<<15)&^0xffff, maxBfloat16Bits)
		binary.LittleEndian.PutUint32(element, bits&^math.MaxInt32|magnitude)
	}
}

// ditherBlocks replaces each value with floor((value + offset) / 2), eight at a time.
func ditherBlocks(blocks []byte, firstBlock int, variant protocol.CopyVariant) {
	const blockSize = floatSize + protocol.ChunkLength
	for ; len(blocks) >= blockSize; blocks, firstBlock = blocks[blockSize:], firstBlock+1 {
		halveValues((*[protocol.ChunkLength]byte)(blocks[floatSize:]),
			(*[protocol.ChunkLength]byte)(getDitherOffsets(variant, firstBlock)), 0x8080808080808080, 0x7f7f7f7f7f7f7f7f)
	}
	offsets := getDitherOffsets(variant, firstBlock)
	for index := floatSize; index < len(blocks); index++ {
		blocks[index] = byte(int8(blocks[index])>>1) + blocks[index]&offsets[index-floatSize]
	}
}

// halveValues is not inlined, so that its masks stay in registers.
//
//go:noinline
func halveValues(values, offsets *[protocol.ChunkLength]byte, signBits, lowBits uint64) {
	for index := 0; index <= len(values)-8; index += 8 {
		biased := binary.LittleEndian.Uint64(values[index:index+8]) ^ signBits
		halved := biased>>1&lowBits + biased&binary.LittleEndian.Uint64(offsets[index:index+8])
		binary.LittleEndian.PutUint64(values[index:index+8], (halved+signBits>>1)^signBits)
	}
}

// decodeDitheredBlock gives each element the midpoint of the two values that it may have had.
func decodeDitheredBlock(output []float32, block, offsets []byte) {
	scale := tensor.LoadFloat(block)
	for index, value := range block[floatSize:] {
		midpoint := float32(2*int(int8(value))-int(offsets[index])) + 0.5
		output[index] = min(max(midpoint*scale, -math.MaxFloat32), math.MaxFloat32)
	}
}

// expandRange is the inverse of ditherRange, as far as that is possible.
func expandRange(
	schema *protocol.Schema, spec *protocol.TensorSpec, data []byte, firstBlock int, variant protocol.CopyVariant,
) {
	if spec.Group == protocol.FrozenGroup || schema.IsExactInCopy(spec) {
		return
	}
	for block := range slices.Chunk(data, floatSize+protocol.ChunkLength) {
		values, offsets := block[floatSize:], getDitherOffsets(variant, firstBlock)
		for index, value := range values {
			values[index] = 2*value - offsets[index]
		}
		firstBlock++
	}
}

// checkCopy returns the variant of file, if it has the prefix and size of a copy under schema.
func checkCopy(schema *protocol.Schema, file tensor.Content) (protocol.CopyVariant, error) {
	magic := make([]byte, min(int64(len(quantizedFormat.magic)), file.Size()))
	if err := tensor.ReadRange(file, magic, 0); err != nil {
		return protocol.PlainCopy, err
	}
	for index, format := range copyFormats[1:] {
		if string(magic) == format.magic {
			return protocol.CopyVariant(1 + index), format.checkFile(file, getQuantizedSize(schema)+DitheredTrailerSize)
		}
	}
	return protocol.PlainCopy, quantizedFormat.checkFile(file, getQuantizedSize(schema))
}

// ParseDitheredCopy returns the variant of file and the hash of its 8-bit copy, if file is an
// undamaged dithered copy under schema.
func ParseDitheredCopy(schema *protocol.Schema, file tensor.Content) (
	variant protocol.CopyVariant, source protocol.Hash, isValid bool,
) {
	variant, err := checkCopy(schema, file)
	if err != nil || variant == protocol.PlainCopy {
		return variant, source, false
	}
	checksum, trailer := crc32.NewIEEE(), make([]byte, DitheredTrailerSize)
	_, err = io.Copy(checksum, io.NewSectionReader(file, 0, file.Size()-crc32.Size))
	err = cmp.Or(err, tensor.ReadRange(file, trailer, int(file.Size())-len(trailer)))
	return variant, protocol.Hash(trailer), err == nil &&
		checksum.Sum32() == binary.LittleEndian.Uint32(trailer[len(source):])
}
