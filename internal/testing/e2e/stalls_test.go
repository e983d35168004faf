//go:build external

package e2e

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	stallProbeInterval = 100 * time.Millisecond
	// minStallDuration is the default view timeout. A shorter stall must cost no round.
	minStallDuration = time.Second
)

// stallMonitor records when the machine ran or synchronized nothing for this process. It uses no
// daemon, so a fault of the product cannot exempt a round.
type stallMonitor struct {
	t     *testing.T
	mutex sync.Mutex
	// probeTimes holds the completion time of each probe.
	probeTimes []time.Time
}

func startStallMonitor(t *testing.T) *stallMonitor {
	m, path := &stallMonitor{t: t, probeTimes: []time.Time{time.Now()}}, filepath.Join(t.TempDir(), "probe")
	testutil.RunUntilCleanup(t, func(ctx context.Context) error {
		for notify.WaitForDuration(ctx, stallProbeInterval) == nil {
			if err := vfs.WriteFileAtomic(vfs.Default, path, []byte{0}); err != nil {
				return err
			}
			m.mutex.Lock()
			m.probeTimes = append(m.probeTimes, time.Now())
			m.mutex.Unlock()
		}
		return nil
	})
	return m
}

// getActiveDuration returns the time since the start of m, without the stalls.
func (m *stallMonitor) getActiveDuration() (duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, probeTime := range m.probeTimes[1:] {
		if interval := probeTime.Sub(m.probeTimes[index]); interval < minStallDuration {
			duration += interval
		}
	}
	return duration
}

// waitForHealth returns the output of `fedledger status` once all daemons are healthy. That must take
// at most maxDuration, without the stalls.
func (n *operatedNetwork) waitForHealth(stalls *stallMonitor, maxDuration time.Duration) string {
	n.t.Helper()
	earlierDuration := stalls.getActiveDuration()
	status := n.runCommand("status --wait 5m")
	if duration := stalls.getActiveDuration() - earlierDuration; duration > maxDuration {
		n.t.Errorf("network was healthy after %s without stalls, expected at most %s", duration, maxDuration)
	}
	return status
}

// hasStalled reports whether the machine stalled in the two periods before summary, which cover its round.
func (m *stallMonitor) hasStalled(summary *protocol.Summary, period time.Duration) bool {
	m.mutex.Lock()
	probeTimes := append(slices.Clone(m.probeTimes), time.Now())
	m.mutex.Unlock()
	endTime := summary.Time.ToTime()
	for index, stallEnd := range probeTimes[1:] {
		stallStart := probeTimes[index]
		if duration := stallEnd.Sub(stallStart); duration >= minStallDuration && stallStart.Before(endTime) && stallEnd.After(endTime.Add(-2*period)) {
			m.t.Logf("round %d (%s %s) is exempt, because the machine stalled for %v", summary.Round, summary.Outcome, summary.Reason, duration)
			return true
		}
	}
	return false
}

// checkAggregation requires a model from all updates of the round of summary. The round may lack
// updates, or be skipped, only during a stall.
func (m *stallMonitor) checkAggregation(summary *protocol.Summary, period time.Duration) {
	m.t.Helper()
	if (summary.Reason == protocol.ReasonTooFewUpdates || summary.Reason == protocol.ReasonSkipped) && m.hasStalled(summary, period) {
		return
	}
	if summary.Outcome != protocol.OutcomeAggregated || summary.IncludedCount != summary.CommittedCount {
		m.t.Errorf("round %d is %s %s with %d of %d updates included", summary.Round, summary.Outcome, summary.Reason, summary.IncludedCount, summary.CommittedCount)
	}
}
