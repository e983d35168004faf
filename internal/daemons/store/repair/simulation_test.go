package repair

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// simulatedRoundStep separates the rounds with blobs, so that some are older than startupRoundCount.
	simulatedRoundStep = 100
	// A committee has minSimulatedDepotCount to maxSimulatedDepotCount depots, so f is 1 or 2.
	minSimulatedDepotCount, maxSimulatedDepotCount = 4, 7
)

var (
	firstSimulationSeed = flag.Uint64("simulation.first", 0, "first seed of the simulation of the planner")
	simulationSeedCount = flag.Uint64("simulation.seeds", 48, "number of seeds of the simulation of the planner")
)

// simulatedDisk holds durable files. The value is false for a damaged one.
type simulatedDisk struct {
	files map[contentID]bool
	saved progress
}

func (d simulatedDisk) clone() simulatedDisk { return simulatedDisk{maps.Clone(d.files), d.saved} }

// simulatedStore drives a queue and planRound as driver.go does, one action at a time.
type simulatedStore struct {
	storeID
	disk, snapshot simulatedDisk
	// queue is nil while the store is down.
	queue  *queue
	isFull bool
	// hasLeft is true for a store of a removed depot, which only serves its files.
	hasLeft bool
	// rosterIndex and lostDepots may lag behind those of the simulation.
	rosterIndex int
	lostDepots  protocol.DepotSet
	// withholders are lost only for this store.
	withholders protocol.DepotSet
	// startRoster is the roster at the end of the start. A later change does not make a running store unready.
	startRoster *simulatedRoster
	// corruptFiles holds the damaged files that this process has read.
	corruptFiles map[contentID]bool
	// job has the remaining actions, which were planned under jobLayout.
	job       *job
	jobLayout *layout
	actions   []action
	// finishComparison records the running comparison, or is nil.
	finishComparison func()
	// confirmed is a blob whose handover a sibling has confirmed, or nil.
	confirmed *contentID
	// resumeTime ends a delay of the job.
	resumeTime time.Time
}

// simulatedRoster is a roster with the ledger's facts about its changes.
type simulatedRoster struct {
	roster         protocol.Roster
	hash           protocol.Hash
	changeRound    uint64
	removalHeights [maxSimulatedDepotCount]uint64
}

func (r *simulatedRoster) getPlacement() protocol.Placement {
	return protocol.Placement{Committee: r.roster.GetCommittee(), ChangeRound: r.changeRound}
}

type simulation struct {
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	genesis protocol.Roster
	rosters []*simulatedRoster
	stores  []*simulatedStore
	// rounds holds the committed blobs of the closed rounds, which are multiples of simulatedRoundStep.
	rounds [][]item
	// restored holds the store of each depot that has lost files and has not been ready since.
	restored [maxSimulatedDepotCount]*simulatedStore
	// removalRounds holds the open round at the removal of the stores of each depot that still run, or zero.
	removalRounds [maxSimulatedDepotCount]uint64
	// awaitsRelease is true from a change of the committee until its handover is complete.
	awaitsRelease bool
	hasFaults     bool
	// lostDepots have been down for repair_delay.
	lostDepots protocol.DepotSet
	// revertRemoval is nil, or is called at revertTime.
	revertRemoval func()
	revertTime    time.Time
	counts        map[string]int
}

func (s *simulation) getRoster() *simulatedRoster { return s.rosters[len(s.rosters)-1] }

func (s *simulation) getOpenRound() uint64 { return uint64(len(s.rounds))*simulatedRoundStep + 1 }

func (s *simulation) findStore(id storeID) *simulatedStore {
	if index := slices.IndexFunc(s.stores, func(store *simulatedStore) bool { return store.storeID == id }); index >= 0 {
		return s.stores[index]
	}
	return &simulatedStore{}
}

func (s *simulation) isListed(store *simulatedStore) bool {
	return slices.ContainsFunc(s.getRoster().roster[store.depotIndex].Endpoints.Stores,
		func(listed protocol.Store) bool { return listed.Name == store.name })
}

