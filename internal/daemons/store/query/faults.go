package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/unitreports"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// UnitReports is the part of unitreports.Registry that queries read.
type UnitReports interface {
	FindReport(unit protocol.PublicKey) *protocol.UnitReport
}

// UnitCondition tells whether a unit contributes.
type UnitCondition string

// Conditions of a unit.
const (
	// ConditionFailing means that no update has followed a reported failure, or that the last update was excluded.
	ConditionFailing UnitCondition = "failing"
	// ConditionSilent means that the unit has missed several rounds without a cause, or has stopped reporting it.
	ConditionSilent UnitCondition = "silent"
	// ConditionNew means that the unit has no update, and has not been sampled often enough to be silent.
	ConditionNew       UnitCondition = "new"
	ConditionReporting UnitCondition = "reporting"
)

// UnitHealth combines the ledger's record of a unit with what the unit reports about itself.
type UnitHealth struct {
	Unit      protocol.Unit `json:"unit"`
	Condition UnitCondition `json:"condition"`
	// Cause is a protocol.FailureCause or a protocol.ExclusionRule for ConditionFailing.
	Cause string `json:"cause,omitempty"`
	// MissingSensorKey is the setting without which a unit with protocol.CauseData cannot read its sensor file.
	MissingSensorKey string `json:"missing_sensor_key,omitempty"`
	// MissedCount counts the rounds since the last update that sampled the unit, apart from
	// outages. It covers at least the last activityWindow rounds.
	MissedCount uint64 `json:"missed_count"`
	// OutageCount counts those that show a fault of the network: they saved no update at all, or they saved
	// too few, unlike the round before. It includes a first miss next to such a round.
	OutageCount uint64 `json:"outage_count"`
	// Release is empty if the unit has not reported it.
	Release         string             `json:"release,omitempty"`
	LastUpdateRound uint64             `json:"last_update_round,omitzero"`
	LastUpdateTime  protocol.Timestamp `json:"last_update_time_ms,omitzero"`
	LastReportRound uint64             `json:"last_report_round,omitzero"`
}

// activityIndex holds the units whose last sampled round did not count, up to summaryCount.
type activityIndex struct {
	summaryCount uint64
	units        map[protocol.PublicKey]unitActivity
	// wasPartial is true if the last round was void although it saved updates, and wasOutage if it saved none or was skipped.
	wasPartial, wasOutage bool
	// firstMisses holds the units whose only missed round is the last one.
	firstMisses []protocol.PublicKey
}

type unitActivity struct {
	missedCount, outageCount uint64
	// excusedCount counts the rounds of outageCount that were only next to an outage.
	excusedCount int
	// exclusion is the rule that excluded the last update, if any.
	exclusion protocol.ExclusionRule
}

func (l *Ledger) advanceActivity() error {
	index, count := l.activity, l.snapshot.State.SummaryCount
	if start := count - min(count, activityWindow); index.units == nil || index.summaryCount < start {
		*index = activityIndex{summaryCount: start, units: map[protocol.PublicKey]unitActivity{}}
	}
	summaries, err := l.summaries.ListSummaries(index.summaryCount, count)
	for _, summary := range summaries {
		if summary.SampledCount > 0 {
			manifest, err := ledgerdb.LoadObject[protocol.Manifest](l.db, summary.Manifest)
			if err != nil {
				return err
			}
			index.addManifest(manifest, summary.Outcome == protocol.OutcomeVoid)
		} else if summary.Reason == protocol.ReasonSkipped {
			index.excuseFirstMisses()
			index.wasOutage = true
		}
		index.summaryCount++
	}
	return err
}

