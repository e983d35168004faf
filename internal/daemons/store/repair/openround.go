package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// openRoundCache shares one comparison of the open round's blobs among the readers of the status.
type openRoundCache struct {
	mutex         sync.Mutex
	view          *mirror.View
	time          time.Time
	plan          repairPlan
	missingModels mirror.TaskMap[missingModel]
}

// missingModel is the base model of a task, which has been missing since a time.
type missingModel struct {
	model protocol.ModelHashes
	since time.Time
}

func (c *openRoundCache) invalidate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.view = nil
}

// planOpenRound compares the disk with the saved updates of the round that has no summary yet, and
// with the models that no retention expires.
func (r *Repairer) planOpenRound(layout *placement, view *mirror.View) (*repairPlan, error) {
	cache := &r.openRound
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	snapshot := view.Snapshot
	if cache.view != view || time.Since(cache.time) >= openRoundCheckInterval {
		plan := repairPlan{round: snapshot.State.Round.Number}
		if _, err := r.addMissingBlobs(&plan, layout, listOpenBlobs(view)); err != nil {
			return nil, err
		}
		plan.misplacedBlobs = nil // They record which envelopes this store has attested, until the round ends.
		cache.view, cache.time, cache.plan = view, time.Now(), plan
	}
	plan := cache.plan
	for _, kept := range listKeptModels(snapshot) {
		isComplete := !slices.ContainsFunc(kept.Model.ListFiles(), func(hash protocol.Hash) bool {
			return !r.config.Models.HasFile(hash)
		})
		if isComplete || slices.ContainsFunc(snapshot.ListTasks(), func(task *chain.Snapshot) bool {
			return kept.Model == task.State.Round.BaseModel && r.isComputingBaseModel(task)
		}) {
			continue
		}
		files, err := r.listFiles(kept)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			if !r.config.Models.HasFile(file.Hash) {
				r.addMissingModelFile(&plan, file)
			}
		}
	}
	return &plan, nil
}

func listOpenBlobs(view *mirror.View) []committedBlob {
	blobs := make([]committedBlob, 0, len(view.Updates))
	for _, name := range view.Snapshot.ListTaskNames() {
		task := view.SelectTask(name)
		size := task.Snapshot.Config.Schema.GetBlobSize()
		for _, update := range task.Updates {
			key := blobfiles.NewEnvelopeKey(&update.Certificate.Envelope.Envelope)
			blobs = append(blobs, committedBlob{key, update.Certificate.Attestations.Signers, size})
		}
	}
	return blobs
}

// isComputingBaseModel reports whether the missing base model is the result of the round that has just
// ended. A round opens once three depots have it, which must not make the others unready. It requires
// the mutex of r.openRound.
func (r *Repairer) isComputingBaseModel(snapshot *chain.Snapshot) bool {
	missing := r.openRound.missingModels.GetValue(snapshot.State.Task)
	if model := snapshot.State.Round.BaseModel; missing.model != model {
		*missing = missingModel{model, time.Now()}
	}
	return time.Since(missing.since) < newModelTimeout && r.config.ModelSyncer.HasOnlyPreviousModel(snapshot)
}

// listKeptModels returns the current, pending, released, candidate and forced models of all tasks. They may repeat.
func listKeptModels(snapshot *chain.Snapshot) (models []protocol.RoundModel) {
	for _, task := range snapshot.ListTasks() {
		models = append(models, task.ListReleaseModels()...)
		models = append(models, protocol.RoundModel{Model: task.State.Round.BaseModel, Config: task.State.Config})
		if task.PendingModel != nil {
			models = append(models, protocol.RoundModel{Model: *task.PendingModel, Config: task.State.GetNextConfig(task.Governance)})
		}
	}
	return models
}

func (r *Repairer) listFiles(kept protocol.RoundModel) ([]modelsync.ModelFile, error) {
	config, err := ledgerdb.LoadObject[protocol.Config](r.config.Mirror.GetDB(), kept.Config)
	if err != nil {
		return nil, err
	}
	return append(modelsync.ListModelFiles(kept.Model, &config.Schema),
		modelsync.ListFrozenBase(&config.Schema)...), nil
}

// repairOpenRound runs beside checkRounds, so that no backlog of finished rounds delays it.
func (r *Repairer) repairOpenRound(ctx context.Context) {
	var failureCount int
	var lossCheckTime time.Time
	backoff := flow.Backoff{Min: openRoundCheckInterval, Max: maxOpenRoundRetryInterval}
	for ; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, backoff.GetDelay(failureCount)) {
		view, _ := r.config.Mirror.Watch()
		layout := r.getPlacement()
		if layout == nil {
			continue
		}
		plan, err := r.planOpenRound(layout, view)
		if err == nil {
			if time.Since(lossCheckTime) < maxRetryInterval {
				plan.lostBlobs, plan.lostModelFiles = nil, nil
			} else {
				lossCheckTime = time.Now()
			}
			err = r.executeOpenRoundPlan(ctx, layout, plan)
		}
		if failureCount++; err == nil {
			failureCount = 0
		} else if failureCount > 1 && failureCount&(failureCount-1) == 0 { // The first failure is normal while a store starts.
			r.logFailure(ctx, "open round or a model in use is incomplete", err, "round", view.Snapshot.State.Round.Number)
		}
	}
}

func (r *Repairer) executeOpenRoundPlan(ctx context.Context, layout *placement, plan *repairPlan) error {
	if plan.getShortfall() == (shortfall{}) {
		return nil
	}
	defer r.openRound.invalidate()
	r.config.Models.AnnounceChange() // The syncer does not notice a deletion by another program.
	return r.executePlan(ctx, layout, plan)
}

// isFetchedBySyncer reports whether the file belongs to the current or the pending model.
func (r *Repairer) isFetchedBySyncer(hash protocol.Hash) bool {
	snapshot := r.config.Mirror.GetSnapshot()
	return slices.ContainsFunc(snapshot.ListTasks(), func(task *chain.Snapshot) bool {
		return containsFile(&task.State.Round.BaseModel, hash) || containsFile(task.PendingModel, hash)
	})
}

// scrubKeptModels verifies the models of listKeptModels, whose rounds may have expired. A corrupt file
// is deleted, and then repaired like a missing one.
func (r *Repairer) scrubKeptModels(ctx context.Context) {
	for ; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, r.getProbeInterval()) {
		var verified []protocol.ModelHashes
		scrubbedBases := map[protocol.Hash]bool{}
		for _, kept := range listKeptModels(r.config.Mirror.GetSnapshot()) {
			if slices.Contains(verified, kept.Model) {
				continue
			}
			verified = append(verified, kept.Model)
			files, err := r.listFiles(kept)
			for _, file := range files {
				err = errors.Join(err, r.scrubModelFile(ctx, file, scrubbedBases))
			}
			r.logFailure(ctx, "model in use was not verified", err, "model", kept.Model.Model)
		}
	}
}
