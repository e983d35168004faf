// Package scenario runs benchmarks and fault tests that a TOML file describes.
// Scenario is the reference of the format, Report that of the figures, and docs/scenarios.md the guide.
//
// A run consists of independent processes that share no state. Each derives the same keys
// and genesis from the scenario and the address list, follows the ledger to know the
// current round, and appends what it sees to its own event file:
//
//	RunDepot     starts the nodes of one machine, each of which calls RunNode
//	RunLoad      simulates a shard of the units
//	RunObserver  measures publication, records manifests and audits each round
//
// A network begins with a long setup round, in which the units get their first checkpoint.
// The observer starts last, proposes the scenario's parameters and abandons that round.
// BuildReport merges the event files and checks them. RunLocally does all of this on one
// machine.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// scenarioVersion is the format version of a scenario file.
const scenarioVersion = 2

// Seconds is a duration in a scenario or report.
type Seconds float64

// ToDuration converts s to a time.Duration.
func (s Seconds) ToDuration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Scenario is the content of a scenario file. Only fleet.units is required, and newScenario has the
// defaults that are not zero.
type Scenario struct {
	Version uint64 `toml:"version"`
	// ProtocolVersion is the version of the genesis.
	ProtocolVersion uint64 `toml:"protocol_version"`
	// Seed determines all keys, the initial model and every random choice of the fleet. The samples come
	// from the ledger's VRF.
	Seed    uint64          `toml:"seed"`
	Rounds  RoundSettings   `toml:"rounds"`
	Model   ModelSettings   `toml:"model"`
	Tasks   []TaskSettings  `toml:"tasks"`
	Depots  DepotSettings   `toml:"depots"`
	Limits  LimitSettings   `toml:"limits"`
	Fleet   FleetSettings   `toml:"fleet"`
	Catchup CatchupSettings `toml:"catchup"`
	Readers ReaderSettings  `toml:"readers"`
	Checks  CheckSettings   `toml:"checks"`
	// Faults holds the faults of the file, followed by those of RandomFaults.
	Faults       []Fault             `toml:"faults"`
	RandomFaults RandomFaultSettings `toml:"random_faults"`
	Compromised  CompromisedSettings `toml:"compromised"`
	// DaemonCount units follow the compromised ones in the genesis. The caller runs and checks them.
	DaemonCount int `toml:"-"`
}

// RoundSettings holds the length of the run and the ledger parameters.
type RoundSettings struct {
	// Count rounds are measured, after WarmupCount rounds that are only checked. Without one of those,
	// every unit waits for the first opening, as after a restart of the fleet.
	Count       int `toml:"count"`
	WarmupCount int `toml:"warmup_count"`
	// Period is round_period, and min_round_duration is two thirds of it.
	Period      Seconds `toml:"period_seconds"`
	SampleSize  uint32  `toml:"sample_size"`
	MinUpdates  uint32  `toml:"min_updates"`
	WriteQuorum uint8   `toml:"write_quorum"`
	// Loads, unless empty, holds for each measured round the number of sampled units that take part. The
	// same share of the whole fleet is online, so the number is exact if all units are sampled. Warm-up
	// rounds have the first load.
	Loads []int `toml:"loads"`
	// CPUTime divided by the number of cores, rounded down, extends Period. Unless fleet.arrival_seconds
	// is set, units arrive over two thirds of that extension. It is only for runs on one machine.
	CPUTime Seconds `toml:"cpu_seconds"`
	// MinBlockInterval and RepairDelay keep the protocol's defaults if they are absent.
	MinBlockInterval *Seconds `toml:"min_block_interval_seconds"`
	RepairDelay      *Seconds `toml:"repair_delay_seconds"`
	ViewTimeout      Seconds  `toml:"view_timeout_seconds"`
	// ReleaseInterval and Tenure are the ledger parameters.
	ReleaseInterval uint32 `toml:"release_interval"`
	Tenure          uint32 `toml:"tenure"`
	// EvaluatorCount depots, from the first, have an evaluator for every task. It requires the built-in model.
	EvaluatorCount int `toml:"evaluators"`
	// Retention is the number of aggregated rounds whose blobs are kept, or 0 for all.
	Retention uint64 `toml:"retention"`
	// AuditDelayFraction is the part of a period that passes between the end of a round and
	// its audit, which would otherwise compete with the transfers of the next round.
	AuditDelayFraction float64 `toml:"audit_delay_fraction"`
}

