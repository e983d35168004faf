package scenario

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// FaultReport shows that the faults of a scenario occurred.
type FaultReport struct {
	Faults      []*FaultEvent                 `json:"faults,omitempty"`
	Activations map[byzantine.Behavior]uint64 `json:"activations,omitempty"`
	// StoppedPairCount pairs of depots were stopped while PairBlobCount blobs were read.
	StoppedPairCount int `json:"stopped_pair_count,omitzero"`
	PairBlobCount    int `json:"pair_blob_count,omitzero"`
	// DiskReplicaCount retained replicas were read from the disks of DiskStoreCount stores after the last round.
	DiskStoreCount   int `json:"disk_store_count,omitzero"`
	DiskReplicaCount int `json:"disk_replica_count,omitzero"`
	// ReviewedCounts counts the decisions on candidates with evaluators, by their effect.
	ReviewedCounts map[protocol.Effect]int `json:"reviewed_counts,omitempty"`
	// Growth is measured only if the scenario limits it.
	Growth []*GrowthReport `json:"growth,omitempty"`
}

// GrowthReport holds the medians of one resource in the third and the last quarter of the life
// of a process, for the process in which it grew the most.
type GrowthReport struct {
	Resource string  `json:"resource"`
	Process  string  `json:"process"`
	Earlier  float64 `json:"earlier"`
	Later    float64 `json:"later"`
}

func (g *GrowthReport) computeFactor() float64 { return g.Later / g.Earlier }

func (r *FaultReport) addActivations(counts map[byzantine.Behavior]uint64) {
	if r.Activations == nil {
		r.Activations = map[byzantine.Behavior]uint64{}
	}
	for behavior, count := range counts {
		r.Activations[behavior] += count
	}
}

// countCompromisedUnits returns the number of compromised units and daemons in the sample of round.
func (s *Scenario) countCompromisedUnits(round *RoundEvent) (count int) {
	for index := range s.Compromised.UnitCount + s.DaemonCount {
		if round.findManifest(devnet.DeriveUnitKey(s.Seed, s.Fleet.UnitCount+index).GetPublicKey()) != nil {
			count++
		}
	}
	return count
}

// faultKey identifies the execution of a fault by the machine with an event file.
type faultKey struct {
	path  string
	index int
}

// addFault keeps only the last record of each execution.
func (m *merger) addFault(event *FaultEvent) {
	key := faultKey{m.currentPath, event.Index}
	if earlier := m.faults[key]; earlier != nil {
		*earlier = *event
	} else {
		m.faults[key], m.report.Faults = event, append(m.report.Faults, event)
	}
}

// checkFaults adds a violation for each fault or behavior that never took effect.
func (m *merger) checkFaults() {
	report, effects := &m.report, slices.Clone(m.scenario.Compromised.Behaviors)
	slices.SortStableFunc(report.Faults, func(a, b *FaultEvent) int { return cmp.Compare(a.Index, b.Index) })
	for index := range m.scenario.Faults {
		fault := &m.scenario.Faults[index]
		effects = append(effects, fault.listEffects()...)
		if !slices.ContainsFunc(report.Faults, func(event *FaultEvent) bool { return event.Index == index }) {
			report.addViolation("faults[%d] (%s) was never executed", index, fault.Action)
		}
	}
	slices.Sort(effects)
	for _, effect := range slices.Compact(effects) {
		if report.Activations[effect] == 0 && !m.scenario.Checks.AllowIdleFaults {
			report.addViolation("%s never took effect", effect)
		}
	}
	if m.scenario.Checks.AllReplicas {
		expected := m.scenario.getFinalHonestDepots().Len() * m.scenario.Depots.StoreCount
		if report.DiskStoreCount < expected || report.DiskReplicaCount == 0 {
			report.addViolation("%d replicas were read from the disks of %d stores, expected %d stores",
				report.DiskReplicaCount, report.DiskStoreCount, expected)
		}
	}
	pairCount := len(m.scenario.listStoppedSets())
	if m.scenario.Checks.AllStoppedPairs && report.StoppedPairCount != pairCount {
		report.addViolation("all blobs were read for %d pairs of stopped depots, expected %d", report.StoppedPairCount, pairCount)
	}
}

