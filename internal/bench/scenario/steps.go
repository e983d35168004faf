package scenario

import (
	"context"
	"errors"
	"sync"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

func (s *Scenario) validateLoads() error {
	if len(s.Rounds.Loads) == 0 {
		return nil
	}
	errs := []error{checkRange("number of rounds.loads", len(s.Rounds.Loads), s.Rounds.Count, s.Rounds.Count)}
	for _, load := range s.Rounds.Loads {
		errs = append(errs, checkRange("rounds.loads", load, 0, s.countSampledUnits()))
	}
	return errors.Join(errs...)
}

func (s *Scenario) countSampledUnits() int { return min(int(s.Rounds.SampleSize), s.Fleet.UnitCount) }

// isUnitOffline reports whether Rounds.Loads keeps a unit out of the round with ordinal. The online
// units are a window of indexes, which moves on in each round.
func (s *Scenario) isUnitOffline(unitIndex, ordinal int) bool {
	loads, unitCount := s.Rounds.Loads, s.Fleet.UnitCount
	if len(loads) == 0 {
		return false
	}
	// Multiplying by a prime above every unit count permutes the indexes, which spreads a window over the shards.
	const prime = 2_147_483_647
	onlineCount := loads[min(max(ordinal, 1), len(loads))-1] * unitCount / s.countSampledUnits()
	position := (uint64(unitIndex)*prime + uint64((ordinal+s.Rounds.WarmupCount)*onlineCount)) % uint64(unitCount)
	return position >= uint64(onlineCount)
}

// indexUnitKeys returns the index of each unit of the fleet.
func (s *Scenario) indexUnitKeys() map[protocol.PublicKey]int {
	indexes := make(map[protocol.PublicKey]int, s.Fleet.UnitCount)
	for unitIndex := range s.Fleet.UnitCount {
		indexes[devnet.DeriveUnitKey(s.Seed, unitIndex).GetPublicKey()] = unitIndex
	}
	return indexes
}

// countOfflineUnits returns the number of units in the sample of round that are offline.
func (m *merger) countOfflineUnits(round *RoundEvent) (count int) {
	if len(m.scenario.Rounds.Loads) == 0 {
		return 0
	}
	for key, unitIndex := range m.getUnitIndexes() {
		if m.scenario.isUnitOffline(unitIndex, round.Ordinal) && round.findManifest(key) != nil {
			count++
		}
	}
	return count
}

// ordinalTracker tells the units of a load process the ordinals of the rounds. The zero value is ready.
type ordinalTracker struct {
	mutex sync.Mutex
	// roundNumbers holds the numbers of the rounds of the fleet that are known, in order.
	roundNumbers []uint64
	lastRound    uint64
	changed      notify.Signal
}

// recordRound notes that the ledger has reached roundNumber, which is a round of the fleet unless isSetup.
func (t *ordinalTracker) recordRound(roundNumber uint64, isSetup bool) {
	t.mutex.Lock()
	if !isSetup && roundNumber > t.lastRound {
		t.roundNumbers = append(t.roundNumbers, roundNumber)
	}
	t.lastRound = max(t.lastRound, roundNumber)
	t.mutex.Unlock()
	t.changed.Broadcast()
}

// countRounds waits until the ledger has reached lastRound, and returns the number of rounds of the fleet up to it.
func (t *ordinalTracker) countRounds(ctx context.Context, lastRound uint64) (count int, err error) {
	err = t.changed.WaitUntil(ctx, func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for count = len(t.roundNumbers); count > 0 && t.roundNumbers[count-1] > lastRound; {
			count--
		}
		return t.lastRound >= lastRound
	})
	return count, err
}

// checkPeakFraction applies Checks.MinPeakFraction.
func (m *merger) checkPeakFraction() {
	checks, peakCount := &m.scenario.Checks, 0
	for _, round := range m.report.Rounds {
		peakCount = max(peakCount, round.SavedCount)
	}
	for _, round := range m.report.Rounds {
		if minCount := min(checks.MinSavedFraction*float64(round.ExpectedCount), checks.MinPeakFraction*float64(peakCount)); float64(round.SavedCount) < minCount {
			m.report.addViolation("round %d saved %d of %d updates and the best round %d, expected at least %.1f",
				round.Round, round.SavedCount, round.ExpectedCount, peakCount, minCount)
		}
	}
}
