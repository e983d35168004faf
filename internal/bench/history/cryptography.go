package history

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

var (
	encodingMode = requireValue(cbor.EncOptions{
		Sort: cbor.SortCoreDeterministic, NilContainers: cbor.NilContainerAsEmpty, Time: cbor.TimeRFC3339NanoUTC,
	}.EncMode())
	decodingMode = requireValue(cbor.DecOptions{MaxArrayElements: maxArrayLength}.DecMode())
)

// requireValue panics on an error that only a programming mistake can cause.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encode(value any) []byte { return requireValue(encodingMode.Marshal(value)) }

// decode accepts only the deterministic encoding of a value.
func decode(data []byte, value any) error {
	if err := decodingMode.Unmarshal(data, value); err != nil {
		return err
	}
	if !bytes.Equal(encode(value), data) {
		return errors.New("the input is not the deterministic encoding of its value")
	}
	return nil
}

func hashValue(value any) digest { return sha256.Sum256(encode(value)) }

func hashLeaf(value any) digest { return sha256.Sum256(append([]byte{0}, encode(value)...)) }

func hashNode(left, right digest) digest {
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func compareKeys(a, b publicKey) int { return bytes.Compare(a[:], b[:]) }

// merkleTree is an RFC 6962 tree that grows by one leaf at a time.
type merkleTree struct {
	size     uint64
	subtrees []digest // The roots of its complete subtrees, largest first.
}

func (t *merkleTree) appendLeaf(leaf digest) {
	for range bits.TrailingZeros64(^t.size) {
		last := len(t.subtrees) - 1
		leaf, t.subtrees = hashNode(t.subtrees[last], leaf), t.subtrees[:last]
	}
	t.subtrees = append(t.subtrees, leaf)
	t.size++
}

func (t *merkleTree) computeRoot() digest {
	if t.size == 0 {
		return sha256.Sum256(nil)
	}
	last := len(t.subtrees) - 1
	root := t.subtrees[last]
	for _, subtree := range slices.Backward(t.subtrees[:last]) {
		root = hashNode(subtree, root)
	}
	return root
}

// isIncluded reports whether proof leads from the leaf at index to the root of a tree of size leaves.
func isIncluded(leaf digest, index, size uint64, proof []digest, root digest) bool {
	if index >= size {
		return false
	}
	for lastIndex := size - 1; lastIndex > 0; index, lastIndex = index/2, lastIndex/2 {
		if index%2 == 0 && index == lastIndex {
			continue // The node has no sibling at this level.
		}
		if len(proof) == 0 {
			return false
		}
		if index%2 == 0 {
			leaf = hashNode(leaf, proof[0])
		} else {
			leaf = hashNode(proof[0], leaf)
		}
		proof = proof[1:]
	}
	return len(proof) == 0 && leaf == root
}

func buildMessage(domain string, networkID digest, body any) []byte {
	return slices.Concat([]byte("fedledger/v1/"+domain+"\x00"), networkID[:], encode(body))
}

func buildCheckpointBody(networkID digest, value checkpoint) []byte {
	return fmt.Appendf(nil, "fedledger/log/%x\n%d\n%s\n", networkID, value.Size, base64.StdEncoding.EncodeToString(value.Root[:]))
}

func listDepots(set uint16) []int {
	var depots []int
	for ; set != 0; set &= set - 1 {
		depots = append(depots, bits.TrailingZeros16(set))
	}
	return depots
}

func (m multiSignature) verifySignatures(keys []publicKey, message []byte, threshold int) error {
	signers := listDepots(m.Signers)
	if m.Signers&^listKeyHolders(keys) != 0 || len(signers) != len(m.Signatures) {
		return fmt.Errorf("%d signatures do not match the signers %v", len(m.Signatures), signers)
	}
	if len(signers) < threshold {
		return fmt.Errorf("%d signatures are below the threshold of %d", len(signers), threshold)
	}
	for index, signer := range signers {
		if !ed25519.Verify(keys[signer][:], message, m.Signatures[index][:]) {
			return fmt.Errorf("the signature of depot %d is invalid", signer)
		}
	}
	return nil
}
