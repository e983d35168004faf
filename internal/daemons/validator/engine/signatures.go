package engine

import (
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// countingScheme counts the signatures that fail verification.
type countingScheme struct {
	consensus.SignatureScheme
	failureCount *int
}

func (s countingScheme) Verify(key protocol.PublicKey, message []byte, signature protocol.Signature) bool {
	isValid := s.SignatureScheme.Verify(key, message, signature)
	if !isValid {
		*s.failureCount++
	}
	return isValid
}

// limitForgeries calls receive for a message of kind, unless source has recently forged a signature in
// one. No honest peer does, and a forgery changes no state, so it could otherwise be repeated at any rate.
func (e *Engine) limitForgeries(source *peer, kind Kind, receive func()) {
	if e.now.Monotonic < source.ignoreEndTimes[kind] {
		return
	}
	previousCount := e.invalidSignatureCount
	receive()
	if e.invalidSignatureCount > previousCount {
		source.ignoreEndTimes[kind] = e.now.Monotonic + e.heartbeatInterval
	}
	e.invalidSignatureCount = previousCount // A commit replays the buffered messages of other peers.
}
