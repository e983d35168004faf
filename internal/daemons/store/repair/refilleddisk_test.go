package repair_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// refilledDisk has no free byte once isRefilled, because another program takes whatever the store releases.
type refilledDisk struct {
	spaciousDisk
	isRefilled *atomic.Bool
}

func (d refilledDisk) GetDiskUsage(path string) (pebblevfs.DiskUsage, error) {
	if d.isRefilled.Load() {
		return pebblevfs.DiskUsage{TotalBytes: 1 << 41}, nil
	}
	return d.spaciousDisk.GetDiskUsage(path)
}

func TestBallastOutlastsAProgramThatRefillsTheDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		node, isRefilled := cluster.Nodes[0], &atomic.Bool{}
		node.WrapFS = func(fs vfs.FS) vfs.FS { return refilledDisk{spaciousDisk{fs}, isRefilled} }
		cluster.StartDepots(testcommittee.AllDepots)
		testutil.WaitUntil(t, "the ballast is allocated", func() bool { return hasBallast(node.FS) })
		isRefilled.Store(true)
		retention := cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 100}})
		testutil.RequireNoError(t, submitProposal(node, retention))
		cluster.CommitEntries(retention)
		time.Sleep(5 * time.Minute)
		knownissue.ExpectFailure(t, "a program that refills the disk takes the released ballast", func() error {
			if !hasBallast(node.FS) {
				return errors.New("the store has no ballast for a second proposal")
			}
			return nil
		})
	})
}
