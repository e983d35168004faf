package hedge

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
)

// Limits of a Queue. journal/background-traffic.md explains the choices.
const (
	// The window of a depot starts at initialQueueWindow requests. It grows by one with each delivery that began within
	// maxResponseDelay and ended within maxDeliveryDuration, shrinks by one with each other, and halves after a failure.
	// A longer queue at a store would make it refuse the other reads of the same client.
	initialQueueWindow  = 8
	maxResponseDelay    = time.Second
	maxDeliveryDuration = 10 * time.Second
	// durationSampleCount is the length of the moving average of a depot's deliveries.
	durationSampleCount = 4
	// A delivery counts as at least Job.InitialDuration/maxSpeedup, so that the jitter of a fast link duplicates nothing.
	maxSpeedup = 8
	// A relay has no requests of its own, so it would overtake the window of every honest holder.
	relayDelayPerHolder = maxDeliveryDuration / 2
)

// probeBackoff separates the requests to a depot that has failed since its last delivery.
var probeBackoff = flow.Backoff{Min: 25 * time.Millisecond, Max: 5 * time.Second}

// Job describes one verifiable value that several sources serve.
type Job[Source any] struct {
	// Sources is in order of preference. The first HolderCount of them have the value. The others must
	// fetch it first, so they are asked only if the holders fail or are all late.
	Sources     []Source
	HolderCount int
	// InitialDuration is assumed for a depot that has delivered nothing.
	InitialDuration time.Duration
	// Fetch returns the value from one source, within a timeout, and the delay of its first byte, or zero.
	// Only it is called concurrently.
	Fetch func(context.Context, Source) (value []byte, responseDelay time.Duration, err error)
	// OnFailure is Plan.OnFailure.
	OnFailure func(source Source, failureIndex int, err error) (delay time.Duration, isRetryable bool)
}

// Queue distributes jobs of similar size over depots. A depot with room in its window takes the oldest
// job that has no request, or that it would have delivered twice since the first one. An idle
// depot therefore completes the jobs of a hostile one, and equally slow depots duplicate nothing.
// It is safe for concurrent use.
type Queue[Source OwnedSource] struct {
	// MaxWindow limits the concurrent requests to one depot.
	MaxWindow int

	mutex sync.Mutex
	// tasks holds the unfinished jobs, oldest first.
	tasks        []*Task[Source]
	depots       map[any]*depotState
	requestCount int
	// timer, unless nil, calls dispatchTasks.
	timer *time.Timer
}

// depotState is what the sources of one owner share.
type depotState struct {
	window int
	// startTimes holds the start of each running request, oldest first.
	startTimes []time.Time
	// lastRequestNumber is Queue.requestCount after its latest request.
	lastRequestNumber int
	// duration is the moving average of the deliveries, the latest at deliveryTime, or zero.
	duration     time.Duration
	deliveryTime time.Time
	// failureCount counts the failures since the last delivery, the latest at failureTime.
	failureCount int
	failureTime  time.Time
}

func (d *depotState) recordDelivery(responseDelay, duration time.Duration, maxWindow int) {
	d.failureCount, d.duration, d.deliveryTime = 0, cmp.Or(d.duration, duration), time.Now()
	d.duration += (duration - d.duration) / durationSampleCount
	if responseDelay <= maxResponseDelay && duration <= maxDeliveryDuration || d.window == 1 {
		d.window = min(d.window+1, maxWindow)
	} else if d.window > 2 { // The second request covers the round trip of the first.
		d.window--
	}
}

// recordFailure counts concurrent requests once.
func (d *depotState) recordFailure(startTime time.Time) {
	if !startTime.Before(d.failureTime) {
		d.window, d.failureCount, d.failureTime = max(d.window/2, 1), d.failureCount+1, time.Now()
	}
}

// Task is a Job in a Queue.
type Task[Source OwnedSource] struct {
	job   Job[Source]
	queue *Queue[Source]
	// ctx ends with the task.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	requests sync.WaitGroup
	// sources has an element for each of job.Sources, and running those with a request, oldest first.
	sources []taskSource[Source]
	running []*taskSource[Source]
	// startTime is that of the latest request that was no duplicate and no retry, which a hostile depot could repeat.
	startTime time.Time
	// supplier is nil until it has delivered value.
	supplier *taskSource[Source]
	value    []byte
}

type taskSource[Source any] struct {
	source               Source
	depot                *depotState
	isHolder             bool
	startTime, retryTime time.Time
	failureCount         int
	// isExhausted is set after a failure that is not retryable.
	isExhausted bool
}

// getRank orders holders before other sources, and both before the depots that are failing.
func (s *taskSource[Source]) getRank() int {
	rank := 2 * min(s.depot.failureCount, 1)
	if !s.isHolder {
		rank++
	}
	return rank
}

// AddJob enqueues job. The caller must call Task.WaitForValue.
func (q *Queue[Source]) AddJob(ctx context.Context, job Job[Source]) *Task[Source] {
	task := &Task[Source]{job: job, queue: q, sources: make([]taskSource[Source], len(job.Sources))}
	task.ctx, task.cancel = context.WithCancelCause(ctx)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.depots == nil {
		q.depots = map[any]*depotState{}
	}
	for index, source := range job.Sources {
		owner := source.GetOwner()
		if q.depots[owner] == nil {
			q.depots[owner] = &depotState{window: min(initialQueueWindow, q.MaxWindow)}
		}
		task.sources[index] = taskSource[Source]{source: source, depot: q.depots[owner], isHolder: index < job.HolderCount}
	}
	task.cancelIfExhausted()
	q.tasks = append(q.tasks, task)
	q.dispatchTasks()
	return task
}

