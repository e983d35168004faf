// Package trainer defines the interface between the unit daemon and local training.
// Package crowding implements it with the built-in network, and package command with an
// external program.
package trainer

import (
	"context"
	"errors"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// ErrNoData reports that the unit has too little data to train in this round.
var ErrNoData = errors.New("no training data")

// MaxNewNetworkAge is the time for which the units of a genesis presume that they are the first at their stops.
const MaxNewNetworkAge = 28 * 24 * time.Hour

// Clock is the time of the network, by which a unit tells complete, stale and future hours.
type Clock struct {
	Now time.Time
	// TimeZone is the time_zone on the ledger, which may be empty.
	TimeZone string
	// IsNetworkNew is true if the rounds so far take at most MaxNewNetworkAge at the current period.
	IsNetworkNew bool
	// Round is the current round, or zero in a forecast.
	Round uint64
	// IsUnverified tells that Now is the unit's own clock, which may be wrong.
	IsUnverified bool
}

// Request is the input of one round of local training.
type Request struct {
	// Model is the base model. A trainer does not modify it, so callers may share it.
	Model *tensor.Model
	Round uint64
	// TimeLeft is the time within which the trainer must return.
	TimeLeft time.Duration
	// GracePeriod is the time after TimeLeft for which the caller still waits for a late trainer.
	GracePeriod time.Duration
	// Config is the trainer_config of the round.
	Config string
	Clock  Clock
	// Metrics lists those that the task declares, so that a trainer need not compute others.
	Metrics []protocol.MetricSpec
	// IsLocal marks an evaluation whose result stays on the unit, and so uses the inputs of a
	// forecast: exact counts in the built-in trainer, and noisy ones in a trainer command.
	IsLocal bool
	// Seed makes the training of a trainer command repeatable in a simulation. A unit leaves it zero.
	Seed uint32
}

// Result is the output of one round of local training.
type Result struct {
	// Model has the tensors of the base model, and finite elements.
	Model *tensor.Model
	// Loss is finite. It is published on the ledger.
	Loss float32
	// ExampleCount is the number of training examples, or zero. Only a task that weights updates publishes it.
	ExampleCount int
	// Metrics holds further values by name. Only those that the task declares, and within their ranges, are published.
	Metrics map[string]float64
}

// Trainer trains a model on the data of one unit. Calls are sequential.
type Trainer interface {
	// Train returns an error that wraps ErrNoData if there is nothing to train on. An
	// error affects only this round, and its message contains no data value.
	Train(ctx context.Context, request *Request) (*Result, error)
}

// LazyModelReader is a Trainer that passes models on in files, and so accepts a lazy Request.Model in
// every task. Result.Model is then lazy too, and the caller closes it.
type LazyModelReader interface {
	AcceptLazyModels()
}
