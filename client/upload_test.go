package client_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEndlessProgressReportsCostALimitedNumberOfBytes(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		network.Stores[0].SetFault(mockstore.Fault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			for range 20_000 {
				httpserver.WriteProgress(writer, &httpapi.UploadProgress{})
			}
		}).RestrictTo("/v1/uploads/"))
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		requireSaved(t, c, network.UnitKeys[0], update)
		if actual := c.GetTraffic().ReceivedBytes; actual > 64<<10 {
			t.Errorf("unit received %d bytes, expected at most 64 KiB", actual)
		}
	})
}

func TestWithdrawnUploadKeepsItsConnection(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(5 * largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent, FailoverTimeout: 5 * time.Second})
		// The first depot admits the upload late, and the second never.
		network.Stores[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(700 * time.Millisecond)
			honest.ServeHTTP(writer, request)
		})
		var remoteAddresses []string
		network.Stores[1].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			remoteAddresses = append(remoteAddresses, request.RemoteAddr)
			if len(remoteAddresses) > 1 {
				honest.ServeHTTP(writer, request)
				return
			}
			httpserver.HandlerFunc(func(http.ResponseWriter, *http.Request) error {
				_, err := io.Copy(io.Discard, request.Body)
				return cmp.Or[error](err, protocol.Errorf(protocol.CodeTruncated, "store has no segment"))
			}).ServeHTTP(writer, request)
		})
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "failures", len(events.listEvents(client.EventFailure)), 0)
		network.Stores[0].SetFault(mockstore.RefuseWith(protocol.CodeOverloaded))
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "connections to the second depot", len(slices.Compact(remoteAddresses)), 1)
	})
}

func TestFalseProgressReportsOfTwoDepotsLoseNoUpdate(t *testing.T) {
	const maxDuration, maxExtraSize = 10 * time.Second, 16 * protocol.SegmentSize
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(5 * largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
				c := openSyncedClient(t, network, client.Options{FailoverTimeout: 2 * time.Second})
				update, _ := newUpdate(network, network.UnitKeys[0], 1)
				setFaults(network.Stores[:2], reportFalseProgress(network, update, seed).RestrictTo("/v1/uploads/"))
				startTime, before := time.Now(), c.GetTraffic()
				requireSaved(t, c, network.UnitKeys[0], update)
				duration, extraSize := time.Since(startTime), int64(c.GetTraffic().Subtract(before).SentBytes)-update.Size
				if duration > maxDuration || extraSize > maxExtraSize {
					t.Errorf("Submit took %s and %d extra bytes, expected at most %s and %d", duration, extraSize, maxDuration, maxExtraSize)
				}
			})
		})
	}
}

// reportFalseProgress discards an upload, and reports random segment counts with the valid proofs of depots 0 and 1
// and forged proofs of the others. seed selects the counts and the interval of the reports.
func reportFalseProgress(network *mockstore.Network, update *client.Update, seed uint64) mockstore.Fault {
	return func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		random, totalCount := rand.New(rand.NewPCG(seed, 0)), protocol.CountSegments(int(update.Size))
		interval := time.Duration(1+random.IntN(200)) * time.Millisecond
		go func() { _, _ = io.Copy(io.Discard, request.Body) }()
		for reportIndex := 0; request.Context().Err() == nil; reportIndex++ {
			counts := []int{0, reportIndex, random.IntN(totalCount), totalCount - 1, totalCount, math.MaxInt32}
			progress := &httpapi.UploadProgress{SegmentCount: uint32(counts[random.IntN(len(counts))])}
			for range testcommittee.DepotCount {
				depotIndex := random.IntN(testcommittee.DepotCount + 2)
				progress.Proofs = append(progress.Proofs, protocol.SignProgress(
					network.Network.ID, network.StoreKeys[depotIndex%2], depotIndex, &update.Envelope.Envelope, counts[random.IntN(len(counts))]))
			}
			httpserver.WriteProgress(writer, progress)
			time.Sleep(interval)
		}
	}
}

// Each store that stalls admits the upload at once, takes its bytes and never answers.
func TestSecondHostileDepotAddsNoTimeoutToASmallUpload(t *testing.T) {
	stall := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		httpserver.WriteProgress(writer, &httpapi.UploadProgress{})
		mockstore.NeverRespond()(writer, request, honest)
	}
	answerLate := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		httpserver.WriteProgress(writer, &httpapi.UploadProgress{})
		request.Body = io.NopCloser(bytes.NewReader(testutil.RequireValue(io.ReadAll(request.Body))))
		time.Sleep(50 * time.Millisecond)
		honest.ServeHTTP(writer, request)
	}
	measureSubmit := func(faults ...mockstore.Fault) (duration time.Duration) {
		options := mockstore.Options{Model: mockstore.NewModel(42_000)}
		mockstore.RunInVirtualTime(t, options, func(t *testing.T, network *mockstore.Network) {
			c := openSyncedClient(t, network, client.Options{})
			file := c.GetView().SelectTrainingFile(network.UnitKeys[0].GetPublicKey())
			testutil.RequireValue(c.DownloadModel(t.Context(), file, nil)) // It shows that the link is fast.
			for index, store := range network.Stores {
				store.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if time.Sleep(20 * time.Millisecond); index < len(faults) { // That is the round trip.
						faults[index].RestrictTo("/v1/uploads/")(writer, request, honest)
					} else {
						honest.ServeHTTP(writer, request)
					}
				})
			}
			update, _ := newUpdate(network, network.UnitKeys[0], 1)
			startTime := time.Now()
			requireSaved(t, c, network.UnitKeys[0], update)
			duration = time.Since(startTime)
		})
		return duration
	}
	limit := measureSubmit(stall) * 5 / 4
	for name, duration := range map[string]time.Duration{
		"first and second": measureSubmit(stall, stall), "first and third": measureSubmit(stall, answerLate, stall),
	} {
		if duration > limit {
			t.Errorf("%s depot stall, and the upload took %v, expected at most %v", name, duration, limit)
		}
	}
}
