package archive

import (
	"fmt"
	"io/fs"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/protocol"
)

// Subtree is the RFC 6962 root of the leaves Start to End-1.
type Subtree struct {
	_          struct{} `cbor:",toarray"`
	Start, End uint64
	Root       protocol.Hash
}

// tree is the part of the log that an archive holds.
type tree struct {
	index    *Index
	readTile func(number uint64) ([]protocol.Hash, error)
}

// getSplit returns the first leaf of the right child of the leaves start to end-1.
func getSplit(start, end uint64) uint64 { return start + 1<<(bits.Len64(end-start-1)-1) }

// listSiblings returns the subtrees, without roots, of the inclusion proof of height in the log of size.
func listSiblings(height, size uint64) (siblings []Subtree) {
	for start, end := uint64(0), size; end-start > 1; {
		if split := getSplit(start, end); height < split {
			siblings, end = append(siblings, Subtree{Start: split, End: end}), split
		} else {
			siblings, start = append(siblings, Subtree{Start: start, End: split}), split
		}
	}
	slices.Reverse(siblings)
	return siblings
}

// locateHash returns the tile and the offset of the root of the perfect subtree start to end-1.
func locateHash(start, end uint64) (number, offset uint64) {
	level := bits.TrailingZeros64(end - start)
	position := uint64(tlog.StoredHashIndex(level, int64(start>>level)))
	return position / tileLength, position % tileLength
}

func (t tree) computeRoot(start, end uint64) (protocol.Hash, error) {
	for _, subtree := range slices.Concat(t.index.Before, t.index.After) {
		if subtree.Start == start && subtree.End == end {
			return subtree.Root, nil
		}
	}
	isBefore := slices.ContainsFunc(t.index.Before, func(subtree Subtree) bool { return end <= subtree.End })
	if isBefore || start > t.index.LastHeight {
		return protocol.Hash{}, fmt.Errorf("hash of the leaves %d to %d: %w", start, end-1, fs.ErrNotExist)
	}
	if end-1 > t.index.LastHeight || bits.OnesCount64(end-start) != 1 {
		return t.hashChildren(start, end)
	}
	number, offset := locateHash(start, end)
	tile, err := t.readTile(number)
	if err != nil {
		return protocol.Hash{}, err
	}
	if offset >= uint64(len(tile)) {
		return protocol.Hash{}, fmt.Errorf("hash %d of %s: %w", offset, formatTilePath(number), fs.ErrNotExist)
	}
	return tile[offset], nil
}

func (t tree) hashChildren(start, end uint64) (protocol.Hash, error) {
	split := getSplit(start, end)
	children, err := t.listRoots([]Subtree{{Start: start, End: split}, {Start: split, End: end}})
	if err != nil {
		return protocol.Hash{}, err
	}
	return protocol.Hash(tlog.NodeHash(tlog.Hash(children[0]), tlog.Hash(children[1]))), nil
}

func (t tree) listRoots(subtrees []Subtree) (roots []protocol.Hash, err error) {
	roots = make([]protocol.Hash, len(subtrees))
	for position := 0; err == nil && position < len(roots); position++ {
		roots[position], err = t.computeRoot(subtrees[position].Start, subtrees[position].End)
	}
	return roots, err
}

// proveConsistency requires 0 < oldSize < newSize. The proof is the largest perfect subtree that
// ends the old log, unless it is that whole log, and then the siblings of that subtree.
func (t tree) proveConsistency(oldSize, newSize uint64) ([]protocol.Hash, error) {
	level := bits.TrailingZeros64(oldSize)
	subtrees := listSiblings(oldSize-1, newSize)[level:]
	if start := oldSize - 1<<level; start > 0 {
		subtrees = slices.Insert(subtrees, 0, Subtree{Start: start, End: oldSize})
	}
	return t.listRoots(subtrees)
}

func (t tree) checkRoot(log protocol.Checkpoint) error {
	root, err := t.computeRoot(0, log.Size)
	if err == nil && root != log.Root {
		return protocol.Errorf(protocol.CodeHashMismatch, "the archived log of size %d has root %s, but its signed checkpoint has %s", log.Size, root, log.Root)
	}
	return err
}
