package flow

import (
	"cmp"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// holder is what an entry store knows about another depot. It outlives rounds.
type holder struct {
	// window limits the bytes that the holder has not acknowledged, and disk the blobs that it has not attested.
	window Window
	disk   diskWindow
	// selectedCount replicas are under way.
	selectedCount int
	// lag is a moving average of the lag at an attestation, and delay of the time to an acknowledgement.
	lag, delay time.Duration
	// wasteScore rises with each replica that was overtaken or failed, the latest at wasteTime, and
	// falls with each timely attestation.
	wasteScore int
	wasteTime  time.Time
	// attestationTime is that of its latest valid attestation, timely or not. At withholdingTime, it
	// was last overtaken with a complete replica.
	attestationTime, withholdingTime time.Time
	// timelyAttestationTime leaves out the attestations of overtaken replicas.
	timelyAttestationTime time.Time
	// attestedSize is the number of bytes that it has attested in time, in this round and after wasteTime.
	attestedSize int
	// isSlow is set while delay exceeds that of the fastest holder without waste by maxExtraDelay, or lag that of
	// an honest one. The latter shows a holder that acknowledges at once, and attests just before it is overtaken.
	isSlow bool
	// needsAnswer is set from a refusal to the next round, in which refusals then waste no bytes.
	needsAnswer bool
}

// getLoad is Window.GetLoad for a window of at most initialCredit plus attestedSize, or the load of
// the disk if that is higher. Acknowledgements alone would let a holder that never attests take the
// replicas of two seconds.
func (h *holder) getLoad(addedSize int) float64 {
	return max(h.window.GetLoad(addedSize), h.disk.getLoad(addedSize), float64(h.window.Backlog+addedSize)/float64(initialCredit+h.attestedSize))
}

// recordWaste ranks the holder after the depot with spareScore that replaces it. One that has attested in time
// since startTime, that of the wasted replica, stays before silent ones: a lost packet delays many small replicas.
func (h *holder) recordWaste(now, startTime time.Time, spareScore int) {
	maxScore := maxWasteScore
	if h.timelyAttestationTime.After(startTime) {
		maxScore -= wasteScoreStep
	}
	h.wasteScore, h.wasteTime, h.attestedSize = min(maxScore, max(h.wasteScore, spareScore)+wasteScoreStep), now, 0
}

// getPause returns the time after wasteTime in which the holder gets a replica only if it is needed.
func (h *holder) getPause() time.Duration {
	if h.withholdingTime.Sub(h.attestationTime) > maxHolderPause {
		return maxHolderPause
	}
	return time.Duration(h.wasteScore) * pausePerWasteScore
}

// isTrusted reports whether a depot may get the replica of job. One that has wasted replicas gets twice
// as many as it has attested since, or any number if too few depots have wasted less. Otherwise it gets
// one at a time, after a pause or while those depots limit the admission.
func (r *Replication) isTrusted(now time.Time, job *Job, depotIndex int) bool {
	current := &r.holders[depotIndex]
	if current.wasteScore == 0 || current.selectedCount*job.getSize() < 2*current.attestedSize {
		return true
	}
	betterCount, usableCount := 0, 0
	for otherIndex := range r.liveDepots.All() {
		other := &r.holders[otherIndex]
		if other.wasteScore >= current.wasteScore {
			continue
		}
		betterCount++
		if !other.isSlow && other.disk.getLoad(0) < 1 || other.getLoad(0) < 1 {
			usableCount++
		}
	}
	hasPaused := now.Sub(current.wasteTime) > current.getPause()
	return betterCount < job.HolderCount || current.selectedCount == 0 && (hasPaused || usableCount < job.HolderCount)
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
	spareIndex = -1
	for distance := 1; distance < protocol.MaxDepotCount; distance++ {
		depotIndex := (r.ownIndex + distance) % protocol.MaxDepotCount
		spare, current := &job.replicas[depotIndex], &r.holders[depotIndex]
		if !(r.liveDepots &^ job.attested).Contains(depotIndex) || spare.isSelected || now.Before(spare.retryTime) {
			continue
		}
		rank := holderRank{missingCount: job.SegmentCount - spare.ackedCount}
		if load := current.getLoad(protocol.SegmentSize); load > maxHolderLoad || current.isSlow {
			rank.load = load
		}
		if !r.isTrusted(now, job, depotIndex) {
			rank.wasteScore = current.wasteScore
		}
		if spareIndex < 0 || rank.isBetter(best) {
			spareIndex, best = depotIndex, rank
		}
	}
	return spareIndex, best
}
