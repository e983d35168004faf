package protocol

import (
	"crypto/sha512"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// digitBits is the width of the signed digits of a scalar. A pointTable has 640 KiB.
	digitBits = 8
	// digitCount covers a scalar below the group order, whose last digit causes no carry.
	digitCount = (254 + digitBits - 1) / digitBits
	// maxKeyTableCount leaves room for the store keys of successive rosters.
	maxKeyTableCount = 4 * DepotCount
)

// pointTable holds (j+1) * 2^(i*digitBits) * P at [i][j], so a multiplication of P needs one addition
// per digit and no doubling. Lookups take variable time, so scalars must be public.
type pointTable [digitCount][1 << (digitBits - 1)]curve.EdwardsPoint

func newPointTable(point curve.EdwardsPoint) *pointTable {
	table := new(pointTable)
	for digitIndex := range table {
		row := &table[digitIndex]
		row[0] = point
		for index := 1; index < len(row); index++ {
			row[index].Add(&row[index-1], &point)
		}
		point.Add(&row[len(row)-1], &row[len(row)-1])
	}
	return table
}

// addMultiple adds factor * P to sum. factor is below the group order.
func (t *pointTable) addMultiple(sum *curve.EdwardsPoint, factor *scalar.Scalar) {
	digits := factor.ToRadix2w(digitBits)
	// Copying all terms first lets their cache misses overlap.
	var terms [digitCount]curve.EdwardsPoint
	for index := range terms {
		digit := int(digits[index])
		terms[index] = t[index][max(digit, -digit, 1)-1]
	}
	for index := range terms {
		if digits[index] > 0 {
			sum.Add(sum, &terms[index])
		} else if digits[index] < 0 {
			sum.Sub(sum, &terms[index])
		}
	}
}

var getBasePointTable = sync.OnceValue(func() *pointTable { return newPointTable(*curve.ED25519_BASEPOINT_POINT) })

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

func (k PublicKey) buildNegatedTable() *pointTable {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&k))
	if err != nil {
		return nil
	}
	return newPointTable(*point.Neg(point))
}

// VerifyWithTable returns the result of Verify for every input, in half the time. Its first call
// for a key builds a table, so use it only in depots and auditors, and only for keys of the roster.
func (k PublicKey) VerifyWithTable(message []byte, signature Signature) bool {
	encodedCommitment, encodedResponse := signature[:32], signature[32:]
	var response, challenge scalar.Scalar
	keyTable := k.getNegatedTable()
	if _, err := response.SetCanonicalBytes(encodedResponse); err != nil || keyTable == nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(encodedCommitment, k[:], message))
	_, _ = challenge.SetBytesModOrderWide(digest[:]) // It fails only for another length.
	var commitment curve.EdwardsPoint
	getBasePointTable().addMultiple(commitment.Identity(), &response)
	keyTable.addMultiple(&commitment, &challenge)
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(&commitment) == curve.CompressedEdwardsY(encodedCommitment)
}
