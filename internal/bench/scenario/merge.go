package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/protocol"
)

// merger builds a Report from events. It needs the observer's events first.
type merger struct {
	scenario *Scenario
	report   Report
	network  *protocol.Network
	rounds   map[uint64]*roundRecord
	// orderedRounds holds the values of rounds, in the order of their numbers.
	orderedRounds []*roundRecord
	// usages holds the latest sample of each start of each process.
	usages    map[processKey]*UsageEvent
	processes map[string]*ProcessReport
	// nodeSamples holds all samples of each start of each node.
	nodeSamples map[processKey][]*UsageEvent
	// nodeSeries is keyed by node name. machineSeries is keyed by host, and comes from the file in machinePaths.
	nodeSeries, machineSeries map[string]sampleSeries
	machinePaths              map[string]string
	// currentPath is the event file that is being read, and currentHost the machine that wrote it.
	currentPath, currentHost string
	// faults holds the elements of report.Faults.
	faults map[faultKey]*FaultEvent
	// linkRates maps the name of a store to the measured bytes per second of its link.
	linkRates map[string]float64
	// listDownloadSizes caches Scenario.listDownloadSizes.
	listDownloadSizes func() []int
	// getUnitIndexes caches Scenario.indexUnitKeys.
	getUnitIndexes func() map[protocol.PublicKey]int
}

type processKey struct {
	name      string
	processID int
}

func newMerger(scenario *Scenario) *merger {
	merger := &merger{
		scenario:    scenario,
		report:      Report{Violations: []string{}},
		rounds:      map[uint64]*roundRecord{},
		usages:      map[processKey]*UsageEvent{},
		processes:   map[string]*ProcessReport{},
		nodeSamples: map[processKey][]*UsageEvent{},
		faults:      map[faultKey]*FaultEvent{},

		nodeSeries: map[string]sampleSeries{}, machineSeries: map[string]sampleSeries{},
		machinePaths: map[string]string{}, linkRates: map[string]float64{},

		listDownloadSizes: sync.OnceValue(scenario.listDownloadSizes),
		getUnitIndexes:    sync.OnceValue(scenario.indexUnitKeys),
	}
	if scenario.Catchup.UnitCount > 0 {
		merger.report.CatchupReport = &CatchupReport{}
	}
	return merger
}

// mergeEventFiles builds a report from the event files below directories.
func mergeEventFiles(scenario *Scenario, directories ...string) (*Report, error) {
	paths, err := findFiles(directories, eventFileSuffix)
	if err != nil {
		return nil, err
	}
	var observerPaths, otherPaths []string
	for _, path := range paths {
		if filepath.Base(path) == observerName+eventFileSuffix {
			observerPaths = append(observerPaths, path)
		} else {
			otherPaths = append(otherPaths, path)
		}
	}
	if len(observerPaths) != 1 {
		return nil, fmt.Errorf("found %d files named %s%s in %q, expected 1", len(observerPaths), observerName, eventFileSuffix, directories)
	}
	// A machine process samples all cores of a run, and limits.cores leaves a load process only some.
	isLoad := func(path string) bool { return strings.HasPrefix(filepath.Base(path), loadNamePrefix) }
	depotPaths := slices.DeleteFunc(slices.Clone(otherPaths), isLoad)
	loadPaths := slices.DeleteFunc(otherPaths, func(path string) bool { return !isLoad(path) })
	merger := newMerger(scenario)
	for _, path := range slices.Concat(observerPaths, depotPaths, loadPaths) {
		merger.currentPath = path
		if err := readEventFile(path, merger.addEvent); err != nil {
			return nil, err
		}
	}
	return merger.finishReport(), nil
}

