package publication_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// startAtDeadline starts all stores with their clocks at the deadline of the open round.
func startAtDeadline(cluster *teststores.Cluster) {
	for _, node := range cluster.Nodes {
		node.ClockOffset = cluster.Chain.GetSnapshot().State.Round.Deadline.ToTime().Sub(testchain.StartTime.ToTime())
	}
	cluster.StartDepots(testcommittee.AllDepots)
	cluster.WaitForModel(testcommittee.AllDepots)
}

// commitAndSpeculate commits blobs and waits until the stores of depots have a further speculative model.
func commitAndSpeculate(t *testing.T, cluster *teststores.Cluster, depots protocol.DepotSet, blobs []teststores.Blob) {
	t.Helper()
	const metric = "fedledger_publication_speculative_models_total"
	previousCounts := map[*teststores.Node]float64{}
	for _, node := range cluster.ListNodes(depots) {
		previousCounts[node] = node.GetMetric(metric, "")
	}
	cluster.StoreBlobs(testcommittee.AllDepots, blobs)
	cluster.CommitBlobs(blobs)
	for node, previousCount := range previousCounts {
		testutil.WaitUntil(t, node.Store.Address+" has a speculative model", func() bool { return node.GetMetric(metric, "") > previousCount })
	}
}

// interceptRequests calls intercept before the handlers of all stores.
func interceptRequests(cluster *teststores.Cluster, intercept func(*http.Request)) {
	for _, node := range cluster.Nodes {
		node.WrapHandler = func(handler http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				intercept(request)
				handler.ServeHTTP(writer, request)
			})
		}
	}
}

func isSumOrBlobRequest(request *http.Request) bool {
	return strings.Contains(request.URL.Path, "sums/") || strings.Contains(request.URL.Path, "/blobs/")
}

func TestCutoffAfterASpeculationNeedsNoTransfer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		var isBlocked atomic.Bool
		interceptRequests(cluster, func(request *http.Request) {
			if isBlocked.Load() && isSumOrBlobRequest(request) {
				<-request.Context().Done()
			}
		})
		startAtDeadline(cluster)
		commitAndSpeculate(t, cluster, testcommittee.AllDepots, cluster.NewBlobs(63, allHolderSets...))
		if submissions := cluster.ListSubmissions(0); len(submissions) != 0 {
			t.Fatalf("stores submitted %d entries before the cutoff, expected 0", len(submissions))
		}
		isBlocked.Store(true)
		cluster.CommitBlobs([]teststores.Blob{cluster.NewBlob(63, testchain.FirstQuorum, 60000)}) // It is excluded.
		cluster.CloseRound()
		cluster.WaitForCertificate()
		cluster.WaitForModel(testcommittee.AllDepots)
	})
}

func TestUpdatesAfterASpeculationEnterTheModel(t *testing.T) {
	for _, storeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d stores per depot", storeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := teststores.NewCluster(t, teststores.Options{StoresPerDepot: storeCount})
				startAtDeadline(cluster)
				blobs := cluster.NewBlobs(63, allHolderSets[1:9]...)
				commitAndSpeculate(t, cluster, testcommittee.AllDepots, blobs[:56])
				commitAndSpeculate(t, cluster, testcommittee.AllDepots, blobs[56:60])
				cluster.RunRound(append(blobs[60:], cluster.NewBlob(63, allHolderSets[0], 1)))
				cluster.WaitForModel(testcommittee.AllDepots)
			})
		})
	}
}

func TestSpeculationRetriesAFailedRequestToASibling(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{StoresPerDepot: 2})
		for _, node := range cluster.Nodes {
			var hasFailed atomic.Bool
			node.WrapHandler = func(handler http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if strings.Contains(request.URL.Path, "/running-sums/") && !hasFailed.Swap(true) {
						writer.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					handler.ServeHTTP(writer, request)
				})
			}
		}
		startAtDeadline(cluster)
		commitAndSpeculate(t, cluster, testcommittee.AllDepots, cluster.NewBlobs(30, testchain.FirstQuorum))
		cluster.CloseRound()
		cluster.WaitForCertificate()
	})
}

func TestHostileDepotsCannotChangeOrStopASpeculation(t *testing.T) {
	for name, behavior := range hostileBehaviors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := teststores.NewCluster(t, teststores.Options{})
				installBehavior(cluster, behavior)
				startAtDeadline(cluster)
				commitAndSpeculate(t, cluster, ^hostileDepots, cluster.NewBlobs(60, listWorstHolderSets()...))
				cluster.CloseRound()
				cluster.WaitForCertificate()
			})
		})
	}
}

func TestLaggingStoreFinishesFromTheTotalAfterTheSummary(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		var isBlocked atomic.Bool
		summaryApplied := make(chan struct{})
		interceptRequests(cluster, func(request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/sums/00") {
				_ = notify.WaitForChannel(request.Context(), summaryApplied)
			} else if isBlocked.Load() && (isSumOrBlobRequest(request) || strings.Contains(request.URL.Path, "/models/")) {
				<-request.Context().Done()
			}
		})
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.WaitForModel(testcommittee.AllDepots)
		isBlocked.Store(true)
		blobs := cluster.NewBlobs(12, testchain.FirstQuorum)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		lagging := cluster.Nodes[6]
		testutil.WaitUntil(t, "the lagging store has three attestations", func() bool {
			return lagging.GetMetric("fedledger_mirror_pending_entries", "") == 1
		})
		cluster.CommitEntries(cluster.WaitForCertificate())
		for _, node := range cluster.Nodes {
			testutil.WaitUntil(t, "the store applies the summary", func() bool { return node.Daemon.GetStatus().Round.Phase == protocol.PhaseOpen })
		}
		close(summaryApplied)
		cluster.WaitForModel(protocol.DepotSet(0).Add(lagging.DepotIndex))
	})
}

func TestReplayedCutoffOfAFinishedRoundCausesNoLaterDownload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		var downloadCount atomic.Int32
		interceptRequests(cluster, func(request *http.Request) {
			if strings.Contains(request.URL.Path, "/blobs/") {
				downloadCount.Add(1)
			}
		})
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.WaitForModel(testcommittee.AllDepots)
		restarted := cluster.Nodes[6]
		restarted.Stop()
		cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		time.Sleep(time.Minute) // The other stores withdraw their sums.

		lastHeight := cluster.Chain.GetSnapshot().Header.Height
		cluster.SetFilter(testcommittee.AllDepots, func(item *httpapi.FeedItem) {
			if item.Block != nil && item.Block.Block.Header.Height == lastHeight {
				time.Sleep(20 * time.Millisecond)
			}
		})
		restarted.Start()
		time.Sleep(10 * time.Millisecond)
		testutil.RequireEqual(t, "replayed phase", restarted.Daemon.GetStatus().Round.Phase, protocol.PhaseAggregating)
		restarted.WaitForLedger()
		downloadCount.Store(0)
		time.Sleep(30 * time.Second) // The next probe of repair follows after a minute.
		cluster.WaitForModel(testcommittee.AllDepots)
		testutil.RequireEqual(t, "blob downloads after the replay", downloadCount.Load(), 0)
	})
}
