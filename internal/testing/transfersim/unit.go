package transfersim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// unit is a sampled unit that has never measured its link or any depot.
type unit struct {
	*simulation
	host
	trainingTime time.Duration
	willUpload   bool
	// victimRank is uniform in 0 to 1.
	victimRank float64
	// segmentCount is the number of segments that have crossed the link.
	segmentCount int

	// race is nil outside the download and the upload. idleDepots is the order in which it asks.
	race       *flow.Race
	idleDepots []int
	attempts   []*attempt
	active     *attempt
	hasTimer   bool

	downloadedCount int
	// submitTime is zero until the upload begins.
	submitTime time.Time
	witnesses  flow.Witnesses
	// heldCounts and jobs hold the state of the unit's blob at each depot.
	heldCounts [protocol.DepotCount]int
	jobs       [protocol.DepotCount]*job
}

func startUnit(s *simulation, random *rand.Rand, willUpload bool) *unit {
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Float64() * float64(limit)) }
	u := &unit{
		simulation: s, host: host{bytesPerSecond: s.MinUnitRate + random.Float64()*(s.MaxUnitRate-s.MinUnitRate)},
		trainingTime: drawDuration(s.MaxTrainingTime), willUpload: willUpload, victimRank: random.Float64(),
		idleDepots: random.Perm(protocol.DepotCount),
	}
	if index := slices.IndexFunc(u.idleDepots, s.FaultyDepots.Contains); random.IntN(2) == 0 && index > 0 {
		u.idleDepots[0], u.idleDepots[index] = u.idleDepots[index], u.idleDepots[0]
	}
	s.scheduleEvent(drawDuration(s.MaxArrivalDelay), func() { u.startRace(0) })
	return u
}

func (u *unit) startRace(knownRate float64) {
	config := flow.NewRaceConfig(u.Period)
	config.KnownRate = knownRate
	u.race = flow.NewRace(config)
	u.askDepots()
}

// askDepots asks the depots that are due. It is called after every change of the race.
func (u *unit) askDepots() {
	if u.race == nil || len(u.idleDepots) == 0 {
		return
	}
	if delay := u.race.GetAskTime().Sub(u.now); delay > 0 {
		if !u.hasTimer {
			u.hasTimer = true
			u.scheduleEvent(min(delay, 100*time.Millisecond), func() { u.hasTimer = false; u.askDepots() })
		}
		return
	}
	slices.SortStableFunc(u.idleDepots, func(a, b int) int { return cmp.Compare(min(u.witnesses[b], 1), min(u.witnesses[a], 1)) })
	asked := &attempt{unit: u, store: u.stores[u.idleDepots[0]], onAccept: func() {}, onDisconnect: func() {}}
	u.idleDepots, u.attempts = u.idleDepots[1:], append(u.attempts, asked)
	u.race.RecordAsk(u.now)
	asked.sendRequest()
	u.askDepots()
}

func (u *unit) endRace() {
	u.race.RecordEnd(u.now)
	for u.race, u.active = nil, nil; len(u.attempts) > 0; {
		u.attempts[0].disconnect()
	}
}

// finishDownload starts the upload, at the depot that served the download.
func (u *unit) finishDownload(depotIndex int) {
	race := u.race
	u.endRace()
	u.idleDepots = append([]int{depotIndex}, slices.DeleteFunc(u.idleDepots, func(other int) bool { return other == depotIndex })...)
	if u.willUpload {
		u.scheduleEvent(u.trainingTime, func() {
			u.submitTime = u.now
			u.startRace(race.GetRate())
		})
	}
}

func (u *unit) receiveReceipt() {
	if u.race != nil {
		u.endRace()
		u.delays = append(u.delays, u.now.Sub(u.submitTime)-computeDuration(u.ContentSize, u.bytesPerSecond))
	}
}
