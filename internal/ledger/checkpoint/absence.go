package checkpoint

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// GapTree is the Merkle tree of the gaps between the units with updates in a round. It is immutable.
type GapTree struct {
	units []protocol.PublicKey
	log   MemoryLog
}

// NewGapTree returns the tree whose checkpoint is State.UnitGaps, from the manifests of all tasks.
func NewGapTree(manifests ...*protocol.Manifest) *GapTree {
	tree := &GapTree{}
	for _, manifest := range manifests {
		tree.units = slices.Grow(tree.units, len(manifest.Updates))
		for index := range manifest.Updates {
			tree.units = append(tree.units, manifest.Updates[index].Unit)
		}
	}
	if len(manifests) > 1 {
		slices.SortFunc(tree.units, protocol.PublicKey.Compare)
	}
	for index := range len(tree.units) + 1 {
		tree.log.Append(hashGap(tree.getGap(index)))
	}
	return tree
}

func (t *GapTree) getGap(index int) (gap protocol.UnitGap) {
	if index > 0 {
		gap.Lower = t.units[index-1]
	}
	if index < len(t.units) {
		gap.Upper = t.units[index]
	}
	return gap
}

func hashGap(gap protocol.UnitGap) protocol.Hash {
	return protocol.HashLeaf(slices.Concat(gap.Lower[:], gap.Upper[:]))
}

// GetCheckpoint returns the size and root of the tree.
func (t *GapTree) GetCheckpoint() protocol.Checkpoint { return t.log.GetCheckpoint() }

// ProveAbsence proves that unit has no update in the round that closing closed or skipped. gaps is
// the tree of that round, or nil if it was skipped or closing precedes version 4.
func ProveAbsence(closing *protocol.HeaderProof, gaps *GapTree, unit protocol.PublicKey) (_ *protocol.AbsenceProof, err error) {
	proof := &protocol.AbsenceProof{Closing: *closing}
	if gaps == nil {
		return proof, nil
	}
	index, isFound := slices.BinarySearchFunc(gaps.units, unit, protocol.PublicKey.Compare)
	if isFound {
		return nil, protocol.Errorf(protocol.CodeInvalidProof, "unit %s has an update in round %d", unit, closing.State.ClosedRound)
	}
	proof.Gap, proof.GapIndex = gaps.getGap(index), uint64(index)
	proof.GapProof, err = ProveInclusion(proof.GapIndex, gaps.log.size, &gaps.log)
	return proof, err
}

// VerifyAbsence checks proof against a trusted checkpoint. Without an error, either unit has no update in round and
// isProven is true, or round closed before version 4, in which no short proof exists.
func VerifyAbsence(proof *protocol.AbsenceProof, round uint64, unit protocol.PublicKey, checkpoint protocol.Checkpoint) (isProven bool, _ error) {
	if err := VerifyHeaderProof(&proof.Closing, checkpoint); err != nil {
		return false, err
	}
	state, gap := &proof.Closing.State, proof.Gap
	switch {
	case !state.Round.IsClosed(round):
		return false, protocol.Errorf(protocol.CodeInvalidProof, "round %d is not closed at height %d", round, proof.Closing.Header.Height)
	case round == 0:
		return true, nil
	case state.Version < protocol.Version4:
		return false, nil
	case state.ClosedRound == 0 || round < state.ClosedRound:
		return false, protocol.Errorf(protocol.CodeInvalidProof, "block at height %d neither closes nor skips round %d", proof.Closing.Header.Height, round)
	case round > state.ClosedRound: // The block has skipped the numbers up to the round that it opens.
		return true, nil
	case proof.GapIndex > 0 && unit.Compare(gap.Lower) <= 0, proof.GapIndex+1 < state.UnitGaps.Size && unit.Compare(gap.Upper) >= 0:
		return false, protocol.Errorf(protocol.CodeInvalidProof, "unit %s is outside gap %d of round %d", unit, proof.GapIndex, round)
	}
	err := VerifyInclusion(proof.GapProof, hashGap(gap), proof.GapIndex, state.UnitGaps)
	return err == nil, err
}
