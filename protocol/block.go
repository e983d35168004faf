package protocol

import "fmt"

// Header is a leaf of the log. The header at height 0 is derived from the genesis.
type Header struct {
	_       struct{} `cbor:",toarray"`
	Version uint64   `json:"version"`
	Height  uint64   `json:"height"`
	// Time is greater than the time of the parent.
	Time Timestamp `json:"time_ms"`
	// Parent is the hash of the previous block, or the network ID at height 0.
	Parent Hash `json:"parent"`
	// Proposer is the index of the depot that built the block.
	Proposer   uint8  `json:"proposer"`
	EntryCount uint32 `json:"entry_count"`
	// EntriesRoot is the RFC 6962 root of the encoded entries.
	EntriesRoot Hash `json:"entries_root"`
	// SeedProof is the proposer's VRF proof if one is due, else empty.
	SeedProof []byte `json:"seed_proof"`
	// State is the hash of the State after the block.
	State Hash `json:"state"`
	// UpdateCount is the number of updates committed in the current round after the block.
	UpdateCount uint32 `json:"update_count"`
	// Epoch and Validators are the epoch and hash of the ValidatorSet after the block.
	Epoch      uint64 `json:"epoch"`
	Validators Hash   `json:"validators"`
}

// ComputeHash returns the block hash, which is the header's leaf hash in the log.
func (h *Header) ComputeHash() Hash { return HashLeaf(Encode(h)) }

// Entry is a union: exactly one field is set.
type Entry struct {
	Update   *AvailabilityCertificate `cbor:"1,keyasint,omitempty" json:"update,omitempty"`
	Model    *ModelCertificate        `cbor:"2,keyasint,omitempty" json:"model,omitempty"`
	Proposal *SignedProposal          `cbor:"3,keyasint,omitempty" json:"proposal,omitempty"`

	Evaluation *SignedEvaluation `cbor:"4,keyasint,omitempty" json:"evaluation,omitempty" version:"5"`
}

// Validate checks that exactly one field is set.
func (e *Entry) Validate() error {
	return CheckUnion("entry", e.Update != nil, e.Model != nil, e.Proposal != nil, e.Evaluation != nil)
}

// ComputeHash returns the leaf hash of e in the entry tree of a block.
func (e *Entry) ComputeHash() Hash { return HashLeaf(Encode(e)) }

// CheckUnion checks that exactly one variant of the union typeName is set.
func CheckUnion(typeName string, isSet ...bool) error {
	variantCount := 0
	for _, isVariantSet := range isSet {
		if isVariantSet {
			variantCount++
		}
	}
	if variantCount != 1 {
		return Errorf(CodeMalformed, "%s has %d variants, expected 1", typeName, variantCount)
	}
	return nil
}

// Block is a header with its entries.
type Block struct {
	_       struct{}    `cbor:",toarray"`
	Header  Header      `json:"header"`
	Entries List[Entry] `json:"entries"`
}

// VoteType is the consensus phase of a vote.
type VoteType uint8

// Vote types.
const (
	VoteProposal VoteType = 1
	VotePrepare  VoteType = 2
	VoteCommit   VoteType = 3
	VoteTimeout  VoteType = 4
)

// Vote is the statement that a validator signs during consensus.
type Vote struct {
	_      struct{} `cbor:",toarray"`
	Type   VoteType `json:"type"`
	Height uint64   `json:"height"`
	View   uint64   `json:"view"`
	// Block is the block hash. It is zero in a timeout vote.
	Block Hash `json:"block"`
}

// BuildMessage returns the message that a validator signs for v.
func (v *Vote) BuildMessage(networkID Hash) []byte {
	return BuildSignedMessage(DomainVote, networkID, v)
}

// VoteCertificate is a prepare, commit or timeout certificate.
type VoteCertificate struct {
	_          struct{}       `cbor:",toarray"`
	Vote       Vote           `json:"vote"`
	Signatures MultiSignature `json:"signatures"`
}

// Verify checks that a quorum of validators signed the vote.
func (c *VoteCertificate) Verify(networkID Hash, validatorKeys *DepotKeys) error {
	return c.Signatures.Verify(validatorKeys, c.Vote.BuildMessage(networkID), validatorKeys.GetCommittee().GetQuorum())
}

// CommittedBlock is a block with its commit certificate. Honest depots may hold
// different certificates for the same block. The certificate of height 0 is zero.
type CommittedBlock struct {
	_           struct{}        `cbor:",toarray"`
	Block       Block           `json:"block"`
	Certificate VoteCertificate `json:"certificate"`
}

// VerifyCertificate checks that the certificate commits the header. It does not
// check the entries against the header; the chain does.
func (c *CommittedBlock) VerifyCertificate(networkID Hash, validatorKeys *DepotKeys) error {
	header, vote := &c.Block.Header, &c.Certificate.Vote
	if blockHash := header.ComputeHash(); vote.Type != VoteCommit || vote.Height != header.Height || vote.Block != blockHash {
		return Errorf(CodeInvalidBlock,
			"certificate has vote type %d, height %d and block hash %s, expected type %d, height %d and block hash %s",
			vote.Type, vote.Height, vote.Block, VoteCommit, header.Height, blockHash)
	}
	if err := c.Certificate.Verify(networkID, validatorKeys); err != nil {
		return fmt.Errorf("commit certificate: %w", err)
	}
	return nil
}
