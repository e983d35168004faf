package protocol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"fmt"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
)

// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

// ParsePublicKey parses 64 hexadecimal digits.
func ParsePublicKey(text string) (key PublicKey, err error) {
	err = key.UnmarshalText([]byte(text))
	return key, err
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// Compare orders keys bytewise.
func (k PublicKey) Compare(other PublicKey) int { return bytes.Compare(k[:], other[:]) }

// MarshalBinary implements encoding.BinaryMarshaler, like Hash.MarshalBinary.
func (k *PublicKey) MarshalBinary() ([]byte, error) { return k[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (k *PublicKey) UnmarshalBinary(data []byte) error { return copyFixedBytes(k[:], data) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text, "public key") }

// verifyOptions selects the rule of crypto/ed25519, whose implementation is slower.
var verifyOptions = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// Verify reports whether signature is valid for message. It is the only Ed25519
// verification rule of the protocol: the cofactorless equation with S below the
// group order.
func (k PublicKey) Verify(message []byte, signature Signature) bool {
	return voi.VerifyWithOptions(k[:], message, signature[:], verifyOptions)
}

// Signature is an Ed25519 signature. Its text form is hexadecimal.
type Signature [ed25519.SignatureSize]byte

// MarshalBinary implements encoding.BinaryMarshaler, like Hash.MarshalBinary.
func (s *Signature) MarshalBinary() ([]byte, error) { return s[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *Signature) UnmarshalBinary(data []byte) error { return copyFixedBytes(s[:], data) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text, "signature") }

// PrivateKey is an Ed25519 private key. Formatting it prints only the public key.
type PrivateKey struct{ key voi.PrivateKey }

// GeneratePrivateKey returns a random key.
func GeneratePrivateKey() *PrivateKey {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return NewPrivateKey(seed)
}

// NewPrivateKey derives a key from an RFC 8032 seed.
func NewPrivateKey(seed [ed25519.SeedSize]byte) *PrivateKey {
	return &PrivateKey{key: voi.NewKeyFromSeed(seed[:])}
}

// GetPublicKey returns the public half of k.
func (k *PrivateKey) GetPublicKey() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// ToEd25519 exposes the key for TLS and for key files.
func (k *PrivateKey) ToEd25519() ed25519.PrivateKey { return []byte(k.key) }

// Sign signs message, which comes from BuildSignedMessage or is a checkpoint body.
func (k *PrivateKey) Sign(message []byte) Signature { return Signature(voi.Sign(k.key, message)) }

// Format implements fmt.Formatter, so that no verb prints the secret.
func (k PrivateKey) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "PrivateKey(%s)", k.GetPublicKey())
}

// Domain separates the signatures of different message types.
type Domain string

// Domains of the messages that appear on the ledger or in the public API.
const (
	DomainGenesis     Domain = "genesis"
	DomainEnvelope    Domain = "envelope"
	DomainUpload      Domain = "upload"
	DomainAttestation Domain = "attestation"
	DomainModel       Domain = "model"
	DomainVote        Domain = "vote"
	DomainProposal    Domain = "proposal"
	DomainSeed        Domain = "seed"
)

// BuildSignedMessage returns the bytes that a signature on body covers.
func BuildSignedMessage(domain Domain, networkID Hash, body any) []byte {
	return bytes.Join([][]byte{[]byte("fedledger/v1/" + domain + "\x00"), networkID[:], Encode(body)}, nil)
}

// deriveVRFKey returns a second key pair, so that the VRF and Ed25519 never share a
// secret scalar.
func (k *PrivateKey) deriveVRFKey() voi.PrivateKey {
	seed := HashBytes(append([]byte("fedledger/v1/vrf-key\x00"), k.key.Seed()...))
	return voi.NewKeyFromSeed(seed[:])
}

// GetVRFKey returns the public key that verifies the proofs of ProveSeed.
func (k *PrivateKey) GetVRFKey() PublicKey { return PublicKey(k.deriveVRFKey()[ed25519.SeedSize:]) }

// ProveSeed returns the ECVRF-EDWARDS25519-SHA512-ELL2 proof (RFC 9381) that
// determines the seed following previousSeed.
func (k *PrivateKey) ProveSeed(networkID, previousSeed Hash) []byte {
	return ecvrf.Prove(k.deriveVRFKey(), BuildSignedMessage(DomainSeed, networkID, previousSeed))
}

// VerifySeed verifies a proof from ProveSeed and returns the new seed.
func VerifySeed(vrfKey PublicKey, networkID, previousSeed Hash, proof []byte) (Hash, error) {
	isValid, output := ecvrf.Verify(vrfKey[:], proof, BuildSignedMessage(DomainSeed, networkID, previousSeed))
	if !isValid {
		return Hash{}, Errorf(CodeInvalidSignature, "seed proof is invalid for VRF key %s", vrfKey)
	}
	return HashBytes(output), nil
}
