package scenario

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// UsageEvent is a sample of the resources that a process has used since its start.
type UsageEvent struct {
	Name            string    `json:"name"`
	ProcessID       int       `json:"process_id"`
	Time            time.Time `json:"time"`
	CPUSeconds      float64   `json:"cpu_seconds"`
	PeakMemoryBytes uint64    `json:"peak_memory_bytes"`
	LiveHeapBytes   uint64    `json:"live_heap_bytes"`
	GoroutineCount  int       `json:"goroutine_count"`
	DescriptorCount int       `json:"descriptor_count"`
	// SentBytes and ReceivedBytes are TCP payload. Only nodes report them.
	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
	// ForeignRequestCount counts a validator's requests from outside the roster.
	ForeignRequestCount uint64 `json:"foreign_request_count"`
	// Activations counts the effects of the faults of a node.
	Activations map[byzantine.Behavior]uint64 `json:"activations,omitempty"`
}

// runWithEventLog calls run with the event log of processName. It records the usage of this
// process periodically and at the end; completeUsage, unless nil, adds to each sample.
func (d *Deployment) runWithEventLog(processName string, completeUsage func(*UsageEvent), run func(*eventLog) error) error {
	profiles, err := startProfiler(processName)
	if err != nil {
		return err
	}
	log, err := openEventLog(d.EventDirectory, processName)
	if err != nil {
		return err
	}
	sampling, stopSampling := context.WithCancel(context.Background())
	samplingErrors := make(chan error, 1)
	go func() { samplingErrors <- d.recordUsage(sampling, log, profiles, processName, completeUsage) }()
	err = run(log)
	stopSampling()
	return errors.Join(err, <-samplingErrors, log.close())
}

func (d *Deployment) recordUsage(ctx context.Context, log *eventLog, profiles *profiler, processName string, completeUsage func(*UsageEvent)) error {
	for isLast := false; !isLast; {
		isLast = notify.WaitForDuration(ctx, usageInterval) != nil
		usage, err := d.sampleUsage(processName)
		if err := errors.Join(err, profiles.writeProfiles()); err != nil {
			return err
		}
		if completeUsage != nil {
			completeUsage(usage)
		}
		log.record(Event{Usage: usage})
	}
	return nil
}

func (d *Deployment) sampleUsage(processName string) (*UsageEvent, error) {
	if d.Runtime.isSimulated() {
		return &UsageEvent{Name: processName, ProcessID: d.Runtime.ProcessID, Time: time.Now()}, nil
	}
	process, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	times, timesError := process.Stat()
	memory, memoryError := process.NewStatus()
	descriptorCount, descriptorError := process.FileDescriptorsLen()
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	return &UsageEvent{
		Name:            processName,
		ProcessID:       os.Getpid(),
		Time:            time.Now(),
		CPUSeconds:      times.CPUTime(),
		PeakMemoryBytes: memory.VmHWM,
		LiveHeapBytes:   heap[0].Value.Uint64(),
		GoroutineCount:  runtime.NumGoroutine(),
		DescriptorCount: descriptorCount,
	}, errors.Join(timesError, memoryError, descriptorError)
}
