package publication_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/protocol"
)

// firstThreeDepots is a weak quorum. If only they run, none can download a sum before all three have it.
const firstThreeDepots protocol.DepotSet = 0b111

type countingWriter struct {
	http.ResponseWriter
	size *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.size.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

// countSentSums returns, for each store, the bytes of its responses with sums.
func countSentSums(cluster *teststores.Cluster) []atomic.Int64 {
	sizes := make([]atomic.Int64, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		node.WrapHandler = func(handler http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if path := request.URL.Path; strings.Contains(path, "sums/") || strings.Contains(path, "totals/") {
					writer = countingWriter{writer, &sizes[index]}
				}
				handler.ServeHTTP(writer, request)
			})
		}
	}
	return sizes
}

func TestSumsThatAStoreSendsDoNotGrowWithItsSiblings(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The sum of 64 blobs has 9 bits per element. A store sends ranges of its running sum, of the subtotal and
		// of the total, and one range of the depot's sum. Whole subtotals for 7 siblings would be 7.9 bytes.
		const parameterCount, maxBytesPerParameter = 64 << 10, 4
		cluster := teststores.NewCluster(t, teststores.Options{StoresPerDepot: 8, ChangeConfig: func(config *protocol.Config) {
			config.Schema.Tensors[0].Shape = []uint32{parameterCount}
		}})
		sizes := countSentSums(cluster)
		cluster.StartDepots(firstThreeDepots)
		cluster.WaitForModel(firstThreeDepots)
		blobs := cluster.NewBlobs(64, testchain.FirstQuorum)
		cluster.StoreBlobs(firstThreeDepots, blobs)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		cluster.WaitForCertificate()
		cluster.WaitForModel(firstThreeDepots)
		for index, node := range cluster.ListNodes(firstThreeDepots) {
			if size := sizes[index].Load(); size < parameterCount || size > maxBytesPerParameter*parameterCount {
				t.Errorf("%s sent %d bytes of sums, expected 1 to %d per parameter", node.Store.Address, size, maxBytesPerParameter)
			}
		}
	})
}

func TestFewUpdatesAfterASpeculationNeedNoExchangeOfSums(t *testing.T) {
	for _, storeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d stores per depot", storeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := teststores.NewCluster(t, newSlicedOptions(storeCount, 4096))
				sizes := countSentSums(cluster)
				startAtDeadline(cluster)
				blobs := cluster.NewBlobs(128, allHolderSets[:2]...)
				commitAndSpeculate(t, cluster, testcommittee.AllDepots, blobs[:120])
				for index := range sizes {
					sizes[index].Store(0)
				}
				commitAndSpeculate(t, cluster, testcommittee.AllDepots, blobs[120:124])
				cluster.RunRound(blobs[124:])
				cluster.WaitForModel(testcommittee.AllDepots)
				for index, node := range cluster.Nodes {
					if size := sizes[index].Load(); size > 0 {
						t.Errorf("%s sent %d further bytes of sums, expected 0", node.Store.Address, size)
					}
				}
			})
		})
	}
}

// Each store of a depot fails in turn, so the test covers the one that is responsible for the holder set.
func TestSiblingsReplaceAStoreThatFailsAtTheCutoff(t *testing.T) {
	const storeCount = 4
	for name, fault := range map[string]struct {
		handler     http.HandlerFunc
		maxDuration time.Duration
	}{
		"refusing": {func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNotFound) }, time.Second},
		"silent":   {func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, 5 * time.Second},
	} {
		for storeIndex := range storeCount {
			t.Run(fmt.Sprintf("%s store %d", name, storeIndex), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					cluster := teststores.NewCluster(t, teststores.Options{StoresPerDepot: storeCount})
					var isFaulty atomic.Bool
					cluster.Nodes[storeCount+storeIndex].WrapHandler = func(handler http.Handler) http.Handler {
						return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
							if isFaulty.Load() {
								fault.handler(writer, request)
							} else {
								handler.ServeHTTP(writer, request)
							}
						})
					}
					cluster.StartDepots(firstThreeDepots)
					cluster.WaitForModel(firstThreeDepots)
					blobs := cluster.NewBlobs(40, testchain.FirstQuorum)
					cluster.StoreBlobs(firstThreeDepots, blobs)
					cluster.CommitBlobs(blobs)
					isFaulty.Store(true)
					startTime := time.Now()
					cluster.CloseRound()
					cluster.WaitForCertificate()
					if duration := time.Since(startTime); duration > fault.maxDuration {
						t.Errorf("certificate took %v, expected at most %v", duration, fault.maxDuration)
					}
					cluster.WaitForModel(firstThreeDepots)
				})
			})
		}
	}
}
