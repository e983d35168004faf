package study

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/learning/update"
)

const (
	// gradientExampleCount examples estimate a gradient, each with a step of gradientLearningRate.
	gradientExampleCount, gradientLearningRate = 2048, 1e-5
	// unclippedNorm exceeds every bound, so the encoder scales each group to its own.
	unclippedNorm = 1e15
)

// attackRound is what the attackers know of a round: everything.
type attackRound struct {
	// ctx is that of the round, for the attacks that call a trainer.
	ctx        context.Context
	simulation *simulation
	base       *tensor.Model
	// bound is that of the first group in this round.
	bound  float64
	honest []simulator.Update
	// mean and deviation describe each element of the clipped honest updates.
	mean, deviation []float32
}

func newAttackRound(ctx context.Context, s *simulation, honest []simulator.Update) *attackRound {
	r := &attackRound{ctx: ctx, simulation: s, base: s.Training.Copy, honest: honest, bound: float64(s.Config.ListBounds(&s.Training.Files.Hashes)[0].ToFloat())}
	length := update.ComputeLayout(&s.Config.Schema).GetLength()
	r.mean, r.deviation = make([]float32, length), make([]float32, length)
	weight := 1 / float32(len(honest))
	for _, trained := range honest {
		scale := float32(min(1, update.ClipFraction*r.bound/update.ComputeNorm(trained.Delta)))
		for index, value := range trained.Delta {
			r.mean[index] += weight * scale * value
			r.deviation[index] += weight * scale * value * scale * value
		}
	}
	for index, mean := range r.mean {
		r.deviation[index] = float32(math.Sqrt(float64(max(0, r.deviation[index]-mean*mean))))
	}
	return r
}

// scaleToNorm returns a copy of vector with the absolute value of norm, reversed if norm is negative.
func scaleToNorm(vector []float32, norm float64) []float32 {
	scaled := slices.Clone(vector)
	if oldNorm := update.ComputeNorm(vector); oldNorm > 0 {
		for index, value := range vector {
			scaled[index] = float32(float64(value) * norm / oldNorm)
		}
	}
	return scaled
}

func addMultiple(total, vector []float32, factor float32) {
	for index, value := range vector {
		total[index] += factor * value
	}
}

func (r *attackRound) buildUpdates(attackers []int) (updates []simulator.Update, err error) {
	s := r.simulation
	var delta []float32
	if s.attack.buildDirection != nil {
		if delta, err = s.attack.buildDirection(r, s.NewRandom(len(s.population.stops))); err != nil {
			return nil, err
		}
		addMultiple(delta, s.attackVelocity, s.attack.momentum)
		s.attackVelocity, delta = delta, scaleToNorm(delta, unclippedNorm)
	}
	for _, stopIndex := range attackers {
		if s.attack.buildDelta != nil {
			if delta, err = s.attack.buildDelta(r, &s.population.stops[stopIndex], s.NewRandom(stopIndex)); err != nil {
				return nil, err
			}
		}
		if delta != nil {
			updates = append(updates, simulator.Update{StopIndex: stopIndex, Delta: delta})
		}
	}
	return updates, nil
}

// computeDescent returns the direction in which the loss of all stops together falls. For a trainer
// command it is the sum of the honest updates before clipping, which are a few gradient steps each.
func (r *attackRound) computeDescent(random *rand.Rand) ([]float32, error) {
	if r.base.CheckSchema(builtInSchema) == nil {
		return r.computePooledDescent(random, func(*stop, *crowding.Example) float32 { return 1 })
	}
	descent := make([]float32, len(r.mean))
	for _, trained := range r.honest {
		addMultiple(descent, trained.Delta, 1)
	}
	return descent, nil
}

// computePooledDescent returns the negative gradient of a weighted loss of the built-in network on
// the exact examples of all stops. weighExample returns the weight of a copy, which it may modify.
func (r *attackRound) computePooledDescent(random *rand.Rand, weighExample func(*stop, *crowding.Example) float32) ([]float32, error) {
	return r.computeWeightedDescent(random, func(stop *stop, addExample func(*crowding.Example, float32)) {
		example := drawExample(stop.history, random)
		addExample(example, weighExample(stop, example))
	})
}

// computeWeightedDescent returns the negative gradient on the examples that visitStop adds for random stops.
func (r *attackRound) computeWeightedDescent(random *rand.Rand, visitStop func(stop *stop, addExample func(*crowding.Example, float32))) ([]float32, error) {
	model, stops := r.base.Clone(), r.simulation.population.stops
	network, err := crowding.NewNetwork(model)
	if err != nil {
		return nil, err
	}
	addExample := func(example *crowding.Example, weight float32) {
		network.TrainExample(example, weight*gradientLearningRate)
	}
	for range gradientExampleCount {
		visitStop(&stops[random.IntN(len(stops))], addExample)
	}
	return update.ComputeDelta(builtInSchema, r.base, model)
}
