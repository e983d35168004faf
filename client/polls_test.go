package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestCarrierThatResetsThePollsOfAnOverdueRoundPenalizesNoDepot(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		const carrierTimeout, openingDelay = 30 * time.Second, 2*mockstore.RoundPeriod + time.Second
		var events eventLog
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			ctx, cancel := context.WithTimeout(request.Context(), carrierTimeout)
			defer cancel()
			if honest.ServeHTTP(httptest.NewRecorder(), request.WithContext(ctx)); ctx.Err() != nil {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(writer, request)
		})
		time.AfterFunc(openingDelay, func() { network.FinishRounds(1) })
		startTime := time.Now()
		testutil.RequireValue(c.WaitForRound(t.Context(), 1))
		testutil.RequireEqual(t, "duration", time.Since(startTime), openingDelay)
		testutil.RequireEqual(t, "failure count", len(events.listEvents(client.EventFailure)), 0)
	})
}
