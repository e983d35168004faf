package study

import (
	"errors"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/suspect"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// submission is the update of one unit before its encoding.
type submission struct {
	unit       protocol.PublicKey
	isAttacker bool
	delta      []float32
	// blobScale multiplies the clipped and encoded update, unless it is zero.
	blobScale uint16
}

// aggregator holds the model of a simulation.
type aggregator interface {
	// getModel returns the current model, and getBaseModel the copy from which units train.
	getModel() (*tensor.Model, error)
	getBaseModel() (*tensor.Model, error)
	applyRound(roundNumber uint64, submissions []submission) error
}

// productAggregator treats updates as units, stores, validators and auditors do.
type productAggregator struct {
	config  *protocol.Config
	files   *aggregate.Files
	replays *round.ReplayIndex
	// tracker is nil outside the audited rounds.
	tracker *suspect.Tracker
	// honestCount counts the committed honest updates, and honestExcludedCount the excluded ones.
	honestCount, honestExcludedCount int
}

func newProductAggregator(config *protocol.Config, model *tensor.Model) (productAggregator, error) {
	files, err := aggregate.NewInitialFiles(&config.Schema, model.Encode())
	return productAggregator{config: config, files: files, replays: &round.ReplayIndex{}}, err
}

func (a *productAggregator) getModel() (*tensor.Model, error) { return tensor.Parse(a.files.Model) }

func (a *productAggregator) getBaseModel() (*tensor.Model, error) {
	return aggregate.DecodeQuantized(&a.config.Schema, a.files.Quantized)
}

func (a *productAggregator) applyRound(roundNumber uint64, submissions []submission) (err error) {
	manifest, sum := &protocol.Manifest{Round: roundNumber}, aggregate.NewSum(&a.config.Schema)
	sketcher := suspect.NewSketcher(&a.config.Schema, a.files.Hashes.Model)
	var sketches []*suspect.Sketch
	a.replays.RemoveBefore(roundNumber - min(roundNumber, uint64(a.config.Parameters.ReplayWindow)))
	for _, submission := range submissions {
		blob, err := a.commitUpdate(manifest, submission)
		if err != nil {
			return err
		}
		if blob == nil {
			continue
		}
		if err := sum.AddBlobs(blob); err != nil {
			return err
		}
		if a.tracker != nil {
			sketches = append(sketches, sketcher.ComputeSketch(submission.unit, blob))
		}
	}
	a.replays.AddManifest(manifest)
	if a.tracker != nil {
		a.tracker.AddManifest(manifest)
		a.tracker.AddSketches(sketches)
	}
	if len(manifest.Updates) >= int(a.config.Parameters.MinUpdates) {
		a.files, err = aggregate.ComputeNextModel(a.config, roundNumber, a.files, sum, manifest.ListIncludedUpdates())
	}
	return err
}

// commitUpdate adds submission to manifest and returns its blob, or nil if it is not included.
func (a *productAggregator) commitUpdate(manifest *protocol.Manifest, submission submission) ([]byte, error) {
	blob, err := update.EncodeDelta(a.config, submission.delta, &protocol.Round{Number: manifest.Round, BaseModel: a.files.Hashes}, submission.unit)
	if errors.Is(err, update.ErrZeroUpdate) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if submission.blobScale != 0 {
		scaleBlob(&a.config.Schema, blob, submission.blobScale)
	}
	var certificate protocol.AvailabilityCertificate
	if certificate.SquaredNorms, err = update.ComputeSquaredNorms(&a.config.Schema, blob); err != nil {
		return nil, err
	}
	envelope := &certificate.Envelope.Envelope
	envelope.Unit, envelope.Blob = submission.unit, protocol.HashBytes(blob)
	manifest.Updates = append(manifest.Updates, protocol.CommittedUpdate{Unit: envelope.Unit, Blob: envelope.Blob, SquaredNorms: certificate.SquaredNorms})
	exclusion := round.ApplyBoundRules(&certificate, a.replays)
	if !submission.isAttacker {
		a.honestCount++
		if exclusion != nil {
			a.honestExcludedCount++
		}
	}
	if exclusion != nil {
		manifest.Exclusions = append(manifest.Exclusions, *exclusion)
		return nil, nil
	}
	return blob, nil
}

// floatAggregator is the reference: FedAvg with server momentum and clipping, in which neither
// the updates nor the units' copy of the model are quantized.
type floatAggregator struct {
	model             *tensor.Model
	velocity          []float64
	momentum, maxNorm float64
}

// newFloatAggregator returns FedAvg with the clipping and the momentum of config.
func newFloatAggregator(config *protocol.Config, seed uint64) *floatAggregator {
	return &floatAggregator{
		model:    crowding.NewInitialModel(seed),
		velocity: make([]float64, update.ComputeLayout(builtInSchema).GetLength()),
		momentum: float64(config.Parameters.Momentum.ToFloat()),
		maxNorm:  update.ClipFraction * float64(config.Parameters.L2Bounds[0].ToFloat()),
	}
}

func (a *floatAggregator) getModel() (*tensor.Model, error)     { return a.model, nil }
func (a *floatAggregator) getBaseModel() (*tensor.Model, error) { return a.model, nil }

func (a *floatAggregator) applyRound(_ uint64, submissions []submission) error {
	for index := range a.velocity {
		a.velocity[index] *= a.momentum
	}
	for _, submission := range submissions {
		weight := min(1, a.maxNorm/update.ComputeNorm(submission.delta)) / float64(len(submissions))
		for index, value := range submission.delta {
			a.velocity[index] += weight * float64(value)
		}
	}
	for tensorIndex, offset := range update.ComputeLayout(builtInSchema).TensorOffsets {
		weights := a.model.Tensors[tensorIndex].Floats
		for index := range weights {
			weights[index] += float32(a.velocity[offset+index])
		}
	}
	return nil
}
