package query

import (
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// UnitRounds describes a unit with a page of the finished rounds.
type UnitRounds struct {
	Unit         EnrolledUnit `json:"unit"`
	CurrentRound uint64       `json:"current_round"`
	// IsSampled and IsSaved refer to the current round.
	IsSampled bool `json:"sampled"`
	IsSaved   bool `json:"saved"`
	// Health and Rounds are nil while the store fetches older blocks that they depend on.
	Health *UnitHealth      `json:"health,omitempty"`
	Rounds *Page[UnitRound] `json:"rounds,omitempty"`
}

// UnitRound is the part of a unit in a finished round.
type UnitRound struct {
	Summary   ListedSummary             `json:"summary"`
	IsSampled bool                      `json:"sampled"`
	Update    *protocol.CommittedUpdate `json:"update,omitempty"`
	Exclusion *protocol.Exclusion       `json:"exclusion,omitempty"`
	// Failure is what the unit has reported for this round, or for another in the same run without updates.
	Failure *protocol.UnitFailure `json:"failure,omitempty"`
	// Height is that of the block that committed Update.
	Height uint64 `json:"height,omitzero"`
}

// ListUnitRounds returns the unit with key and its part in the rounds at position.
func (l *Ledger) ListUnitRounds(key protocol.PublicKey, position Position) (*UnitRounds, error) {
	unit, current := l.getEnrolledUnit(key), &l.view.Snapshot.State.Round
	if unit.Name == "" {
		return nil, protocol.Errorf(protocol.CodeNotFound, "unit %s is not enrolled", key)
	}
	details := &UnitRounds{
		Unit: unit, CurrentRound: current.Number, IsSampled: l.snapshot.IsSampled(key),
		IsSaved: l.ledger.FindUpdate(current.Number, key) != nil,
	}
	var healthErr, roundsErr error
	details.Health, healthErr = omitIfIncomplete(l.describeUnitHealth(key))
	details.Rounds, roundsErr = omitIfIncomplete(l.buildUnitRoundPage(key, position))
	return details, errors.Join(healthErr, roundsErr)
}

func omitIfIncomplete[T any](value *T, err error) (*T, error) {
	if errors.Is(err, ledgerdb.ErrIncomplete) {
		return nil, nil
	}
	return value, err
}

func (l *Ledger) buildUnitRoundPage(key protocol.PublicKey, position Position) (*Page[UnitRound], error) {
	summaries, err := l.ListSummaries(position)
	if err != nil {
		return nil, err
	}
	page := &Page[UnitRound]{Offset: summaries.Offset, Limit: summaries.Limit, Total: summaries.Total, Items: make([]UnitRound, len(summaries.Items))}
	for index := 0; err == nil && index < len(page.Items); index++ {
		page.Items[index], err = l.describeUnitRound(key, &summaries.Items[index])
	}
	return page, err
}

// describeUnitRound decodes the manifest only if the round's seed selects the unit.
func (l *Ledger) describeUnitRound(key protocol.PublicKey, summary *ListedSummary) (UnitRound, error) {
	item := UnitRound{Summary: *summary, Failure: l.findFailure(key, summary.Round)}
	if summary.SampledCount == 0 {
		return item, nil
	}
	_, opened, err := l.db.GetHeaderAndState(summary.OpenHeight)
	if err != nil || !opened.HasTasks() && !opened.HasTenure() && !opened.Round.IsSampled(key) {
		return item, err
	}
	_, manifest, err := l.loadRound(summary.Round)
	if err != nil {
		return item, err
	}
	_, item.IsSampled = slices.BinarySearchFunc(manifest.Sample, key, protocol.PublicKey.Compare) // The unit may have been inactive.
	item.Update, item.Exclusion = manifest.FindUpdate(key), manifest.FindExclusion(key)
	if item.Update == nil {
		return item, nil
	}
	location, err := l.db.FindUpdate(summary.Round, key)
	item.Height = location.Height
	return item, err
}
