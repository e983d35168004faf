package unit

import (
	"context"
	"errors"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// getRetryBackoff separates syncs during a fault whose end must cost no sampled round.
func (d *Daemon) getRetryBackoff() flow.Backoff {
	period := d.config.Network.Genesis.Config.Parameters.RoundPeriod.ToDuration()
	if view := d.client.GetView(); view != nil {
		period = view.GetRound().GetDuration()
	}
	return flow.Backoff{Min: syncBackoff.Min, Max: min(max(syncBackoff.Min, period/retriesPerPeriod), maxRetryDelay)}
}

// waitAfterSyncFailure separates the sync that failed with err from the next one.
func (d *Daemon) waitAfterSyncFailure(ctx context.Context, err error, failureIndex int) {
	endTime := time.Now().Add(syncBackoff.GetDelay(failureIndex))
	_, isConflict := errors.AsType[*client.ConflictError](err)
	if isConflict || errors.Is(err, client.ErrUnsupportedVersion) { // Neither ends by itself.
		_ = notify.WaitForDuration(ctx, time.Until(endTime))
		return
	}
	// While the disk takes no checkpoint, each sync would download all summaries since the last one again.
	for notify.WaitForDuration(ctx, d.getRetryBackoff().DrawDelay(failureIndex)) == nil && time.Now().Before(endTime) && d.defaultTask.writeState() != nil {
	}
}

// waitForNextMonth returns once the monthly limit has room again. It sends nothing while the month
// certainly lasts, and otherwise syncs to learn the time.
func (d *Daemon) waitForNextMonth(ctx context.Context) {
	usage := d.quota.getUsage()
	d.logger.Warn("monthly byte limit reached; pausing", "limit_bytes", d.config.MonthlyByteLimit, "pause", usage.getNextMonthStart().Sub(usage.BlockTime.ToTime()))
	failureCount, wastedBytes := 0, uint64(0)
	for ; ctx.Err() == nil && d.isAtMonthlyLimit(); d.defaultTask.saveState() {
		latestTime, nextMonthStart := d.ledgerTime.getBounds().latest, d.quota.getUsage().getNextMonthStart()
		if !latestTime.IsZero() && nextMonthStart.Sub(latestTime) > syncBackoff.Min {
			d.client.CloseIdleConnections()
			d.waitWhileBefore(ctx, nextMonthStart)
			failureCount, wastedBytes = 0, 0
			continue
		}
		hasAdvanced, usedBytes := d.probeLedgerTime(ctx)
		if !d.isAtMonthlyLimit() {
			continue
		}
		delay := d.getRetryBackoff().DrawDelay(failureCount)
		if failureCount++; hasAdvanced {
			wastedBytes = 0
		} else if wastedBytes += usedBytes; wastedBytes > maxUnpacedProbeBytes {
			delay = max(delay, min(time.Duration(usedBytes)*time.Second/probeBytesPerSecond, maxProbeDelay))
		}
		if bounds := d.ledgerTime.getBounds(); !hasAdvanced || bounds.latest.IsZero() || nextMonthStart.Sub(bounds.latest) <= syncBackoff.Min {
			d.defaultTask.saveState()
			_ = notify.WaitForDuration(ctx, delay)
		}
	}
}

// waitWhileBefore returns shortly before the ledger may reach endTime. It waits in steps, because timers stop
// while the machine is suspended.
func (d *Daemon) waitWhileBefore(ctx context.Context, endTime time.Time) {
	for {
		pause := endTime.Sub(d.ledgerTime.getBounds().latest)
		if pause <= syncBackoff.Min || notify.WaitForDuration(ctx, min(pause-pause/maxDriftRatio, suspensionCheckInterval)) != nil {
			return
		}
	}
}

// probeLedgerTime syncs once, and reports whether that found a new block.
func (d *Daemon) probeLedgerTime(ctx context.Context) (hasAdvanced bool, usedBytes uint64) {
	ctx, endStep := d.quota.startStep(ctx)
	defer endStep()
	earlierTraffic := d.client.GetTraffic()
	result, err := d.client.Sync(ctx)
	d.logger.Debug("sync at the monthly limit ended", "error", err)
	traffic := d.client.GetTraffic().Subtract(earlierTraffic)
	return err == nil && result.View != result.Previous, traffic.SentBytes + traffic.ReceivedBytes
}

// isAtMonthlyLimit first starts a new month if one has certainly begun.
func (d *Daemon) isAtMonthlyLimit() bool {
	d.quota.observeTime(d.ledgerTime.getBounds().earliest)
	return !d.quota.hasCapacityFor(0)
}
