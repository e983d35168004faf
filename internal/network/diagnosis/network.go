package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// NetworkState tells whether a network trains.
type NetworkState string

// States of a network. It trains while it is healthy or degraded.
const (
	NetworkHealthy  NetworkState = "healthy"
	NetworkDegraded NetworkState = "degraded"
	NetworkStalled  NetworkState = "stalled"
	// NetworkUnknown means that the observer cannot tell its own fault from one of the network.
	NetworkUnknown NetworkState = "unknown"
)

// HealthCause explains a NetworkState.
type HealthCause string

// Causes, which docs/operations.md explains.
const (
	CauseNone              HealthCause = "none"
	CauseDepotsUnreachable HealthCause = "depots_unreachable"
	CauseObserverBehind    HealthCause = "observer_behind"
	CauseTooFewValidators  HealthCause = "too_few_validators"
	CauseNoBlocks          HealthCause = "no_blocks"
	CauseFutureBlockTime   HealthCause = "future_block_time"
	CauseTooFewStores      HealthCause = "too_few_stores"
	CauseModelOverdue      HealthCause = "model_overdue"
	CauseTooFewUpdates     HealthCause = "too_few_updates"
	CauseDistantDeadline   HealthCause = "distant_deadline"
	CauseDamagedDatabase   HealthCause = "damaged_database"
	CauseOverload          HealthCause = "overload"
	CauseDepotFaults       HealthCause = "depot_faults"
	CauseContentLost       HealthCause = "content_lost"
)

// NetworkHealth is the one verdict that status, the metrics and the explorer show.
type NetworkHealth struct {
	State NetworkState `json:"state"`
	Cause HealthCause  `json:"cause"`
	// Summary is a sentence that starts with the state. It may contain depot names.
	Summary string `json:"summary"`
	// Remedy is empty for NetworkHealthy.
	Remedy string `json:"remedy"`
	// ValidatorCount and StoreCount count the depots that report a running validator, and a
	// store that takes uploads.
	ValidatorCount int `json:"validator_count"`
	StoreCount     int `json:"store_count"`
}

// StoreReport is the unsigned answer of a store. DepotIndex comes from the roster and not from the
// answer, and is negative for a mirror. Status is nil without a valid answer.
type StoreReport struct {
	DepotIndex int
	Health     Health
	Status     *httpapi.Status
	// IsBehind is the result of that function, also if Health names another condition.
	IsBehind bool
}

// Observation is what a reader or store knows about a network. Only Reports is unverified.
type Observation struct {
	Header *protocol.Header
	// ParentTime is the time of the block before Header, or zero if that is not available.
	ParentTime protocol.Timestamp
	State      *protocol.State
	Parameters *protocol.Parameters
	Roster     *protocol.Roster
	// Tasks holds at least those that are active or overdue.
	Tasks   []TaskObservation
	Reports []StoreReport
	// ReportAge is the time since Reports was requested, if Header is more recent than that.
	ReportAge protocol.Milliseconds
	// IdleDuration is the time for which the observer has waited for the block after Header, or zero.
	IdleDuration protocol.Milliseconds
	// LocalTime is the observer's clock. It counts only if fewer than five depots report theirs.
	LocalTime protocol.Timestamp
}

// ComputeMedianTime returns the median of the depots' clocks. Any two depots cannot move the median
// of five outside the honest values, so isKnown is false with fewer.
func ComputeMedianTime(committee protocol.Committee, reports []StoreReport) (median protocol.Timestamp, isKnown bool) {
	return computeMedian(committee, reports, func(status *httpapi.Status) protocol.Timestamp { return status.Time })
}

// ComputeMedianHeldTime is ComputeMedianTime without a step that the validators ignore.
func ComputeMedianHeldTime(committee protocol.Committee, reports []StoreReport) (median protocol.Timestamp, isKnown bool) {
	return computeMedian(committee, reports, getHeldTime)
}

