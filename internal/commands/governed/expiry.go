package governed

import (
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// UnlimitedExpiryRound is the ExpiryRound of a proposal with an ExpiryTime. It is the largest integer that
// every JSON tool preserves, and exceeds the number of every round up to protocol.MaxTime.
const UnlimitedExpiryRound = 1<<53 - 1

// SetExpiry limits proposal, which has its version, to lifetime. A lifetime of zero ends with the current round.
func (l *Ledger) SetExpiry(proposal *protocol.Proposal, lifetime time.Duration) {
	if proposal.Version < protocol.Version4 || lifetime == 0 {
		proposal.ExpiryRound = l.getLatestRoundNumber() + uint64(lifetime/l.State.Next.Config.Parameters.RoundPeriod.ToDuration())
		return
	}
	// The last block is old in an outage, and ahead of the clock after wrong clocks.
	ledgerTime := max(l.View.Head.Last.Header.Time, l.getCorrectedTime().Add(l.View.GetState().TimeOffset))
	proposal.ExpiryRound, proposal.ExpiryTime = UnlimitedExpiryRound, ledgerTime.Add(protocol.NewMilliseconds(lifetime))
}

// CheckLifetimeStart refuses a lifetime that starts long after the last block. A stall looks like clocks that are
// all ahead, which would extend the lifetime by that interval.
func (l *Ledger) CheckLifetimeStart(proposal *protocol.Proposal, lifetime time.Duration) error {
	const toleratedInterval = 24 * time.Hour
	if proposal.ExpiryTime == 0 {
		return nil
	}
	unstoredDuration := time.Duration(l.getLatestRoundNumber()-l.View.GetNetworkRound().Number) * l.State.Next.Config.Parameters.RoundPeriod.ToDuration()
	interval := proposal.ExpiryTime.ToTime().Sub(l.View.Head.Last.Header.Time.ToTime()) - lifetime - unstoredDuration
	if interval <= max(lifetime, toleratedInterval) {
		return nil
	}
	return fmt.Errorf("the clock is %s ahead of the last block, so the proposal could outlive --expires-after %s by that time; "+
		"correct the clocks, or if the ledger has stalled for that long, pass --expires-after %dh", interval.Round(time.Minute), lifetime, interval/time.Hour+2)
}

// GetExpiryTime returns the wall time at which lifetime ends. If proposal counts rounds, it adds the rest of the
// last one, which the ledger also permits at an unchanged period.
func (l *Ledger) GetExpiryTime(proposal *protocol.Proposal, lifetime time.Duration) protocol.Timestamp {
	expiryTime := l.getCorrectedTime().Add(protocol.NewMilliseconds(lifetime))
	if proposal.ExpiryTime == 0 {
		return expiryTime.Add(l.State.Next.Config.Parameters.RoundPeriod)
	}
	return expiryTime
}
