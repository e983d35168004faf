package repair

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// simulatedRoundStep separates the rounds with blobs, so that some are older than startupRoundCount.
	simulatedRoundStep = 100
	// simulatedDepotCount depots have stores that the simulation runs. The others hold nothing.
	simulatedDepotCount = 4
)

var simulationSeedCount = flag.Uint64("simulation.seeds", 24, "number of seeds of the simulation of the planner")

// simulatedDisk holds durable files.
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
	// rosterIndex may lag behind the last roster.
	rosterIndex int
	// job has the remaining actions, which were planned under jobLayout.
	job       *job
	jobLayout *layout
	actions   []action
	// confirmed is a blob whose handover a sibling has confirmed, or nil.
	confirmed *contentID
}

// simulatedRoster is a roster with the ledger's facts about its changes.
type simulatedRoster struct {
	roster         protocol.Roster
	changeRound    uint64
	removalHeights [simulatedDepotCount]uint64
}

type simulation struct {
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	rosters []simulatedRoster
	stores  []*simulatedStore
	// rounds holds the committed blobs of the closed rounds, which are multiples of simulatedRoundStep.
	rounds [][]item
	// restored holds the store of each depot that has lost files and has not been ready since.
	restored [simulatedDepotCount]*simulatedStore
	// removalRounds holds the open round at the removal of the stores of each depot that still run, or zero.
	removalRounds [simulatedDepotCount]uint64
	counts        map[string]int
}

func (s *simulation) getRoster() *simulatedRoster { return &s.rosters[len(s.rosters)-1] }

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
	known := &s.rosters[store.rosterIndex]
	l := &layout{
		roster: &known.roster, rosterHash: protocol.Hash{byte(store.rosterIndex)}, self: store.storeID,
		placement:  protocol.Placement{Committee: known.roster.GetCommittee(), ChangeRound: known.changeRound},
		lostStores: map[storeID]bool{}, removalHeight: known.removalHeights[store.depotIndex],
		hasSpace: !store.isFull, isCurrent: true,
	}
	for _, peer := range l.listOtherStores() {
		if other := s.findStore(storeID{peer.DepotIndex, peer.Name}); peer.DepotIndex == store.depotIndex {
			l.addSibling(peer, other.queue != nil, other.isFull, store.queue.coversOutages())
		}
	}
	l.applyOutages(nil)
	return l
}

func (s *simulation) startStore(store *simulatedStore) {
	store.queue, store.job, store.rosterIndex = new(newQueue(&store.disk.saved)), nil, len(s.rosters)-1
	store.confirmed = nil
	store.queue.awaitsOpenRound = false // The open round has no blobs.
}

// refreshStore also saves the progress.
func (s *simulation) refreshStore(store *simulatedStore) {
	q, l := store.queue, s.buildLayout(store)
	q.hasCompleteSiblings = !slices.ContainsFunc(l.siblings, func(peer sibling) bool {
		other := s.findStore(storeID{peer.DepotIndex, peer.Name})
		return !peer.isLive || peer.isFull || countHeldBlobs(other.queue) > 0
	})
	q.followLedger(l, nil, 1, s.getOpenRound())
	q.updateStart()
	if isComplete, _ := q.isCompleteThrough(q.end-1, protocol.Hash{}); isComplete {
		q.removalHeight = l.removalHeight
	}
	store.disk.saved = progress{IntactBelow: q.getIntactBelow(), RemovalHeight: q.removalHeight}
}

func countHeldBlobs(q *queue) (count uint64) {
	for _, state := range q.states {
		count += state.heldBlobs
	}
	return count
}

