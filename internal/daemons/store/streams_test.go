package store_test

import (
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestStreamsOfARetiredKeyDoNotExcludeItsSuccessor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		node, first := c.getNode(1), c.newUpdate(0, 0)
		var senders []*offerSender
		for err := error(nil); err == nil; { // Until the store refuses a further stream of depot 6.
			senders = append(senders, c.newOfferSender(node))
			err = senders[len(senders)-1].sendOffer(&first.envelope, first.blob)
		}
		c.CommitEntries(c.SignDepotReplacement(6, "successor"))
		c.closeRound()
		for _, sender := range senders { // The holder ignores this message, which defers its idle timeout.
			_, _ = sender.stream.Write(replication.AppendMessage(nil, replication.Message{Kind: replication.MessageQuery}))
		}
		time.Sleep(time.Second)
		c.StoreKeys[6] = testchain.DeriveKey("successor", 2)
		second := c.newUpdate(0, 0)
		testutil.RequireNoError(t, c.newOfferSender(node).sendOffer(&second.envelope, second.blob))
	})
}

// An offer of 200 bytes costs the holder a signature verification, and a query a write.
func TestMessagesWithoutSegmentsAreRateLimited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const honestRate = 3 * flow.MaxStartsPerSecond
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		sender, submitted, startTime := c.newOfferSender(c.getNode(1)), c.newUpdate(0, 0), time.Now()
		for range 4 {
			testutil.RequireValue(sender.stream.Write(slices.Repeat(replication.AppendMessage(nil, replication.Message{Kind: replication.MessageQuery}), honestRate)))
		}
		testutil.RequireNoError(t, sender.sendOffer(&submitted.envelope, submitted.blob))
		if duration := time.Since(startTime); duration < 2*time.Second || duration > 4*time.Second {
			t.Errorf("%d messages took %s of virtual time, expected 2s to 4s", 4*honestRate, duration)
		}
	})
}

// Each report takes the mutex of the replicator.
func TestUnrequestedReportsCloseTheStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{})
		var hasSentAllReports atomic.Bool
		c.getNode(1).WrapHandler = hostileHolder(func(_ *http.Request, stream io.ReadWriteCloser) {
			message, _ := replication.ReadMessage(stream, nil)
			_, err := stream.Write(slices.Repeat(replication.AppendReport(nil, &replication.Report{OfferID: message.OfferID}), 200_000))
			hasSentAllReports.CompareAndSwap(false, err == nil)
		}).wrapHandler
		submitted := c.startDepots(testcommittee.AllDepots).newUpdate(0, 0)
		c.uploadUpdate(c.getNode(0), submitted)
		c.commitUpdate(submitted)
		testutil.RequireEqual(t, "entry store has read 200,000 reports of one offer", hasSentAllReports.Load(), false)
	})
}

// The queue of a blocked stream retains its jobs, and through them their rounds. A stream to a former
// address retains a descriptor.
func TestEntryStoreClosesStreamsThatAHolderKeepsOpen(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		parameterCount   uint32
		changesEndpoints bool
	}{
		"blocked write":  {2_000_000, false},
		"former address": {4096, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
					config.Schema.Tensors[0].Shape = []uint32{test.parameterCount}
				}})
				var streamCount atomic.Int64
				readsAllowed := make(chan struct{})
				c.getNode(1).WrapHandler = hostileHolder(func(request *http.Request, stream io.ReadWriteCloser) {
					streamCount.Add(1)
					defer streamCount.Add(-1)
					if notify.WaitForChannel(request.Context(), readsAllowed) == nil {
						_, _ = io.Copy(io.Discard, stream)
					}
				}).wrapHandler
				saveUpdate := func() {
					submitted := c.newUpdate(0, 0)
					c.uploadUpdate(c.getNode(0), submitted)
					c.commitUpdate(submitted)
				}
				c.startDepots(testcommittee.AllDepots)
				saveUpdate()
				testutil.RequireEqual(t, "open streams after the update", streamCount.Load(), 1)
				if test.changesEndpoints {
					c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: 1, Endpoints: teststores.NewEndpoints(1, 1)}}))
					c.closeRound()
					saveUpdate()
				}
				time.Sleep(70 * time.Second)
				close(readsAllowed)
				synctest.Wait()
				testutil.RequireEqual(t, "open streams at the end", streamCount.Load(), 0)
			})
		})
	}
}
