// Package training connects a trainer to package client: it decodes models, encodes updates and
// scores candidates. The daemon "fedledger unit" is built on it, and examples/unit is a complete
// unit that needs no other part of this module than client and protocol.
//
// In a round in which it is sampled, a unit calls CopyCache.LoadCopy, Trainer.Train with NewRequest, EncodeUpdate,
// AddMetrics and Client.Submit. In every round it calls Scorer.ComputeScore if Scorer.NeedsScore, and then
// CopyCache.Prefetch.
//
// Updates and losses are public, and this package adds no noise to them. See docs/privacy.md.
package training

import (
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/masking"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/protocol"
)

// Model holds Tensors, sorted by name. FindTensor(name) returns one or nil, Clone a deep copy, and
// Encode a safetensors file.
type Model = tensor.Model

// Tensor has a Name, a DataType, a Shape, and its elements in row-major order in Floats or Integers.
type Tensor = tensor.Tensor

// Request holds the Model, which a trainer must not modify, the Round, the TimeLeft, the ledger's
// trainer_config as Config, the Clock, and the Metrics that the task declares.
type Request = trainer.Request

// Clock holds the verified time Now, and the network's TimeZone.
type Clock = trainer.Clock

// Result holds the trained Model, the finite Loss that the ledger publishes, and for AddMetrics an ExampleCount and
// Metrics by name.
type Result = trainer.Result

// Trainer has the method Train(context.Context, *Request) (*Result, error).
type Trainer = trainer.Trainer

// Evaluator is implemented by a Trainer that can score candidates. It has the methods
// CanEvaluate() bool and Evaluate(context.Context, *Request) (float64, error), which returns a
// deterministic, non-negative loss on data that Train never uses.
type Evaluator = trainer.Evaluator

// ErrZeroUpdate reports a change too small to encode. The unit skips the round.
var ErrZeroUpdate = update.ErrZeroUpdate

// ReadKey reads a private key file of "fedledger unit init" or "fedledger key generate".
func ReadKey(path string) (*protocol.PrivateKey, error) { return keyfile.Read(path) }

// DecodeModel decodes a copy, which View.SelectTrainingFile or client.GetCopyFile selects. The
// caller takes the tensors of schema.ListQuantizedFrozenTensors, if any, from client.GetExactFile.
func DecodeModel(schema *protocol.Schema, data []byte) (*Model, error) {
	return aggregate.DecodeQuantized(schema, data)
}

// NewClock returns the time of view in the time zone of config.
func NewClock(view *client.View, config *protocol.Config) Clock {
	return Clock{
		Now: view.GetWallTime().ToTime(), TimeZone: config.Parameters.TimeZone, Round: view.GetRound().Number,
		IsNetworkNew: view.GetRound().Number <= uint64(trainer.MaxNewNetworkAge/config.Parameters.RoundPeriod.ToDuration()),
	}
}

// NewRequest returns the request to train or evaluate model in the round of view, which has config.
func NewRequest(view *client.View, config *protocol.Config, model *Model, timeLeft time.Duration) *Request {
	return &Request{
		Model: model, Round: view.GetRound().Number, TimeLeft: timeLeft, Config: config.Parameters.TrainerConfig,
		Clock: NewClock(view, config), Metrics: config.Parameters.Metrics,
	}
}

// AddMetrics adds those metrics of result that config declares to envelope, which is from View.NewEnvelope, and the
// example count if config weights updates. It masks them with a secret of key, unless they are declared unmasked. An
// error names the undeclared and invalid values that it has omitted; envelope is still valid for client.SignUpdate.
func AddMetrics(envelope *protocol.Envelope, key *protocol.PrivateKey, config *protocol.Config, round *protocol.Round,
	result *Result,
) error {
	return masking.DeriveKey(key).AddMetrics(envelope, &config.Parameters, round, result)
}

// EncodeUpdate returns the blob for client.NewUpdate: the change from base to trained, clipped to
// the bound of round and quantized in its encoding. It refuses other shapes and non-finite elements.
func EncodeUpdate(config *protocol.Config, base, trained *Model, round *protocol.Round, unit protocol.PublicKey) ([]byte, error) {
	return update.EncodeModel(config, base, trained, round, unit)
}
