// Package simulator runs federated training without a network or a ledger. Noise, sampling,
// encoding, exclusion, aggregation, releases and the guard are the code of units, stores and validators.
//
// Calibrate recommends bounds, and a Comparison measures a simulation against its baselines.
// RunRound consists of exported steps, between which the studies of package bench/study insert attackers.
package simulator

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/masking"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// Settings describes a simulation. Samples, dropouts and trainer seeds depend only on Seed, the
// round and the stop, so two simulations with one seed differ only in their other settings.
type Settings struct {
	Config       protocol.Config
	InitialModel *tensor.Model
	Stops        []*Stop
	Pool         *Pool
	// Timeout limits each call of a trainer command.
	Timeout time.Duration
	Seed    uint64
	// DropoutFraction of the sampled units do not report.
	DropoutFraction float64
	// HasNoReleases skips the release rule, as protocol version 1 does.
	HasNoReleases bool
}

// Simulation is the state of one training run. Between StartRound and FinishRound, its methods are
// safe for concurrent use.
type Simulation struct {
	Settings
	// Round is the current round, or the last finished one.
	Round       uint64
	ActiveUnits []protocol.Unit
	// Training is the newest model.
	Training *Version
	Releases Releases
	// IsUnapproved is that of release.Round, for a study that runs evaluators.
	IsUnapproved bool
	replays      *round.ReplayIndex
	window       protocol.SeedWindow
	// statistics belongs to the last finished round.
	statistics []protocol.MetricStatistics
	// hasNoEncoding is set by removeEncoding.
	hasNoEncoding bool
}

// Update is the contribution of one unit to a round.
type Update struct {
	StopIndex int
	Loss      float32
	// ExampleCount and Metrics are those of the envelope.
	ExampleCount uint32
	Metrics      protocol.MetricValues
	// Delta is the change of the model before clipping. EncodeUpdate replaces it with Blob, which
	// stays nil if the change is too small to encode.
	Delta []float32
	Blob  []byte
	Score protocol.Score
}

// FormatKey returns the key of the unit at stopIndex. Nothing is signed, so it is no curve point.
func FormatKey(stopIndex int) (key protocol.PublicKey) {
	binary.BigEndian.PutUint32(key[:], uint32(stopIndex))
	return key
}

// ParseStopIndex is the inverse of FormatKey.
func ParseStopIndex(key protocol.PublicKey) int { return int(binary.BigEndian.Uint32(key[:])) }

// New returns a simulation before its first round.
func New(settings Settings) (*Simulation, error) {
	s := &Simulation{Settings: settings, replays: &round.ReplayIndex{}}
	for stopIndex := range s.Stops {
		s.ActiveUnits = append(s.ActiveUnits, protocol.Unit{Key: FormatKey(stopIndex)})
	}
	files, err := aggregate.NewInitialFiles(&s.Config.Schema, s.InitialModel.Encode())
	if err != nil {
		return nil, err
	}
	if s.Training, err = s.NewVersion(files); err != nil {
		return nil, err
	}
	s.ReleaseVersion(s.Training)
	return s, nil
}

// Clone returns a simulation that continues independently from the state of s.
func (s *Simulation) Clone() *Simulation {
	clone := *s
	clone.ActiveUnits, clone.replays = slices.Clone(s.ActiveUnits), s.replays.Clone()
	return &clone
}

// RunRound runs the next round with honest units.
func (s *Simulation) RunRound(ctx context.Context) (*protocol.Manifest, protocol.Decision, error) {
	sample := slices.DeleteFunc(s.StartRound(), s.HasDroppedOut)
	updates, err := RunParallel(ctx, len(sample), s.Pool.config.JobCount, func(ctx context.Context, index int) (Update, error) {
		trained, err := s.TrainStop(ctx, s.Training.GetTrainingCopy(sample[index]), sample[index])
		if err != nil || trained.Delta == nil {
			return trained, err
		}
		if trained.Score, err = s.ScoreCandidate(ctx, trained.StopIndex); err == nil {
			err = s.EncodeUpdate(&trained)
		}
		return trained, err
	})
	if err != nil {
		return nil, protocol.Decision{}, err
	}
	return s.FinishRound(updates)
}

// StartRound opens the next round, and returns the indexes of its sampled stops.
func (s *Simulation) StartRound() (stopIndexes []int) {
	s.Round++
	seed, parameters := protocol.HashValue([]uint64{s.Seed, s.Round}), &s.Config.Parameters
	if parameters.Tenure > 1 {
		s.window = s.window.Advance(seed, int(parameters.Tenure))
	}
	draw := round.Draw{Spec: &protocol.TaskSpec{}, SampleSize: parameters.SampleSize, Seeds: s.window.Seeds}
	for _, unit := range round.DrawSamples(seed, s.ActiveUnits, []round.Draw{draw}).Keys[0] {
		stopIndexes = append(stopIndexes, ParseStopIndex(unit))
	}
	return stopIndexes
}

// NewRandom returns the generator of a stop in the current round.
func (s *Simulation) NewRandom(stopIndex int) *rand.Rand {
	return rand.New(rand.NewChaCha8(protocol.HashValue([]uint64{s.Seed, s.Round, uint64(stopIndex)})))
}

// HasDroppedOut reports whether a sampled stop fails to report in the current round.
func (s *Simulation) HasDroppedOut(stopIndex int) bool {
	return s.NewRandom(stopIndex).Float64() < s.DropoutFraction
}

