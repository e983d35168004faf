//go:build !race

// The race detector makes each of these tests take minutes.

package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Each round stays incomplete at the full store.
func TestHandoverBesideAFullStoreIsCompleteWithThousandsOfIncompleteRounds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b1, 2, time.Hour)
		full, sibling := c.Nodes[0], c.Nodes[1]
		c.isFull[full].Store(true)
		for range 4100 {
			snapshot, unitIndex := c.Chain.GetSnapshot(), 0
			for snapshot.Roster.RankStores(0, snapshot.State.Round.Number, c.UnitKeys[unitIndex].GetPublicKey())[0] != full.Store {
				unitIndex++
			}
			blob := c.NewBlob(unitIndex, testchain.FirstQuorum, 1)
			sibling.PutBlob(blob)
			c.AppendNext(blob.Entry)
			c.AppendCutoff()
		}
		for _, storeIndexes := range [][]int{{0, 1, 2}, {0, 1}} {
			c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: teststores.NewEndpoints(0, storeIndexes...)}}))
		}
		c.CloseRound()
		c.startStores()
		isComplete := testutil.PollUntil(50*time.Millisecond, func() bool {
			handover := full.Daemon.GetStatus().Handover
			return handover != nil && handover.IsComplete
		})
		testutil.RequireEqual(t, "completion of the handover", isComplete, true)
		testutil.RequireEqual(t, "missing blobs", full.Daemon.GetStatus().MissingBlobCount, 4100)
	})
}

func TestFullStoreWithdrawsAllCuredLossesOfARoundInOneCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, testcommittee.AllDepots, 2, time.Hour)
		full := c.Nodes[0]
		c.isFull[full].Store(true)
		var blobs []teststores.Blob
		for unitIndex := range c.UnitKeys {
			if blob := c.NewBlob(unitIndex, testchain.FirstQuorum, 1); c.RankNodes(0, blob)[0] == full {
				blobs = append(blobs, blob)
			}
		}
		c.CommitBlobs(blobs)
		c.CloseRound()
		c.startStores()
		countLosses := func() int { return int(full.Daemon.GetStatus().LostBlobCount) }
		for end := time.Now().Add(5 * time.Minute); countLosses() < len(blobs) && time.Now().Before(end); {
			time.Sleep(time.Second) // It searches for one blob per attempt.
		}
		testutil.RequireEqual(t, "lost blobs", countLosses(), len(blobs))
		c.StoreBlobs(0b10, blobs)
		for end := time.Now().Add(5 * time.Minute); countLosses() == len(blobs) && time.Now().Before(end); {
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "lost blobs after the first check", countLosses(), 0)
	})
}