func (m *merger) addEvent(event *Event) error {
	switch {
	case event.Network != nil && m.network != nil:
		return errors.New("the file holds more than one run")
	case event.Network != nil:
		m.network = event.Network
	case event.Round != nil && (m.network == nil || event.Round.Manifest == nil):
		return errors.New("a round event lacks its network or manifest")
	case event.Round != nil:
		record := newRoundRecord(event.Round)
		record.report.ExpectedCount -= m.scenario.countCompromisedUnits(event.Round) + m.countOfflineUnits(event.Round)
		m.rounds[event.Round.Summary.Round], m.orderedRounds = record, append(m.orderedRounds, record)
	case event.Sample != nil:
		m.addSample(event.Sample)
	case event.Link != nil:
		m.linkRates[event.Link.Store] = event.Link.BytesPerSecond
	case event.Audit != nil && m.rounds[event.Audit.Round] != nil:
		m.rounds[event.Audit.Round].audit = event.Audit
	case event.Storm != nil && m.report.CatchupReport != nil:
		m.report.RoundsBehindMin = min(cmp.Or(m.report.RoundsBehindMin, math.MaxUint64), event.Storm.MissedSummaryCount)
	case event.Unit != nil && event.Unit.Outcome == fleet.OutcomeCaughtUp && m.report.CatchupReport != nil:
		m.report.addStormUnit(event.Unit)
	case event.Unit != nil && m.rounds[event.Unit.Round] != nil:
		m.addUnitEvent(m.rounds[event.Unit.Round], event.Unit)
	case event.Usage != nil:
		m.addUsage(event.Usage)
	case event.Fault != nil:
		m.addFault(event.Fault)
	case event.Replicas != nil:
		m.report.DiskStoreCount++
		m.report.DiskReplicaCount += event.Replicas.Count
	case event.PairBlobCount > 0:
		m.report.StoppedPairCount, m.report.PairBlobCount = m.report.StoppedPairCount+1, event.PairBlobCount
	case event.Activations != nil:
		m.report.addActivations(event.Activations)
	case event.ReaderBytes > 0:
		m.report.ReaderBytes += event.ReaderBytes
	case event.Violation != "":
		m.report.addViolation("%s", event.Violation)
	}
	return nil
}

func (r *CatchupReport) addStormUnit(event *fleet.Event) {
	if r.UnitCount++; r.UnitCount == 1 || event.SubmitTime.Before(r.startTime) {
		r.startTime = event.SubmitTime
	}
	if event.SeenTime.After(r.endTime) {
		r.endTime = event.SeenTime
	}
	r.noticeSeconds = append(r.noticeSeconds, measureSeconds(event.SubmitTime, event.NoticeTime))
	r.syncSeconds = append(r.syncSeconds, measureSeconds(event.SubmitTime, event.SeenTime))
	r.TotalSeconds = measureSeconds(r.startTime, r.endTime)
	r.SecondsMax = max(r.SecondsMax, measureSeconds(event.SubmitTime, event.SeenTime))
	r.ModelSecondsMax = max(r.ModelSecondsMax, measureSeconds(event.SubmitTime, event.ModelTime))
	r.BytesMax = max(r.BytesMax, event.SentBytes+event.ReceivedBytes)
	r.RequestCountMax = max(r.RequestCountMax, event.RequestCount)
}

func (m *merger) addUsage(usage *UsageEvent) {
	key := processKey{usage.Name, usage.ProcessID}
	if m.usages[key] = usage; usage.SentBytes > 0 {
		m.nodeSamples[key] = append(m.nodeSamples[key], usage)
	}
	process := cmp.Or(m.processes[usage.Name], &ProcessReport{Name: usage.Name})
	m.processes[usage.Name] = process
	process.PeakMemoryBytes = max(process.PeakMemoryBytes, usage.PeakMemoryBytes)
	process.GoroutineCountMax = max(process.GoroutineCountMax, usage.GoroutineCount)
	process.DescriptorCountMax = max(process.DescriptorCountMax, usage.DescriptorCount)
}

