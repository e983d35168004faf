package repair

import (
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// keptModelsRound stands for the models that no retention expires. The first real round is 1.
const keptModelsRound = 0

// getFirstRetainedRound returns the first round that has retained blobs or a retained model.
func (r *Repairer) getFirstRetainedRound() uint64 {
	firstRound, retention := uint64(math.MaxUint64), r.config.Ledger.GetRetention()
	for _, snapshot := range r.config.Ledger.GetSnapshot().ListTasks() {
		task := snapshot.State.Task
		taskRound := max(min(retention[task].BlobsFrom, retention[task].ModelsFrom), 1)
		if localledger.HasEnded(snapshot) && taskRound >= snapshot.State.Round.Number {
			continue
		}
		// The first summary of an added task skips the rounds before it existed.
		if task != protocol.DefaultTask && taskRound < firstRound {
			if first, err := r.config.Ledger.GetDB().SelectTask(task).FindSummary(1); err == nil {
				taskRound = max(taskRound, first.Round)
			}
		}
		firstRound = min(firstRound, taskRound)
	}
	return firstRound
}

// loadClosedRound omits the tasks of which deletable keeps nothing in round, so it reads no manifest of theirs.
// Its result ends at round, because such a task may have content in the next.
func (r *Repairer) loadClosedRound(round uint64, deletable localledger.Retention) (*localledger.ClosedRound, error) {
	tasks := slices.DeleteFunc(slices.Clone(r.config.Ledger.GetSnapshot().ListTasks()), func(task *chain.Snapshot) bool {
		kept := deletable[task.State.Task]
		return round < min(kept.BlobsFrom, kept.ModelsFrom, task.State.Round.Number)
	})
	if len(tasks) == 0 {
		return &localledger.ClosedRound{First: 1, Last: round}, nil
	}
	closed, err := r.config.Ledger.LoadTaskRounds(round, tasks...)
	if err == nil {
		closed.Last = round
	}
	return closed, err
}

// listContent returns the retained model files of closed, and the committed blobs that deletable keeps.
func (r *Repairer) listContent(closed *localledger.ClosedRound, deletable localledger.Retention) *roundContent {
	content, round := &roundContent{first: closed.First, round: closed.Last}, closed.Last
	retention := r.config.Ledger.GetRetention()
	for _, task := range closed.Tasks {
		retained := retention[task.Name]
		if task.Summary != nil && round >= min(retained.BlobsFrom, retained.ModelsFrom) {
			r.addModelFiles(content, task.Summary.Model, task.Schema)
		}
		if round >= retained.BlobsFrom || round > retained.ModelsFrom {
			r.addModelFiles(content, task.Manifest.BaseModel, task.Schema)
		}
	}
	content.items = slices.DeleteFunc(content.items, func(file item) bool {
		isDeferred := r.isFetchedBySyncer(file.modelFile)
		if isDeferred {
			content.deferredFiles = append(content.deferredFiles, file.modelFile)
		}
		return isDeferred
	})
	_, isRoundExcused := r.excusedContent.Load(newRoundID(round))
	for _, task := range closed.Tasks {
		if task.Summary != nil && deletable[task.Name].HasExpiredBlobs(task.Summary) {
			continue
		}
		blob := item{size: task.Schema.GetBlobSize(), task: task.Name}
		blob.isExpired = task.Summary != nil && retention[task.Name].HasExpiredBlobs(task.Summary) ||
			isRoundExcused && task.Name == protocol.DefaultTask
		for index := range task.Manifest.Updates {
			update := &task.Manifest.Updates[index]
			blob.blob, blob.attesters = blobfiles.NewUpdateKey(round, update), update.Holders
			content.items = append(content.items, blob)
		}
	}
	return content
}

func (r *Repairer) addModelFiles(content *roundContent, model protocol.ModelHashes, schema *protocol.Schema) {
	for _, file := range append(modelsync.ListModelFiles(model, schema), modelsync.ListFrozenBase(schema)...) {
		added := item{contentID: contentID{modelFile: file.Hash}, size: file.Size, isFrozenBase: file.IsFrozenBase}
		if _, isExcused := r.excusedContent.Load(added.contentID); !isExcused && !slices.Contains(content.items, added) {
			content.items = append(content.items, added)
		}
	}
}

func (i item) getModelFile() modelsync.ModelFile {
	return modelsync.ModelFile{Hash: i.modelFile, Size: i.size, IsFrozenBase: i.isFrozenBase}
}

// newBlobItem describes the blob of a committed update, whose schema is that of config.
func newBlobItem(certificate *protocol.AvailabilityCertificate, config *protocol.Config) item {
	envelope := &certificate.Envelope.Envelope
	return item{
		contentID: contentID{blob: blobfiles.NewEnvelopeKey(envelope)}, size: config.Schema.GetBlobSize(),
		task: envelope.Task, attesters: certificate.Attestations.Signers,
	}
}

// findCommittedBlob fails with protocol.CodeNotFound unless key is on the ledger.
func (r *Repairer) findCommittedBlob(key blobfiles.Key) (blob item, _ error) {
	root, db := r.config.Ledger.GetSnapshot(), r.config.Ledger.GetDB()
	location, err := db.FindUpdate(key.Round, key.Unit)
	if err != nil {
		return blob, err
	}
	certificate, err := db.GetUpdateCertificate(location)
	if err != nil {
		return blob, err
	}
	snapshot := root.SelectTask(certificate.Envelope.Envelope.Task) // It is nil if the database has advanced since.
	if snapshot == nil || blobfiles.NewEnvelopeKey(&certificate.Envelope.Envelope) != key {
		return blob, protocol.Errorf(protocol.CodeNotFound, "unit %s committed another blob in round %d", key.Unit, key.Round)
	}
	config := snapshot.Config
	if key.Round != snapshot.State.Round.Number {
		summary, err := db.SelectTask(snapshot.State.Task).FindSummary(key.Round)
		if err != nil {
			return blob, err
		}
		if config, err = ledgerdb.LoadObject[protocol.Config](db, summary.Config); err != nil {
			return blob, err
		}
	}
	return newBlobItem(certificate, config), nil
}

// hasExpired reports whether the stored ledger shows that content is no longer retained.
func (r *Repairer) hasExpired(content item) bool {
	if content.isBlob() {
		return r.config.Ledger.HasExpiredBlobs(content.task, content.blob.Round)
	}
	status, err := r.GetModelStatus(content.modelFile)
	return err == nil && status == ModelExpired
}

func (r *Repairer) hasContent(id contentID) bool {
	if id.isBlob() {
		return r.config.Blobs.Has(id.blob) && !r.config.Blobs.IsCorrupt(id.blob)
	}
	return r.config.Models.HasFile(id.modelFile)
}

// listKeptModels returns the current, pending, released, candidate and forced models of all tasks. They may repeat.
func listKeptModels(snapshot *chain.Snapshot) (models []protocol.RoundModel) {
	for _, task := range snapshot.ListTasks() {
		models = append(models, task.ListReleaseModels()...)
		models = append(models, protocol.RoundModel{Model: task.State.Round.BaseModel, Config: task.State.Config})
		if task.PendingModel != nil {
			config := task.State.GetNextConfig(task.Governance)
			models = append(models, protocol.RoundModel{Model: *task.PendingModel, Config: config})
		}
	}
	return models
}

// loadKeptModels returns the files of the results of listKeptModels for which shouldSkip is false.
func (r *Repairer) loadKeptModels(snapshot *chain.Snapshot, shouldSkip func(protocol.ModelHashes) bool,
) (*roundContent, error) {
	content := &roundContent{round: keptModelsRound, isOpen: true}
	for _, kept := range listKeptModels(snapshot) {
		if !shouldSkip(kept.Model) {
			config, err := ledgerdb.LoadObject[protocol.Config](r.config.Ledger.GetDB(), kept.Config)
			if err != nil {
				return nil, err
			}
			r.addModelFiles(content, kept.Model, &config.Schema)
		}
	}
	return content, nil
}

// missingModel is the base model of a task, which has been missing since a time.
type missingModel struct {
	model protocol.ModelHashes
	since time.Time
}

// isComputingModel reports whether the missing model is the result of the round that has just ended. A round opens
// once f + 1 depots have it, which must not make the others unready. It requires r.openRound.mutex.
func (r *Repairer) isComputingModel(snapshot *chain.Snapshot, model protocol.ModelHashes) bool {
	return slices.ContainsFunc(snapshot.ListTasks(), func(task *chain.Snapshot) bool {
		if model != task.State.Round.BaseModel {
			return false
		}
		missing := r.openRound.missingModels.GetValue(task.State.Task)
		if missing.model != model {
			*missing = missingModel{model, time.Now()}
		}
		return time.Since(missing.since) < newModelTimeout && r.config.ModelSyncer.HasOnlyPreviousModel(task)
	})
}

// isFetchedBySyncer reports whether the file belongs to a current or a pending model.
func (r *Repairer) isFetchedBySyncer(hash protocol.Hash) bool {
	return slices.ContainsFunc(r.config.Ledger.GetSnapshot().ListTasks(), func(task *chain.Snapshot) bool {
		return containsFile(&task.State.Round.BaseModel, hash) || containsFile(task.PendingModel, hash)
	})
}
