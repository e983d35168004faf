// Package netconfig holds the flags, files and descriptions of a network's configuration, for the commands that
// create, change or simulate one.
package netconfig

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/protocol"
)

// bindParameterFlags returns one flag per parameter, bound to the fields of p. Flags,
// descriptions and differences of parameters all derive from this list.
func bindParameterFlags(p *protocol.Parameters) *pflag.FlagSet {
	flags := pflag.NewFlagSet("parameters", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.Var((*millisecondsValue)(&p.RoundPeriod), "round-period", "time between deadlines; also resets the three parameters that scale with it")
	flags.Var((*millisecondsValue)(&p.MinRoundDuration), "min-round-duration", "shortest time from opening to deadline (0.8 periods)")
	flags.Var((*millisecondsValue)(&p.MinBlockInterval), "min-block-interval", "shortest time for which a leader batches updates (default 150ms or 0.1 periods if less; at most 5s and 0.25 periods)")
	flags.Var((*millisecondsValue)(&p.MaxClockSkew), "max-clock-skew", "how far a block time may be ahead (2s, at most 0.05 periods)")
	flags.Uint32Var(&p.SampleSize, "sample-size", p.SampleSize, "units sampled per round")
	flags.Uint32Var(&p.MinUpdates, "min-updates", p.MinUpdates, "committed updates below which a round is void")
	flags.Uint32Var(&p.RoundInterval, "round-interval", p.RoundInterval, "sample units for the task only in every `K`-th round; 0 stands for 1")
	AddTenureFlag(flags, &p.Tenure)
	flags.Var((*BoundsValue)(&p.L2Bounds), "l2-bound", "L2 bound of each tensor group, separated by commas (see calibrate)")
	flags.Var((*float32Value)(&p.MinBoundRatio), "min-bound-ratio", "fraction of --l2-bound to which the bound of weights follows smaller updates; 0 fixes it (new networks: 0.25)")
	flags.Var((*float32Value)(&p.CoordinateLimit), "coordinate-limit", "limit of a weight's mean update, in bounds spread evenly over its tensor; 0 sets none (new networks: 0.5)")
	flags.Var((*float32Value)(&p.Momentum), "momentum", "decay of the server optimizer's velocity or first moment")
	AddOptimizerFlags(flags, &p.ServerOptimizer, &p.MaxExampleCount)
	AddMetricFlags(flags, &p.Metrics, &p.HasUnmaskedExampleCounts)
	flags.Uint32Var(&p.ReplayWindow, "replay-window", p.ReplayWindow, "earlier rounds whose blobs are excluded as replayed; --sample-size lowers it to 2,097,152 blobs")
	flags.Uint32Var(&p.ReleaseInterval, "release-interval", p.ReleaseInterval, "aggregated rounds between release candidates; 0 is 7.2 times the units per sampled unit")
	flags.Var((*EvaluatorsValue)(&p.Evaluators), "evaluators",
		"`DEPOT=KEY,...` of at least 2f + 1 evaluators, of which f + 1 must approve each release; empty requires none")
	flags.BoolVar(&p.IsPretrained, "pretrained", p.IsPretrained, "keep the initial model until a candidate scores no worse; give --pretrained=false for random weights (new networks: true with --model)")
	flags.BoolVar(&p.HasDitheredCopies, "dithered-copies", p.HasDitheredCopies, "let units train on coarser copies, whose patches are smaller (new networks: true with a sliced encoding)")
	flags.Uint8Var(&p.WriteQuorum, "write-quorum", p.WriteQuorum, "depots that store an update; below 2f + 1, f hostile depots and f that are down can lose it")
	flags.Var((*millisecondsValue)(&p.ViewTimeout), "view-timeout", "initial consensus timeout")
	flags.Var((*millisecondsValue)(&p.AggregationTimeout), "aggregation-timeout", "time after the cutoff from which the next round opens without a task that has no model yet; 0 derives it from the period")
	flags.Var((*millisecondsValue)(&p.RepairDelay), "repair-delay", "outage after which a holder's replicas are rebuilt elsewhere")
	flags.Var((*TimeZoneValue)(&p.TimeZone), "time-zone", "IANA time zone of the stops, such as America/Chicago")
	flags.Var((*stopNamesValue)(&p.HasPrivateStopNames), "stop-names", "whether the names of enrolled stops are `private|public`; private ones stay off the ledger (new networks: private)")
	flags.Lookup("stop-names").DefValue = ""
	flags.StringVar(&p.TrainerConfig, "trainer-config", p.TrainerConfig, "`TEXT` that units pass to their trainer")
	return flags
}

func AddTenureFlag(flags *pflag.FlagSet, tenure *uint32) {
	flags.Uint32Var(tenure, "tenure", *tenure,
		"keep a sampled unit for `K` rounds, at most 16, which shrinks its downloads; 0 stands for 1")
}

func AddOptimizerFlags(flags *pflag.FlagSet, optimizer *protocol.ServerOptimizer, maxExampleCount *uint32) {
	flags.Var((*optimizerNameValue)(&optimizer.Name), "server-optimizer",
		"rule that applies the mean update, `sgd|adam|yogi`; a change resets the next two parameters")
	flags.Var((*float32Value)(&optimizer.LearningRate), "server-learning-rate",
		"learning rate of the server optimizer; 0 is 1 for sgd, and follows the bound for adam and yogi")
	flags.Var((*float32Value)(&optimizer.Epsilon), "server-epsilon",
		"constant that adam and yogi add to the root of the second moment; 0 follows the learning rate")
	flags.Uint32Var(maxExampleCount, "max-example-count", *maxExampleCount,
		"weight each update by its example count, capped at `N`; 0 weights all equally")
}

// maxDefaultReplayHashCount limits sample_size times replay_window unless --replay-window is given.
// Every validator, store and auditor keeps that many hashes in memory, at up to 80 bytes each.
const maxDefaultReplayHashCount = 1 << 21

// ParameterFlags holds the parameters given on a command line, whose base values are known
// only later.
type ParameterFlags struct {
	Flags  *pflag.FlagSet
	Values protocol.Parameters
}

func (f *ParameterFlags) Register(flags *pflag.FlagSet) {
	f.Flags = bindParameterFlags(&f.Values)
	flags.AddFlagSet(f.Flags)
}

// OverrideParameters returns parameters with the values of the flags that were given.
func (f *ParameterFlags) OverrideParameters(parameters protocol.Parameters) (protocol.Parameters, error) {
	if f.Flags.Changed("round-period") {
		defaults := protocol.NewParameters(f.Values.RoundPeriod.ToDuration(), nil)
		parameters.MinRoundDuration, parameters.MinBlockInterval, parameters.MaxClockSkew = defaults.MinRoundDuration, defaults.MinBlockInterval, defaults.MaxClockSkew
	}
	if f.Flags.Changed("sample-size") {
		parameters.ReplayWindow = min(parameters.ReplayWindow, maxDefaultReplayHashCount/max(1, f.Values.SampleSize))
	}
	if f.Flags.Changed("server-optimizer") && f.Values.ServerOptimizer.Name != parameters.ServerOptimizer.Name {
		parameters.ServerOptimizer = protocol.ServerOptimizer{}
	}
	var errs []error
	target := bindParameterFlags(&parameters)
	f.Flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			errs = append(errs, target.Set(flag.Name, flag.Value.String()))
		}
	})
	return parameters, errors.Join(errs...)
}

