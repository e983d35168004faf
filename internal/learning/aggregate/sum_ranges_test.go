package aggregate

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// The shortest sum has fewer chunks than ranges, and the longest several tiles in a range.
func TestJoinedSumsOfRangesEqualTheReferenceSum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []uint32{1, 700, 5000, 5 * tileLength} {
		schema := newVectorSchema(length)
		blobs := [][]byte{newRandomBlob(random, schema, 1), newRandomBlob(random, schema, 9), newRandomBlob(random, schema, 60000)}
		var sums [][]byte
		for _, blob := range blobs {
			sums = append(sums, encodeReferenceSum(computeReferenceSum([][]byte{blob})))
		}
		for _, rangeCount := range []int{1, 2, 7, 16} {
			for partCount := 1; partCount <= len(sums); partCount += 2 {
				var ranges [][]byte
				for rangeIndex := range rangeCount {
					sumRange, parts := SumRange{rangeIndex, rangeCount}, [][]byte{}
					for _, sum := range sums[:partCount] {
						offsets := testutil.RequireValue(IndexSum(schema, sum))
						parts = append(parts, testutil.RequireValue(sumRange.Extract(schema, bytes.NewReader(sum), offsets)))
					}
					ranges = append(ranges, testutil.RequireValue(sumRange.Add(schema, nil, parts)))
				}
				expected := encodeReferenceSum(computeReferenceSum(blobs[:partCount]))
				if !bytes.Equal(testutil.RequireValue(JoinSumRanges(ranges)), expected) {
					t.Errorf("%d ranges of %d sums of length %d differ from the reference", rangeCount, partCount, length)
				}
			}
		}
	}
}

func TestWholeSumIsNoPartOfARange(t *testing.T) {
	whole := encodeReferenceSum(make([]int32, 1024))
	if _, err := (SumRange{Count: 2}).Add(newVectorSchema(1024), nil, [][]byte{whole}); err == nil {
		t.Error("error is nil, expected one about the chunks after the range")
	}
}

// A removed depot has no stores, so one that is still aggregating divides its total into no ranges.
func TestJoinOfNoRangesFails(t *testing.T) {
	if data, err := JoinSumRanges(nil); err == nil {
		t.Errorf("result is %q, expected an error", data)
	}
}
