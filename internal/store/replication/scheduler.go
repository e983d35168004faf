package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// directory tells the scheduler which stores exist. *peers.Pool implements it.
type directory interface {
	GetLiveDepots() protocol.DepotSet
	ListStores(depotIndex int) []peers.Peer
	RankStores(depotIndex int, round uint64, unit protocol.PublicKey) []peers.Peer
	IsLive(peers.Peer) bool
}

// effects executes the decisions of the scheduler. No method blocks or calls back.
type effects interface {
	// startTransfer sends an offer, whose outcome is passed to scheduler.finishTransfer.
	startTransfer(*transfer) (cancel func())
	observeTransfer(*transfer, outcome)
	submitCertificate(*job)
}

// scheduler decides which blob goes to which store, and when a transfer is replaced. It
// has no goroutines, I/O or clock, and is not safe for concurrent use.
type scheduler struct {
	directory directory
	effects   effects
	links     map[peers.Peer]*link
	// jobs is in arrival order. Older jobs go first, so that overload delays the newest
	// updates instead of all of them.
	jobs []*job
	// transferLimit bounds transferCount, and setLinkRate sets it.
	transferCount, transferLimit int
	// backlog is the number of jobs that waited for a transfer slot in the last pass.
	backlog int
	// blobInterval is Load.BlobInterval.
	blobInterval time.Duration
	// linkShare is the integral of 1/transferCount until shareTime. Its growth during a
	// transfer is that transfer's part of the link's time.
	linkShare time.Duration
	shareTime time.Time
}

func newScheduler(directory directory, effects effects) *scheduler {
	return &scheduler{directory: directory, effects: effects, links: map[peers.Peer]*link{}, transferLimit: initialTransferLimit}
}

// setLinkRate derives the transfer limit from the rate of the own link, in bytes per second.
func (s *scheduler) setLinkRate(rate float64, blobSize int) {
	size := int(min(rate*targetTransferDuration.Seconds(), maxBytesInFlight))
	s.transferLimit = min(size/blobSize+minTransferLimit, maxTransferLimit)
}

func (s *scheduler) addJob(added *job) {
	s.jobs = append(s.jobs, added)
}

// removeJobs ends the jobs that satisfy isObsolete and cancels their transfers.
func (s *scheduler) removeJobs(isObsolete func(*job) bool) {
	s.jobs = slices.DeleteFunc(s.jobs, func(candidate *job) bool {
		if !isObsolete(candidate) {
			return false
		}
		for depotIndex := range candidate.getActiveDepots().All() {
			s.endTransfer(candidate.transfers[depotIndex], outcomeCancelled)
		}
		return true
	})
}

// removeRetiredLinks forgets the stores that the roster no longer lists.
func (s *scheduler) removeRetiredLinks() {
	maps.DeleteFunc(s.links, func(peer peers.Peer, _ *link) bool {
		return !slices.Contains(s.directory.ListStores(peer.DepotIndex), peer)
	})
}

// schedule replaces overdue transfers, starts new ones and recounts the backlog.
func (s *scheduler) schedule(now time.Time) {
	s.advanceLinkShare(now)
	liveDepots := s.directory.GetLiveDepots()
	for _, link := range s.links {
		link.waiterCount = 0
	}
	s.backlog = 0
	for _, job := range s.jobs {
		s.expireRefusals(now, job)
		s.hedgeTransfers(now, job, liveDepots)
		missingCount, spareDepots := job.countMissingTransfers(), job.getSpareDepots(liveDepots)
		if missingCount == 0 || missingCount > spareDepots.Len() {
			continue
		}
		s.startTransfers(now, job, spareDepots)
		if job.countMissingTransfers() > 0 && (!job.wasRefused() || now.Sub(job.startTime) < maxRefusedBacklogAge) {
			s.backlog++
		}
	}
}

// expireRefusals forgets the refusal of a store that is no longer responsible for job. The
// stores of a depot decide independently, so its sibling may attest.
func (s *scheduler) expireRefusals(now time.Time, job *job) {
	if job.refused == 0 || now.Before(job.refusalCheckTime) {
		return
	}
	job.refusalCheckTime = now.Add(refusalCheckInterval)
	for depotIndex := range job.refused.All() {
		if s.getResponsibleStore(job, depotIndex) != job.refusingLinks[depotIndex].peer {
			job.refused = job.refused.Remove(depotIndex)
		}
	}
}

func (s *scheduler) getResponsibleStore(job *job, depotIndex int) peers.Peer {
	return s.directory.RankStores(depotIndex, job.round.Number, job.envelope.Envelope.Unit)[0]
}

// startTransfers starts transfers to the best spare depots. If one of those has a full
// window, the job waits for it and chooses again in the next pass.
func (s *scheduler) startTransfers(now time.Time, job *job, spareDepots protocol.DepotSet) {
	if s.transferCount >= s.transferLimit {
		return
	}
	candidates := s.rankCandidates(now, job, spareDepots)
	for _, candidate := range candidates[:min(job.countMissingTransfers(), len(candidates))] {
		if s.transferCount < s.transferLimit && candidate.link.hasFreeSlot(s.transferLimit) {
			s.startTransfer(now, job, candidate.link)
		} else {
			candidate.link.waiterCount++
		}
	}
}

