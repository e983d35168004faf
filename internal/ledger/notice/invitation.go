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
// to the unit or to another token. A token grants only a position in a queue.
type Tokens struct {
	// key is never sent. It authenticates the requests for invitations, and their responses.
	key Nonce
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
	tokens := &Tokens{Invitation: computeToken(0), key: computeToken(1 + MaxHandshakeTokens)}
	for index := range tokens.Handshakes {
		tokens.Handshakes[index] = computeToken(1 + index)
	}
	return tokens
}

// Tag is a truncated MAC under the key of Tokens.
type Tag [8]byte

// computeTag covers the encoding of message, whose own tag is zero. A request and an Invitation differ in length.
func (t *Tokens) computeTag(message any) Tag {
	mac := hmac.New(sha256.New, t.key[:])
	mac.Write(protocol.Encode(message))
	return Tag(mac.Sum(nil))
}

// NewRequest returns the request for an invitation. A store acts only on a sequence above all earlier ones.
func (t *Tokens) NewRequest(kind Kind, sequence uint16) *Request {
	request := &Request{Kind: kind, Nonce: t.Invitation, Sequence: sequence}
	request.Tag = t.computeTag(request)
	return request
}

// IsAuthenticRequest reports whether NewRequest has returned the kind and the sequence of request.
func (t *Tokens) IsAuthenticRequest(request *Request) bool {
	return hmac.Equal(request.Tag[:], t.NewRequest(request.Kind, request.Sequence).Tag[:])
}

// NewInvitation returns an authentic Invitation.
func (t *Tokens) NewInvitation(status InvitationStatus, sequence, delay uint16) *Invitation {
	invitation := &Invitation{Nonce: t.Invitation, Status: status, Sequence: sequence, Delay: delay}
	invitation.Tag = t.computeTag(invitation)
	return invitation
}

// IsAuthenticInvitation reports whether NewInvitation has returned received.
func (t *Tokens) IsAuthenticInvitation(received *Invitation) bool {
	return hmac.Equal(received.Tag[:], t.NewInvitation(received.Status, received.Sequence, received.Delay).Tag[:])
}

// InvitationStatus tells a sampled unit what to do next. It is a claim of the store.
type InvitationStatus uint8

// Statuses.
const (
	// StatusQueued promises one further Invitation, to the address of the latest request.
	StatusQueued InvitationStatus = iota
	// StatusConnect asks for a long poll over TLS.
	StatusConnect
	// StatusOpened says that the round of the sample has opened, and that the store has room for the unit's transfers.
	StatusOpened
	// StatusUnknown is the response to an unknown token, and so has no tag.
	StatusUnknown
)

// Invitation answers a request of KindInvitation, KindEarlyInvitation or KindRenewedInvitation.
type Invitation struct {
	_      struct{} `cbor:",toarray"`
	Nonce  Nonce
	Status InvitationStatus
	// Sequence is the highest that the store has received, and Delay the milliseconds by which the units
	// in front of this one postpone its next request.
	Sequence, Delay uint16
	Tag             Tag
}
