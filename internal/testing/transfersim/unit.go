package transfersim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// timerResolution limits the time for which a unit misses that one of its timers has moved.
const timerResolution = 100 * time.Millisecond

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
	race        *flow.Race
	idleDepots  []int
	askedDepots protocol.DepotSet
	attempts    []*attempt
	active      *attempt
	hasTimer    bool

	// pollingDepots hold a poll of the unit, and openedDepots have answered one.
	pollingDepots, openedDepots protocol.DepotSet
	// demotedDepots were overtaken, and come last in the next race.
	demotedDepots   protocol.DepotSet
	downloadedCount int
	// submitTime is zero until the upload begins.
	submitTime time.Time
	witnesses  flow.Witnesses
	// safeCount segments are proven, so an honest depot holds them.
	safeCount int
	// heldCounts and jobs hold the state of the unit's blob at each depot.
	heldCounts     [testcommittee.DepotCount]int
	jobs           [testcommittee.DepotCount]*job
	admittedDepots protocol.DepotSet
}

func startUnit(s *simulation, random *rand.Rand, willUpload bool) *unit {
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Float64() * float64(limit)) }
	u := &unit{
		simulation: s, host: host{bytesPerSecond: s.MinUnitRate + random.Float64()*(s.MaxUnitRate-s.MinUnitRate)},
		trainingTime: drawDuration(s.MaxTrainingTime), willUpload: willUpload, victimRank: random.Float64(),
		idleDepots: random.Perm(testcommittee.DepotCount),
	}
	if index := slices.IndexFunc(u.idleDepots, s.FaultyDepots.Contains); random.IntN(2) == 0 && index > 0 {
		u.idleDepots[0], u.idleDepots[index] = u.idleDepots[index], u.idleDepots[0]
	}
	s.scheduleEvent(drawDuration(s.MaxArrivalDelay), u.startPolls)
	return u
}

// startPolls asks three depots for the round.
func (u *unit) startPolls() {
	for _, depotIndex := range u.idleDepots {
		if u.getLiveDepots().Contains(depotIndex) && u.pollingDepots.Len() < testcommittee.WeakQuorum {
			u.pollingDepots = u.pollingDepots.Add(depotIndex)
			u.stores[depotIndex].servePoll(u, func() { u.receiveOpening(depotIndex) })
		}
	}
}

func (u *unit) receiveOpening(depotIndex int) {
	u.pollingDepots, u.openedDepots = u.pollingDepots.Remove(depotIndex), u.openedDepots.Add(depotIndex)
	if u.openedDepots.Len() == 1 {
		u.startRace(flow.LinkRates{})
	} else if index := slices.IndexFunc(u.attempts, func(waiting *attempt) bool { return waiting.store.depotIndex == depotIndex }); index >= 0 {
		u.attempts[index].sendRequest()
	}
}

func (u *unit) startRace(rates flow.LinkRates) {
	config := flow.NewRaceConfig(u.Period)
	config.LinkRates = rates
	if config.IsResumableDownload = u.submitTime.IsZero(); !config.IsResumableDownload {
		config.IsUpload, config.SufficientRate = true, flow.SufficientUploadRate
	}
	slices.SortStableFunc(u.idleDepots, func(a, b int) int { return int(u.demotedDepots>>a&1) - int(u.demotedDepots>>b&1) })
	u.race, u.askedDepots = flow.NewRace(protocol.DefaultCommittee, config), 0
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
			u.scheduleEvent(min(delay, timerResolution), func() { u.hasTimer = false; u.askDepots() })
		}
		return
	}
	preferredDepots := cmp.Or(u.witnesses.ListDepots(), u.openedDepots&^u.demotedDepots) &^ u.askedDepots
	u.askDepot(max(0, slices.IndexFunc(u.idleDepots, preferredDepots.Contains)))
	u.askDepots()
}

// askDepot asks the depot at index in idleDepots.
func (u *unit) askDepot(index int) {
	asked := &attempt{unit: u, store: u.stores[u.idleDepots[index]], onDisconnect: func() {}}
	u.idleDepots, u.attempts = slices.Delete(u.idleDepots, index, index+1), append(u.attempts, asked)
	u.askedDepots = u.askedDepots.Add(asked.store.depotIndex)
	u.race.RecordAsk(u.now)
	asked.sendRequest()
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
			u.startRace(race.GetLinkRates())
		})
	}
}

func (u *unit) receiveReceipt() {
	if u.race != nil {
		u.endRace()
		u.receiptTimes = append(u.receiptTimes, u.now)
		u.delays = append(u.delays, u.now.Sub(u.submitTime)-computeDuration(u.ContentSize, u.bytesPerSecond))
	}
}
