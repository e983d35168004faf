package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// slowTransferError cancels a transfer that would exceed its budget, or is below the minimum rate.
type slowTransferError struct {
	projectedDuration time.Duration
	bytesPerSecond    float64
}

func (e *slowTransferError) Error() string {
	return fmt.Sprintf("transfer is too slow: it would take %v", e.projectedDuration.Round(time.Millisecond))
}

func isTooSlow(err error) bool {
	_, isSlow := errors.AsType[*slowTransferError](err)
	return isSlow
}

// timeouts holds the limits of one attempt at one source.
type timeouts struct {
	// stall is the longest time without progress.
	stall time.Duration
	// budget is the longest projected duration of a transfer.
	budget time.Duration
	// expiryCount is the number of attempts of the operation that timed out.
	expiryCount int
	// projections holds the projected durations of the attempts that were too slow.
	projections []time.Duration
	// firstExtension is added to budget until an attempt times out.
	firstExtension time.Duration
	// minRate is the lowest rate, in bytes per second, of a transfer that outlasts stall. With
	// budget alone, a hostile depot could make every transfer take that long.
	minRate float64
	// fastestSlowRate is the highest rate of the attempts that were too slow.
	fastestSlowRate float64
}

func (c *Client) getRoundPeriod() time.Duration {
	return c.config.Load().config.Parameters.RoundPeriod.ToDuration()
}

func (c *Client) getFailoverTimeout() time.Duration {
	return cmp.Or(c.failoverTimeout, min(maxFailoverTimeout, max(minFailoverTimeout, c.getRoundPeriod()/failoverTimeoutsPerPeriod)))
}

// newTimeouts returns the initial limits of an operation. Before a deadline, each of two slow
// depots may use a third of the time left.
func (c *Client) newTimeouts(ctx context.Context) *timeouts {
	t := &timeouts{stall: c.getFailoverTimeout(), budget: defaultTransferBudget}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		t.budget = max(t.stall, min(4*defaultTransferBudget, time.Until(deadline)/protocol.WeakQuorum))
	}
	return t
}

// extendForSlowLink lets the first attempt take expectedDuration with some slack, up to the
// budgets of all three attempts. An upload starts again at each depot, so a unit that needs most
// of the time left has no second attempt, even if the first depot is hostile.
func (t *timeouts) extendForSlowLink(expectedDuration time.Duration) {
	t.firstExtension = min(protocol.MaxFaultyDepots*t.budget, max(0, addSlack(expectedDuration)-t.budget))
}

func addSlack(duration time.Duration) time.Duration { return duration + duration/2 }

// recordFailure relaxes the limits if err is a timeout and the client's own link, or the whole
// network, may be the cause. After two slow depots, the third may be as slow as the faster of
// them: if the third is hostile, one of those was honest. From the third timeout, limits double.
func (t *timeouts) recordFailure(err error) {
	if !isTimeout(err) {
		return
	}
	t.firstExtension = 0
	if t.expiryCount++; t.expiryCount > protocol.MaxFaultyDepots && t.canGrow() {
		t.stall, t.budget = max(t.stall, min(2*t.stall, 4*maxFailoverTimeout)), 2*t.budget
	}
	if slow, isSlow := errors.AsType[*slowTransferError](err); isSlow {
		t.projections, t.fastestSlowRate = append(t.projections, slow.projectedDuration), max(t.fastestSlowRate, slow.bytesPerSecond)
		if len(t.projections) == protocol.MaxFaultyDepots {
			t.budget, t.minRate = max(t.budget, addSlack(slices.Min(t.projections))), min(t.minRate, t.fastestSlowRate/maxSlowdownFactor)
		} else if t.hasComparedDepots() {
			t.minRate = 0
		}
	}
}

// hasComparedDepots reports whether the current attempt follows two that were too slow.
func (t *timeouts) hasComparedDepots() bool { return len(t.projections) >= protocol.MaxFaultyDepots }

func (t *timeouts) canGrow() bool {
	return t.expiryCount <= protocol.MaxFaultyDepots+maxTimeoutDoublings
}

func isTimeout(err error) bool {
	return errors.Is(err, transport.ErrStalled) || errors.Is(err, errNoReceipt) || isTooSlow(err)
}

// progressMonitor cancels a transfer whose average rate is below the minimum or will exceed its
// budget. The transport detects stalls; this detects a source that sends or reads slowly.
type progressMonitor struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// expectedSize is not positive if it is unknown.
	expectedSize, transferredSize atomic.Int64
	startTime                     time.Time
	limits                        timeouts
	timer                         atomic.Pointer[time.Timer]
	// halfTime is the last Write within the first half of a download.
	halfTime time.Time
}

func newProgressMonitor(ctx context.Context, limits *timeouts) *progressMonitor {
	m := &progressMonitor{limits: *limits}
	m.ctx, m.cancel = context.WithCancelCause(ctx)
	return m
}

// startTransfer begins the measurement. It is called at most once.
func (m *progressMonitor) startTransfer(expectedSize int64) {
	m.expectedSize.Store(expectedSize)
	m.startTime = time.Now()
	m.timer.Store(time.AfterFunc(m.limits.stall, m.checkProgress))
}

func (m *progressMonitor) checkProgress() {
	expectedSize, transferredSize := m.expectedSize.Load(), m.transferredSize.Load()
	if m.ctx.Err() != nil || expectedSize > 0 && transferredSize >= expectedSize {
		return
	}
	projectedSeconds := time.Since(m.startTime).Seconds()
	rate := float64(transferredSize) / projectedSeconds
	if transferredSize > 0 && expectedSize > 0 {
		projectedSeconds *= float64(expectedSize) / float64(transferredSize)
	}
	if projectedSeconds > (m.limits.budget+m.limits.firstExtension).Seconds() || rate < m.limits.minRate {
		m.cancel(&slowTransferError{time.Duration(min(projectedSeconds, maxProjectedDuration.Seconds()) * float64(time.Second)), rate})
		return
	}
	m.timer.Store(time.AfterFunc(m.limits.stall, m.checkProgress))
}

// endTransfer releases the monitor and returns err, or the reason for which it cancelled.
func (m *progressMonitor) endTransfer(err error) error {
	if cause := context.Cause(m.ctx); err != nil && isTimeout(cause) {
		err = cause
	}
	m.cancel(nil)
	if timer := m.timer.Load(); timer != nil {
		timer.Stop()
	}
	return err
}

// isSlowForItsSize reports whether a small body, now complete, was slower than minRate for a
// large part of the timeout. No single one times out, but an audit needs many in sequence.
func (m *progressMonitor) isSlowForItsSize(minRate float64) bool {
	size, duration := m.transferredSize.Load(), time.Since(m.startTime)
	return size < minMeasuredSize && duration > m.limits.stall/maxSlowdownFactor && float64(size) < minRate*duration.Seconds()
}

// recordSuccess passes the rate of a complete transfer to meter. A download counts with the rate of
// its second half if that is higher, because the first includes slow start and the queue of the store.
func (m *progressMonitor) recordSuccess(meter *linkMeter) {
	duration := time.Since(m.startTime)
	if !m.halfTime.IsZero() {
		duration = min(duration, 2*time.Since(m.halfTime))
	}
	meter.recordTransfer(m.transferredSize.Load(), duration, &m.limits)
}

// Write counts data as transferred.
func (m *progressMonitor) Write(data []byte) (int, error) {
	if halfSize := m.expectedSize.Load() / 2; m.transferredSize.Add(int64(len(data))) <= halfSize && halfSize > 2*socketBufferSize {
		m.halfTime = time.Now()
	}
	return len(data), nil
}
