// Package repair keeps the blobs and model files of a store equal to what the ledger says it
// should hold. Its loops run beside each other, so that a long repair delays no deletion:
//
//   - lifecycle.go deletes uncommitted and expired content;
//   - check.go compares each finished round with the disk once after the start, and again while
//     it is incomplete, fetches what is missing and hands blobs over to the sibling that they belong to;
//   - openround.go does that every second for the open round and the models in use;
//   - siblings.go confirms that the other stores of the depot have their blobs, and fetches those that a full one lacks;
//   - scrub.go verifies all retained content, endlessly and slowly, and compacts packs;
//   - probe.go samples the blobs of other stores, and declares a store lost after
//     repair_delay, which makes substitute depots copy its blobs.
//
// A round covers all tasks, and is finished once the next has opened. Content expires per task.
//
// Repair, the status and the handover verdict all derive from the comparisons of plan.go. The verdict
// relies only on those that this process has made, and the status also on those that resume.go accepts.
//
// The results and the cursors are in <blob directory>/repair-progress, a CBOR array of
// format version, checksum and content. The file takeovers-1 beside it holds what other stores have reported.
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
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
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
	Mirror      *mirror.Mirror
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
	blobFetches                   singleflight.Group
	// checkRequests announces that progress has a new round to check.
	checkRequests notify.Signal
	// handoverMutex orders the deletion of a misplaced blob and the confirmation of a held one.
	handoverMutex sync.Mutex
	// blobBytesPerRound is the size of this store's blobs of a recent round of each task.
	blobBytesPerRound mirror.TaskMap[atomic.Uint64]

	openRound openRoundCache
	losses    lossSet
	takeovers takeoverRecords
	// takeoverChanges announces a new siblingProgress.TakeoverCount.
	takeoverChanges notify.Signal
	// takeoverLock orders the reports of that count, so that none is answered with a later one.
	takeoverLock chan struct{}
	restore      restoreEvidence
	// listedName is the name under which the roster lists this store, if that differs from its own.
	listedName atomic.Pointer[string]
	// inspectionMutex lets concurrent readers of the status share the comparison of a new round.
	inspectionMutex sync.Mutex

	mutex    sync.Mutex
	progress progress
}

// New loads the saved progress. Its cost does not depend on the length of the ledger.
func New(config Config) *Repairer {
	config.ReserveBytes = cmp.Or(config.ReserveBytes, blobfiles.DefaultReserveBytes)
	r := &Repairer{
		config:          config,
		downloadLimiter: rate.NewLimiter(cmp.Or(rate.Limit(config.BytesPerSecond), rate.Inf), burstSize),
		scrubLimiter:    rate.NewLimiter(scrubBytesPerSecond, burstSize),
		damagedBlobs:    make(chan blobfiles.Key, maxQueuedReports),
		losses:          lossSet{losses: map[contentID]loss{}},
		takeoverLock:    make(chan struct{}, 1),
	}
	r.loadProgress()
	r.restore.startCount = r.progress.siblings.TakeoverCount
	r.loadTakeoverRecords()
	r.metrics = newMetrics(r)
	return r
}

// Run works until ctx ends, and then returns nil. Failed work is logged and repeated.
func (r *Repairer) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context){
		r.pruneRounds, r.expireContent, r.expireAheadOfLedger, r.checkRounds, r.repairReportedBlobs, r.scrubContent,
		r.expireVoidRounds, r.scrubKeptModels, r.probeStores, r.saveProgressPeriodically, r.repairOpenRound, r.forgetObsoleteLosses, r.watchListedName,
		r.confirmSiblingRounds, r.reportTakeovers,
	} {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Wait()
	return nil
}

// listModelFiles returns the files of the results and base models of content. They may repeat.
func listModelFiles(content *mirror.ClosedRound) (files []modelsync.ModelFile) {
	for _, task := range content.Tasks {
		if task.Summary != nil {
			files = append(files, modelsync.ListModelFiles(task.Summary.Model, task.Schema)...)
		}
		files = append(files, modelsync.ListModelFiles(task.Manifest.BaseModel, task.Schema)...)
		files = append(files, modelsync.ListFrozenBase(task.Schema)...)
	}
	return files
}

// waitForQuota waits until limiter admits a file of size bytes, and briefly for the end of
// an aggregation or of a backlog of writes, which have priority on the link and the disk.
func (r *Repairer) waitForQuota(ctx context.Context, limiter *rate.Limiter, size int) error {
	for cost := max(size, minFileCost); cost > 0; cost -= burstSize {
		if err := limiter.WaitN(ctx, min(cost, burstSize)); err != nil {
			return err
		}
	}
	pauseContext, cancel := context.WithTimeout(ctx, maxPause)
	defer cancel()
	// Work continues after the timeout, which is its minimum share.
	_, _ = r.config.Mirror.WaitForSnapshot(pauseContext, func(next *chain.Snapshot) bool {
		return next.State.Round.Phase != protocol.PhaseAggregating
	})
	_ = r.config.Blobs.WaitForSpareCapacity(pauseContext)
	return ctx.Err()
}

func (r *Repairer) getProbeInterval() time.Duration {
	repairDelay := r.config.Mirror.GetSnapshot().Config.Parameters.RepairDelay.ToDuration()
	return min(max(repairDelay/probesPerRepairDelay, minProbeInterval), maxProbeInterval)
}

// logFailure logs err, unless it is nil, ctx has ended or the work awaits older blocks.
func (r *Repairer) logFailure(ctx context.Context, message string, err error, attributes ...any) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, ledgerdb.ErrIncomplete) {
		r.config.Logger.Warn(message, append(attributes, "error", err)...)
	}
}
