package client_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// delayProofs omits the proofs beside heads and receipts. Just within the timeout, it refuses consistency proofs, and
// serves header proofs if servesHeaders.
func delayProofs(servesHeaders bool) mockstore.Fault {
	omitProof := mockstore.RewriteValue(func(response *httpapi.ReceiptResponse) { response.Consistency = nil })
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		switch path := request.URL.Path; {
		case path == httpapi.PathHead:
			response := httptest.NewRecorder()
			honest.ServeHTTP(response, request)
			_, _ = response.Body.WriteTo(writer) // The client reports a broken connection.
		case strings.HasPrefix(path, "/v1/receipts/"):
			omitProof(writer, request, honest)
		case strings.HasPrefix(path, "/v1/consistency/"), strings.HasPrefix(path, "/v1/headers/"):
			select {
			case <-time.After(manyStoresTimeout * 9 / 10):
			case <-request.Context().Done():
			}
			if !servesHeaders || strings.HasPrefix(path, "/v1/consistency/") {
				honest = http.NotFoundHandler()
			}
			fallthrough
		default:
			honest.ServeHTTP(writer, request)
		}
	}
}

func TestSlowProofsOfTwoDepotsDelayNoRoundOrReceipt(t *testing.T) {
	for name, run := range map[string]func(*testing.T, *mockstore.Network, *client.Client){
		"round": func(t *testing.T, network *mockstore.Network, reader *client.Client) {
			network.FinishRounds(1)
			testutil.RequireValue(reader.WaitForRound(t.Context(), 1))
		},
		"receipt": func(t *testing.T, network *mockstore.Network, reader *client.Client) {
			update, _ := newUpdate(network, network.UnitKeys[0], 1)
			requireSaved(t, reader, network.UnitKeys[0], update)
		},
	} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			reader := openSyncedClient(t, network, client.Options{FailoverTimeout: manyStoresTimeout, PreferredDepots: []int{0, 1, 2}})
			setFaults(network.Stores[:testcommittee.MaxFaultyDepots], delayProofs(true))
			startTime := time.Now()
			run(t, network, reader)
			if duration := time.Since(startTime); duration > manyStoresTimeout/2 {
				t.Errorf("%s: the wait took %s, expected at most %s", name, duration, manyStoresTimeout/2)
			}
		})
	}
}

func TestManyStoresThatRefuseProofsDoNotProlongAFailingSync(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		reader := openSyncedClient(t, network, addSiblings(network, protocol.MaxStoresPerDepot))
		network.FinishRounds(3)
		time.Sleep(time.Until(network.GetHead().Last.Header.Time.ToTime()))
		setFaults(network.Stores[:testcommittee.MaxFaultyDepots], delayProofs(false))
		for _, store := range network.Stores[testcommittee.MaxFaultyDepots:] {
			store.Stop()
		}
		startTime := time.Now()
		_, err := reader.Sync(t.Context())
		if duration, limit := time.Since(startTime), 5*manyStoresTimeout; err == nil || duration > limit {
			t.Errorf("Sync ended after %s with error %v, expected an error within %s", duration, err, limit)
		}
	})
}
