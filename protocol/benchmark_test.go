package protocol_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// BenchmarkVerify uses seven keys and many signatures, so that the tables exceed a core's cache.
func BenchmarkVerify(b *testing.B) {
	type signedMessage struct {
		key       protocol.PublicKey
		message   []byte
		signature protocol.Signature
	}
	inputs := make([]signedMessage, 4096)
	for index := range inputs {
		key := testchain.DeriveKey("store", index%testcommittee.DepotCount)
		message := protocol.BuildAttestationMessage(protocol.Hash{}, &protocol.Envelope{Round: uint64(index)}, nil)
		inputs[index] = signedMessage{key.GetPublicKey(), message, key.Sign(message)}
	}
	for name, verify := range map[string]func(protocol.PublicKey, []byte, protocol.Signature) bool{
		"plain": protocol.PublicKey.Verify, "table": protocol.PublicKey.VerifyWithTable,
	} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if input := &inputs[index%len(inputs)]; !verify(input.key, input.message, input.signature) {
					b.Fatalf("signature %d is invalid", index)
				}
			}
		})
	}
}

func BenchmarkSign(b *testing.B) {
	key, message := protocol.GeneratePrivateKey(), make([]byte, 200)
	for b.Loop() {
		key.Sign(message)
	}
}
