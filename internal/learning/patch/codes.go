package patch

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Nearly all values differ from their prediction by -1, 0 or 1. Four such differences share a byte
// as the codes 0, 1 and 2, which leaves the entropy coder a quarter of the symbols. Any other has
// escapeCode, and its own byte in the stream of escapes.
const (
	codesPerByte = 4
	escapeCode   = 3
)

// codeGroup describes the four differences of one byte of codes, as a little-endian word. With it,
// neither direction has a branch that depends on the data.
type codeGroup struct {
	// differences has zero for each escape.
	differences uint32
	// escapeMasks[n] selects the escapes that follow n differences without an escape.
	escapeMasks [codesPerByte]uint32
	escapeCount int
}

var codeGroups = buildCodeGroups()

func buildCodeGroups() (groups [math.MaxUint8 + 1]codeGroup) {
	for packed := range groups {
		group := &groups[packed]
		for position := range codesPerByte {
			if code := byte(packed >> (2 * position) & escapeCode); code == escapeCode {
				group.escapeMasks[position-group.escapeCount] |= math.MaxUint8 << (8 * position)
				group.escapeCount++
			} else {
				group.differences |= uint32(code-1) << (8 * position)
			}
		}
	}
	return groups
}

// packCodes overwrites differences with their codes, and the empty buffer with their escapes.
func packCodes(differences, buffer []byte) (codes, escapes []byte) {
	const lowBits, wordSize = 0x0101010101010101, 8
	codeCount := (len(differences) + codesPerByte - 1) / codesPerByte
	differences = append(differences, make([]byte, -len(differences)&(wordSize-1))...)
	escapes, escapeCount := slices.Grow(buffer, len(differences))[:len(differences)], 0
	for offset := 0; offset <= len(differences)-wordSize; offset += wordSize {
		word := binary.LittleEndian.Uint64(differences[offset : offset+wordSize])
		incremented := (word&^signBits + lowBits) ^ word&signBits
		isEscape := (incremented&^signBits + (signBits - escapeCode*lowBits) | incremented) >> 7 & lowBits
		// The multiplication moves the two low bits of each byte of a half into one byte.
		packed := (incremented&(escapeCode*lowBits) | escapeCode*isEscape) * (1<<18 | 1<<12 | 1<<6 | 1)
		first, second := byte(packed>>18), byte(packed>>50)
		binary.LittleEndian.PutUint16(differences[offset/codesPerByte:offset/codesPerByte+2], uint16(first)|uint16(second)<<8)
		if isEscape == 0 {
			continue
		}
		escapeCount += codeGroups[first].storeEscapes(escapes[escapeCount:escapeCount+codesPerByte], uint32(word))
		escapeCount += codeGroups[second].storeEscapes(escapes[escapeCount:escapeCount+codesPerByte], uint32(word>>32))
	}
	return differences[:codeCount], escapes[:escapeCount]
}

// storeEscapes overwrites four bytes, and returns how many of them are escapes.
func (g *codeGroup) storeEscapes(escapes []byte, word uint32) int {
	binary.LittleEndian.PutUint32(escapes, word&g.escapeMasks[0]|word&g.escapeMasks[1]>>8|word&g.escapeMasks[2]>>16|word&g.escapeMasks[3]>>24)
	return g.escapeCount
}

// unpackCodes overwrites the empty buffer with the differences, followed by those of any padding.
func unpackCodes(codes, escapes, buffer []byte) ([]byte, error) {
	differences := slices.Grow(buffer, codesPerByte*len(codes))[:codesPerByte*len(codes)]
	paddedEscapes, escapeCount := slices.Grow(escapes, codesPerByte)[:len(escapes)+codesPerByte], 0
	// The branch is predictable only if escapes are rare, as they are in the patch of one round.
	hasFewEscapes := len(escapes) < len(codes)/16
	for index, packed := range codes {
		if group := &codeGroups[packed]; hasFewEscapes && group.escapeCount == 0 {
			binary.LittleEndian.PutUint32(differences[codesPerByte*index:codesPerByte*index+codesPerByte], group.differences)
			continue
		}
		group, word := &codeGroups[packed], binary.LittleEndian.Uint32(paddedEscapes[escapeCount:escapeCount+codesPerByte])
		masks := &group.escapeMasks
		binary.LittleEndian.PutUint32(differences[codesPerByte*index:codesPerByte*index+codesPerByte],
			group.differences|word&masks[0]|word<<8&masks[1]|word<<16&masks[2]|word<<24&masks[3])
		escapeCount += group.escapeCount
		if escapeCount > len(escapes) {
			return nil, protocol.Errorf(protocol.CodeMalformed, "patch has %d escapes, expected at least %d", len(escapes), escapeCount)
		}
	}
	return differences, nil
}
