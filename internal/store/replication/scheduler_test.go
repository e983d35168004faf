package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	simulatedBlobSize = 2 << 20
	simulationStep    = 5 * time.Millisecond
	// stalled is the latency of a depot that never responds.
	stalled = time.Hour
)

// simulatedDepot ends every offer with result after latency.
type simulatedDepot struct {
	latency time.Duration
	result  outcome
	isDown  bool
	// storeName is the name of the responsible store.
	storeName string
}

// simulation drives a scheduler of depot 0 in virtual time.
type simulation struct {
	*scheduler
	round    *Round
	now      time.Time
	depots   [protocol.DepotCount]simulatedDepot
	running  []*transfer
	outcomes map[outcome]int
	// holderSets and latencies have one element per certificate.
	holderSets []protocol.DepotSet
	latencies  []time.Duration
}

func newSimulation(latency time.Duration) *simulation {
	s := &simulation{round: &Round{BlobSize: simulatedBlobSize, Quorum: protocol.Quorum}, now: time.Unix(1, 0), outcomes: map[outcome]int{}}
	s.scheduler = newScheduler(s, s)
	s.setLinkRate(33*simulatedBlobSize, simulatedBlobSize) // 24 transfers.
	for depotIndex := range s.depots {
		s.depots[depotIndex] = simulatedDepot{latency: latency, result: outcomeAttested}
	}
	return s
}

func (s *simulation) GetLiveDepots() (depots protocol.DepotSet) {
	for depotIndex, depot := range s.depots {
		if !depot.isDown {
			depots = depots.Add(depotIndex)
		}
	}
	return depots
}

func (s *simulation) ListStores(depotIndex int) []peers.Peer {
	return []peers.Peer{{DepotIndex: depotIndex, Name: s.depots[depotIndex].storeName}}
}

func (s *simulation) RankStores(depotIndex int, _ uint64, _ protocol.PublicKey) []peers.Peer {
	return s.ListStores(depotIndex)
}

func (s *simulation) IsLive(peer peers.Peer) bool { return !s.depots[peer.DepotIndex].isDown }

func (s *simulation) startTransfer(started *transfer) func() {
	s.running = append(s.running, started)
	return func() {
		s.running = slices.DeleteFunc(s.running, func(other *transfer) bool { return other == started })
	}
}

func (s *simulation) observeTransfer(_ *transfer, result outcome) { s.outcomes[result]++ }

func (s *simulation) submitCertificate(certified *job) {
	s.holderSets = append(s.holderSets, certified.attestations.Signers)
	s.latencies = append(s.latencies, s.now.Sub(certified.startTime))
}

func (s *simulation) addJobs(count int) {
	for range count {
		s.addJob(&job{round: s.round, startTime: s.now, attestations: protocol.MultiSignature{}.Add(0, protocol.Signature{})})
	}
	s.schedule(s.now)
}

func (s *simulation) advanceTime(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.schedule(s.now) {
		s.now = s.now.Add(simulationStep)
		for _, running := range slices.Clone(s.running) {
			if depot, elapsed := s.depots[running.link.peer.DepotIndex], s.now.Sub(running.startTime); elapsed >= depot.latency {
				s.finishTransfer(s.now, running, depot.result, protocol.Signature{})
			} else if elapsed >= running.getTimeout() {
				s.finishTransfer(s.now, running, outcomeFailed, protocol.Signature{})
			}
		}
	}
}

// runSteadyLoad adds ten jobs per second, then waits for the last.
func (s *simulation) runSteadyLoad(t *testing.T, jobCount int) {
	t.Helper()
	s.holderSets, s.latencies = nil, nil
	for range jobCount {
		s.addJobs(1)
		s.advanceTime(100 * time.Millisecond)
	}
	s.advanceTime(5 * time.Second)
	if len(s.holderSets) != jobCount {
		t.Fatalf("%d jobs were certified, expected %d", len(s.holderSets), jobCount)
	}
}

func TestEqualDepotsGiveOneHolderSetAndNoExtraTransfer(t *testing.T) {
	s := newSimulation(300 * time.Millisecond)
	s.addJobs(600)
	if s.transferCount > s.transferLimit || s.backlog < 590 {
		t.Fatalf("%d transfers run with limit %d and backlog %d", s.transferCount, s.transferLimit, s.backlog)
	}
	s.advanceTime(10 * time.Second)
	// 24 transfers of 300 ms, four for each blob.
	if actual := s.blobInterval.Round(10 * time.Millisecond); actual != 50*time.Millisecond {
		t.Fatalf("blob interval is %s, expected 50 ms", s.blobInterval)
	}
	s.advanceTime(time.Minute)
	if sets := slices.Compact(s.holderSets); !slices.Equal(sets, []protocol.DepotSet{0b11111}) || s.outcomes[outcomeAttested] != 2400 || len(s.outcomes) != 1 {
		t.Fatalf("holder sets are %07b with outcomes %v, expected one set and 2400 attestations", sets, s.outcomes)
	}
}

func TestCongestedUplinkReducesConcurrencyWithoutHedging(t *testing.T) {
	s := newSimulation(100 * time.Millisecond)
	s.runSteadyLoad(t, 20)
	for depotIndex := range s.depots {
		s.depots[depotIndex].latency = 3 * time.Second
	}
	s.setLinkRate(1e6, simulatedBlobSize)
	s.addJobs(6)
	s.advanceTime(3 * time.Second)
	if s.outcomes[outcomeHedged] != 0 || s.transferLimit != minTransferLimit {
		t.Fatalf("outcomes are %v with transfer limit %d, expected no hedge and limit %d", s.outcomes, s.transferLimit, minTransferLimit)
	}
}

