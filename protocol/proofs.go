package protocol

import (
	"encoding/base64"
	"fmt"
)

// Checkpoint identifies the log of the headers at heights 0 to Size-1.
type Checkpoint struct {
	_    struct{} `cbor:",toarray"`
	Size uint64   `json:"size"`
	Root Hash     `json:"root"`
}

// FormatLogOrigin returns the C2SP origin line, which is also the name of every
// validator's note key.
func FormatLogOrigin(networkID Hash) string { return "fedledger/log/" + networkID.String() }

// BuildMessage returns the three-line C2SP checkpoint body that validators sign.
func (c Checkpoint) BuildMessage(networkID Hash) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", FormatLogOrigin(networkID), c.Size, base64.StdEncoding.EncodeToString(c.Root[:]))
}

// SignedCheckpoint is a checkpoint with the signatures of the validator set that
// committed its last block.
type SignedCheckpoint struct {
	_          struct{}       `cbor:",toarray"`
	Checkpoint Checkpoint     `json:"checkpoint"`
	Signatures MultiSignature `json:"signatures"`
}

// HeaderProof proves that a header, and the state after it, is in a log.
type HeaderProof struct {
	_      struct{} `cbor:",toarray"`
	Header Header   `json:"header"`
	// Proof is the RFC 6962 inclusion proof of the header.
	Proof []Hash `json:"proof"`
	State State  `json:"state"`
}

// Head is a signed checkpoint with its last header.
type Head struct {
	_          struct{}         `cbor:",toarray"`
	Checkpoint SignedCheckpoint `json:"checkpoint"`
	Last       HeaderProof      `json:"last"`
}

// Transition proves a change of validator set: Head ends with the block that installs
// Validators, and the outgoing set signed Commit or, without it, the checkpoint of Head.
type Transition struct {
	_          struct{}     `cbor:",toarray"`
	Head       Head         `json:"head"`
	Validators ValidatorSet `json:"validators"`

	TransitionExtension `cbor:"extension"`
}

// TransitionExtension holds the fields that version 2 adds to Transition. A transition is not a
// part of the ledger, so they may also prove a change of version 1.
type TransitionExtension struct {
	// Commit is the commit certificate of the block. Unlike a checkpoint, which the outgoing set
	// signs afterwards, it exists for every committed change.
	Commit *VoteCertificate `cbor:"1,keyasint,omitempty,omitzero" json:"commit,omitzero"`
}

// NewCommitTransition returns the transition that the commit certificate of header proves. Its
// head has a zero checkpoint and no inclusion proof.
func NewCommitTransition(header *Header, state *State, validators ValidatorSet, commit VoteCertificate) *Transition {
	return &Transition{
		Head: Head{Last: HeaderProof{Header: *header, State: *state}}, Validators: validators,
		TransitionExtension: TransitionExtension{Commit: &commit},
	}
}

// Receipt proves, given only the genesis file, that an update is saved.
type Receipt struct {
	_           struct{}                `cbor:",toarray"`
	Version     uint64                  `json:"version"`
	Certificate AvailabilityCertificate `json:"certificate"`
	// EntryIndex and EntryProof prove that the certificate is an entry of Header.
	EntryIndex uint32 `json:"entry_index"`
	EntryProof []Hash `json:"entry_proof"`
	// HeaderProof proves that Header is in the log of Checkpoint.
	Header      Header           `json:"header"`
	HeaderProof []Hash           `json:"header_proof"`
	Checkpoint  SignedCheckpoint `json:"checkpoint"`
	// Transitions holds the validator changes from epoch 1 that precede Checkpoint. A store
	// sends none; the client adds those that it has verified before it saves the receipt.
	Transitions []Transition `json:"transitions"`
}

// UnitGap is the range between two consecutive units with updates in a manifest. The first gap has
// no Lower and the last has no Upper; those are zero.
type UnitGap struct {
	_     struct{}  `cbor:",toarray"`
	Lower PublicKey `json:"lower"`
	Upper PublicKey `json:"upper"`
}

// AbsenceProof proves that a unit has no update in a round.
type AbsenceProof struct {
	_ struct{} `cbor:",toarray"`
	// Closing is the block that closed or skipped the round. The other fields are zero unless it has State.UnitGaps
	// for that round.
	Closing  HeaderProof `json:"closing"`
	Gap      UnitGap     `json:"gap"`
	GapIndex uint64      `json:"gap_index"`
	GapProof []Hash      `json:"gap_proof"`
}

// ReceiptResponse ends an upload attempt. Exactly one of Receipt and Closed is set.
type ReceiptResponse struct {
	_       struct{} `cbor:",toarray"`
	Receipt *Receipt `json:"receipt"`
	// Closed is a head in which the round is closed. The store has no committed update of the unit.
	Closed *Head `json:"closed"`
	// Consistency is the consistency proof between the size that the request names and the checkpoint of
	// this response. It is empty if that size is absent or is not the smaller one.
	Consistency []Hash `json:"consistency"`

	ReceiptResponseExtension `cbor:"extension" version:"4"`
}

// ReceiptResponseExtension holds the fields that version 4 adds to ReceiptResponse.
type ReceiptResponseExtension struct {
	// Absence accompanies a Closed head of version 4 or later, and refers to its checkpoint.
	Absence *AbsenceProof `cbor:"1,keyasint,omitempty,omitzero" json:"absence,omitzero"`
}
