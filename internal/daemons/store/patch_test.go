package store_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestStorePatchesOnlyFromAnIntactCopyToOneInUse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.WaitForModel(testcommittee.AllDepots)
		old := cluster.Model
		cluster.RunRound(cluster.NewBlobs(4, testchain.FirstQuorum))
		cluster.WaitForModel(testcommittee.AllDepots)
		current := cluster.Model
		requestFrames := func(nodeIndex int, target protocol.Hash, query string) ([]byte, error) {
			node := cluster.Nodes[nodeIndex]
			testutil.WaitUntil(t, "the store is in round 2", func() bool { return node.Daemon.GetStatus().Round.Number == 2 })
			return node.Send(httpclient.Request{Path: httpapi.FormatModelPath(target) + "?segment=0" + query})
		}
		base := testutil.RequireValue(patch.NewBase(&cluster.Chain.GetSnapshot().Config.Schema, old.Hashes.Quantized, old.Quantized))
		chain := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(current.Quantized), len(current.Quantized)))
		expected := bytes.Join(testutil.RequireValue(base.EncodeRecords(current.Quantized, chain)), nil)
		if actual, err := requestFrames(0, current.Hashes.Quantized, fmt.Sprint("&base=", old.Hashes.Quantized)); !bytes.Equal(actual, expected) {
			t.Errorf("response has %d bytes and error %v, expected the patch of %d bytes", len(actual), err, len(expected))
		}
		// A store has encoded this patch before the first request, and so never reads the damaged base.
		testutil.WaitUntil(t, "the store is in round 2", func() bool { return cluster.Nodes[2].Daemon.GetStatus().Round.Number == 2 })
		synctest.Wait()
		testutil.RequireNoError(t, vfs.WriteFileAtomic(cluster.Nodes[2].FS, teststores.GetModelPath(old.Hashes.Quantized), nil))
		if actual, err := requestFrames(2, current.Hashes.Quantized, fmt.Sprint("&base=", old.Hashes.Quantized)); !bytes.Equal(actual, expected) {
			t.Errorf("response has %d bytes and error %v, expected the prepared patch of %d bytes", len(actual), err, len(expected))
		}
		patchPath, modelPath := httpapi.FormatPatchPath(current.Hashes.Quantized, old.Hashes.Quantized, 0), httpapi.FormatModelPath(current.Hashes.Quantized)
		if actual, err := cluster.Nodes[0].Send(httpclient.Request{Path: patchPath}); !bytes.Equal(actual, expected) {
			t.Errorf("%s gives %d bytes and error %v, expected the patch of %d bytes", patchPath, len(actual), err, len(expected))
		}
		for path, expected := range map[string]string{
			patchPath: httpserver.CacheImmutable, modelPath: httpserver.CacheImmutable, modelPath + "?segment=0": httpserver.CacheNever,
			modelPath + "?segment=0&base=" + old.Hashes.Quantized.String(): httpserver.CacheNever,
		} {
			testutil.RequireEqual(t, "Cache-Control of "+path, testutil.RequireValue(cluster.Nodes[0].FetchHeader(path)).Get("Cache-Control"), expected)
		}
		whole, err := cluster.Nodes[0].Send(httpclient.Request{Path: modelPath, Header: http.Header{"Range": {"bytes=0-0,2-2"}}})
		if !bytes.Equal(whole, current.Quantized) {
			t.Errorf("several ranges give %d bytes and error %v, expected the whole copy", len(whole), err)
		}
		corruptHash := protocol.Hash{2} // The patch from the old copy may have been prepared already.
		testutil.RequireNoError(t, vfs.WriteFileAtomic(cluster.Nodes[1].FS, teststores.GetModelPath(corruptHash), old.Quantized))
		for name, pair := range map[string]struct{ base, target protocol.Hash }{
			"unknown base":           {protocol.Hash{1}, current.Hashes.Quantized},
			"corrupt base":           {corruptHash, current.Hashes.Quantized},
			"base that is no copy":   {old.Hashes.Model, current.Hashes.Quantized},
			"target that is no copy": {old.Hashes.Model, current.Hashes.Model},
		} {
			expected := testutil.RequireValue(requestFrames(1, pair.target, ""))
			if actual, err := requestFrames(1, pair.target, fmt.Sprint("&base=", pair.base)); !bytes.Equal(actual, expected) {
				t.Errorf("%s gives %d bytes and error %v, expected the plain frames of %d bytes", name, len(actual), err, len(expected))
			}
		}
		_, err = requestFrames(0, current.Hashes.Quantized, "&base=xyz")
		testchain.RequireCode(t, err, protocol.CodeMalformed)
	})
}

