package checkpoint

import (
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/protocol"
)

// Frontier holds the roots of the complete subtrees before a leaf, one per set bit of its index,
// smallest first. It suffices to append to the log from that leaf, and to prove every later one.
type Frontier []protocol.Hash

// ExtractFrontier returns the left siblings in a valid inclusion proof of index.
func ExtractFrontier(proof []protocol.Hash, index uint64) (frontier Frontier) {
	// The right siblings belong to the lowest zero bits of index.
	rightCount := len(proof) - bits.OnesCount64(index)
	for level, sibling := range proof {
		if index>>level&1 == 0 && rightCount > 0 {
			rightCount--
		} else {
			frontier = append(frontier, sibling)
		}
	}
	return frontier
}

// AppendLeaf returns the frontier of index+1. f and leafHash belong to index.
func (f Frontier) AppendLeaf(leafHash protocol.Hash, index uint64) Frontier {
	mergedCount := bits.TrailingZeros64(index + 1)
	return append(Frontier{f[:mergedCount].ComputeRoot(leafHash)}, f[mergedCount:]...)
}

// ComputeRoot returns the root of the log that consists of f and leafHash.
func (f Frontier) ComputeRoot(leafHash protocol.Hash) protocol.Hash {
	root := tlog.Hash(leafHash)
	for _, sibling := range f {
		root = tlog.NodeHash(tlog.Hash(sibling), root)
	}
	return protocol.Hash(root)
}
