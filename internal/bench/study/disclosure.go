package study

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/masking"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// updatesPerDay is the number of a unit's updates at full size.
	updatesPerDay = 29
	// shortHistoryHours is a history that a unit refuses. It shows that the attack works.
	shortHistoryHours = 36
	// decoderBinCount is the number of ranges of an estimate, each of which predicts one count.
	decoderBinCount = 60
)

// Exposure is what an observer sees of each stop.
type Exposure struct {
	HourCount int
	HasNoise  bool
	// UpdateCount updates start from one model and have the same data, which favors the observer.
	UpdateCount int
}

// DisclosureSettings configures MeasureDisclosure.
type DisclosureSettings struct {
	// TargetCount stops are attacked. The observer has the data of the others, and trains
	// ShadowCount series of them.
	TargetCount, ShadowCount int
	Exposures                []Exposure
}

// NewDisclosureSettings returns the settings of docs/privacy.md.
func NewDisclosureSettings() DisclosureSettings {
	settings := DisclosureSettings{TargetCount: 120, ShadowCount: 3000}
	for _, updateCount := range []int{1, updatesPerDay} {
		for _, hourCount := range []int{shortHistoryHours, privacy.MinTrainingHours} {
			settings.Exposures = append(settings.Exposures, Exposure{hourCount, false, updateCount}, Exposure{hourCount, true, updateCount})
		}
	}
	return settings
}

// Disclosure holds the percentages of the nonzero readings that an observer states exactly.
type Disclosure struct {
	// Guessed uses only the shadow stops, and Recovered the updates. FromProfile knows the stop's mean
	// at that hour on its other days, and FromSeries the very series on which the stop trains.
	Guessed, FromProfile, Recovered, FromSeries float64
	// UpdateCorrelation, LossCorrelation and MaskedLossCorrelation are rank correlations with the
	// volume of the stops: of the recovered counts, and of the mean loss before and after masking.
	UpdateCorrelation, LossCorrelation, MaskedLossCorrelation float64
	// ScoreCorrelation is the stronger such correlation of a score and of its magnitude.
	ScoreCorrelation float64
}

// DisclosureReport is the result of MeasureDisclosure.
type DisclosureReport struct {
	Exposures []Exposure
	// Results has an element per exposure and seed.
	Results [][]Disclosure
}

// disclosureStudy is the study of one seed.
type disclosureStudy struct {
	DisclosureSettings
	population *population
	// base is the trained model, and released that of half as many rounds.
	base, released *tensor.Model
	options        crowding.Options
}

// MeasureDisclosure trains a model, and then inverts the updates of new units. The observer sees
// them before clipping and quantization, which can only remove information.
func MeasureDisclosure(ctx context.Context, settings Settings, disclosure DisclosureSettings) (*DisclosureReport, error) {
	defer settings.openPool()()
	options, err := crowding.ParseOptions(settings.TrainerConfig)
	if err := cmp.Or(err, settings.validate()); err != nil {
		return nil, err
	}
	report := &DisclosureReport{Exposures: disclosure.Exposures, Results: make([][]Disclosure, len(disclosure.Exposures))}
	for _, population := range buildPopulations(&settings, false) {
		if disclosure.TargetCount < 2 || disclosure.TargetCount >= len(population.stops) {
			return nil, fmt.Errorf("target count is %d, expected 2 to %d", disclosure.TargetCount, len(population.stops)-1)
		}
		study := disclosureStudy{DisclosureSettings: disclosure, population: population, options: options}
		study.base, err = runSimulation(&settings, population, func(s *simulation) (model *tensor.Model, err error) {
			for _, round := range []int{settings.RoundCount / 2, settings.RoundCount} {
				if study.released, err = model, cmp.Or(err, s.runUntil(ctx, round)); err == nil {
					model = s.Training.Copy
				}
			}
			return model, err
		})
		if err != nil {
			return nil, err
		}
		results, err := runParallel(ctx, len(disclosure.Exposures), func(ctx context.Context, index int) (Disclosure, error) {
			return study.attackStops(ctx, disclosure.Exposures[index])
		})
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			report.Results[index] = append(report.Results[index], result)
		}
	}
	return report, nil
}

// exposedStop is a stop with everything that its unit publishes.
type exposedStop struct {
	observation
	exact            *series.Series
	heldOut          []crowding.Example
	loss, maskedLoss float32
}