func (s *simulation) compareRound(store *simulatedStore) *plan {
	q, round := store.queue, store.job.state.round
	content := &roundContent{first: round - (round-1)%simulatedRoundStep, round: round}
	if round%simulatedRoundStep == 0 {
		content.first, content.items = round, s.rounds[round/simulatedRoundStep-1]
	}
	found := &inventory{local: maps.Clone(store.disk.files), siblings: siblingInventory{map[protocol.Hash]bool{}, true}}
	maps.DeleteFunc(found.local, func(id contentID, _ bool) bool { return id.blob.Round != round })
	for _, peer := range q.layout.siblings {
		other := s.findStore(storeID{peer.DepotIndex, peer.Name})
		found.siblings.isComplete = found.siblings.isComplete && (other.queue != nil || peer.isCovered && !peer.isLive)
		for id, isIntact := range other.disk.files {
			if other.queue != nil && isIntact && id.blob.Round == round {
				found.siblings.hashes[hashKey(id.blob)] = true
			}
		}
	}
	result := planRound(q.layout, content, found)
	q.removeUnchecked(content.first, round+1)
	q.recordPlan(round, result, nil)
	return result
}

func (s *simulation) fetchBlob(store *simulatedStore, blob item) bool {
	if !store.isFull && slices.ContainsFunc(s.stores, func(source *simulatedStore) bool {
		return source.queue != nil && source.disk.files[blob.contentID]
	}) {
		store.disk.files[blob.contentID] = true
	}
	return store.disk.files[blob.contentID]
}

// stepStore fails if its step deletes the last intact replica that the depot has of a committed blob.
func (s *simulation) stepStore(store *simulatedStore) {
	s.refreshStore(store)
	var deletions []contentID
	switch {
	case store.confirmed != nil:
		if store.queue.layout.rosterHash == store.jobLayout.rosterHash {
			deletions = append(deletions, *store.confirmed)
			s.counts["handovers"]++
		}
		store.confirmed = nil
	case store.job == nil:
		if store.job = store.queue.selectJob(s.now); store.job != nil {
			result := s.compareRound(store)
			store.jobLayout, store.actions = store.queue.layout, result.actions
			for _, key := range result.deletions {
				deletions = append(deletions, contentID{blob: key})
			}
		}
	case len(store.actions) == 0:
		s.compareRound(store)
		store.queue.finishJob(store.job, s.now)
		store.job = nil
	default:
		next, l := store.actions[0], store.jobLayout
		store.actions = store.actions[1:]
		if next.kind == actionFetch {
			s.fetchBlob(store, next.item)
		} else if peer := l.findOwner(next.item); peer != nil && next.kind == actionHandOver {
			owner := s.findStore(storeID{peer.DepotIndex, peer.Name})
			if owner.queue != nil && s.buildLayout(owner).confirmsHandover(l.rosterHash, next.item) &&
				s.fetchBlob(owner, next.item) {
				store.confirmed = &next.contentID
			}
		}
	}
	for _, id := range deletions {
		wasIntact := store.disk.files[id]
		delete(store.disk.files, id)
		if wasIntact && id.blob.Loss == 0 && !slices.ContainsFunc(s.stores, func(other *simulatedStore) bool {
			return other.depotIndex == store.depotIndex && other.disk.files[id]
		}) {
			s.t.Fatalf("%v deleted the last replica of its depot of a blob of round %d", store.storeID, id.blob.Round)
		}
	}
}

// countAbsentBlobs counts the blobs up to lastRound that the depot attested and that none of its stores has. It
// ignores the former stores unless includesFormerStores.
func (s *simulation) countAbsentBlobs(depotIndex int, lastRound uint64, includesFormerStores bool) (count int) {
	for _, blob := range slices.Concat(s.rounds...) {
		if blob.blob.Round <= lastRound && blob.attesters.Contains(depotIndex) &&
			!slices.ContainsFunc(s.stores, func(store *simulatedStore) bool {
				return store.depotIndex == depotIndex && store.disk.files[blob.contentID] && (includesFormerStores || s.isListed(store))
			}) {
			count++
		}
	}
	return count
}

