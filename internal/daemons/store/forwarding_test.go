package store_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestClientsFindTheSuccessorsOfStoresWithoutSpaceForTheLedger(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"store-1", "store-0"} { // The second is that of the former store.
		t.Run(name, func(t *testing.T) { checkClientsFindSuccessors(t, name) })
	}
}

func checkClientsFindSuccessors(t *testing.T, successorName string) {
	synctest.Test(t, func(t *testing.T) {
		c := teststores.NewCluster(t, teststores.Options{})
		c.StartDepots(testcommittee.AllDepots)
		c.WaitForModel(testcommittee.AllDepots)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		openClient := func(unitKey *protocol.PrivateKey) *client.Client {
			opened := testutil.RequireValue(client.Open(c.Ledger.Network, client.Options{DialContext: c.Stack.Dial, UnitKey: unitKey}))
			t.Cleanup(func() { testutil.RequireNoError(t, opened.Close()) })
			return opened
		}
		unit := openClient(c.UnitKeys[0])
		testutil.RequireValue(unit.Sync(ctx))
		for _, node := range c.Nodes {
			node.FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 30})
		}
		for depotIndex := range testcommittee.DepotCount {
			endpoints := teststores.NewEndpoints(depotIndex, 1)
			endpoints.Stores[0].Name = successorName
			c.AddNode(depotIndex, endpoints.Stores[0])
			c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: uint8(depotIndex), Endpoints: endpoints}}))
		}
		c.StartDepots(testcommittee.AllDepots)
		c.CloseRound()
		c.CloseRound()
		time.Sleep(3 * time.Second)
		testutil.RequireEqual(t, "stored round of a removed store", c.Nodes[0].Daemon.GetStatus().Round.Number, 1)
		result, err := unit.WaitForRound(ctx, 1)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "roster of the unit", &result.View.Roster, c.Chain.GetSnapshot().Roster)
		result, err = openClient(nil).Sync(ctx)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "round of a new client", result.View.GetRound().Number, 3)
	})
}

// The validators end the feed of a retired key before the block that retires it, and the other stores do not serve that block.
func TestClientsFindTheReplacementOfADepotWithoutSpaceForTheLedger(t *testing.T) {
	t.Parallel()
	for name, restartsReplacedStore := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) { checkClientsFindReplacement(t, restartsReplacedStore) })
	}
}

func checkClientsFindReplacement(t *testing.T, restartsReplacedStore bool) {
	synctest.Test(t, func(t *testing.T) {
		c := teststores.NewCluster(t, teststores.Options{})
		c.StartDepots(testcommittee.AllDepots)
		c.WaitForModel(testcommittee.AllDepots)
		for _, node := range c.Nodes {
			node.FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 30})
		}
		depot, newKey := c.Chain.GetSnapshot().Roster[0], testchain.DeriveKey("successor", 0)
		depot.StoreKey, depot.Endpoints = newKey.GetPublicKey(), teststores.NewEndpoints(0, 1)
		retiredKey := c.StoreKeys[0]
		c.StoreKeys[0] = newKey
		successor, replacement := c.AddNode(0, depot.Endpoints.Stores[0]), c.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{Depot: depot}})
		successor.Start()
		time.Sleep(5 * time.Second)
		_, err := successor.Send(httpclient.Request{Method: http.MethodPost, Path: httpapi.PathProposals, Body: bytes.NewReader(protocol.Encode(replacement.Proposal))})
		testchain.RequireCode(t, err, protocol.CodeNotYetAvailable) // It could not deliver the proposal.
		c.CommitEntries(replacement)
		time.Sleep(time.Second)
		c.StopValidators(testcommittee.AllDepots)
		c.CloseRound()
		c.AcceptedStoreKeys.Store(c.Chain.GetSnapshot().StoreKeys)
		c.StartValidators(testcommittee.AllDepots)
		time.Sleep(15 * time.Second)
		if restartsReplacedStore {
			c.Nodes[0].Crash()
			c.Nodes[0].FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 30})
			c.StoreKeys[0] = retiredKey
			c.Nodes[0].Start()
			time.Sleep(15 * time.Second)
		}
		testutil.RequireEqual(t, "stored round of the replaced store", c.Nodes[0].Daemon.GetStatus().Round.Number, 1)

		reader := testutil.RequireValue(client.Open(c.Ledger.Network, client.Options{DialContext: c.Stack.Dial}))
		defer func() { testutil.RequireNoError(t, reader.Close()) }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err := reader.SyncAll(ctx)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "round of the client", result.View.GetRound().Number, 2)
		testutil.RequireEqual(t, "roster of the client", &result.View.Roster, c.Chain.GetSnapshot().Roster)
	})
}

