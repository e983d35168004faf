package unit

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func (u *testUnit) requireReceipt(round uint64) {
	u.Helper()
	if !(&directory{fs: u.fs, path: "/unit"}).hasReceipt(round) || strings.Contains(u.getLog(), `"no update saved" round=1 `) {
		u.Fatalf("the saved update of round %d has no receipt, or is logged as not saved; log:\n%s", round, u.getLog())
	}
}

func TestUpdateWithUnknownOutcomeGetsItsReceiptAfterLaterRounds(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.setFaults(mockstore.RefuseWith(protocol.CodeOverloaded).RestrictTo("/v1/receipts/1/"))
		u.startDaemon()
		for range 4 {
			u.runRound()
		}
		u.requireSavedRound()
		u.cutPower()
		u.setFaults(nil)
		u.startDaemon()
		u.runRound()
		u.requireReceipt(1)
	})
}

func TestDamagedPendingUpdateStillGetsItsReceipt(t *testing.T) {
	for name, finishedRoundCount := range map[string]int{"open round": 0, "closed round": 2} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				u.setFaults(mockstore.NeverRespond().RestrictTo("/v1/receipts/"))
				u.startDaemon()
				u.waitUntil("the commit", func() bool { return u.network.GetHead().Last.Header.UpdateCount == 1 })
				u.cutPower()
				testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, "/unit/"+pendingFileName, []byte("\x05\x89\x09 no CBOR")))
				u.network.FinishRounds(finishedRoundCount)
				u.setFaults(nil)
				u.startDaemon()
				u.runRound()
				u.requireReceipt(1)
			})
		})
	}
}

func TestRemovedDirectoriesAreCreatedAgain(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.ModelPath = "/application/models/model"
		u.startDaemon()
		u.runUntil(0)
		testutil.RequireNoError(t, u.fs.RemoveAll("/application"))
		testutil.RequireNoError(t, u.fs.RemoveAll("/unit/"+receiptDirectoryName))
		u.runUntil(1)
		u.requireReceipt(2)
		_, err := u.fs.Stat(u.config.ModelPath)
		testutil.RequireNoError(t, err)
	})
}

func TestUnitThatReachesTwoDepotsLogsTheOutage(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.startDaemon()
		u.runUntil(0)
		for _, store := range u.network.Stores[testcommittee.WeakQuorum:] {
			store.Stop()
		}
		time.Sleep(3 * mockstore.RoundPeriod)
		testutil.RequireEqual(t, "warning with three depots", strings.Contains(u.getLog(), "cannot reach the depots"), false)
		u.network.Stores[0].Stop()
		time.Sleep(mockstore.RoundPeriod)
		testutil.RequireEqual(t, "warning with two depots", strings.Contains(u.getLog(), "cannot reach the depots"), true)
	})
}

func TestProposalsCostAnIdleUnitNoRequest(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{SampleSize: 1}, func(t *testing.T, u *testUnit) {
		u.startDaemon()
		u.runRound()
		var objectCount atomic.Int32
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if !u.network.GetHead().Last.State.Round.IsSampled(u.config.Key.GetPublicKey()) {
				objectCount.Add(1)
			}
			honest.ServeHTTP(writer, request)
		}).RestrictTo(strings.TrimSuffix(httpapi.FormatObjectPath(protocol.Hash{}), protocol.Hash{}.String())))
		for index := range 6 {
			u.commitAction(protocol.Action{SetDelegate: &protocol.SetDelegate{Key: testchain.DeriveKey("delegate", 0).GetPublicKey(), SwapsPerDay: uint32(1 + index)}})
			u.runRound()
		}
		testutil.RequireEqual(t, "object requests in unsampled rounds", objectCount.Load(), 0)
	})
}
