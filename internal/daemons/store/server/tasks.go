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

// loadTaskState returns the state of the task of parsePathTask at the served checkpoint.
func (h *LedgerHandlers) loadTaskState(request *http.Request) (state *protocol.State, _ error) {
	name, err := parsePathTask(request)
	if err == nil {
		state, err = h.ledger.GetHead().GetState().LoadTask(name, h.db.GetObject)
	}
	if protocol.GetErrorCode(err) == protocol.CodeNotFound {
		err = protocol.Errorf(protocol.CodeNotYetAvailable, "the checkpoint of this store has no task %s", name)
	}
	return state, err
}

// isCurrentObject reports whether a unit needs the object with hash before it can train.
func (h *LedgerHandlers) isCurrentObject(hash protocol.Hash) bool {
	snapshot := h.ledger.GetSnapshot()
	hashes := []protocol.Hash{snapshot.State.Roster, snapshot.State.Tasks.Directory, snapshot.State.Tasks.States}
	for _, task := range snapshot.ListTasks() {
		hashes = append(hashes, task.State.Config)
	}
	if snapshot.State.HasTasks() {
		if states, err := ledgerdb.LoadObject[protocol.TaskStates](h.db, snapshot.State.Tasks.States); err == nil {
			hashes = append(hashes, states.States...)
		}
	}
	return slices.Contains(hashes, hash)
}
