package store_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The link has no limit, as on loopback. 128 MiB/s take about half of a core.
func TestOneAddressCausesBoundedWorkOnAFastLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, maxWorkSize = 8, 140 << 20
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Schema.Tensors[0].Shape = []uint32{1 << 18} }})
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.WaitForModel(testcommittee.AllDepots)
		oldUpdate, base := cluster.RunRound(cluster.NewBlobs(4, testchain.FirstQuorum))[0].Key, cluster.Model.Hashes.Quantized
		cluster.RunRound(cluster.NewBlobs(4, testchain.FirstQuorum))
		cluster.WaitForModel(testcommittee.AllDepots)
		node, patchPath := cluster.Nodes[0], httpapi.FormatPatchPath(cluster.Model.Hashes.Quantized, base, 0)
		testutil.WaitUntil(t, "the store is in round 3", func() bool { return node.Daemon.GetStatus().Round.Number == 3 })
		patchSize := len(testutil.RequireValue(node.Send(httpclient.Request{Path: patchPath})))
		// repeatRequest returns early once the requests, of workSize bytes each, exceed maxWorkSize per second.
		repeatRequest := func(request httpclient.Request, workSize int, duration time.Duration) int {
			var totalSize atomic.Int64
			var readers sync.WaitGroup
			for endTime, index := time.Now().Add(duration), 0; index < connectionCount; index++ {
				readers.Go(func() {
					for time.Now().Before(endTime) && totalSize.Load() <= maxWorkSize*int64(duration/time.Second) {
						if _, err := node.Send(request); err != nil {
							t.Errorf("%s %s: %v", request.Method, request.Path, err)
							return
						}
						totalSize.Add(int64(workSize))
					}
				})
			}
			readers.Wait()
			return int(totalSize.Load())
		}
		head := httpclient.Request{Method: http.MethodHead, Path: patchPath}
		repeatRequest(httpclient.Request{Path: patchPath}, patchSize, 8*time.Second) // The pacer finds the rate of the link.
		for _, test := range []struct {
			request  httpclient.Request
			workSize int
		}{
			{head, patchSize},
			{httpclient.Request{Path: patchPath}, patchSize},
			{httpclient.Request{Path: httpapi.FormatReceiptPath(oldUpdate.Round, oldUpdate.Unit)}, 256 << 10},
		} {
			if actual := repeatRequest(test.request, test.workSize, time.Second); actual < maxWorkSize/2 || actual > maxWorkSize {
				t.Errorf("%s %s caused work for %d bytes in one second, expected %d to %d", test.request.Method, test.request.Path, actual, maxWorkSize/2, maxWorkSize)
			}
		}
	})
}

// sendRawRequest opens a connection to node that sends text, and reads nothing until the caller does.
func sendRawRequest(t *testing.T, cluster *teststores.Cluster, node *teststores.Node, text string) net.Conn {
	socket := testutil.RequireValue(cluster.Stack.Dial(t.Context(), "tcp", node.Store.Address))
	t.Cleanup(func() { _ = socket.Close() })
	connection := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
	testutil.RequireValue(io.WriteString(connection, text))
	return connection
}

func TestEveryFailureHasTheDocumentedForm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.WaitForModel(testcommittee.AllDepots)
		blob := cluster.RunRound(cluster.NewBlobs(4, testchain.FirstQuorum))[0].Key
		cluster.WaitForModel(testcommittee.AllDepots)
		expectedStatuses := map[string]int{}
		for _, path := range []string{
			httpapi.FormatModelPath(cluster.Model.Hashes.Model), httpapi.FormatObjectPath(cluster.Chain.GetSnapshot().State.Config), httpapi.FormatBlobPath(blob.Round, blob.Unit), "/",
		} {
			expectedStatuses["GET "+path+" HTTP/1.1\r\nHost: store\r\nIf-Match: \"x\"\r\n\r\n"] = http.StatusPreconditionFailed
			expectedStatuses["GET "+path+" HTTP/1.1\r\nHost: store\r\nRange: bytes=999999999-\r\n\r\n"] = http.StatusRequestedRangeNotSatisfiable
		}
		for _, path := range []string{httpapi.PathProposals, httpapi.PathUnitReports} {
			expectedStatuses["POST "+path+" HTTP/1.1\r\nHost: store\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"] = http.StatusBadRequest
		}
		for text, expected := range expectedStatuses {
			response, err := http.ReadResponse(bufio.NewReader(sendRawRequest(t, cluster, cluster.Nodes[0], text)), nil)
			testutil.RequireNoError(t, err)
			var body protocol.Error
			err = errors.Join(json.NewDecoder(response.Body).Decode(&body), response.Body.Close())
			if err != nil || response.StatusCode != expected || body.Code == "" || response.Header.Get(httpapi.HeaderErrorCode) != string(body.Code) || response.Header.Get("Cache-Control") != httpserver.CacheNever {
				t.Errorf("%q has status %d, header %v and body error %v, expected an uncacheable error of status %d", text, response.StatusCode, response.Header, err, expected)
			}
		}
		header := testutil.RequireValue(cluster.Nodes[0].FetchHeader(httpapi.FormatSummariesPath(0, 0) + "?" + httpapi.QueryNewestFirst))
		testutil.RequireEqual(t, "Cache-Control of reversed summaries", header.Get("Cache-Control"), httpserver.CacheNever)
	})
}