// WaitForValue returns the first value that Job.Fetch returned, with its source, and otherwise
// ErrNoSource or the cause of the job's context. It waits for all calls of Job.Fetch.
func (t *Task[Source]) WaitForValue() (value []byte, supplier Source, err error) {
	<-t.ctx.Done()
	t.queue.mutex.Lock() // No request starts after this.
	t.queue.tasks = slices.DeleteFunc(t.queue.tasks, func(other *Task[Source]) bool { return other == t })
	t.queue.mutex.Unlock()
	t.requests.Wait()
	if t.supplier == nil {
		return nil, supplier, context.Cause(t.ctx)
	}
	return t.value, t.supplier.source, nil
}

// dispatchTasks starts the requests that are due. It and the following methods require the mutex.
func (q *Queue[Source]) dispatchTasks() {
	now, wakeDelay := time.Now(), NoRetry
	for _, task := range q.tasks {
		for task.ctx.Err() == nil {
			selected, delay := task.selectSource(now)
			if delay > 0 {
				wakeDelay = min(wakeDelay, delay)
				break
			}
			task.startRequest(now, selected)
		}
	}
	if q.timer != nil {
		q.timer.Stop()
	}
	if wakeDelay < NoRetry {
		q.timer = time.AfterFunc(wakeDelay, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.dispatchTasks()
		})
	}
}

// selectSource returns the source that may be asked first, and the time until then, or NoRetry. Of several,
// it returns the depot with the fewest requests, and then the least recently asked.
func (t *Task[Source]) selectSource(now time.Time) (selected *taskSource[Source], minDelay time.Duration) {
	minDelay = NoRetry
	for index := range t.sources {
		source := &t.sources[index]
		depot := source.depot
		if len(depot.startTimes) >= depot.window || slices.ContainsFunc(t.running, func(other *taskSource[Source]) bool { return other.depot == depot }) {
			continue
		}
		delay := max(0, t.computeDelay(now, source), source.retryTime.Sub(now))
		if selected == nil || cmp.Or(cmp.Compare(delay, minDelay), len(depot.startTimes)-len(selected.depot.startTimes),
			depot.lastRequestNumber-selected.depot.lastRequestNumber) < 0 {
			selected, minDelay = source, delay
		}
	}
	return selected, minDelay
}

// computeDelay returns the time until the task needs source.
func (t *Task[Source]) computeDelay(now time.Time, source *taskSource[Source]) (delay time.Duration) {
	depot := source.depot
	isBetter := func(other taskSource[Source]) bool {
		return other.getRank() < source.getRank() && other.failureCount <= source.failureCount && !other.retryTime.After(now)
	}
	switch {
	case len(t.running) > 0:
		duration := max(cmp.Or(depot.duration, t.job.InitialDuration), t.job.InitialDuration/maxSpeedup)
		if len(depot.startTimes) > 0 { // The average does not show that a link has become busy.
			duration = max(duration, now.Sub(depot.startTimes[0]))
		}
		delay = time.Duration(1+len(t.running))*duration - now.Sub(t.startTime)
		if !source.isHolder && t.running[0].depot.failureCount == 0 {
			delay += time.Duration(t.job.HolderCount-1) * relayDelayPerHolder
		}
	case !slices.ContainsFunc(t.sources, isBetter):
		return 0
	case !source.isHolder:
		return NoRetry
	}
	if depot.failureCount > 0 {
		delay = max(delay, probeBackoff.GetDelay(depot.failureCount-1)-now.Sub(depot.failureTime))
	}
	return delay
}

func (t *Task[Source]) startRequest(now time.Time, source *taskSource[Source]) {
	q, depot := t.queue, source.depot
	if len(t.running) == 0 && source.failureCount == 0 {
		t.startTime = now
	}
	q.requestCount++
	depot.startTimes, depot.lastRequestNumber = append(depot.startTimes, now), q.requestCount
	source.startTime, t.running = now, append(t.running, source)
	t.requests.Go(func() {
		value, responseDelay, err := t.job.Fetch(t.ctx, source.source)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		index := slices.Index(depot.startTimes, now)
		depot.startTimes = slices.Delete(depot.startTimes, index, index+1)
		if t.ctx.Err() == nil {
			t.recordResult(source, value, responseDelay, err)
		}
		q.dispatchTasks()
	})
}

func (t *Task[Source]) recordResult(source *taskSource[Source], value []byte, responseDelay time.Duration, err error) {
	index := slices.Index(t.running, source)
	if err == nil {
		for _, overtaken := range t.running[:index] {
			if overtaken.depot.deliveryTime.Before(source.startTime) { // Otherwise it only has a longer queue.
				overtaken.depot.recordFailure(overtaken.startTime)
			}
		}
		source.depot.recordDelivery(responseDelay, time.Since(source.startTime), t.queue.MaxWindow)
		t.supplier, t.value = source, value
		t.cancel(nil)
		return
	}
	t.running = slices.Delete(t.running, index, index+1)
	source.depot.recordFailure(source.startTime)
	delay, isRetryable := t.job.OnFailure(source.source, source.failureCount, err)
	source.retryTime, source.failureCount, source.isExhausted = time.Now().Add(delay), source.failureCount+1, !isRetryable
	t.cancelIfExhausted()
}

func (t *Task[Source]) cancelIfExhausted() {
	if !slices.ContainsFunc(t.sources, func(source taskSource[Source]) bool { return !source.isExhausted }) {
		t.cancel(ErrNoSource)
	}
}
