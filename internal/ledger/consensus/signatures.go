package consensus

import "github.com/ciderlane/fedledger/protocol"

// SignatureScheme creates and verifies the signatures of validators.
type SignatureScheme interface {
	Sign(key *protocol.PrivateKey, message []byte) protocol.Signature
	Verify(key protocol.PublicKey, message []byte, signature protocol.Signature) bool
}

// Ed25519 is the signature scheme of the protocol.
type Ed25519 struct{}

// Sign implements SignatureScheme.
func (Ed25519) Sign(key *protocol.PrivateKey, message []byte) protocol.Signature {
	return key.Sign(message)
}

// Verify implements SignatureScheme.
func (Ed25519) Verify(key protocol.PublicKey, message []byte, signature protocol.Signature) bool {
	return key.Verify(message, signature)
}

// Verifier verifies the votes and certificates of one network.
type Verifier struct {
	NetworkID protocol.Hash
	Scheme    SignatureScheme
}

// IsVoteValid reports whether key signed the vote.
func (v Verifier) IsVoteValid(key protocol.PublicKey, signed *SignedVote) bool {
	return v.Scheme.Verify(key, signed.Vote.BuildMessage(v.NetworkID), signed.Signature)
}

// IsCertificateValid reports whether a quorum of keys signed the vote of certificate.
func (v Verifier) IsCertificateValid(keys *protocol.DepotKeys, certificate *protocol.VoteCertificate) bool {
	if committee := keys.GetCommittee(); certificate.Signatures.CheckSigners(committee, committee.GetQuorum()) != nil {
		return false
	}
	message := certificate.Vote.BuildMessage(v.NetworkID)
	for depotIndex, signature := range certificate.Signatures.All() {
		if !v.Scheme.Verify(keys[depotIndex], message, signature) {
			return false
		}
	}
	return true
}
