package validator

import (
	"context"
	"encoding/hex"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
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

func (v *Validator) runEngine(ctx context.Context, startReceiver func(*link)) (err error) {
	writer := newDiskWriter(v)
	defer writer.goroutines.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	// syncerWrite, unless nil, waits for an empty queue, because it uses the database and may replace the engine.
	var syncerWrite ledgersync.Write
	for err == nil {
		sends := v.completeSteps(ctx, &writer.queue, startReceiver)
		if syncerWrite != nil && writer.queue.GetLength() == 0 {
			if err, syncerWrite = v.executeWrite(syncerWrite), nil; err != nil {
				return err
			}
		}
		inputs, syncerWrites, wakeup := v.inputs, v.syncer.GetWrites(), timer.C
		if length := writer.queue.GetLength(); length >= maxQueuedSteps || length > 0 && (syncerWrite != nil || v.getStatusAge() > maxStatusAge) {
			inputs, syncerWrites, wakeup = nil, nil, nil
		} else {
			for range len(v.inputs) {
				v.applyInput(<-v.inputs)
			}
			v.observeTransfers()
			ready, err := v.engine.Step(v.readClocks())
			if err != nil {
				return err
			}
			timer.Reset(ready.Wakeup - time.Since(v.startTime))
			sends = append(sends, writer.queue.AddStep(ready)...)
			sends = append(sends, v.completeSteps(ctx, &writer.queue, startReceiver)...)
		}
		writer.startWrites()
		v.transmitSends(sends)
		select {
		case <-ctx.Done():
			return nil
		case <-wakeup:
		case result := <-writer.results:
			err = writer.applyResult(result)
		case syncerWrite = <-syncerWrites:
		case first := <-inputs:
			v.applyInput(first)
		}
	}
	return err
}

// completeSteps publishes the steps whose writes are durable, and returns their messages.
func (v *Validator) completeSteps(ctx context.Context, queue *engine.WriteQueue, startReceiver func(*link)) (sends []engine.Send) {
	snapshot := v.view.Load().snapshot
	completed := queue.TakeCompleted()
	for _, ready := range completed {
		v.engine.MarkDurable(ready)
		if ready.Peers != nil {
			v.replaceLinks(ctx, ready.Peers, startReceiver)
		}
		if len(ready.Commits) > 0 {
			snapshot = ready.Commits[len(ready.Commits)-1].Result.Snapshot
		}
		sends = append(sends, ready.Sends...)
		v.reportEvents(ready)
	}
	v.publishLedger(snapshot)
	if len(completed) > 0 {
		v.publishStatus(completed[len(completed)-1].Status)
	}
	return sends
}

func (v *Validator) executeWrite(write ledgersync.Write) error {
	if hasAdvanced, err := write(); err != nil || !hasAdvanced {
		return err
	}
	v.verifier.clearCaches() // The new engine has none of the pending updates.
	if err := v.startEngine(); err != nil {
		return err
	}
	v.publishLedger(v.engine.GetSnapshot())
	return nil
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
	var whole *outgoingMessage
	hashed := v.hashProposal(message)
	for _, recipient := range recipients {
		var queue *sendQueue
		if peerLink := v.findLink(recipient); peerLink != nil {
			queue = peerLink.outgoing.Load()
		}
		if queue != nil && queue.acceptsCompact && hashed != nil {
			queue.enqueueMessage(hashed.first) // Only small messages fill a queue.
		} else if queue != nil {
			if whole == nil {
				whole = newOutgoingMessage(message)
			}
			if !queue.enqueueMessage(whole) {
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

// publishLedger requires that snapshot is the last completed one. A feed sends no checkpoint before its blocks, so
// one that exceeds snapshot waits for a later call.
func (v *Validator) publishLedger(snapshot *chain.Snapshot) {
	previous, checkpoint := v.view.Load(), v.engine.GetCheckpoint()
	if previous != nil && checkpoint != nil && checkpoint.Checkpoint.Size > snapshot.Header.Height+1 {
		checkpoint = previous.checkpoint
	}
	if previous == nil || previous.snapshot != snapshot || previous.checkpoint != checkpoint {
		v.view.Store(&ledgerView{snapshot: snapshot, checkpoint: checkpoint, replaced: make(chan struct{})})
		if previous != nil {
			close(previous.replaced)
		}
		if err := snapshot.Governance.Upgrade.CheckSupport(); err != nil && (previous == nil || previous.snapshot.Governance.Upgrade != snapshot.Governance.Upgrade) {
			v.config.Logger.Error("this validator needs a newer release", "error", err)
		}
	}
}

func (v *Validator) publishStatus(status engine.Status) {
	v.statusTime.Store(int64(time.Since(v.startTime)))
	v.metrics.setStatus(&status)
	v.metrics.ignoredClockStep.Set(float64(status.IgnoredClockStep) / 1000)
	if previous := v.status.Swap(&status); previous == nil || previous.Mode != status.Mode || previous.IsReady != status.IsReady {
		v.config.Logger.Info("validator state changed", "mode", status.Mode, "ready", status.IsReady, "height", status.Height,
			"live_peer_count", status.LivePeerCount)
	}
}