// checkGrowth compares the nodes that ran for long enough with Checks.MaxGrowthFactor.
func (m *merger) checkGrowth() {
	limit := m.scenario.Checks.MaxGrowthFactor
	if limit == 0 {
		return
	}
	resources := map[string]func(*UsageEvent) float64{
		"live_heap_bytes":  func(usage *UsageEvent) float64 { return float64(usage.LiveHeapBytes) },
		"goroutine_count":  func(usage *UsageEvent) float64 { return float64(usage.GoroutineCount) },
		"descriptor_count": func(usage *UsageEvent) float64 { return float64(usage.DescriptorCount) },
	}
	for _, resource := range slices.Sorted(maps.Keys(resources)) {
		var growths []*GrowthReport
		for key, samples := range m.nodeSamples {
			if quarter := len(samples) / 4; quarter >= minQuarterSampleCount {
				growths = append(growths, &GrowthReport{
					Resource: resource, Process: key.name,
					Earlier: computeMedian(samples[2*quarter:3*quarter], resources[resource]), Later: computeMedian(samples[3*quarter:], resources[resource]),
				})
			}
		}
		if len(growths) == 0 {
			m.report.addViolation("no node ran for long enough to measure the growth of %s", resource)
			continue
		}
		worst := slices.MaxFunc(growths, func(a, b *GrowthReport) int { return cmp.Compare(a.computeFactor(), b.computeFactor()) })
		m.report.Growth = append(m.report.Growth, worst)
		if worst.computeFactor() > limit {
			m.report.addViolation("%s of %s grew from %.0f to %.0f, expected a factor of at most %v", resource, worst.Process, worst.Earlier, worst.Later, limit)
		}
	}
}

func computeMedian(samples []*UsageEvent, getValue func(*UsageEvent) float64) float64 {
	values := make([]float64, len(samples))
	for index, sample := range samples {
		values[index] = getValue(sample)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func (r *FaultReport) writeText(output io.Writer) {
	for _, fault := range r.Faults {
		fmt.Fprintf(output, "fault %d: %s of depots %v in round %d", fault.Index, fault.Action, slices.Collect(fault.Depots.All()), fault.Round)
		if !fault.EndTime.IsZero() {
			fmt.Fprintf(output, " for %.1f s", measureSeconds(fault.StartTime, fault.EndTime))
		}
		if fault.Recovery > 0 {
			fmt.Fprintf(output, ", recovery %.2f s", fault.Recovery)
		}
		fmt.Fprintln(output)
	}
	for _, behavior := range slices.Sorted(maps.Keys(r.Activations)) {
		fmt.Fprintf(output, "%s took effect %d times\n", behavior, r.Activations[behavior])
	}
	if r.StoppedPairCount > 0 {
		fmt.Fprintf(output, "%d blobs were read for each of %d pairs of stopped depots\n", r.PairBlobCount, r.StoppedPairCount)
	}
	if r.DiskStoreCount > 0 {
		fmt.Fprintf(output, "%d replicas were read from the disks of %d stores\n", r.DiskReplicaCount, r.DiskStoreCount)
	}
	for _, effect := range slices.Sorted(maps.Keys(r.ReviewedCounts)) {
		fmt.Fprintf(output, "%d candidates with evaluators had the effect %s\n", r.ReviewedCounts[effect], effect)
	}
	for _, growth := range r.Growth {
		fmt.Fprintf(output, "largest growth of %s: %.0f to %.0f in %s\n", growth.Resource, growth.Earlier, growth.Later, growth.Process)
	}
}
