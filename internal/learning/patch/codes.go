package patch

import (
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

// packCodes overwrites differences with their codes, and the empty buffer with their escapes.
func packCodes(differences, buffer []byte) (codes, escapes []byte) {
	differences = append(differences, make([]byte, -len(differences)&(codesPerByte-1))...)
	codes, escapes = differences[:len(differences)/codesPerByte], slices.Grow(buffer, len(differences))[:len(differences)]
	escapeCount := 0
	for index := range codes {
		group := [codesPerByte]byte(differences[codesPerByte*index:])
		word := uint32(group[0]+1) | uint32(group[1]+1)<<8 | uint32(group[2]+1)<<16 | uint32(group[3]+1)<<24
		if word&0xfcfcfcfc|word&(word>>1) != 0 {
			word = 0
			for position, difference := range group {
				// Arithmetic in place of a branch, which would be unpredictable.
				isEscape := uint32(escapeCode-1-int32(difference+1)) >> 31
				word |= (uint32(difference+1) | -isEscape) & escapeCode << (8 * position)
				escapes[escapeCount] = difference
				escapeCount += int(isEscape)
			}
		}
		codes[index] = byte(word | word>>6 | word>>12 | word>>18)
	}
	return codes, escapes[:escapeCount]
}

// unpackCodes returns the differences, followed by those of any padding.
func unpackCodes(codes, escapes []byte) ([]byte, error) {
	differences := make([]byte, 0, codesPerByte*len(codes))
	for _, packed := range codes {
		differences = append(differences, packed&3-1, packed>>2&3-1, packed>>4&3-1, packed>>6-1)
		if packed&(packed>>1)&0x55 == 0 {
			continue
		}
		for index := len(differences) - codesPerByte; index < len(differences); index++ {
			if differences[index] != escapeCode-1 {
				continue
			} else if len(escapes) == 0 {
				return nil, protocol.Errorf(protocol.CodeMalformed, "patch has no escape for value %d", index)
			}
			differences[index], escapes = escapes[0], escapes[1:]
		}
	}
	return differences, nil
}