// hedgeTransfers replaces each transfer that is overdue, or whose store is down, if a spare
// store is expected to be faster.
func (s *scheduler) hedgeTransfers(now time.Time, job *job, liveDepots protocol.DepotSet) {
	for depotIndex := range job.getActiveDepots().All() {
		late := job.transfers[depotIndex]
		isDown, elapsed := !s.directory.IsLive(late.link.peer), now.Sub(late.startTime)
		if !isDown && !job.isOverdue(now, late) {
			continue
		}
		spareDepots := job.getSpareDepots(liveDepots)
		if isDown && liveDepots.Contains(depotIndex) {
			spareDepots = spareDepots.Add(depotIndex) // A sibling store takes over.
		}
		for _, candidate := range s.rankCandidates(now, job, spareDepots) {
			if candidate.link.hasFreeSlot(s.transferLimit) && (isDown || candidate.duration < elapsed) {
				if !isDown {
					job.hedgedDurations[depotIndex] = elapsed
				}
				late.link.recordTimeout(now, job.round.BlobSize, elapsed)
				s.endTransfer(late, outcomeHedged)
				s.startTransfer(now, job, candidate.link)
				break
			}
		}
	}
}

type candidate struct {
	link *link
	// duration is the expected time to an attestation, and cost its value for ranking.
	duration, cost time.Duration
}

// rankCandidates returns the responsible store of each of depots, cheapest first, without
// the stores whose retry delay is running.
func (s *scheduler) rankCandidates(now time.Time, job *job, depots protocol.DepotSet) []candidate {
	candidates := make([]candidate, 0, depots.Len())
	for distance := 1; distance < protocol.DepotCount; distance++ {
		depotIndex := (job.round.depotIndex + distance) % protocol.DepotCount
		if !depots.Contains(depotIndex) {
			continue
		}
		link := s.getLink(s.getResponsibleStore(job, depotIndex))
		if now.Before(link.retryTime) {
			continue
		}
		duration := link.estimateCompletion(now, job.round.BlobSize, s.transferLimit)
		cost := duration
		if !job.isPreferredDepot(depotIndex) {
			fastestDuration, factor := s.estimateFastestPreferredLink(now, job), time.Duration(diversionFactor)
			if fastestDuration > busyTransferDuration {
				factor = busyDiversionFactor
			}
			cost = factor*max(duration, fastestDuration) + diversionDelay
		}
		candidates = append(candidates, candidate{link: link, duration: duration, cost: cost})
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	return candidates
}

// estimateFastestPreferredLink returns a lower bound for the other links, whose estimates
// decay while they are idle, although they share the own uplink. It is zero if all preferred
// depots may be faulty.
func (s *scheduler) estimateFastestPreferredLink(now time.Time, job *job) time.Duration {
	var durations []time.Duration
	for peer, link := range s.links {
		if job.isPreferredDepot(peer.DepotIndex) && s.directory.IsLive(peer) {
			durations = append(durations, link.speed.EstimateDuration(now, job.round.BlobSize))
		}
	}
	if len(durations) == 0 || job.round.Quorum-1 <= protocol.MaxFaultyDepots {
		return 0
	}
	return slices.Min(durations)
}

func (s *scheduler) getLink(peer peers.Peer) *link {
	if s.links[peer] == nil {
		s.links[peer] = &link{peer: peer, window: initialWindow}
	}
	return s.links[peer]
}

func (s *scheduler) startTransfer(now time.Time, job *job, link *link) {
	started := &transfer{job: job, link: link, startTime: now, expectedDuration: link.speed.EstimateDuration(now, job.round.BlobSize)}
	started.attestedDuration = link.attestedSpeed.EstimateDuration(now, job.round.BlobSize)
	job.transfers[link.peer.DepotIndex] = started
	link.transfers = append(link.transfers, started)
	s.transferCount++
	started.startShare = s.linkShare
	started.cancel = s.effects.startTransfer(started)
}

func (s *scheduler) endTransfer(ended *transfer, result outcome) {
	ended.cancel()
	ended.job.transfers[ended.link.peer.DepotIndex] = nil
	ended.link.removeTransfer(ended)
	s.transferCount--
	s.effects.observeTransfer(ended, result)
}

func (s *scheduler) advanceLinkShare(now time.Time) {
	if s.transferCount > 0 {
		s.linkShare += now.Sub(s.shareTime) / time.Duration(s.transferCount)
	}
	s.shareTime = now
}

func (s *scheduler) recordThroughput(finished *transfer) {
	sample := (s.linkShare - finished.startShare) * time.Duration(finished.job.round.Quorum-1)
	s.blobInterval = cmp.Or(s.blobInterval, sample)
	s.blobInterval += (sample - s.blobInterval) / intervalSampleCount
}

// finishTransfer records the outcome of a transfer, unless it was hedged or cancelled.
// signature is the verified attestation for outcomeAttested.
func (s *scheduler) finishTransfer(now time.Time, finished *transfer, result outcome, signature protocol.Signature) {
	owner, link := finished.job, finished.link
	depotIndex, blobSize, duration := link.peer.DepotIndex, owner.round.BlobSize, now.Sub(finished.startTime)
	if owner.transfers[depotIndex] != finished {
		return
	}
	s.advanceLinkShare(now)
	s.endTransfer(finished, result)
	switch result {
	case outcomeAttested:
		link.recordAttestation(now, blobSize, duration)
		s.recordThroughput(finished)
		owner.attestations = owner.attestations.Add(depotIndex, signature)
		owner.slowestDuration = max(owner.slowestDuration, duration)
	case outcomeRefused:
		link.speed.RecordLowerBound(now, blobSize, duration)
		owner.refused, owner.refusingLinks[depotIndex] = owner.refused.Add(depotIndex), link
	default:
		link.recordFailure(now, blobSize, duration)
	}
	if owner.attestations.Signers.Len() == owner.round.Quorum {
		s.removeJobs(func(other *job) bool { return other == owner })
		s.effects.submitCertificate(owner)
	}
}
