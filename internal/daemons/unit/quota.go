package unit

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

var errMonthlyLimit = errors.New("monthly byte limit would be exceeded")

// Usage is the traffic of one UTC month.
type Usage struct {
	// BlockTime is the latest time that the ledger has certainly reached, which determines the month.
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
	// previousUsage is that of the month before the last change of the month.
	previousUsage Usage
	// savedBytes is the count that a power loss would leave. saveRequests tells that usage has passed it.
	savedBytes   uint64
	saveRequests chan struct{}
	// reservedBytes is the expected traffic of the running transfers. It is saved as used
	// beforehand, so that a power loss does not forget it.
	reservedBytes uint64
	// hedgeBytes is the most that the abandoned responses of one step have cost, up to maxHedgeBytes.
	hedgeBytes uint64
	// cancelStep stops the running step once it has passed stepLimit.
	cancelStep context.CancelCauseFunc
	stepLimit  uint64
}

func (q *quota) initialize(lightClient *client.Client, limit uint64, stored *state) {
	q.client, q.limit, q.saveRequests = lightClient, limit, make(chan struct{}, 1)
	q.usage, q.previousUsage, q.savedBytes = stored.Usage, stored.PreviousUsage, stored.Usage.Bytes
}

// updateUsage adds the client's new traffic. The caller holds mutex.
func (q *quota) updateUsage() {
	traffic := q.client.GetTraffic()
	newBytes := traffic.SentBytes + traffic.ReceivedBytes + q.client.GetAbandonedBytes() - q.countedBytes
	q.usage.Bytes, q.countedBytes, q.reservedBytes = q.usage.Bytes+newBytes, q.countedBytes+newBytes, q.reservedBytes-min(q.reservedBytes, newBytes)
}

// getUsage returns the usage with the reservation.
func (q *quota) getUsage() Usage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateUsage()
	return Usage{BlockTime: q.usage.BlockTime, Bytes: q.usage.Bytes + q.reservedBytes}
}

// copyUsageTo prepares stored for being saved. Unless it is final, it charges a margin in advance, so
// that a power loss forgets no traffic.
func (q *quota) copyUsageTo(stored *state, isFinal bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateUsage()
	usedBytes := q.usage.Bytes + q.reservedBytes
	if !isFinal && usedBytes < q.limit {
		usedBytes = min(q.limit, usedBytes+max(minUsageMargin, q.limit/usageMarginDivisor))
	}
	stored.Usage, stored.PreviousUsage, q.savedBytes = Usage{BlockTime: q.usage.BlockTime, Bytes: usedBytes}, q.previousUsage, usedBytes
}

// observeTime changes the month if now, which may be zero, is in another one. The time returns to the
// previous month when operators correct a jump of the ledger's time.
func (q *quota) observeTime(now time.Time) {
	if now.IsZero() {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateUsage()
	current := Usage{BlockTime: protocol.NewTimestamp(now)}
	switch order := current.getNextMonthStart().Compare(q.usage.getNextMonthStart()); {
	case order > 0 && q.usage.BlockTime > 0:
		q.previousUsage, q.usage.Bytes, q.stepLimit = q.usage, 0, q.limit
	case order < 0 && current.getNextMonthStart().Equal(q.previousUsage.getNextMonthStart()):
		q.previousUsage, q.usage.Bytes = Usage{}, q.usage.Bytes+q.previousUsage.Bytes
	default:
		q.usage.BlockTime = current.BlockTime
		return
	}
	q.usage.BlockTime, q.savedBytes = current.BlockTime, 0
}

// hasCapacityFor reports whether payloadBytes and their overhead fit in the month.
func (q *quota) hasCapacityFor(payloadBytes int) bool {
	return q.limit == 0 || q.getUsage().Bytes+uint64(payloadBytes)+protocolOverheadBytes <= q.limit
}

// getLaterDaysShare returns the part of the limit that an even use leaves for the time from tomorrow to the next month.
func (q *quota) getLaterDaysShare() int {
	usage := q.getUsage()
	end := usage.getNextMonthStart()
	fraction := float64(end.AddDate(0, 0, -1).Sub(usage.BlockTime.ToTime())) / float64(end.Sub(end.AddDate(0, -1, 0)))
	return int(min(max(0, fraction)*float64(q.limit), math.MaxInt32))
}

// reserveBytes counts payloadBytes as used until the step ends, if they fit beside hedgeBytes.
func (q *quota) reserveBytes(payloadBytes int) error {
	q.mutex.Lock()
	hedgeBytes := q.hedgeBytes
	q.mutex.Unlock()
	if !q.hasCapacityFor(payloadBytes + int(hedgeBytes)) {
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
	earlierBytes := q.client.GetAbandonedBytes()
	return ctx, func() {
		cancel(nil)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.reservedBytes, q.hedgeBytes = 0, max(q.hedgeBytes, min(q.client.GetAbandonedBytes()-earlierBytes, maxHedgeBytes))
	}
}

// enforceLimit cancels the running step if it has passed its limit, and requests a save before the
// traffic passes the saved count.
func (q *quota) enforceLimit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.updateUsage(); q.limit > 0 && q.usage.Bytes > q.stepLimit && q.cancelStep != nil {
		q.cancelStep(errMonthlyLimit)
	}
	if q.savedBytes < q.limit && q.usage.Bytes+minUsageMargin/2 > q.savedBytes {
		notify.Wake(q.saveRequests)
	}
}

// watchUsage keeps the saved count current while a step waits through an outage, until ctx ends.
func (d *Daemon) watchUsage(ctx context.Context) {
	for d.config.MonthlyByteLimit > 0 && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-d.quota.saveRequests:
			_ = d.defaultTask.writeLastState(false) // The end of the step logs a failure.
		case <-time.After(usageCheckInterval):
			d.quota.enforceLimit()
		}
	}
}