func (s *simulation) buildLayout(store *simulatedStore) *layout {
	known := s.rosters[store.rosterIndex]
	l := &layout{
		roster: &known.roster, rosterHash: known.hash, self: store.storeID, placement: known.getPlacement(),
		lostStores: map[storeID]bool{}, hasSpace: !store.isFull, isCurrent: true,
		handover: handoverID{RemovalHeight: known.removalHeights[store.depotIndex], ChangeRound: known.changeRound},
	}
	var suspects []suspect
	for _, peer := range l.listOtherStores() {
		if peer.DepotIndex == store.depotIndex {
			other := s.findStore(storeID{peer.DepotIndex, peer.Name})
			l.addSibling(peer, other.queue != nil, other.isFull, store.queue.coversOutages())
		} else if (store.lostDepots | store.withholders).Contains(peer.DepotIndex) {
			suspects = append(suspects, suspect{DepotIndex: peer.DepotIndex, StoreName: peer.Name, IsLost: true})
		}
	}
	l.applyOutages(suspects)
	return l
}

func (s *simulation) startStore(store *simulatedStore) {
	store.queue, store.job, store.rosterIndex = new(newQueue(&store.disk.saved)), nil, len(s.rosters)-1
	store.confirmed, store.finishComparison, store.corruptFiles = nil, nil, map[contentID]bool{}
	store.queue.awaitsOpenRound = false // The open round has no blobs.
	s.lostDepots = s.lostDepots.Remove(store.depotIndex)
}

// refreshStore also saves the progress.
func (s *simulation) refreshStore(store *simulatedStore) {
	q, l := store.queue, s.buildLayout(store)
	q.siblingsIntactBelow = math.MaxUint64
	for _, peer := range l.siblings {
		other := s.findStore(storeID{peer.DepotIndex, peer.Name})
		q.siblingsIntactBelow = min(q.siblingsIntactBelow, other.getIntactBelow(l.key))
	}
	q.followLedger(l, nil, 1, s.getOpenRound())
	if q.isStarting {
		store.startRoster = s.rosters[store.rosterIndex]
	}
	q.updateStart()
	if isComplete, _ := q.isCompleteThrough(q.end-1, protocol.Hash{}); isComplete {
		q.completed = l.handover
	}
	store.disk.saved = progress{IntactBelow: q.getIntactBelow(), Handover: q.completed}
}

func (store *simulatedStore) getIntactBelow(key protocol.Hash) uint64 {
	if store.queue == nil {
		return 0
	}
	return store.queue.getIntactBelowFor(key)
}

// readFiles stands for verifyHandovers, and for a scrubbing pass.
func (store *simulatedStore) readFiles() {
	for id, isIntact := range store.disk.files {
		if !isIntact {
			store.corruptFiles[id] = true
			store.queue.invalidateRound(id.blob.Round)
		}
	}
	store.queue.verified = store.queue.layout.handover
}

// startComparison lists the disks at once. A later step records the result, and passes it to onResult.
func (s *simulation) startComparison(store *simulatedStore, onResult func(*layout, *plan)) {
	l, round := store.queue.layout, store.job.state.round
	content := &roundContent{first: round - (round-1)%simulatedRoundStep, round: round}
	if round%simulatedRoundStep == 0 {
		content.first, content.items = round, s.rounds[round/simulatedRoundStep-1]
	}
	found := &inventory{local: map[contentID]bool{}, siblings: siblingInventory{map[protocol.Hash]bool{}, true}}
	for id := range store.disk.files {
		if id.blob.Round == round {
			found.local[id] = !store.corruptFiles[id]
		}
	}
	for _, peer := range l.siblings {
		other := s.findStore(storeID{peer.DepotIndex, peer.Name})
		found.siblings.isComplete = found.siblings.isComplete && (other.queue != nil || peer.isCovered && !peer.isLive)
		for id := range other.disk.files {
			if other.queue != nil && !other.corruptFiles[id] && id.blob.Round == round {
				found.siblings.hashes[hashKey(id.blob)] = true
			}
		}
	}
	result := planRound(l, content, found)
	store.finishComparison = func() {
		store.queue.recordComparison(l, content, found, result)
		store.finishComparison = nil
		onResult(l, result)
	}
	if len(content.items) == 0 { // Nothing can interleave with a round without blobs.
		store.finishComparison()
	} else if isIdle := len(store.queue.unchecked) == 0; s.hasFaults && s.random.IntN(4) == 0 && isIdle {
		store.resumeTime = s.now.Add(time.Second) // The disk is slow, and a depot may be lost meanwhile.
		if len(l.siblings) == 0 {
			store.withholders = protocol.DepotSet(0).Add(s.random.IntN(maxSimulatedDepotCount))
		}
	}
}

