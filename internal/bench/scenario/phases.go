package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/protocol"
)

// PhaseReport shows where the time of one round went. The cutoff is the time at which 90% of the saved units
// held their receipt.
type PhaseReport struct {
	Limit LimitReport `json:"limit"`
	// These fields hold the times since the opening at which the sampled units finished each phase.
	Notice   Completion `json:"notice"`
	Model    Completion `json:"model"`
	LastByte Completion `json:"last_byte"`
	Receipt  Completion `json:"receipt"`
	// These fields hold the durations of single requests. Upload ends, and ReceiptWait starts, with the last byte.
	Download    Latency `json:"download_request"`
	Upload      Latency `json:"upload_request"`
	ReceiptWait Latency `json:"receipt_request"`
	// UnitShares divides the time of the saved units up to the cutoff.
	UnitShares StageValues `json:"unit_shares"`
	// Depots covers the honest depots, and LoadMachines the machines of the sampled units, up to the cutoff.
	Depots       DepotUsage   `json:"depots"`
	LoadMachines MachineUsage `json:"load_machines"`
	// First, Last and Slowest describe the saved units up to the cutoff, those after it, and the very last one.
	First   UnitGroup `json:"first_units"`
	Last    UnitGroup `json:"last_units"`
	Slowest UnitGroup `json:"slowest_unit"`
}

// Completion holds the seconds after which half, 90% and all of the units that finished a phase had done so.
type Completion struct {
	P50  Seconds `json:"p50"`
	P90  Seconds `json:"p90"`
	Last Seconds `json:"last"`
}

func (c Completion) String() string { return fmt.Sprintf("%.2f / %.2f / %.2f", c.P50, c.P90, c.Last) }

func summarizeCompletion(values []Seconds) Completion {
	return Completion{computePercentile(values, 50), computePercentile(values, 90), computePercentile(values, 100)}
}

// Latency holds the median and the 99th percentile of a duration.
type Latency struct {
	P50 Seconds `json:"p50"`
	P99 Seconds `json:"p99"`
}

func (l Latency) String() string { return fmt.Sprintf("%.2f / %.2f", l.P50, l.P99) }

func summarizeLatency(values []Seconds) Latency {
	return Latency{P50: computePercentile(values, 50), P99: computePercentile(values, 99)}
}

// The stages of a saved unit, in order. stageComputing includes fleet.training_seconds. A simulated unit has no disk.
const (
	stageNoticeWait = iota
	stageArrivalDelay
	stageDownloadWait
	stageReceiving
	stageComputing
	stageUploadWait
	stageSending
	stageReceiptWait
	stageCount
)

var stageNames = [stageCount]string{
	"waiting_for_notice", "in_arrival_delay", "waiting_for_download", "receiving", "computing", "waiting_for_upload",
	"sending", "waiting_for_receipt",
}

// StageValues maps the name of each stage to a number.
type StageValues map[string]float64

// UnitGroup holds the means of a group of saved units.
type UnitGroup struct {
	StageSeconds       StageValues `json:"stage_seconds"`
	Bytes              float64     `json:"bytes"`
	ConnectionCount    float64     `json:"connection_count"`
	FailedRequestCount float64     `json:"failed_request_count"`
	// These fields are the shares that preferred a faulty depot, and that got their receipt from one.
	FaultyPreferenceShare float64 `json:"faulty_preference_share"`
	FaultyReceiptShare    float64 `json:"faulty_receipt_share"`
	// These fields are the largest shares that got their receipt from one depot, and that ran on one machine.
	TopDepotShare   float64 `json:"top_depot_share"`
	TopMachineShare float64 `json:"top_machine_share"`
}

// unitRecord is what the phases need from the event of a sampled unit.
type unitRecord struct {
	// stageEnds holds zero for a stage that the unit did not finish.
	stageEnds                                      [stageCount]time.Time
	isSaved                                        bool
	host                                           string
	preferredDepot, receiptDepot                   int
	byteCount, connectionCount, failedRequestCount float64
}

func newUnitRecord(event *fleet.Event, isSaved bool, host string, preferredDepot int) unitRecord {
	unit := unitRecord{
		stageEnds: [...]time.Time{
			event.SeenTime, event.ArrivalTime, event.ReceiveTime, event.ModelTime, event.SubmitTime, event.SendTime,
			event.LastByteTime, {},
		},
		isSaved: isSaved, host: host, preferredDepot: preferredDepot, receiptDepot: event.DepotIndex,
		byteCount: float64(event.SentBytes + event.ReceivedBytes), connectionCount: float64(event.ConnectionCount),
		failedRequestCount: float64(event.FailoverCount),
	}
	if isSaved {
		// A transfer that is too small to detect counts as waiting, so each end is at most the next one.
		unit.stageEnds[stageReceiptWait] = event.EndTime
		for stage := stageReceiptWait - 1; stage >= 0; stage-- {
			if end, nextEnd := unit.stageEnds[stage], unit.stageEnds[stage+1]; end.IsZero() || end.After(nextEnd) {
				unit.stageEnds[stage] = nextEnd
			}
		}
	}
	return unit
}

// listDurations returns, for each unit that finished stage, the seconds since the time that getStart returns.
func listDurations(units []unitRecord, stage int, getStart func(*unitRecord) time.Time) (values []Seconds) {
	for index := range units {
		if unit := &units[index]; !unit.stageEnds[stage].IsZero() {
			values = append(values, measureSeconds(getStart(unit), unit.stageEnds[stage]))
		}
	}
	return values
}

