package round

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestSelectScoreMatchesSort(t *testing.T) {
	scores := []protocol.Hash{{0xff, 0xff}, {}}
	for index := range 600 {
		scores = append(scores, protocol.HashValue(index))
	}
	for rank, expected := range slices.SortedFunc(slices.Values(scores), protocol.Hash.Compare) {
		if actual := selectScore(scores, rank); actual != expected {
			t.Fatalf("score at rank %d is %s, expected %s", rank, actual, expected)
		}
	}
}
