package fleet

import (
	"context"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/release"
)

// followCandidate downloads the candidate of view once, on the schedule of a real unit, and scores
// it. A unit whose trainer cannot evaluate would download the same file after its release.
func (u *simulatedUnit) followCandidate(ctx context.Context, view *client.View) error {
	state, key := &view.GetState().Release, u.key.GetPublicKey()
	candidate := &state.Candidate
	if state.HasCandidate() && candidate.Model.Round == u.candidateRound {
		return u.computeScore(ctx, view) // A sampled round may have preempted it.
	} else if !state.HasCandidate() || !release.IsDownloadDue(key, &candidate.Model, candidate.DownloadRounds) {
		return nil
	}
	round := view.GetRound()
	ctx, cancel := context.WithTimeout(ctx, round.GetDuration())
	defer cancel()
	if !u.isSampled(u.client.GetView()) {
		delayContext, cancel := context.WithTimeout(ctx, u.client.GetTimeLeft()-round.GetDuration()*3/4)
		defer cancel()
		if u.waitOffline(delayContext, round.Number) != nil {
			return nil
		}
	}
	if err := u.downloadCopy(ctx, client.GetCopyFile(candidate.Model)); err != nil {
		return err
	}
	u.candidateRound = candidate.Model.Round
	return u.computeScore(ctx, view)
}

// computeScore evaluates the candidate of view, unless it has a score.
func (u *simulatedUnit) computeScore(ctx context.Context, view *client.View) error {
	if !u.scorer.NeedsScore(view) {
		return nil
	}
	if err := u.simulator.trainingSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.simulator.trainingSlots.Release(1)
	return u.scorer.ComputeScore(ctx, view)
}

// scoreCandidate logs a failure of followCandidate, after which the unit abstains.
func (u *simulatedUnit) scoreCandidate(ctx context.Context, view *client.View) {
	if err := u.followCandidate(ctx, view); err != nil {
		u.simulator.config.Logger.Debug("candidate not scored", "unit", u.index, "error", err)
	}
}
