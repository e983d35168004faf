package blobfiles

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// Key identifies a blob. Together with the base model of its round, it determines the
// envelope, so a file name records which envelope the store attested.
type Key struct {
	Round uint64
	Unit  protocol.PublicKey
	Loss  protocol.Float32
	Blob  protocol.Hash
}

// NewEnvelopeKey returns the key of the blob of envelope.
func NewEnvelopeKey(envelope *protocol.Envelope) Key {
	return Key{Round: envelope.Round, Unit: envelope.Unit, Loss: envelope.Loss, Blob: envelope.Blob}
}

// NewUpdateKey returns the key of the blob of an update in the manifest of round.
func NewUpdateKey(round uint64, update *protocol.CommittedUpdate) Key {
	return Key{Round: round, Unit: update.Unit, Loss: update.Loss, Blob: update.Blob}
}

// FormatName returns the name of the blob within its round.
func (k Key) FormatName() string { return fmt.Sprintf("%s-%08x-%s", k.Unit, uint32(k.Loss), k.Blob) }

// ParseName is the inverse of Key.FormatName. Errors have code protocol.CodeMalformed.
func ParseName(round uint64, name string) (Key, error) {
	unitText, remainder, _ := strings.Cut(name, "-")
	lossText, blobText, _ := strings.Cut(remainder, "-")
	unit, unitErr := protocol.ParsePublicKey(unitText)
	loss, lossErr := strconv.ParseUint(lossText, 16, 32)
	blob, blobErr := protocol.ParseHash(blobText)
	key := Key{Round: round, Unit: unit, Loss: protocol.Float32(loss), Blob: blob}
	if unitErr != nil || lossErr != nil || blobErr != nil || key.FormatName() != name {
		return Key{}, protocol.Errorf(protocol.CodeMalformed, "blob name is %.160q, expected <unit>-<loss>-<hash> in lowercase hexadecimal", name)
	}
	return key, nil
}

// CheckHash returns an error with code protocol.CodeHashMismatch unless actual is the
// hash of the blob.
func (k Key) CheckHash(actual protocol.Hash) error {
	if actual != k.Blob {
		return protocol.Errorf(protocol.CodeHashMismatch, "blob of unit %s in round %d has hash %s, expected %s",
			k.Unit, k.Round, actual, k.Blob)
	}
	return nil
}
