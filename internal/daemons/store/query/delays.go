package query

import (
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// addDelayEvent adds an event if a delayed change was due in the block of summary. No entry records its outcome.
func (h *history) addDelayEvent(db *ledgerdb.DB, summary *protocol.Summary) error {
	committedCount, _ := slices.BinarySearch(h.delayHeights, summary.Height+1)
	if committedCount == 0 {
		return nil
	}
	after, err := h.loadTaskState(db, summary.Height)
	if err != nil || after.Delay.Rounds > 0 {
		return err
	}
	h.delayHeights = h.delayHeights[committedCount:]
	before, err := h.loadTaskState(db, summary.Height-1)
	if err != nil || before.Delay.Rounds == 0 || before.Delay.RemainingRounds > 0 { // A proposal has ended the delay.
		return err
	}
	const dropFormat = "drop the delayed %s, which other proposals have superseded or made invalid"
	event := Event{Kind: EventProposal, Round: summary.Round, Height: summary.Height, WallTime: summary.GetWallTime()}
	if before.Delay.HasReplacement() {
		replacement, err := ledgerdb.LoadObject[protocol.DelayedReplacement](db, before.Delay.Replacement)
		if err != nil {
			return err
		}
		event.Description = fmt.Sprintf(dropFormat, "replacement")
		if after.Release.ReplacedRound == after.Round.Number && after.Round.BaseModel == replacement.Model {
			event.Kind = EventReplacement
			event.Description = fmt.Sprintf("replace the model with %.16s after its delay", replacement.Model.Model)
		}
	} else {
		directory, err := after.LoadTaskDirectory(db.GetObject)
		if err != nil {
			return err
		}
		event.Description = fmt.Sprintf(dropFormat, "start")
		if slices.ContainsFunc(directory.Tasks, func(spec protocol.TaskSpec) bool {
			return spec.Name == h.task && spec.Status == protocol.TaskActive
		}) {
			event.Description = "start the task after its delay"
		}
	}
	h.events = append(h.events, event)
	return nil
}

func (h *history) loadTaskState(db *ledgerdb.DB, height uint64) (*protocol.State, error) {
	_, state, err := db.GetHeaderAndState(height)
	if err != nil {
		return nil, err
	}
	return state.LoadTask(h.task, db.GetObject)
}
