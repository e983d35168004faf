package audit

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/protocol"
)

// frontier holds the roots of the perfect subtrees that cover the first leaves of the log,
// largest first: one root per set bit of the number of leaves.
//
// Parent hashes tie blocks to each other, but not to the other leaves of the log. Colluding
// validators could sign a log with a foreign leaf, and prove that leaf to a light client.
// Comparing the frontier of the replayed blocks with that of the signed log excludes this.
type frontier []protocol.Hash

// extractFrontier returns the frontier of the leaves before index: the left siblings in
// proof, a verified inclusion proof of the leaf at index.
func extractFrontier(proof []protocol.Hash, index uint64) frontier {
	var roots frontier
	// The right siblings belong to the lowest zero bits of index.
	rightCount := len(proof) - bits.OnesCount64(index)
	for level, sibling := range proof {
		if index>>level&1 == 0 && rightCount > 0 {
			rightCount--
		} else {
			roots = append(roots, sibling)
		}
	}
	slices.Reverse(roots)
	return roots
}

// appendLeaf returns the frontier after the leaf at index. It may modify f.
func (f frontier) appendLeaf(leaf protocol.Hash, index uint64) frontier {
	for ; index&1 == 1; index >>= 1 {
		leaf = protocol.Hash(tlog.NodeHash(tlog.Hash(f[len(f)-1]), tlog.Hash(leaf)))
		f = f[:len(f)-1]
	}
	return append(f, leaf)
}