// addManifest takes a void round with updates for the start or end of an outage. If such rounds
// continue, the depots are saving, and the missing units are the cause.
func (i *activityIndex) addManifest(manifest *protocol.Manifest, isVoid bool) {
	isPartial := isVoid && len(manifest.Updates) > 0
	isOutage := len(manifest.Updates) == 0 || isPartial && !i.wasPartial
	if isOutage {
		i.excuseFirstMisses()
	}
	i.firstMisses = nil
	for _, key := range manifest.Sample {
		activity := i.units[key]
		if isOutage {
			activity.outageCount++
		} else {
			activity.missedCount++
		}
		i.units[key] = activity
		if !isOutage && activity.missedCount == 1 {
			i.firstMisses = append(i.firstMisses, key)
		}
	}
	for _, update := range manifest.Updates {
		delete(i.units, update.Unit)
	}
	for _, exclusion := range manifest.Exclusions {
		i.units[exclusion.Unit] = unitActivity{exclusion: exclusion.Rule}
	}
	if i.wasOutage {
		i.excuseFirstMisses()
	}
	i.wasPartial, i.wasOutage = isPartial, len(manifest.Updates) == 0
}

// excuseFirstMisses attributes i.firstMisses to an adjacent outage, which may begin or end in an aggregated round.
// It does so at most twice for a unit, so that frequent outages hide no dead one.
func (i *activityIndex) excuseFirstMisses() {
	for _, key := range i.firstMisses {
		if activity := i.units[key]; activity.missedCount == 1 && activity.excusedCount < 2 {
			activity.missedCount, activity.outageCount, activity.excusedCount = 0, activity.outageCount+1, activity.excusedCount+1
			i.units[key] = activity
		}
	}
	i.firstMisses = nil
}

// assessUnit follows advanceActivity, and considers only finished rounds.
func (l *Ledger) assessUnit(key protocol.PublicKey, minMissedCount uint64) (UnitHealth, error) {
	status, activity := unitreports.UnitStatus{Report: l.reports.FindReport(key)}, l.activity.units[key]
	health := UnitHealth{Unit: l.getUnit(key), Condition: ConditionNew, MissedCount: activity.missedCount, OutageCount: activity.outageCount}
	locations, err := l.db.ListUnitUpdates(key, l.getNetworkRound(), 1)
	if len(locations) > 0 {
		status.LastUpdateRound, health.LastUpdateRound, health.Condition = locations[0].Round, locations[0].Round, ConditionReporting
	}
	health.Release = status.GetSoftware().Release
	if status.Report != nil {
		health.LastReportRound = status.Report.Round
	}
	hasMissedReport := l.getNetworkRound() > health.LastReportRound+protocol.UnitReportInterval+reportDelayRounds
	cause := status.GetFailureCause()
	// A unit cannot tell its own link from an outage of the depots, and may need a round to recover from that.
	if cause == protocol.CauseLink && activity.missedCount <= min(activity.outageCount, 1) {
		cause = ""
	}
	switch {
	// The unit knows this before it is sampled.
	case status.Report != nil && status.Report.MissingSensorKey != "" && status.LastUpdateRound <= status.Report.Round && !hasMissedReport:
		health.Condition, health.Cause = ConditionFailing, string(protocol.CauseData)
		health.MissingSensorKey = status.Report.MissingSensorKey
	case cause != "" && (!hasMissedReport || activity.missedCount < minMissedCount):
		health.Condition, health.Cause = ConditionFailing, string(cause)
	case activity.missedCount >= minMissedCount:
		health.Condition = ConditionSilent
	case activity.exclusion != "":
		health.Condition, health.Cause = ConditionFailing, string(activity.exclusion)
	}
	return health, err
}

// findFailure returns the failure in the last report of the unit with key, unless an update of the
// unit lies between that failure and round. A unit repeats an unchanged cause only once a day.
func (l *Ledger) findFailure(key protocol.PublicKey, round uint64) *protocol.UnitFailure {
	report := l.reports.FindReport(key)
	if report == nil || report.LastFailure.Cause == "" {
		return nil
	}
	failure := &report.LastFailure
	updates, err := l.db.ListUnitUpdates(key, max(round, failure.Round)+1, 1)
	if round != failure.Round && (err != nil || len(updates) > 0 && updates[0].Round >= min(round, failure.Round)) {
		return nil
	}
	return failure
}

