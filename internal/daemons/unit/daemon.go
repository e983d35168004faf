// Package unit is the daemon that runs on a device. It follows the ledger, trains and submits an
// update when it is sampled, and keeps the released model at a stable path.
//
// The daemon needs no wall clock: deadlines, days and months come from block time. Every
// file is replaced atomically and fsynced, so power may fail at any moment. The directory holds:
//
//	unit.key            the private key
//	checkpoint.cbor     the state of the light client
//	unit.json           the traffic of the month, and which model is installed
//	pending.bin         the update in flight: a frame with [version, envelope], then the blob
//	receipts/ROUND.json the latest receipts
//	copies/HASH         the 8-bit copies of the released model and of the candidate
//	last-copy.bin       the last downloaded or prefetched copy, from which the next one is a patch
//	model.safetensors   the model, unless Config.ModelPath names another path
//	frozen-base-*       the frozen bases of the models in use, in the directory of the model
//	forecast.json       the next 24 hours, unless Config.ForecastPath names another path
//	tasks/NAME/         unit.json, copies/, last-copy.bin and the backups of a task other than "default"
//	model-NAME.safetensors  the model of that task, unless its ModelPath names another path
//
// A name with ".backup" is a copy. Every damaged file but the key is restored from its copy or
// fetched again.
//
// One goroutine runs the rounds, one at a time, and between them the background work that a sampled round
// preempts. Others write the forecasts, save the traffic count and restore the models from their copies.
package unit

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// KeyFileName is the name of the private key in Config.Directory.
const KeyFileName = "unit.key"

