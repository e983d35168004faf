package unit

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestFailedDownloadOfAKeptModelInstallsNoDeclinedRelease(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &commandLikeTrainer{}
		u.startDaemon()
		u.runUntil(2)
		released := u.releaseTrainingModel()
		u.runRounds(1)
		u.requireInstalledRound(0, released.Round)
		u.setFaults(mockstore.RefuseWith(protocol.CodeNotFound).RestrictTo("/v1/models/" + u.readStatus().Model.Source.String()))
		testutil.RequireNoError(t, u.fs.RemoveAll("/unit/"+keptModelFileName))
		testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, "/unit/"+modelFileName, nil))
		u.runRounds(2)
		u.setFaults(nil)
		u.runRounds(1)
		u.requireInstalledRound(0, released.Round)
	})
}

func TestRemovalOfADamagedModelKeepsItsSymbolicLink(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	testutil.RequireNoError(t, os.WriteFile(target, []byte("damaged"), 0o600))
	testutil.RequireNoError(t, os.Symlink(target, link))
	config := Config{FS: vfs.Default, TaskConfig: TaskConfig{ModelPath: link}}
	(&task{Daemon: &Daemon{config: config, logger: slog.New(slog.DiscardHandler)}, config: config}).removeDamagedModel()
	_, err := os.Stat(target)
	testutil.RequireEqual(t, "target is missing", os.IsNotExist(err), true)
	testutil.RequireEqual(t, "link", testutil.RequireValue(os.Readlink(link)), target)
}

func TestKeptModelIsRestoredFromItsCopyWithoutALink(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &commandLikeTrainer{}
		u.startDaemon()
		u.runUntil(2)
		released := u.releaseTrainingModel()
		u.runRounds(1)
		u.stop()
		u.setFaults(mockstore.NeverRespond())
		for _, isRunning := range []bool{false, true} {
			testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, "/unit/"+modelFileName, nil))
			if isRunning {
				time.Sleep(modelCheckInterval)
			} else {
				u.startDaemon()
			}
			time.Sleep(time.Second)
			u.requireInstalledRound(0, released.Round)
		}
	})
}

func TestReleaseIsComparedWithAModelWhosePinWasRemoved(t *testing.T) {
	for _, isHelped := range []bool{false, true} {
		t.Run(fmt.Sprint("helped ", isHelped), func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				unitTrainer := &commandLikeTrainer{}
				unitTrainer.isHelped.Store(isHelped)
				u.config.Trainer, u.config.PinnedRound = unitTrainer, new(uint64(0))
				u.startDaemon()
				u.runRounds(2)
				released := u.releaseTrainingModel()
				u.runRounds(2)
				u.requireInstalledRound(0, 0)
				u.stop()
				u.config.PinnedRound = nil
				u.startDaemon()
				u.runRounds(3)
				if isHelped {
					u.requireInstalledRound(released.Round, 0)
				} else {
					u.requireInstalledRound(0, released.Round)
				}
				testutil.RequireEqual(t, "pin", u.readStatus().Model.IsPinned, false)
			})
		})
	}
}

func TestModelWhosePinWasRemovedIsRestoredFromItsCopy(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer, u.config.PinnedRound = &commandLikeTrainer{}, new(uint64(0))
		u.startDaemon()
		u.runRounds(2)
		expected := u.readModel()
		u.stop()
		u.network.FinishRounds(2)
		u.releaseTrainingModel()
		u.setFaults(mockstore.RefuseWith(protocol.CodeNotFound).RestrictTo("/v1/models/"))
		u.config.PinnedRound = nil
		u.startDaemon()
		time.Sleep(3 * mockstore.RoundPeriod)
		testutil.RequireNoError(t, u.fs.Remove("/unit/"+modelFileName))
		time.Sleep(2 * modelCheckInterval)
		u.requireModel(expected)
	})
}

func TestHeldReleaseReplacesAModelThatWasPinnedDuringTheHold(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &commandLikeTrainer{}
		u.startDaemon()
		u.runUntil(2)
		released := u.releaseTrainingModel()
		u.commitAction(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}})
		for _, pinnedRound := range []*uint64{nil, new(uint64(0)), nil} {
			u.stop()
			u.config.PinnedRound = pinnedRound
			u.startDaemon()
			u.runRounds(3)
			u.requireInstalledRound(*cmp.Or(pinnedRound, &released.Round), 0)
		}
	})
}

func TestReleaseAfterAnEndedHoldIsComparedWithAModelWhosePinWasRemoved(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer, u.config.PinnedRound = &commandLikeTrainer{}, new(uint64(0))
		u.startDaemon()
		u.runRounds(2)
		state := u.network.GetHead().Last.State
		released := protocol.RoundModel{Round: state.Round.Number - 1, Model: state.Round.BaseModel, Config: state.Config}
		for _, action := range []protocol.Action{{HoldRelease: &protocol.HoldRelease{IsHeld: true}}, {HoldRelease: &protocol.HoldRelease{}}, {ForceRelease: &released}} {
			u.commitAction(action)
			u.runRounds(1)
		}
		u.stop()
		u.config.PinnedRound = nil
		u.startDaemon()
		u.runRounds(3)
		u.requireInstalledRound(0, released.Round)
	})
}
