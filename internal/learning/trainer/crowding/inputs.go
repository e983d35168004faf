package crowding

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// Inputs holds what the built-in trainer makes of a stop's series.
type Inputs struct {
	Training, HeldOut []Example
	// seed makes the random order differ between stops. With one order for all, the
	// sampling noise would not average out over the units of a round.
	seed uint64
}

// LoadInputs returns the examples from which updates and scores derive.
func LoadInputs(source privacy.Source, clock trainer.Clock) (*Inputs, error) {
	series, err := source.LoadTrainingSeries(clock)
	if err != nil {
		return nil, err
	}
	inputs := &Inputs{}
	for _, count := range series.Counts {
		inputs.seed = 31*inputs.seed + uint64(protocol.NewFloat32(count))
	}
	// The rounding presumes noise, and could turn exact ones into zeros.
	if static, isStatic := source.(*privacy.StaticSource); !isStatic || !static.IsExact {
		series = privacy.RoundNoisyCounts(series)
	}
	inputs.Training, inputs.HeldOut = SplitExamples(series)
	return inputs, nil
}

// loadLocalInputs returns the held-out examples without noise.
func loadLocalInputs(source privacy.Source, clock trainer.Clock) (*Inputs, error) {
	series, err := source.LoadExactSeries(clock)
	if err != nil {
		return nil, err
	}
	_, heldOut := SplitExamples(series)
	return &Inputs{HeldOut: heldOut}, nil
}
