package query

import (
	"cmp"

	"github.com/ciderlane/fedledger/protocol"
)

// Enrollment is the state of a unit in the current round.
type Enrollment string

// States of a unit. EnrollmentPending means that it becomes active when the next round opens.
const (
	EnrollmentActive  Enrollment = "active"
	EnrollmentPending Enrollment = "pending"
	EnrollmentRevoked Enrollment = "revoked"
)

// EnrolledUnit is a unit with its state.
type EnrolledUnit struct {
	protocol.Unit
	Enrollment Enrollment `json:"enrollment"`
}

// UnitDetails describes a unit with a page of its committed updates.
type UnitDetails struct {
	Unit         EnrolledUnit `json:"unit"`
	CurrentRound uint64       `json:"current_round"`
	IsSampled    bool         `json:"sampled"`
	// Updates is ordered newest first.
	Updates         []UnitUpdate `json:"updates"`
	HasOlderUpdates bool         `json:"has_older_updates"`
}

// UnitUpdate is a committed update in the history of a unit.
type UnitUpdate struct {
	Round  uint64            `json:"round"`
	Height uint64            `json:"height"`
	Task   protocol.TaskName `json:"task,omitzero"`
	// Summary is nil for the current round.
	Summary   *ListedSummary            `json:"summary,omitempty"`
	Update    *protocol.CommittedUpdate `json:"update"`
	Exclusion *protocol.Exclusion       `json:"exclusion,omitempty"`
}

// DescribeUnit returns the unit with key and its latest updates, for any task, in rounds below beforeRound.
func (l *Ledger) DescribeUnit(key protocol.PublicKey, beforeRound uint64) (*UnitDetails, error) {
	unit, current := l.getEnrolledUnit(key), &l.view.Snapshot.State.Round
	if unit.Name == "" {
		return nil, protocol.Errorf(protocol.CodeNotFound, "unit %s is not enrolled", key)
	}
	locations, err := l.db.ListUnitUpdates(key, min(beforeRound, current.Number+1), historyPageLength+1)
	if err != nil {
		return nil, err
	}
	details := &UnitDetails{
		Unit: unit, CurrentRound: current.Number, IsSampled: l.snapshot.IsSampled(key),
		Updates: []UnitUpdate{}, HasOlderUpdates: len(locations) > historyPageLength,
	}
	for _, location := range locations[:min(len(locations), historyPageLength)] {
		if location.Height > l.snapshot.Header.Height {
			continue // The database has advanced since the query started.
		}
		certificate, err := l.db.GetUpdateCertificate(location)
		if err != nil {
			return nil, err
		}
		task := l.selectLedger(l.view, certificate.Envelope.Envelope.Task)
		summary, manifest, err := task.loadRound(location.Round)
		indexed, historyErr := task.getPartialHistory()
		if err := cmp.Or(err, historyErr); err != nil {
			return nil, err
		}
		update := UnitUpdate{Round: location.Round, Height: location.Height, Update: manifest.FindUpdate(key), Exclusion: manifest.FindExclusion(key)}
		if update.Task = task.task; summary != nil {
			update.Summary = indexed.describeSummary(summary)
		}
		details.Updates = append(details.Updates, update)
	}
	return details, nil
}

// getUnit returns the unit with key, under its latest name, or the zero unit if it was never enrolled.
func (l *Ledger) getUnit(key protocol.PublicKey) protocol.Unit {
	unit, _ := l.snapshot.FindNextUnit(key) // A revoked unit comes with an error.
	return unit
}

func (l *Ledger) getEnrolledUnit(key protocol.PublicKey) EnrolledUnit {
	if unit, err := l.snapshot.Units.FindUnit(key); err == nil {
		return EnrolledUnit{unit, EnrollmentActive}
	}
	unit, err := l.snapshot.FindNextUnit(key)
	if err == nil {
		return EnrolledUnit{unit, EnrollmentPending}
	}
	return EnrolledUnit{unit, EnrollmentRevoked}
}