func (s *simulation) fetchBlob(store *simulatedStore, blob item) bool {
	if !store.isFull && slices.ContainsFunc(s.stores, func(source *simulatedStore) bool {
		return source.queue != nil && source.disk.files[blob.contentID]
	}) {
		store.disk.files[blob.contentID] = true
		delete(store.corruptFiles, blob.contentID)
	}
	return store.disk.files[blob.contentID]
}

// deleteBlob fails if it deletes the last intact replica that the depot has of a committed blob.
func (s *simulation) deleteBlob(store *simulatedStore, id contentID) {
	wasIntact := store.disk.files[id]
	delete(store.disk.files, id)
	if wasIntact && id.blob.Loss == 0 && !slices.ContainsFunc(s.stores, func(other *simulatedStore) bool {
		return other.depotIndex == store.depotIndex && other.hasLeft == store.hasLeft && other.disk.files[id]
	}) {
		s.t.Fatalf("%v deleted the last replica of its depot of a blob of round %d", store.storeID, id.blob.Round)
	}
}

func (s *simulation) stepStore(store *simulatedStore) {
	s.refreshStore(store)
	switch q := store.queue; {
	case q.verified != q.layout.handover && s.random.IntN(16) == 0:
		store.readFiles()
	case s.now.Before(store.resumeTime):
	case store.finishComparison != nil:
		store.finishComparison()
	case store.confirmed != nil:
		if q.layout.rosterHash == store.jobLayout.rosterHash {
			s.deleteBlob(store, *store.confirmed)
			s.counts["handovers"]++
		}
		store.confirmed = nil
	case store.job == nil:
		if store.job = q.selectJob(s.now); store.job != nil {
			s.startComparison(store, func(l *layout, result *plan) {
				for _, key := range result.deletions {
					s.deleteBlob(store, contentID{blob: key})
				}
				if store.jobLayout, store.actions = l, result.actions; len(result.actions) == 0 {
					s.finishJob(store)
				}
			})
		}
	case len(store.actions) == 0:
		s.startComparison(store, func(*layout, *plan) { s.finishJob(store) })
	default:
		s.runAction(store, store.actions[0])
		store.actions = store.actions[1:]
	}
}

func (s *simulation) finishJob(store *simulatedStore) {
	store.queue.finishJob(store.job, s.now)
	store.job = nil
}

func (s *simulation) runAction(store *simulatedStore, next action) {
	if l := store.jobLayout; next.kind == actionFetch {
		s.fetchBlob(store, next.item)
	} else if peer := l.findOwner(next.item); peer != nil && next.kind == actionHandOver {
		owner := s.findStore(storeID{peer.DepotIndex, peer.Name})
		if owner.queue != nil && s.buildLayout(owner).confirmsHandover(l.rosterHash, next.item) &&
			s.fetchBlob(owner, next.item) {
			if store.confirmed = &next.contentID; owner.confirmed != nil && *owner.confirmed == next.contentID {
				owner.confirmed = nil
			}
			if s.hasFaults && s.revertRemoval == nil && s.restored[store.depotIndex] == nil && s.random.IntN(16) == 0 {
				s.delayConfirmation(store, owner)
			}
		}
	}
}

// delayConfirmation removes owner for as long as its confirmation to store is under way.
func (s *simulation) delayConfirmation(store, owner *simulatedStore) {
	original, next := s.getRoster(), *s.getRoster()
	endpoints := &next.roster[owner.depotIndex].Endpoints
	if !s.isListed(store) || !s.isListed(owner) {
		return
	}
	endpoints.Stores = slices.DeleteFunc(slices.Clone(endpoints.Stores), func(listed protocol.Store) bool {
		return listed.Name == owner.name
	})
	next.removalHeights[owner.depotIndex], s.removalRounds[owner.depotIndex] = uint64(len(s.rosters)), s.getOpenRound()
	s.appendRoster(next)
	s.revertTime, store.resumeTime = s.now.Add(20*time.Second), s.now.Add(20*time.Second)
	s.revertRemoval = func() {
		if s.revertRemoval = nil; s.getRoster().hash == protocol.HashValue(&next.roster) && slices.Contains(s.stores, owner) {
			next.roster = original.roster
			s.appendRoster(next)
			store.rosterIndex = len(s.rosters) - 1
			s.counts["reverted removals"]++
		}
	}
}

