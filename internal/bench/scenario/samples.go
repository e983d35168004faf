package scenario

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// Counters holds the resources that a node or a machine has used. In a SampleEvent, they cover its interval.
type Counters struct {
	// CPUSeconds and StolenSeconds are summed over all cores. StolenSeconds is what the hypervisor withheld.
	CPUSeconds    float64 `json:"cpu,omitzero"`
	StolenSeconds float64 `json:"stolen,omitzero"`
	// SyncSeconds is the time with at least one fsync in progress.
	SyncSeconds   float64 `json:"sync,omitzero"`
	SentBytes     float64 `json:"sent,omitzero"`
	ReceivedBytes float64 `json:"received,omitzero"`
}

func (c *Counters) addScaled(other Counters, factor float64) {
	c.CPUSeconds += factor * other.CPUSeconds
	c.StolenSeconds += factor * other.StolenSeconds
	c.SyncSeconds += factor * other.SyncSeconds
	c.SentBytes += factor * other.SentBytes
	c.ReceivedBytes += factor * other.ReceivedBytes
}

// SampleEvent records the Counters of the Duration that ends at Time.
type SampleEvent struct {
	// Node is empty if the sample covers all processes on the CoreCount cores of Host that the run may use.
	Node      string        `json:"node,omitzero"`
	Host      string        `json:"host"`
	CoreCount int           `json:"cores"`
	Time      time.Time     `json:"time"`
	Duration  time.Duration `json:"duration"`
	Counters
}

// startSampler writes a SampleEvent to log at once and then periodically, until stop returns. In virtual
// time, only the bytes of a node have a meaning.
func (r *Runtime) startSampler(log *eventLog, nodeName string, readTotals func() Counters) (stop func()) {
	if r.isSimulated() && nodeName == "" {
		return func() {}
	}
	host, _ := os.Hostname() // Without names, all processes count as one machine.
	previous := readTotals()
	sample := SampleEvent{Node: nodeName, Host: host, CoreCount: runtime.NumCPU(), Time: time.Now()}
	log.record(Event{Sample: &sample})
	ctx, cancel := context.WithCancel(context.Background())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for notify.WaitForDuration(ctx, sampleInterval) == nil {
			totals, now := readTotals(), time.Now()
			sample.Time, sample.Duration, sample.Counters = now, now.Sub(sample.Time), totals
			sample.addScaled(previous, -1)
			log.record(Event{Sample: &sample})
			previous = totals
		}
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}

func readProcessCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// startMachineSampler is startSampler for the cores that this process may use.
func (r *Runtime) startMachineSampler(log *eventLog) (stop func(), err error) {
	cores, err := listAllowedCores()
	if err != nil {
		return nil, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	var totals Counters
	return r.startSampler(log, "", func() Counters {
		// After a failure, such as a lack of descriptors, the next sample includes this interval.
		if statistics, err := proc.Stat(); err == nil {
			totals = Counters{}
			for _, core := range cores {
				times := statistics.CPU[int64(core)]
				totals.CPUSeconds += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
				totals.StolenSeconds += times.Steal
			}
		}
		return totals
	}), nil
}

// sampleSeries holds the samples of one node or machine, by time and without overlap.
type sampleSeries []*SampleEvent

// sumCounters returns the counters from startTime to endTime. A sample counts in proportion to its overlap.
func (s sampleSeries) sumCounters(startTime, endTime time.Time) (sum Counters) {
	first, _ := slices.BinarySearchFunc(s, startTime, func(sample *SampleEvent, target time.Time) int {
		return sample.Time.Compare(target)
	})
	for _, sample := range s[first:] {
		sampleStart := sample.Time.Add(-sample.Duration)
		if !sampleStart.Before(endTime) {
			break
		}
		overlap := min(sample.Duration, endTime.Sub(sampleStart)) - max(0, startTime.Sub(sampleStart))
		sum.addScaled(sample.Counters, divide(overlap.Seconds(), sample.Duration.Seconds()))
	}
	return sum
}

// addSample keeps the samples of a machine from one event file, because several processes may record them.
func (m *merger) addSample(sample *SampleEvent) {
	m.currentHost = sample.Host
	if sample.Node != "" {
		m.nodeSeries[sample.Node] = append(m.nodeSeries[sample.Node], sample)
	} else if _, isKnown := m.machineSeries[sample.Host]; !isKnown || m.machinePaths[sample.Host] == m.currentPath {
		m.machinePaths[sample.Host] = m.currentPath
		m.machineSeries[sample.Host] = append(m.machineSeries[sample.Host], sample)
	}
}

// divide returns 0 for a denominator of 0, because JSON has no NaN.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