// No validator of the stored roster answers, as after a move of all depots.
func TestRestartedStoreWithoutSpaceForTheLedgerStillForwardsAfterAMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := teststores.NewCluster(t, teststores.Options{})
		former, fullDisk := c.Nodes[0], pebblevfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 30}
		former.Start()
		time.Sleep(time.Second)
		former.FS.TestingSetDiskUsage(fullDisk)
		endpoints := teststores.NewEndpoints(0, 1)
		endpoints.Stores[0].Name = former.Store.Name
		c.AddNode(0, endpoints.Stores[0]).Start()
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		c.CloseRound()
		time.Sleep(3 * time.Second)
		c.StopValidators(testcommittee.AllDepots)
		former.Crash()
		former.FS.TestingSetDiskUsage(fullDisk)
		former.Start()
		time.Sleep(15 * time.Second)
		testutil.RequireEqual(t, "stored round", former.Daemon.GetStatus().Round.Number, 1)
		head := testutil.RequireValue(protocol.Decode[protocol.Head](testutil.RequireValue(former.Send(httpclient.Request{Path: httpapi.PathHead}))))
		testutil.RequireEqual(t, "round of the head", head.Last.State.Round.Number, 2)
	})
}

// exhaustedDisk has no free byte once isExhausted, except while the ballast is released.
type exhaustedDisk struct {
	vfs.FS
	isExhausted *atomic.Bool
}

func (d exhaustedDisk) hasNoFreeByte() bool {
	_, err := d.Stat(path.Join(path.Dir(teststores.BlobDirectory), store.BallastFileName))
	return d.isExhausted.Load() && err == nil
}

func (d exhaustedDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	if d.hasNoFreeByte() {
		return pebblevfs.DiskUsage{TotalBytes: 1 << 40}, nil
	} else if d.isExhausted.Load() {
		return pebblevfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 40}, nil
	}
	return pebblevfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40}, nil
}

func (d exhaustedDisk) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	if d.hasNoFreeByte() {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path, category)
}

func TestRestartedStoreWithoutAFreeByteStillForwardsAfterAMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := teststores.NewCluster(t, teststores.Options{})
		former, isExhausted := c.Nodes[0], &atomic.Bool{}
		former.WrapFS = func(fs vfs.FS) vfs.FS { return exhaustedDisk{fs, isExhausted} }
		former.Start()
		time.Sleep(time.Second)
		isExhausted.Store(true)
		endpoints := teststores.NewEndpoints(0, 1)
		endpoints.Stores[0].Name = former.Store.Name
		c.AddNode(0, endpoints.Stores[0]).Start()
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		c.CloseRound()
		time.Sleep(3 * time.Second)
		testutil.RequireEqual(t, "ballast is allocated", exhaustedDisk{former.FS, isExhausted}.hasNoFreeByte(), true)
		c.StopValidators(testcommittee.AllDepots)
		former.Stop()
		former.Start()
		time.Sleep(15 * time.Second)
		testutil.RequireEqual(t, "stored round", former.Daemon.GetStatus().Round.Number, 1)
		head := testutil.RequireValue(protocol.Decode[protocol.Head](testutil.RequireValue(former.Send(httpclient.Request{Path: httpapi.PathHead}))))
		testutil.RequireEqual(t, "round of the head", head.Last.State.Round.Number, 2)
	})
}

func TestStoreThatWasDownDuringItsMoveForwardsWithoutSpaceForTheLedger(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := teststores.NewCluster(t, teststores.Options{})
		former, fullDisk := c.Nodes[0], pebblevfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 30}
		former.Start()
		time.Sleep(time.Second)
		former.Stop()
		endpoints := teststores.NewEndpoints(0, 1)
		endpoints.Stores[0].Name = former.Store.Name
		c.AddNode(0, endpoints.Stores[0]).Start()
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		c.CloseRound()
		time.Sleep(3 * time.Second)
		c.StopValidators(testcommittee.AllDepots)
		former.FS.TestingSetDiskUsage(fullDisk)
		former.Start()
		time.Sleep(15 * time.Second)
		testutil.RequireEqual(t, "stored round", former.Daemon.GetStatus().Round.Number, 1)
		head := testutil.RequireValue(protocol.Decode[protocol.Head](testutil.RequireValue(former.Send(httpclient.Request{Path: httpapi.PathHead}))))
		knownissue.ExpectFailure(t, "a full store that misses its own replacement or move does not forward", func() error {
			if actual := head.Last.State.Round.Number; actual != 2 {
				return fmt.Errorf("the head has round %d, expected 2", actual)
			}
			return nil
		})
	})
}
