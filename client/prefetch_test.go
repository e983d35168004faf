package client_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const prefetchedSegmentCount = 10

// prefetchingUnit holds the copy of round 1 in round 2, and is sampled in every round.
type prefetchingUnit struct {
	*client.Client
	network *mockstore.Network
	model   *tensor.Model
	base    client.PatchBase
	partial client.PartialDownload
	events  eventLog
}

// changeModel opens a round whose weights differ from the previous ones by up to distance.
func (u *prefetchingUnit) changeModel(t *testing.T, distance float32) {
	random := rand.New(rand.NewPCG(1, u.network.GetHead().Last.State.Round.Number))
	for index := range u.model.Tensors[0].Floats {
		u.model.Tensors[0].Floats[index] += distance * (2*random.Float32() - 1)
	}
	u.network.ReplaceModel(u.model, u.network.Network.Genesis.Config.Parameters.TrainerConfig)
	requireLatestHead(t, u.Client, u.network)
}

func runPrefetchingUnit(t *testing.T, test func(*testing.T, *prefetchingUnit)) {
	t.Parallel()
	model := mockstore.NewModel(prefetchedSegmentCount*protocol.SegmentSize - 20_000)
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: model}, func(t *testing.T, network *mockstore.Network) {
		u, genesis := &prefetchingUnit{network: network, model: model.Clone()}, &network.Network.Genesis
		u.Client = openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0], Observer: u.events.recordEvent})
		u.base = client.NewPatchBase(&genesis.Config.Schema, bytes.Clone(network.GetContent(genesis.Model.Quantized)))
		u.changeModel(t, 1)
		test(t, u)
	})
}

// downloadCopy returns the number of bytes received for file.
func (u *prefetchingUnit) downloadCopy(ctx context.Context, t *testing.T, file client.ModelFile) (int, error) {
	file.Base, file.Partial = u.base, &u.partial
	startBytes := u.GetTraffic().ReceivedBytes
	content, err := u.GetModel(ctx, file)
	if err == nil {
		testutil.RequireEqual(t, "hash", protocol.HashBytes(content), file.Hash)
	}
	return int(u.GetTraffic().ReceivedBytes - startBytes), err
}

func (u *prefetchingUnit) prefetchCopy(t *testing.T) (int, error) {
	file, isDue := u.SelectPrefetchFile()
	testutil.RequireEqual(t, "prefetch is due", isDue, true)
	return u.downloadCopy(t.Context(), t, file)
}

// pacedBody sends chunkSize bytes per second, and stalls after remainingSize.
type pacedBody struct {
	http.ResponseWriter
	ctx                      context.Context
	chunkSize, remainingSize int
}

func (w *pacedBody) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, w.chunkSize) {
		if w.remainingSize -= len(chunk); w.remainingSize < 0 {
			<-w.ctx.Done()
		}
		pause := time.Duration(len(chunk)) * time.Second / time.Duration(w.chunkSize)
		if err := notify.WaitForDuration(w.ctx, pause); err != nil {
			return 0, err
		}
		if _, err := w.ResponseWriter.Write(chunk); err != nil {
			return 0, err
		}
		w.ResponseWriter.(http.Flusher).Flush()
	}
	return len(data), nil
}

func paceBody(chunkSize, maxSize int) mockstore.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		honest.ServeHTTP(&pacedBody{writer, request.Context(), chunkSize, maxSize}, request)
	}
}

// interruptPrefetch lets a prefetch end at the deadline with segmentCount segments.
func (u *prefetchingUnit) interruptPrefetch(t *testing.T, segmentCount int) {
	setFaults(u.network.Stores[:], mockstore.Fault(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Get(httpapi.QuerySegment) != "0" {
			mockstore.NeverRespond()(w, r, honest)
			return
		}
		paceBody(8<<10, segmentCount*protocol.SegmentSize+protocol.SegmentSize/2)(w, r, honest)
	}).RestrictTo("/v1/models/"))
	u.base = nil // Plain frames have a known size.
	_, err := u.prefetchCopy(t)
	requireClass(t, err, client.ErrUnavailable)
	testutil.RequireEqual(t, "time left", u.GetTimeLeft().Truncate(time.Second), 0)
	setFaults(u.network.Stores[:], nil)
}