// getHeldTime returns the clock of a store without a step that the validators ignore.
func getHeldTime(status *httpapi.Status) protocol.Timestamp {
	return status.Time.Add(-status.IgnoredClockStep)
}

func computeMedian(committee protocol.Committee, reports []StoreReport,
	getTime func(*httpapi.Status) protocol.Timestamp,
) (median protocol.Timestamp, isKnown bool) {
	times := listDepotValues(reports, getTime)
	if len(times) < committee.GetWriteQuorum() {
		return 0, false
	}
	return times[len(times)/2], true
}

// listDepotValues returns, in descending order, the greatest value of each depot that answered.
func listDepotValues[Value cmp.Ordered](reports []StoreReport, getValue func(*httpapi.Status) Value) []Value {
	byDepot := map[int]Value{}
	for _, report := range reports {
		if report.Status == nil || report.DepotIndex < 0 {
			continue
		}
		if previous, isKnown := byDepot[report.DepotIndex]; !isKnown || getValue(report.Status) > previous {
			byDepot[report.DepotIndex] = getValue(report.Status)
		}
	}
	values := slices.Collect(maps.Values(byDepot))
	slices.Sort(values)
	slices.Reverse(values)
	return values
}

// AssessNetwork returns one verdict. Signed blocks decide whether the ledger and
// the rounds advance. Reports name the cause, and declare a stall only where three depots, and so
// an honest one, are at fault. Two hostile depots can therefore only make themselves look faulty.
func AssessNetwork(observation *Observation) NetworkHealth {
	a := newAssessment(observation)
	findings := []*NetworkHealth{
		a.checkBlocks(), a.checkBlockTime(), a.checkStores(), a.checkModel(), a.checkUpdates(), a.checkObserver(),
		a.checkDatabases(), a.checkDepots(), a.checkContent(), a.checkOverdueTasks(), a.checkDeadline(),
	}
	findings = slices.DeleteFunc(findings, func(finding *NetworkHealth) bool { return finding == nil })
	health := a.describeHealthy()
	if len(findings) > 0 {
		health = combineFindings(findings)
	}
	health = a.addLimitingResources(health)
	health.ValidatorCount, health.StoreCount = a.validators.Len(), a.stores.Len()
	return *health
}

// combineFindings returns the first of findings that is not degraded, or else the first. It appends the texts of the
// degraded ones, so that none hides another, unless the verdict itself says which depots are down.
func combineFindings(findings []*NetworkHealth) *NetworkHealth {
	health := findings[max(0, slices.IndexFunc(findings, func(f *NetworkHealth) bool { return f.State != NetworkDegraded }))]
	namesDepots := health.State == NetworkUnknown || health.Cause == CauseTooFewValidators || health.Cause == CauseTooFewStores
	for _, finding := range findings {
		if finding != health && finding.State == NetworkDegraded && (!namesDepots || finding.Cause != CauseDepotFaults) {
			_, description, _ := strings.Cut(finding.Summary, ": ")
			health.Summary, health.Remedy = health.Summary+"; "+description, health.Remedy+" "+finding.Remedy
		}
	}
	return health
}

// DescribeUnreachableNetwork returns the verdict of an observer that reaches too few depots.
func DescribeUnreachableNetwork(committee protocol.Committee, reports []StoreReport) NetworkHealth {
	sets := collectDepotSets(reports)
	health := newHealth(NetworkUnknown, CauseDepotsUnreachable, "Check the link of this machine. If it works, training has stopped: start the other depots.",
		"no recent block is known, and %d of %d depots answer", sets.answering.Len(), committee.Len())
	if sets.answering == 0 && slices.ContainsFunc(reports, func(report StoreReport) bool { return report.Status != nil }) { // Only mirrors were asked.
		health = newHealth(NetworkUnknown, CauseDepotsUnreachable, "Omit --store, or add --wait, to ask the depots.",
			"no recent block is known, and no depot was asked for its condition")
	}
	health.ValidatorCount, health.StoreCount = sets.validators.Len(), sets.stores.Len()
	return *health
}

