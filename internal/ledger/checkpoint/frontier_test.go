package checkpoint_test

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestFrontierIsTheProofOfTheLastLeaf(t *testing.T) {
	var log checkpoint.MemoryLog
	for size := uint64(1); size < 70; size++ {
		log.Append(protocol.HashValue(size))
		for index := range size {
			actual := checkpoint.ExtractFrontier(testutil.RequireValue(checkpoint.ProveInclusion(index, size, &log)), index, size)
			if expected := testutil.RequireValue(checkpoint.ProveInclusion(index, index+1, &log)); !slices.Equal(actual, expected) {
				t.Fatalf("frontier of index %d in size %d is %v, expected %v", index, size, actual, expected)
			}
		}
	}
}