func TestUnfinishedPrefetchIsTheBaseOfItsSegments(t *testing.T) {
	for name, segmentCount := range map[string]int{"0": 0, "1": 1, "2": 2, "6": 6, "9": 9} {
		t.Run(name, func(t *testing.T) {
			runPrefetchingUnit(t, func(t *testing.T, u *prefetchingUnit) {
				u.interruptPrefetch(t, segmentCount)
				u.changeModel(t, 0.0001)
				size := testutil.RequireValue(u.downloadCopy(t.Context(), t, u.GetView().GetTrainingFile()))
				// The last received segment is no base, and the patches together are smaller than one segment.
				expectedCount := prefetchedSegmentCount - max(0, segmentCount-1)
				if count := float64(size) / protocol.SegmentSize; count < float64(expectedCount)-0.5 ||
					count > float64(expectedCount)+0.5 {
					t.Errorf("download has the size of %.1f segments, expected %d", count, expectedCount)
				}
				testutil.RequireEqual(t, "invalid depots", u.events.listInvalidDepots(), 0)
			})
		})
	}
}

func TestUnfinishedPrefetchGivesTheRightCopyAfterAnyOpening(t *testing.T) {
	for name, test := range map[string]struct {
		openRound       func(*testing.T, *prefetchingUnit)
		maxSegmentCount float64
	}{
		"void round":      {func(_ *testing.T, u *prefetchingUnit) { u.network.FinishRounds(1) }, 4.5},
		"unrelated model": {func(t *testing.T, u *prefetchingUnit) { u.changeModel(t, 100) }, 11},
		"rollback": {func(_ *testing.T, u *prefetchingUnit) {
			u.network.RollBackModel(0, u.network.Network.Genesis.Model)
		}, 11},
		"other schema": {func(_ *testing.T, u *prefetchingUnit) {
			u.network.ReplaceModel(mockstore.NewModel(3*protocol.SegmentSize), "")
		}, 3.5},
		"store that ignores segment_count": {func(t *testing.T, u *prefetchingUnit) {
			u.changeModel(t, 0.0001)
			setFaults(u.network.Stores[:], func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				r.URL.RawQuery = strings.ReplaceAll(r.URL.RawQuery, httpapi.QuerySegmentCount, "unknown")
				honest.ServeHTTP(w, r)
			})
		}, 6},
		"store without the base": {func(t *testing.T, u *prefetchingUnit) {
			u.changeModel(t, 0.0001)
			setFaults(u.network.Stores[:], func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				r.URL.RawQuery = strings.ReplaceAll(r.URL.RawQuery, httpapi.QueryBase, "unknown")
				honest.ServeHTTP(w, r)
			})
		}, 10.5},
	} {
		t.Run(name, func(t *testing.T) {
			runPrefetchingUnit(t, func(t *testing.T, u *prefetchingUnit) {
				u.interruptPrefetch(t, 6)
				test.openRound(t, u)
				view := requireLatestHead(t, u.Client, u.network).View
				size := testutil.RequireValue(u.downloadCopy(t.Context(), t, view.GetTrainingFile()))
				if count := float64(size) / protocol.SegmentSize; count > test.maxSegmentCount {
					t.Errorf("download has the size of %.1f segments, expected at most %v", count, test.maxSegmentCount)
				}
				testutil.RequireEqual(t, "invalid depots", u.events.listInvalidDepots(), 0)
			})
		})
	}
}

