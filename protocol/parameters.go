package protocol

import (
	"cmp"
	"errors"
	"slices"
	"time"
	"unicode/utf8"
)

// Parameters holds the settings that are fixed for a round when it opens.
type Parameters struct {
	_ struct{} `cbor:",toarray"`
	// RoundPeriod is the distance between the deadlines of consecutive round numbers.
	RoundPeriod Milliseconds `json:"round_period_ms"`
	// MinRoundDuration is the shortest time from the opening of a round to its deadline.
	MinRoundDuration Milliseconds `json:"min_round_duration_ms"`
	// SampleSize is the number of units sampled, or all active units if there are fewer.
	SampleSize uint32 `json:"sample_size"`
	// MinUpdates is the number of committed updates below which a round is void.
	MinUpdates uint32 `json:"min_updates"`
	// L2Bounds holds the L2 bound of each tensor group.
	L2Bounds []Float32 `json:"l2_bounds"`
	// Momentum is the decay of the server optimizer's velocity or first moment.
	Momentum Float32 `json:"momentum"`
	// ReplayWindow is the number of earlier rounds whose blob hashes are excluded.
	ReplayWindow uint32 `json:"replay_window"`
	// WriteQuorum is the number of depots that attest an update. Below 2f + 1, a saved
	// update does not survive f Byzantine and f stopped holders.
	WriteQuorum uint8 `json:"write_quorum"`
	// MinBlockInterval is the shortest time for which a leader batches updates, from the oldest one.
	MinBlockInterval Milliseconds `json:"min_block_interval_ms"`
	// ViewTimeout is the initial consensus timeout.
	ViewTimeout Milliseconds `json:"view_timeout_ms"`
	// MaxClockSkew is how far a block time may be ahead of a validator's clock.
	MaxClockSkew Milliseconds `json:"max_clock_skew_ms"`
	// RepairDelay is how long a holder is unreachable before its replicas are rebuilt.
	RepairDelay Milliseconds `json:"repair_delay_ms"`
	// TrainerConfig is a text, usually JSON, that units pass to their trainer.
	TrainerConfig string `json:"trainer_config"`

	ParametersExtension `cbor:"extension" version:"2"`
}

// ParametersExtension holds the fields that later versions add to Parameters.
type ParametersExtension struct {
	// ReleaseInterval is the number of aggregated rounds between two release candidates. Zero
	// derives it from the fraction of sampled units.
	ReleaseInterval uint32 `cbor:"1,keyasint,omitempty,omitzero" json:"release_interval,omitzero"`
	// IsPretrained gives the initial model the protection of a released one. Otherwise the first
	// candidate that is not clearly worse replaces it, and training never returns to it.
	IsPretrained bool `cbor:"2,keyasint,omitempty,omitzero" json:"pretrained,omitzero"`
	// TimeZone is the IANA time zone of the stops, or empty. Validators do not look it up, because
	// their zone databases may differ.
	TimeZone string `cbor:"5,keyasint,omitempty,omitzero" json:"time_zone,omitzero"`
	// HasPrivateStopNames tells the commands to enroll units under pseudonyms.
	HasPrivateStopNames bool `cbor:"6,keyasint,omitempty,omitzero" json:"private_stop_names,omitzero"`
	// MinBoundRatio is the fraction of l2_bound to which the bound of a group with momentum may
	// fall as the updates get smaller. Zero fixes the bound.
	MinBoundRatio Float32 `cbor:"10,keyasint,omitempty,omitzero" json:"min_bound_ratio,omitzero"`
	// CoordinateLimit limits each element of the mean update of a tensor with momentum, relative
	// to the bound spread evenly over that tensor. Zero sets no limit.
	CoordinateLimit Float32 `cbor:"11,keyasint,omitempty,omitzero" json:"coordinate_limit,omitzero"`
	// HasDitheredCopies gives each computed model version dithered copies, whose patches are smaller.
	HasDitheredCopies bool `cbor:"12,keyasint,omitempty,omitzero" json:"dithered_copies,omitzero" version:"3"`
	// RoundInterval is k for a task that has a sample in every k-th round that opens. Zero stands for 1.
	RoundInterval uint32 `cbor:"13,keyasint,omitempty,omitzero" json:"round_interval,omitzero" version:"5"`
	// AggregationTimeout, unless zero, is the result of GetAggregationTimeout.
	AggregationTimeout Milliseconds `cbor:"14,keyasint,omitempty,omitzero" json:"aggregation_timeout_ms,omitzero" version:"5"`
	// ServerOptimizer is, if zero, SGD with momentum and a learning rate of 1.
	ServerOptimizer ServerOptimizer `cbor:"15,keyasint,omitempty,omitzero" json:"server_optimizer,omitzero" version:"5"`
	// MaxExampleCount, unless zero, weights each update by its example count up to this cap. It is off by default,
	// because attackers claim the cap. Set it if units differ much in their amount of data. journal/weighting.md has
	// the gain and the cost.
	MaxExampleCount uint32 `cbor:"16,keyasint,omitempty,omitzero" json:"max_example_count,omitzero" version:"5"`
	// Tenure is the number of rounds for which a sampled unit stays. Zero stands for 1, which is the default. A longer
	// tenure shrinks downloads, but samples are known for longer and a unit's traffic comes in bursts. Set it for a
	// large model or a small share of sampled units. journal/tenure.md has the gain and the cost.
	Tenure uint32 `cbor:"17,keyasint,omitempty,omitzero" json:"tenure,omitzero" version:"5"`
	// Metrics declares the values that an envelope may hold.
	Metrics []MetricSpec `cbor:"20,keyasint,omitempty,omitzero" json:"metrics,omitzero" version:"5"`
	// HasUnmaskedExampleCounts is MetricSpec.IsUnmasked for Envelope.ExampleCount.
	HasUnmaskedExampleCounts bool `cbor:"21,keyasint,omitempty,omitzero" json:"unmasked_example_counts,omitzero" version:"5"`
	// Evaluators, unless it is empty, makes each release require their approval.
	Evaluators []Evaluator `cbor:"22,keyasint,omitempty,omitzero" json:"evaluators,omitzero" version:"5"`
}

