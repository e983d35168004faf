package store_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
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
			return node.Send(transport.Request{Path: httpapi.FormatModelPath(target) + "?segment=0" + query})
		}
		base := testutil.RequireValue(patch.NewBase(&cluster.Chain.GetSnapshot().Config.Schema, old.Hashes.Quantized, old.Quantized))
		chain := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(current.Quantized), len(current.Quantized)))
		expected := bytes.Join(testutil.RequireValue(base.EncodeRecords(current.Quantized, chain)), nil)
		if actual, err := requestFrames(0, current.Hashes.Quantized, fmt.Sprint("&base=", old.Hashes.Quantized)); !bytes.Equal(actual, expected) {
			t.Errorf("response has %d bytes and error %v, expected the patch of %d bytes", len(actual), err, len(expected))
		}
		patchPath, modelPath := httpapi.FormatPatchPath(current.Hashes.Quantized, old.Hashes.Quantized, 0), httpapi.FormatModelPath(current.Hashes.Quantized)
		if actual, err := cluster.Nodes[0].Send(transport.Request{Path: patchPath}); !bytes.Equal(actual, expected) {
			t.Errorf("%s gives %d bytes and error %v, expected the patch of %d bytes", patchPath, len(actual), err, len(expected))
		}
		for path, expected := range map[string]string{
			patchPath: transport.CacheImmutable, modelPath: transport.CacheImmutable, modelPath + "?segment=0": transport.CacheNever,
			modelPath + "?segment=0&base=" + old.Hashes.Quantized.String(): transport.CacheNever,
		} {
			testutil.RequireEqual(t, "Cache-Control of "+path, testutil.RequireValue(cluster.Nodes[0].FetchHeader(path)).Get("Cache-Control"), expected)
		}
		whole, err := cluster.Nodes[0].Send(transport.Request{Path: modelPath, Header: http.Header{"Range": {"bytes=0-0,2-2"}}})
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
