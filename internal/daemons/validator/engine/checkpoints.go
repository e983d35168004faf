package engine

import (
	"fmt"
	"maps"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// checkpointState collects signatures. Every root comes from Storage, so a validator
// signs only durable blocks, and one root per size.
type checkpointState struct {
	// latest is the largest checkpoint with a quorum of signatures, or nil.
	latest          *protocol.SignedCheckpoint
	isLatestWritten bool
	// partial holds, by size, the verified signatures that are not yet a quorum.
	partial map[uint64]*protocol.SignedCheckpoint
	// signedSize is the largest size whose signature was broadcast.
	signedSize  uint64
	requestTime time.Duration
}

func newCheckpointState(latest *protocol.SignedCheckpoint, height uint64) checkpointState {
	// signedSize leaves the last block to be signed again, except for height 0.
	return checkpointState{latest: latest, isLatestWritten: true, partial: map[uint64]*protocol.SignedCheckpoint{}, signedSize: max(height, 1)}
}

func (s *checkpointState) getLatestSize() uint64 {
	if s.latest == nil {
		return 0
	}
	return s.latest.Checkpoint.Size
}

// GetCheckpoint returns the largest checkpoint with a quorum of signatures, or nil.
func (e *Engine) GetCheckpoint() *protocol.SignedCheckpoint { return e.checkpoints.latest }

// getDurableSize returns the log size up to which checkpoints are signed. It excludes a stored block while a vote at
// its height is incomplete: the commit certificate may need that vote, and the loss of power and of the ledger would
// undo it. Votes at later heights cause no wait.
func (e *Engine) getDurableSize() uint64 {
	if len(e.incompleteVoteHeights) > 0 {
		return min(e.storedHeight+1, e.incompleteVoteHeights[0])
	}
	return e.storedHeight + 1
}

func (e *Engine) getCheckpointSigners(size uint64) *protocol.DepotKeys {
	return &e.config.Storage.GetValidatorHistory().GetSigners(size - 1).Keys
}

// isCheckpointNeeded reports whether signatures are collected for a durable size.
func (e *Engine) isCheckpointNeeded(size uint64) bool {
	return size > max(e.checkpoints.getLatestSize(), 1) && size+checkpointWindow > e.getDurableSize()
}

// signCheckpoint returns the checkpoint of a durable size, with this validator's
// signature if its key belongs to the set that committed the last block.
func (e *Engine) signCheckpoint(size uint64) (*protocol.SignedCheckpoint, error) {
	root, err := checkpoint.ComputeRoot(size, e.config.Storage)
	if err != nil {
		return nil, fmt.Errorf("compute root of size %d: %w", size, err)
	}
	signed := &protocol.SignedCheckpoint{Checkpoint: protocol.Checkpoint{Size: size, Root: root}}
	if depotIndex, isSigner := e.getCheckpointSigners(size).FindDepot(e.config.Key.GetPublicKey()); isSigner {
		signature := e.config.Scheme.Sign(e.config.Key, signed.Checkpoint.BuildMessage(e.snapshot.NetworkID))
		signed.Signatures = signed.Signatures.Add(depotIndex, signature)
	}
	return signed, nil
}

// signCheckpoints broadcasts signatures for the last blocks that became durable.
func (e *Engine) signCheckpoints() {
	state, durableSize := &e.checkpoints, e.getDurableSize()
	if state.signedSize == durableSize {
		return
	}
	firstSize := max(state.signedSize, max(durableSize, maxFutureCheckpoints)-maxFutureCheckpoints) + 1
	for size := firstSize; size <= durableSize; size++ {
		signed, err := e.signCheckpoint(size)
		if err != nil {
			e.recordFailure(err)
			return
		}
		if state.partial[size] == nil {
			state.partial[size] = signed
		}
		if signed.Signatures.Signers != 0 {
			e.broadcastMessage(&Message{Checkpoint: signed})
		}
	}
	state.signedSize = durableSize
	for _, source := range e.peers.list {
		buffered := source.futureCheckpoints
		source.futureCheckpoints = nil
		for _, signed := range buffered {
			e.receiveCheckpoint(source, signed)
		}
	}
	maps.DeleteFunc(state.partial, func(size uint64, _ *protocol.SignedCheckpoint) bool { return !e.isCheckpointNeeded(size) })
}

// receiveCheckpoint verifies each new signature before it merges it.
func (e *Engine) receiveCheckpoint(source *peer, received *protocol.SignedCheckpoint) {
	state, size := &e.checkpoints, received.Checkpoint.Size
	if size > e.getDurableSize() {
		source.futureCheckpoints = appendBounded(source.futureCheckpoints, received, maxFutureCheckpoints)
		return
	}
	if !e.isCheckpointNeeded(size) {
		return
	}
	if state.partial[size] == nil {
		signed, err := e.signCheckpoint(size)
		if err != nil {
			return
		}
		state.partial[size] = signed
	}
	merged := *state.partial[size]
	keys, message := e.getCheckpointSigners(size), merged.Checkpoint.BuildMessage(e.snapshot.NetworkID)
	committee := keys.GetCommittee()
	for depotIndex, signature := range received.Signatures.All() {
		if merged.Signatures.Signers.Contains(depotIndex) || !committee.Contains(depotIndex) {
			continue
		}
		if merged.Signatures.Signers.Len() == committee.GetQuorum() || !e.verifier.Scheme.Verify(keys[depotIndex], message, signature) {
			break
		}
		merged.Signatures = merged.Signatures.Add(depotIndex, signature)
	}
	state.partial[size] = &merged
	if merged.Signatures.Signers.Len() < committee.GetQuorum() {
		return
	}
	delete(state.partial, size)
	state.latest, state.isLatestWritten = &merged, false
}

// answerCheckpointRequest sends a quorum of signatures if they are known, and otherwise
// this validator's signature.
func (e *Engine) answerCheckpointRequest(source *peer, size uint64) {
	if size < 2 || size > e.getDurableSize() {
		return
	}
	signed := e.checkpoints.latest
	if size != e.checkpoints.getLatestSize() {
		signed, _ = e.signCheckpoint(size) // The peer asks the other validators too.
	}
	if signed != nil && signed.Signatures.Signers != 0 {
		e.sendResponse(source, &Message{Checkpoint: signed})
	}
}

// requestCheckpoints asks, once per retry interval, for the signatures that were lost.
func (e *Engine) requestCheckpoints() {
	state := &e.checkpoints
	if !e.isCheckpointNeeded(e.getDurableSize()) {
		// The signatures of the next block get a whole interval to arrive without a request.
		state.requestTime = e.now.Monotonic + e.getRetryInterval()
		return
	}
	if !e.hasElapsed(state.requestTime) {
		return
	}
	state.requestTime = e.now.Monotonic + e.getRetryInterval()
	e.scheduleWakeup(state.requestTime)
	e.broadcastMessage(&Message{CheckpointRequest: e.getDurableSize()})
}

// queueCheckpointWrite stores the latest checkpoint only together with a block: peers can
// sign it again, so it is not worth an fsync of its own.
func (e *Engine) queueCheckpointWrite() {
	if state := &e.checkpoints; !state.isLatestWritten && len(e.ready.Commits) > 0 {
		e.ready.Checkpoint, state.isLatestWritten = state.latest, true
	}
}