// NewParameters returns the default parameters for roundPeriod and l2Bounds.
func NewParameters(roundPeriod time.Duration, l2Bounds []Float32) Parameters {
	period := NewMilliseconds(roundPeriod)
	parameters := Parameters{
		RoundPeriod:      period,
		MinRoundDuration: period * 8 / 10,
		SampleSize:       2000,
		MinUpdates:       500,
		L2Bounds:         l2Bounds,
		Momentum:         NewFloat32(0.8),
		ReplayWindow:     288,
		WriteQuorum:      uint8(DefaultCommittee.GetWriteQuorum()),
		MinBlockInterval: min(150, period/10),
		ViewTimeout:      1000,
		MaxClockSkew:     min(2000, period/20),
		RepairDelay:      NewMilliseconds(time.Hour),
	}
	parameters.enableAggregationRules()
	return parameters
}

// The range of an L2 bound. The lower limit keeps the optimizer's scale a normal
// float32. The upper limit keeps a step of the optimizer below half an ulp of the
// largest float32, so no number of rounds produces an infinity.
const (
	minL2Bound  float32 = 0x1p-40
	maxL2Bound  float32 = 0x1p40
	maxMomentum float32 = 0.9990234375
)

// Config is the ledger object that holds the parameters and the schema of a round.
type Config struct {
	_          struct{}   `cbor:",toarray"`
	Parameters Parameters `json:"parameters"`
	Schema     Schema     `json:"schema"`
}

// Validate checks the schema and the range of every parameter in a network of committee.
func (c *Config) Validate(committee Committee) error {
	if err := c.Schema.Validate(); err != nil {
		return err
	}
	p := &c.Parameters
	const day = 24 * 60 * 60 * 1000
	smallest, largest := cmp.Or(committee, NewCommittee(MinDepotCount)), cmp.Or(committee, NewCommittee(MaxDepotCount))
	errs := []error{
		checkRange("round_period_ms", p.RoundPeriod, 100, 7*day),
		checkRange("min_round_duration_ms", p.MinRoundDuration, 1, p.RoundPeriod),
		checkRange("sample_size", p.SampleSize, 1, MaxSampleSize),
		checkRange("min_updates", p.MinUpdates, 1, p.SampleSize),
		checkRange("number of l2_bounds", len(p.L2Bounds), len(c.Schema.Groups), len(c.Schema.Groups)),
		checkRange("momentum", p.Momentum.ToFloat(), 0, maxMomentum),
		checkRange("replay_window", p.ReplayWindow, 0, MaxReplayWindow),
		checkRange("write_quorum", int(p.WriteQuorum), smallest.GetWeakQuorum(), largest.GetWriteQuorum()),
		checkRange("min_block_interval_ms", p.MinBlockInterval, 0, min(5000, p.RoundPeriod/4)),
		checkRange("view_timeout_ms", p.ViewTimeout, 10, 60000),
		checkRange("max_clock_skew_ms", p.MaxClockSkew, 1, p.RoundPeriod/20),
		checkRange("repair_delay_ms", p.RepairDelay, 100, 30*day),
		checkRange("round_interval", p.RoundInterval, 0, MaxRoundInterval),
		checkRange("tenure", p.Tenure, 0, MaxTenure),
		checkRange("aggregation_timeout_ms", p.AggregationTimeout, 0, 7*day),
		checkRange("size of time_zone", len(p.TimeZone), 0, MaxNameSize),
		checkRange("size of trainer_config", len(p.TrainerConfig), 0, MaxTrainerConfigSize),
		CheckMetricSpecs(p.Metrics),
	}
	errs = slices.Concat(errs, c.checkAggregationRules(), c.checkServerOptimizer())
	for _, bound := range p.L2Bounds {
		errs = append(errs, checkRange("l2_bound", bound.ToFloat(), minL2Bound, maxL2Bound))
	}
	if !utf8.ValidString(p.TrainerConfig) {
		errs = append(errs, Errorf(CodeInvalidValue, "trainer_config is not valid UTF-8"))
	}
	return errors.Join(errs...)
}

// checkRange requires low <= value <= high, which NaN does not satisfy.
func checkRange[T int | uint8 | uint32 | float32 | Milliseconds](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return Errorf(CodeInvalidValue, "%s is %v, expected %v to %v", name, value, low, high)
}

// RetainForever is the retention that never expires.
const RetainForever = 0

// Retention states for how many aggregated rounds content is kept.
type Retention struct {
	_           struct{} `cbor:",toarray"`
	BlobRounds  uint64   `json:"blob_rounds"`
	ModelRounds uint64   `json:"model_rounds"`
}
