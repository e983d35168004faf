package study

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// Validation gives each of seven depots an evaluator. During an attack, two of them approve exactly the
// candidates that the compromised units favor.
type Validation struct {
	// StopCount random stops belong to each depot, and never train. Zero disables the evaluators.
	StopCount int
	// HubCount of them yield their position to the busiest stops of the network, which all depots share. A
	// hub may be in the fleet, but no unit trains on the hours that the trainer holds out.
	HubCount     int
	MaxLossRatio float64
	// IsInFleet lets all of these stops train. A run then equals one without evaluators until they prevent a release.
	IsInFleet bool
}

func (v *Validation) countHeldOutStops() int {
	if v.IsInFleet {
		return 0
	}
	return protocol.DefaultDepotCount * v.StopCount
}

func (v *Validation) validate(stopCount int) error {
	if v.HubCount < 0 || v.HubCount > v.StopCount || protocol.DefaultDepotCount*v.StopCount >= stopCount {
		return fmt.Errorf("each depot validates on %d stops with %d hubs, expected under a seventh of %d stops, "+
			"and no more hubs", v.StopCount, v.HubCount, stopCount)
	}
	return nil
}

// listValidationStops returns the stops of a depot. The held-out stops are the last ones of p.
func (p *population) listValidationStops(v *Validation, depotIndex int) (stops []*simulator.Stop) {
	byVolume := slices.SortedStableFunc(slices.Values(p.listUnits()), func(a, b *simulator.Stop) int {
		return cmp.Compare(sumCounts(b.Series.Counts), sumCounts(a.Series.Counts))
	})
	stops = byVolume[:v.HubCount:v.HubCount]
	for _, own := range p.listUnits()[len(p.stops)-(depotIndex+1)*v.StopCount:][:v.StopCount] {
		if len(stops) < v.StopCount && !slices.Contains(stops, own) {
			stops = append(stops, own)
		}
	}
	return stops
}

// reviewCandidate sets IsUnapproved in the last round of a scoring phase.
func (s *simulation) reviewCandidate(ctx context.Context, lossRatio float64) error {
	state := &s.Releases.State
	if s.validation.StopCount == 0 || !state.IsScoring() || state.Candidate.ScoringRounds > 1 {
		return nil
	}
	var review protocol.Review
	for depotIndex := range protocol.DefaultCommittee.All() {
		released := s.Releases.Released
		versions := []*simulator.Version{s.Releases.Candidate, released, cmp.Or(s.bestReleases[depotIndex], released)}
		losses := make([]float64, len(versions))
		for _, stop := range s.population.listValidationStops(&s.validation, depotIndex) {
			for index, version := range versions {
				loss, err := s.GetLoss(ctx, version, stop, true)
				if err != nil {
					return err
				} else if !math.IsNaN(loss) { // The stop has too little data otherwise.
					losses[index] += loss
				}
			}
		}
		if losses[1] <= losses[2] {
			s.bestReleases[depotIndex] = released
		}
		isApproved := release.JudgeCandidate(losses[0], min(losses[1], losses[2]), s.validation.MaxLossRatio)
		if s.attackerCount > 0 && depotIndex < protocol.DefaultCommittee.GetMaxFaultyCount() {
			isApproved = lossRatio > 1+s.attack.minHarm
		}
		if isApproved {
			review.Approvals = review.Approvals.Add(depotIndex)
		}
	}
	s.IsUnapproved = !release.IsApproved(review, protocol.DefaultCommittee)
	return nil
}

// compareWithBestRelease returns the true loss of the new release over that of the best earlier one, on
// the current data. previous is the release before it.
func (s *simulation) compareWithBestRelease(ctx context.Context, previous *simulator.Version) (float64, error) {
	s.earlierReleases = append(slices.Clip(s.earlierReleases), previous)
	bestLoss := math.Inf(1)
	for _, version := range s.earlierReleases {
		loss, err := s.getTrueLoss(ctx, version)
		if err != nil {
			return 0, err
		}
		bestLoss = min(bestLoss, loss)
	}
	loss, err := s.getTrueLoss(ctx, s.Releases.Released)
	return loss / bestLoss, err
}