// ModelSettings selects the model and the updates.
type ModelSettings struct {
	// ParameterCount selects a model of that size with random updates, which are incompressible at
	// 2,000,000. Zero selects the built-in network, which the units really train.
	ParameterCount uint32 `toml:"parameters"`
	// StatisticCount adds a group of that many running statistics, which are always int8, to such a model.
	StatisticCount uint32 `toml:"statistics"`
	// EncodingName is the encoding of the updates: one of protocol.EncodingNames.
	EncodingName string `toml:"encoding"`
	// ServerOptimizer is adam, yogi, or absent for sgd.
	ServerOptimizer protocol.OptimizerName `toml:"server_optimizer"`
	// MaxExampleCount weights the updates. The units report counts from 0 to twice that.
	MaxExampleCount uint32 `toml:"max_example_count"`
	// MetricCount metrics are declared. The units report random values, and omit some.
	MetricCount int `toml:"metrics"`
}

// DepotSettings describes the depots.
type DepotSettings struct {
	// Count is the number of depots. The defaults of rounds.write_quorum and random_faults.depots follow it.
	Count int `toml:"count"`
	// InitialCount of them are in the genesis, by default all. The others run from the start, and await add_depot.
	InitialCount int `toml:"initial_count"`
	// StoreCount is the number of stores per depot.
	StoreCount int `toml:"stores"`
	// LinkMbits is the emulated line rate of each validator and store, in each direction: one value, or
	// one per depot. Zero is unlimited, and 1,000 Mbit/s carries 112 MB/s.
	LinkMbits []float64 `toml:"link_mbits"`
	// RoundTrip is emulated between depot processes. Units see half of it.
	RoundTrip Seconds `toml:"round_trip_seconds"`
	// Stopped lists up to f depots that never start.
	Stopped []int `toml:"stopped"`
}

func (d *DepotSettings) getInitialCount() int { return cmp.Or(d.InitialCount, d.Count) }

// FleetSettings describes the units.
type FleetSettings struct {
	// UnitCount is the number of enrolled units.
	UnitCount int `toml:"units"`
	// Copies is what a download starts from: "none", "kept" or "steady"; see copies.go.
	Copies string `toml:"copies,omitempty"`
	// ProcessCount is the number of load processes of a local run, by default one per 2,000 units. On
	// loopback, each uses eight source addresses.
	ProcessCount int `toml:"processes"`
	// OutOfBoundCount units exceed the L2 bound.
	OutOfBoundCount int `toml:"out_of_bound_units"`
	// CheckInFraction of the units check in each round. The others connect only when they are sampled.
	CheckInFraction float64 `toml:"check_in_fraction"`
	// DepotWeights holds the seven relative shares of the units that prefer each depot. Empty is even.
	DepotWeights []float64 `toml:"depot_weights"`
	// ArrivalSeconds delays the download, and TrainingSeconds passes between download and upload.
	ArrivalSeconds  fleet.Distribution `toml:"arrival_seconds"`
	TrainingSeconds fleet.Distribution `toml:"training_seconds"`
	// LinkMbits is the rate of a unit's link, where zero is unlimited. Links, unless empty, replaces it.
	LinkMbits     fleet.Distribution  `toml:"link_mbits"`
	Links         []fleet.LinkClass   `toml:"links"`
	Interruptions fleet.Interruptions `toml:"interruptions"`
	// FinishBeforeDeadlineFraction of the sampled units start their upload FinishBeforeDeadlineSeconds
	// before the deadline.
	FinishBeforeDeadlineFraction float64            `toml:"finish_before_deadline_fraction"`
	FinishBeforeDeadlineSeconds  fleet.Distribution `toml:"finish_before_deadline_seconds"`
	Dropout                      fleet.Dropout      `toml:"dropout"`
}

