package localledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// source is one connection to an untrusted origin of blocks and checkpoints.
type source struct {
	target transport.Target
	// disconnect ends the connection.
	disconnect context.CancelCauseFunc
	// queuedSize bounds the memory of the source's unapplied items.
	queuedSize *semaphore.Weighted
	// isRejected is set by the applying goroutine, which then ignores the source.
	isRejected bool
	// isAhead is set by the same goroutine if the source has delivered an item that was not stored.
	isAhead bool
}

// newSource returns a source that also ends when the database skips the blocks that it would deliver.
func (l *Ledger) newSource(ctx context.Context, target transport.Target) (context.Context, *source) {
	ctx, disconnect := context.WithCancelCause(ctx)
	skipped := l.skips.Watch()
	go func() { disconnect(notify.WaitForChannel(ctx, skipped)) }()
	return ctx, &source{target: target, disconnect: disconnect, queuedSize: semaphore.NewWeighted(maxQueuedSize)}
}

// delivery is an unverified item.
type delivery struct {
	httpapi.FeedItem
	source *source
	size   int64
	// certifiedBy is the validator set for which the certificate of Block is known to be valid.
	certifiedBy *protocol.ValidatorSet
}

// deliverItem queues item, whose encoding has size bytes.
func (l *Ledger) deliverItem(ctx context.Context, origin *source, item httpapi.FeedItem, size int) error {
	if err := origin.queuedSize.Acquire(ctx, int64(size)); err != nil {
		return err
	}
	select {
	case l.deliveries <- delivery{FeedItem: item, source: origin, size: int64(size)}:
		return nil
	case <-ctx.Done():
		origin.queuedSize.Release(int64(size))
		return ctx.Err()
	}
}

// waitUntilApplied waits until every delivered item has been applied or rejected.
func (s *source) waitUntilApplied(ctx context.Context) error {
	if err := s.queuedSize.Acquire(ctx, maxQueuedSize); err != nil {
		return context.Cause(ctx)
	}
	s.queuedSize.Release(maxQueuedSize)
	return nil
}

// applyDeliveries applies all queued items as one group, so that a local ledger that is catching
// up shares each fsync among many blocks, and one that is current adds no delay.
func (l *Ledger) applyDeliveries(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case write := <-l.syncer.GetWrites():
			if err := l.executeWrite(write); err != nil {
				return err
			}
		case first := <-l.deliveries:
			if err := l.applyGroup(ctx, l.collectGroup(first)); err != nil || ctx.Err() != nil {
				return err
			}
		}
	}
}

// collectGroup returns first and the queued items.
func (l *Ledger) collectGroup(first delivery) []delivery {
	group := []delivery{first}
	for range len(l.deliveries) {
		group = append(group, <-l.deliveries)
	}
	return group
}

func (l *Ledger) applyGroup(ctx context.Context, group []delivery) error {
	if l.options.IsDiskFull() {
		return l.followWithoutStoring(ctx, group)
	}
	defer freeGroup(group)
	for _, item := range group {
		if item.source.isAhead {
			item.source.restart()
		}
	}
	if err := l.applyBlocks(group); err != nil {
		return err
	}
	return l.applyCheckpoints(group)
}

func freeGroup(group []delivery) {
	for _, item := range group {
		item.source.queuedSize.Release(item.size)
	}
}

func (l *Ledger) rejectSource(origin *source, err error) {
	origin.isRejected = true
	origin.disconnect(err)
	l.metrics.rejectedItems.Inc()
	l.options.Logger.Warn("ledger source sent an invalid item", "source", origin.target.URL, "error", err)
}

// verifyCertificates verifies the first copy of each expected block on all cores, because
// signatures dominate the time to catch up. verifyBlock repeats a check that failed, or
// that used the keys from before a validator change.
func (l *Ledger) verifyCertificates(group []delivery) {
	snapshot := l.chain.GetSnapshot()
	nextHeight := snapshot.Header.Height + 1
	var verifications sync.WaitGroup
	defer verifications.Wait()
	for index := range group {
		if item := &group[index]; item.Block != nil && item.Block.Block.Header.Height == nextHeight {
			nextHeight++
			verifications.Go(func() {
				if item.Block.VerifyCertificate(snapshot.NetworkID, &snapshot.Validators.Keys) == nil {
					item.certifiedBy = &snapshot.Validators
				}
			})
		}
	}
}

// verifyBlock trusts the signatures of the entries: the commit certificate includes honest
// validators, who verified them.
func (l *Ledger) verifyBlock(item *delivery) (*chain.Result, error) {
	if item.certifiedBy != nil && *item.certifiedBy == l.chain.GetSnapshot().Validators {
		return l.chain.Verify(&item.Block.Block, chain.TrustEntrySignatures)
	}
	return l.chain.VerifyCommitted(item.Block, chain.TrustEntrySignatures)
}

