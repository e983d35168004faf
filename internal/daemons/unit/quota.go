package unit

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

var errMonthlyLimit = errors.New("monthly byte limit would be exceeded")

// Usage is the traffic of one UTC month.
type Usage struct {
	// BlockTime is the latest verified block time, which determines the month.
	BlockTime protocol.Timestamp `json:"block_time_ms"`
	Bytes     uint64             `json:"bytes"`
}

func (u Usage) getNextMonthStart() time.Time {
	year, month, _ := u.BlockTime.ToTime().Date()
	return time.Date(year, month+1, 1, 0, 0, 0, 0, time.UTC)
}

// quota enforces the monthly byte limit. It is safe for concurrent use.
type quota struct {
	client *client.Client
	limit  uint64

	mutex sync.Mutex
	// usage includes countedBytes of the client's traffic.
	usage        Usage
	countedBytes uint64
	// reservedBytes is the expected traffic of the running transfers. It is saved as used
	// beforehand, so that a power loss does not forget it.
	reservedBytes uint64
	// cancelStep stops the running step once it has passed stepLimit.
	cancelStep context.CancelCauseFunc
	stepLimit  uint64
}

func (q *quota) initialize(lightClient *client.Client, limit uint64, usage Usage) {
	q.client, q.limit, q.usage = lightClient, limit, usage
}

// updateUsage adds the client's new traffic. The caller holds mutex.
func (q *quota) updateUsage() {
	traffic := q.client.GetTraffic()
	newBytes := traffic.SentBytes + traffic.ReceivedBytes - q.countedBytes
	q.usage.Bytes, q.countedBytes, q.reservedBytes = q.usage.Bytes+newBytes, q.countedBytes+newBytes, q.reservedBytes-min(q.reservedBytes, newBytes)
}

// getUsage returns the usage with the reservation.
func (q *quota) getUsage() Usage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateUsage()
	return Usage{BlockTime: q.usage.BlockTime, Bytes: q.usage.Bytes + q.reservedBytes}
}

// observeBlockTime starts a new month if blockTime is in one.
func (q *quota) observeBlockTime(blockTime protocol.Timestamp) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.usage.BlockTime > 0 && !blockTime.ToTime().Before(q.usage.getNextMonthStart()) {
		q.usage.Bytes, q.stepLimit = 0, q.limit
	}
	q.usage.BlockTime = blockTime
}

func (q *quota) getTimeUntilNextMonth() time.Duration {
	usage := q.getUsage()
	return max(syncBackoff.Min, usage.getNextMonthStart().Sub(usage.BlockTime.ToTime()))
}

// hasCapacityFor reports whether payloadBytes and their overhead fit in the month.
func (q *quota) hasCapacityFor(payloadBytes int) bool {
	return q.limit == 0 || q.getUsage().Bytes+uint64(payloadBytes)+protocolOverheadBytes <= q.limit
}

// reserveBytes counts payloadBytes as used until the step ends, if they fit.
func (q *quota) reserveBytes(payloadBytes int) error {
	if !q.hasCapacityFor(payloadBytes) {
		return errMonthlyLimit
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservedBytes += uint64(payloadBytes)
	return nil
}

// startStep returns a context that ends when failovers push the traffic past the limit. At the
// limit, a step may still sync, which is the only way to learn that a new month has begun.
func (q *quota) startStep(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.cancelStep, q.stepLimit = cancel, q.limit; q.usage.Bytes+protocolOverheadBytes > q.limit {
		q.stepLimit = q.usage.Bytes + maxCatchUpBytes
	}
	return ctx, func() {
		cancel(nil)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.reservedBytes = 0
	}
}

// enforceLimit cancels the running step if it has passed its limit.
func (q *quota) enforceLimit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.updateUsage(); q.limit > 0 && q.usage.Bytes > q.stepLimit {
		q.cancelStep(errMonthlyLimit)
	}
}
