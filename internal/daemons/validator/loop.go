package validator

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/daemons/validator/votelog"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/protocol"
)

// input is a message that awaits the engine. It holds size units of quota.
type input struct {
	sender  protocol.PublicKey
	message *engine.Message
	quota   *semaphore.Weighted
	size    int64
}

// enqueueInput blocks while the source has used up its quota.
func (v *Validator) enqueueInput(ctx context.Context, sender protocol.PublicKey, message *engine.Message, quota *semaphore.Weighted, size int) error {
	queued := input{sender: sender, message: message, quota: quota, size: int64(max(size, minInputSize))}
	if err := quota.Acquire(ctx, queued.size); err != nil {
		return err
	}
	select {
	case v.inputs <- queued:
		return nil
	case <-ctx.Done():
		quota.Release(queued.size)
		return ctx.Err()
	}
}

func (v *Validator) runEngine(ctx context.Context, startReceiver func(*link)) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var sends []engine.Send
	for {
		v.observeTransfers()
		ready, err := v.engine.Step(v.readClocks())
		if err == nil {
			err = v.persistWrites(ready)
		}
		if err != nil {
			return err
		}
		if ready.Peers != nil {
			v.replaceLinks(ctx, ready.Peers, startReceiver)
		}
		sends = append(sends, ready.Sends...)
		v.reportEvents(ready)
		v.publishState()
		if len(ready.Commits) > 0 {
			continue // The next step signs the checkpoint, which shares a write with the commit certificate.
		}
		v.transmitSends(sends)
		sends = nil
		timer.Reset(ready.Wakeup - time.Since(v.startTime))
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case write := <-v.syncer.GetWrites():
			if err := v.executeWrite(write); err != nil {
				return err
			}
		case first := <-v.inputs:
			v.applyInput(first)
		}
		for range len(v.inputs) {
			v.applyInput(<-v.inputs)
		}
	}
}

func (v *Validator) executeWrite(write ledgersync.Write) error {
	if hasAdvanced, err := write(); err != nil || !hasAdvanced {
		return err
	}
	v.verifier.clearCaches() // The new engine has none of the pending updates.
	return v.startEngine()
}

func (v *Validator) applyInput(queued input) {
	defer queued.quota.Release(queued.size)
	message := queued.message
	if v.config.Interceptor != nil {
		message = v.config.Interceptor.InterceptReceive(queued.sender, message)
		if message == nil {
			return
		}
	}
	if depotIndex, isStore := v.engine.GetSnapshot().StoreKeys.FindDepot(queued.sender); isStore {
		v.engine.Submit(v.readClocks(), depotIndex, message.Entries)
	} else {
		v.engine.Receive(v.readClocks(), queued.sender, message)
	}
	for _, entry := range message.Entries {
		if entry.Update != nil && v.engine.IsUpdatePending(&entry.Update.Envelope.Envelope) {
			v.verifier.markUpdateKnown(&entry.Update.Envelope.Envelope)
		}
	}
}

func (v *Validator) persistWrites(ready *engine.Ready) error {
	if len(ready.Commits) == 0 && ready.SigningRecord == nil {
		return nil
	}
	defer prometheus.NewTimer(v.metrics.writeDuration).ObserveDuration()
	if err := v.writeLedger(ready); err != nil || ready.SigningRecord == nil {
		return err
	}
	return v.votes.AppendChange(&votelog.Content{SigningRecord: *ready.SigningRecord, Records: ready.Records})
}

func (v *Validator) writeLedger(ready *engine.Ready) error {
	if len(ready.Commits) == 0 {
		return nil
	}
	batch := v.db.NewBatch()
	for _, commit := range ready.Commits {
		batch.AppendBlock(commit.Result, commit.Certificate)
		if commit.Result.PrepareSample != nil {
			go commit.Result.PrepareSample()
		}
	}
	if ready.Checkpoint != nil {
		batch.PutCheckpoint(ready.Checkpoint)
	}
	if err := batch.Commit(); err != nil {
		return fmt.Errorf("write ledger at height %d: %w", v.db.GetSize(), err)
	}
	return nil
}

// transmitSends queues all messages before it wakes the writers, so that each peer gets one write.
func (v *Validator) transmitSends(sends []engine.Send) {
	for _, send := range sends {
		if v.config.Interceptor == nil {
			v.enqueueMessage(send.Message, send.To...)
			continue
		}
		for _, recipient := range send.To {
			v.config.Interceptor.InterceptSend(recipient, send.Message, func(recipient protocol.PublicKey, message *engine.Message) {
				v.enqueueMessage(message, recipient)
				v.wakeWriters()
			})
		}
	}
	v.wakeWriters()
}

func (v *Validator) enqueueMessage(message *engine.Message, recipients ...protocol.PublicKey) {
	outgoing := newOutgoingMessage(message)
	for _, recipient := range recipients {
		if peerLink := v.findLink(recipient); peerLink != nil {
			if queue := peerLink.outgoing.Load(); queue != nil && !queue.enqueueMessage(outgoing) {
				v.metrics.droppedMessages.Inc()
			}
		}
	}
}

func (v *Validator) reportEvents(ready *engine.Ready) {
	for _, commit := range ready.Commits {
		for _, update := range commit.Result.Updates {
			v.verifier.markUpdateKnown(&update.Certificate.Envelope.Envelope)
		}
		if commit.Result.HasOpenedRound {
			v.verifier.clearCaches()
		}
		v.metrics.committedEntries.Add(float64(len(commit.Result.Block.Entries)))
		if commit.Certificate.Vote.View > 1 {
			v.metrics.viewChanges.Inc()
		}
	}
	for _, equivocation := range ready.Equivocations {
		v.metrics.equivocations.Inc()
		vote := &equivocation.First.Vote
		v.config.Logger.Warn("validator signed conflicting votes", "depot_index", equivocation.DepotIndex, "height", vote.Height, "view", vote.View,
			"first_vote", hex.EncodeToString(protocol.Encode(&equivocation.First)),
			"second_vote", hex.EncodeToString(protocol.Encode(&equivocation.Second)))
	}
}

// ledgerView is the immutable, durable state that connections read.
type ledgerView struct {
	snapshot *chain.Snapshot
	// checkpoint may be nil.
	checkpoint *protocol.SignedCheckpoint
	// replaced is closed when a newer view exists.
	replaced chan struct{}
}

func (v *Validator) publishState() {
	snapshot, checkpoint := v.engine.GetSnapshot(), v.engine.GetCheckpoint()
	if previous := v.view.Load(); previous == nil || previous.snapshot != snapshot || previous.checkpoint != checkpoint {
		v.view.Store(&ledgerView{snapshot: snapshot, checkpoint: checkpoint, replaced: make(chan struct{})})
		if previous != nil {
			close(previous.replaced)
		}
		if err := snapshot.Governance.Upgrade.CheckSupport(); err != nil && (previous == nil || previous.snapshot.Governance.Upgrade != snapshot.Governance.Upgrade) {
			v.config.Logger.Error("this validator needs a newer release", "error", err)
		}
	}
	status := v.engine.GetStatus()
	v.statusTime.Store(int64(time.Since(v.startTime)))
	v.metrics.setStatus(&status)
	v.metrics.ignoredClockStep.Set(float64(v.engine.GetIgnoredClockStep()) / 1000)
	if previous := v.status.Swap(&status); previous == nil || previous.Mode != status.Mode || previous.IsReady != status.IsReady {
		v.config.Logger.Info("validator state changed", "mode", status.Mode, "ready", status.IsReady, "height", status.Height,
			"live_peer_count", status.LivePeerCount)
	}
}
