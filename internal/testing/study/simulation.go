package study

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/round"
	"github.com/ciderlane/fedledger/internal/suspect"
	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/update"
	"github.com/ciderlane/fedledger/protocol"
)

// The built-in network has one tensor group.
var (
	schema = crowding.NewSchema()
	layout = update.ComputeLayout(schema)
)

// simulation is one training run. Samples, dropouts and the order of examples depend only on
// seed, round and stop, so two simulations with one seed differ only in what a study varies.
type simulation struct {
	population *population
	seed       uint64
	config     *protocol.Config
	options    crowding.Options
	aggregator aggregator
	// The stops with an index below attackerCount run attack.
	attack        *attack
	attackerCount int
	activeUnits   []protocol.Unit
	roundNumber   uint64
	// losses holds the held-out loss after every curvePeriod rounds.
	losses []float64
}

// formatKey returns the key of the unit at stopIndex. Nothing is signed, so it is no curve point.
func formatKey(stopIndex int) (key protocol.PublicKey) {
	binary.BigEndian.PutUint32(key[:], uint32(stopIndex))
	return key
}

func parseStopIndex(key protocol.PublicKey) int { return int(binary.BigEndian.Uint32(key[:])) }

// newSimulation returns a simulation without attackers, and its aggregator.
func newSimulation(settings *Settings, population *population, seed uint64) (*simulation, *productAggregator, error) {
	options, err := crowding.ParseOptions(settings.TrainerConfig)
	if err != nil {
		return nil, nil, err
	}
	config := settings.buildConfig()
	product, err := newProductAggregator(config, seed)
	s := &simulation{population: population, seed: seed, config: config, options: options, aggregator: product}
	for stopIndex := range population.stops {
		s.activeUnits = append(s.activeUnits, protocol.Unit{Key: formatKey(stopIndex)})
	}
	return s, product, err
}

// runUntil runs the rounds up to lastRound.
func (s *simulation) runUntil(ctx context.Context, lastRound int) error {
	for s.roundNumber < uint64(lastRound) && ctx.Err() == nil {
		s.roundNumber++
		submissions, err := s.collectSubmissions()
		if err == nil {
			err = s.aggregator.applyRound(s.roundNumber, submissions)
		}
		if err == nil && s.roundNumber%curvePeriod == 0 {
			err = s.recordLoss()
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *simulation) recordLoss() error {
	model, err := s.aggregator.getModel()
	if err != nil {
		return err
	}
	loss, err := s.population.computeLoss(model)
	s.losses = append(s.losses, loss)
	return err
}

func (s *simulation) getLastLoss() float64 { return s.losses[len(s.losses)-1] }

func (s *simulation) startAttack(name string, attackerPercent int) {
	s.attack, s.attackerCount = findAttack(name), len(s.population.stops)*attackerPercent/100
}

// auditUntil runs the rounds up to lastRound, and returns the suspects of the last
// auditRoundCount of them. product is the aggregator of s.
func (s *simulation) auditUntil(ctx context.Context, product *productAggregator, lastRound int) ([]suspect.Finding, error) {
	if err := s.runUntil(ctx, max(0, lastRound-auditRoundCount)); err != nil {
		return nil, err
	}
	product.tracker = suspect.NewTracker()
	defer func() { product.tracker = nil }()
	err := s.runUntil(ctx, lastRound)
	return product.tracker.ListSuspects(suspect.NewThresholds()), err
}

func (s *simulation) revokeUnits(findings []suspect.Finding) {
	s.activeUnits = slices.DeleteFunc(s.activeUnits, func(unit protocol.Unit) bool {
		return slices.ContainsFunc(findings, func(finding suspect.Finding) bool { return finding.Unit == unit.Key })
	})
}

func (s *simulation) listSample() []protocol.PublicKey {
	sample, _ := round.SelectSample(protocol.HashValue([]uint64{s.seed, s.roundNumber}), s.activeUnits, s.config.Parameters.SampleSize)
	return sample
}

func (s *simulation) newRandom(stopIndex int) *rand.Rand {
	return rand.New(rand.NewChaCha8(protocol.HashValue([]uint64{s.seed, s.roundNumber, uint64(stopIndex)})))
}

// collectSubmissions trains the honest units first, because attackers know their updates.
func (s *simulation) collectSubmissions() ([]submission, error) {
	base, err := s.aggregator.getBaseModel()
	if err != nil {
		return nil, err
	}
	var submissions []submission
	var attackers []protocol.PublicKey
	for _, unit := range s.listSample() {
		stopIndex := parseStopIndex(unit)
		if stopIndex < s.attackerCount {
			attackers = append(attackers, unit)
		} else if random := s.newRandom(stopIndex); random.Float64() >= dropoutFraction {
			delta, err := s.trainDelta(base, s.population.stops[stopIndex].training, random)
			if err != nil {
				return nil, err
			}
			submissions = append(submissions, submission{unit: unit, delta: delta})
		}
	}
	if len(attackers) == 0 {
		return submissions, nil
	}
	knowledge := newAttackRound(s, base, submissions)
	for _, unit := range attackers {
		stopIndex := parseStopIndex(unit)
		delta, err := s.attack.buildDelta(knowledge, s.population.stops[stopIndex].training, s.newRandom(stopIndex))
		if err != nil {
			return nil, err
		}
		submissions = append(submissions, submission{unit: unit, isAttacker: true, delta: delta, blobScale: s.attack.blobScale})
	}
	return submissions, nil
}

func (s *simulation) trainDelta(base *tensor.Model, examples []crowding.Example, random *rand.Rand) ([]float32, error) {
	result, err := crowding.TrainModel(base, examples, s.options, random.Uint64())
	if err != nil {
		return nil, err
	}
	return update.ComputeDelta(schema, base, result.Model)
}

// runParallel returns the results of runJob for the indexes below jobCount.
func runParallel[T any](ctx context.Context, jobCount int, runJob func(ctx context.Context, index int) (T, error)) ([]T, error) {
	results := make([]T, jobCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range results {
		group.Go(func() (err error) {
			results[index], err = runJob(ctx, index)
			return err
		})
	}
	return results, group.Wait()
}
