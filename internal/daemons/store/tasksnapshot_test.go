//go:build external

package store_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalStoresWithALedgerGapCertifyAnOverdueTask(t *testing.T) {
	runWithOverdueTask(t, func(t *testing.T, f *overdueFixture) {
		const wipedDepots, servingDepots protocol.DepotSet = 0b11, 0b11100
		f.StopDepots(testcommittee.AllDepots)
		var isHistoryServed atomic.Bool
		for _, node := range f.ListNodes(servingDepots) {
			node.WrapHandler = func(handler http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if strings.Contains(request.URL.Path, "/blocks/1/") && !isHistoryServed.Load() {
						writer.WriteHeader(http.StatusServiceUnavailable)
					} else {
						handler.ServeHTTP(writer, request)
					}
				})
			}
		}
		f.StartDepots(servingDepots)
		for range ledgersync.MinSkippedBlockCount / 2048 {
			for range 2048 {
				f.AppendNext()
			}
			f.runHealthyRounds(1)
		}
		f.runHealthyRounds(1)
		f.StopValidators(testcommittee.AllDepots)
		for _, node := range f.ListNodes(wipedDepots) {
			node.FS, node.ClockOffset = crashfs.New(), time.Hour
			node.Start()
			testutil.WaitUntil(t, "the store starts from a snapshot", func() bool {
				time.Sleep(100 * time.Millisecond)
				return node.GetMetric("fedledger_ledger_missing_blocks", "") > 0
			})
		}
		f.SetFilter(testcommittee.AllDepots, func(item *httpapi.FeedItem) { // A rebuild also asks the validators.
			if item.Block != nil && item.Block.Block.Header.Height == 1 && !isHistoryServed.Load() {
				item.Block = nil
			}
		})
		f.StartValidators(testcommittee.AllDepots)
		f.StopDepots(servingDepots)
		f.StoreBlobs(0b100, f.blobs[:1])
		f.StartDepots(0b100) // The certificate needs both wiped depots.
		f.CommitEntries(f.overdue.WaitForCertificate())
		f.runHealthyRounds(1)
		if f.Nodes[0].GetMetric("fedledger_ledger_missing_blocks", "") == 0 {
			t.Error("the ledger has no gap after the overdue round, expected one")
		}

		isHistoryServed.Store(true)
		f.StartDepots(testcommittee.AllDepots)
		f.waitForOverdueBlobs(t, f.blobs)
		f.runBothTasks(t)
	})
}
