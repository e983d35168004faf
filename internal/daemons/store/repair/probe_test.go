package repair

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newIdleRepairer returns the repairer of depot 0. Neither it nor its peer pool runs.
func newIdleRepairer(t *testing.T, suspects ...suspect) (*Repairer, *testfeed.Network) {
	network, logger := testfeed.NewNetwork(t, testchain.Options{}), slog.New(slog.DiscardHandler)
	db, err := ledgerdb.Open(crashfs.New(), "ledger", network.Network, logger)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	ledger, err := localledger.New(localledger.Options{Network: network.Network, DB: db, Key: network.StoreKeys[0], Stack: network.Stack, Now: time.Now, Logger: logger})
	testutil.RequireNoError(t, err)
	pool := peers.NewPool(peers.Options{
		Key: network.StoreKeys[0], Name: "store-0", Stack: network.Stack, Logger: logger,
		GetRoster: func() *protocol.Roster { return ledger.GetSnapshot().Roster },
	})
	t.Cleanup(pool.Close)
	blobs := testutil.RequireValue(blobfiles.Open(blobfiles.Options{FS: crashfs.New(), Directory: "blobs"}))
	config := Config{Ledger: ledger, Peers: pool, Blobs: blobs, Now: time.Now, Logger: logger}
	return &Repairer{config: config, progress: progress{Suspects: suspects}}, network
}

func TestUnprobedStoreRemainsSuspectUntilItResponds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := suspect{DepotIndex: 1, StoreName: "store-0", Since: 1, IsLost: true}
		r, network := newIdleRepairer(t, lost)
		store := r.config.Peers.ListStores(1)[0]
		r.probeStore(t.Context(), store, nil)
		testutil.RequireEqual(t, "suspects", r.progress.Suspects, []suspect{lost})

		network.StartServer(store.Address, httpserver.Options{Handler: httpserver.HandlerFunc(peers.ServeProbe), Key: network.StoreKeys[1]})
		r.probeStore(t.Context(), store, nil)
		testutil.RequireEqual(t, "number of suspects", len(r.progress.Suspects), 0)
	})
}

func TestRenamedStoreIsLostBeforeTheNextProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newIdleRepairer(t, suspect{DepotIndex: 1, StoreName: "previous-name", IsLost: true})
		testutil.RequireEqual(t, "lost stores", r.getLayout().lostStores, map[storeID]bool{{1, "store-0"}: true})
	})
}