// listHolders returns the depots in which a store that passes isCounted has an intact copy of blob.
func (s *simulation) listHolders(blob item, isCounted func(*simulatedStore) bool) (holders protocol.DepotSet) {
	for _, store := range s.stores {
		if store.disk.files[blob.contentID] && isCounted(store) {
			holders = holders.Add(store.depotIndex)
		}
	}
	return holders
}

// countAbsentBlobs counts the blobs up to lastRound that roster assigns to the depot, and for which isPresent is false
// at each of its stores.
func (s *simulation) countAbsentBlobs(roster *simulatedRoster, depotIndex int, lastRound uint64,
	isPresent func(*simulatedStore, contentID) bool,
) (count int) {
	for _, blob := range slices.Concat(s.rounds...) {
		if blob.blob.Round <= lastRound && !slices.ContainsFunc(s.stores, func(store *simulatedStore) bool {
			return store.depotIndex == depotIndex && !store.hasLeft && isPresent(store, blob.contentID)
		}) && roster.getPlacement().SelectHolders(blob.blob.Round, blob.blob.Unit, blob.attesters, 0).Contains(depotIndex) {
			count++
		}
	}
	return count
}

// checkReadiness acts as an operator who rebuilds the next depot once the restored store of this one is ready.
func (s *simulation) checkReadiness(depotIndex int) {
	store := s.restored[depotIndex]
	if store == nil || store.queue == nil || store.queue.isStarting || store.queue.countUncheckedRounds() > 0 ||
		slices.ContainsFunc(store.queue.states, func(state *roundState) bool { return state.heldBlobs > 0 }) {
		return
	}
	// Readiness reads no file, so damaged ones count.
	isOnDisk := func(store *simulatedStore, id contentID) bool { _, isFound := store.disk.files[id]; return isFound }
	if count := s.countAbsentBlobs(store.startRoster, depotIndex, s.getOpenRound(), isOnDisk); count > 0 {
		s.t.Fatalf("%v is ready, but its depot lacks %d blobs", store.storeID, count)
	}
	s.restored[depotIndex] = nil
	s.counts["restores"]++
}

// buildReport returns the verdict of store on the rounds up to lastRound.
func (s *simulation) buildReport(store *simulatedStore, lastRound uint64) diagnosis.StoreReport {
	report := diagnosis.StoreReport{DepotIndex: store.depotIndex, IsBehind: store.rosterIndex < len(s.rosters)-1}
	if q := store.queue; q != nil && q.layout != nil && q.layout.key == s.buildLayout(store).key {
		isComplete, _ := q.isCompleteThrough(lastRound, protocol.Hash{})
		handover := &httpapi.Handover{Roster: q.layout.rosterHash, IsComplete: isComplete, LostDepots: q.listReplacedDepots()}
		report.Status = &httpapi.Status{Handover: handover}
	}
	return report
}

// checkVerdict checks the statement of a store without siblings, whether or not an operator acts on it.
func (s *simulation) checkVerdict(store *simulatedStore) {
	l := store.queue.layout
	if store.rosterIndex < len(s.rosters)-1 || len(l.siblings) > 0 {
		return
	}
	if isComplete, _ := store.queue.isCompleteThrough(l.placement.ChangeRound, protocol.Hash{}); !isComplete {
		return
	}
	lostDepots := store.queue.listReplacedDepots()
	for _, blob := range slices.Concat(s.rounds[:l.placement.ChangeRound/simulatedRoundStep]...) {
		isIntact, isOnDisk := store.disk.files[blob.contentID]
		if (!isOnDisk || !isIntact && s.awaitsRelease) && l.isHolder(blob, lostDepots) {
			s.t.Fatalf("%v is complete beside the lost depots %b, but lacks a blob of round %d", store.storeID, lostDepots,
				blob.blob.Round)
		}
	}
}

