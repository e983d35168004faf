package publication

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzParseHolderSets(f *testing.F) {
	for _, seed := range []string{"", "1f", "001f7c", "1f1f", "80", "1", "zz"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		holderSets, err := ParseHolderSets(protocol.DefaultCommittee, text)
		if err != nil {
			testchain.RequireCode(t, err, protocol.CodeMalformed)
			return
		}
		if len(holderSets) == 0 || !slices.IsSorted(holderSets) || len(slices.Compact(holderSets)) != len(text)/2 || slices.Max(holderSets) > testcommittee.AllDepots {
			t.Fatalf("%q was accepted as %v", text, holderSets)
		}
	})
}