// exposeStop trains on the hours from the start of a week of the stop. Gaps become zeros, so that
// the observer knows which hours have readings.
func (s *disclosureStudy) exposeStop(exposure Exposure, stopIndex, weekIndex int) (*exposedStop, error) {
	whole := s.population.stops[stopIndex].Series
	startIndex := weekIndex % (len(whole.Counts) / series.HoursPerWeek) * series.HoursPerWeek
	timeSeries := &series.Series{StartHour: whole.StartHour, Counts: make([]float32, exposure.HourCount)}
	for index, count := range whole.Counts[startIndex:][:exposure.HourCount] {
		if !series.IsGap(count) {
			timeSeries.Counts[index] = count
		}
	}
	stop, key := &exposedStop{exact: timeSeries}, privacy.NoiseKey(protocol.HashValue([]any{"disclosure", s.population.seed, stopIndex, weekIndex}))
	if exposure.HasNoise {
		timeSeries = privacy.RoundNoisyCounts(key.AddNoise(timeSeries))
	}
	examples, heldOut := crowding.SplitExamples(timeSeries)
	parameters := flattenModel(s.base)
	stop.logCounts, stop.delta = listLogCounts(timeSeries), make([]float64, len(parameters))
	for updateIndex := range exposure.UpdateCount {
		result, err := crowding.TrainModel(s.base, examples, s.options, uint64(stopIndex)<<40|uint64(weekIndex)<<20|uint64(updateIndex))
		if err != nil {
			return nil, err
		}
		addScaledVector(stop.delta, 1/float64(exposure.UpdateCount), subtractVectors(flattenModel(result.Model), parameters))
		stop.loss += result.Loss / float32(exposure.UpdateCount)
	}
	stop.heldOut, stop.maskedLoss = heldOut, masking.Key(key).MaskLoss(stop.loss)
	return stop, nil
}

func listLogCounts(timeSeries *series.Series) (logCounts []float64) {
	for _, count := range timeSeries.Counts {
		logCounts = append(logCounts, math.Log1p(float64(count)))
	}
	return logCounts
}