// checkRemoval acts as an operator who discards the former stores of a depot once their handover is complete.
func (s *simulation) checkRemoval(depotIndex int) {
	lastRound := s.removalRounds[depotIndex]
	if lastRound == 0 || slices.ContainsFunc(s.stores, func(store *simulatedStore) bool {
		if store.depotIndex != depotIndex || !s.isListed(store) {
			return false
		}
		report := s.buildReport(store, lastRound)
		return report.IsBehind || report.Status == nil || !report.Status.Handover.IsComplete
	}) {
		return
	}
	isIntact := func(store *simulatedStore, id contentID) bool { return store.disk.files[id] && s.isListed(store) }
	if count := s.countAbsentBlobs(s.getRoster(), depotIndex, lastRound, isIntact); count > 0 {
		s.t.Fatalf("handover of depot %d is complete, but it lacks %d blobs", depotIndex, count)
	}
	s.removalRounds[depotIndex] = 0
	s.stores = slices.DeleteFunc(s.stores, func(store *simulatedStore) bool {
		return store.depotIndex == depotIndex && !s.isListed(store) && !store.hasLeft
	})
	s.counts["removals"]++
}

// checkRelease acts as an operator who discards the removed depots once they are released.
func (s *simulation) checkRelease() {
	current, reports := s.getRoster(), []diagnosis.StoreReport{}
	for _, store := range s.stores {
		if s.isListed(store) {
			reports = append(reports, s.buildReport(store, current.changeRound))
		}
	}
	if diagnosis.ListAwaitedDepots(&current.roster, reports) != 0 {
		return
	}
	for _, blob := range slices.Concat(s.rounds[:current.changeRound/simulatedRoundStep]...) {
		if holders := s.listHolders(blob, s.isListed); holders.Len() < current.roster.GetCommittee().GetWriteQuorum() {
			s.t.Fatalf("removed depots are released, but only the depots %b have a blob of round %d", holders, blob.blob.Round)
		}
	}
	s.awaitsRelease = false
	s.stores = slices.DeleteFunc(s.stores, func(store *simulatedStore) bool { return store.hasLeft })
	if s.counts["releases"]++; s.lostDepots != 0 {
		s.counts["releases beside a lost depot"]++
	}
}

// runRound gives each blob to the first running store with space of 2f + 1 depots. A loss of 1 marks an uncommitted one.
func (s *simulation) runRound() {
	var committed []item
	roster := &s.getRoster().roster
	members, quorum := slices.Collect(roster.GetCommittee().All()), roster.GetCommittee().GetWriteQuorum()
	for unitIndex := range 5 {
		key := blobfiles.Key{Round: s.getOpenRound() - 1 + simulatedRoundStep, Unit: protocol.PublicKey{byte(unitIndex)}}
		key.Loss = protocol.Float32(unitIndex / 4)
		blob := item{contentID: contentID{blob: key}}
		for _, index := range s.random.Perm(len(members))[:quorum] {
			for _, listed := range roster.RankStores(members[index], key.Round, key.Unit) {
				if store := s.findStore(storeID{members[index], listed.Name}); store.queue != nil && !store.isFull {
					store.disk.files[blob.contentID], blob.attesters = true, blob.attesters.Add(store.depotIndex)
					break
				}
			}
		}
		if key.Loss == 0 && blob.attesters.Len() == quorum {
			committed = append(committed, blob)
		} else if key.Loss == 0 {
			for _, store := range s.stores {
				delete(store.disk.files, blob.contentID)
			}
		}
	}
	s.rounds = append(s.rounds, committed)
}

func (s *simulation) appendRoster(next simulatedRoster) {
	next.hash = protocol.HashValue(&next.roster)
	s.rosters = append(s.rosters, &next)
}

// changeStores adds a store to the depot, removes one, or reverts a removal.
func (s *simulation) changeStores(depotIndex int) {
	next := *s.getRoster()
	stores := slices.Clone(next.roster[depotIndex].Endpoints.Stores)
	formerIndex := slices.IndexFunc(s.stores, func(store *simulatedStore) bool {
		return store.depotIndex == depotIndex && !store.hasLeft && !s.isListed(store)
	})
	switch index := s.random.IntN(len(stores)); {
	case formerIndex >= 0 && s.random.IntN(2) == 0:
		stores = append(stores, protocol.Store{Name: s.stores[formerIndex].name})
	case len(stores) > 1 && s.random.IntN(len(stores)) > 0:
		stores, next.removalHeights[depotIndex] = slices.Delete(stores, index, index+1), uint64(len(s.rosters))
		s.removalRounds[depotIndex] = s.getOpenRound()
	default:
		stores = append(stores, s.addStore(depotIndex))
	}
	next.roster[depotIndex].Endpoints.Stores = stores
	s.appendRoster(next)
}

