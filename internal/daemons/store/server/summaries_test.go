package server

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestRangesOfCachedSummariesMatchTheDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		for range 3 { // The last page grows.
			for range 50 {
				f.AppendRound(3)
			}
			f.PublishTo(f.mirror)
			count := f.mirror.GetHead().GetState().SummaryCount
			for start := uint64(0); start <= count; start += 8 {
				for _, end := range []uint64{start, min(start+24, count), min(start+64, count), count} {
					expected, path := testutil.RequireValue(f.mirror.GetDB().ListSummaries(start, end)), httpapi.FormatSummariesPath(start, end)
					testutil.RequireEqual(t, path, f.sendRequest(http.MethodGet, path, nil).Body.Bytes(), protocol.Encode(expected))
					slices.Reverse(expected)
					path += "?" + httpapi.QueryNewestFirst
					testutil.RequireEqual(t, path, f.sendRequest(http.MethodGet, path, nil).Body.Bytes(), protocol.Encode(expected))
				}
			}
		}
	})
}
