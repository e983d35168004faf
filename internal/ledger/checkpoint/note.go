package checkpoint

import (
	"encoding/base64"
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// ed25519NoteType is the signature type of Ed25519 in C2SP signed-note.
const ed25519NoteType = "\x01"

// FormatNote renders signed as a C2SP signed note. keys is the set that signed it.
func FormatNote(networkID protocol.Hash, signed *protocol.SignedCheckpoint, keys *protocol.DepotKeys) []byte {
	origin := protocol.FormatLogOrigin(networkID)
	note := append(signed.Checkpoint.BuildMessage(networkID), '\n')
	for depotIndex, signature := range signed.Signatures.All() {
		encoded := base64.StdEncoding.EncodeToString(append(computeKeyID(origin, keys[depotIndex]), signature[:]...))
		note = fmt.Appendf(note, "— %s %s\n", origin, encoded)
	}
	return note
}

func computeKeyID(name string, key protocol.PublicKey) []byte {
	hash := protocol.HashBytes(append([]byte(name+"\n"+ed25519NoteType), key[:]...))
	return hash[:4]
}
