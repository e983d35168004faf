package pacing

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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
	for _, capacity := range []float64{112e6, 11e6, 22e6, 1100e6, 112e6} {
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

func TestTransfersFinishByClassThenStartAtThePacedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 2_000_000
		pacer := NewPacer(func() time.Duration { return targetDelay }, nil)
		classes := []Class{ClassBackground, ClassDownload, ClassReplica, ClassReplica, ClassPublication}
		finished, startTime := make(chan int, len(classes)), time.Now()
		var transfers sync.WaitGroup
		for index, class := range classes {
			transfers.Go(func() {
				if actual, err := io.Copy(io.Discard, pacer.PaceReader(t.Context(), class, bytes.NewReader(make([]byte, size)))); actual != size {
					t.Errorf("read %d bytes with error %v, expected %d", actual, err, size)
				}
				finished <- index
			})
			time.Sleep(time.Millisecond)
		}
		transfers.Wait()
		if actual, expected := []int{<-finished, <-finished, <-finished, <-finished, <-finished}, []int{4, 2, 3, 1, 0}; !slices.Equal(actual, expected) {
			t.Errorf("transfers finished in the order %v, expected %v", actual, expected)
		}
		if ratio := size * float64(len(classes)) / time.Since(startTime).Seconds() / initialCapacity; ratio < 0.9 || ratio > 1.2 {
			t.Errorf("rate in virtual time is %.2f times the capacity", ratio)
		}
		if !pacer.IsSaturated() {
			t.Error("pacer is not saturated directly after writers waited")
		}
		if time.Sleep(time.Second); pacer.IsSaturated() {
			t.Error("idle pacer is saturated")
		}
	})
}

func TestWaitingReadEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		paced := NewPacer(func() time.Duration { return 0 }, nil).PaceReader(ctx, ClassReplica, bytes.NewReader(make([]byte, 8<<20)))
		if _, err := io.Copy(io.Discard, paced); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error is %v, expected context.DeadlineExceeded", err)
		}
	})
}

// measureReplicaRate returns the rate of 12 concurrent replicas beside 32 loops of readModel,
// as a fraction of the capacity.
func measureReplicaRate(t *testing.T, readModel func(context.Context, *Pacer)) (fraction float64) {
	synctest.Test(t, func(t *testing.T) {
		const duration = time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		pacer := NewPacer(func() time.Duration { return targetDelay }, nil)
		pacer.controller = controller{capacity: 22e6, sampleCount: maxSampleCount, delay: targetDelay}
		var sentSize atomic.Int64
		var transfers sync.WaitGroup
		for index := range 12 + 32 {
			transfers.Go(func() {
				for ctx.Err() == nil {
					if index < 12 {
						sentSize.Add(transferBytes(ctx, pacer, ClassReplica, 2e6))
					} else {
						readModel(ctx, pacer)
					}
				}
			})
		}
		transfers.Wait()
		fraction = float64(sentSize.Load()) / duration.Seconds() / pacer.GetCapacity()
	})
	return fraction
}

// endlessReader leaves the buffer unchanged.
type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func transferBytes(ctx context.Context, pacer *Pacer, class Class, size int64) int64 {
	sentSize, _ := io.CopyN(struct{ io.Writer }{io.Discard}, pacer.PaceReader(ctx, class, endlessReader{}), size) // Fails only with ctx.
	return sentSize
}

func TestRepeatedModelDownloadsLeaveMostOfTheLinkToTheRound(t *testing.T) {
	for _, class := range []Class{ClassPublication, ClassBackground} {
		fraction := measureReplicaRate(t, func(ctx context.Context, pacer *Pacer) { transferBytes(ctx, pacer, class, 8e6) })
		if t.Logf("replicas have %.2f of the link beside class %s", fraction, time.Duration(class)); fraction < 0.6 {
			t.Error("expected at least 0.6")
		}
	}
}

func TestCancelledReadsUseNoLinkTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(func() time.Duration { return targetDelay }, nil)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for range 5000 {
			transferBytes(ctx, pacer, ClassPublication, maxChunkSize)
		}
		startTime := time.Now()
		if transferBytes(t.Context(), pacer, ClassReplica, 2e6); time.Since(startTime) > 100*time.Millisecond {
			t.Errorf("replica took %s, expected at most 100ms", time.Since(startTime))
		}
	})
}