// changeCommittee removes the depot, or adds one in the lowest vacant slot, when the next round opens.
func (s *simulation) changeCommittee(depotIndex int) {
	s.runRound()
	for _, store := range s.stores {
		s.damageBlob(store)
	}
	next := *s.getRoster()
	next.changeRound, s.awaitsRelease = s.getOpenRound()-1, true
	if count := next.roster.GetCommittee().Len(); s.random.IntN(maxSimulatedDepotCount-minSimulatedDepotCount) <
		count-minSimulatedDepotCount {
		next.roster[depotIndex], next.removalHeights[depotIndex] = protocol.Depot{}, uint64(len(s.rosters))
		for _, store := range s.stores {
			store.hasLeft = store.hasLeft || store.depotIndex == depotIndex
		}
		s.restored[depotIndex], s.removalRounds[depotIndex], s.lostDepots = nil, 0, s.lostDepots.Remove(depotIndex)
	} else {
		s.addDepot(&next)
	}
	s.appendRoster(next)
}

func (s *simulation) addDepot(next *simulatedRoster) {
	depotIndex := slices.IndexFunc(next.roster[:], func(depot protocol.Depot) bool { return depot.Name == "" })
	next.roster[depotIndex] = s.genesis[depotIndex]
	next.roster[depotIndex].Endpoints.Stores = []protocol.Store{s.addStore(depotIndex)}
	if next.removalHeights[depotIndex] > 0 {
		s.counts["reused slots"]++
	}
}

// addStore adds a store that is down.
func (s *simulation) addStore(depotIndex int) protocol.Store {
	id, empty := storeID{depotIndex, fmt.Sprint("store-", len(s.rosters))}, simulatedDisk{files: map[contentID]bool{}}
	s.stores = append(s.stores, &simulatedStore{storeID: id, disk: empty, snapshot: empty.clone()})
	return protocol.Store{Name: id.name}
}

// replaceDisk reports false, and changes nothing, if no other depot would have an intact copy of a blob on the disk.
func (s *simulation) replaceDisk(store *simulatedStore, disk simulatedDisk) bool {
	if slices.ContainsFunc(slices.Concat(s.rounds...), func(blob item) bool {
		return store.disk.files[blob.contentID] && !disk.files[blob.contentID] &&
			s.listHolders(blob, s.isListed).Remove(store.depotIndex) == 0
	}) {
		return false
	}
	store.disk = disk
	for _, other := range s.stores { // The loss may follow any confirmation.
		if other.depotIndex == store.depotIndex {
			other.confirmed = nil
		}
	}
	return true
}

// damageBlob damages no file during a handover, whose verdict covers only the damage before the change.
func (s *simulation) damageBlob(store *simulatedStore) {
	blobs := slices.DeleteFunc(slices.Concat(s.rounds...), func(blob item) bool { return !store.disk.files[blob.contentID] })
	if len(blobs) > 0 && !s.awaitsRelease && s.removalRounds[store.depotIndex] == 0 {
		damaged := store.disk.clone()
		if damaged.files[blobs[s.random.IntN(len(blobs))].contentID] = false; s.replaceDisk(store, damaged) {
			s.counts["damaged blobs"]++
		}
	}
}

func (s *simulation) injectFault(store *simulatedStore) {
	isDepotBusy, isLost := s.restored[store.depotIndex] != nil, s.lostDepots.Contains(store.depotIndex)
	switch kind := s.random.IntN(48); {
	case store.hasLeft || isLost && kind > 7:
	case kind < 24 && store.queue == nil || kind < 2:
		s.startStore(store)
	case kind < 6:
		store.queue = nil
	case kind < 15:
		store.isFull = s.random.IntN(4) == 0
	case kind < 24:
		store.snapshot = store.disk.clone()
	case kind < 28:
		s.runRound()
	case kind < 31:
		s.damageBlob(store)
	case kind < 35 && !isDepotBusy && len(s.rosters) < 24:
		s.changeStores(store.depotIndex)
	case kind == 35 && (!s.awaitsRelease || s.random.IntN(3) == 0):
		s.changeCommittee(store.depotIndex)
	case kind > 35 && kind < 39 && s.lostDepots == 0 && s.awaitsRelease:
		s.lostDepots = s.lostDepots.Add(store.depotIndex)
		for _, other := range s.stores {
			if other.depotIndex == store.depotIndex {
				other.queue = nil
			}
		}
	case kind > 38 && (!isDepotBusy || s.restored[store.depotIndex].isFull) && s.isListed(store) &&
		s.removalRounds[store.depotIndex] == 0:
		disk := store.snapshot.clone()
		if kind < 43 && !isDepotBusy {
			disk, store.isFull = simulatedDisk{files: map[contentID]bool{}}, kind < 42
		}
		if s.replaceDisk(store, disk) {
			s.restored[store.depotIndex] = store
			if kind >= 43 && s.random.IntN(2) == 0 { // The whole depot restarts, and has space again.
				for _, other := range s.stores {
					if other.depotIndex == store.depotIndex && !other.hasLeft {
						other.isFull = false
						s.startStore(other)
					}
				}
			}
			s.startStore(store)
		}
	}
}

