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
//
// A name with ".backup" is a copy. Every damaged file but the key is restored from its copy or
// fetched again.
//
// One goroutine runs the rounds, one at a time, and between them the tasks that a sampled round
// preempts. Others write the forecast, save the traffic count and restore the model from its copy.
package unit

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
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
	Key     *protocol.PrivateKey
	Trainer trainer.Trainer
	// Source is that of Trainer, or nil if its data is no sensor file. With a source, the unit
	// masks its loss, and keeps a forecast at ForecastPath if Trainer is a trainer.Forecaster.
	Source       privacy.Source
	ForecastPath string

	// Mirrors, PreferredDepots, DialContext and DialDatagram are passed to the light client.
	Mirrors         []string
	PreferredDepots []int
	DialContext     func(ctx context.Context, network, address string) (net.Conn, error)
	DialDatagram    func(ctx context.Context, network, address string) (net.Conn, error)
	// Observer, unless nil, receives the events of the light client.
	Observer func(client.Event)

	// ModelPath is the safetensors file that holds the released model. By default its
	// weights are those of the 8-bit copy, which units have scored.
	ModelPath string
	// IsModelExact installs the float32 model whose hash is on the ledger, which is four
	// times the download.
	IsModelExact bool
	// PinnedRound keeps the exact model after that round at ModelPath. Round 0 is the genesis.
	PinnedRound *uint64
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

// Daemon is a unit.
type Daemon struct {
	config  Config
	logger  *slog.Logger
	files   *directory
	lock    io.Closer
	client  *client.Client
	metrics *metrics
	quota   quota
	outages outageLog
	scorer  training.Scorer
	copies  training.CopyCache
	state   state
	// frozenBases has an element for each base that the unit has needed since its start, and has not deleted.
	frozenBases map[protocol.Hash]*baseProgress

	// lastState is the copy of state that other goroutines save.
	lastState      state
	lastStateMutex sync.Mutex
	// modelFileMutex is held while ModelPath is replaced, and is locked before lastStateMutex.
	modelFileMutex sync.Mutex

	ledgerTime       ledgerTime
	forecastSettings atomic.Pointer[trainerSettings]
	forecastRequests chan struct{}
	// isEnrolled tells that three stores have accepted a report since the start, so an honest one knows the key as active.
	isEnrolled atomic.Bool

	// downloadDuration is that of the base model of the current round.
	downloadDuration time.Duration
	// downloadSize is the number of bytes received during downloadDuration.
	downloadSize int
	// modelConfig caches the configuration of a model, because the client caches only one.
	modelConfig *protocol.Config
	// refusingRegistry is the hash of the unit registry in which this unit is not active.
	refusingRegistry protocol.Hash
	// lastUpdateRound is the round to which a pending update most likely belongs.
	lastUpdateRound uint64
	// scrubbedRound is the round of the receipt that was verified last.
	scrubbedRound uint64
	reporter      reporter
	installRetry  installRetry
	background    background
	override      releaseOverride
	// abandonedOverrideRound is that of an override whose model the unit could not install.
	abandonedOverrideRound uint64
	// lostModel is the hash of a damaged model file that no download can restore.
	lostModel protocol.Hash
	// partialDownload is the download that a sampled round preempted last.
	partialDownload client.PartialDownload
	// unsavedFiles holds, by hash, the verified downloads that are still needed and are not on the disk.
	unsavedFiles map[protocol.Hash][]byte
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
	config.ModelPath = cmp.Or(config.ModelPath, files.GetPath(modelFileName))
	config.ForecastPath = cmp.Or(config.ForecastPath, files.GetPath(forecastFileName))
	// The role is that of a light client, so that readers accept the directory of a stopped unit.
	lock, err := vfs.OpenDataDirectory(config.FS, config.Directory, durable.RoleClient, config.Network.ID)
	if err != nil {
		return nil, err
	}
	d := &Daemon{config: config, files: files, lock: lock, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	d.metrics, d.unsavedFiles = newMetrics(config.Registerer), map[protocol.Hash][]byte{}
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
	err = errors.Join(d.makeModelDirectory(d.config.FS.PathDir(d.config.ModelPath)), vfs.MakeDirectory(d.config.FS, d.files.GetPath(receiptDirectoryName)))
	if err != nil {
		return err
	}
	d.addPermissions(d.config.ModelPath, modelPermissions)
	var damageErr error
	if d.state, damageErr, err = d.files.readState(); err != nil {
		return err
	} else if damageErr != nil {
		d.reportDamage(damageErr)
	}
	if err := d.files.checkPendingVersion(d.config.Network.ID); err != nil {
		return err
	}
	d.client, err = client.Open(d.config.Network, client.Options{
		Storage: d.files, Mirrors: d.config.Mirrors, PreferredDepots: d.config.PreferredDepots,
		DialContext: d.config.DialContext, Observer: d.observeEvent, UnitKey: d.config.Key, ResetDamagedState: true,
		FindLastReceipt: d.findLastReceipt, DialDatagram: d.config.DialDatagram,
	})
	d.scorer = training.Scorer{Client: d.client, Trainer: d.config.Trainer, LoadCopy: d.loadCopy}
	d.copies = training.CopyCache{Task: d.client.SelectTask(protocol.DefaultTask), Storage: copyFile{d, lastCopyFileName}}
	d.frozenBases = map[protocol.Hash]*baseProgress{}
	d.quota.initialize(d.client, d.config.MonthlyByteLimit, &d.state)
	d.lastState = d.state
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
		storedTime := max(view.GetWallTime(), d.state.Usage.BlockTime)
		d.ledgerTime.storedBounds, d.ledgerTime.startTime = timeBounds{earliest: storedTime.ToTime()}, time.Now()
	}
	d.forecastRequests = make(chan struct{}, 1)
	genesis := &d.config.Network.Genesis.Config.Parameters
	d.forecastSettings.Store(new(cmp.Or(d.state.Trainer, trainerSettings{TimeZone: genesis.TimeZone, Config: genesis.TrainerConfig})))
	if source, hasLog := d.config.Source.(*privacy.LogSource); hasLog {
		source.IsEnrolled = d.isEnrolled.Load
	}
	couldPredict := d.state.CanPredict
	var tasks sync.WaitGroup
	tasks.Go(func() { d.writeForecasts(ctx, couldPredict) })
	tasks.Go(func() { d.checkOwnClock(ctx) })
	tasks.Go(func() { d.watchUsage(ctx) })
	tasks.Go(func() { d.watchModelFile(ctx) })
	afterRound, failureCount := uint64(0), 0
	for ctx.Err() == nil {
		if d.isAtMonthlyLimit() {
			d.waitForNextMonth(ctx)
			continue
		}
		stepContext, endStep := d.quota.startStep(ctx)
		round, err := d.runNextRound(stepContext, afterRound)
		endStep()
		d.requestForecast()
		d.saveState()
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
	tasks.Wait()
	if d.config.MonthlyByteLimit > 0 {
		_ = d.writeLastState(true) // After a failure, the saved count keeps its margin.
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
	d.updateTrainerSettings(ctx, view)
	hasPendingUpdate := d.resendPendingUpdate(ctx, view.GetRound().Number)
	if round := view.GetRound(); round.IsSampled(d.GetPublicKey()) && !hasPendingUpdate && !d.files.hasReceipt(round.Number) {
		d.recordOutcome(round.Number, d.contributeUpdate(ctx, view))
		debug.FreeOSMemory()
	}
	d.runBackgroundTasks(ctx, view.GetRound().Number)
	return view.GetRound().Number, nil
}