// CatchupSettings describes units that return after a long time offline.
type CatchupSettings struct {
	// UnitCount units sync at the start of the run, and again when Round opens. Zero
	// disables the section.
	UnitCount int `toml:"units"`
	// Round counts the measured rounds from 1.
	Round int `toml:"round"`
	// MissedCount aggregated rounds of one update precede the rounds of the fleet. Each takes 1.5 s at
	// full size.
	MissedCount uint64 `toml:"missed_rounds"`
	// ArrivalSeconds delays the return of each unit after the opening of Round. The default is that of the fleet.
	ArrivalSeconds fleet.Distribution `toml:"arrival_seconds"`
	// DownloadModel makes the returning units also download the 8-bit copy.
	DownloadModel bool `toml:"download_model"`
}

// CheckSettings states what the run must achieve, beyond the promises.
type CheckSettings struct {
	// MinSavedFraction is the lowest acceptable Report.SavedFraction.
	MinSavedFraction float64 `toml:"min_saved_fraction"`
	// MinRoundSavedFraction is the lowest acceptable saved fraction of each round that must aggregate.
	MinRoundSavedFraction float64 `toml:"min_round_saved_fraction"`
	// MinAnySavedFraction is the lowest acceptable saved fraction of all rounds with the outcome "any" together.
	MinAnySavedFraction float64 `toml:"min_any_saved_fraction"`
	// MinPeakFraction, unless zero, applies MinSavedFraction to each round instead, and also accepts a
	// round that saves this fraction of the highest saved count of any round.
	MinPeakFraction float64 `toml:"min_peak_fraction"`
	// MaxStall limits the time from the deadline of a round to its summary, unless over two depots are faulty
	// meanwhile. A disk that still has free space is no such fault.
	MaxStall Seconds `toml:"max_stall_seconds"`
	// MaxResidentMiB limits the peak resident memory of each validator and store. Zero is no limit.
	MaxResidentMiB uint64 `toml:"max_resident_mib"`
	// MinSavedFraction counts the units that, with ideal depots, would start their upload TimelyMargin
	// and finish it SpareTime before the deadline.
	SpareTime    Seconds `toml:"spare_seconds"`
	TimelyMargin Seconds `toml:"timely_margin_seconds"`
	// AllowIdleFaults accepts a condition or behavior that ended before it had an effect.
	AllowIdleFaults bool `toml:"allow_idle_faults"`
	// ExpectedOutcomes, unless empty, holds "aggregated", "void" or "any" for each measured round. All other
	// rounds must be aggregated, and so must one with "any" unless it is abandoned or over two depots are faulty.
	ExpectedOutcomes []protocol.Outcome `toml:"expected_outcomes"`
	// AllStoppedPairs reads every saved blob after a local run, once for each of the 21 pairs of stopped
	// depots. It requires rounds.retention = 0.
	AllStoppedPairs bool `toml:"all_stopped_pairs"`
	// AllReplicas reads every retained replica from the disk of each honest store after the last round. A request
	// would not show a missing one, because a store relays it.
	AllReplicas bool `toml:"all_replicas"`
	// MaxGrowthFactor limits the median live heap, goroutines and descriptors in the last quarter of a
	// node's life, relative to the third quarter, if it ran for at least 4 minutes. Zero is no limit.
	MaxGrowthFactor float64 `toml:"max_growth_factor"`
}

func newScenario() *Scenario {
	defaults := protocol.NewParameters(5*time.Minute, nil)
	return &Scenario{
		Version: scenarioVersion, ProtocolVersion: protocol.LatestVersion,
		Rounds: RoundSettings{
			Count:              3,
			Period:             Seconds(defaults.RoundPeriod.ToDuration().Seconds()),
			SampleSize:         defaults.SampleSize,
			MinUpdates:         defaults.MinUpdates,
			ViewTimeout:        Seconds(defaults.ViewTimeout.ToDuration().Seconds()),
			Retention:          2,
			AuditDelayFraction: 0.5,
		},
		Model:   ModelSettings{EncodingName: protocol.EncodingInt8.String()},
		Depots:  DepotSettings{Count: protocol.DefaultDepotCount, StoreCount: 1, LinkMbits: []float64{0}},
		Fleet:   FleetSettings{CheckInFraction: 1},
		Catchup: CatchupSettings{Round: 1, DownloadModel: true},
		Checks:  CheckSettings{MinSavedFraction: 0.99, MaxStall: 30},
		RandomFaults: RandomFaultSettings{
			Actions: slices.Clone(randomActions), MaxDuration: 3, MaxRecovery: 60,
		},
	}
}

