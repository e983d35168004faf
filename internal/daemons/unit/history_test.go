package unit

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// detectsRewriteWithoutCheckpoints lets the unit save round 1 and fail in two further rounds. It then damages
// both checkpoints, and lets all depots rewrite the history after round forkRound has opened.
func (u *testUnit) detectsRewriteWithoutCheckpoints(forkRound uint64, areFilesMissing bool) bool {
	u.trainer.change = func(round uint64, _ *trainer.Result) error {
		return map[bool]error{true: trainer.ErrNoData}[round > 1]
	}
	heights := map[uint64]uint64{1: u.network.GetHead().Last.Header.Height}
	u.startDaemon()
	u.runUntil(1)
	heights[2] = u.network.GetHead().Last.Header.Height
	u.runUntil(2)
	u.stop()
	for _, path := range []string{"/unit/checkpoint.cbor", "/unit/checkpoint.backup.cbor"} {
		testutil.RequireNoError(u, vfs.WriteFileAtomic(u.fs, path, nil))
		if areFilesMissing {
			testutil.RequireNoError(u, u.fs.Remove(path))
		}
	}
	fork := u.network.Fork(heights[forkRound])
	fork.AppendEntries()
	fork.FinishRounds(5)
	for _, store := range u.network.Stores {
		store.SetHistory(fork)
	}
	u.startDaemon()
	time.Sleep(time.Second)
	hasDetected := strings.Contains(u.getLog(), "conflict; evidence saved")
	if !hasDetected {
		u.waitForLog(fmt.Sprintf(`"round ended" round=%d`, fork.GetHead().Last.State.Round.Number))
	}
	return hasDetected
}

func TestLastReceiptRevealsARewriteAfterBothCheckpointsAreLost(t *testing.T) {
	for name, areFilesMissing := range map[string]bool{"empty": false, "missing": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				testutil.RequireEqual(t, "detection of the rewrite", u.detectsRewriteWithoutCheckpoints(1, areFilesMissing), true)
			})
		})
	}
}

func TestRewriteAfterTheLastReceiptIsDetectedWithoutCheckpoints(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		hasDetected := u.detectsRewriteWithoutCheckpoints(2, false)
		knownissue.ExpectFailure(t, "a unit that lost both checkpoints misses a rewrite after its last receipt", func() error {
			if !hasDetected {
				return errors.New("the unit follows a history that conflicts with a head that it had verified")
			}
			return nil
		})
	})
}
