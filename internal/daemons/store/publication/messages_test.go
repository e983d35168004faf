package publication

import (
	"path"
	"reflect"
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
		holderSets, err := parseHolderSets(protocol.DefaultCommittee, text)
		if err != nil {
			testchain.RequireCode(t, err, protocol.CodeMalformed)
			return
		}
		if len(holderSets) == 0 || !slices.IsSorted(holderSets) || len(slices.Compact(holderSets)) != len(text)/2 || slices.Max(holderSets) > testcommittee.AllDepots {
			t.Fatalf("%q was accepted as %v", text, holderSets)
		}
	})
}

func FuzzParseSumRequest(f *testing.F) {
	for _, seed := range []string{"1f", "00-0-1", "1f7c-15-16", "1f-16-16", "1f--1-2", "1f-0-0", "1f-0-17", "1f-", "-0-1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		request, err := ParseSumRequest(protocol.DefaultCommittee, resourceSubtotal, name)
		if err != nil {
			testchain.RequireCode(t, err, protocol.CodeMalformed)
			return
		}
		reparsed, err := ParseSumRequest(protocol.DefaultCommittee, resourceSubtotal, path.Base(request.formatPath(protocol.Hash{})))
		r := request.Range
		if err != nil || !reflect.DeepEqual(reparsed, request) || r.Index < 0 || r.Index >= r.Count || r.Count > protocol.MaxStoresPerDepot {
			t.Fatalf("%q was accepted as %v, and its path as %v with error %v", name, request, reparsed, err)
		}
	})
}
