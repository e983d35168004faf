package engine

import "time"

// Budget is a token bucket for the bytes that this validator sends to one requester. It holds
// budgetBurstSize and refills at budgetBytesPerSecond. The first request for each recent block is exempt,
// so a requester that catches up is not slowed. The zero value is ready.
type Budget struct {
	// servedHeight is the greatest height that was exempt.
	servedHeight uint64
	// refillDuration is the time from updateTime until the token bucket is full again.
	refillDuration, updateTime time.Duration
	// renewalTime is the earliest time at which servedHeight may decrease.
	renewalTime time.Duration
}

func computeBudgetDuration(size int) time.Duration {
	return time.Duration(size) * (time.Second / budgetBytesPerSecond)
}

// GetDelay returns the time from the monotonic time now until the next response may be sent.
func (b *Budget) GetDelay(now time.Duration) time.Duration {
	b.refillDuration, b.updateTime = max(0, b.refillDuration-(now-b.updateTime)), now
	return max(0, b.refillDuration-computeBudgetDuration(budgetBurstSize))
}

// RecordBytes charges size bytes.
func (b *Budget) RecordBytes(size int) { b.refillDuration += computeBudgetDuration(size) }

// RecordBlock charges the size bytes of the block at height, in a ledger that ends at lastHeight.
// An honest requester needs each block copyCount times.
func (b *Budget) RecordBlock(height, lastHeight uint64, size, copyCount int) {
	if height > b.servedHeight && height+RecentBlockCount > lastHeight {
		b.servedHeight = height
		size -= copyCount * (size + checkpointAllowance)
	}
	b.RecordBytes(size)
}

// renewExemption exempts the recent blocks from height again if half of the burst is spent, as by a
// validator that rebuilds its ledger. It does so at most once per exemptionRenewalInterval.
func (b *Budget) renewExemption(height uint64) {
	if height < b.servedHeight && b.updateTime >= b.renewalTime && b.refillDuration > computeBudgetDuration(budgetBurstSize/2) {
		b.servedHeight, b.renewalTime = height-1, b.updateTime+exemptionRenewalInterval
	}
}
