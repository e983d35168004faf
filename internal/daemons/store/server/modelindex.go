package server

import (
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// usedCopy is a copy that the units of task download now. A dithered one is not on disk: the store derives it
// from source, the hash of the 8-bit copy.
type usedCopy struct {
	hash, source, config protocol.Hash
	variant              protocol.CopyVariant
	task                 protocol.TaskName
}

// modelIndex finds the files that the tasks of snapshot use by their hashes. It is immutable.
type modelIndex struct {
	snapshot *chain.Snapshot
	// copies has those of each base model, released model and candidate, and baseCopies only the first.
	copies     map[protocol.Hash]usedCopy
	baseCopies map[protocol.Hash]bool
	// published has the files of each base model and latest result, which differ after a replacement or rollback.
	// Its value is true for the model file.
	published map[protocol.Hash]bool
	// patchCacheLimit is the sum of the limits of the tasks.
	patchCacheLimit int
}

// getIndex returns the index of snapshot, which is that of the whole ledger.
func (h *ModelHandlers) getIndex(snapshot *chain.Snapshot) *modelIndex {
	if cached := h.index.Load(); cached != nil && cached.snapshot == snapshot {
		return cached
	}
	index := newModelIndex(snapshot, func(state *protocol.State) []protocol.Summary {
		// Without the summary, as during a rebuild, its model only has a lower priority.
		last, _ := h.Ledger.GetDB().SelectTask(state.Task).ListSummaries(max(state.SummaryCount, 1)-1, state.SummaryCount)
		return last
	})
	h.index.Store(index)
	return index
}

func newModelIndex(snapshot *chain.Snapshot, listLastSummary func(*protocol.State) []protocol.Summary) *modelIndex {
	index := &modelIndex{
		snapshot: snapshot, copies: map[protocol.Hash]usedCopy{}, baseCopies: map[protocol.Hash]bool{},
		published: map[protocol.Hash]bool{},
	}
	for _, task := range snapshot.ListTasks() {
		state := &task.State
		for _, model := range state.Release.ListModels() {
			index.addCopies(state.Task, &model.Model, model.Config, false)
		}
		index.addCopies(state.Task, &state.Round.BaseModel, state.Config, true)
		if delayed := task.GetDelayed().Replacement; state.Delay.IsReplacementDue() { // The next sample prefetches it.
			index.addCopies(state.Task, &delayed.Model, delayed.Config, true)
		}
		if task.GetTaskSpec().Status == protocol.TaskRemoved && state.Round.Phase == protocol.PhaseIdle {
			continue
		}
		index.addPublishedModel(&state.Round.BaseModel)
		if task.CertifiedModel != nil {
			index.addPublishedModel(task.CertifiedModel)
		}
		for _, last := range listLastSummary(state) {
			index.addPublishedModel(&last.Model)
		}
		_, copySize, _ := aggregate.GetFileSizes(&task.Config.Schema)
		index.patchCacheLimit += ComputePatchCacheLimit(copySize, len(task.Units.Active), task.Config.Parameters.SampleSize)
	}
	return index
}

// addCopies keeps the entry of a base model, which a task may share with the release of another.
func (i *modelIndex) addCopies(task protocol.TaskName, model *protocol.ModelHashes, config protocol.Hash, isBase bool) {
	for variant := range protocol.CopyVariant(1 + protocol.DitheredCopyCount) {
		if hash := model.GetCopyHash(variant); hash != (protocol.Hash{}) && !i.baseCopies[hash] {
			i.copies[hash] = usedCopy{hash: hash, source: model.Quantized, config: config, variant: variant, task: task}
			i.baseCopies[hash] = isBase
		}
	}
}

func (i *modelIndex) addPublishedModel(model *protocol.ModelHashes) {
	i.published[model.Model], i.published[model.Quantized], i.published[model.Optimizer] = true, false, false
}

// findCopy returns any other file as its own source.
func (i *modelIndex) findCopy(hash protocol.Hash) (used usedCopy, isUsed bool) {
	if used, isUsed = i.copies[hash]; !isUsed {
		used = usedCopy{hash: hash, source: hash}
	}
	return used, isUsed
}
