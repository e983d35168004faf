package governance

import (
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// CheckStaging checks that stores should keep the model of signed. The signatures of three
// operators suffice: one of them is honest, and a store cannot commit the proposal with them.
func (s *State) CheckStaging(context Context, signed *protocol.SignedProposal) error {
	if err := s.CheckSignatures(context, signed, s.GetCommittee().GetWeakQuorum()); err != nil {
		return err
	}
	_, err := s.PreviewProposal(context, &signed.Proposal)
	return err
}

// checkAttestations checks that a quorum of depots holds the model that signed installs.
func (s *State) checkAttestations(context Context, signed *protocol.SignedProposal) error {
	isRequired := context.Version > protocol.Version1 && signed.Proposal.Action.GetInstalledModel() != nil
	switch {
	case signed.Attestations == nil && isRequired:
		return protocol.Errorf(protocol.CodeNoQuorum, "no depot attests that it holds the model of the proposal, expected at least %d", s.GetCommittee().GetQuorum())
	case signed.Attestations == nil:
		return nil
	case !isRequired:
		return protocol.Errorf(protocol.CodeInvalidValue,
			"proposal has attestations, which only a replacement, rollback or new task has, from protocol version 2")
	}
	message := signed.Proposal.BuildStagingMessage(context.NetworkID)
	if err := signed.Attestations.Verify(s.Current.Roster.GetStoreKeys(), message, s.GetCommittee().GetQuorum()); err != nil {
		return fmt.Errorf("attestations of the proposal's model: %w", err)
	}
	return nil
}
