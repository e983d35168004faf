package aggregate

import (
	"encoding/binary"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

// Adding one rotated blob would read and write 16 times its size. A Sum therefore collects
// batchLength blobs, transposes their codes into one byte per element, and adds each byte with
// one table lookup. journal/compact-updates.md has the rooflines and the alternatives.
const (
	batchLength = 8
	// quartersPerChunk is the number of chunks of a sum that one rotated chunk covers.
	quarters2 = protocol.RotatedChunkLength / protocol.ChunkLength
)

// codeSum holds the sums of multiplier*code of the most recent batches, for one rotated chunk.
type codeSum struct {
	lanes [protocol.RotatedChunkLength]uint16
	// bias is the sum of multiplier*maxCode, which no lane exceeds. An element is 2*lane - bias.
	bias uint32
}

func (c *codeSum) addToTotals(quarter int, totals *chunkTotals) {
	bias := int32(c.bias)
	for index, lane := range (*[protocol.ChunkLength]uint16)(c.lanes[quarter*protocol.ChunkLength:]) {
		totals[index] += 2*int32(lane) - bias
	}
}

// addBatch adds the chunks at one position of eight blobs with 1-bit codes.
func (c *codeSum) addBatch(chunks *[batchLength][130]byte) {
	var table [256]uint16
	var low, high [16]uint16
	for bit := range 4 {
		for index := range 1 << bit {
			low[(1<<bit+index)&15] = low[index&15] + binary.LittleEndian.Uint16(chunks[bit][:])
			high[(1<<bit+index)&15] = high[index&15] + binary.LittleEndian.Uint16(chunks[4+bit][:])
		}
	}
	for index, base := range high {
		row := (*[16]uint16)(table[16*index : 16*index+16])
		row[0], row[1], row[2], row[3], row[4], row[5], row[6], row[7] = base, base+low[1], base+low[2], base+low[3], base+low[4], base+low[5], base+low[6], base+low[7]
		row[8], row[9], row[10], row[11], row[12], row[13], row[14], row[15] = base+low[8], base+low[9], base+low[10], base+low[11], base+low[12], base+low[13], base+low[14], base+low[15]
	}
	c.bias += uint32(table[255])
	for index := range 16 {
		o := 2 + 8*index
		w0, w1, w2, w3 := binary.LittleEndian.Uint64(chunks[0][o:o+8]), binary.LittleEndian.Uint64(chunks[1][o:o+8]), binary.LittleEndian.Uint64(chunks[2][o:o+8]), binary.LittleEndian.Uint64(chunks[3][o:o+8])
		w4, w5, w6, w7 := binary.LittleEndian.Uint64(chunks[4][o:o+8]), binary.LittleEndian.Uint64(chunks[5][o:o+8]), binary.LittleEndian.Uint64(chunks[6][o:o+8]), binary.LittleEndian.Uint64(chunks[7][o:o+8])
		w0, w1 = swapBits(w0, w1, 1, 0x5555555555555555)
		w2, w3 = swapBits(w2, w3, 1, 0x5555555555555555)
		w4, w5 = swapBits(w4, w5, 1, 0x5555555555555555)
		w6, w7 = swapBits(w6, w7, 1, 0x5555555555555555)
		w0, w2 = swapBits(w0, w2, 2, 0x3333333333333333)
		w1, w3 = swapBits(w1, w3, 2, 0x3333333333333333)
		w4, w6 = swapBits(w4, w6, 2, 0x3333333333333333)
		w5, w7 = swapBits(w5, w7, 2, 0x3333333333333333)
		w0, w4 = swapBits(w0, w4, 4, 0x0f0f0f0f0f0f0f0f)
		w1, w5 = swapBits(w1, w5, 4, 0x0f0f0f0f0f0f0f0f)
		w2, w6 = swapBits(w2, w6, 4, 0x0f0f0f0f0f0f0f0f)
		w3, w7 = swapBits(w3, w7, 4, 0x0f0f0f0f0f0f0f0f)
		lanes := (*[64]uint16)(c.lanes[64*index : 64*index+64])
		addLookups((*[25]uint16)(lanes[0:]), &table, uint32(w0))
		addLookups((*[25]uint16)(lanes[32:]), &table, uint32(w0>>32))
		addLookups((*[25]uint16)(lanes[1:]), &table, uint32(w1))
		addLookups((*[25]uint16)(lanes[33:]), &table, uint32(w1>>32))
		addLookups((*[25]uint16)(lanes[2:]), &table, uint32(w2))
		addLookups((*[25]uint16)(lanes[34:]), &table, uint32(w2>>32))
		addLookups((*[25]uint16)(lanes[3:]), &table, uint32(w3))
		addLookups((*[25]uint16)(lanes[35:]), &table, uint32(w3>>32))
		addLookups((*[25]uint16)(lanes[4:]), &table, uint32(w4))
		addLookups((*[25]uint16)(lanes[36:]), &table, uint32(w4>>32))
		addLookups((*[25]uint16)(lanes[5:]), &table, uint32(w5))
		addLookups((*[25]uint16)(lanes[37:]), &table, uint32(w5>>32))
		addLookups((*[25]uint16)(lanes[6:]), &table, uint32(w6))
		addLookups((*[25]uint16)(lanes[38:]), &table, uint32(w6>>32))
		addLookups((*[25]uint16)(lanes[7:]), &table, uint32(w7))
		addLookups((*[25]uint16)(lanes[39:]), &table, uint32(w7>>32))
	}
}

func swapBits(a, b uint64, shift uint, mask uint64) (uint64, uint64) {
	difference := (a>>shift ^ b) & mask
	return a ^ difference<<shift, b ^ difference
}

func addLookups(lanes *[25]uint16, table *[256]uint16, word uint32) {
	lanes[0] += table[byte(word)]
	lanes[8] += table[byte(word>>8)]
	lanes[16] += table[byte(word>>16)]
	lanes[24] += table[word>>24]
}

func BenchmarkBatch(b *testing.B) {
	_, blobs := newFullSizeRound(b, protocol.EncodingRotated1Bit, 32)
	n := len(blobs[0]) / 130
	var sums [21][]codeSum
	var pending [21][][8][130]byte
	var flat [21][8][]byte
	for i := range sums {
		sums[i], pending[i] = make([]codeSum, n), make([][8][130]byte, n)
		clear(sums[i])
		clear(pending[i])
		for k := range 8 {
			flat[i][k] = make([]byte, n*130)
			clear(flat[i][k])
		}
	}
	b.Run("interleaved", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			s, slot, blob := i%21, i/21%8, blobs[i%32]
			for c := range n {
				pending[s][c][slot] = [130]byte(blob[130*c:])
				if slot == 7 {
					sums[s][c].addBatch(&pending[s][c])
				}
			}
		}
	})
	b.Run("flat", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			s, slot, blob := i%21, i/21%8, blobs[i%32]
			copy(flat[s][slot], blob)
			if slot == 7 {
				var t [8][130]byte
				for c := range n {
					for k := range 8 {
						t[k] = [130]byte(flat[s][k][130*c:])
					}
					sums[s][c].addBatch(&t)
				}
			}
		}
	})
	b.Run("lanes-in-cache", func(b *testing.B) {
		var p partialSum
		for i := 0; b.Loop(); i++ {
			for c := range n {
				for q := range 4 {
					p.add1BitCodes((*[32]byte)(blobs[0][130*c+2+32*q:]), uint64(c))
				}
			}
		}
	})
}
