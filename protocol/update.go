package protocol

import "fmt"

// Envelope is a unit's statement about its update in one round.
type Envelope struct {
	_     struct{}  `cbor:",toarray"`
	Round uint64    `json:"round"`
	Unit  PublicKey `json:"unit"`
	// BaseModel is ModelHashes.Model of the round's base model.
	BaseModel Hash `json:"base_model"`
	// Blob is the SHA-256 of the update.
	Blob Hash `json:"blob"`
	// Loss is the finite loss that the unit reports. It has no effect on the model.
	Loss Float32 `json:"loss"`

	EnvelopeExtension `cbor:"extension" version:"2"`
}

// EnvelopeExtension holds the fields that version 2 adds to Envelope.
type EnvelopeExtension struct {
	// Score refers to the candidate and the released model of the round.
	Score Score `cbor:"1,keyasint,omitempty,omitzero" json:"score,omitzero"`
	// Task is the one that samples Unit. The unit and the holders sign it, so a receipt proves it.
	Task TaskName `cbor:"2,keyasint,omitempty,omitzero" json:"task,omitzero" version:"5"`
	// ExampleCount is the number of examples on which the unit claims to have trained, or zero.
	ExampleCount uint32 `cbor:"3,keyasint,omitempty,omitzero" json:"example_count,omitzero" version:"5"`
	// Metrics has no effect on the model.
	Metrics MetricValues `cbor:"4,keyasint,omitempty,omitzero" json:"metrics,omitzero" version:"5"`
}

// SignedEnvelope is an envelope with the signature of its unit.
type SignedEnvelope struct {
	_         struct{}  `cbor:",toarray"`
	Envelope  Envelope  `json:"envelope"`
	Signature Signature `json:"signature"`
}

// SignEnvelope signs envelope with unitKey.
func SignEnvelope(networkID Hash, unitKey *PrivateKey, envelope Envelope) SignedEnvelope {
	return SignedEnvelope{Envelope: envelope, Signature: unitKey.Sign(BuildSignedMessage(DomainEnvelope, networkID, &envelope))}
}

// Verify checks the signature of the unit.
func (s *SignedEnvelope) Verify(networkID Hash) error {
	if !s.Envelope.Unit.Verify(BuildSignedMessage(DomainEnvelope, networkID, &s.Envelope), s.Signature) {
		return Errorf(CodeInvalidSignature, "envelope signature of unit %s in round %d is invalid", s.Envelope.Unit, s.Envelope.Round)
	}
	return nil
}

// UploadAuthorization lets a unit upload to one depot. It is bound to that depot's
// store key, so a hostile depot cannot use it at another.
type UploadAuthorization struct {
	_         struct{}       `cbor:",toarray"`
	Envelope  SignedEnvelope `json:"envelope"`
	Signature Signature      `json:"signature"`
}

// AuthorizeUpload authorizes the upload of envelope to the depot with storeKey.
func AuthorizeUpload(networkID Hash, unitKey *PrivateKey, envelope SignedEnvelope, storeKey PublicKey) UploadAuthorization {
	authorization := UploadAuthorization{Envelope: envelope}
	authorization.Signature = unitKey.Sign(authorization.buildSignedMessage(networkID, storeKey))
	return authorization
}

func (a *UploadAuthorization) buildSignedMessage(networkID Hash, storeKey PublicKey) []byte {
	return BuildSignedMessage(DomainUpload, networkID, []any{&a.Envelope.Envelope, storeKey})
}

// Verify checks the envelope signature and the binding to storeKey.
func (a *UploadAuthorization) Verify(networkID Hash, storeKey PublicKey) error {
	if unit := a.Envelope.Envelope.Unit; !unit.Verify(a.buildSignedMessage(networkID, storeKey), a.Signature) {
		return Errorf(CodeInvalidSignature, "upload authorization of unit %s is invalid for store key %s", unit, storeKey)
	}
	return a.Envelope.Verify(networkID)
}

// BuildAttestationMessage returns the message that a holder signs with its store key
// after it has verified and fsynced the blob of envelope.
func BuildAttestationMessage(networkID Hash, envelope *Envelope, squaredNorms []uint64) []byte {
	return BuildSignedMessage(DomainAttestation, networkID, []any{envelope, squaredNorms})
}

// AvailabilityCertificate proves that an update is stored and has the stated norms.
type AvailabilityCertificate struct {
	_        struct{}       `cbor:",toarray"`
	Envelope SignedEnvelope `json:"envelope"`
	// SquaredNorms holds the squared L2 norm of each group, in quantization steps.
	SquaredNorms []uint64 `json:"squared_norms"`
	// Attestations has exactly write_quorum signers: the holder set.
	Attestations MultiSignature `json:"attestations"`
}

// VerifySignatures checks the signatures of the unit and of all holders. The chain
// checks the number of holders against the round's write_quorum.
func (c *AvailabilityCertificate) VerifySignatures(networkID Hash, storeKeys *DepotKeys) error {
	if err := c.Envelope.Verify(networkID); err != nil {
		return err
	}
	message := BuildAttestationMessage(networkID, &c.Envelope.Envelope, c.SquaredNorms)
	committee := storeKeys.GetCommittee()
	if c.Attestations.CheckSigners(committee, committee.GetWeakQuorum()) == nil && c.Attestations.isValidWithTables(storeKeys, message) {
		return nil
	}
	// Verify has the same verdict, and names the signer.
	if err := c.Attestations.Verify(storeKeys, message, committee.GetWeakQuorum()); err != nil {
		return fmt.Errorf("attestations for unit %s: %w", c.Envelope.Envelope.Unit, err)
	}
	return nil
}

// ModelStatement states which model a manifest produces.
type ModelStatement struct {
	_        struct{}    `cbor:",toarray"`
	Round    uint64      `json:"round"`
	Manifest Hash        `json:"manifest"`
	Model    ModelHashes `json:"model"`

	TaskExtension `cbor:"extension" version:"5"`
}

// TaskExtension holds the field that version 5 adds to ModelStatement.
type TaskExtension struct {
	Task TaskName `cbor:"1,keyasint,omitempty,omitzero" json:"task,omitzero"`
}

// BuildMessage returns the message that a depot signs with its store key after it
// has fsynced the three model files.
func (s *ModelStatement) BuildMessage(networkID Hash) []byte {
	return BuildSignedMessage(DomainModel, networkID, s)
}

// ModelCertificate holds at least f + 1 attestations of one ModelStatement.
type ModelCertificate struct {
	_            struct{}       `cbor:",toarray"`
	Statement    ModelStatement `json:"statement"`
	Attestations MultiSignature `json:"attestations"`
}

// VerifySignatures checks the attestations.
func (c *ModelCertificate) VerifySignatures(networkID Hash, storeKeys *DepotKeys) error {
	threshold := storeKeys.GetCommittee().GetWeakQuorum()
	if err := c.Attestations.Verify(storeKeys, c.Statement.BuildMessage(networkID), threshold); err != nil {
		return fmt.Errorf("model attestations for round %d: %w", c.Statement.Round, err)
	}
	return nil
}
