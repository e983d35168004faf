package chain

import "github.com/ciderlane/fedledger/protocol"

// computeSeedPriority returns 7 for the depot whose VRF output should be the seed revealed in
// roundNumber, 6 for its successor, and so on. The order depends on nothing that a depot controls,
// and a live depot proposes one of any seven blocks, so two Byzantine depots can influence only
// the two rounds in seven in which one of them is first.
func computeSeedPriority(roundNumber uint64, depotIndex uint8) uint8 {
	return uint8((roundNumber+protocol.DepotCount-1-uint64(depotIndex))%protocol.DepotCount) + 1
}

// isSeedProofDue reports whether the block, with the entries added so far, carries a seed proof.
func (b *blockBuilder) isSeedProofDue(proposer uint8) bool {
	state := &b.next.State
	if state.Version == protocol.Version1 {
		return b.isOpeningRound()
	}
	return computeSeedPriority(state.Round.Number, proposer) > state.RevealedSeedPriority
}

// ListDueSeedProposers returns the depots whose next block would replace the revealed seed.
func (s *Snapshot) ListDueSeedProposers() (proposers protocol.DepotSet) {
	for depotIndex := range protocol.DepotCount {
		if s.State.Version > protocol.Version1 && computeSeedPriority(s.State.Round.Number, uint8(depotIndex)) > s.State.RevealedSeedPriority {
			proposers = proposers.Add(depotIndex)
		}
	}
	return proposers
}

// applySeedProof verifies seedProof and returns the revealed seed of the round, as far as it is
// determined. It calls getVRFKey, for the proposer's key, only if a proof is due.
func (b *blockBuilder) applySeedProof(proposer uint8, seedProof []byte, getVRFKey func() protocol.PublicKey) (seed protocol.Hash, err error) {
	state := &b.next.State
	if b.isSeedProofDue(proposer) {
		state.RevealedSeedPriority = computeSeedPriority(state.Round.Number, proposer)
		state.RevealedSeed, err = protocol.VerifySeed(getVRFKey(), b.next.NetworkID, state.GetLatestSeed(), seedProof)
	} else if len(seedProof) > 0 {
		err = protocol.Errorf(protocol.CodeInvalidBlock, "block has a seed proof, but none is due from depot %d", proposer)
	}
	seed = state.RevealedSeed
	if b.isOpeningRound() {
		state.RevealedSeed, state.RevealedSeedPriority = protocol.Hash{}, 0
	}
	return seed, err
}
