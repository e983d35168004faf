package unit

import (
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestBaseOfADelayedReplacementIsDownloadedOnceAndKeptUntilItIsCancelled(t *testing.T) {
	base := newTestBase(1, 2)
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.setFaults(base.serveWith(nil))
		u.startDaemon()
		u.network.AnnounceModel(base.options.Model, base.options.Schema, 12)
		u.runRounds(6)
		testutil.RequireEqual(t, "presence of the base after half of the delay", u.hasBase(base), true)
		u.stop()
		u.startDaemon()
		u.network.FinishRounds(1)
		u.runRounds(1)
		testutil.RequireEqual(t, "requested offsets", base.takeStarts(), []int{0, protocol.FrozenPieceSize})
		delay := u.network.GetHead().Last.State.Delay
		u.commitAction(protocol.Action{CancelReplacement: &protocol.CancelReplacement{Replacement: delay.Replacement}})
		u.runRounds(2)
		testutil.RequireEqual(t, "presence of the base after the cancellation", u.hasBase(base), false)
	})
}

func TestUnitsStartTheirDownloadsOverTheFirstHalfOfADelay(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.FS = u.fs
		daemon := testutil.RequireValue(New(u.config))
		defer daemon.client.Close()
		view := *testutil.RequireValue(daemon.client.Sync(t.Context())).View
		readyCounts := make([]int, 9)
		for index := range 400 {
			for elapsedCount := range uint32(len(readyCounts)) {
				view.Head.Last.State.Delay = protocol.Delay{
					Rounds: 8, RemainingRounds: 8 - elapsedCount, Replacement: protocol.HashValue(index),
				}
				if daemon.defaultTask.waitForDelaySlot(&view) {
					readyCounts[elapsedCount]++
				}
			}
		}
		for elapsedCount, count := range readyCounts {
			if expected := min(400, 100*(elapsedCount+1)); count < expected-30 || count > expected+30 || expected == 400 && count < 400 {
				t.Errorf("%d of 400 downloads have started after %d of 8 rounds, expected %d", count, elapsedCount, expected)
			}
		}
	})
}

func TestFirstSampleOfADelayedReplacementHasPrefetchedItsCopy(t *testing.T) {
	runAnnouncedUnit(t, func(t *testing.T, u *testUnit, log *downloadLog) {
		model := mockstore.NewModel(500)
		u.network.AnnounceModel(model, nil, 1)
		u.network.FinishRounds(1)
		state := u.network.GetHead().Last.State
		u.config.Key = u.network.UnitKeys[slices.IndexFunc(u.network.UnitKeys, func(key *protocol.PrivateKey) bool {
			return state.IsSampledNext(key.GetPublicKey()) && !state.Round.IsSampled(key.GetPublicKey())
		})]
		u.runPrefetchWindow()
		time.Sleep(mockstore.RoundPeriod / 4)
		u.network.FinishRounds(1)
		u.requireUpdateInOpenRound()
		testutil.RequireEqual(t, "round of the replacement", u.network.GetHead().Last.State.Release.ReplacedRound,
			state.Round.Number+1)
		testutil.RequireEqual(t, "prefetches", log.prefetchCount.Load(), 1)
		testutil.RequireEqual(t, "downloads at the opening", log.openingCount.Load(), 0)
	})
}

func TestDelayedReplacementChangesFrozenValuesThatTheCopyDoesNotResolve(t *testing.T) {
	options, _ := newFrozenOptions(protocol.Version5, false)
	replacement := options.Model.Clone()
	replacement.FindTensor("z.mask").Floats[1] += 1e-4
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		exactCount := u.countExactTrainings(replacement.FindTensor("z.mask").Floats)
		u.network.ReplaceModelWithSchema(options.Model, options.Schema, "")
		u.startDaemon()
		u.requireUpdateInOpenRound()
		u.network.AnnounceModel(replacement, options.Schema, 2)
		for _, expectedCount := range []int32{0, 0, 1, 2} {
			u.network.FinishRounds(1)
			u.requireUpdateInOpenRound()
			testutil.RequireEqual(t, "trainer calls with the new mask", exactCount.Load(), expectedCount)
		}
	})
}

func TestUnsampledUnitDownloadsTheBaseThatAnotherTaskAnnounces(t *testing.T) {
	t.Run("new task", func(t *testing.T) { checkAnnouncedBase(t, true, false) })
	t.Run("replacement", func(t *testing.T) { checkAnnouncedBase(t, false, false) })
	t.Run("resumed task", func(t *testing.T) { checkAnnouncedBase(t, true, true) })
	t.Run("replacement with a shortened delay", func(t *testing.T) { checkAnnouncedBase(t, false, true) })
}

// With isShortened, the first proposal has the longest delay, and a second one changes no release tag.
func checkAnnouncedBase(t *testing.T, isNewTask, isShortened bool) {
	base := newTestBase(1, 1)
	runInVirtualTime(t, taskOptions, func(t *testing.T, u *testUnit) {
		u.config.Tasks = map[protocol.TaskName]TaskConfig{"second": {Trainer: &countingTrainer{}}}
		u.setFaults(base.serveWith(nil))
		runRounds := func(count int) {
			for range count {
				u.network.FinishRounds(1)
				time.Sleep(mockstore.RoundPeriod)
			}
		}
		if u.startDaemon(); !isNewTask {
			u.network.AddTask("second", 1, func(action *protocol.AddTask) { action.Config.Parameters.SampleSize = 1 })
			runRounds(1)
			u.network.Modify(func(ledger *testchain.Ledger) {
				ledger.AppendNext(ledger.SelectTask("second").SignTaskStatus(protocol.TaskPaused))
			})
			runRounds(4)
		}
		announceModel := func(ledger *testchain.Ledger, delayRounds uint32) {
			config := *ledger.GetView().Config
			config.Schema, config.Parameters.SampleSize = *base.options.Schema, 1
			model := protocol.ModelHashes{}
			model.FrozenBase = config.Schema.FrozenBase.Hash
			action := protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: model}}
			if isNewTask {
				action = protocol.Action{AddTask: &protocol.AddTask{Config: config, Model: model}}
			}
			ledger.AppendNext(ledger.SelectTask("second").SignDelayedProposal(action, delayRounds))
		}
		if isShortened {
			u.network.Modify(func(ledger *testchain.Ledger) { announceModel(ledger, protocol.MaxDelayRounds) })
			runRounds(3)
			testutil.RequireEqual(t, "presence of the base in the longest delay", u.hasBase(base), false)
		}
		u.network.Modify(func(ledger *testchain.Ledger) {
			if isShortened && isNewTask {
				ledger.AppendNext(ledger.SelectTask("second").SignTaskStatus(protocol.TaskActive))
			} else {
				announceModel(ledger, 8)
			}
		})
		runRounds(5)
		testutil.RequireEqual(t, "presence of the base", u.hasBase(base), true)
	})
}
