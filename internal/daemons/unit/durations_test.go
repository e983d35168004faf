package unit

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestUploadStatesTheDurationsOfItsRound(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		const downloadDelay, trainingDuration = 20 * time.Millisecond, 700 * time.Millisecond
		u.trainer.change = func(uint64, *trainer.Result) error { time.Sleep(trainingDuration); return nil }
		var durations atomic.Pointer[httpapi.UnitDurations]
		u.setFaults(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.Method == http.MethodPut {
				durations.CompareAndSwap(nil, httpapi.ParseDurations(request.Header.Get(httpapi.HeaderDurations)))
			} else if request.URL.Query().Has(httpapi.QuerySegment) {
				time.Sleep(downloadDelay)
			}
			honest.ServeHTTP(writer, request)
		})
		u.startDaemon()
		u.waitForLog(`"update saved" round=1`)
		actual := durations.Load()
		testutil.RequireEqual(t, "training", actual.Training, trainingDuration)
		if actual.Download < downloadDelay || max(actual.Download, actual.Upload) >= trainingDuration {
			t.Errorf("durations are %+v, expected a download of at least %v, and training only once", actual, downloadDelay)
		}
	})
}
