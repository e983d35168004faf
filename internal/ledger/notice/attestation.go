package notice

import (
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// domain separates the signature of an Attestation from all others of a store key.
const domain protocol.Domain = "notice"

// Attestation proves that a store had the log of Statement after it had received Nonce.
type Attestation struct {
	_         struct{} `cbor:",toarray"`
	Nonce     Nonce
	Statement Statement
	// Index and Proof prove that Nonce is a leaf of Statement.Nonces.
	Index     uint8
	Proof     []protocol.Hash
	Signature protocol.Signature
}

// Statement is what a store signs for a batch of requests.
type Statement struct {
	_ struct{} `cbor:",toarray"`
	// Log is the checkpoint of the store's head, and Nonces the RFC 6962 tree of the batch.
	Log, Nonces protocol.Checkpoint
}

// SignAttestations returns the attestation of log for each of 1 to MaxBatchSize nonces, with one signature.
func SignAttestations(networkID protocol.Hash, key *protocol.PrivateKey, log protocol.Checkpoint, nonces []Nonce,
) []Attestation {
	var tree checkpoint.MemoryLog
	for _, nonce := range nonces {
		tree.Append(protocol.HashLeaf(nonce[:]))
	}
	statement := Statement{Log: log, Nonces: tree.GetCheckpoint()}
	signature := key.Sign(protocol.BuildSignedMessage(domain, networkID, &statement))
	attestations := make([]Attestation, len(nonces))
	for index, nonce := range nonces {
		proof, _ := checkpoint.ProveInclusion(uint64(index), statement.Nonces.Size, &tree) // The tree has that leaf.
		attestations[index] = Attestation{
			Nonce: nonce, Statement: statement, Index: uint8(index), Proof: proof, Signature: signature,
		}
	}
	return attestations
}

// VerifyAttestation returns the log that storeKey attests in encoded, which must cover nonce.
func VerifyAttestation(networkID protocol.Hash, storeKey protocol.PublicKey, nonce Nonce, encoded []byte,
) (log protocol.Checkpoint, _ error) {
	attestation, err := protocol.Decode[Attestation](encoded)
	if err != nil {
		return log, err
	}
	statement, leaf := &attestation.Statement, protocol.HashLeaf(nonce[:])
	err = checkpoint.VerifyInclusion(attestation.Proof, leaf, uint64(attestation.Index), statement.Nonces)
	if err != nil {
		return log, err
	}
	if !storeKey.Verify(protocol.BuildSignedMessage(domain, networkID, statement), attestation.Signature) {
		return log, protocol.Errorf(protocol.CodeInvalidSignature, "attestation is invalid for store key %s", storeKey)
	}
	if statement.Log.Size == 0 {
		return log, protocol.Errorf(protocol.CodeInvalidValue, "attested log has size 0, expected at least 1")
	}
	return statement.Log, nil
}