func TestDiscardedSegmentsAreNeverReturnedAsContent(t *testing.T) {
	runPrefetchingUnit(t, func(t *testing.T, u *prefetchingUnit) {
		setFaults(u.network.Stores[:], paceBody(64<<10, 1<<30).RestrictTo("/v1/models/"))
		file := u.GetView().GetTrainingFile()
		file.Partial = &u.partial
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := u.DownloadModel(ctx, file, nil)
		requireClass(t, err, client.ErrUnavailable)
		testutil.RequireEqual(t, "partial content", u.partial.HasContentOf(file.Hash), true)
		testutil.RequireValue(u.downloadCopy(t.Context(), t, file))
	})
}

// The first two depots that the unit asks are the hostile ones.
func TestPrefetchEndsInTimeBesideTwoHostileDepots(t *testing.T) {
	for name, fault := range map[string]mockstore.Fault{
		"silence": mockstore.NeverRespond(), "false overload": mockstore.RefuseWith(protocol.CodeOverloaded),
		"corruption": mockstore.CorruptBody(), "1 KB/s": paceBody(1<<10, 1<<30), "5 KB/s": paceBody(5<<10, 1<<30),
		"12 KB/s": paceBody(12<<10, 1<<30), "late stall at 20 KB/s": paceBody(20<<10, 300<<10),
	} {
		t.Run(name, func(t *testing.T) {
			runPrefetchingUnit(t, func(t *testing.T, u *prefetchingUnit) {
				var hostileCount atomic.Int32
				for _, store := range u.network.Stores {
					var isAsked, isHostile atomic.Bool
					store.SetFault(mockstore.Fault(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
						if !isAsked.Swap(true) {
							isHostile.Store(hostileCount.Add(1) <= testcommittee.MaxFaultyDepots)
						}
						if isHostile.Load() {
							fault(w, r, honest)
						} else {
							honest.ServeHTTP(w, r)
						}
					}).RestrictTo("/v1/models/"))
				}
				time.Sleep(u.GetTimeLeft() - period/5) // The latest check-in.
				size := testutil.RequireValue(u.prefetchCopy(t))
				if maxSize := (prefetchedSegmentCount + 3) * protocol.SegmentSize; size > maxSize {
					t.Errorf("prefetch received %d bytes, expected at most %d", size, maxSize)
				}
			})
		})
	}
}

func TestRefusedPrefetchSendsFewRequestsAndHoldsNoConnection(t *testing.T) {
	runPrefetchingUnit(t, func(t *testing.T, u *prefetchingUnit) {
		var requestCounts [testcommittee.DepotCount]atomic.Int32
		time.Sleep(u.GetTimeLeft() - period) // The round after an abandoned one is longer.
		openTime := time.Now()
		for depotIndex, store := range u.network.Stores {
			store.SetFault(mockstore.Fault(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				requestCounts[depotIndex].Add(1)
				authorization := testutil.RequireValue(httpapi.ParseHeaderValue[protocol.DownloadAuthorization](
					httpapi.HeaderSampledUnit, r.Header.Get(httpapi.HeaderSampledUnit)))
				if !r.Close || authorization.Round != 3 || time.Since(openTime) < period/5-time.Second {
					t.Errorf("request at %v has Close %t and round %d, expected at least %v, true and 3",
						time.Since(openTime), r.Close, authorization.Round, period/5)
				}
				mockstore.RefuseWith(protocol.CodeOverloaded)(w, r, honest)
			}).RestrictTo("/v1/models/"))
		}
		_, err := u.prefetchCopy(t)
		requireClass(t, err, client.ErrUnavailable)
		for depotIndex := range requestCounts {
			if count := requestCounts[depotIndex].Load(); count > 3 {
				t.Errorf("depot %d got %d requests, expected at most 3", depotIndex, count)
			}
		}
		if count := len(u.events.listEvents(client.EventFailure)); count > 16 {
			t.Errorf("unit had %d failures, expected at most 16", count)
		}
	})
}
