package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// maxPolledHeadAge is several times the interval of the blocks of an idle network.
const maxPolledHeadAge protocol.Milliseconds = 30_000

var errRoundWithheld = errors.New("depot withheld a round that another depot served")

// WaitForRound returns once the view has a round number above afterRound, and verifies like
// Sync. It keeps one long poll open, and asks further depots when the next round is due.
// It waits through outages, so it fails with ErrUnavailable only when ctx ends.
func (c *Client) WaitForRound(ctx context.Context, afterRound uint64) (*SyncResult, error) {
	return c.syncUntilRound(ctx, afterRound, c.syncNextRound)
}

// syncUntilRound repeats advanceView until the view has a round number above afterRound.
func (c *Client) syncUntilRound(ctx context.Context, afterRound uint64, advanceView func(context.Context, uint64) (*SyncResult, error)) (*SyncResult, error) {
	total := &SyncResult{View: c.GetView(), Previous: c.GetView()}
	for failureCount := 0; ; {
		_, isClockSet := c.clock.estimateTime(time.Now())
		total.View = c.GetView()
		if isClockSet && total.View.GetRound().Number > afterRound {
			return total, nil
		}
		result, err := advanceView(ctx, afterRound)
		switch {
		case err == nil:
			total.addResult(result)
		case ctx.Err() != nil:
			return nil, newCancellationError(ctx, fmt.Sprintf("wait for a round after %d", afterRound))
		case !isOutage(err):
			return nil, err
		default:
			c.emitEvent(source{depotIndex: -1}, Event{Kind: EventOutage, Err: err})
			// An earlier retry would only repeat the errors of the last dials.
			backoff := flow.Backoff{Min: c.getRedialBackoff().Min, Max: c.getMaxOutageBackoff()}
			_ = notify.WaitForDuration(ctx, backoff.DrawDelay(failureCount))
			failureCount++
		}
	}
}

func (c *Client) getMaxOutageBackoff() time.Duration {
	return min(maxWaitBackoff, max(maxBackoff, c.getRoundPeriod()/10))
}

func (r *SyncResult) addResult(later *SyncResult) {
	r.SummaryCount, r.ComparedCount, r.Failures = r.SummaryCount+later.SummaryCount, later.ComparedCount, later.Failures
	r.Summaries = append(r.Summaries, later.Summaries...)
	r.Summaries = r.Summaries[max(0, len(r.Summaries)-maxResultSummaries):]
}

// syncNextRound advances the view once. A client that cannot tell a stale head from a fresh one,
// because its clock is unset or no long poll works, compares depots instead.
func (c *Client) syncNextRound(ctx context.Context, afterRound uint64) (*SyncResult, error) {
	if _, isClockSet := c.clock.estimateTime(time.Now()); !isClockSet {
		return c.Sync(ctx)
	}
	head := c.pollSources(ctx, afterRound)
	if head == nil {
		result, err := c.Sync(ctx)
		if err == nil && result.View.GetRound().Number <= afterRound {
			_ = notify.WaitForDuration(ctx, computeBackoff(16, c.getFailoverTimeout()))
		}
		return result, err
	}
	result, err := c.adoptNewRound(ctx, head)
	if err == nil {
		c.checkInClock.copyEstimate(&c.clock)
		c.isCheckInClockProvisional.Store(false)
	}
	return result, err
}

// adoptNewRound advances the view to head, or further if head may be stale.
func (c *Client) adoptNewRound(ctx context.Context, head *signedHead) (*SyncResult, error) {
	if c.mayBeStale(head) {
		return c.synchronize(ctx, head, c.GetCommittee().GetWeakQuorum())
	}
	return c.synchronize(ctx, head, 1)
}

// mayBeStale reports whether head arrived much later than its block, so that its round may not be the latest.
// If it is, the ledger time has stood still, as before a new time offset, and a comparison corrects the clock.
func (c *Client) mayBeStale(head *signedHead) bool {
	last := &head.head.Last
	return c.clock.getTimeUntil(min(last.State.Round.Deadline, last.Header.Time.Add(maxPolledHeadAge))) < 0 ||
		last.State.TimeOffset != c.GetView().GetState().TimeOffset
}
