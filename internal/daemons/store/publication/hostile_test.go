package publication_test

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/protocol"
)

const hostileDepots protocol.DepotSet = 0b1100000

// signer signs attestations with the key of a hostile depot.
type signer func(sumexchange.Attestation) []byte

// hostileBehavior replaces the responses on the peer paths that contain one of resources.
type hostileBehavior struct {
	resources []string
	respond   func(writer http.ResponseWriter, request *http.Request, sign signer)
}

var downloadResources = []string{"/sums/", "/models/", "/blobs/"}

func writeRepeatedly(writer http.ResponseWriter, request *http.Request, data []byte, interval time.Duration) {
	for notify.WaitForDuration(request.Context(), interval) == nil {
		_, _ = writer.Write(data)
		_ = http.NewResponseController(writer).Flush()
	}
}

// buildFalseAttestations returns the same false statements for both hostile depots.
func buildFalseAttestations(request *http.Request, sign signer) (frames []byte) {
	manifest, _ := protocol.ParseHash(strings.Split(request.URL.Path, "/")[4])
	for _, holders := range append([]protocol.DepotSet{sumexchange.TotalHolders}, allHolderSets...) {
		frames = append(frames, sign(sumexchange.Attestation{Sum: &sumexchange.SumStatement{Manifest: manifest, Holders: holders, Size: 1}})...)
	}
	return append(frames, sign(sumexchange.Attestation{Model: &protocol.ModelStatement{Round: 1, Manifest: manifest}})...)
}

var hostileBehaviors = map[string]hostileBehavior{
	"silence": {append([]string{"/attestations"}, downloadResources...), func(_ http.ResponseWriter, request *http.Request, _ signer) {
		<-request.Context().Done()
	}},
	"false attestations": {[]string{"/attestations"}, func(writer http.ResponseWriter, request *http.Request, sign signer) {
		_, _ = writer.Write(buildFalseAttestations(request, sign))
	}},
	"endless attestations": {[]string{"/attestations"}, func(writer http.ResponseWriter, request *http.Request, sign signer) {
		writeRepeatedly(writer, request, buildFalseAttestations(request, sign), time.Millisecond)
	}},
	"endless wrong bytes": {append([]string{"/attestations"}, downloadResources...), func(writer http.ResponseWriter, request *http.Request, _ signer) {
		writeRepeatedly(writer, request, make([]byte, 4096), time.Millisecond)
	}},
	"true attestations and wrong bytes": {downloadResources, func(writer http.ResponseWriter, _ *http.Request, _ signer) {
		_, _ = writer.Write(make([]byte, 1<<16))
	}},
	"true attestations and slow bytes": {downloadResources, func(writer http.ResponseWriter, request *http.Request, _ signer) {
		writeRepeatedly(writer, request, []byte{0}, 500*time.Millisecond)
	}},
}

func installBehavior(cluster *teststores.Cluster, behavior hostileBehavior) {
	networkID := cluster.Chain.GetSnapshot().NetworkID
	for _, node := range cluster.ListNodes(hostileDepots) {
		sign := func(attestation sumexchange.Attestation) []byte {
			attestation.Signature = cluster.StoreKeys[node.DepotIndex].Sign(attestation.BuildMessage(networkID))
			return protocol.AppendFrame(nil, protocol.Encode(&attestation))
		}
		node.WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				for _, resource := range behavior.resources {
					if strings.HasPrefix(request.URL.Path, httpapi.PathPeerPrefix) && strings.Contains(request.URL.Path, resource) {
						behavior.respond(writer, request, sign)
						return
					}
				}
				honest.ServeHTTP(writer, request)
			})
		}
	}
}

// listWorstHolderSets returns the sets with both hostile depots, which leave three honest signers.
func listWorstHolderSets() []protocol.DepotSet {
	return slices.DeleteFunc(slices.Clone(allHolderSets), func(holders protocol.DepotSet) bool { return holders&hostileDepots != hostileDepots })
}

func TestHostileDepotsCannotChangeOrStopTheModel(t *testing.T) {
	for name, behavior := range hostileBehaviors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := teststores.NewCluster(t, teststores.Options{})
				installBehavior(cluster, behavior)
				cluster.StartDepots(testcommittee.AllDepots)
				for range 2 {
					cluster.RunRound(cluster.NewBlobs(60, listWorstHolderSets()...))
					cluster.WaitForModel(^hostileDepots)
				}
				for _, node := range cluster.ListNodes(^hostileDepots) {
					for depotIndex := range (testcommittee.AllDepots &^ hostileDepots).All() {
						if count := node.GetMetric("fedledger_publication_misbehavior_total", strconv.Itoa(depotIndex)); count != 0 {
							t.Errorf("depot %d reported honest depot %d %v times", node.DepotIndex, depotIndex, count)
						}
					}
				}
			})
		})
	}
}
