package hedge

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// sampleWeight is the weight of a completed request in the moving average of a Balancer.
	sampleWeight = 0.25
	// estimateHalfLife halves an average that gets no samples, so a source that was slow is tried again.
	estimateHalfLife = 10 * time.Second
)

// OwnedSource is a source of a Balancer.
type OwnedSource interface {
	// GetOwner returns a comparable value that identifies the depot or mirror. Its sources share one
	// estimate, so many stores gain a hostile depot nothing.
	GetOwner() any
}

// Balancer distributes many requests of similar size over sources, in proportion to their measured
// speed. A race leaves a slow source once per request; with a Balancer, few requests start there.
// The zero value is ready, and it is safe for concurrent use.
type Balancer[Source OwnedSource] struct {
	mutex sync.Mutex
	loads map[any]*sourceLoad
}

type sourceLoad struct {
	// averageDuration is the moving average of the requests at sampleTime.
	averageDuration time.Duration
	sampleTime      time.Time
	// startTimes holds the start of each running request, oldest first.
	startTimes []time.Time
}

func (l *sourceLoad) getAverageDuration() time.Duration {
	return time.Duration(float64(l.averageDuration) * math.Exp2(-float64(time.Since(l.sampleTime))/float64(estimateHalfLife)))
}

// estimateCost returns the expected duration of the running requests and one more.
func (l *sourceLoad) estimateCost() time.Duration {
	duration := l.getAverageDuration()
	if len(l.startTimes) > 0 { // A source that completes nothing has no samples.
		duration = max(duration, time.Since(l.startTimes[0]), time.Nanosecond)
	}
	return duration * time.Duration(1+len(l.startTimes))
}

// SortSources puts the source first that would complete a further request first. Unused sources
// precede all others, and the sort is stable.
func (b *Balancer[Source]) SortSources(sources []Source) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	costs := make(map[any]time.Duration, len(sources))
	for _, source := range sources {
		costs[source.GetOwner()] = b.getLoad(source).estimateCost()
	}
	slices.SortStableFunc(sources, func(left, right Source) int { return cmp.Compare(costs[left.GetOwner()], costs[right.GetOwner()]) })
}

// RunRequest measures request, which uses source, and returns its error.
func (b *Balancer[Source]) RunRequest(source Source, request func() error) error {
	b.mutex.Lock()
	load, startTime := b.getLoad(source), time.Now()
	load.startTimes = append(load.startTimes, startTime)
	b.mutex.Unlock()
	err := request()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(load.startTimes, startTime)
	load.startTimes = slices.Delete(load.startTimes, index, index+1)
	average, change := load.getAverageDuration(), time.Since(startTime)
	// The durations of failures add up, so a source gains nothing by failing quickly.
	if err == nil && !load.sampleTime.IsZero() {
		change = time.Duration(sampleWeight * float64(change-average))
	}
	load.averageDuration, load.sampleTime = average+change, time.Now()
	return err
}

// getLoad requires the mutex.
func (b *Balancer[Source]) getLoad(source Source) *sourceLoad {
	if b.loads == nil {
		b.loads = map[any]*sourceLoad{}
	}
	owner := source.GetOwner()
	if b.loads[owner] == nil {
		b.loads[owner] = &sourceLoad{}
	}
	return b.loads[owner]
}
