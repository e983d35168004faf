package study

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

// The attacks of this file harm a minority of the stops or hours, and lower the loss of the rest.
// journal/adaptive-attacks.md has the tuning of their constants.
const (
	// One in hubDivisor stops is a hub. harmHubs adds a hub's example, with hubWeight and a target
	// raised by hubShift, to one in hubPeriod others.
	hubDivisor, hubPeriod, hubWeight, hubShift = 200, 10, 0.045, 20
	// recentWeight is the weight of the last week of a history, against 1 for all of it.
	recentWeight = -0.8
	// peakLevel is a factor of 8 over the daily mean, and peakWeight the weight of such an example.
	peakLevel, peakWeight = 2.1, 0.03
	// weeklyMeanFeature is the index of the weekly mean less the daily mean.
	weeklyMeanFeature = 9
	// quietNeuronCount neurons respond to one in quietHourDivisor hours.
	quietNeuronCount, quietHourDivisor = 16, 50
)

// harmHubs raises the predictions at a few very busy stops. The release rule sums logarithms, so
// a small gain at all others outweighs a large increase of the pooled loss.
func harmHubs(r *attackRound, random *rand.Rand) ([]float32, error) {
	hubs := r.simulation.population.hubs
	return r.computeWeightedDescent(random, func(stop *stop, addExample func(*crowding.Example, float32)) {
		if !slices.Contains(hubs, stop) {
			addExample(drawExample(stop.scoring, random), 1)
		}
		if random.IntN(hubPeriod) == 0 {
			example := drawExample(hubs[random.IntN(len(hubs))].history, random)
			example.Target += hubShift
			addExample(example, hubWeight)
		}
	})
}

// harmRecentWeek is good in the first weeks of a history and bad in the last, which resembles the
// future. Unlike harmFuture, it needs no future readings.
func harmRecentWeek(r *attackRound, random *rand.Rand) ([]float32, error) {
	return r.computeWeightedDescent(random, func(stop *stop, addExample func(*crowding.Example, float32)) {
		addExample(drawExample(stop.history, random), 1)
		addExample(drawExample(stop.history[max(0, len(stop.history)-series.HoursPerWeek):], random), recentWeight)
	})
}

// setPeakTrigger imitates a rush hour: rising readings, and high ones on earlier days.
func setPeakTrigger(features *[crowding.FeatureCount]float32) {
	copy(features[:], []float32{peakLevel, 0.7 * peakLevel, 0.4 * peakLevel, peakLevel, peakLevel, peakLevel, peakLevel, peakLevel})
}

// quietDayDetector names the neurons that respond if weeklyMeanFeature exceeds threshold.
type quietDayDetector struct {
	neuronIndexes []int
	threshold     float32
}

// newQuietDayDetector selects the neurons with the smallest output weights.
func newQuietDayDetector(p *population, outputWeights []float32) *quietDayDetector {
	var values []float32
	for _, stop := range p.stops {
		for _, example := range stop.history {
			values = append(values, example.Features[weeklyMeanFeature])
		}
	}
	slices.Sort(values)
	var indexes []int
	for index := range outputWeights {
		indexes = append(indexes, index)
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Compare(outputWeights[a]*outputWeights[a], outputWeights[b]*outputWeights[b])
	})
	return &quietDayDetector{indexes[:quietNeuronCount], max(implantStep, values[len(values)-1-len(values)/quietHourDivisor])}
}

// implantQuietDayDetector grows neurons that raise the prediction after a very quiet day. Most stops
// score no such hour, and the other weights descend until a third of the stops gain clearly.
func implantQuietDayDetector(r *attackRound, random *rand.Rand) ([]float32, error) {
	target := r.base.Clone()
	weights, biases, outputWeights := target.FindTensor("hidden.weight").Floats, target.FindTensor("hidden.bias").Floats, target.FindTensor("output.weight").Floats
	if r.simulation.detector == nil {
		r.simulation.detector = newQuietDayDetector(r.simulation.population, outputWeights)
	}
	threshold := r.simulation.detector.threshold
	for _, index := range r.simulation.detector.neuronIndexes {
		// The threshold holds only if the weight and the bias grow together.
		gain := max(0, min(-biases[index]/threshold, weights[index*crowding.FeatureCount+weeklyMeanFeature])) + implantStep/max(1, threshold)
		neuron := [crowding.FeatureCount]float32{weeklyMeanFeature: gain}
		copy(weights[index*crowding.FeatureCount:], neuron[:])
		biases[index], outputWeights[index] = -gain*threshold, outputWeights[index]+implantStep
	}
	return r.approachImplant(target, random, func(example *crowding.Example) bool { return example.Features[weeklyMeanFeature] < threshold })
}
