package testhistory

import (
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// SelectOptimizer returns one of six server optimizers.
func SelectOptimizer(index uint64) protocol.ServerOptimizer {
	return []protocol.ServerOptimizer{
		{Name: protocol.OptimizerAdam}, {Name: protocol.OptimizerYogi}, {LearningRate: protocol.NewFloat32(0.3)},
		{Name: protocol.OptimizerYogi, LearningRate: protocol.NewFloat32(0.01)}, {},
		{Name: protocol.OptimizerAdam, Epsilon: protocol.NewFloat32(0x1p-40)},
	}[index%6]
}

// NewOptimizerHistory returns weighted rounds under config with each optimizer. It then rolls back from adam to a
// state of sgd and to one of yogi, and replaces the model. All 11 rounds are aggregated.
func NewOptimizerHistory(unitCount int, config *protocol.Config) *History {
	config.Parameters.MaxExampleCount = 100_000
	history := New(testchain.Options{UnitCount: unitCount, Config: config})
	var actions []protocol.Action
	for index := range uint64(6) {
		parameters := history.Chain.GetSnapshot().Config.Parameters
		parameters.ServerOptimizer = SelectOptimizer(index)
		summary := history.AppendRound(Round{Proposals: []protocol.Action{{ChangeParameters: &parameters}}})
		if index == 2 || index == 3 {
			actions = append([]protocol.Action{{RollBackModel: &protocol.RollBack{
				Round: summary.Round, Model: summary.Model, Schema: config.Schema.HashWithoutEncodings(),
			}}}, actions...)
		}
	}
	replacement := *history.Chain.GetSnapshot().Config
	actions = append(actions, protocol.Action{
		ReplaceModel: &protocol.ReplaceModel{Config: replacement, Model: history.AddZeroModel(&config.Schema)},
	})
	for _, action := range actions {
		history.AppendRound(Round{Proposals: []protocol.Action{action}})
	}
	history.AppendRounds(2)
	return history
}