func TestSilentCrashCostsOneHedgeDelay(t *testing.T) {
	s := newSimulation(100 * time.Millisecond)
	s.runSteadyLoad(t, 20)
	s.depots[1].latency, s.depots[2].latency = stalled, stalled
	s.runSteadyLoad(t, 600)
	if worst := slices.Max(s.latencies); worst > time.Second || s.outcomes[outcomeHedged] > 60 {
		t.Fatalf("worst latency is %s with outcomes %v, expected at most 1 s and 60 hedges", worst, s.outcomes)
	}
	if window := s.getLink(peers.Peer{DepotIndex: 1}).window; window != 1 {
		t.Fatalf("window of a depot that never attests is %d, expected 1", window)
	}
}

func TestFailuresDoNotExtendTheHedgeDelay(t *testing.T) {
	s := newSimulation(400 * time.Millisecond)
	s.runSteadyLoad(t, 20)
	s.getLink(peers.Peer{DepotIndex: 1}).recordTimeout(s.now, simulatedBlobSize, 280*time.Millisecond)
	s.depots[1].latency = stalled
	s.runSteadyLoad(t, 1)
	if s.outcomes[outcomeHedged] != 1 || s.latencies[0] > 1600*time.Millisecond {
		t.Fatalf("latency is %s with outcomes %v, expected one hedge and at most 1.6 s", s.latencies[0], s.outcomes)
	}
}

func TestSlowDepotsDoNotReplaceEachOtherIndefinitely(t *testing.T) {
	const slowLatency = 6 * time.Second
	for _, otherLatency := range []time.Duration{slowLatency, stalled} {
		s := newSimulation(100 * time.Millisecond)
		s.depots[4].latency, s.depots[5].latency, s.depots[6].latency = otherLatency, otherLatency, slowLatency
		s.addJobs(1)
		if s.advanceTime(time.Minute); len(s.holderSets) != 1 {
			t.Errorf("job has no certificate with two depots of latency %s, and outcomes %v", otherLatency, s.outcomes)
		}
	}
}

func TestSlowDepotIsAvoidedAndUsedAgainAfterRecovery(t *testing.T) {
	s := newSimulation(100 * time.Millisecond)
	s.depots[3].latency = 380 * time.Millisecond // Just below the hedge delay.
	countUses := func() int {
		return len(slices.DeleteFunc(s.holderSets, func(holders protocol.DepotSet) bool { return !holders.Contains(3) }))
	}
	s.runSteadyLoad(t, 300)
	if useCount := countUses(); useCount > 30 {
		t.Fatalf("slow depot holds %d of 300 blobs, expected at most 30", useCount)
	}
	s.depots[3].latency = 100 * time.Millisecond
	s.runSteadyLoad(t, 300)
	if useCount := countUses(); useCount < 250 {
		t.Fatalf("recovered depot holds %d of 300 blobs, expected at least 250", useCount)
	}
}

func TestJobsThatCannotCompleteAreNoBacklog(t *testing.T) {
	s := newSimulation(10 * time.Millisecond)
	// The units gave another envelope to depots 1 and 2, and depot 3 colludes with them.
	s.depots[1].result, s.depots[2].result, s.depots[3].latency = outcomeRefused, outcomeRefused, stalled
	s.addJobs(50)
	s.advanceTime(maxRefusedBacklogAge + time.Second)
	if s.backlog != 0 || len(s.holderSets) != 0 {
		t.Fatalf("backlog is %d with %d certificates, expected neither", s.backlog, len(s.holderSets))
	}
	s.depots[1].result, s.depots[2].result = outcomeAttested, outcomeAttested
	s.runSteadyLoad(t, 10)
}

func TestRefusalOfASiblingEndsWhenTheResponsibleStoreReturns(t *testing.T) {
	s := newSimulation(10 * time.Millisecond)
	s.depots[5].isDown, s.depots[6].isDown = true, true
	responsible := s.depots[1]
	s.depots[1].storeName, s.depots[1].result = "sibling", outcomeRefused
	s.addJobs(1)
	s.advanceTime(10 * time.Second)
	s.depots[1] = responsible
	s.advanceTime(time.Second)
	if len(s.holderSets) != 1 || s.outcomes[outcomeRefused] != 1 {
		t.Fatalf("%d jobs were certified with outcomes %v, expected 1 job and 1 refusal", len(s.holderSets), s.outcomes)
	}
}

func TestEveryJobCompletesWithTwoFaultyDepots(t *testing.T) {
	for seed := range uint64(100) {
		s, random := newSimulation(0), rand.New(rand.NewPCG(seed, 0))
		for depotIndex := range s.depots {
			s.depots[depotIndex].latency = simulationStep << random.IntN(10)
		}
		for range protocol.MaxFaultyDepots {
			depot := &s.depots[1+random.IntN(protocol.DepotCount-1)]
			depot.result = []outcome{outcomeFailed, outcomeInvalid, outcomeRefused}[random.IntN(3)]
			depot.isDown = random.IntN(4) == 0
			if random.IntN(2) == 0 {
				depot.latency = stalled
			}
		}
		const jobCount = 10
		s.addJobs(jobCount)
		for deadline := s.now.Add(2 * time.Minute); len(s.jobs) > 0 && s.now.Before(deadline); {
			s.advanceTime(time.Second)
		}
		if len(s.holderSets) != jobCount || s.transferCount != 0 || len(s.running) != 0 {
			t.Fatalf("seed %d: %d of %d jobs are certified with %d transfers left; outcomes are %v",
				seed, len(s.holderSets), jobCount, s.transferCount, s.outcomes)
		}
	}
}
