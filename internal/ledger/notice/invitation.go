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
// to the unit or to another token. A token grants only a position in a queue, and so its replay gains nothing else.
type Tokens struct {
	// Invitation is the nonce of every request for an invitation.
	Invitation Nonce
	// Handshakes holds one token for each TLS handshake, in the order of the attempts.
	Handshakes [MaxHandshakeTokens]Nonce
}

// ComputeTokens returns the tokens of a unit and a depot for the sample of seed. One of them passes its key and
// the other one's public key. The result is nil if otherKey is no point, or has a small order.
func ComputeTokens(networkID protocol.Hash, key *protocol.PrivateKey, otherKey protocol.PublicKey, seed protocol.Hash,
) *Tokens {
	point, isPoint := x25519.EdPublicKeyToX25519(otherKey[:])
	if !isPoint {
		return nil
	}
	secret, err := x25519.X25519(x25519.EdPrivateKeyToX25519([]byte(key.ToEd25519())), point)
	if err != nil {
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