// TrainStop trains base at a stop. The result has no Delta if the stop has too little data.
func (s *Simulation) TrainStop(ctx context.Context, base *tensor.Model, stopIndex int) (trained Update, err error) {
	random := s.NewRandom(stopIndex)
	random.Uint64() // The first value decides the dropout.
	result, err := s.trainModel(ctx, s.Stops[stopIndex], base, s.Round, random.Uint32())
	trained.StopIndex = stopIndex
	if result != nil {
		key, envelope := masking.Key(*NewNoiseKey(s.Seed, stopIndex)), protocol.Envelope{}
		opened := &protocol.Round{Number: s.Round, SampledCount: s.Config.Parameters.SampleSize}
		s.Pool.warnOnce(key.AddMetrics(&envelope, &s.Config.Parameters, opened, result))
		trained.Loss, trained.ExampleCount, trained.Metrics = result.Loss, envelope.ExampleCount, envelope.Metrics
		trained.Delta, err = update.ComputeDelta(&s.Config.Schema, base, result.Model)
	}
	return trained, err
}

// EncodeUpdate clips and quantizes the Delta of trained.
func (s *Simulation) EncodeUpdate(trained *Update) (err error) {
	opened := &protocol.Round{Number: s.Round, BaseModel: s.Training.Files.Hashes}
	trained.Blob, err = update.EncodeDelta(&s.Config, trained.Delta, opened, FormatKey(trained.StopIndex))
	if !s.hasNoEncoding {
		trained.Delta = nil
	}
	if errors.Is(err, update.ErrZeroUpdate) {
		return nil
	}
	return err
}

// FinishRound commits the updates that have a Blob, computes the next model unless the round is
// void, and applies the release rule.
func (s *Simulation) FinishRound(updates []Update) (manifest *protocol.Manifest, decision protocol.Decision, err error) {
	// A manifest is sorted by unit.
	updates = slices.SortedFunc(slices.Values(updates), func(a, b Update) int { return a.StopIndex - b.StopIndex })
	manifest, sum := &protocol.Manifest{Round: s.Round, BaseModel: s.Training.Files.Hashes}, aggregate.NewSum(&s.Config.Schema)
	s.replays.RemoveBefore(s.Round - min(s.Round, uint64(s.Config.Parameters.ReplayWindow)))
	var committed []round.Update
	for _, submitted := range updates {
		if submitted.Blob != nil && err == nil {
			committed = append(committed, round.Update{Certificate: &protocol.AvailabilityCertificate{}})
			err = s.commitUpdate(manifest, sum, &submitted, &committed[len(committed)-1])
		}
	}
	s.statistics = round.ComputeMetrics(s.Config.Parameters.Metrics, committed)
	s.replays.AddManifest(manifest)
	isAggregated := len(manifest.Updates) >= int(s.Config.Parameters.MinUpdates)
	if isAggregated && err == nil {
		err = s.advanceModel(sum, manifest)
	}
	if err == nil && !s.HasNoReleases {
		decision = s.applyReleaseRule(manifest, isAggregated)
	}
	return manifest, decision, err
}

// commitUpdate adds submitted to manifest, and to sum unless a bound rule excludes it. It completes entry.
func (s *Simulation) commitUpdate(manifest *protocol.Manifest, sum *aggregate.Sum, submitted *Update,
	entry *round.Update,
) (err error) {
	certificate := entry.Certificate
	if certificate.SquaredNorms, err = update.ComputeSquaredNorms(&s.Config.Schema, submitted.Blob); err != nil {
		return err
	}
	envelope := &certificate.Envelope.Envelope
	envelope.Unit, envelope.Blob = FormatKey(submitted.StopIndex), protocol.HashBytes(submitted.Blob)
	envelope.Score, envelope.ExampleCount, envelope.Metrics = submitted.Score, submitted.ExampleCount, submitted.Metrics
	committed := certificate.BuildRecord()
	manifest.Updates = append(manifest.Updates, committed)
	if entry.Exclusion = round.ApplyBoundRules(certificate, s.replays); entry.Exclusion != nil {
		manifest.Exclusions = append(manifest.Exclusions, *entry.Exclusion)
		return nil
	}
	summand := s.Config.ComputeSummand(s.Round, manifest.BaseModel.Model, &committed)
	if !s.hasNoEncoding {
		return sum.AddBlobs(summand, submitted.Blob)
	}
	offsets := update.ComputeLayout(&s.Config.Schema).GroupOffsets
	for groupIndex, bound := range s.Config.ListBounds(&s.Training.Files.Hashes) {
		values := submitted.Delta[offsets[groupIndex]:offsets[groupIndex+1]]
		scale := protocol.StepsPerBound / max(float64(bound.ToFloat()), update.ComputeNorm(values)/update.ClipFraction)
		sum.AddValues(offsets[groupIndex], values, float64(summand.Weight)*scale)
	}
	return nil
}

func (s *Simulation) advanceModel(sum *aggregate.Sum, manifest *protocol.Manifest) error {
	files, err := aggregate.ComputeNextModel(&s.Config, s.Round, s.Training.Files, sum, manifest.ListIncludedUpdates())
	if err == nil {
		s.Training, err = s.NewVersion(files)
	}
	return err
}
