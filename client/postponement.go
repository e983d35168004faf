package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// postponement spreads the comparisons of units that reach the stores only over TLS, as behind a proxy. One costs the
// stores ten check-ins, and after a fault all those units need one. An idle unit can leave it to a later period, so
// that the handshakes of the sampled units go first.
type postponement struct {
	// One in spreadCount idle units compares depots in each period, for at most timeout.
	spreadCount int
	timeout     time.Duration
}

// adoptUnlessPostponed is adoptCheckInHead, but returns nil without an error if that can wait until nextTime.
// isAfterOutage tells that the previous check-in failed, and this one took checkInDuration.
func (p *postponement) adoptUnlessPostponed(ctx context.Context, c *Client, head *signedHead, afterRound uint64,
	nextTime protocol.Timestamp, isAfterOutage bool, checkInDuration time.Duration,
) (*SyncResult, error) {
	if head == nil || head.isAnonymous || head.source.depotIndex < 0 || !c.isIdleUntil(&head.head.Last, nextTime) ||
		head.getRound() > afterRound && !c.mayBeStale(head) && !c.needsComparison(c.GetView(), head.head) {
		return c.adoptCheckInHead(ctx, head, afterRound)
	}
	// Stores that answer this late are overloaded, and have made many other units miss a round too. Only the
	// first such answer counts, because the link of the unit may always be that slow.
	if isAfterOutage || p.spreadCount == 1 && checkInDuration > c.getFailoverTimeout() {
		p.spreadCount = max(p.spreadCount, comparisonSpreadCount)
		return nil, nil
	} else if head.getRound() == afterRound || rand.N(p.spreadCount) > 0 {
		return nil, nil
	}
	comparisonContext, cancel := notify.WithActiveTimeout(ctx, p.timeout)
	defer cancel()
	result, err := c.adoptCheckInHead(comparisonContext, head, afterRound)
	if isOutage(err) && ctx.Err() == nil {
		p.spreadCount, p.timeout = retrySpreadCount, min(2*p.timeout, maxCheckInInterval)
		return nil, nil
	}
	return result, err
}

// isIdleUntil reports whether last, however old, shows that no round samples the unit before endTime. It is
// false for a unit that is far behind, whose cancelled sync would waste many bytes.
func (c *Client) isIdleUntil(last *protocol.HeaderProof, endTime protocol.Timestamp) bool {
	known, state, config := c.GetView().GetState(), &last.State, c.config.Load()
	parameters := &config.config.Parameters
	_, idleEndTime := round.ScheduleRound(state.Round.Number, state.Round.Deadline, last.Header.Time, parameters)
	return endTime < idleEndTime && state.HasNextSample() && !c.isSampledBy(state) && state.Config == config.hash &&
		state.TimeOffset == known.TimeOffset && state.SummaryCount <= known.SummaryCount+maxRepeatedSummaries
}
