package scenario

import (
	"context"
	"fmt"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// uploadTracker knows which units of a shard await the outcome of an upload. The zero value is
// ready for concurrent use.
type uploadTracker struct {
	// rounds maps the index of each such unit to its round.
	rounds sync.Map
	ended  notify.Signal
}

func (u *uploadTracker) startUpload(unitIndex int, round uint64) { u.rounds.Store(unitIndex, round) }

func (u *uploadTracker) endUpload(unitIndex int) {
	u.rounds.Delete(unitIndex)
	u.ended.Broadcast()
}

// waitForRound waits until every upload up to lastRound, which has finished, has ended with a
// receipt or three denials.
func (u *uploadTracker) waitForRound(ctx context.Context, lastRound uint64) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	var waitingUnit any
	err := u.ended.WaitUntil(ctx, func() bool {
		waitingUnit = nil
		for unitIndex, round := range u.rounds.Range {
			if round.(uint64) <= lastRound {
				waitingUnit = unitIndex
				break
			}
		}
		return waitingUnit == nil
	})
	if err != nil {
		return fmt.Errorf("unit %v has no outcome for its upload after round %d: %w", waitingUnit, lastRound, err)
	}
	return nil
}
