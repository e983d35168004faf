package governance

import (
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// GetAuthority returns the keys that may sign action and the number of signatures needed. roster includes a joining
// depot only for SupportDepotChange.
func GetAuthority(roster *protocol.Roster, action *protocol.Action) (keys []protocol.PublicKey, threshold int, err error) {
	if err := action.Validate(); err != nil {
		return nil, 0, err
	}
	switch {
	case action.SetEndpoints != nil:
		if err := checkDepotIndex(roster, action.SetEndpoints.DepotIndex); err != nil {
			return nil, 0, err
		}
		return []protocol.PublicKey{roster[action.SetEndpoints.DepotIndex].OperatorKey}, 1, nil
	case action.SwapUnit != nil:
		return []protocol.PublicKey{action.SwapUnit.Delegate}, 1, nil
	case action.GetSupport() != nil:
		if err := checkDepotIndex(roster, action.GetSupport().DepotIndex); err != nil {
			return nil, 0, err
		}
		return []protocol.PublicKey{roster[action.GetSupport().DepotIndex].ValidatorKey}, 1, nil
	default:
		return roster.GetOperatorKeys().ListKeys(), roster.GetCommittee().GetQuorum(), nil
	}
}

// CheckSignatures checks that enough keys of the action's authority, and no others, signed the
// proposal. It requires at most maxThreshold signatures.
func (s *State) CheckSignatures(context Context, signed *protocol.SignedProposal, maxThreshold int) error {
	roster := s.Current.Roster
	if signed.Proposal.Action.SupportDepotChange != nil {
		roster = s.GetPeerRoster()
	}
	keys, threshold, err := GetAuthority(roster, &signed.Proposal.Action)
	if err != nil {
		return err
	}
	for index, signature := range signed.Signatures {
		if !slices.Contains(keys, signature.Key) {
			return protocol.Errorf(protocol.CodeForbidden, "key %s is not authorized to sign this proposal", signature.Key)
		}
		if index > 0 && signed.Signatures[index-1].Key.Compare(signature.Key) >= 0 {
			return protocol.Errorf(protocol.CodeMalformed, "signature of key %s is repeated or not sorted by key", signature.Key)
		}
	}
	threshold = min(threshold, maxThreshold)
	if len(signed.Signatures) < threshold {
		return protocol.Errorf(protocol.CodeNoQuorum, "proposal has %d signatures, expected at least %d", len(signed.Signatures), threshold)
	}
	message := signed.Proposal.BuildMessage(context.NetworkID)
	if len(message) > protocol.MaxProposalSize-maxSignaturesSize {
		return protocol.Errorf(protocol.CodeTooLarge, "proposal has %d bytes, limit is %d", len(message), protocol.MaxProposalSize-maxSignaturesSize)
	}
	for _, signature := range signed.Signatures {
		if !signature.Key.Verify(message, signature.Signature) {
			return protocol.Errorf(protocol.CodeInvalidSignature, "proposal signature of key %s is invalid", signature.Key)
		}
	}
	return nil
}

// maxSignaturesSize is the part of protocol.MaxProposalSize reserved for signatures.
const maxSignaturesSize = 1024

// checkFreshness checks the version, the sequence number and the expiry.
func (s *State) checkFreshness(context Context, proposal *protocol.Proposal) error {
	if err := protocol.CheckVersion("proposal", proposal.Version, protocol.LatestVersion); err != nil {
		return err
	}
	if err := proposal.Action.Validate(); err != nil {
		return err
	}
	expected, err := s.Record.GetNextSequence(&proposal.Action)
	switch {
	case err != nil:
		return err
	case proposal.Sequence < expected:
		return protocol.Errorf(protocol.CodeProposalReplayed, "sequence number %d is already used; the next is %d", proposal.Sequence, expected)
	case proposal.Sequence > expected:
		return protocol.Errorf(protocol.CodeProposalOutOfOrder, "sequence number is %d, but proposal %d has not been committed", proposal.Sequence, expected)
	case proposal.ExpiryRound < context.RoundNumber:
		return protocol.Errorf(protocol.CodeProposalExpired, "proposal expired after round %d; the current round is %d", proposal.ExpiryRound, context.RoundNumber)
	case proposal.ExpiryTime != 0 && proposal.ExpiryTime < context.Time:
		return protocol.Errorf(protocol.CodeProposalExpired, "proposal expired at ledger time %s; the ledger time is %s",
			proposal.ExpiryTime.ToTime().UTC().Format(time.RFC3339), context.Time.ToTime().UTC().Format(time.RFC3339))
	default:
		return nil
	}
}

// checkVersionRules checks the conditions that the protocol version puts on the content of proposal.
func checkVersionRules(version uint64, proposal *protocol.Proposal) error {
	if proposal.Version > version {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "proposal has version %d, but the network runs version %d", proposal.Version, version)
	}
	if err := protocol.CheckFieldVersions("proposal", proposal, version); err != nil {
		return err
	}
	if protocol.CheckFieldVersions("proposal", proposal, proposal.Version) != nil {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "proposal has version %d, but a field of a later version; create it again", proposal.Version)
	}
	if version == protocol.Version1 {
		return nil
	}
	if proposal.Action.IsChangingConfig() != (proposal.Base != nil) {
		return protocol.Errorf(protocol.CodeInvalidValue, "since protocol version 2, a proposal names a base exactly if it changes the configuration; create it again")
	}
	return proposal.Action.CheckKeyStrength()
}

// checkBaseEndpoints refuses a proposal that would undo a change of endpoints that its author has not
// seen, or that a pending replacement would undo. Their authorities have separate sequence numbers.
func (s *State) checkBaseEndpoints(context Context, proposal *protocol.Proposal) error {
	if proposal.BaseEndpoints == (protocol.Hash{}) {
		return nil
	}
	var overwritten protocol.Hash
	switch change, replacement := proposal.Action.SetEndpoints, proposal.Action.ReplaceDepot; {
	case change != nil: // checkFreshness has checked its index.
		if s.IsDepotReplaced(int(change.DepotIndex)) && proposal.ExpiryRound > context.RoundNumber {
			return protocol.Errorf(protocol.CodeProposalOutOfOrder, "a committed replace-depot overwrites the endpoints of depot %d when round %d ends, so the proposal cannot commit before that",
				change.DepotIndex, context.RoundNumber)
		}
		overwritten = protocol.HashValue(&s.Current.Roster[change.DepotIndex].Endpoints)
	case replacement != nil:
		if err := checkDepotIndex(s.Current.Roster, replacement.DepotIndex); err != nil {
			return err
		}
		overwritten = protocol.HashValue(&s.Next.Roster[replacement.DepotIndex].Endpoints)
		if overwritten == protocol.HashValue(&replacement.Depot.Endpoints) {
			return nil
		}
	default:
		return protocol.Errorf(protocol.CodeInvalidValue, "proposal has base_endpoints, but neither sets endpoints nor replaces a depot")
	}
	if overwritten != proposal.BaseEndpoints {
		return protocol.Errorf(protocol.CodeInvalidValue, "the proposal would undo a change that was committed after it was created; create it again")
	}
	return nil
}

func checkDepotIndex(roster *protocol.Roster, depotIndex uint8) error {
	if !roster.GetCommittee().Contains(int(depotIndex)) {
		return protocol.Errorf(protocol.CodeInvalidValue, "depot_index is %d, expected one of %v", depotIndex,
			slices.Collect(roster.GetCommittee().All()))
	}
	return nil
}
