package protocol_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func repeatByte(value byte) [32]byte { return [32]byte(bytes.Repeat([]byte{value}, 32)) }

// TestDocumentedVectors keeps docs/protocol.md and the formats from diverging.
func TestDocumentedVectors(t *testing.T) {
	networkID, previousSeed, key := protocol.Hash(repeatByte(0x11)), protocol.Hash(repeatByte(0x55)), protocol.NewPrivateKey(repeatByte(0x22))
	envelope := protocol.Envelope{
		Round: 7, Unit: key.GetPublicKey(), BaseModel: repeatByte(0x33), Blob: repeatByte(0x44), Loss: protocol.NewFloat32(1.5),
	}
	signed, seedProof := protocol.SignEnvelope(networkID, key, envelope), key.ProveSeed(networkID, previousSeed)
	seed, err := protocol.VerifySeed(key.GetVRFKey(), networkID, previousSeed, seedProof)
	if err != nil {
		t.Fatal(err)
	}
	expected := fmt.Sprintf(`key                %s
encode(envelope)   %x
envelope signature %x
vrf_key            %s
seed_proof         %x
new seed           %s
score of the key   %s
`, envelope.Unit, protocol.Encode(&envelope), signed.Signature, key.GetVRFKey(), seedProof, seed, protocol.ComputeSampleScore(seed, envelope.Unit))

	document, err := os.ReadFile("../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(document), expected) {
		t.Errorf("docs/protocol.md lacks the test vectors:\n%s", expected)
	}
}
