package server

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// parsePathTask returns the path wildcard task, or the default task for a route without it.
func parsePathTask(request *http.Request) (protocol.TaskName, error) {
	return protocol.ParseTaskName(cmp.Or(request.PathValue("task"), protocol.DefaultTask.String()))
}

// selectPathTask returns the snapshot of the task of parsePathTask. A block that this store lacks may add it.
func selectPathTask(snapshot *chain.Snapshot, request *http.Request) (*chain.Snapshot, error) {
	name, err := parsePathTask(request)
	if snapshot = snapshot.SelectTask(name); err == nil && snapshot == nil {
		err = protocol.Errorf(protocol.CodeNotYetAvailable, "the ledger of this store has no task %s", name)
	}
	return snapshot, err
}

type taskStateKey struct {
	task   protocol.TaskName
	states protocol.Hash
}

// loadTaskState returns the state of the task of parsePathTask at the served checkpoint. Only the fields of
// the task are current.
func (h *LedgerHandlers) loadTaskState(request *http.Request) (*protocol.State, error) {
	name, err := parsePathTask(request)
	state := h.mirror.GetHead().GetState()
	if err != nil {
		return nil, err
	} else if name == protocol.DefaultTask {
		return state.LoadTask(name, nil)
	}
	task, err := h.taskStates.getValue(request.Context(), taskStateKey{name, state.Tasks.States}, protocol.MaxTaskCount,
		func() (*protocol.State, error) { return state.LoadTask(name, h.db.GetObject) })
	if protocol.GetErrorCode(err) == protocol.CodeNotFound {
		err = protocol.Errorf(protocol.CodeNotYetAvailable, "the checkpoint of this store has no task %s", name)
	}
	return task, err
}

// currentObjects holds the hashes of the objects that describe the tasks of a state, given by states.
type currentObjects struct {
	states protocol.Hash
	hashes []protocol.Hash
}

// isCurrentObject reports whether a unit needs the object with hash before it can train.
func (h *LedgerHandlers) isCurrentObject(hash protocol.Hash) bool {
	snapshot := h.mirror.GetSnapshot()
	state := &snapshot.State
	if slices.Contains([]protocol.Hash{state.Config, state.Roster, state.Tasks.Directory, state.Tasks.States}, hash) {
		return true
	} else if !state.HasTasks() {
		return false
	}
	current := h.currentObjects.Load()
	if current == nil || current.states != state.Tasks.States {
		states, err := ledgerdb.LoadObject[protocol.TaskStates](h.db, state.Tasks.States)
		if err != nil {
			return false
		}
		current = &currentObjects{state.Tasks.States, states.States}
		for _, task := range snapshot.ListTasks() {
			current.hashes = append(current.hashes, task.State.Config)
		}
		h.currentObjects.Store(current)
	}
	return slices.Contains(current.hashes, hash)
}
