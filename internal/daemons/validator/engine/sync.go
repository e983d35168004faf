package engine

import (
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// syncState describes the one outstanding request for blocks.
type syncState struct {
	// source is nil if no request is outstanding.
	source      *peer
	requestTime time.Duration
}

// requestBlocks asks a peer that claims a greater height. Claims are not verified, so it
// picks the peer for which it has waited the least: Byzantine or slow peers get no more than
// an equal share of the time.
func (e *Engine) requestBlocks() {
	if source := e.sync.source; source != nil {
		if !e.hasElapsed(e.computeSyncExpiry()) {
			return
		}
		source.hasFailedSync = true
		e.finishSyncRequest()
	}
	// Consensus normally delivers the next block, so a lead of one height counts only
	// after a heartbeat interval.
	isWaitingForConsensus := func() bool { return e.restart.isFinished && !e.hasElapsed(e.heightStart+e.heartbeatInterval) }
	var selected *peer
	for _, other := range e.peers.list {
		if other.height <= e.getHeight() || e.isSilent(other) || other.height == e.getHeight()+1 && isWaitingForConsensus() {
			continue
		}
		if selected == nil || other.syncDuration < selected.syncDuration {
			selected = other
		}
	}
	if selected == nil {
		for _, other := range e.peers.list {
			other.syncDuration = 0
		}
		return
	}
	e.sync = syncState{source: selected, requestTime: e.now.Monotonic}
	e.sendMessage(selected.Key, &Message{SyncRequest: e.getHeight() + 1})
	e.scheduleWakeup(e.now.Monotonic + e.getRetryInterval())
}

// computeSyncExpiry returns the end of the outstanding request. Arriving bytes postpone it, unless
// the previous request to that peer expired.
func (e *Engine) computeSyncExpiry() time.Duration {
	startTime := e.sync.requestTime
	if source := e.sync.source; !source.hasFailedSync {
		startTime = min(max(startTime, source.progressTime), startTime+maxSyncWaitTime)
	}
	return startTime + e.getRetryInterval()
}

func (e *Engine) finishSyncRequest() {
	if e.sync.source != nil {
		e.sync.source.syncDuration += e.now.Monotonic - e.sync.requestTime
		e.sync.source = nil
	}
}

// receiveBlocks commits the blocks that extend the chain, from any peer. It stops at the
// first invalid one.
func (e *Engine) receiveBlocks(source *peer, message *Message) {
	blocks := message.decodedBlocks
	if blocks == nil {
		blocks, _ = decodeBlocks(message.Blocks, e.getHeight()) // The blocks before a malformed one count.
	}
	for _, committed := range blocks {
		header, certificate := &committed.Block.Header, &committed.Certificate
		if header.Height <= e.getHeight() {
			continue
		}
		expectedVote := protocol.Vote{Type: protocol.VoteCommit, Height: e.getHeight() + 1, View: certificate.Vote.View, Block: header.ComputeHash()}
		if certificate.Vote != expectedVote || !e.verifier.IsCertificateValid(&e.snapshot.Validators.Keys, certificate) {
			return
		}
		result, err := e.chain.Verify(&committed.Block, chain.TrustEntrySignatures)
		if err != nil {
			return
		}
		e.commitBlock(result, certificate)
		if source.hasFailedSync = false; source == e.sync.source {
			e.finishSyncRequest()
		}
	}
}

// serveBlocks answers the latest request of each peer that is within its byte limits.
func (e *Engine) serveBlocks() {
	for _, source := range e.peers.list {
		height := source.requestedHeight
		if height == 0 || height > e.durableHeight || source.servedSize >= syncBytesPerHeartbeat || source.blockBudget.GetDelay(e.now.Monotonic) > 0 {
			continue
		}
		source.requestedHeight = 0
		source.blockBudget.renewExemption(height)
		var blocks [][]byte
		for size := 0; height <= e.durableHeight && size < syncBatchSize && len(blocks) < maxSyncBlockCount; height++ {
			data, err := e.config.Storage.GetEncodedBlock(height)
			if err != nil {
				break
			}
			blocks, size = append(blocks, data), size+len(data)
			source.servedSize += max(len(data), minSyncBlockCost)
			source.blockBudget.RecordBlock(height, e.durableHeight, len(data), 1)
		}
		if len(blocks) > 0 {
			e.sendMessage(source.Key, &Message{Blocks: blocks})
			e.scheduleWakeup(e.now.Monotonic + e.heartbeatInterval) // The next heartbeat lowers servedSize.
		}
	}
}
