package update

import (
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// The ledger excludes a blob that an earlier round committed. Stochastic rounding makes most blobs
// unique, but a sparse int8 update has few possible roundings. See journal/compact-updates.md.
const (
	// minBlobEntropy is the number of random bits in every blob of EncodeDelta.
	minBlobEntropy = 64
	noDither       = -1
)

// storeNonce writes nonce to the codes of a chunk whose elements are zero, which they remain under
// the multiplier 0. It reports whether blob has such a chunk.
func storeNonce(layout Layout, blob []byte, nonce protocol.Hash) bool {
	for _, chunk := range layout.SplitBlob(blob) {
		if chunk.computeSquaredNorm() == 0 {
			chunk.SetMultiplier(0)
			copy(chunk.GetCodes(), nonce[:])
			return true
		}
	}
	return false
}

// findFinestChunk returns the offset of the chunk with the smallest multiplier.
func findFinestChunk(layout Layout, blob []byte) (finestOffset int) {
	minMultiplier := math.MaxInt
	for offset, chunk := range layout.SplitBlob(blob) {
		if multiplier := int(chunk.GetMultiplier()); multiplier < minMultiplier {
			finestOffset, minMultiplier = offset, multiplier
		}
	}
	return finestOffset
}
