package server

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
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
			f.PublishTo(f.ledger)
			count := f.ledger.GetHead().GetState().SummaryCount
			for start := uint64(0); start <= count; start += 8 {
				for _, end := range []uint64{start, min(start+24, count), min(start+64, count), count} {
					expected, path := testutil.RequireValue(f.ledger.GetDB().ListSummaries(start, end)), httpapi.FormatSummariesPath(start, end)
					testutil.RequireEqual(t, path, f.sendRequest(http.MethodGet, path, nil).Body.Bytes(), protocol.Encode(expected))
					slices.Reverse(expected)
					path += "?" + httpapi.QueryNewestFirst
					testutil.RequireEqual(t, path, f.sendRequest(http.MethodGet, path, nil).Body.Bytes(), protocol.Encode(expected))
				}
			}
		}
	})
}

func TestSummariesOfAReturningUnitYieldToTheRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		for range 50 {
			f.AppendRound(3)
		}
		f.PublishTo(f.ledger)
		mux := pacedMux{pacer: pacing.NewPacer(func() time.Duration { return flow.UnknownDelay }, nil)}
		serveSummaries := func(end uint64) []any {
			request := httptest.NewRequest(http.MethodGet, "/", nil)
			request.SetPathValue("start", "0")
			request.SetPathValue("end", strconv.FormatUint(end, 10))
			request.Close = true
			writer := &pacedWriter{ResponseWriter: httptest.NewRecorder(), request: request, mux: mux, class: flow.ClassControl, status: http.StatusOK}
			defer writer.closeTransfer()
			testutil.RequireNoError(t, NewLedgerHandlers(f.ledger, nil, &Openings{}).serveSummaries(writer, request))
			return []any{writer.class, writer.queueTimeout}
		}
		testutil.RequireEqual(t, "2 summaries", serveSummaries(2), []any{flow.ClassControl, time.Duration(0)})
		testutil.RequireEqual(t, "50 summaries", serveSummaries(50), []any{flow.ClassBackground, catchUpQueueTimeout})
	})
}
