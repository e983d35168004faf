//go:build external

package differential

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func runPython(input []byte, arguments ...string) (string, error) {
	command := exec.Command("python3", arguments...)
	command.Env, command.Stdin = append(os.Environ(), "PYTHONPATH=../../../python/fedledger_audit/src"), bytes.NewReader(input)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if lines := strings.Split(strings.TrimSpace(standardError.String()), "\n"); err != nil {
		return "", fmt.Errorf("%w: %s", err, lines[len(lines)-1])
	}
	return string(output), nil
}

const verifierScript = `
import sys
from fedledger_audit.errors import VerificationError
from fedledger_audit.signatures import verify_signature
from fedledger_audit.vrf import check_key_strength
def is_accepted(check, *arguments):
    try: check(*arguments); return "true"
    except VerificationError: return "false"
for line in sys.stdin:
    key, message, signature = map(bytes.fromhex, line.split())
    print(is_accepted(verify_signature, key, message, signature, ""), is_accepted(check_key_strength, key))
`

// listEncodings returns the canonical encoding of point and every other one that decodes to it.
func listEncodings(point *edwards25519.Point) (encodings [][]byte) {
	canonical := point.Bytes()
	unreduced := append([]byte{0xed + canonical[0]}, bytes.Repeat([]byte{0xff}, 31)...)
	for _, candidate := range [][]byte{canonical, unreduced} {
		for _, signBit := range []byte{0, 0x80} {
			encoding := append(slices.Clone(candidate[:31]), candidate[31]&0x7f|signBit)
			if decoded, err := new(edwards25519.Point).SetBytes(encoding); err == nil && decoded.Equal(point) == 1 {
				encodings = append(encodings, encoding)
			}
		}
	}
	return encodings
}

func deriveScalar(data ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(data...))
	return testutil.RequireValue(edwards25519.NewScalar().SetUniformBytes(digest[:]))
}

func TestExternalSignatureVerifiersAgreeOnTorsionAndNonCanonicalPoints(t *testing.T) {
	type component struct {
		scalar   *edwards25519.Scalar
		encoding []byte
	}
	var components []component
	for _, scalar := range []*edwards25519.Scalar{edwards25519.NewScalar(), deriveScalar([]byte("a"))} {
		for _, torsion := range curve.EIGHT_TORSION {
			point := testutil.RequireValue(new(edwards25519.Point).SetBytes(curve.NewCompressedEdwardsY().SetEdwardsPoint(torsion)[:]))
			for _, encoding := range listEncodings(point.Add(point, new(edwards25519.Point).ScalarBaseMult(scalar))) {
				components = append(components, component{scalar, encoding})
			}
		}
	}
	groupOrder := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	var input, expected bytes.Buffer
	for _, secret := range components {
		for _, nonce := range components {
			for index := range byte(17) {
				key, message := protocol.PublicKey(secret.encoding), []byte{index}
				response := edwards25519.NewScalar().MultiplyAdd(deriveScalar(nonce.encoding, key[:], message), secret.scalar, nonce.scalar).Bytes()
				for position, carry := 0, 0; index == 16 && position < len(response); position++ {
					carry += int(response[position]) + int(groupOrder[position])
					response[position], carry = byte(carry), carry>>8
				}
				signature := protocol.Signature(slices.Concat(nonce.encoding, response))
				isValid := key.Verify(message, signature)
				if isValid != key.VerifyWithTable(message, signature) || isValid != ed25519.Verify(key[:], message, signature[:]) {
					t.Errorf("Go verifiers disagree on key %s and signature %x", key, signature)
				}
				fmt.Fprintf(&input, "%s %x %x\n", key, message, signature[:])
				fmt.Fprintln(&expected, isValid, key.CheckSignerStrength() == nil)
			}
		}
	}
	testutil.RequireEqual(t, "agreement with Python", testutil.RequireValue(runPython(input.Bytes(), "-c", verifierScript)) == expected.String(), true)
	testutil.RequireEqual(t, "presence of valid and invalid signatures", strings.Contains(expected.String(), "true ") && strings.Contains(expected.String(), "false "), true)
}
