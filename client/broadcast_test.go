package client_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSlowDepotsDoNotDelayTheStagingOfAModel(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		readAtRate := func(bytesPerSecond int64) mockstore.Fault {
			return func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
				for err := error(nil); err == nil; time.Sleep(time.Second) {
					_, err = io.CopyN(io.Discard, request.Body, bytesPerSecond)
				}
			}
		}
		setFaults(network.Stores[:4], readAtRate(125e6))
		setFaults(network.Stores[4:6], readAtRate(1e6))
		setFaults(network.Stores[6:], readAtRate(50e3))
		model := make([]byte, 8e6)
		proposal := &protocol.SignedProposal{Proposal: protocol.Proposal{Action: protocol.Action{
			ReplaceModel: &protocol.ReplaceModel{Model: protocol.ModelHashes{Model: protocol.HashBytes(model)}},
		}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		testutil.RequireEqual(t, "number of depots with the model", testutil.RequireValue(c.StageModel(ctx, proposal, model)), 6)
		testutil.RequireNoError(t, ctx.Err())

		setFaults(network.Stores[5:], readAtRate(150e3)) // Two of the first five may have lied, so a longer timeout must include these.
		ctx, cancel = context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		testutil.RequireEqual(t, "number of depots within a long timeout", testutil.RequireValue(c.StageModel(ctx, proposal, model)), 7)
		time.Sleep(time.Minute) // The slow store reads what its socket holds.
	})
}