// addUpdateTimes sets LastUpdateTime to the end of the round, and reads each summary once.
func (l *Ledger) addUpdateTimes(units []UnitHealth) error {
	times := map[uint64]protocol.Timestamp{0: 0}
	for index := range units {
		round := units[index].LastUpdateRound
		if _, isKnown := times[round]; !isKnown {
			// The default task has been in every round. While it is overdue, its deadline stands for the later ones.
			state := &l.view.Snapshot.SelectTask(protocol.DefaultTask).State
			if times[round] = state.ToWallTime(state.Round.Deadline); round < state.Round.Number {
				summary, err := l.db.FindSummary(round)
				if err != nil {
					return err
				}
				times[round] = summary.GetWallTime()
			}
		}
		units[index].LastUpdateTime = times[round]
	}
	return nil
}

func (l *Ledger) describeUnitHealth(key protocol.PublicKey) (*UnitHealth, error) {
	if err := l.advanceActivity(); err != nil {
		return nil, err
	}
	health, err := l.assessUnit(key, DefaultMinMissedCount)
	if err != nil {
		return nil, err
	}
	units := []UnitHealth{health}
	return &units[0], l.addUpdateTimes(units)
}

// faultListID identifies a cached result of listFaultyUnits.
type faultListID struct {
	task                  protocol.TaskName
	round, minMissedCount uint64
}

// listFaultyUnits returns the active units that are failing or silent, by name. The list changes
// once per round, and the caller must not modify it.
func (l *Ledger) listFaultyUnits(minMissedCount uint64) ([]UnitHealth, error) {
	if minMissedCount == 0 {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "min_missed is 0, expected at least 1")
	}
	id := faultListID{l.task, l.getNetworkRound(), minMissedCount}
	if units, isCached := l.faultLists.Get(id); isCached {
		return units, nil
	}
	if err := l.advanceActivity(); err != nil {
		return nil, err
	}
	faults := map[protocol.PublicKey]UnitHealth{}
	for _, unit := range l.snapshot.Units.Active {
		activity, report := l.activity.units[unit.Key], l.reports.FindReport(unit.Key)
		hasReportedFault := report != nil && (report.LastFailure.Cause != "" || report.MissingSensorKey != "")
		if activity.missedCount < minMissedCount && activity.exclusion == "" && !hasReportedFault {
			continue
		}
		health, err := l.assessUnit(unit.Key, minMissedCount)
		if err != nil {
			return nil, err
		}
		if health.Condition == ConditionFailing || health.Condition == ConditionSilent {
			faults[unit.Key] = health
		}
	}
	units := make([]UnitHealth, 0, len(faults))
	for _, key := range l.sortByName(slices.Collect(maps.Keys(faults))) {
		units = append(units, faults[key])
	}
	if err := l.addUpdateTimes(units); err != nil {
		return nil, err
	}
	l.faultLists.Add(id, units)
	return units, nil
}

// FaultyUnits is a page of the silent and failing units.
type FaultyUnits struct {
	// Counts holds the number of units for each cause, and for "silent".
	Counts map[string]int   `json:"counts"`
	Units  Page[UnitHealth] `json:"units"`
}

// ListFaultyUnits returns the page at offset of the units that are failing, or have missed at least
// minMissedCount sampled rounds.
func (l *Ledger) ListFaultyUnits(minMissedCount, offset uint64) (*FaultyUnits, error) {
	units, err := l.listFaultyUnits(minMissedCount)
	result := &FaultyUnits{Counts: map[string]int{}, Units: buildPage(units, offset, func(unit UnitHealth) UnitHealth { return unit })}
	for index := range units {
		result.Counts[cmp.Or(units[index].Cause, string(ConditionSilent))]++
	}
	return result, err
}
