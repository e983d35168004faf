package localledger

import (
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// ClosedRound is what the ledger records about the round numbers First to Last. They differ only if no task has
// a manifest in them.
type ClosedRound struct {
	First, Last uint64
	// Tasks omits those that were overdue or had ended.
	Tasks []TaskRound
}

// TaskRound is the part of one task in a ClosedRound.
type TaskRound struct {
	Name protocol.TaskName
	// Summary is nil while the round is the task's current one.
	Summary *protocol.Summary
	// Manifest has only a base model if the task skipped the round.
	Manifest *protocol.Manifest
	Schema   *protocol.Schema
}

// LoadClosedRound returns the parts of all tasks in round, which is at least 1 and past its cutoff. Together, they
// list every committed update of the round.
func (l *Ledger) LoadClosedRound(round uint64) (*ClosedRound, error) {
	return l.LoadTaskRounds(round, l.GetSnapshot().ListTasks()...)
}

// LoadTaskRounds is LoadClosedRound for only the tasks with the given snapshots, which have one height.
func (l *Ledger) LoadTaskRounds(round uint64, tasks ...*chain.Snapshot) (*ClosedRound, error) {
	network := &tasks[0].GetRoot().State.Round
	if !network.IsClosed(round) {
		return nil, protocol.Errorf(protocol.CodeNotYetAvailable, "round %d has not reached its cutoff", round)
	}
	closed := &ClosedRound{First: 1, Last: max(round, network.Number-1)}
	for _, task := range tasks {
		current := &task.State.Round
		part, first, last := TaskRound{Name: task.State.Task, Manifest: task.Manifest, Schema: &task.Config.Schema}, round, round
		if round > current.Number {
			closed.First = max(closed.First, current.Number+1)
			continue
		} else if round < current.Number {
			if err := part.loadSummary(l.options.DB, round); err != nil {
				return nil, err
			}
			first, last = part.Summary.FirstRound, part.Summary.Round
		} else if part.Manifest == nil { // The task is idle.
			part.Manifest = &protocol.Manifest{BaseModel: current.BaseModel}
		}
		closed.First, closed.Last, closed.Tasks = max(closed.First, first), min(closed.Last, last), append(closed.Tasks, part)
	}
	return closed, nil
}

func (t *TaskRound) loadSummary(db *ledgerdb.DB, round uint64) (err error) {
	if t.Summary, err = db.SelectTask(t.Name).FindSummary(round); err != nil {
		return err
	}
	t.Manifest = &protocol.Manifest{BaseModel: t.Summary.Model, Config: t.Summary.Config}
	if t.Summary.Reason != protocol.ReasonSkipped {
		if t.Manifest, err = ledgerdb.LoadObject[protocol.Manifest](db, t.Summary.Manifest); err != nil {
			return err
		}
	}
	config, err := ledgerdb.LoadObject[protocol.Config](db, t.Manifest.Config)
	if err == nil {
		t.Schema = &config.Schema
	}
	return err
}