func TestStalledReadersDoNotStopTheRelayOfBlobs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Schema.Tensors[0].Shape = []uint32{1 << 20} }})
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.WaitForModel(testcommittee.AllDepots)
		blob := cluster.RunRound(cluster.NewBlobs(2, testchain.FirstQuorum))[0].Key
		cluster.WaitForModel(testcommittee.AllDepots)
		node, path := cluster.Nodes[6], httpapi.FormatBlobPath(blob.Round, blob.Unit)
		for range 70 {
			sendRawRequest(t, cluster, node, "GET "+path+" HTTP/1.1\r\nHost: store\r\n\r\n")
			time.Sleep(100 * time.Millisecond)
		}
		testutil.RequireEqual(t, "hash of the relayed blob", protocol.HashBytes(testutil.RequireValue(node.Send(httpclient.Request{Path: path}))), blob.Blob)
	})
}

func TestHeadRequestsDoNotRaiseTheEstimateOfTheLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const metric = "fedledger_store_link_capacity_bytes_per_second"
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Schema.Tensors[0].Shape = []uint32{1 << 18} }})
		cluster.StartDepots(1)
		cluster.WaitForModel(1)
		node := cluster.Nodes[0]
		expected := node.GetMetric(metric, "")
		for endTime := time.Now().Add(time.Second); time.Now().Before(endTime); {
			testutil.RequireValue(node.Send(httpclient.Request{Method: http.MethodHead, Path: httpapi.FormatModelPath(cluster.Model.Hashes.Model) + "?segment=0"}))
		}
		testutil.RequireEqual(t, "capacity", node.GetMetric(metric, ""), expected)
	})
}

func TestStalledStagingRequestsBlockNoReplacement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		cluster.StartDepots(1 << 1) // It lacks the initial model.
		node, config := cluster.Nodes[1], cluster.Chain.GetSnapshot().Config
		testutil.WaitUntil(t, "the store has a head", func() bool { return node.Daemon.GetStatus().CheckpointSize > 0 })
		model := tensor.NewModel(&config.Schema)
		model.Tensors[0].Floats[7] = 1
		files := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model.Encode()))
		signed := cluster.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: files.Hashes}}).Proposal
		signed.Attestations = nil
		unsigned := &protocol.SignedProposal{Proposal: protocol.Proposal{Version: 1, Action: protocol.Action{RollBackModel: &protocol.RollBack{Model: cluster.Model.Hashes}}}}
		buildRequest := func(proposal *protocol.SignedProposal, content []byte) httpclient.Request {
			return httpclient.Request{
				Method: http.MethodPut, Path: httpapi.FormatModelPath(proposal.Proposal.Action.GetInstalledModel().Model),
				Body: bytes.NewReader(append(protocol.AppendFrame(nil, protocol.Encode(proposal)), content...)),
			}
		}
		frame := protocol.AppendFrame(nil, protocol.Encode(signed))
		for range 3 { // A hostile depot repeats the request that it has received.
			sendRawRequest(t, cluster, node, fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: store\r\nContent-Length: %d\r\n\r\n%sx", buildRequest(signed, nil).Path, len(frame)+len(files.Model), frame))
		}
		time.Sleep(time.Second)
		if _, err := node.Send(buildRequest(signed, files.Model)); err != nil {
			t.Errorf("staging beside stalled requests: %v", err)
		}
		_, err := node.Send(buildRequest(unsigned, cluster.Model.Model))
		testchain.RequireCode(t, err, protocol.CodeNoQuorum)
	})
}
