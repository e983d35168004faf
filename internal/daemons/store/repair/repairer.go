// Package repair keeps the blobs and model files of a store equal to what the ledger says it should hold.
//
// planRound (plan.go) is a pure function from the content of one round, the layout and the inventories of the depot to
// fetches, handovers and deletions. Readiness and the verdict on a handover derive from the same plans. The queue
// (queue.go) orders the rounds: the open one and the models in use, then reported damage, then the history from the
// newest round back. driver.go does the I/O of both. Beside it,
//
//   - expiry.go deletes uncommitted and expired content as the ledger advances;
//   - scrub.go verifies all retained content, endlessly and slowly, and compacts packs;
//   - handover.go reads all files at once after a change of the stores or depots, and gives the verdict;
//   - probe.go samples the blobs of other stores, and declares a store lost after repair_delay, which makes
//     substitute depots copy its blobs.
//
// A round covers all tasks, and is closed here once the next has opened. Content expires per task.
//
// Every start compares all retained rounds again. <blob directory>/repair-progress holds only the scrub cursor, the
// starts of outages and the last complete handover, as a CBOR array of format version, checksum and content.
// repair-progress-id tells it from a copy.
//
// Call New, then Run once. The other methods are safe for concurrent use.
package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Config holds the dependencies and settings of a Repairer.
type Config struct {
	Ledger      *localledger.Ledger
	Peers       *peers.Pool
	Blobs       *blobfiles.Store
	Models      *modelfiles.Store
	ModelSyncer *modelsync.Syncer
	FS          vfs.FS
	// InstanceID is that of the status of this store.
	InstanceID string
	// BlobDirectory is the directory of Blobs.
	BlobDirectory string
	// ReserveBytes is the disk space that Blobs leaves free. Zero selects its default.
	ReserveBytes uint64
	// BytesPerSecond limits repair downloads. Zero leaves that to the pacers of the sources.
	BytesPerSecond uint64
	Now            func() time.Time
	Logger         *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Repairer deletes, checks and restores the content of a store.
type Repairer struct {
	config                        Config
	metrics                       *metrics
	downloadLimiter, scrubLimiter *rate.Limiter
	damagedBlobs                  chan blobfiles.Key
	fetches                       singleflight.Group
	// handoverMutex orders the deletion of a surplus blob and the confirmation of a held one.
	handoverMutex sync.Mutex
	// pendingHandovers holds the blobfiles.Key of each running handOverBlob, until this store confirms that blob.
	pendingHandovers sync.Map
	// blobBytesPerRound is the size of this store's blobs of a recent round of each task.
	blobBytesPerRound localledger.TaskMap[atomic.Uint64]
	// attestedRounds holds, for each task, the greatest round whose model n - f depots have attested.
	attestedRounds localledger.TaskMap[atomic.Uint64]
	// excusedContent holds the contentID of what no store has because isDeletedByOlderSoftware.
	excusedContent sync.Map
	openRound      openRound
	// changes announces that the queue may have a job to start or an action to admit.
	changes notify.Signal

	// mutex guards the following fields. It is never held during I/O.
	mutex    sync.Mutex
	queue    queue
	progress progress
	// listedName is the name under which the roster lists this store, if that differs from its own.
	listedName string
}

// New loads the saved progress. Its cost does not depend on the length of the ledger.
func New(config Config) *Repairer {
	config.ReserveBytes = cmp.Or(config.ReserveBytes, blobfiles.DefaultReserveBytes)
	r := &Repairer{
		config:          config,
		downloadLimiter: rate.NewLimiter(cmp.Or(rate.Limit(config.BytesPerSecond), rate.Inf), burstSize),
		scrubLimiter:    rate.NewLimiter(scrubBytesPerSecond, burstSize),
		damagedBlobs:    make(chan blobfiles.Key, maxQueuedReports),
	}
	r.loadProgress()
	r.queue, r.metrics = newQueue(&r.progress), newMetrics(r)
	return r
}

// Run works until ctx ends, and then returns nil. Failed work is logged and repeated.
func (r *Repairer) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context){
		r.runQueue, r.processReports, r.deleteContent, r.scrubContent, r.probeStores, r.watchSiblings,
		r.verifyHandovers, r.saveProgressPeriodically,
	} {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Wait()
	return nil
}

// ReportDamagedBlob asks for the repair of a blob that was missing or corrupt when it was
// read. It does not block. key need not be trusted: the report is ignored unless the ledger
// assigns that blob to this store and the replica is indeed damaged.
func (r *Repairer) ReportDamagedBlob(key blobfiles.Key) {
	select {
	case r.damagedBlobs <- key:
	default:
	}
}

// ReportMissingModelFile asks for the repair of a retained model file. It does not block.
func (r *Repairer) ReportMissingModelFile(hash protocol.Hash) {
	for _, task := range r.config.Ledger.GetSnapshot().ListTasks() {
		round, isFound, err := r.config.Ledger.GetDB().SelectTask(task.State.Task).GetModelRound(hash)
		if err == nil && isFound && round < task.State.Round.Number {
			r.updateQueue(func(q *queue) { q.reportDamage(max(round, 1)) })
		}
	}
}

// accessQueue calls access with the mutex held.
func (r *Repairer) accessQueue(access func(*queue)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	access(&r.queue)
}

// updateQueue is accessQueue for a change that others may wait for.
func (r *Repairer) updateQueue(change func(*queue)) {
	r.accessQueue(change)
	r.changes.Broadcast()
}

// waitForQuota calls waitForRate and yieldToRound.
func (r *Repairer) waitForQuota(ctx context.Context, limiter *rate.Limiter, size int) error {
	err := waitForRate(ctx, limiter, size)
	r.yieldToRound(ctx)
	return cmp.Or(err, ctx.Err())
}

// waitForRate waits until limiter admits a file of size bytes.
func waitForRate(ctx context.Context, limiter *rate.Limiter, size int) (err error) {
	for cost := max(size, minFileCost); cost > 0 && err == nil; cost -= burstSize {
		err = limiter.WaitN(ctx, min(cost, burstSize))
	}
	return err
}

// yieldToRound waits for the end of an aggregation or of a backlog of writes, which have priority on the link and the
// disk. Work continues after maxPause, which is its minimum share.
func (r *Repairer) yieldToRound(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxPause)
	defer cancel()
	_, _ = r.config.Ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool {
		return next.State.Round.Phase != protocol.PhaseAggregating
	})
	_ = r.config.Blobs.WaitForSpareCapacity(ctx)
}

func (r *Repairer) getProbeInterval() time.Duration {
	repairDelay := r.config.Ledger.GetSnapshot().Config.Parameters.RepairDelay.ToDuration()
	return min(max(repairDelay/probesPerRepairDelay, minProbeInterval), maxProbeInterval)
}

// logFailure logs err, unless it is nil, ctx has ended or the work awaits older blocks.
func (r *Repairer) logFailure(ctx context.Context, message string, err error, attributes ...any) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, ledgerdb.ErrIncomplete) {
		r.config.Logger.Warn(message, append(attributes, "error", err)...)
	}
}
