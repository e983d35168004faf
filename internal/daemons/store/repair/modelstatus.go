package repair

import (
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// ModelStatus tells whether a store keeps a model file.
type ModelStatus int

// Statuses of a model file.
const (
	// ModelUnknown means that this store's ledger does not refer to the file.
	ModelUnknown ModelStatus = iota
	ModelRetained
	ModelExpired
)

// GetModelStatus applies the retention rules to the model file with hash.
func (r *Repairer) GetModelStatus(hash protocol.Hash) (ModelStatus, error) {
	return r.applyModelRetention(hash, r.config.Ledger.GetRetention())
}

// applyModelRetention expires a file only if it has expired for every task that refers to it.
func (r *Repairer) applyModelRetention(hash protocol.Hash, retention localledger.Retention) (status ModelStatus, _ error) {
	// The snapshot precedes the index. A pending model that it lacks has already opened its round,
	// and the index then has it.
	snapshot := r.config.Ledger.GetSnapshot()
	if r.isKept(snapshot, hash) {
		return ModelRetained, nil
	}
	for _, task := range snapshot.ListTaskNames() {
		taskStatus, err := applyTaskRetention(r.config.Ledger.GetDB().SelectTask(task), hash, retention[task])
		if err != nil || taskStatus == ModelRetained {
			return taskStatus, err
		}
		status = max(status, taskStatus)
	}
	return status, nil
}

// applyTaskRetention keeps the results of the rounds from ModelsFrom, and the base models of the rounds from BlobsFrom.
func applyTaskRetention(db ledgerdb.TaskDB, hash protocol.Hash, retained localledger.RetainedRounds) (ModelStatus, error) {
	modelsFrom, blobsFrom := retained.ModelsFrom, retained.BlobsFrom
	// lastRound has the file as its base model or its result.
	lastRound, isFound, err := db.GetModelRound(hash)
	switch {
	case errors.Is(err, ledgerdb.ErrIncomplete):
		return ModelRetained, nil
	case err != nil || !isFound:
		return ModelUnknown, err
	case modelsFrom == 0 || lastRound > modelsFrom || lastRound >= blobsFrom:
		return ModelRetained, nil
	case lastRound < modelsFrom:
		return ModelExpired, nil
	}
	summary, err := db.FindSummary(lastRound)
	if err != nil || containsFile(&summary.Model, hash) {
		return ModelRetained, err
	}
	return ModelExpired, nil
}

// isKept reports whether the file belongs to a model of listKeptModels, to a certified one without a summary, or to
// that of a proposal that can commit after snapshot.
func (r *Repairer) isKept(snapshot *chain.Snapshot, hash protocol.Hash) bool {
	return slices.ContainsFunc(listKeptModels(snapshot), func(kept protocol.RoundModel) bool { return containsFile(&kept.Model, hash) }) ||
		slices.ContainsFunc(snapshot.ListTasks(), func(task *chain.Snapshot) bool { return containsFile(task.CertifiedModel, hash) }) ||
		slices.ContainsFunc(snapshot.ListAddedTasks(), func(added *protocol.AddTask) bool { return containsFile(&added.Model, hash) }) ||
		slices.ContainsFunc(r.config.Models.ListPins(snapshot.Governance.Sequence, snapshot.State.Round.Number),
			func(pin modelfiles.Pin) bool { return containsFile(&pin.Model, hash) })
}

func containsFile(model *protocol.ModelHashes, hash protocol.Hash) bool {
	return model != nil && slices.Contains(model.ListFiles(), hash)
}
