// Package localledger keeps a store's verified copy of the ledger, and submits entries to the
// validators.
//
// A Ledger follows f + 1 validator feeds at once, its own depot's and f others, and
// applies whichever copy of a block arrives first. One of three depots is honest, so a
// dead, stale or withholding validator delays nothing and need not be detected in time.
// When no feed makes progress, it polls other stores and the configured mirror URLs.
//
// Two positions are published. A View is the last durable block with a commit
// certificate, and drives the store's own work. A Head is the last checkpoint with five
// signatures, and bounds what readers are served.
//
// All methods are safe for concurrent use, and published values are immutable.
package localledger

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures a Ledger.
type Options struct {
	Network *protocol.Network
	// DB is written only by the local ledger. The caller closes it after Run has returned.
	DB *ledgerdb.DB
	// Key is the store key of the depot.
	Key   *protocol.PrivateKey
	Stack transport.Stack
	// MirrorURLs are further sources of blocks. A new store needs one if no address of the
	// genesis file is still in use.
	MirrorURLs []string
	// SuccessorTargets are stores that only the blocks beyond DB name. They are polled like MirrorURLs.
	SuccessorTargets []transport.Target
	// WriteEvidence durably stores an evidence file under name. It may be nil.
	WriteEvidence func(name string, data []byte) error
	// IsDiskFull reports whether DB must not grow. It may be nil.
	IsDiskFull func() bool
	// OnValidProposal receives the action of each proposal that passes CheckProposal. It may be nil.
	OnValidProposal func(*protocol.Action)
	// Now, Logger and Registerer may be nil.
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Ledger follows the ledger.
type Ledger struct {
	options       Options
	mirrorTargets []transport.Target
	metrics       *metrics
	startTime     time.Time
	deliveries    chan delivery
	syncer        *ledgersync.Syncer
	// skips announces that the database has skipped to a snapshot.
	skips notify.Signal
	// The first f + 1 feeds are in use, so one of them follows an honest validator.
	feeds          [maxFeedCount]feedState
	validatorFault atomic.Pointer[string]
	// validatorClockStep holds the milliseconds of a clock step that the own validator ignores, or zero unless that is ready.
	validatorClockStep atomic.Int64
	// hasValidatorStarted is false until the own validator has caught up with four peers. Before that, its idle feed proves nothing.
	hasValidatorStarted atomic.Bool
	// These fields belong to the goroutine that applies deliveries. conflict is the first
	// validly signed checkpoint of another history.
	chain           *chain.Chain
	retention       *retentionTracker
	conflict        *protocol.SignedCheckpoint
	isEvidenceSaved bool

	view atomic.Pointer[View]
	head atomic.Pointer[Head]
	// retainedRounds belongs to the view.
	retainedRounds atomic.Pointer[Retention]
	// unstored is nil unless the disk is full, and lastUnstored is the highest snapshot that it has held.
	unstored     atomic.Pointer[UnstoredLedger]
	lastUnstored atomic.Pointer[chain.Snapshot]
	growth       growthMeter
	// clockMatch is nil until a block has matched the clock.
	clockMatch atomic.Pointer[clockMatch]

	// publishMutex makes a subscription atomic with respect to a new view.
	publishMutex sync.Mutex
	subscribers  []func(*chain.Result)

	updatesMutex sync.RWMutex
	// updates indexes the updates of the view.
	updates       map[updateID]*chain.Update
	updateWaiters map[updateID]*updateWaiter
}

// New loads the stored ledger. The local ledger serves it at once, and advances during Run.
func New(options Options) (*Ledger, error) {
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.IsDiskFull == nil {
		options.IsDiskFull = func() bool { return false }
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	l := &Ledger{
		options:       options,
		startTime:     time.Now(),
		deliveries:    make(chan delivery, maxGroupLength),
		updates:       map[updateID]*chain.Update{},
		updateWaiters: map[updateID]*updateWaiter{},
	}
	for _, url := range options.MirrorURLs {
		target, err := transport.ParseMirrorTarget(url)
		if err != nil {
			return nil, err
		}
		l.mirrorTargets = append(l.mirrorTargets, target)
	}
	if err := l.loadChain(); err != nil {
		return nil, err
	}
	l.restoreView()
	l.validatorFault.Store(new(""))
	l.head.Store(newEmptyHead())
	if err := l.publishHead(); err != nil {
		return nil, err
	}
	l.metrics = newMetrics(l)
	l.syncer = ledgersync.New(ledgersync.Options{
		Network: options.Network, DB: options.DB, Key: options.Key, Stack: options.Stack, Mirrors: l.mirrorTargets,
		DeliverBlocks: l.deliverLocalBlocks,
		Now:           options.Now, Logger: options.Logger, Registerer: options.Registerer,
	})
	return l, nil
}

// Run follows the ledger until ctx is done. It fails only if the database does.
func (l *Ledger) Run(ctx context.Context) error {
	client := l.newClient()
	defer client.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return l.applyDeliveries(ctx) })
	var sources sync.WaitGroup
	defer sources.Wait()
	for feedIndex := range len(l.feeds) {
		sources.Go(func() { l.followFeeds(ctx, client, feedIndex) })
	}
	sources.Go(func() { l.pollStores(ctx, client) })
	sources.Go(func() { l.syncer.Run(ctx) })
	sources.Go(func() { l.pollValidatorReadiness(ctx) })
	return group.Wait()
}

