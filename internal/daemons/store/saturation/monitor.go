// Package saturation finds the resources that limit the rounds of a store.
//
// Every round saturates some resource for a while. One limits the rounds only if it is saturated in
// most samples of the last round period.
package saturation

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

const (
	// sampleCount samples, one for each bit of a uint32, cover a round period.
	sampleCount       = 32
	minSampleInterval = 100 * time.Millisecond
	// minLimitingRatio is also the threshold of the alert ResourceSaturated.
	minLimitingRatio = 0.6
)

// Probes holds, for each resource, a function that reports whether work waits for it now.
type Probes map[httpapi.Resource]func() bool

// Monitor samples Probes. It is safe for concurrent use.
type Monitor struct {
	probes         Probes
	getRoundPeriod func() time.Duration

	mutex   sync.Mutex
	samples map[httpapi.Resource]uint32
}

// NewMonitor returns a Monitor that calls probes only from Run. registerer may be nil.
func NewMonitor(probes Probes, getRoundPeriod func() time.Duration, registerer prometheus.Registerer) *Monitor {
	m := &Monitor{probes: probes, getRoundPeriod: getRoundPeriod, samples: map[httpapi.Resource]uint32{}}
	for resource := range probes {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fedledger_store_saturation_ratio", Help: "Share of the last round period in which work waited for the resource.",
			ConstLabels: prometheus.Labels{"resource": string(resource)},
		}, func() float64 { return m.getRatio(resource) })
	}
	return m
}

// Run takes samples until ctx is done, and then returns nil.
func (m *Monitor) Run(ctx context.Context) error {
	sampleTime := time.Now()
	for {
		interval := max(minSampleInterval, m.getRoundPeriod()/sampleCount)
		if notify.WaitForDuration(ctx, time.Until(sampleTime.Add(interval))) != nil {
			return nil
		}
		// A saturated CPU delays this goroutine, so a late sample stands for all that were due.
		dueCount := max(1, time.Since(sampleTime)/interval)
		sampleTime = sampleTime.Add(dueCount * interval)
		results := map[httpapi.Resource]bool{}
		for resource, isSaturated := range m.probes {
			results[resource] = isSaturated()
		}
		// The pacer cannot tell the delay of a saturated CPU from that of the link.
		results[httpapi.ResourceLink] = results[httpapi.ResourceLink] && !results[httpapi.ResourceCPU]
		for resource, isSaturated := range results {
			m.recordSamples(resource, isSaturated, int(min(dueCount, sampleCount)))
		}
	}
}

func (m *Monitor) recordSamples(resource httpapi.Resource, isSaturated bool, count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples[resource] <<= count
	if isSaturated {
		m.samples[resource] |= 1<<count - 1
	}
}

func (m *Monitor) getRatio(resource httpapi.Resource) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return float64(bits.OnesCount32(m.samples[resource])) / sampleCount
}

// ListSaturatedResources returns the resources that limit the rounds, in the order of httpapi.Resources.
func (m *Monitor) ListSaturatedResources() (resources []httpapi.Resource) {
	for _, resource := range httpapi.Resources {
		if m.getRatio(resource) >= minLimitingRatio {
			resources = append(resources, resource)
		}
	}
	return resources
}
