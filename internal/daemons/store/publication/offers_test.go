package publication

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/testing/stalledreaders"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Each request is in a further round. Withdrawn sums share 128 MiB, and the offered one does not count.
func TestStalledDownloadsOfWithdrawnSumsHoldBoundedMemory(t *testing.T) {
	content := (&runningsums.Spool{MaxMemoryBytes: 16 << 20}).Store(make([]byte, 16<<20))
	sum := testutil.RequireValue(newCompleteSum(content, nil)).EncodedSum
	for holders, withdraw := range map[protocol.DepotSet]func(*offers){sumexchange.TotalHolders: (*offers).withdraw, 0b11111: (*offers).retainTotal} {
		synctest.Test(t, func(t *testing.T) {
			rounds := make(chan *offers, 1)
			rounds <- newOffers(protocol.Hash{})
			actual := stalledreaders.CountHeldResponses(t, 20, func(writer http.ResponseWriter, request *http.Request, hash protocol.Hash) error {
				withdraw(<-rounds)
				current := newOffers(hash)
				current.addSum(holders, sum)
				offered := current.sums[holders]
				rounds <- current
				return offered.WriteSegments(writer, request)
			})
			testutil.RequireEqual(t, "held sums", actual, 8+1)
		})
	}
}