// sumStageSeconds returns the time that the saved units spent in each stage from startTime to endTime.
func sumStageSeconds(savedUnits []unitRecord, startTime, endTime time.Time) (sums [stageCount]float64, total float64) {
	duration := max(0, endTime.Sub(startTime))
	for index := range savedUnits {
		var elapsed time.Duration
		for stage, stageEnd := range savedUnits[index].stageEnds {
			offset := min(max(elapsed, stageEnd.Sub(startTime)), duration)
			sums[stage] += (offset - elapsed).Seconds()
			elapsed = offset
		}
		total += elapsed.Seconds()
	}
	return sums, total
}

func nameStages(values [stageCount]float64, denominator float64) StageValues {
	named := StageValues{}
	for stage, value := range values {
		named[stageNames[stage]] = divide(value, denominator)
	}
	return named
}

// summarizeUnits requires savedUnits in the order of their receipts.
func summarizeUnits(savedUnits []unitRecord, openTime time.Time, faultyDepots protocol.DepotSet) (group UnitGroup) {
	if len(savedUnits) == 0 {
		return group
	}
	sums, _ := sumStageSeconds(savedUnits, openTime, savedUnits[len(savedUnits)-1].stageEnds[stageReceiptWait])
	group.StageSeconds = nameStages(sums, float64(len(savedUnits)))
	weight, depotShares, hostShares := 1/float64(len(savedUnits)), map[int]float64{}, map[string]float64{}
	for _, unit := range savedUnits {
		group.Bytes += weight * unit.byteCount
		group.ConnectionCount += weight * unit.connectionCount
		group.FailedRequestCount += weight * unit.failedRequestCount
		if faultyDepots.Contains(unit.preferredDepot) {
			group.FaultyPreferenceShare += weight
		}
		if unit.receiptDepot >= 0 && faultyDepots.Contains(unit.receiptDepot) {
			group.FaultyReceiptShare += weight
		}
		depotShares[unit.receiptDepot] += weight
		hostShares[unit.host] += weight
		group.TopDepotShare = max(group.TopDepotShare, depotShares[unit.receiptDepot])
		group.TopMachineShare = max(group.TopMachineShare, hostShares[unit.host])
	}
	return group
}

func (m *merger) buildPhases(record *roundRecord) *PhaseReport {
	openTime, endTime := record.getPeriod()
	measureCompletion := func(stage int) Completion {
		return summarizeCompletion(listDurations(record.units, stage, func(*unitRecord) time.Time { return openTime }))
	}
	measureLatency := func(previousStage, stage int) Latency {
		getStart := func(unit *unitRecord) time.Time { return unit.stageEnds[previousStage] }
		return summarizeLatency(listDurations(record.units, stage, getStart))
	}
	phases := &PhaseReport{
		Notice: measureCompletion(stageNoticeWait), Model: measureCompletion(stageReceiving),
		LastByte: measureCompletion(stageSending), Receipt: measureCompletion(stageReceiptWait),
		Download: measureLatency(stageArrivalDelay, stageReceiving), Upload: measureLatency(stageComputing, stageSending),
		ReceiptWait: measureLatency(stageSending, stageReceiptWait),
	}
	saved := slices.DeleteFunc(slices.Clone(record.units), func(unit unitRecord) bool { return !unit.isSaved })
	slices.SortFunc(saved, func(a, b unitRecord) int {
		return a.stageEnds[stageReceiptWait].Compare(b.stageEnds[stageReceiptWait])
	})
	if len(saved) > 0 {
		endTime = saved[len(saved)-1].stageEnds[stageReceiptWait]
	}
	faultyDepots, firstCount := m.findFaultyDepots(openTime, endTime), (len(saved)*90+99)/100
	cutoffTime := openTime.Add(phases.Receipt.P90.ToDuration())
	phases.Limit = m.computeLimit(record, faultyDepots, cutoffTime)
	phases.UnitShares = nameStages(sumStageSeconds(saved, openTime, cutoffTime))
	phases.Depots = m.measureDepots(saved, faultyDepots, openTime, cutoffTime)
	loadHosts := map[string]bool{}
	for _, unit := range record.units {
		loadHosts[unit.host] = true
	}
	phases.LoadMachines = m.measureMachines(loadHosts, openTime, cutoffTime)
	phases.First = summarizeUnits(saved[:firstCount], openTime, faultyDepots)
	phases.Last = summarizeUnits(saved[firstCount:], openTime, faultyDepots)
	phases.Slowest = summarizeUnits(saved[max(0, len(saved)-1):], openTime, faultyDepots)
	return phases
}

// getPeriod returns the wall times of the opening and the summary.
func (r *roundRecord) getPeriod() (openTime, endTime time.Time) {
	return r.Opening.ToWallTime(r.Opening.Round.OpenTime).ToTime(), r.Summary.GetWallTime().ToTime()
}

// findFaultyDepots returns the depots that were stopped, or under a fault between startTime and endTime. Faults
// that together hit every depot distinguish none.
func (m *merger) findFaultyDepots(startTime, endTime time.Time) protocol.DepotSet {
	var depots protocol.DepotSet
	stoppedDepots := newDepotSet(m.scenario.Depots.Stopped)
	for _, event := range m.report.Faults {
		isActive := event.StartTime.Before(endTime) && (event.EndTime.IsZero() || event.EndTime.After(startTime))
		if isActive && !(&Fault{Action: event.Action}).isProposal() {
			depots |= event.Depots
		}
	}
	if (depots | stoppedDepots) == m.scenario.getCommittee().GetMembers() {
		return stoppedDepots
	}
	return depots | stoppedDepots
}
