package unit

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOnlyALostCopyCostsAFullDownload(t *testing.T) {
	const path = "/unit/" + lastCopyFileName
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.installScoringTrainer(-10)
		var fullDownloadCount atomic.Int32
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if base, _ := protocol.ParseHash(request.URL.Query().Get(httpapi.QueryBase)); u.network.GetContent(base) == nil {
				fullDownloadCount.Add(1)
			}
			honest.ServeHTTP(writer, request)
		}).RestrictTo("/v1/models/"))
		u.startDaemon()
		u.runUntil(3)
		testutil.RequireEqual(t, "full downloads", fullDownloadCount.Load(), 1)
		damaged := testutil.RequireValue(vfs.ReadFile(u.fs, path))
		damaged[100]++
		testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, path, damaged))
		u.requireRelease(u.runUntil(6), 4, protocol.VerdictNoWorse)
		testutil.RequireEqual(t, "full downloads after damage", fullDownloadCount.Load(), 2)
		testutil.RequireNoError(t, u.fs.Remove(path))
		u.requireRelease(u.runUntil(10), 8, protocol.VerdictNoWorse)
		testutil.RequireEqual(t, "full downloads after deletion", fullDownloadCount.Load(), 3)
	})
}

func TestUploadEstimateFollowsTheSizes(t *testing.T) {
	for _, test := range []struct {
		uploadSize, downloadSize int
		expected                 time.Duration
	}{{250_000, 2_000_000, time.Second}, {2_000_000, 250_000, 64 * time.Second}, {256 << 10, 500, 32 * time.Second}, {5000, 0, 8 * time.Second}} {
		testutil.RequireEqual(t, "estimate after a download of 8 s", estimateUploadDuration(test.uploadSize, test.downloadSize, 8*time.Second), test.expected)
	}
}
