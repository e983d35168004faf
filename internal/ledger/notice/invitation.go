package notice

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/ciderlane/fedledger/protocol"
)

// domainTokens separates the input of the MAC from every signed message.
const domainTokens protocol.Domain = "admission-tokens"

// Tokens lets a store recognize a sampled unit by one lookup, before it spends a key exchange or a signature on the
// sender. Each token is a MAC under the X25519 secret of the two keys, so no third party can compute one, or link it
// to the unit or to another token. A token grants only a position in a queue. Its replay can take that position, or
// redirect the invitation, which delays the unit.
type Tokens struct {
	// Invitation is the nonce of every request for an invitation.
	Invitation Nonce
	// Handshakes holds one token for each TLS handshake, in the order of the attempts.
	Handshakes [MaxHandshakeTokens]Nonce
}

// Secret is the X25519 secret of a unit and a depot. It is empty if a key is no point, or has a small order.
type Secret []byte

// ComputeSecret returns the same result for the unit's key with the depot's public key, and for the reverse.
func ComputeSecret(key *protocol.PrivateKey, otherKey protocol.PublicKey) Secret {
	point, _ := x25519.EdPublicKeyToX25519(otherKey[:]) // X25519 refuses the nil of an invalid key.
	secret, _ := x25519.X25519(x25519.EdPrivateKeyToX25519([]byte(key.ToEd25519())), point)
	return secret
}

// DeriveTokens returns the tokens for the sample of seed, or nil if secret is empty.
func (secret Secret) DeriveTokens(networkID, seed protocol.Hash) *Tokens {
	if len(secret) == 0 {
		return nil
	}
	mac, message := hmac.New(sha256.New, secret), protocol.BuildSignedMessage(domainTokens, networkID, seed)
	computeToken := func(index int) Nonce {
		mac.Reset()
		mac.Write(append(message, byte(index)))
		return Nonce(mac.Sum(nil))
	}
	tokens := &Tokens{Invitation: computeToken(0)}
	for index := range tokens.Handshakes {
		tokens.Handshakes[index] = computeToken(1 + index)
	}
	return tokens
}

// InvitationStatus tells a sampled unit what to do next. It is an unverified claim of the store.
type InvitationStatus uint8

// Statuses. Each but StatusQueued is final for its token.
const (
	// StatusQueued promises one further Invitation, to the address of the latest request.
	StatusQueued InvitationStatus = iota
	// StatusConnect asks for a long poll over TLS. It is also the response to an unknown token.
	StatusConnect
	// StatusOpened says that the round of the sample has opened, and that the store has room for the unit's transfers.
	StatusOpened
)

// Invitation answers a request of KindInvitation or KindEarlyInvitation.
type Invitation struct {
	_      struct{} `cbor:",toarray"`
	Nonce  Nonce
	Status InvitationStatus
}
