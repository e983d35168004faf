package modelsync_test

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// blockingFS blocks one call of Stat until released is closed.
type blockingFS struct {
	vfs.FS
	shouldBlock atomic.Bool
	released    chan struct{}
}

func (b *blockingFS) Stat(path string) (pebblevfs.FileInfo, error) {
	if b.shouldBlock.Swap(false) {
		<-b.released
	}
	return b.FS.Stat(path)
}

func TestLateTaskOfAnEarlierRoundKeepsTheStoredRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, logger := teststores.NewCluster(t, teststores.Options{}), slog.New(slog.DiscardHandler)
		follower, disk := cluster.NewLocalLedger(crashfs.New()), &blockingFS{FS: crashfs.New(), released: make(chan struct{})}
		testutil.RunUntilCleanup(t, follower.Run)
		cluster.PublishTo(follower)
		models := testutil.RequireValue(modelfiles.Open(disk, "models", 0, logger))
		syncer := modelsync.New(modelsync.Config{
			Ledger: follower, Models: models,
			WaitForComputation: func(context.Context, protocol.TaskName, uint64) {}, Logger: logger,
		})
		testutil.RequireNoError(t, syncer.StoreInitialModel(bytes.NewReader(cluster.Model.Model)))

		disk.shouldBlock.Store(true)
		stopSyncer, releaseDisk := testutil.RunUntilCleanup(t, syncer.Run), sync.OnceFunc(func() { close(disk.released) })
		defer releaseDisk()
		testutil.WaitUntil(t, "the task of round 1 is blocked", func() bool { return !disk.shouldBlock.Load() })
		cluster.CloseRound()
		testutil.WaitUntil(t, "the task of round 2 has found the model", func() bool { return syncer.GetStoredRound(protocol.DefaultTask) == 1 })
		releaseDisk()
		stopSyncer()
		testutil.RequireEqual(t, "stored round", syncer.GetStoredRound(protocol.DefaultTask), 1)
	})
}