// depotSets classifies depots by the reports of their stores.
type depotSets struct {
	answering, validators, stores, damaged, faulty, withLosses, withUnstoredBlocks protocol.DepotSet
}

func collectDepotSets(reports []StoreReport) (sets depotSets) {
	for _, report := range reports {
		addIf := func(set *protocol.DepotSet, condition bool) {
			if condition && report.DepotIndex >= 0 {
				*set = set.Add(report.DepotIndex)
			}
		}
		addIf(&sets.faulty, report.Health != HealthOK)
		if status := report.Status; status != nil {
			addIf(&sets.answering, true)
			addIf(&sets.withLosses, status.LostBlobCount > 0 || status.LostModelFileCount > 0)
			addIf(&sets.withUnstoredBlocks, status.Unstored != nil)
			addIf(&sets.validators, status.IsValidatorReachable)
			addIf(&sets.stores, !status.IsDiskFull)
			addIf(&sets.damaged, status.DamagedDatabaseCount > 0 || status.ValidatorDamagedDatabaseCount > 0)
		}
	}
	return sets
}

type assessment struct {
	committee protocol.Committee
	*Observation
	depotSets
	// now is the ledger time.
	now protocol.Timestamp
}

func newAssessment(observation *Observation) *assessment {
	wallTime := observation.LocalTime
	if median, isKnown := ComputeMedianHeldTime(observation.Roster.GetCommittee(), observation.Reports); isKnown {
		wallTime = median.Add(observation.ReportAge)
	}
	return &assessment{committee: observation.Roster.GetCommittee(), Observation: observation, depotSets: collectDepotSets(observation.Reports), now: wallTime.Add(observation.State.TimeOffset)}
}

func newHealth(state NetworkState, cause HealthCause, remedy, format string, arguments ...any) *NetworkHealth {
	title := strings.ToUpper(string(state[:1])) + string(state[1:])
	return &NetworkHealth{State: state, Cause: cause, Summary: title + ": " + fmt.Sprintf(format, arguments...), Remedy: remedy}
}

func formatDuration(duration protocol.Milliseconds) string {
	if days := duration.ToDuration() / (24 * time.Hour); days >= 2 {
		return fmt.Sprintf("%d days", days)
	}
	return duration.ToDuration().Round(time.Second).String()
}

func (a *assessment) formatNames(depots protocol.DepotSet) string {
	var names []string
	for depotIndex := range depots.All() {
		names = append(names, a.Roster[depotIndex].Name)
	}
	return strings.Join(names, ", ")
}

func (a *assessment) describeHealthy() *NetworkHealth {
	if a.answering == 0 {
		return newHealth(NetworkHealthy, CauseNone, "", "the ledger is current; no depot was asked for its condition")
	}
	return newHealth(NetworkHealthy, CauseNone, "", "the ledger is current, and all %d depots are up", a.committee.Len())
}

// hasFutureBlockTime allows for clocks that differ by max_clock_skew, and a leader that adds as much again.
func (a *assessment) hasFutureBlockTime() bool {
	return a.Header.Time > a.now.Add(2*a.Parameters.MaxClockSkew)
}

