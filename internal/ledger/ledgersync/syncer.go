// Package ledgersync keeps the ledger database of a validator or store intact and complete.
//
//   - It scrubs the database. After damage, it builds a replacement from a sync point of the current
//     round and exchanges the two at the same height, so the daemon neither stops nor goes backward.
//   - If the daemon is far behind, it skips to a sync point, which it verifies as a light client does.
//   - Otherwise, it appends the blocks of its damaged copies. A validator that its peers do not
//     advance also appends those of the stores.
//   - A sync point leaves a gap in the history. It fills that by replaying the blocks, from the damaged
//     copies where they are readable, and otherwise from other depots. Meanwhile a store copies the summaries and
//     manifests of the gap, newest first, so that it can restore and serve their content.
//
// The database keeps its single writer: the daemon's writing goroutine executes each Write that it
// receives from GetWrites.
package ledgersync

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures a Syncer.
type Options struct {
	Network *protocol.Network
	DB      *ledgerdb.DB
	// Key is the validator or store key, with which feeds are requested.
	Key   *protocol.PrivateKey
	Stack transport.Stack
	// Mirrors are sources in addition to the stores of the roster.
	Mirrors []transport.Target
	// BootstrapValidators name their own stores, which become sources once the database is behind.
	BootstrapValidators []transport.Target
	// DeliverBlocks is nil for a validator. A store appends blocks, and follows other stores, by itself.
	// The call returns once it has applied or refused the unverified blocks.
	DeliverBlocks func(context.Context, []*protocol.CommittedBlock) error
	// Now decides only when to look for a sync point or for the blocks of the stores.
	Now    func() time.Time
	Logger *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Write changes the database. If hasAdvanced is set, the database has new last blocks, and the caller
// must load its chain again. An error means that the database has failed.
type Write func() (hasAdvanced bool, err error)

// Syncer maintains one database.
type Syncer struct {
	options Options
	db      *ledgerdb.DB
	sources *sources
	writes  chan Write
	// previousSize is the size of the database at the end of the previous step.
	previousSize uint64
}

// New returns a syncer, which works during Run.
func New(options Options) *Syncer {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	addGauge := func(name, help string, getValue func(ledgerdb.Health) float64) {
		promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "fedledger_ledger_" + name, Help: help},
			func() float64 { return getValue(options.DB.GetHealth()) })
	}
	addGauge("missing_blocks", "Older blocks that are still to be fetched after a start from a snapshot.",
		func(health ledgerdb.Health) float64 { return float64(health.MissingBlockCount) })
	addGauge("damaged_databases", "Damaged ledger databases in the data directory, in use or set aside.",
		func(health ledgerdb.Health) float64 { return float64(health.CountDamagedDatabases()) })
	return &Syncer{options: options, db: options.DB, writes: make(chan Write)}
}

// GetWrites returns the writes that the writing goroutine must execute while it has no open batch.
func (s *Syncer) GetWrites() <-chan Write { return s.writes }

// Run works until ctx is done.
func (s *Syncer) Run(ctx context.Context) {
	s.sources = newSources(&s.options)
	defer s.sources.client.Close()
	defer s.sources.closeDamagedCopies()
	var scrubber sync.WaitGroup
	defer scrubber.Wait()
	scrubber.Go(func() { s.scrubDatabase(ctx) })
	if s.options.DeliverBlocks != nil {
		scrubber.Go(func() { s.copyRetainedRounds(ctx) })
	}
	for failureIndex := 0; ctx.Err() == nil; failureIndex++ {
		damaged := s.db.WatchDamage()
		if s.db.GetHealth().IsDamaged {
			damaged = nil
		}
		hasChanged, err := s.runStep(ctx)
		if err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("rebuild of the ledger database is delayed", "error", err)
		}
		if hasChanged {
			failureIndex = -1
			continue
		}
		select {
		case <-ctx.Done():
		case <-damaged:
		case <-time.After(flow.Backoff{Min: minRetryDelay, Max: maxRetryDelay}.GetDelay(failureIndex)):
		}
	}
}

// runStep does the most urgent work.
func (s *Syncer) runStep(ctx context.Context) (hasChanged bool, err error) {
	defer func() { s.previousSize = s.db.GetSize() }()
	health := s.db.GetHealth()
	isBehind := !health.IsDamaged && s.isLastBlockOld()
	if !health.IsDamaged && !isBehind && health.MissingBlockCount == 0 {
		s.sources.closeDamagedCopies()
		return false, nil
	}
	s.sources.openDamagedCopies(health.DamagedCopyCount)
	if health.IsDamaged {
		err := s.replaceDatabase(ctx)
		return err == nil, err
	}
	if isBehind {
		s.sources.findBootstrapStores(ctx)
		if hasSkipped, err := s.skipToSyncPoint(ctx); hasSkipped {
			return true, nil
		} else if err != nil { // It is usual in a network that is new or stalled.
			s.options.Logger.Debug("no snapshot is available", "error", err)
		}
		if s.appendLocalBlocks(ctx) {
			return true, nil
		}
	}
	if isBehind && s.options.DeliverBlocks == nil && s.db.GetSize() == s.previousSize {
		if hasAppended, err := s.appendStoredBlocks(ctx); hasAppended {
			return true, nil
		} else if err != nil {
			s.options.Logger.Debug("no store has later blocks", "error", err)
		}
	}
	return s.fillGap(ctx)
}

func (s *Syncer) isLastBlockOld() bool {
	header, state, err := s.db.GetHeaderAndState(s.db.GetSize() - 1)
	return err == nil && s.options.Now().Sub(header.Time.Add(-state.TimeOffset).ToTime()).Abs() > maxCurrentBlockAge
}

// executeWrite runs write on the writing goroutine. Its error also stops the daemon.
func (s *Syncer) executeWrite(ctx context.Context, write func() error) error {
	result := make(chan error, 1)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case s.writes <- func() (bool, error) {
		size := s.db.GetSize()
		err := write()
		result <- err
		return s.db.GetSize() > size, err
	}:
		return <-result
	}
}

func (s *Syncer) scrubDatabase(ctx context.Context) {
	for interval := minScrubInterval; notify.WaitForDuration(ctx, interval) == nil; {
		startTime := time.Now()
		// It fails only with ctx or during a replacement.
		_ = s.db.Scrub(ctx, func(size int) error {
			return notify.WaitForDuration(ctx, time.Duration(size)*time.Second/scrubBytesPerSecond)
		})
		interval = min(max(scrubIntervalFactor*time.Since(startTime), minScrubInterval), maxScrubInterval)
	}
}

// waitForBulkWrite waits for the compactions of db, and fails if its disk is full.
func waitForBulkWrite(ctx context.Context, db *ledgerdb.DB) error {
	for {
		if err := db.CheckBulkWrite(); protocol.GetErrorCode(err) != protocol.CodeOverloaded || db.GetHealth().IsDamaged {
			return err
		}
		if err := notify.WaitForDuration(ctx, backlogDelay); err != nil {
			return err
		}
	}
}
