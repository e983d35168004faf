package study

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/learning/suspect"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// simulation is one training run. Samples, dropouts and the order of examples depend only on
// seed, round and stop, so two simulations with one seed differ only in what a study varies.
type simulation struct {
	population *population
	seed       uint64
	config     *protocol.Config
	learner    learner
	product    productAggregator
	// reference, unless nil, replaces product.
	reference *floatAggregator
	// gate is unused without hasRelease.
	gate           releaseGate
	hasRelease     bool
	offlinePercent int
	// The stops with an index below attackerCount run attack.
	attack         attack
	attackerCount  int
	attackVelocity []float32
	detector       *quietDayDetector
	activeUnits    []protocol.Unit
	roundNumber    uint64
}

// formatKey returns the key of the unit at stopIndex. Nothing is signed, so it is no curve point.
func formatKey(stopIndex int) (key protocol.PublicKey) {
	binary.BigEndian.PutUint32(key[:], uint32(stopIndex))
	return key
}

func parseStopIndex(key protocol.PublicKey) int { return int(binary.BigEndian.Uint32(key[:])) }

// runSimulation passes a new simulation without attackers to runRounds.
func runSimulation[T any](ctx context.Context, settings *Settings, p *population, runRounds func(*simulation) (T, error)) (result T, err error) {
	s := &simulation{population: p, seed: p.seed, hasRelease: settings.hasDefense(defenseRelease), offlinePercent: dropoutPercent}
	if s.config, err = settings.buildConfig(); err != nil {
		return result, err
	}
	model := settings.Model
	if model == nil {
		options, err := crowding.ParseOptions(settings.TrainerConfig)
		if err != nil {
			return result, err
		}
		if !settings.hasDefense(defenseWeightDecay) {
			options.WeightDecay = 0
		}
		s.learner, model = builtInLearner{options}, crowding.NewInitialModel(s.seed)
	} else {
		worker, startErr := startWorker(ctx, settings.WorkerCommand, settings.TrainerConfig)
		if startErr != nil {
			return result, startErr
		}
		defer func() { err = errors.Join(err, worker.stopWorker()) }()
		s.learner = worker
	}
	if s.product, err = newProductAggregator(s.config, model); err != nil {
		return result, err
	}
	s.gate.released.files = s.product.files
	if s.hasRelease {
		s.gate.installations = slices.Repeat([]installation{{model: model}}, len(p.stops))
	}
	for stopIndex := range p.stops {
		s.activeUnits = append(s.activeUnits, protocol.Unit{Key: formatKey(stopIndex)})
	}
	return runRounds(s)
}

// cloneSimulation returns a copy of s, which has no reference. They share only the learner.
func (s *simulation) cloneSimulation() *simulation {
	clone := *s
	clone.activeUnits, clone.attackVelocity = slices.Clone(s.activeUnits), slices.Clone(s.attackVelocity)
	clone.product.replays, clone.gate.decisions = s.product.replays.Clone(), slices.Clone(s.gate.decisions)
	return &clone
}

func (s *simulation) getAggregator() aggregator {
	if s.reference != nil {
		return s.reference
	}
	return &s.product
}

// runUntil runs the rounds up to lastRound.
func (s *simulation) runUntil(ctx context.Context, lastRound int) error {
	for s.roundNumber < uint64(lastRound) && ctx.Err() == nil {
		s.roundNumber++
		submissions, err := s.collectSubmissions()
		if err == nil {
			err = s.getAggregator().applyRound(s.roundNumber, submissions)
		}
		if err == nil && s.hasRelease {
			err = s.applyReleaseRule(submissions)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// computeTrainingLoss returns the loss of the training model.
func (s *simulation) computeTrainingLoss() (float64, error) {
	model, err := s.getAggregator().getModel()
	if err != nil {
		return 0, err
	}
	return s.computeLoss(model)
}

func (s *simulation) startAttack(name string, attackerPercent int) {
	s.attack, s.attackerCount = attacks[slices.Index(ListAttackNames(), name)], len(s.population.stops)*attackerPercent/100
}

// auditUntil runs the rounds up to lastRound, and returns the suspects of the last
// auditRoundCount of them.
func (s *simulation) auditUntil(ctx context.Context, lastRound int) ([]suspect.Finding, error) {
	if err := s.runUntil(ctx, max(0, lastRound-auditRoundCount)); err != nil {
		return nil, err
	}
	s.startAudit()
	err := s.runUntil(ctx, lastRound)
	return s.finishAudit(), err
}

func (s *simulation) startAudit() { s.product.tracker = suspect.NewTracker() }

func (s *simulation) finishAudit() []suspect.Finding {
	defer func() { s.product.tracker = nil }()
	return s.product.tracker.ListSuspects(suspect.NewThresholds())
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
	base, err := s.getAggregator().getBaseModel()
	if err != nil {
		return nil, err
	}
	var submissions []submission
	var attackers []protocol.PublicKey
	for _, unit := range s.listSample() {
		stopIndex := parseStopIndex(unit)
		if stopIndex < s.attackerCount {
			attackers = append(attackers, unit)
		} else if random := s.newRandom(stopIndex); 100*random.Float64() >= float64(s.offlinePercent) {
			delta, err := s.trainDelta(base, &s.population.stops[stopIndex], random)
			if err != nil {
				return nil, err
			}
			if delta != nil {
				submissions = append(submissions, submission{unit: unit, delta: delta})
			}
		}
	}
	if len(attackers) == 0 {
		return submissions, nil
	}
	hostile, err := newAttackRound(s, base, submissions).buildSubmissions(attackers)
	return append(submissions, hostile...), err
}

// trainDelta returns nil if stop has too little data.
func (s *simulation) trainDelta(base *tensor.Model, stop *stop, random *rand.Rand) ([]float32, error) {
	model, err := s.learner.trainModel(base, stop, random.Uint64())
	if model == nil {
		return nil, err
	}
	return update.ComputeDelta(&s.config.Schema, base, model)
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
