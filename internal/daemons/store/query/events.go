package query

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// EventKind classifies an Event.
type EventKind string

// Kinds of events. Operators sign the first three, and the release rule decides the others.
const (
	EventProposal    EventKind = "proposal"
	EventRollback    EventKind = "rollback"
	EventReplacement EventKind = "replacement"
	EventRelease     EventKind = "release"
	EventReturn      EventKind = "return"
	// EventVerdict is a verdict on a candidate that changed nothing.
	EventVerdict EventKind = "verdict"
)

// Event is a committed proposal, the end of its delay, or a result of the release rule.
type Event struct {
	Kind        EventKind          `json:"kind"`
	Round       uint64             `json:"round"`
	Height      uint64             `json:"height"`
	WallTime    protocol.Timestamp `json:"time_ms"`
	Description string             `json:"description"`
	// TargetRound is the round of the model that a rollback, release or return selects.
	TargetRound *uint64 `json:"target_round,omitempty"`
	// Signers holds those of the proposal, or else the validators that committed the block.
	Signers []governance.Signer `json:"signers,omitempty"`
	// Score is set if the event ended the scoring of a candidate.
	Score *CandidateScore `json:"score,omitempty"`
	// Evaluators describes review, the verdicts of the evaluators on that candidate.
	Evaluators string `json:"evaluators,omitempty"`

	review       protocol.Review
	isUnapproved bool
	// record is nil unless the event is a proposal.
	record *governance.ProposalRecord
	// baseRound is release.ModelChange.BaseRound of a rollback or return.
	baseRound uint64
}

// CandidateScore summarizes the held-out scores of a candidate.
type CandidateScore struct {
	CandidateRound uint64           `json:"candidate_round"`
	Verdict        protocol.Verdict `json:"verdict"`
	ScoreCount     uint32           `json:"score_count"`
	SampledCount   uint32           `json:"sampled_count"`
	// MedianLossRatio is the candidate's loss over the released model's, or zero without scores.
	MedianLossRatio float64 `json:"median_loss_ratio,omitzero"`
	// IsAtScaleEnd is true if the median is the lowest or highest level, which stands for any ratio beyond it.
	IsAtScaleEnd bool `json:"at_scale_end,omitzero"`
}

func newProposalEvent(record *governance.ProposalRecord) Event {
	event := Event{
		Kind: EventProposal, Round: record.Round, Height: record.Height, WallTime: record.WallTime,
		Description: record.Description, TargetRound: record.TargetRound, Signers: record.Signers, record: record,
	}
	switch {
	case record.Action == "roll_back_model":
		event.Kind = EventRollback
	case record.Action == "replace_model" && record.DelayRounds == 0:
		event.Kind = EventReplacement
	}
	return event
}

// summarizeDecision returns nil for the zero decision.
func summarizeDecision(decision *protocol.Decision) *CandidateScore {
	if decision.Verdict == "" {
		return nil
	}
	score := &CandidateScore{
		CandidateRound: decision.CandidateRound, Verdict: decision.Verdict,
		ScoreCount: release.CountScores(&decision.Tally), SampledCount: decision.Tally.SampledCount,
	}
	if score.ScoreCount > 0 {
		score.MedianLossRatio = release.ComputeMedianRatio(&decision.Tally)
		score.IsAtScaleEnd = release.IsAtScaleEnd(score.MedianLossRatio)
	}
	return score
}

func newReleaseEvent(summary *protocol.Summary) Event {
	event := Event{Round: summary.Round, Height: summary.Height, WallTime: summary.GetWallTime(), Score: summarizeDecision(&summary.Decision)}
	event.review, event.isUnapproved = summary.Review, summary.Decision.Effect == protocol.EffectUnapproved
	switch decision := &summary.Decision; {
	case summary.Released != protocol.RoundModel{}:
		event.Kind, event.TargetRound = EventRelease, new(summary.Released.Round)
		event.Description = fmt.Sprintf("release the model of round %d to the stops", summary.Released.Round)
	case decision.Effect == protocol.EffectReturned:
		event.Kind, event.TargetRound = EventReturn, new(decision.BaselineRound)
		event.Description = fmt.Sprintf("return to the released model of round %d, which discards the training of rounds %d to %d",
			decision.BaselineRound, decision.BaselineRound+1, summary.Round)
	default:
		event.Kind, event.Description = EventVerdict, fmt.Sprintf("keep the model of round %d at the stops", decision.BaselineRound)
		if event.isUnapproved {
			event.Description += ", because too few evaluators approved the candidate"
		}
	}
	return event
}

