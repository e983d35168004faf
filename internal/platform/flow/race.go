package flow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// RaceConfig describes the link and the urgency of a Race.
type RaceConfig struct {
	// HedgeDelay is how long a source may be silent before another is asked.
	HedgeDelay time.Duration
	// ResultDelay is how long a source that has all bytes may take for its result.
	ResultDelay time.Duration
	// TargetDuration is the duration of a transfer for which no faster source is sought.
	TargetDuration time.Duration
	// KnownRate is Race.GetRate of an earlier transfer, in bytes per second, or zero.
	KnownRate float64
}

// NewRaceConfig returns the timing of a client in a network with roundPeriod.
func NewRaceConfig(roundPeriod time.Duration) RaceConfig {
	hedgeDelay := min(max(roundPeriod/racesPerPeriod, minRaceHedgeDelay), maxRaceHedgeDelay)
	return RaceConfig{HedgeDelay: hedgeDelay, ResultDelay: resultDelayFactor * hedgeDelay, TargetDuration: max(targetDurationFactor*hedgeDelay, roundPeriod/racesPerPeriod)}
}

// Race decides which source performs a resumable transfer, although a hostile source can look busy
// and a slow source looks like a slow link.
//
// A client waits in the queues of several sources, of which at least one is honest. The first that
// grants its turn becomes active, and only that one moves bytes. It stays active while it keeps up
// with the faster of the two sources before it: if it is hostile, one of those was honest.
type Race struct {
	config RaceConfig
	// measurements holds the latest rate of each source that was active, newest last.
	measurements []measurement
	// waitingCount sources have been asked and have not answered, the last at askTime.
	waitingCount int
	askTime      time.Time
	// turnCount sources have become active, and completionCount of them got all bytes.
	turnCount, completionCount int
	// active is nil while no source moves bytes.
	active *turn
}

type measurement struct {
	sourceID int
	rate     float64
}

// turn is the time during which one source is active.
type turn struct {
	sourceID  int
	startTime time.Time
	size      int
	// Each byte postpones dueTime by 1/minRate, to at most maxLead after the present.
	dueTime time.Time
	minRate float64
	maxLead time.Duration
	// isComparison is set if no rate is known, so that the turn should last long enough to give one.
	isComparison bool
	// isMeasured is set when the rate of the turn has been recorded.
	isMeasured bool
}

// NewRace returns a race that has asked no source.
func NewRace(config RaceConfig) *Race { return &Race{config: config} }

// GetAskTime returns when to ask a further source. The delay grows once an honest one must be
// among those asked, and from then on only spreads the load.
func (r *Race) GetAskTime() (askTime time.Time) {
	if r.waitingCount > 0 {
		askTime = r.askTime.Add(r.config.HedgeDelay << min(2*max(0, r.waitingCount-protocol.MaxFaultyDepots), maxAskDelayDoublings))
	}
	if r.active != nil && r.active.dueTime.After(askTime) {
		return r.active.dueTime
	}
	return askTime
}

// RecordAsk records a request to a source, which ends with RecordGrant or RecordRefusal.
func (r *Race) RecordAsk(now time.Time) { r.waitingCount, r.askTime = r.waitingCount+1, now }

// RecordRefusal records that a request failed before its grant.
func (r *Race) RecordRefusal() { r.waitingCount-- }

// RecordGrant records that a source is ready to move remainingSize bytes, and reports whether it
// replaces the active one. The stores of a depot share their sourceID.
func (r *Race) RecordGrant(now time.Time, sourceID, remainingSize int) (isActive bool) {
	if r.waitingCount--; r.active != nil && now.Before(r.active.dueTime) {
		return false
	}
	r.RecordEnd(now)
	targetRate := float64(max(remainingSize, protocol.SegmentSize)) / r.config.TargetDuration.Seconds()
	minRate := min(targetRate, minRateFraction*r.getReferenceRate(sourceID))
	// Progress arrives in segments. Each change of the source wastes what is in flight, so changes
	// become rarer once an honest source must have been among them.
	r.turnCount++
	maxLead := (r.config.HedgeDelay + computeDuration(min(remainingSize, protocol.SegmentSize), minRate)) * time.Duration(max(1, r.turnCount-protocol.MaxFaultyDepots))
	maxLead = min(maxLead, maxLeadFactor*r.config.TargetDuration)
	r.active = &turn{sourceID: sourceID, startTime: now, dueTime: now.Add(maxLead), minRate: minRate, maxLead: maxLead}
	r.active.isComparison = math.IsInf(r.getReferenceRate(sourceID), 1)
	return true
}

// getReferenceRate returns the highest rate of the last two sources other than sourceID. The known
// rate stands in for a missing one.
func (r *Race) getReferenceRate(sourceID int) (rate float64) {
	comparedCount := 0
	for _, other := range slices.Backward(r.measurements) {
		if other.sourceID != sourceID && comparedCount < protocol.MaxFaultyDepots {
			rate, comparedCount = max(rate, other.rate), comparedCount+1
		}
	}
	if comparedCount < protocol.MaxFaultyDepots {
		return max(rate, cmp.Or(r.config.KnownRate, math.Inf(1)))
	}
	return rate
}

// RecordProgress records that the active source has moved size more bytes, and reports whether it is so
// far ahead that the waiting requests should end. Their turns would be wasted, and stores serve a
// resumed transfer first anyway.
func (r *Race) RecordProgress(now time.Time, size int) (isSettled bool) {
	active := r.active
	if active.size += size; active.isComparison && active.size <= minComparedSegments*protocol.SegmentSize {
		active.dueTime = active.startTime.Add(min(max(active.maxLead, now.Sub(active.startTime)+active.maxLead*3/4), minComparedSegments*active.maxLead))
	}
	active.dueTime = now.Add(min(active.dueTime.Sub(now)+computeDuration(size, active.minRate), active.maxLead))
	return (!active.isComparison || active.size > 2*minComparedSegments*protocol.SegmentSize) && active.dueTime.Sub(now) > active.maxLead/2
}

// RecordCompletion records that the active source has all bytes and owes a result. Asking another
// for it costs no bytes, so the wait is short until two sources have been late.
func (r *Race) RecordCompletion(now time.Time) {
	r.recordRate(now)
	r.completionCount++
	r.active.dueTime = now.Add(r.config.ResultDelay << min(max(0, r.completionCount-protocol.MaxFaultyDepots), maxResultDelayDoublings))
}

// RecordEnd records that the active source, if any, has ended.
func (r *Race) RecordEnd(now time.Time) {
	r.recordRate(now)
	r.active = nil
}

func (r *Race) recordRate(now time.Time) {
	active := r.active
	if active == nil || active.isMeasured {
		return
	}
	active.isMeasured = true
	// Up to a segment is under way. A rate that is too high costs another change of the source, but
	// one that is too low lets a hostile source keep the whole transfer.
	rate := float64(active.size+protocol.SegmentSize) / max(now.Sub(active.startTime), r.config.HedgeDelay).Seconds()
	r.measurements = slices.DeleteFunc(r.measurements, func(other measurement) bool { return other.sourceID == active.sourceID })
	r.measurements = append(r.measurements, measurement{sourceID: active.sourceID, rate: rate})
}

// GetRate returns the rate of the link. One source can raise it, but only three can lower it.
func (r *Race) GetRate() (rate float64) {
	if len(r.measurements) < protocol.WeakQuorum {
		rate = r.config.KnownRate
	}
	for _, recent := range r.measurements[max(0, len(r.measurements)-protocol.WeakQuorum):] {
		rate = max(rate, recent.rate)
	}
	return rate
}