// checkVerdicts acts as an operator who believes the readiness and the handover verdicts of a depot.
func (s *simulation) checkVerdicts(depotIndex int) {
	isHandedOver, isSiblingUnready := s.removalRounds[depotIndex] > 0, false
	for _, store := range s.stores {
		if store.depotIndex == depotIndex && s.isListed(store) {
			isCurrent, isComplete := store.queue != nil && store.rosterIndex == len(s.rosters)-1, false
			if store.queue != nil {
				s.refreshStore(store)
				isComplete, _ = store.queue.isCompleteThrough(s.removalRounds[depotIndex], protocol.Hash{})
				isSiblingUnready = isSiblingUnready || !store.isFull && store.queue.countUncheckedRounds() > 0
			}
			isHandedOver = isHandedOver && isCurrent && isComplete
		}
	}
	// A snapshot may rely on a sibling that has space, is unready, and has yet to find what it lacks.
	if store := s.restored[depotIndex]; store != nil && store.queue != nil && !store.queue.isStarting &&
		countHeldBlobs(store.queue) == 0 && (store.queue.resumedBelow == 0 || !isSiblingUnready) {
		if count := s.countAbsentBlobs(depotIndex, s.getOpenRound(), true); count == 0 {
			s.restored[depotIndex] = nil
			s.counts["restores"]++
		} else if store.queue.resumedBelow == 0 || s.countReportedBlobs(depotIndex) == 0 {
			s.t.Fatalf("%v is ready, but its depot lacks %d blobs", store.storeID, count)
		}
	}
	if isHandedOver && s.restored[depotIndex] == nil {
		if count := s.countAbsentBlobs(depotIndex, s.removalRounds[depotIndex], false); count > 0 {
			s.t.Fatalf("handover of depot %d is complete, but it lacks %d blobs", depotIndex, count)
		}
		s.removalRounds[depotIndex] = 0
		s.stores = slices.DeleteFunc(s.stores, func(store *simulatedStore) bool {
			return store.depotIndex == depotIndex && !s.isListed(store)
		})
		s.counts["removals"]++
	}
}

// countReportedBlobs counts the blobs that the running stores of the depot report as missing.
func (s *simulation) countReportedBlobs(depotIndex int) (count uint64) {
	for _, store := range s.stores {
		if store.depotIndex == depotIndex && store.queue != nil {
			count += countHeldBlobs(store.queue)
		}
	}
	return count
}

// runRound gives each blob to the first running store with space of each depot. A loss of 1 marks an uncommitted one.
func (s *simulation) runRound() {
	var committed []item
	for unitIndex := range 5 {
		key := blobfiles.Key{Round: s.getOpenRound() - 1 + simulatedRoundStep, Unit: protocol.PublicKey{byte(unitIndex)}}
		key.Loss = protocol.Float32(unitIndex / 4)
		blob := item{contentID: contentID{blob: key}}
		for _, depotIndex := range s.random.Perm(simulatedDepotCount)[:3] {
			for _, listed := range s.getRoster().roster.RankStores(depotIndex, key.Round, key.Unit) {
				if store := s.findStore(storeID{depotIndex, listed.Name}); store.queue != nil && !store.isFull {
					store.disk.files[blob.contentID], blob.attesters = true, blob.attesters.Add(depotIndex)
					break
				}
			}
		}
		if key.Loss == 0 && blob.attesters.Len() == 3 {
			committed = append(committed, blob)
		} else if key.Loss == 0 {
			for _, store := range s.stores {
				delete(store.disk.files, blob.contentID)
			}
		}
	}
	s.rounds = append(s.rounds, committed)
}

