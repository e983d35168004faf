package checkpoint

import (
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// ValidatorHistory holds the verified validator sets of a network, indexed by epoch.
type ValidatorHistory []protocol.ValidatorSet

// NewValidatorHistory returns the history of the genesis and of transitions that are already verified.
func NewValidatorHistory(network *protocol.Network, transitions ...protocol.Transition) ValidatorHistory {
	history := ValidatorHistory{network.GetInitialValidators()}
	for index := range transitions {
		history = append(history, transitions[index].Validators)
	}
	return history
}

// VerifyTransitions returns the validator sets that the genesis and transitions install.
func VerifyTransitions(network *protocol.Network, transitions []protocol.Transition) (history ValidatorHistory, err error) {
	history = NewValidatorHistory(network)
	for index := range transitions {
		if history, err = history.Extend(network.ID, &transitions[index]); err != nil {
			return nil, err
		}
	}
	return history, nil
}

// GetSigners returns the set that signs the block at height and the checkpoint that
// ends with it.
func (h ValidatorHistory) GetSigners(height uint64) *protocol.ValidatorSet {
	epoch := len(h) - 1
	for epoch > 0 && h[epoch].ChangeHeight >= height {
		epoch--
	}
	return &h[epoch]
}

// VerifyBlock checks that block is at height, that its header commits to its entries, and that its
// certificate commits the header. The genesis block has no certificate.
func (h ValidatorHistory) VerifyBlock(networkID protocol.Hash, block *protocol.CommittedBlock, height uint64) error {
	header := &block.Block.Header
	if header.Height != height {
		return protocol.Errorf(protocol.CodeInvalidBlock, "header has height %d, expected %d", header.Height, height)
	}
	if root := NewEntryTree(block.Block.Entries).GetCheckpoint().Root; root != header.EntriesRoot {
		return protocol.Errorf(protocol.CodeHashMismatch, "entry tree has hash %s, expected %s", root, header.EntriesRoot)
	}
	if height == 0 {
		return nil
	}
	return block.VerifyCertificate(networkID, &h.GetSigners(height).Keys)
}

// Extend verifies the transition that follows h and returns the longer history.
func (h ValidatorHistory) Extend(networkID protocol.Hash, transition *protocol.Transition) (ValidatorHistory, error) {
	next, height := transition.Validators, transition.Head.Last.Header.Height
	if next.Epoch != uint64(len(h)) || next.ChangeHeight != height || height <= h[len(h)-1].ChangeHeight {
		return nil, protocol.Errorf(protocol.CodeInvalidProof,
			"transition at height %d installs epoch %d with change height %d, expected epoch %d above height %d",
			height, next.Epoch, next.ChangeHeight, len(h), h[len(h)-1].ChangeHeight)
	}
	extended := append(slices.Clip(h), next)
	if err := extended.verifyTransition(networkID, transition); err != nil {
		return nil, fmt.Errorf("transition to epoch %d: %w", next.Epoch, err)
	}
	return extended, nil
}

// verifyTransition requires that h ends with the set of transition.
func (h ValidatorHistory) verifyTransition(networkID protocol.Hash, transition *protocol.Transition) error {
	head, header := &transition.Head, &transition.Head.Last.Header
	if transition.Commit == nil {
		return h.VerifyHead(networkID, head)
	}
	if protocol.HashValue(&head.Checkpoint) != protocol.HashValue(&protocol.SignedCheckpoint{}) || len(head.Last.Proof) > 0 {
		return protocol.Errorf(protocol.CodeInvalidProof, "transition has a commit certificate, and also a checkpoint or an inclusion proof")
	}
	committed := protocol.CommittedBlock{Block: protocol.Block{Header: *header}, Certificate: *transition.Commit}
	if err := committed.VerifyCertificate(networkID, &h.GetSigners(header.Height).Keys); err != nil {
		return err
	}
	if err := checkState(&head.Last); err != nil {
		return err
	}
	return h.checkValidators(header)
}

// VerifyCheckpoint checks that a quorum of the responsible validator set signed signed.
func (h ValidatorHistory) VerifyCheckpoint(networkID protocol.Hash, signed *protocol.SignedCheckpoint) error {
	size := signed.Checkpoint.Size
	if err := checkSizes(size, size); err != nil {
		return err
	}
	keys := &h.GetSigners(size - 1).Keys
	if err := signed.Signatures.Verify(keys, signed.Checkpoint.BuildMessage(networkID), keys.GetCommittee().GetQuorum()); err != nil {
		return fmt.Errorf("checkpoint of size %d: %w", size, err)
	}
	return nil
}

// VerifyHead checks the checkpoint, its last header and the state. The history must
// already reach the epoch of that header.
func (h ValidatorHistory) VerifyHead(networkID protocol.Hash, head *protocol.Head) error {
	if err := h.VerifyCheckpoint(networkID, &head.Checkpoint); err != nil {
		return err
	}
	return h.CheckHeadProofs(head)
}

// CheckHeadProofs is VerifyHead for a head whose checkpoint is already verified.
func (h ValidatorHistory) CheckHeadProofs(head *protocol.Head) error {
	header, checkpoint := &head.Last.Header, head.Checkpoint.Checkpoint
	if header.Height+1 != checkpoint.Size {
		return protocol.Errorf(protocol.CodeInvalidProof, "head has height %d, but its checkpoint has size %d", header.Height, checkpoint.Size)
	}
	if err := VerifyHeaderProof(&head.Last, checkpoint); err != nil {
		return err
	}
	return h.checkValidators(header)
}

func (h ValidatorHistory) checkValidators(header *protocol.Header) error {
	if expected := h.GetSigners(header.Height + 1); header.Epoch != expected.Epoch || header.Validators != protocol.HashValue(expected) {
		return protocol.Errorf(protocol.CodeInvalidProof, "header at height %d has validator set %s of epoch %d, expected %s of epoch %d",
			header.Height, header.Validators, header.Epoch, protocol.HashValue(expected), expected.Epoch)
	}
	return nil
}

// VerifyHeaderProof checks that the header is in the log of a trusted checkpoint and
// commits to the state.
func VerifyHeaderProof(proof *protocol.HeaderProof, checkpoint protocol.Checkpoint) error {
	header := &proof.Header
	if err := VerifyInclusion(proof.Proof, header.ComputeHash(), header.Height, checkpoint); err != nil {
		return fmt.Errorf("header at height %d: %w", header.Height, err)
	}
	return checkState(proof)
}

// VerifyHeaderAt is VerifyHeaderProof for a header that must have height.
func VerifyHeaderAt(proof *protocol.HeaderProof, height uint64, checkpoint protocol.Checkpoint) error {
	if proof.Header.Height != height {
		return protocol.Errorf(protocol.CodeInvalidProof, "header has height %d, expected %d", proof.Header.Height, height)
	}
	return VerifyHeaderProof(proof, checkpoint)
}

// VerifySummaryChain checks that summaries is a hash chain of count elements that ends in lastHash.
func VerifySummaryChain(summaries []protocol.Summary, count int, lastHash protocol.Hash) error {
	if len(summaries) != count {
		return protocol.Errorf(protocol.CodeInvalidProof, "response has %d summaries, expected %d", len(summaries), count)
	}
	for _, summary := range slices.Backward(summaries) {
		if err := protocol.CheckHash("summary", protocol.HashValue(&summary), lastHash); err != nil {
			return fmt.Errorf("round %d: %w", summary.Round, err)
		}
		lastHash = summary.Previous
	}
	return nil
}

// checkState checks that the header of proof commits to its state, and the versions of both.
func checkState(proof *protocol.HeaderProof) error {
	header := &proof.Header
	if err := protocol.CheckVersion("header", header.Version, protocol.LatestVersion); err != nil {
		return err
	}
	if stateHash := protocol.HashValue(&proof.State); stateHash != header.State {
		return protocol.Errorf(protocol.CodeHashMismatch, "state at height %d has hash %s, expected %s", header.Height, stateHash, header.State)
	}
	return protocol.CheckVersion("state", proof.State.Version, protocol.LatestVersion)
}
