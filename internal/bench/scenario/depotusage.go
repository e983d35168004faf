package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

// messageDelaySeconds is the part of the limit for the round trips of a round, at 20 ms each.
const messageDelaySeconds = 0.4

// LimitReport holds the least round time that the links of the honest depots allow. Together they send every
// download, and write_quorum - 1 replicas of every update. Publication adds one float32 model over their fastest link.
type LimitReport struct {
	// Seconds is 0 if no link was measured. If the units keep copies and had a round in which to prefetch, each of
	// its downloads is the patch from the previous round's copy, whether or not the unit has prefetched.
	Seconds Seconds `json:"seconds"`
	// NoPrefetchSeconds has the patch from each unit's older copy instead.
	NoPrefetchSeconds Seconds `json:"no_prefetch_seconds"`
	// LinkBytesPerSecond is the mean measured rate of the LinkCount links of the honest stores.
	LinkBytesPerSecond float64 `json:"link_bytes_per_second"`
	LinkCount          int     `json:"link_count"`
	DownloadBytes      uint64  `json:"download_bytes"`
	ReplicaBytes       uint64  `json:"replica_bytes"`
}

// Range holds the lowest and the highest value among machines or stores.
type Range struct {
	Min float64 `json:"min"`
	Max float64 `json:"max"`
}

func newRange(values []float64) Range {
	if len(values) == 0 {
		return Range{}
	}
	return Range{Min: slices.Min(values), Max: slices.Max(values)}
}

func (r Range) formatScaled(factor float64) string {
	return fmt.Sprintf("%.0f-%.0f", factor*r.Min, factor*r.Max)
}

// MachineUsage holds the shares of the cores' time that any process used, and that the hypervisor withheld.
type MachineUsage struct {
	BusyShare   Range `json:"busy_share"`
	StolenShare Range `json:"stolen_share"`
}

// DepotUsage describes the stores of the honest depots, each with the validator on its machine.
type DepotUsage struct {
	MachineUsage
	SentBytesPerSecond Range `json:"sent_bytes_per_second"`
	// SyncShare is the share of the time with an fsync in progress.
	SyncShare Range `json:"sync_share"`
	// The next four fields divide the time of the mean store. Each sample interval counts for the busiest of the
	// cores, the link and the disk, by its utilization. The remainder is waiting, and is divided by the stages
	// in which the unfinished units then were.
	ComputingShare float64     `json:"computing_share"`
	SendingShare   float64     `json:"sending_share"`
	DiskShare      float64     `json:"disk_share"`
	WaitingShares  StageValues `json:"waiting_shares"`
}

// listHonestStores returns the stores outside faultyDepots.
func (m *merger) listHonestStores(faultyDepots protocol.DepotSet) []devnet.Node {
	nodes := (&devnet.Layout{DepotCount: m.scenario.Depots.Count, StoresPerDepot: m.scenario.Depots.StoreCount}).ListNodes()
	return slices.DeleteFunc(devnet.FilterNodes(nodes, devnet.RoleStore), func(store devnet.Node) bool {
		return faultyDepots.Contains(store.DepotIndex)
	})
}

// getLinkRate returns the probed rate of store, or the rate that it sustained from startTime to endTime if that is
// higher. A probe during stolen CPU time would otherwise raise the limit.
func (m *merger) getLinkRate(store devnet.Node, startTime, endTime time.Time) float64 {
	rate, duration := m.linkRates[store.String()], endTime.Sub(startTime)
	if rate == 0 || duration < minSustainedDuration {
		return rate
	}
	return max(rate, m.nodeSeries[store.String()].sumCounters(startTime, endTime).SentBytes/duration.Seconds())
}

func (m *merger) computeLimit(record *roundRecord, faultyDepots protocol.DepotSet, cutoffTime time.Time) LimitReport {
	openTime, _ := record.getPeriod()
	schema, stores := m.scenario.buildSchema(), m.listHonestStores(faultyDepots)
	limit := LimitReport{LinkCount: len(stores), DownloadBytes: record.openingDownloadBytes}
	for _, task := range record.listTasks() {
		replicaCount := uint64(task.Summary.CommittedCount) * uint64(m.scenario.getWriteQuorum()-1)
		limit.ReplicaBytes += replicaCount * uint64(m.scenario.buildTaskConfig(task.Summary.Task).Schema.GetBlobSize())
	}
	var totalRate, maxRate float64
	for _, store := range stores {
		rate := m.getLinkRate(store, openTime, cutoffTime)
		totalRate, maxRate = totalRate+rate, max(maxRate, rate)
	}
	if totalRate == 0 {
		return limit
	}
	modelSize, _, _ := aggregate.GetFileSizes(schema)
	computeSeconds := func(downloadBytes uint64) Seconds {
		return Seconds(float64(downloadBytes+limit.ReplicaBytes)/totalRate + float64(modelSize)/maxRate + messageDelaySeconds)
	}
	limit.LinkBytesPerSecond, limit.Seconds = totalRate/float64(len(stores)), computeSeconds(limit.DownloadBytes)
	limit.NoPrefetchSeconds = computeSeconds(record.requiredDownloadBytes)
	return limit
}

