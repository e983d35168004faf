// Package simulation runs the real validator engine and chain in virtual time, on one
// goroutine. A seed determines every delay, fault and attack, so a failure is repeatable:
//
//	go test ./internal/testing/simulation -run TestSeeds -first-seed 1234 -seed-count 1
//
// Safety is checked at every write and send, and progress after the faults end. A keyed
// hash replaces Ed25519 for votes and checkpoints, which makes a seed cheap; simulated
// attackers use only the keys of their own depots.
package simulation

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// Parameters of the simulated network. Rounds are short so that a run crosses several.
const (
	viewTimeout  = 160 * time.Millisecond
	roundPeriod  = 1500 * time.Millisecond
	maxClockSkew = roundPeriod / 20
	unitCount    = 16
)

// getFixtures returns a network that does not batch updates, one of version 3 that does, and one of version 1.
var getFixtures = getFixturesByDepotCount[protocol.DefaultDepotCount]

var getFixturesByDepotCount = func() (getters [protocol.MaxDepotCount + 1]func() []*testchain.Fixture) {
	for depotCount := range getters {
		getters[depotCount] = sync.OnceValue(func() []*testchain.Fixture { return buildFixtures(depotCount) })
	}
	return getters
}()

// buildFixtures uses the latest version for all networks unless depotCount is the default.
func buildFixtures(depotCount int) (fixtures []*testchain.Fixture) {
	for _, variant := range []struct {
		minBlockInterval protocol.Milliseconds
		version          uint64
	}{{0, protocol.LatestVersion}, {60, protocol.Version3}, {0, protocol.Version1}} {
		config := testchain.NewConfig(unitCount)
		parameters := &config.Parameters
		parameters.RoundPeriod, parameters.MinRoundDuration = protocol.NewMilliseconds(roundPeriod), protocol.NewMilliseconds(roundPeriod/2)
		parameters.ViewTimeout, parameters.MaxClockSkew = protocol.NewMilliseconds(viewTimeout), protocol.NewMilliseconds(maxClockSkew)
		parameters.MinBlockInterval = variant.minBlockInterval
		options := testchain.Options{DepotCount: depotCount, UnitCount: unitCount, Config: config}
		if depotCount == protocol.DefaultDepotCount {
			options.Version = variant.version
		}
		fixtures = append(fixtures, testchain.NewFixture(options))
	}
	return fixtures
}

type event struct {
	time time.Duration
	// sequence orders the events of one time by creation.
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// world holds the nodes, the network and the virtual clock of one run.
type world struct {
	random  *rand.Rand
	fixture *testchain.Fixture
	now     time.Duration
	events  eventQueue
	// eventCount is the number of events scheduled so far.
	eventCount uint64

	// nodes starts with the genesis validators. Twins and new keys follow.
	nodes      []*node
	conditions networkConditions
	// maxWriteLatency limits the duration of a write of the ledger, and of both writes for a vote.
	maxWriteLatency time.Duration
	// observeSend, unless nil, sees each message of an unmodified engine after it is sent.
	observeSend func(sender *node, message *engine.Message)
	// finalClockOffset is the offset of a correct clock. localTimeOffset is the validators' setting.
	finalClockOffset, localTimeOffset time.Duration
	lostDiskCount                     int
	operators                         operators
	checker                           checker
	// hasDepotChanges makes the operators add and remove depots instead of rotating keys.
	hasDepotChanges bool
	// err is the first violation. It ends the run.
	err error
}

// newWorld returns stopped, initialized validators on a reliable network.
func newWorld(seed uint64, fixture *testchain.Fixture) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), fixture: fixture,
		conditions: newReliableConditions(), maxWriteLatency: time.Millisecond,
	}
	w.checker = newChecker(w)
	for depotIndex, key := range fixture.ValidatorKeys {
		w.addNode(depotIndex, key)
	}
	return w
}

func (w *world) scheduleEvent(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, &event{time: w.now + max(delay, 0), sequence: w.eventCount, run: run})
}

// repeatEvent calls run at random intervals of at most maxInterval until it returns false.
func (w *world) repeatEvent(maxInterval time.Duration, run func() bool) {
	w.scheduleEvent(w.drawDuration(maxInterval), func() {
		if run() {
			w.repeatEvent(maxInterval, run)
		}
	})
}

// repeatEventUntil calls run at random intervals of at most maxInterval, before endTime.
func (w *world) repeatEventUntil(endTime, maxInterval time.Duration, run func()) {
	w.repeatEvent(maxInterval, func() bool {
		if w.now < endTime {
			run()
		}
		return w.now < endTime
	})
}

func (w *world) getHeight() uint64 { return w.checker.getSnapshot().Header.Height }

// runFor processes the events of the next duration.
func (w *world) runFor(duration time.Duration) {
	endTime := w.now + duration
	for w.err == nil && len(w.events) > 0 && w.events[0].time <= endTime {
		next := heap.Pop(&w.events).(*event)
		w.now = next.time
		next.run()
	}
	w.now = endTime
}

// runUntil reports a violation unless condition becomes true within timeout.
func (w *world) runUntil(description string, timeout time.Duration, condition func() bool) {
	const pollInterval = time.Millisecond
	for deadline := w.now + timeout; w.err == nil && !condition(); w.runFor(pollInterval) {
		if w.now >= deadline {
			w.reportViolation("timeout of %v expired before %s%s", timeout, description, w.describeNodes())
		}
	}
}

func (w *world) reportViolation(format string, arguments ...any) {
	if w.err == nil {
		w.err = errors.Join(w.checker.doubleVote, fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, arguments...)))
	}
}

func (w *world) describeNodes() (text string) {
	for _, n := range w.nodes {
		text += fmt.Sprintf("\n  node %d: depot %d, role %q", n.index, n.depotIndex, n.role)
		if n.engine != nil {
			text += fmt.Sprintf(", %+v", n.engine.GetStatus())
		}
	}
	return text
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](w *world, elements ...T) T { return elements[w.random.IntN(len(elements))] }

// hashScheme is a consensus.SignatureScheme that anyone could forge.
type hashScheme struct{}

func computeHashSignature(key protocol.PublicKey, message []byte) (signature protocol.Signature) {
	hash := protocol.HashBytes(message)
	copy(signature[:], hash[:])
	copy(signature[len(hash):], key[:])
	return signature
}

func (hashScheme) Sign(key *protocol.PrivateKey, message []byte) protocol.Signature {
	return computeHashSignature(key.GetPublicKey(), message)
}

func (hashScheme) Verify(key protocol.PublicKey, message []byte, signature protocol.Signature) bool {
	return signature == computeHashSignature(key, message)
}
