package testchain

import (
	"fmt"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// SelectTask returns a ledger on the same chain that signs entries for the task with name.
func (l *Ledger) SelectTask(name protocol.TaskName) *Ledger { return &Ledger{l.SharedChain, name} }

// GetView returns the last snapshot of l.Task, or nil before that task has started.
func (l *Ledger) GetView() *chain.Snapshot { return l.Chain.GetSnapshot().SelectTask(l.Task) }

// ListTasks returns the ledger of each task whose round has phase.
func (l *Ledger) ListTasks(phase protocol.Phase) (tasks []*Ledger) {
	for _, view := range l.Chain.GetSnapshot().ListTasks() {
		if view.State.Round.Phase == phase {
			tasks = append(tasks, l.SelectTask(view.State.Task))
		}
	}
	return tasks
}

// SignAddTask returns the proposal that adds the task with name.
func (l *Ledger) SignAddTask(name protocol.TaskName, action protocol.AddTask) protocol.Entry {
	return l.SelectTask(name).SignProposal(protocol.Action{AddTask: &action})
}

// SignTaskStatus returns the proposal that sets the status of l.Task.
func (l *Ledger) SignTaskStatus(status protocol.TaskStatus) protocol.Entry {
	return l.SignProposal(protocol.Action{SetTaskStatus: &protocol.SetTaskStatus{Status: status}})
}

// DeriveTaskModel is DeriveModel with distinct hashes for each task.
func DeriveTaskModel(task protocol.TaskName, round uint64) protocol.ModelHashes {
	model := DeriveModel(round)
	for _, hash := range []*protocol.Hash{&model.Model, &model.Quantized, &model.Optimizer} {
		if task != protocol.DefaultTask {
			*hash = protocol.HashValue([]any{task, hash})
		}
	}
	return model
}

// DrawTaskProposal returns a random proposal, which may be invalid, about a random task or unit. newModel returns a
// model for a config.
func (l *Ledger) DrawTaskProposal(random *rand.Rand, newModel func(*protocol.Config) protocol.ModelHashes,
) protocol.Entry {
	root := l.Chain.GetSnapshot()
	names := root.ListTaskNames()
	task := l.SelectTask(names[random.IntN(len(names))])
	view := task.GetView()
	config, target := *view.GetNextSettings().Config, view.State.Release.Released
	parameters, units := &config.Parameters, l.Network.Genesis.Units
	if summary, err := protocol.LoadObject[protocol.Summary](l.GetObject, view.State.LastSummary); err == nil &&
		random.IntN(3) > 0 {
		target = protocol.RoundModel{Round: summary.Round, Model: summary.Model, Config: summary.Config}
	}
	var action protocol.Action
	switch random.IntN(13) {
	case 0, 1:
		added := protocol.AddTask{Config: config, Model: newModel(&config),
			BucketCount: random.Uint32N(3) * protocol.BucketCount / 5}
		if random.IntN(2) == 0 {
			added.Source = &task.Task
		}
		for index := random.IntN(2 * len(units)); added.BucketCount == 0 &&
			index < len(units); index += 1 + random.IntN(3) {
			added.Units = append(added.Units, units[index].Key)
		}
		return l.SelectTask(protocol.TaskName(fmt.Sprint("task-", root.Header.Height))).signDrawnAction(
			protocol.Action{AddTask: &added}, random, newModel)
	case 2, 3:
		statuses := []protocol.TaskStatus{protocol.TaskActive, protocol.TaskActive, protocol.TaskPaused,
			protocol.TaskRemoved}
		return task.SignTaskStatus(statuses[random.IntN(len(statuses))])
	case 4, 5:
		parameters.SampleSize, parameters.RoundInterval = 2+random.Uint32N(6), random.Uint32N(4)
		parameters.ReleaseInterval, parameters.ReplayWindow = random.Uint32N(3), random.Uint32N(6)
		parameters.Tenure = uint32(root.Header.Height % 5)
		if random.IntN(3) == 0 {
			parameters.RoundPeriod = protocol.Milliseconds(10_000 * (1 + random.IntN(2)))
			parameters.AggregationTimeout = protocol.Milliseconds(random.IntN(3) * 1000)
		}
		action.ChangeParameters = parameters
	case 6:
		action.RollBackModel = &protocol.RollBack{Round: target.Round, Model: target.Model,
			Schema: config.Schema.HashWithoutEncodings()}
	case 7:
		action.ForceRelease = &target
	case 8:
		action.HoldRelease = &protocol.HoldRelease{IsHeld: random.IntN(3) == 0}
	case 9:
		action.ReplaceModel = &protocol.ReplaceModel{Config: config, Model: newModel(&config)}
	case 10:
		action.SetRetention = &protocol.Retention{BlobRounds: random.Uint64N(3) * 4, ModelRounds: random.Uint64N(6)}
	case 11:
		action.AbandonRound = &protocol.AbandonRound{Round: view.State.Round.Number}
	default:
		if unit := units[random.IntN(4)]; random.IntN(2) == 0 {
			action.RevokeUnits = &protocol.RevokeUnits{Keys: []protocol.PublicKey{unit.Key}}
		} else {
			action.EnrollUnits = &protocol.EnrollUnits{Units: []protocol.Unit{unit}}
		}
	}
	return task.signDrawnAction(action, random, newModel)
}

// signDrawnAction returns the proposal of action, which DrawsDelays may replace or delay.
func (l *Ledger) signDrawnAction(action protocol.Action, random *rand.Rand,
	newModel func(*protocol.Config) protocol.ModelHashes,
) protocol.Entry {
	if !l.DrawsDelays {
		return l.SignProposal(action)
	}
	if view := l.GetView(); view != nil {
		switch config := *view.GetNextSettings().Config; random.IntN(8) {
		case 0, 1:
			config.Parameters.SampleSize = 2 + random.Uint32N(20)
			action = protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: newModel(&config)}}
		case 2:
			cancellation := protocol.CancelReplacement{Replacement: view.State.Delay.Replacement}
			action = protocol.Action{CancelReplacement: &cancellation}
		case 3:
			config.Parameters.MinUpdates = 1 + random.Uint32N(config.Parameters.SampleSize)
			action = protocol.Action{ChangeParameters: &config.Parameters}
		}
	}
	if action.GetInstalledConfig() == nil && random.IntN(10) > 0 {
		return l.SignProposal(action)
	}
	return l.SignDelayedProposal(action, random.Uint32N(4))
}