// addPeriodUsage sets the totals of the whole period, which include the work outside the round time.
func (m *merger) addPeriodUsage(record *roundRecord) {
	var sum Counters
	for _, series := range m.nodeSeries {
		sum.addScaled(series.sumCounters(record.getPeriod()), 1)
	}
	record.report.DepotCPUSeconds = sum.CPUSeconds
	record.report.BytesPerPeriod = uint64(sum.SentBytes) + record.unitSentBytes
}

// measureCores returns the shares of the cores of series that were busy and stolen.
func (s sampleSeries) measureCores(startTime, endTime time.Time) (busyShare, stolenShare float64) {
	if len(s) == 0 {
		return 0, 0
	}
	sum, coreSeconds := s.sumCounters(startTime, endTime), float64(s[0].CoreCount)*endTime.Sub(startTime).Seconds()
	// A sampler that is descheduled between reading the counters and the clock shifts time to its next sample.
	return min(1, divide(sum.CPUSeconds, coreSeconds)), min(1, divide(sum.StolenSeconds, coreSeconds))
}

func (m *merger) measureMachines(hosts map[string]bool, startTime, endTime time.Time) MachineUsage {
	var busyShares, stolenShares []float64
	for host := range hosts {
		busyShare, stolenShare := m.machineSeries[host].measureCores(startTime, endTime)
		busyShares, stolenShares = append(busyShares, busyShare), append(stolenShares, stolenShare)
	}
	return MachineUsage{BusyShare: newRange(busyShares), StolenShare: newRange(stolenShares)}
}

// measureStore returns the utilization of the cores, link and disk of a store that has samples, and its sent rate.
func (m *merger) measureStore(store devnet.Node, startTime, endTime time.Time) (cores, link, disk, sentRate float64) {
	series, seconds := m.nodeSeries[store.String()], endTime.Sub(startTime).Seconds()
	sum := series.sumCounters(startTime, endTime)
	if store.StoreIndex == 0 {
		validatorName := devnet.Node{Role: devnet.RoleValidator, DepotIndex: store.DepotIndex}.String()
		validator := m.nodeSeries[validatorName].sumCounters(startTime, endTime)
		sum.SentBytes, sum.SyncSeconds = sum.SentBytes+validator.SentBytes, max(sum.SyncSeconds, validator.SyncSeconds)
	}
	ownShare, _ := series.measureCores(startTime, endTime) // It exceeds the machine's share under limits.cores.
	busyShare, stolenShare := m.machineSeries[series[0].Host].measureCores(startTime, endTime)
	sentRate = divide(sum.SentBytes, seconds)
	link = divide(sentRate, m.linkRates[store.String()])
	return min(1, max(ownShare, busyShare+stolenShare)), min(1, link), min(1, divide(sum.SyncSeconds, seconds)), sentRate
}

func (m *merger) measureDepots(
	savedUnits []unitRecord, faultyDepots protocol.DepotSet, startTime, endTime time.Time,
) (usage DepotUsage) {
	stores := slices.DeleteFunc(m.listHonestStores(faultyDepots), func(store devnet.Node) bool {
		return len(m.nodeSeries[store.String()]) == 0
	})
	hosts := map[string]bool{}
	var sentRates, syncShares []float64
	for _, store := range stores {
		_, _, syncShare, sentRate := m.measureStore(store, startTime, endTime)
		sentRates, syncShares = append(sentRates, sentRate), append(syncShares, syncShare)
		hosts[m.nodeSeries[store.String()][0].Host] = true
	}
	usage.MachineUsage = m.measureMachines(hosts, startTime, endTime)
	usage.SentBytesPerSecond, usage.SyncShare = newRange(sentRates), newRange(syncShares)

	var waitingShares [stageCount]float64
	intervalCount := min(max(1, endTime.Sub(startTime)/sampleInterval), maxIntervalCount)
	interval, weight := endTime.Sub(startTime)/intervalCount, divide(1, float64(intervalCount)*float64(len(stores)))
	for index := range intervalCount {
		intervalStart := startTime.Add(index * interval)
		stageSeconds, totalSeconds := sumStageSeconds(savedUnits, intervalStart, intervalStart.Add(interval))
		for _, store := range stores {
			cores, link, disk, _ := m.measureStore(store, intervalStart, intervalStart.Add(interval))
			utilization := max(cores, link, disk)
			switch utilization {
			case cores:
				usage.ComputingShare += weight * cores
			case link:
				usage.SendingShare += weight * link
			default:
				usage.DiskShare += weight * disk
			}
			for stage, seconds := range stageSeconds {
				waitingShares[stage] += weight * (1 - utilization) * divide(seconds, totalSeconds)
			}
		}
	}
	usage.WaitingShares = nameStages(waitingShares, 1)
	return usage
}
