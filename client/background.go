package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// backgroundWatchDelay is the time after which RunUntilSampled starts to follow the rounds.
const backgroundWatchDelay = time.Second

// ErrPreempted is the cause with which RunUntilSampled cancels its work.
var ErrPreempted = errors.New("a new round has sampled the unit")

// RunUntilSampled calls work, and cancels its context once a round after afterRound opens that
// samples the unit of Options.UnitKey. Meanwhile it checks in like WaitForCheckIn, so the download of
// a candidate or a release never keeps a unit from its round. It first verifies the summaries that
// WaitForCheckIn has postponed, and does not call work if that fails.
func (c *Client) RunUntilSampled(ctx context.Context, afterRound uint64, work func(context.Context)) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		// Most work ends at once, and then costs no request.
		if c.GetView().GetRound().Number == afterRound {
			_ = notify.WaitForDuration(ctx, min(c.GetTimeLeft(), backgroundWatchDelay))
		}
		for ctx.Err() == nil {
			result, err := c.WaitForCheckIn(ctx, afterRound)
			if err != nil {
				cancel(err)
				return
			}
			afterRound = result.View.GetRound().Number
			if _, isSampled, err := c.FindSampledTask(ctx, result.View); isSampled || err != nil {
				cancel(ErrPreempted)
			}
		}
	})
	// A unit installs no model from a history that it has not checked. The next sync reports a failure.
	if c.finishBacklog(ctx) == nil {
		work(ctx)
	}
}
