package audit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
)

func (a *auditor) followHead(ctx context.Context) error {
	a.nextRound, a.progress.isContinuous = max(a.options.FirstRound, 1), true
	return a.followRounds(ctx)
}

// waitForRound advances the view until round has finished, or by one round of the network while the task is overdue.
func (a *auditor) waitForRound(ctx context.Context, round uint64) error {
	if a.source.view.GetRound().Number > round {
		return nil
	}
	result, err := a.source.client.WaitForRound(ctx, max(round, a.source.view.GetNetworkRound().Number))
	if err != nil {
		return fmt.Errorf("wait for the end of round %d: %w", round, err)
	}
	return a.setView(ctx, result.View)
}

// followRounds audits the rounds from a.nextRound as they finish.
func (a *auditor) followRounds(ctx context.Context) error {
	for isDone := false; !isDone; {
		err := a.retryThroughOutage(ctx, func() (err error) {
			isDone, err = a.auditNextRounds(ctx)
			return err
		})
		if err != nil || isDone {
			return err
		}
		if err := a.checkExpiry(); err != nil {
			return err
		}
	}
	return nil
}

// auditNextRounds audits the finished rounds from a.nextRound, or else waits for a later view.
func (a *auditor) auditNextRounds(ctx context.Context) (isDone bool, err error) {
	lastRound, err := a.findLastRound(ctx)
	if err != nil {
		return false, err
	}
	openRound := a.source.view.GetRound().Number
	if a.appender != nil {
		lastRound = a.extendLastRound(lastRound)
		if err := a.appender.linkHeads(ctx); err != nil {
			return false, err
		}
	}
	switch {
	case a.nextRound > lastRound:
		return true, nil
	case a.nextRound >= openRound && a.source.hasTaskEnded():
		return true, a.source.checkTaskHasRound(a.options.FirstRound)
	case openRound <= a.nextRound || a.appender != nil && !a.appender.isLinked:
		return false, a.waitForRound(ctx, max(a.nextRound, openRound))
	}
	selection := Options{FirstRound: a.nextRound, LastRound: min(openRound-1, lastRound)}
	if _, err := a.auditSelection(ctx, &selection); err != nil {
		// The replay may have passed blocks whose checks did not finish.
		a.replayer, a.report.Counts = &replayer{source: a.source}, a.reportedCounts
		return false, err
	}
	a.nextRound = max(a.nextRound, selection.LastRound+1)
	return false, nil
}

// retryUntilAvailable repeats operation while its data is unavailable, and reports the first such failure.
func (a *auditor) retryUntilAvailable(ctx context.Context, operation func() error) error {
	var lastErr error
	var reportOutage sync.Once
	return client.RetryWhileUnavailable(ctx, func() error {
		if lastErr != nil && a.options.OnOutage != nil {
			reportOutage.Do(func() { a.options.OnOutage(lastErr) })
		}
		lastErr = operation()
		return lastErr
	})
}

// retryThroughOutage is retryUntilAvailable until maxOutageDuration has passed without a reported or awaited round, although
// the sources served a head throughout.
func (a *auditor) retryThroughOutage(ctx context.Context, operation func() error) error {
	retryContext, stopRetries := context.WithCancelCause(ctx)
	defer stopRetries(nil)
	var startTime time.Time
	return a.retryUntilAvailable(retryContext, func() error {
		nextRound, view := a.nextRound, a.source.view
		err := operation()
		if err == nil || !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrVerification) {
			return err
		}
		if startTime.IsZero() || a.nextRound != nextRound || a.source.view != view {
			startTime = time.Now()
			return err
		}
		_, syncErr := a.source.client.Sync(ctx)
		if _, isConflict := errors.AsType[*client.ConflictError](syncErr); isConflict {
			return syncErr
		} else if syncErr != nil {
			startTime = time.Now()
		} else if time.Since(startTime) > maxOutageDuration {
			stopRetries(fmt.Errorf("no round was verified for %s", maxOutageDuration))
		}
		return err
	})
}
