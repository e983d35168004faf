package engine

import "time"

// Budget limits the bytes that one requester draws from this validator. Each recent block is free
// once, so a requester that catches up is not slowed. Everything else gets budgetBytesPerSecond,
// after a burst of budgetBurstSize. The zero value is ready.
type Budget struct {
	// servedHeight is the greatest height that was free.
	servedHeight uint64
	// debt is the time that budgetBytesPerSecond needs for the bytes that were unpaid at updateTime.
	debt, updateTime time.Duration
}

func computeBudgetDuration(size int) time.Duration {
	return time.Duration(size) * (time.Second / budgetBytesPerSecond)
}

// GetDelay returns the time from the monotonic time now until the next response may be sent.
func (b *Budget) GetDelay(now time.Duration) time.Duration {
	b.debt, b.updateTime = max(0, b.debt-(now-b.updateTime)), now
	return max(0, b.debt-computeBudgetDuration(budgetBurstSize))
}

// RecordBytes charges size bytes.
func (b *Budget) RecordBytes(size int) { b.debt += computeBudgetDuration(size) }

// RecordBlock charges the size bytes of the block at height, in a ledger that ends at lastHeight.
// An honest requester needs each block copyCount times.
func (b *Budget) RecordBlock(height, lastHeight uint64, size, copyCount int) {
	if height > b.servedHeight && height+RecentBlockCount > lastHeight {
		b.servedHeight = height
		size -= copyCount * (size + checkpointAllowance)
	}
	b.RecordBytes(size)
}
