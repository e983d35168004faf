package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// fluidLink is a link whose senders keep at most 200 ms of data in its queue, and whose delay is
// measured two intervals late.
type fluidLink struct {
	controller controller
	queueSize  float64
	delays     [3]time.Duration
}

func (l *fluidLink) runFor(duration time.Duration, capacity float64, getExtraDelay func() time.Duration) (utilization float64, meanDelay time.Duration) {
	intervalCount, intervalSize := int(duration/controlInterval), capacity*controlInterval.Seconds()
	for range intervalCount {
		allowedSize := l.controller.getRate() * controlInterval.Seconds()
		size := max(0, min(allowedSize, 0.2*capacity+intervalSize-l.queueSize))
		sentSize := min(intervalSize, l.queueSize+size)
		l.queueSize += size - sentSize
		delay := time.Duration(l.queueSize / capacity * float64(time.Second))
		l.delays = [3]time.Duration{l.delays[1], l.delays[2], delay + getExtraDelay()}
		l.controller.recordInterval(interval{duration: controlInterval, size: int(size), hasWaited: size == allowedSize}, l.delays[0])
		utilization += sentSize / intervalSize / float64(intervalCount)
		meanDelay += delay / time.Duration(intervalCount)
	}
	return utilization, meanDelay
}

func TestRateFollowsTheLinkWithAShortQueue(t *testing.T) {
	link := fluidLink{controller: controller{capacity: initialCapacity}}
	getNoDelay := func() time.Duration { return 0 }
	for _, capacity := range []float64{112e6, 11e6, 22e6, 1100e6, 112e6, 11e6, 1e6, 112e6} {
		link.runFor(5*time.Second, capacity, getNoDelay)
		if utilization, delay := link.runFor(20*time.Second, capacity, getNoDelay); utilization < 0.97 || delay > 2*targetDelay {
			t.Errorf("link of %.0f bytes/s has utilization %.2f and mean delay %s", capacity, utilization, delay)
		}
	}
}

func TestDelayOfOtherTrafficDoesNotStarveWriters(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, getExtraDelay := range map[string]func() time.Duration{
		"full queue":   func() time.Duration { return 150 * time.Millisecond },
		"longer route": func() time.Duration { return 40 * time.Millisecond },
		"jitter":       func() time.Duration { return time.Duration(random.IntN(100)) * time.Millisecond },
	} {
		link := fluidLink{controller: controller{capacity: initialCapacity}}
		if utilization, _ := link.runFor(200*time.Second, 112e6, getExtraDelay); utilization < 0.8 {
			t.Errorf("%s: utilization is %.2f, expected at least 0.8", name, utilization)
		}
	}
}

func TestIgnoredDelayDoesNotInflateTheUsableCapacity(t *testing.T) {
	const capacity = 22e6
	link := fluidLink{controller: controller{capacity: capacity, remainingCompetition: competitionDuration}}
	link.runFor(competitionDuration/2, capacity, func() time.Duration { return 0 })
	if ratio := link.controller.getUsableCapacity() / capacity; ratio < 0.9 || ratio > 1.1 {
		t.Errorf("usable capacity is %.2f times that of the link, expected 0.9 to 1.1", ratio)
	}
}

func TestDelayOfABusyProcessorDoesNotEndTheSearchForTheCapacity(t *testing.T) {
	link, getNoDelay := fluidLink{controller: controller{capacity: initialCapacity}}, func() time.Duration { return 0 }
	link.runFor(500*time.Millisecond, 500e6, func() time.Duration { return 2 * targetDelay })
	link.runFor(2*time.Second, 500e6, getNoDelay)
	if utilization, _ := link.runFor(time.Second, 500e6, getNoDelay); utilization < 0.95 {
		t.Errorf("utilization is %.2f two seconds after the delay, expected at least 0.95", utilization)
	}
}

// Readers that are too slow to fill the link are limited by the rate for a moment, before the opening of a round.
func TestBurstAfterAPauseDoesNotInflateTheCapacity(t *testing.T) {
	const capacity = 122e6
	link := fluidLink{controller: controller{capacity: capacity, sampleCount: maxSampleCount, spareCount: maxSpareCount}}
	link.controller.recordInterval(interval{duration: 10 * time.Second, isSpare: true}, 0)
	link.runFor(4*controlInterval, capacity, func() time.Duration { return 0 })
	if ratio := link.controller.capacity / capacity; ratio > 1.05 {
		t.Errorf("capacity is %.2f times that of the link, expected at most 1.05", ratio)
	}
}