// SelectCopies gives the config of a new network its default copies, unless a flag selects them.
func (f *ParameterFlags) SelectCopies(config *protocol.Config) {
	if !f.Flags.Changed("dithered-copies") {
		config.SelectDefaultCopies()
	}
}

type namedValue struct{ Name, Value string }

func ListParameters(parameters *protocol.Parameters) (values []namedValue) {
	clone := *parameters
	bindParameterFlags(&clone).VisitAll(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if flag.Value.Type() == "string" || flag.Value.Type() == "zone" || value == "" {
			value = strconv.Quote(value)
		}
		values = append(values, namedValue{flag.Name, value})
	})
	return values
}

type millisecondsValue protocol.Milliseconds

func (*millisecondsValue) Type() string { return "duration" }

func (v *millisecondsValue) String() string {
	if *v == 0 {
		return "0"
	}
	return protocol.Milliseconds(*v).ToDuration().String()
}

func (v *millisecondsValue) Set(text string) error {
	duration, err := time.ParseDuration(text)
	*v = millisecondsValue(protocol.NewMilliseconds(duration))
	return err
}

type float32Value protocol.Float32

func (*float32Value) Type() string     { return "float" }
func (v *float32Value) String() string { return protocol.Float32(*v).String() }

func (v *float32Value) Set(text string) error {
	value, err := strconv.ParseFloat(strings.TrimSpace(text), 32)
	*v = float32Value(protocol.NewFloat32(float32(value)))
	return err
}

type optimizerNameValue protocol.OptimizerName

func (*optimizerNameValue) Type() string     { return "name" }
func (v *optimizerNameValue) String() string { return cmp.Or(string(*v), "sgd") }

func (v *optimizerNameValue) Set(text string) error {
	if text != "sgd" && text != string(protocol.OptimizerAdam) && text != string(protocol.OptimizerYogi) {
		return errors.New("expected sgd, adam or yogi")
	}
	*v = optimizerNameValue(strings.TrimPrefix(text, "sgd"))
	return nil
}

type BoundsValue []protocol.Float32

func (*BoundsValue) Type() string { return "floats" }

func (v *BoundsValue) String() string {
	texts := make([]string, len(*v))
	for index, bound := range *v {
		texts[index] = bound.String()
	}
	return strings.Join(texts, ",")
}

func (v *BoundsValue) Set(text string) error {
	*v = nil
	for field := range strings.SplitSeq(text, ",") {
		var bound float32Value
		if err := bound.Set(field); err != nil {
			return err
		}
		*v = append(*v, protocol.Float32(bound))
	}
	return nil
}

const DefaultRoundPeriod = 5 * time.Minute

// TimeZoneValue is an IANA name that this binary knows, or empty.
type TimeZoneValue string

func (*TimeZoneValue) Type() string { return "zone" }

func (v *TimeZoneValue) String() string { return string(*v) }

func (v *TimeZoneValue) Set(text string) error {
	*v = TimeZoneValue(text)
	_, err := series.LoadLocation(text)
	return err
}
