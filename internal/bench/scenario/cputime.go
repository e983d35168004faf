package scenario

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// CPUEvent records the CPU time that a node has used since its previous such event.
type CPUEvent struct {
	Time    time.Time `json:"time"`
	Seconds float64   `json:"seconds"`
}

// recordCPUTime writes a CPUEvent of this process to log every cpuSampleInterval, until ctx ends.
func recordCPUTime(ctx context.Context, log *eventLog) {
	var previous time.Duration
	for notify.WaitForDuration(ctx, cpuSampleInterval) == nil {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		total := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		log.record(Event{CPU: &CPUEvent{Time: time.Now(), Seconds: (total - previous).Seconds()}})
		previous = total
	}
}

// addCPUTime adds event to the round that was open at its time.
func (m *merger) addCPUTime(event *CPUEvent) {
	index, _ := slices.BinarySearchFunc(m.orderedRounds, event.Time, func(record *roundRecord, eventTime time.Time) int {
		return record.Summary.GetWallTime().ToTime().Compare(eventTime)
	})
	if index == len(m.orderedRounds) {
		return
	}
	record := m.orderedRounds[index]
	if event.Time.After(record.Opening.ToWallTime(record.Opening.Round.OpenTime).ToTime()) {
		record.report.DepotCPUSeconds += event.Seconds
	}
}
