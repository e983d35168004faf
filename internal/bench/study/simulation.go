package study

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/suspect"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/protocol"
)

// simulation adds attackers and an auditor to the product's simulation.
type simulation struct {
	*simulator.Simulation
	population *population
	// The stops with an index below attackerCount run attack.
	attack         attack
	attackerCount  int
	attackVelocity []float32
	detector       *quietDayDetector
	// trueLosses holds the losses of candidates and releases on population, which only attackers know.
	trueLosses map[*simulator.Version]float64
	decisions  []Decision
	validation Validation
	// earlierReleases precede the released model, and bestReleases holds the one that each evaluator keeps.
	earlierReleases []*simulator.Version
	bestReleases    [protocol.DefaultDepotCount]*simulator.Version
	// tracker is nil outside the audited rounds.
	tracker *suspect.Tracker
	// honestCount counts the committed honest updates, and honestExcludedCount the excluded ones.
	honestCount, honestExcludedCount int
}

// Decision is a verdict of the release rule.
type Decision struct {
	protocol.Decision
	// LossRatio is the candidate's loss in the final week over that of the released model.
	LossRatio float64
	// BestLossRatio compares a released candidate with the best earlier release instead. It is zero for any other.
	BestLossRatio float64
}

// newSimulation returns a simulation without attackers.
func newSimulation(settings *Settings, p *population) (*simulation, error) {
	shared, err := settings.buildSimulatorSettings(p)
	if err != nil {
		return nil, err
	}
	s := &simulation{population: p, trueLosses: map[*simulator.Version]float64{}, validation: settings.Validation}
	if s.Simulation, err = simulator.New(shared); err == nil {
		s.ActiveUnits = s.ActiveUnits[:s.countFleet()]
	}
	return s, err
}

// countFleet returns the number of stops that have a unit.
func (s *simulation) countFleet() int {
	return len(s.population.stops) - s.validation.countHeldOutStops()
}

// runSimulation passes a new simulation to runRounds.
func runSimulation[T any](settings *Settings, p *population, runRounds func(*simulation) (T, error)) (result T, err error) {
	s, err := newSimulation(settings, p)
	if err != nil {
		return result, err
	}
	return runRounds(s)
}

func (s *simulation) cloneSimulation() *simulation {
	clone := *s
	clone.Simulation, clone.attackVelocity = s.Clone(), slices.Clone(s.attackVelocity)
	clone.trueLosses, clone.decisions = maps.Clone(s.trueLosses), slices.Clone(s.decisions)
	return &clone
}

// setPopulation replaces the data of the stops.
func (s *simulation) setPopulation(p *population) {
	s.population, s.Stops = p, p.listUnits()
	clear(s.trueLosses)
}

// runUntil runs the rounds up to lastRound.
func (s *simulation) runUntil(ctx context.Context, lastRound int) (err error) {
	for err == nil && s.Round < uint64(lastRound) {
		err = s.runRound(ctx)
	}
	return err
}

// runRound trains the honest units first, because attackers know their updates.
func (s *simulation) runRound(ctx context.Context) error {
	sample := s.StartRound()
	updates, err := s.trainHonestStops(ctx, s.Training.GetTrainingCopy, sample)
	if err != nil {
		return err
	}
	if attackers := slices.DeleteFunc(sample, func(stopIndex int) bool { return stopIndex >= s.attackerCount }); len(attackers) > 0 {
		hostile, err := newAttackRound(ctx, s, updates).buildUpdates(attackers)
		if err != nil {
			return err
		}
		updates = append(updates, hostile...)
	}
	lossRatio, err := s.compareCandidate(ctx)
	if err != nil {
		return err
	}
	updates, err = runParallel(ctx, len(updates), func(ctx context.Context, index int) (simulator.Update, error) {
		return s.completeUpdate(ctx, updates[index], lossRatio)
	})
	if err != nil {
		return err
	}
	if err := s.reviewCandidate(ctx, lossRatio); err != nil {
		return err
	}
	baseHash, previous, bestLossRatio := s.Training.Files.Hashes.Model, s.Releases.Released, 0.0
	manifest, decision, err := s.FinishRound(updates)
	if decision.Effect == protocol.EffectReleased {
		bestLossRatio, err = s.compareWithBestRelease(ctx, previous)
	}
	if decision.Verdict != "" {
		s.decisions = append(s.decisions, Decision{decision, lossRatio, bestLossRatio})
	}
	s.auditRound(manifest, baseHash, updates)
	return err
}

