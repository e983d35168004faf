package scenario

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/bench/emulator"
	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

// Deployment is a scenario at concrete addresses, as one process sees it.
type Deployment struct {
	*Scenario
	// ScenarioPath is the file of Scenario, which child processes read.
	ScenarioPath string
	Layout       *devnet.Layout
	// Directory holds the keys, data and logs of this machine.
	Directory string
	// EventDirectory receives the event files of this machine.
	EventDirectory string
	// Executable is the fedledger-bench binary.
	Executable string
	Runtime    Runtime
	// emulator is nil unless this process connects the others through emulated links.
	emulator *emulator.Network
	// cores is where this process runs its children.
	cores coreAssignment
}

// buildArguments returns the command line of a child process with the same deployment.
func (d *Deployment) buildArguments(commandName string, flags ...string) []string {
	return append([]string{d.Executable, commandName, d.ScenarioPath,
		"--addresses", formatLayout(d.Layout), "--directory", d.Directory, "--events", d.EventDirectory}, flags...)
}

// buildKeyPlan returns a plan that only derives keys, which is much cheaper than buildNetwork.
func (s *Scenario) buildKeyPlan() *devnet.Plan {
	seed := protocol.HashValue([]any{"fedledger-bench", s.Seed})
	return &devnet.Plan{KeySeed: seed, Layout: &devnet.Layout{DepotCount: s.Depots.Count},
		SpareDepotCount: s.Depots.Count - s.Depots.getInitialCount()}
}

// buildNetwork returns the plan and the genesis, which are equal on all machines.
func (d *Deployment) buildNetwork() (*devnet.Plan, *protocol.Network, error) {
	plan := d.buildKeyPlan()
	plan.Name, plan.Layout, plan.Config = "benchmark", d.Layout, *d.buildConfig()
	plan.Version, plan.Config.Parameters = d.ProtocolVersion, d.buildSetupParameters()
	plan.Model = d.buildInitialModel().Encode()
	plan.Units = devnet.ListUnits(d.Seed, d.Fleet.UnitCount+d.Compromised.UnitCount+d.DaemonCount)
	plan.Retention = d.buildRetention()
	network, err := plan.BuildNetwork()
	return plan, network, err
}

func (s *Scenario) buildRetention() (retention protocol.Retention) {
	if s.Rounds.Retention != protocol.RetainForever {
		retention = protocol.Retention{BlobRounds: s.Rounds.Retention, ModelRounds: s.Rounds.Retention + 1}
		if s.Fleet.Copies == copiesKept {
			retention.ModelRounds += uint64(s.countPastCopies())
		}
	}
	return retention
}

// buildConfig returns the ledger configuration of the rounds in which the fleet takes part.
func (s *Scenario) buildConfig() *protocol.Config {
	return &protocol.Config{Parameters: s.buildParameters(s.Rounds.Period), Schema: *s.buildSchema()}
}

// buildSetupParameters returns the parameters of the genesis. The period differs from the
// scenario's, so the first round after the change has exactly one period.
func (s *Scenario) buildSetupParameters() protocol.Parameters {
	parameters := s.buildParameters(max(minSetupPeriod, 2*s.Rounds.Period))
	parameters.SampleSize, parameters.MinUpdates, parameters.MinBlockInterval = 1, 1, 0
	return parameters
}