// Config configures a Daemon.
type Config struct {
	Network *protocol.Network
	// FS is the filesystem of the operating system by default.
	FS vfs.FS
	// Directory holds all state. It is created if missing, and locked until Run returns.
	Directory string
	// Key is by default read from KeyFileName, which is generated on first boot.
	Key *protocol.PrivateKey
	// TaskConfig is that of the task "default". Tasks holds those of the other tasks that the unit runs.
	TaskConfig
	Tasks map[protocol.TaskName]TaskConfig

	// Mirrors, PreferredDepots, DialContext and DialDatagram are passed to the light client.
	Mirrors         []string
	PreferredDepots []int
	DialContext     func(ctx context.Context, network, address string) (net.Conn, error)
	DialDatagram    func(ctx context.Context, network, address string) (net.Conn, error)
	// Observer, unless nil, receives the events of the light client.
	Observer func(client.Event)

	// ModelRefreshInterval is the longest block time between two updates of ModelPath. The
	// default is 24 hours. It and SkipModelAfterTraining apply only in protocol version 1.
	ModelRefreshInterval time.Duration
	// SkipModelAfterTraining leaves ModelPath to the periodic refresh.
	SkipModelAfterTraining bool
	// MonthlyByteLimit limits the bytes sent and received per UTC month. Zero is no limit.
	MonthlyByteLimit uint64

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Daemon is a unit. It holds what all tasks share: the client, the traffic limit, the receipts and the pending update.
type Daemon struct {
	config Config
	logger *slog.Logger
	// onHead, unless nil, gets the state of each new head.
	onHead  atomic.Pointer[func(*protocol.State)]
	files   *directory
	lock    io.Closer
	client  *client.Client
	metrics *metrics
	quota   quota
	outages outageLog
	// configuredTasks is constant, and starts with defaultTask, whose state file also has the fields of the unit.
	defaultTask     *task
	configuredTasks []*task
	// runningTasks holds those for which the unit is eligible and has a trainer, under the task directory with
	// taskDirectoryHash. It starts with defaultTask.
	runningTasks      []*task
	taskDirectoryHash protocol.Hash
	// frozenBases has, by path, each base that the unit has needed since its start, and has not deleted.
	frozenBases map[string]*baseProgress

	ledgerTime ledgerTime
	// forecastMutex is held during a prediction, so at most two trainer processes run, whatever the number of tasks.
	forecastMutex *semaphore.Weighted
	// isEnrolled tells that three stores have accepted a report since the start, so an honest one knows the key as active.
	isEnrolled atomic.Bool

	// refusingRegistry is the hash of the unit registry in which this unit is not active.
	refusingRegistry protocol.Hash
	// lastUpdateRound is the round to which a pending update most likely belongs.
	lastUpdateRound uint64
	// scrubbedRound is the round of the receipt that was verified last.
	scrubbedRound uint64
	reporter      reporter
	background    background
	// checkedGovernance is the hash of the governance object that checkPendingUpgrade read last, in
	// checkedGovernanceRound.
	checkedGovernance      protocol.Hash
	checkedGovernanceRound uint64
}

// New opens the directory, and generates the key on first boot. It sends no request.
func New(config Config) (*Daemon, error) {
	if config.Trainer == nil || config.Directory == "" {
		return nil, errors.New("unit configuration requires Trainer and Directory")
	}
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.ModelRefreshInterval = cmp.Or(config.ModelRefreshInterval, defaultModelRefreshInterval)
	files := &directory{fs: config.FS, path: config.Directory}
	config.ForecastPath = cmp.Or(config.ForecastPath, files.GetPath(ForecastFileName))
	// The role is that of a light client, so that readers accept the directory of a stopped unit.
	lock, err := vfs.OpenDataDirectory(config.FS, config.Directory, durable.RoleClient, config.Network.ID)
	if err != nil {
		return nil, err
	}
	d := &Daemon{config: config, files: files, lock: lock, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	d.metrics, d.frozenBases = newMetrics(config.Registerer), map[string]*baseProgress{}
	d.forecastMutex = semaphore.NewWeighted(1)
	if err := d.loadState(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return d, nil
}

func (d *Daemon) loadState() (err error) {
	if d.config.Key == nil {
		if d.config.Key, err = keyfile.ReadOrGenerate(d.files.GetPath(KeyFileName)); err != nil {
			return err
		}
	}
	if err := vfs.MakeDirectory(d.config.FS, d.files.GetPath(receiptDirectoryName)); err != nil {
		return err
	}
	if err := d.openConfiguredTasks(); err != nil {
		return err
	}
	if err := d.files.checkPendingVersion(d.config.Network.ID); err != nil {
		return err
	}
	d.client, err = client.Open(d.config.Network, client.Options{
		Storage: d.files, Mirrors: d.config.Mirrors, PreferredDepots: d.config.PreferredDepots,
		DialContext: d.config.DialContext, Observer: d.observeEvent, UnitKey: d.config.Key, ResetDamagedState: true,
		FindLastReceipt: d.findLastReceipt, DialDatagram: d.config.DialDatagram,
	})
	for _, t := range d.configuredTasks {
		t.attachClient()
	}
	d.quota.initialize(d.client, d.config.MonthlyByteLimit, &d.defaultTask.state)
	return err
}

// GetPublicKey returns the key under which the unit is enrolled.
func (d *Daemon) GetPublicKey() protocol.PublicKey { return d.config.Key.GetPublicKey() }

func (d *Daemon) observeEvent(event client.Event) {
	if d.config.Observer != nil {
		d.config.Observer(event)
	}
	if event.Kind == client.EventRepair {
		d.reportDamage(event.Err)
		return
	}
	d.outages.observeEvent(d.logger, event)
	if event.Kind == client.EventHead || event.Kind == client.EventCatchUp {
		d.ledgerTime.observeHead(&event.Head.Last)
		if onHead := d.onHead.Load(); onHead != nil {
			(*onHead)(&event.Head.Last.State)
		}
	}
	d.quota.observeTime(d.ledgerTime.getBounds().earliest)
	d.quota.enforceLimit()
	if event.Kind != client.EventFailure {
		return
	}
	d.metrics.failovers.Inc()
	level := slog.LevelDebug
	if errors.Is(event.Err, client.ErrVerification) {
		level = slog.LevelWarn
	}
	d.logger.Log(context.Background(), level, "source failed", "depot", event.DepotIndex, "url", event.Source, "error", event.Err)
}

// Run takes part in rounds until ctx ends, and then releases the directory. A failure of the
// network, the trainer or the disk costs one round at most, and is logged.
func (d *Daemon) Run(ctx context.Context) error {
	d.logger.Info("unit started", "key", d.GetPublicKey())
	if view := d.client.GetView(); view != nil {
		d.lastUpdateRound = view.GetRound().Number
		storedTime := max(view.GetWallTime(), d.defaultTask.state.Usage.BlockTime)
		d.ledgerTime.storedBounds, d.ledgerTime.startTime = timeBounds{earliest: storedTime.ToTime()}, time.Now()
	}
	var workers sync.WaitGroup
	for _, t := range d.configuredTasks {
		t.startWorkers(ctx, &workers)
	}
	workers.Go(func() { d.checkOwnClock(ctx) })
	workers.Go(func() { d.watchUsage(ctx) })
	afterRound, failureCount := uint64(0), 0
	for ctx.Err() == nil {
		if d.isAtMonthlyLimit() {
			d.waitForNextMonth(ctx)
			continue
		}
		stepContext, endStep := d.quota.startStep(ctx)
		round, err := d.runNextRound(stepContext, afterRound)
		endStep()
		d.requestForecasts()
		d.defaultTask.saveState()
		switch {
		case ctx.Err() != nil || d.isAtMonthlyLimit():
		case err != nil:
			d.logger.Error("sync failed", "error", err)
			d.waitAfterSyncFailure(ctx, err, failureCount)
			failureCount++
		default:
			d.logger.Debug("round ended", "round", round)
			afterRound, failureCount = round, 0
		}
	}
	workers.Wait()
	if d.config.MonthlyByteLimit > 0 {
		_ = d.defaultTask.writeLastState(true) // After a failure, the saved count keeps its margin.
	}
	return errors.Join(d.client.Close(), d.lock.Close())
}

// runNextRound waits for a round after afterRound, performs it and returns its number.
func (d *Daemon) runNextRound(ctx context.Context, afterRound uint64) (uint64, error) {
	result, err := d.client.WaitForCheckIn(ctx, afterRound)
	if err != nil {
		return 0, err
	}
	view := result.View
	d.metrics.round.Set(float64(view.GetRound().Number))
	if d.isAtMonthlyLimit() {
		return 0, errMonthlyLimit
	}
	round := view.GetRound().Number
	if view, err := d.defaultTask.loadView(ctx); err == nil {
		d.defaultTask.updateTrainerSettings(ctx, view)
	}
	if hasPendingUpdate := d.resendPendingUpdate(ctx, round); !hasPendingUpdate && !d.files.hasReceipt(round) {
		d.contributeIfSampled(ctx, view)
	}
	d.runBackgroundWork(ctx, round)
	return round, nil
}
