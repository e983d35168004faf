package localledger_test

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSubmitterRepeatsEntriesUntilTheyAreCommittedOrObsolete(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 0b0011111)
		network.StartServer(network.Network.Genesis.Depots[5].Endpoints.ValidatorAddress, httpserver.Options{
			Key: network.ValidatorKeys[5],
			Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				<-request.Context().Done() // Depot 5 never responds.
			}),
		})
		follower := startLedger(t, network, crashfs.New())
		network.PublishTo(follower)
		submitter := localledger.NewSubmitter(follower)
		testutil.RunUntilCleanup(t, submitter.Run)
		submitAndWait := func(depotIndex, count int, entries ...protocol.Entry) {
			for _, entry := range entries {
				testutil.RequireNoError(t, submitter.Submit(entry))
			}
			for _, entry := range entries {
				testutil.WaitUntil(t, "the entry is received", func() bool { return network.CountSubmissions(depotIndex, entry) >= count })
			}
		}
		publishAndWait := func(pendingCount int) {
			network.PublishTo(follower)
			testutil.WaitUntil(t, fmt.Sprint(pendingCount, " entries are pending"), func() bool { return submitter.CountPending() == pendingCount })
		}

		entries := append(network.CertifyUpdates(3), network.SignDepotReplacement(6, "replacement"))
		submitAndWait(4, 2, entries...)
		network.StartValidators(0b1000000)
		submitAndWait(6, 1, entries...)
		network.AppendNext(entries[1:]...)
		publishAndWait(1)

		network.AppendCutoff()
		model := network.CertifyModel(testchain.DeriveModel(1))
		submitAndWait(0, 2, model) // The local ledger has not seen the cutoff yet.
		network.AppendNext(model)
		publishAndWait(0)
	})
}

func TestOneOperatorCannotFillTheProposalQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 0)
		submitter := localledger.NewSubmitter(network.NewLocalLedger(crashfs.New()))
		var err error
		for port := 1; port < 100 && err == nil; port++ {
			endpoints := network.Network.Genesis.Depots[0].Endpoints
			endpoints.ValidatorAddress = fmt.Sprint("validator.invalid:", port)
			err = submitter.Submit(network.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		}
		testchain.RequireCode(t, err, protocol.CodeOverloaded)
		testutil.RequireNoError(t, submitter.Submit(network.SignDepotReplacement(0, "replacement")))
	})
}

func TestSubmitterSendsALoneEntryAtOnceAndBatchesABurst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 0b1)
		var requestCount, readCount, receivedSize atomic.Int64
		network.StartServer(network.Network.Genesis.Depots[1].Endpoints.ValidatorAddress, httpserver.Options{
			Key: network.ValidatorKeys[1],
			Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPost {
					requestCount.Add(1)
					buffer := make([]byte, 1<<20)
					for size, _ := request.Body.Read(buffer); size > 0; size, _ = request.Body.Read(buffer) {
						readCount.Add(1)
						receivedSize.Add(int64(size))
					}
				}
			}),
		})
		follower := startLedger(t, network, crashfs.New())
		network.PublishTo(follower)
		submitter := localledger.NewSubmitter(follower)
		testutil.RunUntilCleanup(t, submitter.Run)
		interval, expectedSize := follower.GetSnapshot().Config.Parameters.MinBlockInterval.ToDuration(), 0
		for _, entry := range network.CertifyUpdates(8) {
			testutil.RequireNoError(t, submitter.Submit(entry))
			expectedSize += len(protocol.AppendFrame(nil, protocol.Encode(&entry)))
			time.Sleep(interval / 100)
			testutil.RequireEqual(t, "batches during the burst", readCount.Load(), 1)
		}
		time.Sleep(interval / 10)
		testutil.RequireEqual(t, "requests after the burst", requestCount.Load(), 1)
		testutil.RequireEqual(t, "batches after the burst", readCount.Load(), 2)
		testutil.RequireEqual(t, "submitted bytes", receivedSize.Load(), int64(expectedSize))
	})
}

func TestRepetitionsOfDeliveredEntriesUseLittleOfAThinLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 0b1)
		var receivedSize atomic.Int64
		network.StartServer(network.Network.Genesis.Depots[1].Endpoints.ValidatorAddress, httpserver.Options{
			Key: network.ValidatorKeys[1],
			Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				size, _ := io.Copy(io.Discard, request.Body) // A failed request has still used the link.
				receivedSize.Add(size)
			}),
		})
		follower := startLedger(t, network, crashfs.New())
		network.PublishTo(follower)
		submitter := localledger.NewSubmitter(follower)
		testutil.RunUntilCleanup(t, submitter.Run)
		// The local ledger has not seen the round of these updates, so they stay pending.
		for index := range 2000 {
			update := &protocol.AvailabilityCertificate{SquaredNorms: make([]uint64, 300)}
			update.Envelope.Envelope.Round, update.Envelope.Envelope.Unit = 1000, protocol.PublicKey(protocol.HashValue(index))
			testutil.RequireNoError(t, submitter.Submit(protocol.Entry{Update: update}))
		}
		time.Sleep(5 * time.Second)
		firstSize := receivedSize.Load()
		const duration, maxBytesPerSecond = 30, 40 << 10
		time.Sleep(duration * time.Second)
		if repeatedSize := receivedSize.Load() - firstSize; repeatedSize == 0 || repeatedSize > duration*maxBytesPerSecond {
			t.Errorf("store repeated %d bytes in %d s, expected 1 to %d", repeatedSize, duration, duration*maxBytesPerSecond)
		}
	})
}

func TestLargeEntryIsRepeatedSoonAfterAValidatorRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 0b11)
		follower := startLedger(t, network, crashfs.New())
		network.PublishTo(follower)
		submitter := localledger.NewSubmitter(follower)
		testutil.RunUntilCleanup(t, submitter.Run)
		// The local ledger has not seen its round, so the entry of 280 KB stays pending.
		entry := protocol.Entry{Update: &protocol.AvailabilityCertificate{SquaredNorms: slices.Repeat([]uint64{math.MaxUint64}, 31_000)}}
		entry.Update.Envelope.Envelope.Round = 1000
		testutil.RequireNoError(t, submitter.Submit(entry))
		testutil.WaitUntil(t, "the entry is repeated", func() bool { return len(network.ListSubmissions(1)) == 2 })
		time.Sleep(5 * time.Second)
		network.StopValidators(0b10)
		time.Sleep(time.Second)
		network.StartValidators(0b10)
		time.Sleep(4 * time.Second)
		testutil.RequireEqual(t, "copies", network.CountSubmissions(1, entry), 3)
	})
}

func TestModelCertificateWithNewStoreKeysReplacesThePendingOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 0b1111111)
		follower := startLedger(t, network, crashfs.New())
		openingTime := network.AppendAwaitedRound()
		rotation, _ := network.SignStoreKeyRotation(1)
		network.AppendNext(rotation)
		network.PublishTo(follower)
		submitter := localledger.NewSubmitter(follower)
		testutil.RunUntilCleanup(t, submitter.Run)
		retired := network.CertifyModel(testchain.DeriveModel(2))
		testutil.RequireNoError(t, submitter.Submit(retired))

		network.Append(openingTime)
		network.PublishTo(follower)
		renewed := network.CertifyModel(testchain.DeriveModel(2))
		testutil.RequireNoError(t, submitter.Submit(renewed))
		testutil.WaitUntil(t, "only the renewed certificate is repeated", func() bool {
			return network.CountSubmissions(0, renewed) >= 2 && submitter.CountPending() == 1
		})
	})
}