func (s *Scenario) buildParameters(period Seconds) protocol.Parameters {
	bounds := slices.Repeat([]protocol.Float32{protocol.NewFloat32(crowding.DefaultL2Bound)}, len(s.buildSchema().Groups))
	parameters := devnet.NewShortRoundParameters(period.ToDuration(), bounds)
	parameters.SampleSize, parameters.MinUpdates = s.Rounds.SampleSize, s.Rounds.MinUpdates
	parameters.HasDitheredCopies, parameters.Tenure = s.hasDitheredCopies(), s.Rounds.Tenure
	parameters.ServerOptimizer.Name, parameters.MaxExampleCount = s.Model.ServerOptimizer, s.Model.MaxExampleCount
	for index := range min(s.Model.MetricCount, protocol.MaxMetricCount) {
		limit := []float32{math.MaxFloat32, 1}[index%2]
		parameters.Metrics = append(parameters.Metrics, protocol.MetricSpec{
			Name: fmt.Sprint("metric_", index), Min: protocol.NewFloat32(-limit), Max: protocol.NewFloat32(limit),
		})
	}
	parameters.Evaluators = s.listEvaluators()
	parameters.WriteQuorum, parameters.ReleaseInterval = s.getWriteQuorum(), s.Rounds.ReleaseInterval
	parameters.ViewTimeout = protocol.NewMilliseconds(s.Rounds.ViewTimeout.ToDuration())
	if interval := s.Rounds.MinBlockInterval; interval != nil {
		parameters.MinBlockInterval = protocol.NewMilliseconds(interval.ToDuration())
	}
	if delay := s.Rounds.RepairDelay; delay != nil {
		parameters.RepairDelay = protocol.NewMilliseconds(delay.ToDuration())
	}
	if s.ProtocolVersion == protocol.Version1 {
		parameters.ParametersExtension = protocol.ParametersExtension{}
	}
	return parameters
}

func (s *Scenario) buildSchema() *protocol.Schema {
	schema := crowding.NewSchema()
	if s.Model.ParameterCount > 0 {
		schema.Tensors = []protocol.TensorSpec{{Name: "weights", DataType: protocol.DataTypeF32, Shape: []uint32{s.Model.ParameterCount}}}
	}
	if s.Model.StatisticCount > 0 {
		schema.Groups = append(schema.Groups, protocol.GroupSpec{Name: "statistics"})
		schema.Tensors = append(schema.Tensors, protocol.TensorSpec{Name: "weights.running_mean", DataType: protocol.DataTypeF32, Shape: []uint32{s.Model.StatisticCount}, Group: 1})
	}
	schema.Groups[0].Encoding, _ = protocol.ParseEncoding(s.Model.EncodingName) // Parse has checked the name.
	return schema
}

// buildInitialModel draws uniform weights, whose 8-bit copy is incompressible.
func (s *Scenario) buildInitialModel() *tensor.Model {
	if s.Model.ParameterCount == 0 {
		return crowding.NewInitialModel(s.Seed)
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.Seed)
	random, model := rand.NewChaCha8(seed), tensor.NewModel(s.buildSchema())
	for index := range model.Tensors[0].Floats {
		model.Tensors[0].Floats[index] = float32(int16(random.Uint64())) / (1 << 15)
	}
	return model
}

// buildFleetConfig returns the behavior of the whole fleet, without network and callbacks.
func (s *Scenario) buildFleetConfig() fleet.Config {
	workload := fleet.WorkloadRandom
	if s.Model.ParameterCount == 0 {
		workload = fleet.WorkloadTrain
	}
	return fleet.Config{
		Seed:                         s.Seed,
		UnitCount:                    s.Fleet.UnitCount,
		Workload:                     workload,
		KeepsCopies:                  s.Fleet.Copies == copiesKept || s.Fleet.Copies == "" && workload == fleet.WorkloadTrain,
		Tenure:                       s.Rounds.Tenure,
		SampleFraction:               float64(s.Rounds.SampleSize) / float64(s.Fleet.UnitCount),
		ArrivalSeconds:               s.Fleet.ArrivalSeconds,
		TrainingSeconds:              s.Fleet.TrainingSeconds,
		LinkMbits:                    s.Fleet.LinkMbits,
		LinkClasses:                  s.Fleet.Links,
		Interruptions:                s.Fleet.Interruptions,
		FinishBeforeDeadlineFraction: s.Fleet.FinishBeforeDeadlineFraction,
		FinishBeforeDeadlineSeconds:  s.Fleet.FinishBeforeDeadlineSeconds,
		DepotWeights:                 s.Fleet.DepotWeights,
		Dropout:                      s.Fleet.Dropout,
		OutOfBoundCount:              s.Fleet.OutOfBoundCount,
		CheckInFraction:              s.Fleet.CheckInFraction,
	}
}
