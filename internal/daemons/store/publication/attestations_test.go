package publication_test

import (
	"crypto/tls"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOversizedAttestationIsRefusedBeforeItsContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameSize = 64 << 10
		cluster := teststores.NewCluster(t, teststores.Options{})
		installBehavior(cluster, hostileBehavior{[]string{"/attestations"}, func(writer http.ResponseWriter, request *http.Request, _ signer) {
			frame := protocol.AppendFrame(nil, make([]byte, frameSize))
			_, _ = writer.Write(frame[:len(frame)-frameSize])
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}})
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.RunRound(cluster.NewBlobs(60, listWorstHolderSets()...))
		cluster.WaitForModel(^hostileDepots)
		for depotIndex := range hostileDepots.All() {
			count := 0.0
			for _, node := range cluster.ListNodes(^hostileDepots) {
				count += node.GetMetric("fedledger_publication_misbehavior_total", strconv.Itoa(depotIndex))
			}
			if count == 0 {
				t.Errorf("no honest depot reported depot %d", depotIndex)
			}
		}
	})
}

func TestAttestationStreamsKeepTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 8
		cluster := teststores.NewCluster(t, teststores.Options{})
		var mutex sync.Mutex
		// net/http gives the requests of a connection one state.
		connections, streamCount := map[*tls.ConnectionState]bool{}, 0
		for _, node := range cluster.Nodes {
			node.WrapHandler = func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if strings.HasSuffix(request.URL.Path, "/attestations") {
						mutex.Lock()
						connections[request.TLS], streamCount = true, streamCount+1
						mutex.Unlock()
					}
					honest.ServeHTTP(writer, request)
				})
			}
		}
		cluster.StartDepots(testcommittee.AllDepots)
		for range roundCount {
			cluster.RunRound(cluster.NewBlobs(10, listWorstHolderSets()...))
			time.Sleep(10 * time.Second)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if streamCount < roundCount || len(connections) > streamCount/2 {
			t.Errorf("%d streams used %d connections, expected at most half as many", streamCount, len(connections))
		}
	})
}
