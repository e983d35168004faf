package protocol

import (
	"crypto/sha512"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
)

// maxKeyTableCount allows for the store keys of successive rosters.
const maxKeyTableCount = 2 * MaxDepotCount

var getBasePointTable = sync.OnceValue(func() *pointTable { return newPointTable(edwards25519.NewGeneratorPoint()) })

// keyTables maps a PublicKey to a function that returns its table. It is cleared whenever
// keyTableCount reaches a multiple of maxKeyTableCount.
var (
	keyTables     sync.Map
	keyTableCount atomic.Uint64
)

// getNegatedTable returns the table of the negated point of k, or nil if k encodes no point.
func (k PublicKey) getNegatedTable() *pointTable {
	getTable, isCached := keyTables.Load(k)
	if !isCached {
		getTable, isCached = keyTables.LoadOrStore(k, sync.OnceValue(k.buildNegatedTable))
	}
	if !isCached && keyTableCount.Add(1)%maxKeyTableCount == 0 {
		keyTables.Clear()
	}
	return getTable.(func() *pointTable)()
}

// PrepareTable builds the tables of VerifyWithTable, for which its first callers would otherwise wait.
func (k PublicKey) PrepareTable() {
	k.getNegatedTable()
	getBasePointTable()
}

func (k PublicKey) buildNegatedTable() *pointTable {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return nil
	}
	return newPointTable(point.Negate(point))
}

// computeCommitment returns [S]B - [SHA-512(R, A, message)]A for the key A and the signature (R, S),
// which is valid if R is the encoding of that point.
func (k PublicKey) computeCommitment(message []byte, signature Signature) (commitment extendedPoint, isWellFormed bool) {
	commitment, keyTable := newIdentityPoint(), k.getNegatedTable()
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil || keyTable == nil {
		return commitment, false
	}
	digest := sha512.Sum512(slices.Concat(signature[:32], k[:], message))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // It fails only for another length.
	commitment.addMultiple(getBasePointTable(), response)
	commitment.addMultiple(keyTable, challenge)
	return commitment, true
}

// VerifyWithTable returns the result of Verify for every input, in less than half the time. Its first
// call for a key builds a table, so use it only in depots and auditors, and only for store keys.
func (k PublicKey) VerifyWithTable(message []byte, signature Signature) bool {
	return MultiSignature{}.Add(0, signature).isValidWithTables(&DepotKeys{k}, message)
}

// isValidWithTables is VerifyWithTable for all signatures of m, which share one field inversion.
// m has passed CheckSigners.
func (m MultiSignature) isValidWithTables(keys *DepotKeys, message []byte) bool {
	commitments := make([]extendedPoint, 0, MaxDepotCount)
	for depotIndex, signature := range m.All() {
		commitment, isWellFormed := keys[depotIndex].computeCommitment(message, signature)
		if !isWellFormed {
			return false
		}
		commitments = append(commitments, commitment)
	}
	normalizePoints(commitments)
	return slices.EqualFunc(commitments, m.Signatures, func(commitment extendedPoint, signature Signature) bool {
		return commitment.encodeNormalized() == [32]byte(signature[:32])
	})
}
