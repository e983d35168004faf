package validator

import (
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/protocol"
)

// diskWriter executes an engine.WriteQueue, with one goroutine for each write in progress. Only the engine's
// goroutine calls its methods.
type diskWriter struct {
	validator *Validator
	queue     engine.WriteQueue
	// results has room for the writes of both files, so no write waits for the engine.
	results    chan writeResult
	goroutines sync.WaitGroup
}

// writeResult is the end of one write. finish tells the queue.
type writeResult struct {
	finish func()
	err    error
}

func newDiskWriter(v *Validator) *diskWriter {
	return &diskWriter{validator: v, results: make(chan writeResult, 2)}
}

// startWrites starts the writes that are due.
func (w *diskWriter) startWrites() {
	if commits, checkpoint := w.queue.StartLedgerWrite(); len(commits) > 0 {
		finish := func() {
			w.queue.FinishLedgerWrite()
			w.validator.engine.MarkStored(commits)
		}
		w.startWrite(finish, func() error { return w.validator.writeLedger(commits, checkpoint) })
	}
	if changes, isDue := w.queue.StartVoteLogWrite(); isDue {
		w.startWrite(w.queue.FinishVoteLogWrite, func() error { return w.validator.votes.Write(changes...) })
	}
}

func (w *diskWriter) startWrite(finish func(), write func() error) {
	w.goroutines.Go(func() {
		defer prometheus.NewTimer(w.validator.metrics.writeDuration).ObserveDuration()
		w.results <- writeResult{finish, write()}
	})
}

// applyResult returns the error of a failed write, after which no further step may complete.
func (w *diskWriter) applyResult(result writeResult) error {
	if result.err == nil {
		result.finish()
	}
	return result.err
}

func (v *Validator) writeLedger(commits []engine.Commit, checkpoint *protocol.SignedCheckpoint) error {
	batch := v.db.NewBatch()
	for _, commit := range commits {
		batch.AppendBlock(commit.Result, commit.Certificate)
		if commit.Result.PrepareSample != nil {
			go commit.Result.PrepareSample()
		}
	}
	if checkpoint != nil {
		batch.PutCheckpoint(checkpoint)
	}
	if err := batch.Commit(); err != nil {
		return fmt.Errorf("write ledger at height %d: %w", v.db.GetSize(), err)
	}
	return nil
}
