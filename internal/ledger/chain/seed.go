package chain

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// listSeedOrder returns the depots, first the one whose VRF output should be the seed revealed in the
// round of state. A live depot proposes one of any n blocks, so a Byzantine depot can influence
// only a round in which it is first.
func listSeedOrder(committee protocol.Committee, state *protocol.State) []int {
	eligible := slices.Collect((committee.GetMembers() &^ state.DemotedDepots).All())
	first := state.Round.Number % uint64(max(1, len(eligible))) // A restored state may be forged.
	return slices.AppendSeq(slices.Concat(eligible[first:], eligible[:first]), state.DemotedDepots.All())
}

// computeSeedPriority returns n for the first depot of the seed order, n - 1 for the second, and so on.
func computeSeedPriority(committee protocol.Committee, state *protocol.State, depotIndex uint8) uint8 {
	return uint8(committee.Len() - slices.Index(listSeedOrder(committee, state), int(depotIndex)))
}

// demoteSilentDepot moves the first depot of an ending round to the end of the seed order if it has revealed no
// seed. A Byzantine depot that withholds an unwelcome seed thereby has no further choice until other depots fail.
func demoteSilentDepot(committee protocol.Committee, state *protocol.State) {
	if state.Version < protocol.Version4 || state.Round.Phase == protocol.PhaseGenesis || state.RevealedSeedPriority == uint8(committee.Len()) {
		return
	}
	silentDepot := listSeedOrder(committee, state)[0]
	if state.DemotedDepots.Len() >= committee.GetMaxFaultyCount() { // Most of the rotating depots must be honest.
		state.DemotedDepots = 0
	}
	state.DemotedDepots = state.DemotedDepots.Add(silentDepot)
}

// isSeedProofDue reports whether the block, with the entries added so far, carries a seed proof.
func (b *blockBuilder) isSeedProofDue(proposer uint8) bool {
	state := &b.next.State
	if state.Version == protocol.Version1 {
		return b.isOpeningRound()
	}
	return computeSeedPriority(b.next.GetCommittee(), state, proposer) > state.RevealedSeedPriority
}

// ListDueSeedProposers returns the depots whose next block would replace the revealed seed.
func (s *Snapshot) ListDueSeedProposers() (proposers protocol.DepotSet) {
	s = s.GetRoot()
	committee := s.GetCommittee()
	for index, depotIndex := range listSeedOrder(committee, &s.State) {
		if s.State.Version > protocol.Version1 && committee.Len()-index > int(s.State.RevealedSeedPriority) {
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
		state.RevealedSeedPriority = computeSeedPriority(b.next.GetCommittee(), state, proposer)
		state.RevealedSeed, err = protocol.VerifySeed(getVRFKey(), b.next.NetworkID, state.GetLatestSeed(), seedProof)
	} else if len(seedProof) > 0 {
		err = protocol.Errorf(protocol.CodeInvalidBlock, "block has a seed proof, but none is due from depot %d", proposer)
	}
	seed = state.RevealedSeed
	if b.isOpeningRound() {
		demoteSilentDepot(b.next.GetCommittee(), state)
		state.RevealedSeed, state.RevealedSeedPriority = protocol.Hash{}, 0
	}
	return seed, err
}
