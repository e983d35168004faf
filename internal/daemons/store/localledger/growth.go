package localledger

import (
	"sync"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// growthWindow holds the stored size of the blocks of a span of block time.
type growthWindow struct {
	size     float64
	duration time.Duration
}

// growthMeter measures by block time, so that a local ledger that replays blocks measures the same rate.
type growthMeter struct {
	mutex             sync.Mutex
	previous, current growthWindow
}

// addBlock takes a block of encodedSize bytes that follows its parent after interval.
func (g *growthMeter) addBlock(encodedSize int64, interval protocol.Milliseconds, roundPeriod time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.current.size += storedBytesPerEncodedByte*float64(encodedSize) + storedBytesPerBlock
	g.current.duration += min(interval, protocol.NewMilliseconds(maxBlockAge)).ToDuration() // An outage does not slow the growth.
	if g.current.duration >= max(minGrowthWindow, roundPeriod) {
		g.previous, g.current = g.current, growthWindow{}
	}
}

// EstimateBytesPerRound returns the recent growth of one ledger database in a round period. It is at
// least that of an idle network.
func (l *Ledger) EstimateBytesPerRound() float64 {
	period := l.GetSnapshot().Config.Parameters.RoundPeriod.ToDuration()
	l.growth.mutex.Lock()
	defer l.growth.mutex.Unlock()
	size, duration := l.growth.previous.size+l.growth.current.size, l.growth.previous.duration+l.growth.current.duration
	// The updates of a round arrive in a part of it, so a shorter measurement counts as a whole period.
	return max(size/max(duration, period).Seconds(), minBytesPerSecond) * period.Seconds()
}
