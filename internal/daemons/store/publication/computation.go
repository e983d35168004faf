package publication

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// computation writes the model of one set of included updates. It belongs to the round, so the
// aggregation of the cutoff continues that of a speculation with the same updates.
type computation struct {
	// includedCount identifies the updates, because a round only appends them and exclusions are final.
	includedCount int
	cancel        context.CancelFunc
	// ended is closed once draft and err are set.
	ended chan struct{}
	draft *modelfiles.ModelDraft
	err   error
	// isAbandoned is guarded by the mutex of the modelWriter.
	isAbandoned bool
}

// modelWriter keeps the latest computation of a round. It is safe for concurrent use.
type modelWriter struct {
	// ctx ends when the store no longer works on the round.
	ctx   context.Context
	tasks sync.WaitGroup

	mutex  sync.Mutex
	latest *computation
}

// startComputation returns the computation for includedCount updates. Unless the latest one is that and has
// not failed, it replaces the latest with write. It returns nil if the latest has more updates.
func (w *modelWriter) startComputation(
	includedCount int, write func(context.Context) (*modelfiles.ModelDraft, error),
) *computation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.latest
	switch {
	case previous == nil:
	case previous.includedCount > includedCount:
		return nil
	case previous.includedCount == includedCount && !previous.isAbandoned:
		return previous
	}
	ctx, cancel := context.WithCancel(w.ctx)
	started := &computation{includedCount: includedCount, cancel: cancel, ended: make(chan struct{})}
	w.latest = started
	// Nothing interrupts an fsync of the previous drafts, so only a lack of disk space waits for their removal.
	discarded := make(chan struct{})
	w.tasks.Go(func() {
		defer close(discarded)
		previous.discardResult()
	})
	w.tasks.Go(func() {
		defer close(started.ended)
		started.draft, started.err = write(ctx)
		if previous != nil && protocol.GetErrorCode(started.err) == protocol.CodeDiskFull {
			<-discarded
			started.draft, started.err = write(ctx)
		}
	})
	return started
}

// abandonComputation makes the next startComputation start anew.
func (w *modelWriter) abandonComputation(failed *computation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	failed.isAbandoned = true
}

// cancelOutdated stops a computation for fewer than includedCount updates.
func (w *modelWriter) cancelOutdated(includedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.latest != nil && w.latest.includedCount < includedCount {
		w.latest.cancel()
	}
}

// discardLatest requires that no aggregation of the round runs any more.
func (w *modelWriter) discardLatest() {
	w.latest.discardResult()
	w.tasks.Wait()
}

// discardResult stops c, which may be nil, and removes its drafts.
func (c *computation) discardResult() {
	if c == nil {
		return
	}
	c.cancel()
	if <-c.ended; c.draft != nil {
		c.draft.Discard()
	}
}

var errOutdated = errors.New("round has further updates")

// writeModel is the work of a computation.
func (a *aggregation) writeModel(ctx context.Context, total *completeSum) (*modelfiles.ModelDraft, error) {
	base, closeBase, err := a.ModelSyncer.OpenBaseModel(ctx, a.manifest.BaseModel)
	if err != nil {
		return nil, err
	}
	defer closeBase()
	sum := a.newSum(ctx)
	total.Data.AddToSum(sum)
	draft, err := a.config.Models.WriteModel(a.snapshot.Config, func(outputs aggregate.Outputs) (
		protocol.ModelHashes, error,
	) {
		included := a.sets[sumexchange.TotalHolders].updates
		return aggregate.WriteNextModel(a.snapshot.Config, a.manifest.Round, base, sum, included, outputs)
	})
	if err != nil {
		return nil, err
	}
	// Pending writes would be delayed, and would make the files obsolete.
	if a.isSpeculative() && !a.config.Blobs.HasPendingWrites() {
		if err := draft.Sync(); err != nil {
			draft.Discard()
			return nil, err
		}
	}
	return draft, nil
}

// publishModel writes the model of the manifest and, unless that is speculative, commits and attests it.
// ctx is that of the aggregation, and roundContext ends with the round.
func (a *aggregation) publishModel(ctx, roundContext context.Context) error {
	startTime, total, round := time.Now(), a.sets[sumexchange.TotalHolders], a.manifest.Round
	if total.result.Load() == nil {
		// The store remembers this check of the hashes, which runs beside the exchange of sums.
		_, closeBase, err := a.ModelSyncer.OpenBaseModel(roundContext, a.manifest.BaseModel)
		if err != nil {
			return err
		}
		closeBase()
	}
	sum, err := total.waitForSum(ctx)
	if err != nil {
		return err
	}
	sumDuration := time.Since(startTime)
	current := a.writer.startComputation(len(total.updates), func(ctx context.Context) (*modelfiles.ModelDraft, error) {
		return a.writeModel(ctx, sum)
	})
	if current == nil {
		return errOutdated
	} else if err := notify.WaitForChannel(ctx, current.ended); err != nil {
		return err
	}
	if err = current.err; err == nil && !a.isSpeculative() {
		err = current.draft.Commit()
	}
	if err != nil {
		a.writer.abandonComputation(current)
		return err
	}
	defer a.config.OnModelComputed(a.snapshot, current.draft)
	if a.isSpeculative() {
		a.metrics.speculativeModels.Inc()
		return nil
	}
	hashes := current.draft.Hashes
	statement := &protocol.ModelStatement{Round: round, Manifest: a.offers.manifestHash, Model: hashes}
	statement.Task = a.manifest.Task
	a.publishAttestation(&sumexchange.Attestation{Model: statement})
	a.metrics.attestationSeconds.Observe(time.Since(startTime).Seconds())
	a.config.Logger.Info("attested model", "task", a.manifest.Task, "round", round, "model", hashes.Model, "included_count", len(total.updates),
		"holder_set_count", len(a.sets)-1, "sum_duration", sumDuration, "duration", time.Since(startTime))
	return nil
}
