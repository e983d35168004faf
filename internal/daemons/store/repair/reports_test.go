package repair_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestHoldersOfALostBlobStopAskingEachOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		var lastRequestTime atomic.Pointer[time.Time]
		cluster.Nodes[0].WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasPrefix(request.URL.Path, peers.PathBlobPrefix) {
					lastRequestTime.Store(new(time.Now()))
				}
				honest.ServeHTTP(writer, request)
			})
		}
		cluster.StartDepots(testcommittee.AllDepots)
		blobs := cluster.NewBlobs(1, testchain.FirstQuorum)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		testutil.WaitUntil(t, "the requests for the blob pause for a second", func() bool {
			return lastRequestTime.Load() != nil && time.Since(*lastRequestTime.Load()) > time.Second
		})
	})
}