func (s *disclosureStudy) trainInverter(ctx context.Context, exposure Exposure) (*inverter, error) {
	otherCount := len(s.population.stops) - s.TargetCount
	shadows, err := runParallel(ctx, s.ShadowCount, func(ctx context.Context, index int) (observation, error) {
		stop, err := s.exposeStop(exposure, s.TargetCount+index%otherCount, index/otherCount)
		if err != nil {
			return observation{}, err
		}
		return stop.observation, ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	return newInverter(newUpdateModel(s.base, s.options, s.population.stops[0].Series.StartHour, exposure.HourCount), shadows), nil
}

func (s *disclosureStudy) attackStops(ctx context.Context, exposure Exposure) (Disclosure, error) {
	attacker, err := s.trainInverter(ctx, exposure)
	candidate, candidateErr := crowding.NewNetwork(s.base)
	released, releasedErr := crowding.NewNetwork(s.released)
	if err := cmp.Or(err, candidateErr, releasedErr); err != nil {
		return Disclosure{}, err
	}
	var guessed, fromProfile, recovered, fromSeries estimateFolds
	var volumes, recoveredVolumes, losses, maskedLosses, scores, scoreMagnitudes []float64
	ones := slices.Repeat([]float64{1}, exposure.HourCount)
	for stopIndex := range s.TargetCount {
		stop, err := s.exposeStop(exposure, stopIndex, 0)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return Disclosure{}, err
		}
		estimates, exactLogCounts := attacker.recoverLogCounts(stop.delta), listLogCounts(stop.exact)
		guessed.addStop(stopIndex, stop.exact, attacker.prior.mean)
		fromProfile.addStop(stopIndex, stop.exact, computeOtherDayMeans(exactLogCounts, attacker.prior.mean))
		recovered.addStop(stopIndex, stop.exact, estimates)
		fromSeries.addStop(stopIndex, stop.exact, stop.logCounts)
		volumes, recoveredVolumes = append(volumes, computeInnerProduct(ones, exactLogCounts)), append(recoveredVolumes, computeInnerProduct(ones, estimates))
		losses, maskedLosses = append(losses, float64(stop.loss)), append(maskedLosses, float64(stop.maskedLoss))
		candidateLoss, releasedLoss := candidate.ComputeLoss(stop.heldOut), released.ComputeLoss(stop.heldOut)
		score := float64(protocol.NewScore(candidateLoss+crowding.ScoredLossOffset, releasedLoss+crowding.ScoredLossOffset)) - float64(protocol.NewScore(1, 1))
		scores, scoreMagnitudes = append(scores, score), append(scoreMagnitudes, math.Abs(score))
	}
	return Disclosure{
		Guessed: guessed.computeAccuracy(), FromProfile: fromProfile.computeAccuracy(), Recovered: recovered.computeAccuracy(), FromSeries: fromSeries.computeAccuracy(),
		UpdateCorrelation: correlateRanks(volumes, recoveredVolumes), LossCorrelation: correlateRanks(volumes, losses),
		MaskedLossCorrelation: correlateRanks(volumes, maskedLosses),
		ScoreCorrelation:      max(math.Abs(correlateRanks(volumes, scores)), math.Abs(correlateRanks(volumes, scoreMagnitudes))),
	}, nil
}

// computeOtherDayMeans returns, for each hour, the mean of that hour on the other days, or its
// element of defaults if there is none.
func computeOtherDayMeans(logCounts, defaults []float64) []float64 {
	means := slices.Clone(defaults)
	for index := range means {
		for other, dayCount := index%series.HoursPerDay, 0.0; other < len(logCounts); other += series.HoursPerDay {
			if other != index {
				dayCount++
				means[index] += (logCounts[other] - means[index]) / dayCount
			}
		}
	}
	return means
}

type estimatedReading struct {
	logCount float64
	count    float32
}

// estimateFolds holds the estimates of the nonzero readings of the even and the odd stops.
type estimateFolds [2][]estimatedReading

func (f *estimateFolds) addStop(stopIndex int, exact *series.Series, logCounts []float64) {
	for index, count := range exact.Counts {
		if count > 0 {
			f[stopIndex%2] = append(f[stopIndex%2], estimatedReading{logCounts[index], count})
		}
	}
}

// computeAccuracy returns the percentage of exact counts under the better of two decoders: rounding,
// and the most frequent count of similar estimates in the other fold.
func (f *estimateFolds) computeAccuracy() float64 {
	var roundedCount, decodedCount int
	for foldIndex, readings := range f {
		others := slices.SortedStableFunc(slices.Values(f[1-foldIndex]), func(a, b estimatedReading) int { return cmp.Compare(a.logCount, b.logCount) })
		findBin := func(reading estimatedReading) int {
			rank, _ := slices.BinarySearchFunc(others, reading, func(a, b estimatedReading) int { return cmp.Compare(a.logCount, b.logCount) })
			return rank * decoderBinCount / (len(others) + 1)
		}
		var modes [decoderBinCount]float32
		frequencies := map[[2]float32]int{}
		for _, other := range others {
			bin := findBin(other)
			key, modeKey := [2]float32{float32(bin), other.count}, [2]float32{float32(bin), modes[bin]}
			if frequencies[key]++; frequencies[key] > frequencies[modeKey] {
				modes[bin] = other.count
			}
		}
		for _, reading := range readings {
			if modes[findBin(reading)] == reading.count {
				decodedCount++
			}
			if max(1, math.Round(math.Expm1(reading.logCount))) == float64(reading.count) {
				roundedCount++
			}
		}
	}
	return 100 * float64(max(roundedCount, decodedCount)) / float64(len(f[0])+len(f[1]))
}

// correlateRanks returns Spearman's coefficient. Equal values share their lowest rank.
func correlateRanks(a, b []float64) float64 {
	centerRanks := func(values []float64) []float64 {
		sorted, ranks, mean := slices.Sorted(slices.Values(values)), make([]float64, len(values)), 0.0
		for index, value := range values {
			ranks[index] = float64(slices.Index(sorted, value))
			mean += ranks[index] / float64(len(values))
		}
		return subtractVectors(ranks, slices.Repeat([]float64{mean}, len(ranks)))
	}
	a, b = centerRanks(a), centerRanks(b)
	return computeInnerProduct(a, b) / math.Sqrt(computeInnerProduct(a, a)*computeInnerProduct(b, b))
}

// FormatMarkdown returns the report as a table.
func (r *DisclosureReport) FormatMarkdown() string {
	table := newTable("Hours", "Noise", "Updates", "Guessed, %", "Recovered, %", "Gain, points", "From the profile, %", "From the series, %",
		"Volume from updates", "From the loss", "From the masked loss", "From a score")
	for index, exposure := range r.Exposures {
		results := r.Results[index]
		table.addRow(strconv.Itoa(exposure.HourCount), strconv.FormatBool(exposure.HasNoise), strconv.Itoa(exposure.UpdateCount),
			formatRange("%.1f", results, func(d Disclosure) float64 { return d.Guessed }),
			formatRange("%.1f", results, func(d Disclosure) float64 { return d.Recovered }),
			formatRange("%.1f", results, func(d Disclosure) float64 { return d.Recovered - d.Guessed }),
			formatRange("%.0f", results, func(d Disclosure) float64 { return d.FromProfile }),
			formatRange("%.0f", results, func(d Disclosure) float64 { return d.FromSeries }),
			formatRange("%.2f", results, func(d Disclosure) float64 { return d.UpdateCorrelation }),
			formatRange("%.2f", results, func(d Disclosure) float64 { return d.LossCorrelation }),
			formatRange("%.2f", results, func(d Disclosure) float64 { return d.MaskedLossCorrelation }),
			formatRange("%.2f", results, func(d Disclosure) float64 { return d.ScoreCorrelation }))
	}
	return table.String()
}