func (a *assessment) checkBlocks() *NetworkHealth {
	blockTime, idleDuration := a.Header.Time, a.IdleDuration
	claims := listDepotValues(a.Reports, func(status *httpapi.Status) protocol.Timestamp { return status.BlockTime })
	if len(claims) >= a.committee.GetWeakQuorum() && claims[a.committee.GetWeakQuorum()-1] > blockTime {
		blockTime, idleDuration = claims[a.committee.GetWeakQuorum()-1], 0 // An honest depot has a block that is at least as late.
	}
	age, viewTimeout := protocol.Milliseconds(a.now-blockTime), a.Parameters.ViewTimeout
	maxIdleDuration := idleBlockInterval + protocol.Milliseconds(a.committee.GetWeakQuorum()+1)*viewTimeout
	// A leader may backdate its block by max_clock_skew and its view's timeout, by a clock that is behind.
	isOverdue := idleDuration > maxIdleDuration || age > maxIdleDuration+viewTimeout+2*a.Parameters.MaxClockSkew
	isDue := isOverdue || age > idleBlockInterval+viewTimeout || a.hasFutureBlockTime()
	switch {
	case isDue && a.answering.Len() >= a.committee.GetWeakQuorum() && a.validators.Len() < a.committee.GetQuorum():
		return newHealth(NetworkStalled, CauseTooFewValidators,
			fmt.Sprintf("Start the daemons or restore the links of %s. Rounds then resume by themselves.", a.formatNames(^a.validators)),
			"%d of %d validators are up, and %d are needed", a.validators.Len(), a.committee.Len(), a.committee.GetQuorum())
	case isOverdue && a.answering.Len() < a.committee.GetWeakQuorum():
		return new(DescribeUnreachableNetwork(a.committee, a.Reports))
	case isOverdue && a.withUnstoredBlocks.Len() >= a.committee.GetWeakQuorum() && a.checkStores() != nil:
		return a.checkStores() // An honest store has later blocks than it can serve.
	case isOverdue:
		description := "no block for " + formatDuration(max(age, idleDuration))
		if blockTime == 0 {
			description = "the first block is not committed yet"
		}
		return newHealth(NetworkStalled, CauseNoBlocks, "Check /readyz, the clock and the disk of each validator, and the links between them.",
			"%s, although %d depots report a running validator", description, a.validators.Len())
	case a.Header.Time < blockTime.Add(-maxBlockTimeLag):
		return newHealth(NetworkUnknown, CauseObserverBehind, "Use another depot until this one has caught up.",
			"other depots commit blocks, but this copy of the ledger is behind")
	default:
		return nil
	}
}

func (a *assessment) checkBlockTime() *NetworkHealth {
	if !a.hasFutureBlockTime() {
		return nil
	}
	state, effect := NetworkDegraded, "rounds may stall when validators restart"
	// Validators whose clocks are behind the ledger add the least possible time to each block.
	if a.Header.Time == a.ParentTime+1 {
		state, effect = NetworkStalled, fmt.Sprintf("round %d cannot reach its deadline", a.State.Round.Number)
	}
	return newHealth(state, CauseFutureBlockTime, "Correct the clocks or, if they are correct, run `fedledger proposal create time-offset`.",
		"the last block is %s ahead of the depots' clocks, so %s", formatDuration(protocol.Milliseconds(a.Header.Time-a.now)), effect)
}

// findDepotsReachedByOthers returns the depots that three depots, and so an honest one, report as live.
func (a *assessment) findDepotsReachedByOthers() (reached protocol.DepotSet) {
	for depotIndex := range a.committee.All() {
		var witnesses protocol.DepotSet
		for _, report := range a.Reports {
			if report.Status != nil && report.DepotIndex >= 0 && report.Status.LiveDepots.Contains(depotIndex) {
				witnesses = witnesses.Add(report.DepotIndex)
			}
		}
		if witnesses.Len() >= a.committee.GetWeakQuorum() {
			reached = reached.Add(depotIndex)
		}
	}
	return reached
}

// isObserverCutOff reports whether too few stores answer to vouch for the others, and none of them shows that
// too few are running. A depot that is alone cannot tell that from a fault of its own link.
func (a *assessment) isObserverCutOff() bool {
	if a.faulty == 0 || a.answering == 0 || a.answering.Len() >= a.committee.GetWeakQuorum() {
		return false
	}
	return a.answering.Len() == 1 || !slices.ContainsFunc(a.Reports, func(report StoreReport) bool {
		return report.Status != nil && report.DepotIndex >= 0 && report.Status.ActiveDepots.Len() != 1 && report.Status.ActiveDepots.Len() < int(a.Parameters.WriteQuorum)
	})
}

