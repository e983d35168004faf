package unitreports

import (
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// UnitStatus is what a store knows about an active unit.
type UnitStatus struct {
	// LastUpdateRound is the last finished round with an update of the unit, or 0.
	LastUpdateRound uint64
	// Report is nil if the unit has never reported. Release 0.1 does not.
	Report *protocol.UnitReport
}

// GetLastSeenRound returns the round of the last update or report, or 0.
func (s *UnitStatus) GetLastSeenRound() uint64 {
	if s.Report == nil {
		return s.LastUpdateRound
	}
	return max(s.LastUpdateRound, s.Report.Round)
}

// GetFailureCause returns the cause of a reported failure that no update has followed, or "".
func (s *UnitStatus) GetFailureCause() protocol.FailureCause {
	if s.Report == nil || s.Report.LastFailure.Round <= s.LastUpdateRound {
		return ""
	}
	return s.Report.LastFailure.Cause
}

// hasCurrentReport is false without a report, and with updates long after the last one.
func (s *UnitStatus) hasCurrentReport() bool {
	return s.Report != nil && s.LastUpdateRound <= s.Report.Round+maxReportAge
}

// GetSoftware returns what the unit runs. Without a current report, the release is empty and the version is 1.
func (s *UnitStatus) GetSoftware() protocol.Software {
	if !s.hasCurrentReport() {
		return protocol.Software{LatestVersion: protocol.Version1}
	}
	return s.Report.Software
}

// activityCache limits the reads of the database to one per unit and round, whoever asks.
type activityCache struct {
	mutex    sync.Mutex
	snapshot *chain.Snapshot
	// lastUpdateRounds belongs to a prefix of the active units of snapshot.
	lastUpdateRounds []uint64
}

// ListUnits returns the active units in key order. It fails with ledgerdb.ErrIncomplete while the
// store lacks blocks that the result depends on.
func (r *Registry) ListUnits() ([]UnitStatus, error) {
	units, lastUpdateRounds, err := r.loadActivity()
	statuses := make([]UnitStatus, len(units))
	for index, unit := range units {
		statuses[index] = UnitStatus{LastUpdateRound: lastUpdateRounds[index], Report: r.FindReport(unit.Key)}
	}
	return statuses, err
}

// CountListedUnits is GetFleetCounts for the active units with keys, each once. Its time depends only on their
// number, so it needs no cache.
func (r *Registry) CountListedUnits(keys []protocol.PublicKey) (*FleetCounts, error) {
	units, lastUpdateRounds, err := r.loadActivity()
	var statuses []UnitStatus
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(keys), protocol.PublicKey.Compare)) {
		if index, isActive := slices.BinarySearchFunc(units, key, func(unit protocol.Unit, key protocol.PublicKey) int {
			return unit.Key.Compare(key)
		}); isActive {
			statuses = append(statuses, UnitStatus{LastUpdateRound: lastUpdateRounds[index], Report: r.FindReport(key)})
		}
	}
	return r.countUnits(statuses), err
}

// loadActivity returns the active units and the last finished round with an update of each. Both are immutable.
func (r *Registry) loadActivity() (_ []protocol.Unit, lastUpdateRounds []uint64, _ error) {
	cache := &r.activity
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if latest := r.options.Ledger.GetSnapshot(); cache.snapshot == nil || cache.snapshot.State.Round.Number != latest.State.Round.Number {
		cache.snapshot, cache.lastUpdateRounds = latest, nil
	}
	units := cache.snapshot.Units.Active
	for _, unit := range units[len(cache.lastUpdateRounds):] {
		locations, err := r.options.Ledger.GetDB().ListUnitUpdates(unit.Key, cache.snapshot.State.Round.Number, 1)
		if err != nil {
			return nil, nil, err
		}
		var round uint64
		if len(locations) > 0 {
			round = locations[0].Round
		}
		cache.lastUpdateRounds = append(cache.lastUpdateRounds, round)
	}
	return units, cache.lastUpdateRounds, nil
}
