package modelsync_test

import (
	"bytes"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var allHolderSets = teststores.ListHolderSets(testcommittee.AllDepots, testcommittee.Quorum)

func startCluster(t *testing.T, options teststores.Options) *teststores.Cluster {
	cluster := teststores.NewCluster(t, options)
	cluster.StartDepots(testcommittee.AllDepots)
	cluster.WaitForModel(testcommittee.AllDepots)
	return cluster
}

func TestModelThatNoPeerServesIsRecomputed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		cluster.StopDepots(testcommittee.AllDepots)
		// Depots 0 to 2 certify two rounds, and then never serve those models.
		for range 2 {
			blobs := cluster.NewBlobs(21, allHolderSets...)
			cluster.StoreBlobs(testcommittee.AllDepots, blobs)
			cluster.CommitBlobs(blobs)
			cluster.CloseRound()
			cluster.CommitEntries(cluster.CertifyModel(cluster.Model.Hashes))
		}
		cluster.CloseRound() // A void round keeps the model.
		cluster.StartDepots(0b1111000)
		cluster.WaitForModel(testcommittee.AllDepots)
	})
}

func TestCorruptCurrentModelIsReplacedWhenServed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		node, path := cluster.Nodes[3], httpapi.FormatModelPath(cluster.Model.Hashes.Model)
		corrupt := bytes.Repeat([]byte{1}, len(cluster.Model.Model))
		testutil.RequireNoError(t, vfs.WriteFileAtomic(node.FS, teststores.GetModelPath(cluster.Model.Hashes.Model), corrupt))
		testutil.WaitUntil(t, "the store serves a range of the model", func() bool {
			actual, err := node.Send(httpclient.Request{Path: path, Header: http.Header{"Range": {"bytes=10-19"}}})
			if err != nil && !protocol.GetErrorCode(err).IsRetryable() || err == nil && !bytes.Equal(actual, cluster.Model.Model[10:20]) {
				t.Fatalf("response is %x with error %v, expected bytes 10 to 19 of the model or a retryable error", actual, err)
			}
			return err == nil
		})
	})
}