// selectEvents returns the events of firstRound to lastRound, which the caller must not modify.
func (h *history) selectEvents(firstRound, lastRound uint64) []Event {
	events := h.events[sort.Search(len(h.events), func(index int) bool { return h.events[index].Round >= firstRound }):]
	return events[:sort.Search(len(events), func(index int) bool { return events[index].Round > lastRound })]
}

// findDiscardingEvent returns the rollback or return that has discarded the training of round, or nil.
func (h *history) findDiscardingEvent(round uint64) *Event {
	return release.FindDiscardingEvent(h.events, round, func(event Event) (release.ModelChange, bool) {
		if event.Kind == EventRollback || event.Kind == EventReturn {
			return release.ModelChange{Round: event.Round, BaseRound: event.baseRound}, true
		}
		return release.ModelChange{Round: event.Round, BaseRound: event.Round}, event.Kind == EventReplacement
	})
}

// isReleased reports whether the model of round has ever been released.
func (h *history) isReleased(round uint64) bool {
	return slices.ContainsFunc(h.selectEvents(round, math.MaxUint64), func(event Event) bool { return event.Kind == EventRelease && *event.TargetRound == round })
}

// eventFilters holds the kinds that each filter of ListEvents selects.
var eventFilters = map[string][]EventKind{
	"proposals": {EventProposal, EventRollback, EventReplacement},
	"releases":  {EventRelease, EventVerdict},
	"rollbacks": {EventRollback, EventReturn},
}

// ListEvents returns a page of the events that filter selects, newest first. The empty filter selects all.
func (l *Ledger) ListEvents(position Position, filter string) (*Page[Event], error) {
	kinds, isKnown := eventFilters[filter]
	if !isKnown && filter != "" {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "filter is %.32q, expected proposals, releases or rollbacks", filter)
	}
	indexed, err := l.getHistory()
	if err != nil {
		return nil, err
	}
	selected := slices.DeleteFunc(slices.Clone(indexed.events), func(event Event) bool { return isKnown && !slices.Contains(kinds, event.Kind) })
	return buildReversePage(uint64(len(selected)), position, func(start, end uint64) ([]Event, error) {
		return selected[start:end], l.addBlockSigners(selected[start:end])
	})
}

// addBlockSigners sets the signers and the evaluators of those events that are no proposal.
func (l *Ledger) addBlockSigners(events []Event) error {
	for index := range events {
		event := &events[index]
		if event.Signers != nil {
			continue
		}
		committed, err := l.db.GetBlock(event.Height)
		if err != nil {
			return err
		}
		_, roster, err := loadParentRoster(l.db, event.Height)
		if err != nil {
			return err
		}
		event.Evaluators = release.DescribeReview(event.review, roster)
		for depotIndex := range committed.Certificate.Signatures.Signers.All() {
			event.Signers = append(event.Signers, governance.Signer{Key: roster[depotIndex].ValidatorKey, Role: "validator", Name: roster[depotIndex].Name})
		}
	}
	return nil
}

// RoundEvents holds what happened to the model during and after a round.
type RoundEvents struct {
	Events      []Event `json:"events"`
	DiscardedBy *Event  `json:"discarded_by,omitempty"`
	IsReleased  bool    `json:"released,omitzero"`
}

// ListRoundEvents returns the events of round.
func (l *Ledger) ListRoundEvents(round uint64) (*RoundEvents, error) {
	indexed, err := l.getHistory()
	if err != nil {
		return nil, err
	}
	result := &RoundEvents{Events: append([]Event{}, indexed.selectEvents(round, round)...), DiscardedBy: indexed.findDiscardingEvent(round)}
	result.IsReleased = indexed.isReleased(round)
	return result, l.addBlockSigners(result.Events)
}
