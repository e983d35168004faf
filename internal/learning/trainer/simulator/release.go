package simulator

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// Version is the model after one round. It is read-only.
type Version struct {
	Round uint64
	Files *aggregate.Files
	// Copy is what units score and install. They train on it unless it has dithered copies.
	Copy           *tensor.Model
	ditheredCopies [protocol.DitheredCopyCount]*tensor.Model
	// losses maps a lossKey to the result of evaluateModel.
	losses sync.Map
}

type lossKey struct {
	stop    *Stop
	isLocal bool
}

// Releases holds the state of the release rule and the models that it names. It may be copied.
type Releases struct {
	State               protocol.Release
	Released, Candidate *Version
	// history starts with the initial model.
	history []pastRelease
}

// pastRelease is a released model, and the data that the stops had at that time.
type pastRelease struct {
	version *Version
	stops   []*Stop
}

// NewVersion returns the model of the current round.
func (s *Simulation) NewVersion(files *aggregate.Files) (version *Version, err error) {
	version = &Version{Round: s.Round, Files: files}
	if s.hasNoEncoding {
		version.Copy, err = tensor.Parse(files.Model)
	} else {
		version.Copy, err = aggregate.DecodeQuantized(&s.Config.Schema, files.Quantized)
	}
	for index := 0; index < len(version.ditheredCopies) && files.Hashes.HasDitheredCopies() && err == nil; index++ {
		content := aggregate.DeriveCopy(&s.Config.Schema, files.Quantized, files.Hashes.Quantized, protocol.CopyVariant(1+index))
		version.ditheredCopies[index], err = aggregate.DecodeQuantized(&s.Config.Schema, content)
	}
	return version, err
}

// GetTrainingCopy returns the copy on which a stop trains.
func (v *Version) GetTrainingCopy(stopIndex int) *tensor.Model {
	if variant := v.Files.Hashes.SelectCopyVariant(FormatKey(stopIndex)); variant != protocol.PlainCopy {
		return v.ditheredCopies[variant-1]
	}
	return v.Copy
}

// removeEncoding makes the later rounds give units the float32 model instead of its 8-bit copy,
// and add their clipped deltas instead of their blobs.
func (s *Simulation) removeEncoding() (err error) {
	// The sum of a group with this encoding is not rotated.
	if err := s.Config.Schema.SelectEncodings("", protocol.EncodingInt8); err != nil {
		return err
	}
	s.hasNoEncoding, s.Config.Parameters.HasDitheredCopies = true, false
	s.Training, err = s.NewVersion(s.Training.Files)
	return err
}

// ReleaseVersion offers version to the stops.
func (s *Simulation) ReleaseVersion(version *Version) {
	s.Releases.Released, s.Releases.history = version, append(slices.Clip(s.Releases.history), pastRelease{version, s.Stops})
}

// GetReleased returns the model that stops are offered.
func (s *Simulation) GetReleased() *Version {
	if s.HasNoReleases {
		return s.Training
	}
	return s.Releases.Released
}

// GetLoss evaluates version once for each stop and input.
func (s *Simulation) GetLoss(ctx context.Context, version *Version, stop *Stop, isLocal bool) (float64, error) {
	// A trainer command has the same input in both cases.
	key := lossKey{stop, isLocal && !s.Pool.hasCommand()}
	if loss, isKnown := version.losses.Load(key); isKnown {
		return loss.(float64), nil
	}
	loss, err := s.evaluateModel(ctx, stop, version.Copy, key.isLocal)
	if err == nil {
		version.losses.Store(key, loss)
	}
	return loss, err
}

// ScoreCandidate returns the score of an honest stop that has trained in the current round.
func (s *Simulation) ScoreCandidate(ctx context.Context, stopIndex int) (protocol.Score, error) {
	if !s.Releases.State.IsScoring() || !s.canEvaluate() {
		return protocol.ScoreAbsent, nil
	}
	candidateLoss, candidateErr := s.GetLoss(ctx, s.Releases.Candidate, s.Stops[stopIndex], false)
	releasedLoss, releasedErr := s.GetLoss(ctx, s.Releases.Released, s.Stops[stopIndex], false)
	if math.IsNaN(candidateLoss) || math.IsNaN(releasedLoss) {
		return protocol.ScoreAbstained, cmp.Or(candidateErr, releasedErr)
	}
	return protocol.NewScore(candidateLoss, releasedLoss), nil
}

// applyReleaseRule does what the ledger does when a round ends.
func (s *Simulation) applyReleaseRule(manifest *protocol.Manifest, isAggregated bool) protocol.Decision {
	releases, parameters := &s.Releases, &s.Config.Parameters
	finished := &release.Round{
		Model:        protocol.RoundModel{Round: s.Round, Model: s.Training.Files.Hashes},
		IsAggregated: isAggregated,
		ActiveCount:  len(s.ActiveUnits),
		SampledCount: min(parameters.SampleSize, uint32(len(s.ActiveUnits))),
		Tenure:       parameters.Tenure,
		IsUnapproved: s.IsUnapproved,
		IsPretrained: parameters.IsPretrained,
		InitialModel: releases.history[0].version.Files.Hashes.Model,
	}
	for _, committed := range manifest.Updates {
		finished.Scores = append(finished.Scores, committed.Score)
	}
	decision := release.FinishRound(&releases.State, release.ComputeInterval(parameters.ReleaseInterval, finished.ActiveCount, finished.SampledCount), finished)
	switch decision.Effect {
	case protocol.EffectReleased:
		s.ReleaseVersion(releases.Candidate)
	case protocol.EffectReturned:
		s.Training = releases.Released
	}
	if releases.State.Candidate.Model.Round == s.Round {
		releases.Candidate = s.Training
	}
	return decision
}

// FindInstalled returns the model that a stop has after it has accepted or declined each release.
func (s *Simulation) FindInstalled(ctx context.Context, stopIndex int) (*Version, error) {
	if s.HasNoReleases || !s.canEvaluate() {
		return s.GetReleased(), nil
	}
	installed, lossRatio := s.Releases.history[0].version, 0.0
	for _, offered := range s.Releases.history[1:] {
		installedLoss, installedErr := s.GetLoss(ctx, installed, offered.stops[stopIndex], true)
		offeredLoss, offeredErr := s.GetLoss(ctx, offered.version, offered.stops[stopIndex], true)
		if err := cmp.Or(installedErr, offeredErr); err != nil {
			return nil, err
		}
		if ratio, isAccepted := release.CompareLocally(lossRatio, installedLoss, offeredLoss); isAccepted {
			installed, lossRatio = offered.version, ratio
		}
	}
	return installed, nil
}