// advanceChain commits the valid new blocks of group in memory, and passes each to onCommit.
func (l *Ledger) advanceChain(group []delivery, onCommit func(*chain.Result, *protocol.CommittedBlock)) {
	l.verifyCertificates(group)
	for _, item := range group {
		if item.Block == nil || item.source.isRejected || item.Block.Block.Header.Height <= l.chain.GetSnapshot().Header.Height {
			continue
		}
		result, err := l.verifyBlock(&item)
		if err != nil {
			l.rejectSource(item.source, err)
			continue
		}
		previous := l.chain.GetSnapshot()
		l.growth.addBlock(item.size, protocol.Milliseconds(result.Snapshot.Header.Time-previous.Header.Time), previous.Config.Parameters.RoundPeriod.ToDuration())
		l.chain.Commit(result)
		if result.PrepareSample != nil {
			go result.PrepareSample()
		}
		if err := l.retention.addBlock(result); err != nil && !errors.Is(err, ledgerdb.ErrIncomplete) {
			l.options.Logger.Warn("expiry of content is deferred", "error", err)
		}
		onCommit(result, item.Block)
	}
}

func (l *Ledger) applyBlocks(group []delivery) error {
	batch := l.options.DB.NewBatch()
	var results []*chain.Result
	l.advanceChain(group, func(result *chain.Result, block *protocol.CommittedBlock) {
		batch.AppendBlock(result, &block.Certificate)
		results = append(results, result)
	})
	retained := l.retention.RetainedRounds
	if len(results) > 0 {
		batch.PutMetadata(retainedRoundsName, protocol.Encode(&retained))
	}
	timer := prometheus.NewTimer(l.metrics.commitSeconds)
	if err := batch.Commit(); err != nil || len(results) == 0 {
		return err
	}
	timer.ObserveDuration()
	for _, result := range results {
		if len(result.Updates) > 0 {
			l.options.DB.CacheBlock(result.Block)
		}
	}
	l.retainedRounds.Store(new(l.computeRetention()))
	l.publishView(results)
	return nil
}

// applyCheckpoints verifies only the checkpoints that the database would keep, and those of
// another history. It needs no fsync: their blocks are durable, and any feed repeats a lost one.
func (l *Ledger) applyCheckpoints(group []delivery) error {
	db, latestSize := l.options.DB, l.GetHead().GetSize()
	checkpoints := slices.DeleteFunc(slices.Clone(group), func(item delivery) bool { return item.Checkpoint == nil })
	slices.SortStableFunc(checkpoints, func(a, b delivery) int {
		return cmp.Compare(b.Checkpoint.Checkpoint.Size, a.Checkpoint.Checkpoint.Size)
	})
	for _, item := range checkpoints {
		size := item.Checkpoint.Checkpoint.Size
		if item.source.isRejected || size <= latestSize && l.isPrefix(item.Checkpoint.Checkpoint) {
			continue
		}
		if err := l.verifyCheckpoint(item.Checkpoint); errors.Is(err, ledgerdb.ErrIncomplete) {
			continue
		} else if err != nil {
			l.rejectSource(item.source, err)
			continue
		}
		batch := db.NewBatch()
		batch.PutCheckpoint(item.Checkpoint)
		if err := batch.CommitWithoutSync(); err != nil {
			return err
		}
		latestSize = max(latestSize, size)
	}
	err := l.publishHead()
	l.saveEvidence()
	return err
}

// isPrefix reports whether log is a part of the committed blocks.
func (l *Ledger) isPrefix(log protocol.Checkpoint) bool {
	if head := l.GetHead().Value; head != nil && head.Checkpoint.Checkpoint == log {
		return true
	}
	root, err := checkpoint.ComputeRoot(log.Size, l.options.DB)
	return err == nil && root == log.Root
}

func (l *Ledger) verifyCheckpoint(signed *protocol.SignedCheckpoint) error {
	db, size := l.options.DB, signed.Checkpoint.Size
	if size > db.GetSize() {
		return fmt.Errorf("checkpoint of size %d arrived before the block at height %d", size, db.GetSize())
	}
	if err := db.GetValidatorHistory().VerifyCheckpoint(l.options.Network.ID, signed); err != nil {
		return err
	}
	root, err := checkpoint.ComputeRoot(size, db)
	if err != nil {
		return err
	}
	if root != signed.Checkpoint.Root {
		l.metrics.conflictingCheckpoints.Inc()
		l.conflict = cmp.Or(l.conflict, signed)
		l.options.Logger.Error("validators signed a checkpoint that conflicts with the committed blocks",
			"size", size, "signed_checkpoint", fmt.Sprintf("%x", protocol.Encode(signed)))
		return fmt.Errorf("checkpoint of size %d has root %s, expected %s", size, signed.Checkpoint.Root, root)
	}
	return nil
}
