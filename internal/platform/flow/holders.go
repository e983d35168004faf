package flow

import (
	"cmp"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// holder is what an entry store knows about another depot. It outlives rounds.
type holder struct {
	window Window
	// selectedCount replicas are under way.
	selectedCount int
	// lag is a moving average of the lag at an attestation, and delay of the time to an acknowledgement.
	lag, delay time.Duration
	// wasteScore rises with each replica that was overtaken or failed, the latest at wasteTime, and
	// falls with each timely attestation.
	wasteScore int
	wasteTime  time.Time
	// needsAnswer is set from a refusal to the next round, in which refusals then waste no bytes.
	needsAnswer bool
}

// recordWaste ranks the holder after the depot with spareScore that replaces it.
func (h *holder) recordWaste(now time.Time, spareScore int) {
	h.wasteScore, h.wasteTime = min(maxWasteScore, max(h.wasteScore, spareScore)+wasteScoreStep), now
}

// isTrusted reports whether a depot may get a further replica of a job that needs holderCount. One
// that has wasted replicas gets one at a time after a pause, unless too few have wasted less.
func (r *Replication) isTrusted(now time.Time, depotIndex, holderCount int) bool {
	candidate := &r.holders[depotIndex]
	if candidate.wasteScore == 0 || candidate.selectedCount == 0 && now.Sub(candidate.wasteTime) > time.Duration(candidate.wasteScore)*pausePerWasteScore {
		return true
	}
	betterCount := 0
	for otherIndex := range r.liveDepots.All() {
		if r.holders[otherIndex].wasteScore < candidate.wasteScore {
			betterCount++
		}
	}
	return betterCount < holderCount
}

// holderRank orders the depots for one job. The lowest is the best.
type holderRank struct {
	// wasteScore is zero for a trusted depot, and load for one that keeps up.
	wasteScore, missingCount int
	load                     float64
}

func (a holderRank) isBetter(b holderRank) bool {
	return cmp.Or(cmp.Compare(a.wasteScore, b.wasteScore), cmp.Compare(a.missingCount, b.missingCount), cmp.Compare(a.load, b.load)) < 0
}

// findSpare returns the best depot that job can select in addition, or -1. Among equal ones it is the
// nearest successor of the own depot, so that ingress is balanced and a round has 7 holder sets instead of 21.
func (r *Replication) findSpare(now time.Time, job *Job) (spareIndex int, best holderRank) {
	spareIndex, lowestDelay := -1, time.Hour
	for depotIndex := range r.liveDepots.All() {
		if delay := r.holders[depotIndex].delay; delay > 0 {
			lowestDelay = min(lowestDelay, delay)
		}
	}
	for distance := 1; distance < protocol.DepotCount; distance++ {
		depotIndex := (r.ownIndex + distance) % protocol.DepotCount
		spare, candidate := &job.replicas[depotIndex], &r.holders[depotIndex]
		if !(r.liveDepots &^ job.attested).Contains(depotIndex) || spare.isSelected || now.Before(spare.retryTime) {
			continue
		}
		rank := holderRank{missingCount: job.SegmentCount - spare.ackedCount}
		if load := candidate.window.GetLoad(protocol.SegmentSize); load > maxHolderLoad || candidate.delay > lowestDelay+maxExtraDelay {
			rank.load = load
		}
		if !r.isTrusted(now, depotIndex, job.HolderCount) {
			rank.wasteScore = candidate.wasteScore
		}
		if spareIndex < 0 || rank.isBetter(best) {
			spareIndex, best = depotIndex, rank
		}
	}
	return spareIndex, best
}
