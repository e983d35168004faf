package transfersim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Role is what a store does for a unit.
type Role int

// Roles of a store.
const (
	RoleSource Role = iota
	RoleEntry
	RoleHolder
)

// Tactic is how a hostile store performs one role. Its last step, the certificate or attestation,
// takes as long as a slow segment.
type Tactic struct {
	// GrantDelay replaces the wait in its queue.
	GrantDelay time.Duration
	// FastFraction of the segments move at full speed, and the others at BytesPerSecond.
	FastFraction, BytesPerSecond float64
	// IsAdaptive holds each of the slow segments until just before the unit would ask another depot, if that is later.
	// No real store knows that time as exactly.
	IsAdaptive bool
}

func (t *Tactic) String() string {
	if t == nil {
		return "honest"
	}
	return fmt.Sprintf("(after %s, %.0f%% fast, then %.0f B/s, adaptive: %t)",
		t.GrantDelay.Round(time.Millisecond), 100*t.FastFraction, t.BytesPerSecond, t.IsAdaptive)
}

func (t *Tactic) getGrantDelay() time.Duration {
	if t == nil {
		return 0
	}
	return t.GrantDelay
}

func (t *Tactic) getSegmentDelay(segmentIndex, segmentCount int) time.Duration {
	if t == nil || float64(segmentIndex) < t.FastFraction*float64(segmentCount) {
		return 0
	}
	return computeDuration(protocol.SegmentSize, t.BytesPerSecond)
}

// Strategy is the behavior of the hostile depots.
type Strategy struct {
	// They are honest until StartTime, and towards all but VictimFraction of the units.
	StartTime      time.Duration
	VictimFraction float64
	// Tactics is indexed by Role. Nil is honest.
	Tactics [RoleHolder + 1]*Tactic
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

// mutateStrategy draws each part of strategy again with probability.
func mutateStrategy(random *rand.Rand, strategy Strategy, probability float64, roundTime time.Duration) Strategy {
	if random.Float64() < probability {
		strategy.StartTime = time.Duration(max(0, 1.5*random.Float64()-0.5) * float64(roundTime))
	}
	if random.Float64() < probability {
		strategy.VictimFraction = min(1, drawLogUniform(random, 0.02, 8))
	}
	for role := range strategy.Tactics {
		if random.Float64() >= probability {
			continue
		}
		if strategy.Tactics[role] = nil; random.IntN(5) > 0 {
			strategy.Tactics[role] = &Tactic{
				GrantDelay:   time.Duration(drawLogUniform(random, 0.002, 20) * float64(time.Second)),
				FastFraction: min(max(0, 1.6*random.Float64()-0.3), 1), BytesPerSecond: drawLogUniform(random, 100, 1e7),
			}
		}
	}
	return strategy
}

// Trial is a strategy with its result.
type Trial struct {
	Strategy Strategy
	Result   Result
}

// generationSize is the number of strategies that FindWorstStrategy simulates concurrently.
const generationSize = 6

// FindWorstStrategy maximizes getCost by random search and then by mutating the worst strategy so
// far. It returns all trials, the worst last.
func FindWorstStrategy(config Config, generationCount int, getCost func(Result) time.Duration) (trials []Trial) {
	random, roundTime := rand.New(rand.NewPCG(config.Seed, 1)), Run(config).TransferTime
	for generationIndex := range generationCount {
		generation := make([]Trial, generationSize)
		var runs sync.WaitGroup
		for index := range generation {
			trial, hostile := &generation[index], config
			if trial.Strategy = mutateStrategy(random, Strategy{}, 1, roundTime); 2*generationIndex >= generationCount {
				trial.Strategy = mutateStrategy(random, trials[len(trials)-1].Strategy, 0.35, roundTime)
			}
			hostile.Strategy = &trial.Strategy
			runs.Go(func() { trial.Result = Run(hostile) })
		}
		runs.Wait()
		trials = append(trials, generation...)
		slices.SortStableFunc(trials, func(a, b Trial) int { return cmp.Compare(getCost(a.Result), getCost(b.Result)) })
	}
	return trials
}