// AppendAwaitedRound adds a task to a ledger of 8 units, and closes a round in which only the default task awaits a
// model. The next block with the returned time opens a round without that model.
func (l *Ledger) AppendAwaitedRound() protocol.Timestamp {
	parameters := l.GetView().Config.Parameters
	parameters.SampleSize, parameters.MinUpdates = 4, 2
	l.AppendNext(l.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	l.AppendNext(l.SignAddTask("other", protocol.AddTask{Config: *NewConfig(4)}))
	l.AppendCutoff()
	l.AppendCutoff()
	l.AppendNext(l.CertifyUpdates(2)...)
	deadline, _ := l.AppendCutoff().Snapshot.GetAggregationDeadline()
	return deadline
}

// SignStoreKeyRotation returns the proposal that gives a depot a new store key, and keeps its other keys.
func (l *Ledger) SignStoreKeyRotation(depotIndex int) (protocol.Entry, *protocol.PrivateKey) {
	snapshot := l.Chain.GetSnapshot()
	depot, key := snapshot.Roster[depotIndex], DeriveKey("rotated store", int(snapshot.Header.Height))
	l.AddKeys(key)
	depot.StoreKey = key.GetPublicKey()
	action := protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: uint8(depotIndex), Depot: depot}}
	return l.SignProposal(action), key
}