func (m *merger) finishReport() *Report {
	report := &m.report
	for _, usage := range m.usages {
		process := m.processes[usage.Name]
		process.CPUSeconds += usage.CPUSeconds
		process.SentBytes += usage.SentBytes
		process.ReceivedBytes += usage.ReceivedBytes
		report.ValidatorClientRequestCount += usage.ForeignRequestCount
		report.addActivations(usage.Activations)
	}
	report.Processes = slices.SortedFunc(maps.Values(m.processes), func(a, b *ProcessReport) int { return cmp.Compare(a.Name, b.Name) })
	m.summarizeRounds()
	m.checkFaults()
	m.checkReviews()
	m.checkGrowth()
	m.checkResidentMemory()
	if m.scenario.Readers.CountPerStore > 0 && report.ReaderBytes == 0 {
		report.addViolation("the public readers received no bytes")
	}
	if expectedCount := m.scenario.Rounds.Count; report.AuditedRoundCount != expectedCount {
		report.addViolation("%d rounds passed the audit, expected %d", report.AuditedRoundCount, expectedCount)
	}
	m.checkRoundFraction()
	if minFraction := m.scenario.Checks.MinSavedFraction; m.scenario.Checks.MinPeakFraction > 0 {
		m.checkPeakFraction()
	} else if report.SavedFraction < minFraction {
		report.addViolation("saved_fraction is %.4f, expected at least %v", report.SavedFraction, minFraction)
	}
	if catchup := report.CatchupReport; catchup != nil {
		catchup.NoticeSeconds = summarizeLatency(catchup.noticeSeconds)
		catchup.SyncSeconds = summarizeLatency(catchup.syncSeconds)
		if catchup.UnitCount != m.scenario.Catchup.UnitCount {
			report.addViolation("%d units caught up, expected %d", catchup.UnitCount, m.scenario.Catchup.UnitCount)
		}
	}
	return report
}

func (m *merger) checkResidentMemory() {
	limit := m.scenario.Checks.MaxResidentMiB
	for _, process := range m.report.Processes {
		if actual := process.PeakMemoryBytes >> 20; limit > 0 && actual > limit && process.SentBytes > 0 { // Only nodes report bytes.
			m.report.addViolation("%s used %d MiB of memory, expected at most %d", process.Name, actual, limit)
		}
	}
}

func (m *merger) summarizeRounds() {
	report := &m.report
	var receiptSeconds []Seconds
	var savedCount, expectedCount int
	for _, record := range m.orderedRounds {
		m.checkOutcome(record.RoundEvent)
		m.checkStall(record.RoundEvent)
		round := record.finishReport()
		m.addPeriodUsage(record)
		if record.Ordinal < 1 {
			report.WarmupRounds = append(report.WarmupRounds, round)
			continue
		}
		if record.audit != nil {
			report.AuditedRoundCount++
		}
		report.Rounds = append(report.Rounds, round)
		round.Phases = m.buildPhases(record)
		if round.RoundSeconds >= report.RoundSecondsMax {
			report.RoundSecondsMax, report.Phases = round.RoundSeconds, round.Phases
		}
		report.BytesPerPeriod = max(report.BytesPerPeriod, round.BytesPerPeriod)
		report.DepotCPUSecondsPerPeriod = max(report.DepotCPUSecondsPerPeriod, round.DepotCPUSeconds)
		report.TransferSecondsMax = max(report.TransferSecondsMax, round.TransferSeconds)
		report.PublicationSecondsMax = max(report.PublicationSecondsMax, round.PublicationSeconds)
		receiptSeconds = append(receiptSeconds, record.receiptSeconds...)
		savedCount, expectedCount = savedCount+round.SavedCount, expectedCount+round.ExpectedCount
	}
	report.ReceiptSecondsP99 = computePercentile(receiptSeconds, 99)
	report.SavedFraction = float64(savedCount) / float64(max(expectedCount, 1))
}

// measureSeconds returns endTime - startTime, or 0 if one of them is not set.
func measureSeconds(startTime, endTime time.Time) Seconds {
	if startTime.IsZero() || endTime.IsZero() {
		return 0
	}
	return Seconds(endTime.Sub(startTime).Milliseconds()) / 1000
}

// computePercentile sorts values and returns the nearest-rank percentile, or 0 if empty.
func computePercentile(values []Seconds, percent int) Seconds {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)*percent+99)/100-1]
}
