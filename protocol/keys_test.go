package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func requireStandardVerdict(t *testing.T, key protocol.PublicKey, message []byte, signature protocol.Signature) bool {
	expected := ed25519.Verify(key[:], message, signature[:])
	if actual := key.Verify(message, signature); actual != expected {
		t.Fatalf("key %s, message %x, signature %x: Verify returned %t, expected %t", key, message, signature, actual, expected)
	}
	if actual := key.VerifyWithTable(message, signature); actual != expected {
		t.Fatalf("key %s, message %x, signature %x: VerifyWithTable returned %t, expected %t", key, message, signature, actual, expected)
	}
	return expected
}

// listEdgeCasePoints returns the encodings of the points of small order, their sums with the
// base point, and every encoding with y from p-1 to 2^255-1, each with both sign bits.
func listEdgeCasePoints() (points [][32]byte) {
	for _, torsion := range curve.EIGHT_TORSION {
		for _, point := range []*curve.EdwardsPoint{torsion, new(curve.EdwardsPoint).Add(torsion, curve.ED25519_BASEPOINT_POINT)} {
			points = append(points, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
		}
	}
	for lowByte := 0xec; lowByte <= 0xff; lowByte++ {
		point := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		point[0] = byte(lowByte)
		points = append(points, point)
	}
	for _, point := range points {
		point[31] ^= 0x80
		points = append(points, point)
	}
	return points
}

func TestVerifyAgreesWithStandardLibraryOnEdgeCases(t *testing.T) {
	var groupOrder [32]byte
	testutil.RequireNoError(t, scalar.BASEPOINT_ORDER.ToBytes(groupOrder[:]))
	points, validCount := listEdgeCasePoints(), 0
	for keyIndex, key := range points {
		for _, commitment := range points {
			for _, response := range [][32]byte{{}, {1}, groupOrder} {
				if requireStandardVerdict(t, key, []byte{byte(keyIndex)}, protocol.Signature(slices.Concat(commitment[:], response[:]))) {
					validCount++
				}
			}
		}
	}
	if validCount == 0 {
		t.Fatal("no edge case has a valid signature")
	}
}

func TestVerifyAgreesWithStandardLibraryOnEachFlippedBit(t *testing.T) {
	for bitIndex := range 8 * ed25519.SignatureSize * 4 {
		key, message := testchain.DeriveKey("store", bitIndex/64), protocol.Encode(bitIndex)
		signature := key.Sign(message)
		isValid := requireStandardVerdict(t, key.GetPublicKey(), message, signature)
		signature[bitIndex/8%len(signature)] ^= 1 << (bitIndex % 8)
		if !isValid || requireStandardVerdict(t, key.GetPublicKey(), message, signature) {
			t.Fatalf("bit %d: expected only the original signature to be valid", bitIndex)
		}
	}
}

func TestKeyStrengthOfEdgeCases(t *testing.T) {
	for _, encoded := range listEdgeCasePoints() {
		key := protocol.PublicKey(encoded)
		point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
		isStrong := err == nil && !point.IsSmallOrder() && *curve.NewCompressedEdwardsY().SetEdwardsPoint(point) == encoded
		if (key.CheckStrength() == nil) != isStrong || err == nil && (key.CheckSignerStrength() == nil) != isStrong {
			t.Errorf("key %s: errors are %v and %v, expected acceptance %t", key, key.CheckStrength(), key.CheckSignerStrength(), isStrong)
		}
	}
}

func FuzzVerifyAgreesWithStandardLibrary(f *testing.F) {
	key, message := testchain.DeriveKey("fuzz", 0), []byte("message")
	publicKey, signature := key.GetPublicKey(), key.Sign(message)
	f.Add(slices.Concat(publicKey[:], signature[:]), message)
	f.Fuzz(func(t *testing.T, keyAndSignature, message []byte) {
		var padded [96]byte
		copy(padded[:], keyAndSignature)
		requireStandardVerdict(t, protocol.PublicKey(padded[:32]), message, protocol.Signature(padded[32:]))
	})
}

func TestSignAgreesWithStandardLibrary(t *testing.T) {
	for size := range 300 {
		key, message := testchain.DeriveKey("store", size), slices.Repeat([]byte{byte(size)}, size)
		if actual, expected := key.Sign(message), ed25519.Sign(key.ToEd25519(), message); actual != protocol.Signature(expected) {
			t.Fatalf("signature of %d bytes is %x, expected %x", size, actual, expected)
		}
	}
}
