package replication

import (
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// job is the replication of one blob from this entry store.
type job struct {
	// These fields are immutable, so a running transfer reads them without the mutex.
	round        *Round
	envelope     protocol.SignedEnvelope
	squaredNorms []uint64
	startTime    time.Time

	// compressed has its own mutex.
	compressed compressedBlob

	// attestations includes that of the own depot.
	attestations protocol.MultiSignature
	// refused holds the depots whose responsible store will never attest the envelope.
	refused protocol.DepotSet
	// refusingLinks holds the link of the last refusal of each depot, or nil.
	refusingLinks [protocol.DepotCount]*link
	// refusalCheckTime is when scheduler.expireRefusals next examines refused.
	refusalCheckTime time.Time
	// transfers holds the running transfer to each depot, or nil.
	transfers [protocol.DepotCount]*transfer
	// slowestDuration is the longest transfer that ended with a valid attestation.
	slowestDuration time.Duration
	// hedgedDurations holds the age at which the last transfer to each depot was replaced as overdue.
	hedgedDurations [protocol.DepotCount]time.Duration
}

func (j *job) getActiveDepots() (depots protocol.DepotSet) {
	for depotIndex, transfer := range j.transfers {
		if transfer != nil {
			depots = depots.Add(depotIndex)
		}
	}
	return depots
}

// wasRefused reports whether any store has refused the envelope, so that the job may never end.
func (j *job) wasRefused() bool { return j.refusingLinks != [protocol.DepotCount]*link{} }

// countMissingTransfers returns how many more transfers must start to reach the quorum.
func (j *job) countMissingTransfers() int {
	return j.round.Quorum - (j.attestations.Signers | j.getActiveDepots()).Len()
}

// getSpareDepots returns the depots of liveDepots to which a transfer could start.
func (j *job) getSpareDepots(liveDepots protocol.DepotSet) protocol.DepotSet {
	return liveDepots &^ (j.attestations.Signers | j.refused | j.getActiveDepots())
}

// isPreferredDepot reports whether depotIndex is among the successors of the own depot that
// complete a quorum. If every entry store uses its successors, ingress is balanced and a
// round has 7 holder sets instead of 21, so each depot fetches 2 sums instead of 6.
func (j *job) isPreferredDepot(depotIndex int) bool {
	return (depotIndex-j.round.depotIndex+protocol.DepotCount)%protocol.DepotCount < j.round.Quorum
}

// isOverdue reports whether transfer is late by the fault of its receiver. While the own
// link is congested all transfers are late, and replacing one would only waste its bytes;
// so it is compared with the attested transfers of the same blob. One of those arrives
// unless all receivers can be faulty.
func (j *job) isOverdue(now time.Time, transfer *transfer) bool {
	hasReference := j.attestations.Signers.Len() > 1 || j.round.Quorum-1 <= protocol.MaxFaultyDepots
	delay := max(minHedgeDelay, hedgeFactor*transfer.attestedDuration, slowestHedgeFactor*j.slowestDuration)
	if max(transfer.attestedDuration, j.slowestDuration) > busyTransferDuration && 2*transfer.sentSize.Load() > int64(j.round.BlobSize) {
		delay *= busyHedgeFactor // Finishing costs fewer bytes than starting again.
	}
	delay = max(delay, repeatedHedgeFactor*j.hedgedDurations[transfer.link.peer.DepotIndex])
	return hasReference && now.Sub(transfer.startTime) > delay
}

func (j *job) buildCertificate() *protocol.AvailabilityCertificate {
	return &protocol.AvailabilityCertificate{Envelope: j.envelope, SquaredNorms: j.squaredNorms, Attestations: j.attestations}
}

// transfer is one offer of a blob to one store.
type transfer struct {
	job       *job
	link      *link
	startTime time.Time
	// expectedDuration and attestedDuration are the estimates of link.speed and link.attestedSpeed at startTime.
	expectedDuration, attestedDuration time.Duration
	// startShare is scheduler.linkShare at startTime.
	startShare time.Duration
	// sentSize counts the bytes that the connection has taken.
	sentSize atomic.Int64
	// cancel aborts the request.
	cancel func()
}

func (t *transfer) getTimeout() time.Duration {
	return min(max(minTransferTimeout, transferTimeoutFactor*t.expectedDuration), maxTransferTimeout)
}

// outcome is how a transfer ended.
type outcome string

const (
	// outcomeAttested is a valid attestation.
	outcomeAttested outcome = "attested"
	// outcomeRefused is a final refusal that cost no bandwidth: the peer has another
	// envelope of the unit, or has seen the commit or the cutoff.
	outcomeRefused outcome = "refused"
	// outcomeFailed is any other error, and outcomeInvalid a wrong attestation.
	outcomeFailed  outcome = "failed"
	outcomeInvalid outcome = "invalid"
	// outcomeHedged is a transfer that was replaced, and outcomeCancelled one whose job ended.
	outcomeHedged    outcome = "hedged"
	outcomeCancelled outcome = "cancelled"
	// outcomeAbandoned is a stream that no transfer adopted.
	outcomeAbandoned outcome = "abandoned"
)
