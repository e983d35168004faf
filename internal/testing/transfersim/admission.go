package transfersim

import (
	"slices"
	"time"
)

// The priorities and limits are those of pacing.Admission with an idle processor.
const (
	priorityUpload = iota
	priorityResumedDownload
	priorityDownload
	priorityOpening
	priorityCount

	admissionInterval = 10 * time.Millisecond
	maxBatchSize      = 16
)

// waiter is a request that waits for its admission.
type waiter struct {
	hasEnded *bool
	// tryStart reports whether it has taken the resources of the request.
	tryStart func() bool
	start    func()
}

func (d *store) waitForAdmission(priority int, added *waiter) {
	index := len(d.queues[priority])
	if priority == priorityResumedDownload {
		index = 0
	}
	d.queues[priority] = slices.Insert(d.queues[priority], index, added)
	d.startRequests()
}

func (d *store) startRequests() {
	for priority := range d.queues {
		queue := &d.queues[priority]
		for ; len(*queue) > 0; *queue = (*queue)[1:] {
			if first := (*queue)[0]; !*first.hasEnded {
				if d.startedCounts[priority] == maxBatchSize || !first.tryStart() {
					break
				}
				d.startedCounts[priority]++
				d.scheduleEvent(0, first.start)
			}
		}
		if len(*queue) > 0 && priority != priorityUpload {
			return
		}
	}
}

func (d *store) startBatch() {
	clear(d.startedCounts[:])
	d.startRequests()
	d.scheduleEvent(admissionInterval, d.startBatch)
}