// Load reads and validates the scenario file at path.
func Load(path string) (*Scenario, error) {
	data, err := durable.ReadFile(durable.OS, path, config.MaxFileSize)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse parses and validates a scenario. fileName appears in errors.
func Parse(fileName string, data []byte) (*Scenario, error) {
	scenario := newScenario()
	if err := config.Decode(fileName, data, scenario); err != nil {
		return nil, err
	}
	depots := &scenario.Depots
	if err := cmp.Or(protocol.CheckDepotCount(depots.getInitialCount(), scenario.ProtocolVersion),
		checkRange("depots.count", depots.Count, depots.getInitialCount(), protocol.MaxDepotCount)); err != nil {
		return nil, fmt.Errorf("%s: depots.count: %w", fileName, err)
	}
	if scenario.RandomFaults.Depots == nil {
		scenario.RandomFaults.Depots = slices.Collect(scenario.getCommittee().All())
	}
	scenario.adaptToCores(runtime.GOMAXPROCS(0))
	if scenario.Fleet.ProcessCount == 0 {
		unitCount := scenario.Fleet.UnitCount + scenario.Catchup.UnitCount
		scenario.Fleet.ProcessCount = min(1+(unitCount-1)/maxUnitsPerLoadProcess, maxLoadProcessCount)
	}
	if err := scenario.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	scenario.addRandomFaults()
	return scenario, nil
}

// getCommittee returns all depots of the run.
func (s *Scenario) getCommittee() protocol.Committee { return protocol.NewCommittee(s.Depots.Count) }

func (s *Scenario) getWriteQuorum() uint8 {
	return cmp.Or(s.Rounds.WriteQuorum, uint8(s.getCommitteeAfter(0).GetWriteQuorum()))
}

func (s *Scenario) validate() error {
	const maxRoundCount, maxMegabits = 1_000_000, 1e6
	errs := []error{
		protocol.CheckVersion("scenario", s.Version, scenarioVersion),
		checkRange("protocol_version", s.ProtocolVersion, protocol.Version1, protocol.LatestVersion),
		checkRange("rounds.count", s.Rounds.Count, 1, maxRoundCount),
		checkRange("rounds.warmup_count", s.Rounds.WarmupCount, 0, maxRoundCount),
		checkRange("rounds.period_seconds", s.Rounds.Period, 0.1, maxSeconds),
		checkRange("rounds.audit_delay_fraction", s.Rounds.AuditDelayFraction, 0, 0.9),
		checkRange("model.parameters", s.Model.ParameterCount, 0, protocol.MaxParameterCount),
		checkRange("model.metrics", s.Model.MetricCount, 0, protocol.MaxMetricCount),
		checkRange("model.statistics", s.Model.StatisticCount, 0, s.Model.ParameterCount),
		checkRange("depots.stores", s.Depots.StoreCount, 1, protocol.MaxStoresPerDepot),
		checkRange("depots.round_trip_seconds", s.Depots.RoundTrip, 0, 10),
		checkRange("number of depots.stopped", len(s.Depots.Stopped), 0, s.getCommittee().GetMaxFaultyCount()),
		checkRange("rounds.cpu_seconds", s.Rounds.CPUTime, 0, s.Rounds.Period*Seconds(runtime.GOMAXPROCS(0))),
		checkRange("fleet.units", s.Fleet.UnitCount, 1, protocol.MaxUnitCount),
		checkRange("fleet.processes", s.Fleet.ProcessCount, 1, min(s.Fleet.UnitCount, maxLoadProcessCount)),
		checkRange("catchup.units", s.Catchup.UnitCount, 0, s.Fleet.UnitCount),
		checkRange("catchup.round", s.Catchup.Round, 1, s.Rounds.Count),
		checkRange("catchup.missed_rounds", s.Catchup.MissedCount, 0, maxRoundCount),
		checkRange("checks.min_saved_fraction", s.Checks.MinSavedFraction, 0, 1),
		checkRange("checks.timely_margin_seconds", s.Checks.TimelyMargin, 0, s.Rounds.Period),
		checkRange("checks.max_stall_seconds", s.Checks.MaxStall, 0.1, maxSeconds),
		checkRange("checks.spare_seconds", s.Checks.SpareTime, 0, s.Rounds.Period),
		checkRange("checks.min_round_saved_fraction", s.Checks.MinRoundSavedFraction, 0, 1),
		checkRange("checks.min_any_saved_fraction", s.Checks.MinAnySavedFraction, 0, 1),
		checkRange("checks.min_peak_fraction", s.Checks.MinPeakFraction, 0, 1),
		s.validateLoads(),
		s.validateEvaluators(),
		s.Limits.validate(s.getCommittee()),
		s.Readers.validate(),
		s.validateFaults(),
	}
	if encoding, err := protocol.ParseEncoding(s.Model.EncodingName); err != nil {
		errs = append(errs, fmt.Errorf("model: %w", err))
	} else if encoding.IsRotated() && s.ProtocolVersion == protocol.Version1 {
		errs = append(errs, fmt.Errorf("model.encoding %s requires protocol version 2", encoding))
	} else if encoding.GetSliceCount() > 1 && s.ProtocolVersion == protocol.Version2 {
		errs = append(errs, fmt.Errorf("model.encoding %s requires protocol version 3", encoding))
	}
	if count := len(s.Depots.LinkMbits); count != 1 && count != s.Depots.Count {
		errs = append(errs, fmt.Errorf("depots.link_mbits has %d values, expected 1 or %d", count, s.Depots.Count))
	}
	if count := len(s.Fleet.DepotWeights); count != 0 && count != s.Depots.Count {
		errs = append(errs, fmt.Errorf("fleet.depot_weights has %d values, expected %d", count, s.Depots.Count))
	}
	for _, megabits := range s.Depots.LinkMbits {
		errs = append(errs, checkRange("depots.link_mbits", megabits, 0, maxMegabits))
	}
	for _, depotIndex := range s.Depots.Stopped {
		errs = append(errs, checkRange("depots.stopped", depotIndex, 0, s.Depots.Count-1))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	fleetConfig, stormConfig := s.buildFleetConfig(), fleet.Config{ArrivalSeconds: s.Catchup.ArrivalSeconds}
	return errors.Join(s.buildConfig().Validate(s.getCommitteeAfter(0)), fleetConfig.Validate(), stormConfig.Validate(), s.validateCopies(), s.validateTasks())
}

// checkRange requires low <= value <= high, which NaN does not satisfy.
func checkRange[T int | uint32 | uint64 | ~float64](key string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, low, high)
}

func (s *Scenario) isDepotStopped(depotIndex int) bool {
	return slices.Contains(s.Depots.Stopped, depotIndex)
}

// countRounds returns the number of rounds in which the fleet takes part.
func (s *Scenario) countRounds() int { return s.Rounds.WarmupCount + s.Rounds.Count }

// getDrainDuration returns how long the load continues after the last measured round.
func (s *Scenario) getDrainDuration() time.Duration {
	return min(s.Rounds.Period.ToDuration()/4, maxDrainDuration)
}

// adaptToCores applies Rounds.CPUTime. It also spreads the arrivals: on saturated cores, units
// that arrive at once time out, and their retries multiply the work.
func (s *Scenario) adaptToCores(coreCount int) {
	extension := math.Floor(float64(s.Rounds.CPUTime) / float64(coreCount))
	s.Rounds.Period += Seconds(extension)
	if extension > 0 && s.Fleet.ArrivalSeconds == (fleet.Distribution{}) {
		s.Fleet.ArrivalSeconds = fleet.Distribution{Kind: "uniform", Max: extension * 2 / 3}
	}
}