// It is not parallel, because it measures the heap of the process.
func TestStalledDownloadsOfDitheredCopiesHoldNoCopyInMemory(t *testing.T) {
	// The buffer of the connection takes up to half of maxSizePerDownload.
	const parameterCount, downloadCount, maxSizePerDownload = 2_000_000, 24, 4 * memnet.BufferSize
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Schema.Tensors[0].Shape, config.Parameters.HasDitheredCopies = []uint32{parameterCount}, true
			config.Schema.Groups[0].Encoding = protocol.EncodingSliced8
		}})
		cluster.StartDepots(testchain.FirstQuorum)
		cluster.WaitForModel(testchain.FirstQuorum)
		old, node := cluster.Model.Hashes, cluster.Nodes[0]
		cluster.RunRound(cluster.NewBlobs(4, testchain.FirstQuorum))
		cluster.WaitForModel(testchain.FirstQuorum)
		measureHeap := func() int {
			time.Sleep(time.Second)
			synctest.Wait()
			runtime.GC()
			runtime.GC() // The second collection empties the pools.
			var stats runtime.MemStats
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		initialSize := measureHeap()
		target := transport.NewPinnedTarget(node.Store.Address, cluster.StoreKeys[0].GetPublicKey())
		var bodies []io.Reader
		for index := range downloadCount {
			query := []string{"", "?segment=0", "?segment=0&base=" + old.Optimizer.String()}[index%3]
			path := httpapi.FormatModelPath(cluster.Model.Hashes.Dithered[index%2]) + query
			reader := httpclient.New(cluster.Stack, httpclient.Options{})
			defer reader.Close()
			response, err := reader.Send(t.Context(), target, httpclient.Request{Path: path})
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			bodies = append(bodies, response.Body)
			// A cache of whole copies would evict the copy of the stalled download for these.
			testutil.RequireValue(node.FetchHeader(httpapi.FormatPatchPath(cluster.Model.Hashes.Quantized, old.Quantized, 0)))
		}
		if actual := (measureHeap() - initialSize) / downloadCount; actual > maxSizePerDownload {
			t.Errorf("a stalled download holds %d bytes, expected at most %d", actual, maxSizePerDownload)
		}
		for _, body := range bodies {
			size, err := io.Copy(io.Discard, body)
			testutil.RequireEqual(t, "stalled download is still served", err == nil && size > parameterCount, true)
		}
	})
}

func TestEachTaskHasItsOwnPatches(t *testing.T) {
	runWithTasks(t, protocol.Retention{}, func(t *testing.T, base, wide *teststores.Cluster) {
		tasks, oldModels := []*teststores.Cluster{base, wide}, []*aggregate.Files{base.Model, wide.Model}
		teststores.RunTaskRound(4, taskHolderSets, tasks...)
		for index, task := range tasks {
			task.WaitForModel(testcommittee.AllDepots)
			task.Nodes[0].WaitForLedger()
			old, current := oldModels[index], task.Model
			patchBase := testutil.RequireValue(patch.NewBase(&task.Task.GetView().Config.Schema, old.Hashes.Quantized, old.Quantized))
			chain := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(current.Quantized), len(current.Quantized)))
			expected := bytes.Join(testutil.RequireValue(patchBase.EncodeRecords(current.Quantized, chain)), nil)
			path := httpapi.FormatPatchPath(current.Hashes.Quantized, old.Hashes.Quantized, 0)
			if actual, err := task.Nodes[0].Send(httpclient.Request{Path: path}); !bytes.Equal(actual, expected) {
				t.Errorf("task %d gets %d bytes and error %v, expected the patch of %d bytes", index, len(actual), err, len(expected))
			}
		}
	})
}