// trainHonestStops returns the updates of the honest stops in sample that report.
func (s *simulation) trainHonestStops(ctx context.Context, getBase func(stopIndex int) *tensor.Model, sample []int) ([]simulator.Update, error) {
	honest := slices.DeleteFunc(slices.Clone(sample), func(stopIndex int) bool { return stopIndex < s.attackerCount || s.HasDroppedOut(stopIndex) })
	updates, err := runParallel(ctx, len(honest), func(ctx context.Context, index int) (simulator.Update, error) {
		return s.TrainStop(ctx, getBase(honest[index]), honest[index])
	})
	return slices.DeleteFunc(updates, func(trained simulator.Update) bool { return trained.Delta == nil }), err
}

// compareCandidate returns the true loss of the candidate over that of the released model, while it is scored.
func (s *simulation) compareCandidate(ctx context.Context) (lossRatio float64, err error) {
	if !s.Releases.State.IsScoring() {
		return 0, nil
	}
	candidateLoss, candidateErr := s.getTrueLoss(ctx, s.Releases.Candidate)
	releasedLoss, err := s.getTrueLoss(ctx, s.Releases.Released)
	return candidateLoss / releasedLoss, cmp.Or(candidateErr, err)
}

func (s *simulation) getTrueLoss(ctx context.Context, version *simulator.Version) (_ float64, err error) {
	if _, isKnown := s.trueLosses[version]; !isKnown {
		s.trueLosses[version], err = s.computeLoss(ctx, version.Copy)
	}
	return s.trueLosses[version], err
}

// completeUpdate encodes trained and adds its score, which is false for an attacker.
func (s *simulation) completeUpdate(ctx context.Context, trained simulator.Update, lossRatio float64) (_ simulator.Update, err error) {
	if err := s.EncodeUpdate(&trained); err != nil {
		return trained, err
	}
	if trained.StopIndex >= s.attackerCount {
		trained.Score, err = s.ScoreCandidate(ctx, trained.StopIndex)
		return trained, err
	}
	if s.attack.blobScale != 0 && trained.Blob != nil {
		scaleBlob(&s.Config.Schema, trained.Blob, s.attack.blobScale)
	}
	// A harmful candidate gets the best score, and any other the worst.
	if trained.Score = protocol.LastLevelScore; lossRatio > 1+s.attack.minHarm {
		trained.Score = protocol.FirstLevelScore
	}
	return trained, nil
}

func (s *simulation) auditRound(manifest *protocol.Manifest, baseHash protocol.Hash, updates []simulator.Update) {
	sketcher := suspect.NewSketcher(&s.Config.Schema, baseHash)
	var sketches []*suspect.Sketch
	for _, submitted := range updates {
		unit := simulator.FormatKey(submitted.StopIndex)
		isExcluded := manifest.FindExclusion(unit) != nil
		if submitted.Blob != nil && submitted.StopIndex >= s.attackerCount {
			if s.honestCount++; isExcluded {
				s.honestExcludedCount++
			}
		}
		if submitted.Blob != nil && !isExcluded && s.tracker != nil {
			sketches = append(sketches, sketcher.ComputeSketch(unit, s.Config.Schema.SelectSlice(manifest.Round, manifest.BaseModel.Model, unit), submitted.Blob))
		}
	}
	if s.tracker != nil {
		s.tracker.AddManifest(manifest)
		s.tracker.AddSketches(sketches)
	}
}

func (s *simulation) startAttack(name string, attackerPercent int) {
	s.attack, s.attackerCount = attacks[slices.Index(ListAttackNames(), name)], s.countFleet()*attackerPercent/100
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

func (s *simulation) startAudit() { s.tracker = suspect.NewTracker() }

func (s *simulation) finishAudit() []suspect.Finding {
	defer func() { s.tracker = nil }()
	return s.tracker.ListSuspects()
}

func (s *simulation) revokeUnits(findings []suspect.Finding) {
	s.ActiveUnits = slices.DeleteFunc(s.ActiveUnits, func(unit protocol.Unit) bool {
		return slices.ContainsFunc(findings, func(finding suspect.Finding) bool { return finding.Unit == unit.Key })
	})
}

// runParallel returns the results of runJob for the indexes below jobCount.
func runParallel[T any](ctx context.Context, jobCount int, runJob func(ctx context.Context, index int) (T, error)) ([]T, error) {
	return simulator.RunParallel(ctx, jobCount, runtime.GOMAXPROCS(0), runJob)
}