// runSteps injects a fault in one of faultInterval steps, or none if that is zero.
func (s *simulation) runSteps(stepCount, faultInterval int) {
	s.hasFaults = faultInterval > 0
	for range stepCount {
		if s.now = s.now.Add(50 * time.Millisecond); s.revertRemoval != nil && !s.now.Before(s.revertTime) {
			s.revertRemoval()
		}
		store := s.stores[s.random.IntN(len(s.stores))]
		if faultInterval > 0 && s.random.IntN(faultInterval) == 0 {
			s.injectFault(store)
		} else if store.queue != nil && !store.hasLeft {
			if s.random.IntN(4) == 0 {
				store.rosterIndex, store.lostDepots = len(s.rosters)-1, s.lostDepots
			}
			if s.hasFaults && len(s.rounds) > 0 && store.job == nil && s.random.IntN(8) == 0 { // A report starts a job.
				store.queue.reportDamage(uint64(1+s.random.IntN(len(s.rounds))) * simulatedRoundStep)
			}
			s.stepStore(store)
			s.checkReadiness(store.depotIndex)
			s.checkVerdict(store)
			if s.checkRemoval(store.depotIndex); s.awaitsRelease && s.random.IntN(4) == 0 {
				s.checkRelease()
			}
		}
	}
}

// checkConvergence ends all faults, and restarts and scrubs the stores.
func (s *simulation) checkConvergence() {
	s.runRound()
	s.revertRemoval = nil
	for _, store := range s.stores {
		store.isFull, store.lostDepots, store.withholders = false, 0, 0
		if s.startStore(store); !store.hasLeft {
			s.refreshStore(store)
			store.readFiles()
		}
	}
	for attempt := 0; s.awaitsRelease || slices.ContainsFunc(s.stores, func(store *simulatedStore) bool {
		return len(store.queue.states)+len(store.queue.unchecked) > 0 || !s.isListed(store) && s.removalRounds[store.depotIndex] > 0
	}); attempt++ {
		if s.runSteps(200, 0); attempt == 200 {
			s.t.Fatal("stores have work left")
		}
	}
	for _, store := range s.stores {
		l, expected := s.buildLayout(store), map[contentID]bool{}
		for _, blob := range slices.Concat(s.rounds...) {
			if l.findOwner(blob) == nil && (l.isRequired(blob) || store.disk.files[blob.contentID]) {
				expected[blob.contentID] = true
			}
		}
		if !maps.Equal(store.disk.files, expected) {
			s.t.Fatalf("%v has %d files, expected the %d that it owns", store.storeID, len(store.disk.files), len(expected))
		}
	}
}

func TestPlannerLosesNoBlobInCrashesRestoresAndRosterChanges(t *testing.T) {
	t.Parallel()
	genesis, counts := testchain.NewFixture(testchain.Options{}).Network.Genesis.Depots, map[string]int{}
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &simulation{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), genesis: genesis, counts: counts,
			}
			var first simulatedRoster
			for range minSimulatedDepotCount + seed%2 {
				s.addDepot(&first)
			}
			s.appendRoster(first)
			for depotIndex := range minSimulatedDepotCount - 1 {
				s.changeStores(depotIndex)
			}
			for _, store := range s.stores {
				s.startStore(store)
			}
			for range 4 { // Few faults let a handover complete, and many interrupt it.
				s.runSteps(800, 8)
				s.runSteps(800, 50)
			}
			s.checkConvergence()
		})
	}
	t.Log(counts)
	for _, event := range []string{"handovers", "restores", "removals", "reverted removals", "releases", "reused slots", "damaged blobs"} {
		if counts[event] == 0 {
			t.Errorf("counts of events are %v, expected some %s", counts, event)
		}
	}
}
