package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// runVoidRounds returns the only blob of each round. Depot 0 holds them.
func runVoidRounds(cluster *teststores.Cluster, roundCount int) (blobs []teststores.Blob) {
	for range roundCount {
		added := cluster.NewBlobs(1, testchain.FirstQuorum)
		cluster.StoreBlobs(testcommittee.AllDepots, added)
		cluster.CommitBlobs(added)
		cluster.CloseRound()
		blobs = append(blobs, added...)
	}
	return blobs
}

func TestLongRunOfVoidRoundsKeepsOnlyTheLatest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 2}, ChangeConfig: shortenRepairDelay})
		aggregatedBlobs, _ := runRounds(cluster, 2)
		voidBlobs, node := runVoidRounds(cluster, 5), cluster.Nodes[0]
		waitForBlobsFrom(t, node, voidBlobs, 6)
		waitForScrubbing(t, node)
		waitForBlobsFrom(t, node, aggregatedBlobs, 1)
		testutil.WaitUntil(t, "the store lacks no blob", func() bool { return node.GetMetric("fedledger_repair_under_replicated_blobs", "") == 0 })
		for index, expected := range []protocol.ErrorCode{protocol.CodeExpired, protocol.CodeExpired, protocol.CodeExpired, "", ""} {
			key := voidBlobs[index].Key
			_, err := node.Send(httpclient.Request{Path: httpapi.FormatBlobPath(key.Round, key.Unit)})
			testchain.RequireCode(t, err, expected)
		}
	})
}

func TestRetentionProposalFreesDisksThatVoidRoundsFilled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, node := runVoidRounds(cluster, 3), cluster.Nodes[0]
		cluster.StopDepots(testcommittee.AllDepots)
		node.WrapFS = func(fs vfs.FS) vfs.FS { return fullDisk{fs} }
		node.Start()
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1}}))
		testutil.WaitUntil(t, "the expired blobs are deleted", func() bool { return !slices.ContainsFunc(blobs[:2], node.HasBlob) })
		testutil.RequireEqual(t, "presence of the last blob", node.HasBlob(blobs[2]), true)
	})
}