func (l *Ledger) newClient() *httpclient.Client {
	return httpclient.New(l.options.Stack, httpclient.Options{Key: l.options.Key, MaxConnectionsPerHost: len(l.feeds), StallTimeout: stallTimeout})
}

// GetNetwork returns the genesis file.
func (l *Ledger) GetNetwork() *protocol.Network { return l.options.Network }

// GetDB returns the database, for reading.
func (l *Ledger) GetDB() *ledgerdb.DB { return l.options.DB }

// Status describes the progress of a local ledger.
type Status struct {
	// IsCatchingUp is true unless the last block is recent and from after the start of the local ledger,
	// or the feeds have recently reported that they have no later one.
	IsCatchingUp bool
	// IsValidatorReachable tells whether the feed of the depot's own validator is connected.
	IsValidatorReachable bool
	CheckpointSize       uint64
	// ValidatorDamagedDatabaseCount is what that validator last reported.
	ValidatorDamagedDatabaseCount int
	// ValidatorFault is empty unless that validator reports that it is not ready.
	ValidatorFault string
	// Validator is what that validator runs, or nil.
	Validator *protocol.Software
	// IgnoredClockStep is a forward step of the wall clock that the last block does not reflect.
	IgnoredClockStep protocol.Milliseconds
}

// isCurrent reports whether the stored ledger is known to be at most maxBlockAge behind.
func (l *Ledger) isCurrent() bool {
	header, now := &l.GetSnapshot().Header, l.options.Now()
	var idleCount, endCount int
	feedCount := l.GetLatestSnapshot().GetCommittee().GetWeakQuorum()
	for feedIndex := range feedCount {
		isRecent := func(event *heartbeat) bool {
			return event != nil && event.height <= header.Height && now.Sub(event.time) <= maxBlockAge && l.GetUnstoredLedger() == nil
		}
		feed := &l.feeds[feedIndex]
		if idle := feed.lastHeartbeat.Load(); isRecent(idle) && idle.height == header.Height {
			idleCount++
		}
		if isRecent(feed.lastEnd.Load()) || isRecent(feed.appliedEnd.Load()) {
			endCount++
		}
	}
	latest := l.GetLatestSnapshot()
	wallTime, step := l.readClock(latest)
	if header.Time > wallTime.Add(latest.State.TimeOffset-step+protocol.NewMilliseconds(maxBlockAge)) {
		return endCount >= feedCount-1 // The clock is behind, so it tells nothing about the block's age.
	}
	if l.clockMatch.Load() == nil && l.measureClockStep() > 0 && endCount >= feedCount-1 {
		return true // The local ledger started after a clock step, and only its validator tells that the block is recent.
	}
	return idleCount == feedCount && l.hasValidatorStarted.Load() || l.GetLedgerTime().Sub(header.Time.ToTime()) <= min(maxBlockAge, time.Since(l.startTime))
}

// GetStatus returns the current status.
func (l *Ledger) GetStatus() Status {
	_, isMember := l.GetSnapshot().StoreKeys.FindDepot(l.options.Key.GetPublicKey())
	var damagedCount int
	if isMember {
		damagedCount = int(l.feeds[ownFeedIndex].damagedCount.Load())
	}
	return Status{
		ValidatorDamagedDatabaseCount: damagedCount, IgnoredClockStep: l.measureClockStep(),

		IsCatchingUp:         !l.isCurrent(),
		IsValidatorReachable: isMember && l.feeds[ownFeedIndex].isConnected.Load(),
		ValidatorFault:       *l.validatorFault.Load(),
		CheckpointSize:       l.GetHead().GetSize(),
		Validator:            l.feeds[ownFeedIndex].software.Load(),
	}
}
