package sumexchange

import "github.com/ciderlane/fedledger/protocol"

// DomainSum separates the signatures on a SumStatement.
const DomainSum protocol.Domain = "sum"

// TotalHolders takes the role of a holder set for the sum of all included updates.
const TotalHolders protocol.DepotSet = 0

// SumStatement states the sum of the included updates of a manifest that have one holder set.
type SumStatement struct {
	_        struct{} `cbor:",toarray"`
	Manifest protocol.Hash
	Holders  protocol.DepotSet
	// Hash and Size describe the canonical encoding of the sum.
	Hash protocol.Hash
	Size uint32
}

// Attestation is a statement that a depot has signed with its store key. Exactly one of
// Sum and Model is set.
type Attestation struct {
	_         struct{} `cbor:",toarray"`
	Sum       *SumStatement
	Model     *protocol.ModelStatement
	Signature protocol.Signature
}

// BuildMessage returns the message that Signature covers.
func (a *Attestation) BuildMessage(networkID protocol.Hash) []byte {
	if a.Sum != nil {
		return protocol.BuildSignedMessage(DomainSum, networkID, a.Sum)
	}
	return a.Model.BuildMessage(networkID)
}

// ParseAttestation decodes an attestation about manifest and verifies its signature.
func ParseAttestation(data []byte, networkID, manifest protocol.Hash, storeKey protocol.PublicKey) (*Attestation, error) {
	attestation, err := protocol.Decode[Attestation](data)
	if err != nil {
		return nil, err
	}
	sum, model := attestation.Sum, attestation.Model
	if (sum == nil) == (model == nil) || sum != nil && sum.Manifest != manifest || model != nil && model.Manifest != manifest {
		return nil, protocol.Errorf(protocol.CodeMalformed, "attestation does not hold exactly one statement about manifest %s", manifest)
	}
	if !storeKey.Verify(attestation.BuildMessage(networkID), attestation.Signature) {
		return nil, protocol.Errorf(protocol.CodeInvalidSignature, "attestation has an invalid signature for store key %s", storeKey)
	}
	return attestation, nil
}