// changeRoster adds or removes a store of the depot, or changes the committee.
func (s *simulation) changeRoster(depotIndex int) {
	next := *s.getRoster()
	stores := slices.Clone(next.roster[depotIndex].Endpoints.Stores)
	switch index := s.random.IntN(len(stores)); {
	case s.random.IntN(6) == 0:
		next.changeRound = s.getOpenRound() - 1
	case len(stores) > 1 && s.random.IntN(len(stores)) > 0:
		stores, next.removalHeights[depotIndex] = slices.Delete(stores, index, index+1), uint64(len(s.rosters))
		s.removalRounds[depotIndex] = s.getOpenRound()
	default:
		stores = append(stores, protocol.Store{Name: fmt.Sprint("added-", len(s.rosters))})
		s.addStore(storeID{depotIndex, stores[len(stores)-1].Name})
	}
	next.roster[depotIndex].Endpoints.Stores = stores
	s.rosters = append(s.rosters, next)
}

func (s *simulation) addStore(id storeID) {
	empty := simulatedDisk{files: map[contentID]bool{}}
	s.stores = append(s.stores, &simulatedStore{storeID: id, disk: empty, snapshot: empty.clone()})
}

// injectFault loses files in at most two depots at once, so one of the three holders of each blob stays intact.
func (s *simulation) injectFault(store *simulatedStore) {
	isDepotBusy := s.restored[store.depotIndex] != nil
	switch kind := s.random.IntN(12); {
	case kind < 3 && store.queue == nil || kind == 0 && s.random.IntN(2) == 0:
		s.startStore(store)
	case kind < 2:
		store.queue = nil
	case kind < 5:
		store.isFull = s.random.IntN(3) == 0
	case kind == 5:
		store.snapshot = store.disk.clone()
	case kind < 8:
		s.runRound()
	case kind == 8 && !isDepotBusy && len(s.rosters) < 12:
		s.changeRoster(store.depotIndex)
	case kind > 8 && !isDepotBusy && s.isListed(store) && s.removalRounds[store.depotIndex] == 0 &&
		len(slices.DeleteFunc(slices.Clone(s.restored[:]), func(other *simulatedStore) bool { return other == nil })) < 2:
		if store.disk = store.snapshot.clone(); kind == 9 {
			store.disk = simulatedDisk{files: map[contentID]bool{}}
		}
		for _, other := range s.stores { // The loss of a disk may follow any confirmation.
			other.confirmed = nil
		}
		s.restored[store.depotIndex] = store
		s.startStore(store)
	}
}

func (s *simulation) runSteps(stepCount int, hasFaults bool) {
	for range stepCount {
		s.now = s.now.Add(50 * time.Millisecond)
		store := s.stores[s.random.IntN(len(s.stores))]
		if hasFaults && s.random.IntN(25) == 0 {
			s.injectFault(store)
		} else if store.queue != nil {
			if s.random.IntN(4) == 0 {
				store.rosterIndex = len(s.rosters) - 1
			}
			s.stepStore(store)
		}
		s.checkVerdicts(store.depotIndex)
	}
}

// checkConvergence ends all faults and restarts the stores, which stands for a scrubbing pass.
func (s *simulation) checkConvergence() {
	s.runRound()
	for _, store := range s.stores {
		store.isFull = false
		s.startStore(store)
	}
	for attempt := 0; slices.ContainsFunc(s.stores, func(store *simulatedStore) bool {
		return store.queue.layout == nil || len(store.queue.states)+len(store.queue.unchecked) > 0 || !s.isListed(store)
	}); attempt++ {
		if s.runSteps(200, false); attempt == 200 {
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
	roster, counts := testchain.NewFixture(testchain.Options{}).Network.Genesis.Depots, map[string]int{}
	for seed := range *simulationSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &simulation{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), counts: counts,
				rosters: []simulatedRoster{{roster: roster}},
			}
			for depotIndex := range simulatedDepotCount {
				s.addStore(storeID{depotIndex, "store-0"})
				s.changeRoster(depotIndex)
			}
			for _, store := range s.stores {
				s.startStore(store)
			}
			s.runSteps(4000, true)
			s.checkConvergence()
		})
	}
	if t.Log(counts); min(counts["handovers"], counts["restores"], counts["removals"]) == 0 {
		t.Errorf("counts of events are %v, expected some of each kind", counts)
	}
}
