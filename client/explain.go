package client

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// UpdateStatus tells what became of a unit's update in a round.
type UpdateStatus string

// Statuses of an update.
const (
	StatusCounted UpdateStatus = "counted"
	// StatusDiscarded means that the update counted, and that a rollback or return has undone its round.
	StatusDiscarded    UpdateStatus = "discarded"
	StatusPending      UpdateStatus = "pending"
	StatusExcluded     UpdateStatus = "excluded"
	StatusRoundVoid    UpdateStatus = "round_void"
	StatusNotCommitted UpdateStatus = "not_committed"
	StatusNotSampled   UpdateStatus = "not_sampled"
	StatusRoundSkipped UpdateStatus = "round_skipped"
)

// Explanation states, from verified data, why an update was or was not counted.
type Explanation struct {
	Round uint64             `json:"round"`
	Unit  protocol.PublicKey `json:"unit"`
	// Task is the one that sampled the unit, or else "default".
	Task   protocol.TaskName `json:"task,omitempty"`
	Status UpdateStatus      `json:"status"`
	// Reason is one sentence with the relevant values.
	Reason string `json:"reason"`
	// Update and Exclusion are the unit's records in the manifest, if any.
	Update    *protocol.CommittedUpdate `json:"update,omitempty"`
	Exclusion *protocol.Exclusion       `json:"exclusion,omitempty"`
}

// ExplainUpdate explains the outcome for unit in a round that is closed in the view.
func (t *Task) ExplainUpdate(ctx context.Context, round uint64, unit protocol.PublicKey) (*Explanation, error) {
	manifest, err := t.GetManifest(ctx, round)
	if err != nil {
		return nil, err
	}
	e := &Explanation{Round: round, Unit: unit, Task: t.name}
	if manifest == nil {
		e.Status, e.Reason = StatusRoundSkipped, "the round number was skipped or the task was idle, so it sampled no unit"
		return e, nil
	}
	var summary *protocol.Summary
	if round < t.GetView().GetRound().Number {
		if summary, err = t.GetSummary(ctx, round); err != nil {
			return nil, err
		}
	}
	e.Update, e.Exclusion = manifest.FindUpdate(unit), manifest.FindExclusion(unit)
	cutoffTime := manifest.CutoffTime
	if e.Update == nil && t.GetView().GetState().TimeOffset != 0 {
		cutoff, err := t.GetHeader(ctx, manifest.CutoffHeight)
		if err != nil {
			return nil, err
		}
		cutoffTime = cutoff.State.ToWallTime(cutoffTime)
	}
	e.Status, e.Reason = e.classifyUpdate(manifest, summary, cutoffTime)
	if e.Status != StatusCounted {
		return e, nil
	}
	change, err := t.findDiscardingChange(ctx, summary)
	if err != nil {
		return nil, fmt.Errorf("%s, but the search for a later rollback failed: %w", e.Reason, err)
	}
	if change != nil {
		e.Status, e.Reason = StatusDiscarded, fmt.Sprintf("%s, but %s", e.Reason, change.description)
	}
	return e, nil
}

// classifyUpdate returns the status and the reason. summary is nil during aggregation, and cutoffTime is a wall time.
func (e *Explanation) classifyUpdate(manifest *protocol.Manifest, summary *protocol.Summary, cutoffTime protocol.Timestamp) (UpdateStatus, string) {
	switch {
	case !slices.Contains(manifest.Sample, e.Unit):
		return StatusNotSampled, fmt.Sprintf("the unit is not among the %d sampled units", len(manifest.Sample))
	case len(manifest.Updates) == 0:
		return StatusNotCommitted, "the unit was sampled, but the depots saved no update of any unit in this round"
	case e.Update == nil:
		return StatusNotCommitted, fmt.Sprintf("the unit was sampled, but no update was committed before the cutoff at height %d (%s)",
			manifest.CutoffHeight, cutoffTime.ToTime().Format("2006-01-02 15:04:05.000 MST"))
	case e.Exclusion != nil && e.Exclusion.Rule == protocol.RuleL2Bound:
		return StatusExcluded, fmt.Sprintf("rule %s: the norm of group %d is %.6g times the bound",
			e.Exclusion.Rule, e.Exclusion.Group, math.Sqrt(float64(e.Exclusion.Value))/protocol.StepsPerBound)
	case e.Exclusion != nil:
		return StatusExcluded, fmt.Sprintf("rule %s: the same blob was committed in round %d", e.Exclusion.Rule, e.Exclusion.Value)
	case summary == nil:
		return StatusPending, "the update is saved and included, and the round is being aggregated"
	case summary.Outcome == protocol.OutcomeVoid:
		return StatusRoundVoid, fmt.Sprintf("the update is saved, but the round is void (%s) with %d committed updates",
			summary.Reason, summary.CommittedCount)
	default:
		return StatusCounted, fmt.Sprintf("the update is one of %d included in model %s", summary.IncludedCount, summary.Model.Model)
	}
}