func (a *assessment) checkObserver() *NetworkHealth {
	if !a.isObserverCutOff() {
		return nil
	}
	return newHealth(NetworkUnknown, CauseDepotsUnreachable, "Check the link and the firewall of this machine. If they work, the other stores accept no connections.",
		"the ledger is current, but the stores of only %d of %d depots answer", a.answering.Len(), a.committee.Len())
}

// checkStores does not count a store that only the observer fails to reach.
func (a *assessment) checkStores() *NetworkHealth {
	unusable := a.faulty &^ a.stores &^ (a.findDepotsReachedByOthers() &^ a.answering)
	if a.isObserverCutOff() || a.committee.Len()-unusable.Len() >= int(a.Parameters.WriteQuorum) {
		return nil
	}
	return newHealth(NetworkStalled, CauseTooFewStores,
		fmt.Sprintf("Start the stores of %s, restore their links or free their disks. Until then no update can be saved.", a.formatNames(unusable)),
		"the stores of %d of %d depots take uploads, and %d are needed", a.stores.Len(), a.committee.Len(), a.Parameters.WriteQuorum)
}

// getRemainingTime returns the time until the deadline, which is negative after it.
func (a *assessment) getRemainingTime() protocol.Milliseconds {
	return protocol.Milliseconds(a.State.Round.Deadline - max(a.now, a.Header.Time))
}

func (a *assessment) checkModel() *NetworkHealth {
	delay := -a.getRemainingTime()
	if a.State.Round.Phase != protocol.PhaseAggregating || delay <= max(a.Parameters.RoundPeriod, idleBlockInterval) {
		return nil
	}
	return newHealth(NetworkStalled, CauseModelOverdue,
		"Start stopped stores and free full disks. If an update is lost, run `fedledger proposal create abandon ROUND`.",
		"%s has no model %s after its deadline", a.formatAwaitedRound(), formatDuration(delay))
}

func (a *assessment) checkDeadline() *NetworkHealth {
	remaining, period := a.getRemainingTime(), a.Parameters.RoundPeriod
	if remaining <= 2*period {
		return nil
	}
	return newHealth(NetworkDegraded, CauseDistantDeadline,
		"Abandoned rounds have moved the deadline. Wait, or change round_period and then abandon this round.",
		"the deadline of round %d is %s away, with a round period of %s",
		a.State.Round.Number, formatDuration(remaining), period.ToDuration())
}

func (a *assessment) checkDatabases() *NetworkHealth {
	if a.damaged == 0 {
		return nil
	}
	return newHealth(NetworkDegraded, CauseDamagedDatabase,
		"The database is rebuilt automatically. Check that disk, and afterwards delete ledger.damaged-* there.",
		"a ledger database is damaged at %s", a.formatNames(a.damaged))
}

func (a *assessment) checkDepots() *NetworkHealth {
	var faults []string
	for _, report := range a.Reports {
		if report.DepotIndex >= 0 && report.Health != HealthOK {
			faults = append(faults, a.Roster[report.DepotIndex].Name+": "+strings.ReplaceAll(string(report.Health), "_", " "))
		}
	}
	if len(faults) == 0 {
		return nil
	}
	return newHealth(NetworkDegraded, CauseDepotFaults, fmt.Sprintf(
		"Call the administrators of those depots, and postpone maintenance: training needs %d.", a.committee.GetQuorum()),
		"%d of %d depots are healthy (%s)",
		a.committee.Len()-a.faulty.Len(), a.committee.Len(), strings.Join(slices.Compact(faults), "; "))
}

func (a *assessment) checkContent() *NetworkHealth {
	if a.withLosses == 0 {
		return nil
	}
	return newHealth(NetworkDegraded, CauseContentLost, "Start any former store that may have the content. "+
		"For a lost released model, run `fedledger proposal create force-release`.",
		"no store has some saved updates or model files, according to %s", a.formatNames(a.withLosses))
}
