// Package checkpoint proves and verifies statements about the log: RFC 6962 Merkle
// proofs, signed checkpoints, validator changes and receipts. It performs no I/O of its
// own. Each Prove function has a Verify counterpart that accepts untrusted input.
package checkpoint

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/protocol"
)

// HashReader reads the stored hashes of a log, in the layout of tlog.StoredHashIndex.
type HashReader = tlog.HashReader

// ComputeRoot returns the root of the first size leaves.
func ComputeRoot(size uint64, reader HashReader) (protocol.Hash, error) {
	root, err := tlog.TreeHash(int64(size), reader)
	return protocol.Hash(root), err
}

// ProveInclusion proves that the leaf at index is in the log of size.
func ProveInclusion(index, size uint64, reader HashReader) ([]protocol.Hash, error) {
	if err := checkSizes(index+1, size); err != nil {
		return nil, err
	}
	proof, err := tlog.ProveRecord(int64(size), int64(index), reader)
	return convertHashes[protocol.Hash](proof), err
}

// VerifyInclusion checks that leafHash is at index in the log of checkpoint.
func VerifyInclusion(proof []protocol.Hash, leafHash protocol.Hash, index uint64, checkpoint protocol.Checkpoint) error {
	if err := checkSizes(index+1, checkpoint.Size); err != nil {
		return err
	}
	if tlog.CheckRecord(convertHashes[tlog.Hash](proof), int64(checkpoint.Size), tlog.Hash(checkpoint.Root),
		int64(index), tlog.Hash(leafHash)) != nil {
		return protocol.Errorf(protocol.CodeInvalidProof, "leaf %s is not proven at index %d of the tree with size %d and root %s",
			leafHash, index, checkpoint.Size, checkpoint.Root)
	}
	return nil
}

// ProveConsistency proves that the log of newSize extends the log of oldSize.
func ProveConsistency(oldSize, newSize uint64, reader HashReader) ([]protocol.Hash, error) {
	if err := checkSizes(oldSize, newSize); err != nil {
		return nil, err
	}
	proof, err := tlog.ProveTree(int64(newSize), int64(oldSize), reader)
	return convertHashes[protocol.Hash](proof), err
}

// VerifyConsistency checks that newer extends older. Equal sizes need an empty proof.
func VerifyConsistency(proof []protocol.Hash, older, newer protocol.Checkpoint) error {
	if err := checkSizes(older.Size, newer.Size); err != nil {
		return err
	}
	if tlog.CheckTree(convertHashes[tlog.Hash](proof), int64(newer.Size), tlog.Hash(newer.Root),
		int64(older.Size), tlog.Hash(older.Root)) != nil {
		return protocol.Errorf(protocol.CodeInvalidProof, "log with size %d and root %s is not proven to extend the log with size %d and root %s",
			newer.Size, newer.Root, older.Size, older.Root)
	}
	return nil
}

// checkSizes keeps the arguments of tlog in the range in which it terminates.
func checkSizes(prefixSize, size uint64) error {
	if prefixSize == 0 || prefixSize > size || size > protocol.MaxLogSize {
		return protocol.Errorf(protocol.CodeInvalidProof, "prefix size is %d and tree size is %d, expected 1 <= prefix size <= tree size <= %d",
			prefixSize, size, uint64(protocol.MaxLogSize))
	}
	return nil
}

func convertHashes[To, From ~[tlog.HashSize]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for index, hash := range hashes {
		converted[index] = To(hash)
	}
	return converted
}

// MemoryLog is a Merkle tree in memory. The zero value is an empty tree.
type MemoryLog struct {
	size   uint64
	hashes []tlog.Hash
}

// NewEntryTree returns the tree whose root is Header.EntriesRoot.
func NewEntryTree(entries []protocol.Entry) *MemoryLog {
	tree := &MemoryLog{}
	for index := range entries {
		tree.Append(entries[index].ComputeHash())
	}
	return tree
}

// Append adds a leaf.
func (l *MemoryLog) Append(leafHash protocol.Hash) {
	hashes, err := tlog.StoredHashesForRecordHash(int64(l.size), tlog.Hash(leafHash), l)
	if err != nil {
		panic(err) // tlog reads only hashes that earlier calls stored.
	}
	l.hashes = append(l.hashes, hashes...)
	l.size++
}

// GetCheckpoint returns the size and root of the whole tree.
func (l *MemoryLog) GetCheckpoint() protocol.Checkpoint {
	root, err := ComputeRoot(l.size, l)
	if err != nil {
		panic(err) // tlog reads only hashes that Append stored.
	}
	return protocol.Checkpoint{Size: l.size, Root: root}
}

// ReadHashes implements HashReader.
func (l *MemoryLog) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		if index >= int64(len(l.hashes)) {
			return nil, protocol.Errorf(protocol.CodeNotYetAvailable, "stored hash %d is beyond the tree of size %d", index, l.size)
		}
		hashes[position] = l.hashes[index]
	}
	return hashes, nil
}
