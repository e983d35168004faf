package unit

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestPendingUpdateOfATaskOutlastsAPowerLossAndAChangeOfTheTask(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*testUnit)
		isSaved bool
	}{
		"no change":            {func(*testUnit) {}, true},
		"no longer configured": {func(u *testUnit) { u.config.Tasks = nil }, true},
		"removed": {func(u *testUnit) {
			u.network.Modify(func(ledger *testchain.Ledger) {
				ledger.AppendNext(ledger.SelectTask("b").SignTaskStatus(protocol.TaskRemoved))
			})
			u.network.FinishRounds(2)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, taskOptions, func(t *testing.T, u *testUnit) {
				var taskTrainer countingTrainer
				u.config.Tasks = map[protocol.TaskName]TaskConfig{"b": {Trainer: &taskTrainer}}
				u.network.AddTask("b", 1, selectOwnUnit)
				for name := protocol.DefaultTask; name != "b"; {
					u.network.FinishRounds(1)
					name, _ = u.getSnapshot().FindSampledTask(u.config.Key.GetPublicKey())
				}
				receiptPath := fmt.Sprintf("/unit/receipts/%d.json", u.getSnapshot().State.Round.Number)
				for _, store := range u.network.Stores {
					store.SetFault(mockstore.NeverRespond().RestrictTo("/v1/uploads/"))
				}
				u.startDaemon()
				u.waitUntil("the pending update", func() bool { return u.hasFile("/unit/" + pendingFileName) })
				u.cutPower()
				for _, store := range u.network.Stores {
					store.SetFault(nil)
				}
				test.change(u)
				u.startDaemon()
				u.runOpenRound()
				testutil.RequireEqual(t, "receipt", u.hasFile(receiptPath), test.isSaved)
				testutil.RequireEqual(t, "pending update", u.hasFile("/unit/"+pendingFileName), false)
				testutil.RequireEqual(t, "runs of the trainer", taskTrainer.callCount.Load(), 1)
			})
		})
	}
}
