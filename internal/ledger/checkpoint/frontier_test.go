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
			actual := checkpoint.ExtractFrontier(testutil.RequireValue(checkpoint.ProveInclusion(index, size, &log)), index)
			if expected := testutil.RequireValue(checkpoint.ProveInclusion(index, index+1, &log)); !slices.Equal(actual, expected) {
				t.Fatalf("frontier of index %d in size %d is %v, expected %v", index, size, actual, expected)
			}
		}
	}
}

func TestAppendedFrontierMatchesTheLog(t *testing.T) {
	var log checkpoint.MemoryLog
	var frontier checkpoint.Frontier
	for index := range uint64(70) {
		leafHash := protocol.HashValue(index)
		log.Append(leafHash)
		if expected := testutil.RequireValue(checkpoint.ProveInclusion(index, index+1, &log)); !slices.Equal(frontier, expected) {
			t.Fatalf("frontier of index %d is %v, expected %v", index, frontier, expected)
		}
		testutil.RequireEqual(t, "root", frontier.ComputeRoot(leafHash), log.GetCheckpoint().Root)
		frontier = frontier.AppendLeaf(leafHash, index)
	}
}
