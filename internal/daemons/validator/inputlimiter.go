package validator

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// inputLimiter is a token bucket for the work that one source causes, in bytes. Costs are added
// when they are known, and delay the next input. It is safe for concurrent use.
type inputLimiter struct {
	bucket *rate.Limiter
}

func newInputLimiter(bytesPerSecond rate.Limit) *inputLimiter {
	return &inputLimiter{bucket: rate.NewLimiter(bytesPerSecond, inputBurstSize)}
}

func (l *inputLimiter) addCost(cost int) { l.bucket.ReserveN(time.Now(), min(cost, inputBurstSize)) }

// addVerificationCost charges the checks of entries whose cost does not follow their size.
func (l *inputLimiter) addVerificationCost(entries []protocol.Entry, hasForgery bool) {
	cost := 0
	if hasForgery {
		cost = invalidSignatureCost
	}
	for index := range entries {
		if entries[index].Proposal != nil {
			cost += proposalCost
		}
	}
	l.addCost(cost)
}

// waitForCredit returns when the earlier costs are paid, or with the error of ctx.
func (l *inputLimiter) waitForCredit(ctx context.Context) error {
	if delay := l.bucket.ReserveN(time.Now(), 0).Delay(); delay > 0 {
		return notify.WaitForDuration(ctx, delay)
	}
	return ctx.Err()
}
