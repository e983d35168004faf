package checkpoint

import "github.com/ciderlane/fedledger/protocol"

// ExtractFrontier returns the left siblings in a valid inclusion proof of index in the log of size.
// They are the roots of the complete subtrees before index, one per set bit, smallest first. They
// suffice to append to the log from index, and to prove every later leaf.
func ExtractFrontier(proof []protocol.Hash, index, size uint64) (frontier []protocol.Hash) {
	for lastIndex := size - 1; index > 0; index, lastIndex = index>>1, lastIndex>>1 {
		if index&1 == 1 {
			frontier = append(frontier, proof[0])
		}
		if index&1 == 1 || index < lastIndex {
			proof = proof[1:]
		}
	}
	return frontier
}
