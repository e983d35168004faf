// Package engine is the logic of a validator: it runs one consensus instance per height,
// and adds pending entries, heartbeats, block sync, the restart rule and checkpoints.
//
// An Engine has no goroutines, clock or I/O except reads from Storage, and is not safe
// for concurrent use. Its caller runs this loop:
//
//	engine.Receive(now, peerKey, message) // any number of inputs
//	engine.Submit(now, depotIndex, entries)
//	ready, err := engine.Step(now)
//	transmit(queue.AddStep(ready))
//	// start the writes of queue, and pass the commits of each finished ledger write to MarkStored
//	// pass each step that queue completes to MarkDurable, and transmit its Sends
//	// wait for input, the end of a write or ready.Wakeup
package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// Config holds the dependencies of an Engine.
type Config struct {
	Key     *protocol.PrivateKey
	Scheme  consensus.SignatureScheme
	Storage Storage
	// VerifyEntry checks the signatures of submitted and proposed entries.
	VerifyEntry chain.EntryVerifier
	// SigningRecord is the stored record of Key after CoverLedger, or the zero value if there is none.
	SigningRecord SigningRecord
	// Records holds the consensus records that are stored with SigningRecord, in write order.
	Records [][]byte
	// Nonce must differ from that of every earlier start.
	Nonce Nonce
	// BootstrapPeers are sources of blocks in addition to the roster, until the validator
	// has caught up.
	BootstrapPeers []Peer
	// GetLocalTimeOffset, which may be nil, returns the time offset for as long as the state has none.
	GetLocalTimeOffset func() time.Duration
	// HasOwnStore reports whether a store of this depot follows the validator's feed.
	HasOwnStore func() bool
	// Predecessor, unless nil, is the engine that this one replaces in the same process.
	Predecessor *Engine
}

// Engine is the state machine of one validator.
type Engine struct {
	config   Config
	verifier consensus.Verifier
	chain    *chain.Chain
	clock    ledgerClock
	// clockReading is the last reading of the local clocks, and now the same with the ledger time.
	clockReading, now consensus.Instant

	// The fields of this group are replaced at each commit.
	snapshot *chain.Snapshot
	// lastBlock is the block of snapshot, and lastCommit its certificate.
	lastBlock  *protocol.Block
	lastCommit protocol.VoteCertificate
	// depotIndex is the index of config.Key in the validator set, or -1. peerIndex also covers a joining depot.
	depotIndex        int
	peerIndex         int
	heightStart       time.Duration
	heartbeatInterval time.Duration
	instance          *consensus.Instance
	application       *application
	backlog           backlog

	// durableHeight is the height of the last block of a completed Ready. Storage may have later ones.
	durableHeight uint64
	// storedHeight is that of the last block which is durable in Storage, and at least durableHeight.
	storedHeight uint64
	// incompleteVoteHeights holds, for each incomplete Ready with hasVote, the lowest height of its votes.
	incompleteVoteHeights []uint64

	peers       peerTable
	pool        pool
	forwarding  forwarding
	latency     latencyWindow
	sync        syncState
	restart     restartState
	checkpoints checkpointState
	// supportTime is the earliest time at which supportDepotChange sends again in supportRound.
	supportTime  time.Duration
	supportRound uint64
	// surplusCount is the number of updates by which the blocks of the round have exceeded full batches.
	surplusCount int
	// missedViewCounts holds the number of failed views of each leader since its last block.
	missedViewCounts [protocol.MaxDepotCount]int
	// previousLateLeaders holds the leaders that were late before the last block.
	previousLateLeaders   protocol.DepotSet
	invalidSignatureCount int

	ready Ready
	// err is the first failure of Storage or of an invariant. It ends the engine.
	err error
}

// New restores an engine from config.Storage.
func New(config Config, now consensus.Instant) (*Engine, error) {
	loadedChain, err := config.Storage.LoadChain()
	if err != nil {
		return nil, fmt.Errorf("load chain: %w", err)
	}
	snapshot := loadedChain.GetSnapshot()
	e := &Engine{
		config:        config,
		chain:         loadedChain,
		clockReading:  now,
		now:           now,
		durableHeight: snapshot.Header.Height,
		storedHeight:  snapshot.Header.Height,
		pool:          newPool(),
		restart:       restartState{record: config.SigningRecord, hasDurableRecord: config.SigningRecord.IsComplete},
		checkpoints:   newCheckpointState(config.Storage.GetCheckpoint(), snapshot.Header.Height),
	}
	if previous := config.Predecessor; previous != nil {
		// Neither depends on the ledger, and neither is stored.
		e.clock, e.restart.isPastEarlierVotes, e.config.Predecessor = previous.clock, previous.restart.isPastEarlierVotes, nil
	}
	e.verifier = consensus.Verifier{NetworkID: snapshot.NetworkID, Scheme: countingScheme{config.Scheme, &e.invalidSignatureCount}}
	lastBlock, err := readBlock(config.Storage, e.durableHeight)
	if err != nil {
		return nil, err
	}
	if err := e.decodeStoredRecords(); err != nil {
		return nil, fmt.Errorf("decode consensus records: %w", err)
	}
	e.startHeight(&lastBlock.Block, &lastBlock.Certificate)
	e.refreshPeers()
	return e, e.err
}

func readBlock(storage Storage, height uint64) (*protocol.CommittedBlock, error) {
	data, err := storage.GetEncodedBlock(height)
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	return protocol.Decode[protocol.CommittedBlock](data)
}

// Receive handles a message that passed DecodeMessage, from the authenticated sender.
func (e *Engine) Receive(now consensus.Instant, sender protocol.PublicKey, message *Message) {
	e.setTime(now)
	source := e.peers.byKey[sender]
	if source == nil {
		return
	}
	source.lastMessageTime = now.Monotonic
	switch {
	case message.Consensus != nil:
		e.receiveConsensusMessage(source, message.Consensus)
	case message.Heartbeat != nil:
		source.heartbeat, source.height = *message.Heartbeat, message.Heartbeat.Height
	case len(message.Entries) > 0:
		if depotIndex, isPeer := e.snapshot.GetPeerRoster().GetValidatorKeys().FindDepot(sender); isPeer {
			e.Submit(now, depotIndex, message.Entries)
			e.pool.markOverdue(message.Entries)
		}
	case message.SyncRequest > 0:
		source.requestedHeight = message.SyncRequest
	case len(message.Blocks) > 0:
		e.limitForgeries(source, KindBlocks, func() { e.receiveBlocks(source, message) })
	case message.CheckpointRequest > 0 && source.responseBudget.GetDelay(now.Monotonic) == 0:
		e.answerCheckpointRequest(source, message.CheckpointRequest)
	case message.Checkpoint != nil:
		source.height = max(source.height, message.GetSenderHeight())
		e.limitForgeries(source, KindCheckpoint, func() { e.receiveCheckpoint(source, message.Checkpoint) })
	case message.RestartRequest != nil && source.responseBudget.GetDelay(now.Monotonic) == 0:
		e.answerRestartRequest(source, *message.RestartRequest)
	case message.RestartResponse != nil:
		e.receiveRestartResponse(source, message.RestartResponse)
	}
}

func (e *Engine) receiveConsensusMessage(source *peer, message *consensus.Message) {
	height := message.GetHeight()
	if signed := message.GetSignedVote(); signed != nil && height > 0 {
		source.height = max(source.height, height-1)
		source.rememberVote(signed)
	}
	switch nextHeight := e.getHeight() + 1; {
	case height > nextHeight:
		source.bufferFutureMessage(message)
	case height == nextHeight:
		if depotIndex, isMember := e.snapshot.Validators.Keys.FindDepot(source.Key); isMember {
			e.limitForgeries(source, (&Message{Consensus: message}).GetKind(), func() { e.instance.Receive(depotIndex, message) })
		}
	case message.BlockRequest != nil:
		source.requestedHeight = height
	}
}

// Step applies all rules and returns the effects of the calls since the previous Step.
func (e *Engine) Step(now consensus.Instant) (*Ready, error) {
	e.setTime(now)
	e.ready.Wakeup = consensus.Never
	e.refreshPeers()
	e.signCheckpoints()
	e.supportUpgrade(now)
	e.supportDepotChange(now)
	e.runConsensus()
	e.forwardEntries()
	e.sendHeartbeats()
	e.serveBlocks()
	e.requestBlocks()
	e.requestCheckpoints()
	e.queueCheckpointWrite()
	e.queueRecordWrite()
	if e.err != nil {
		return nil, e.err
	}
	ready := e.ready
	e.ready, ready.Status = Ready{}, e.GetStatus()
	return &ready, nil
}

// MarkStored tells the engine that commits are durable in Storage. The caller then runs a Step, which signs their
// checkpoints up to getDurableSize.
func (e *Engine) MarkStored(commits []Commit) {
	for _, commit := range commits {
		e.storedHeight = commit.Result.Snapshot.Header.Height
	}
}

// MarkDurable tells the engine that a WriteQueue has completed ready, whose blocks it then serves.
func (e *Engine) MarkDurable(ready *Ready) {
	e.durableHeight = ready.Status.Height
	if ready.SigningRecord != nil {
		e.restart.hasDurableRecord = ready.SigningRecord.IsComplete
	}
	if ready.hasVote {
		e.incompleteVoteHeights = e.incompleteVoteHeights[1:]
	}
}

// runConsensus ticks the instance, and those of the next heights while they commit.
func (e *Engine) runConsensus() {
	for e.err == nil {
		e.advanceStart()
		proposeTime, dueTime := e.computeSchedule()
		wakeup := e.instance.Tick(consensus.Conditions{
			Now:           e.now,
			CanSign:       e.getMode() == ModeVoting,
			ProposeTime:   proposeTime,
			DueTime:       dueTime,
			StaleLeaders:  e.listSkippedLeaders(),
			ShortTimer:    e.computeShortTimer(),
			TransferTimes: e.listTransferTimes(),
		})
		e.collectOutput()
		committed := e.instance.GetCommitted()
		if committed == nil {
			e.scheduleWakeup(wakeup)
			return
		}
		e.recordLatency()
		e.commitBlock(e.application.results[committed.Certificate.Vote.Block], &committed.Certificate)
	}
}

func (e *Engine) collectOutput() {
	output := e.instance.TakeOutput()
	for _, record := range output.Records {
		e.ready.Records = append(e.ready.Records, protocol.Encode(record))
		e.restart.hasUnwrittenVote = e.restart.hasUnwrittenVote || record.GetSignedVote() != nil
	}
	if e.restart.hasUnwrittenVote && !e.ready.hasVote {
		e.ready.hasVote, e.incompleteVoteHeights = true, append(e.incompleteVoteHeights, e.getHeight()+1)
	}
	for _, send := range output.Sends {
		recipients := make([]protocol.PublicKey, 0, send.To.Len())
		for depotIndex := range send.To.All() {
			recipients = append(recipients, e.snapshot.Validators.Keys[depotIndex])
		}
		e.ready.Sends = append(e.ready.Sends, Send{To: recipients, Message: &Message{Consensus: send.Message}})
	}
	e.ready.Equivocations = append(e.ready.Equivocations, output.Equivocations...)
}

// commitBlock applies the block of the next height, whether consensus or sync decided it.
func (e *Engine) commitBlock(result *chain.Result, certificate *protocol.VoteCertificate) {
	e.collectOutput()
	e.advanceRecovery()
	isSameState := result.Snapshot.Header.State == e.snapshot.Header.State
	e.recordProposer(result.Block.Header.Proposer, len(result.Block.Entries) > 0)
	e.recordSurplus(result)
	e.chain.Commit(result)
	e.ready.Commits = append(e.ready.Commits, Commit{Result: result, Certificate: certificate})
	e.startHeight(result.Block, certificate)
	e.backlog = backlog{entryCount: len(result.Block.Entries)}
	e.discardRecords(result)
	e.pool.removeEntries(func(entry *protocol.Entry) bool {
		if isSameState && entry.Update != nil { // Nothing else can have made it invalid.
			return e.chain.HasUpdate(entry.Update.Envelope.Envelope.Unit)
		}
		// The model certificate of an overdue task outlasts the opening block, which may retire a store key.
		return e.chain.CheckEntry(entry, e.getNextBlockTime()) != nil ||
			result.HasOpenedRound && e.config.VerifyEntry(e.snapshot.NetworkID, e.snapshot.StoreKeys, entry) != nil
	})
	for _, source := range e.peers.list {
		source.transferSize = 0
		for _, message := range source.takeFutureMessages(e.getHeight() + 1) {
			e.receiveConsensusMessage(source, message)
		}
	}
}

func (e *Engine) startHeight(lastBlock *protocol.Block, lastCommit *protocol.VoteCertificate) {
	e.snapshot, e.lastBlock, e.lastCommit, e.heightStart = e.chain.GetSnapshot(), lastBlock, *lastCommit, e.now.Monotonic
	e.depotIndex, _ = e.snapshot.Validators.Keys.FindDepot(e.config.Key.GetPublicKey())
	e.peerIndex, _ = e.snapshot.GetPeerRoster().GetValidatorKeys().FindDepot(e.config.Key.GetPublicKey())
	e.setTime(e.clockReading) // The block may have changed the time offset.
	parameters := &e.snapshot.Config.Parameters
	e.heartbeatInterval = min(parameters.ViewTimeout.ToDuration()/heartbeatsPerTimeout, maxHeartbeatInterval)
	e.application = &application{engine: e, results: map[protocol.Hash]*chain.Result{}}
	e.instance = consensus.NewInstance(consensus.Config{
		Verifier:       e.verifier,
		Application:    e.application,
		Key:            e.config.Key,
		Validators:     &e.snapshot.Validators.Keys,
		Parent:         &e.snapshot.Header,
		ViewTimeout:    parameters.ViewTimeout.ToDuration(),
		InitialTimeout: e.latency.initialTimeout,
		RetryInterval:  e.getRetryInterval(),
		MaxClockSkew:   parameters.MaxClockSkew,
	})
	e.restoreRecords()
}

// GetSnapshot returns the state after the last committed block.
func (e *Engine) GetSnapshot() *chain.Snapshot { return e.snapshot }

// GetStatus describes the engine.
func (e *Engine) GetStatus() Status {
	status := Status{
		Mode:              e.getMode(),
		Height:            e.getHeight(),
		View:              e.instance.GetView(),
		Leader:            e.instance.GetLeader(),
		PeerCount:         e.listOtherValidators().Len(),
		LivePeerCount:     (e.listOtherValidators() &^ e.listStalePeers()).Len(),
		PendingEntryCount: e.pool.getEntryCount(),
		CheckpointSize:    e.checkpoints.getLatestSize(),
		IgnoredClockStep:  e.GetIgnoredClockStep(),
	}
	// Peers dial to receive, so hearing one says nothing about the other direction.
	for depotIndex := range (e.listOtherValidators() &^ e.listStalePeers()).All() {
		if e.depotIndex >= 0 && !e.findValidator(depotIndex).heartbeat.Stale.Contains(e.depotIndex) {
			status.ReachedPeerCount++
		}
	}
	status.IsReady = status.Mode == ModeVoting && status.ReachedPeerCount+1 >= e.getCommittee().GetQuorum()
	return status
}

// getCommittee returns the validators of the next block.
func (e *Engine) getCommittee() protocol.Committee { return e.snapshot.GetCommittee() }

func (e *Engine) getHeight() uint64 { return e.snapshot.Header.Height }

func (e *Engine) getRetryInterval() time.Duration { return heartbeatsPerRetry * e.heartbeatInterval }

func (e *Engine) scheduleWakeup(wakeup time.Duration) { e.ready.Wakeup = min(e.ready.Wakeup, wakeup) }

// hasElapsed reports whether deadline is reached, and otherwise schedules a wakeup.
func (e *Engine) hasElapsed(deadline time.Duration) bool {
	if e.now.Monotonic < deadline {
		e.scheduleWakeup(deadline)
	}
	return e.now.Monotonic >= deadline
}

func (e *Engine) sendMessage(recipient protocol.PublicKey, message *Message) {
	e.ready.Sends = append(e.ready.Sends, Send{To: []protocol.PublicKey{recipient}, Message: message})
}

// sendResponse answers a request of source other than one for blocks.
func (e *Engine) sendResponse(source *peer, message *Message) {
	source.responseBudget.RecordBytes(len(protocol.Encode(message)))
	e.sendMessage(source.Key, message)
}

func (e *Engine) broadcastMessage(message *Message) {
	e.ready.Sends = append(e.ready.Sends, Send{To: e.peers.keys, Message: message})
}

func (e *Engine) recordFailure(err error) { e.err = errors.Join(e.err, err) }

// application connects one consensus instance to the chain.
type application struct {
	engine *Engine
	// results holds the result of each valid block, by block hash.
	results map[protocol.Hash]*chain.Result
	// largestBlockSize covers the blocks that were validated after the first view.
	largestBlockSize int
}

func (a *application) BuildBlock(blockTime protocol.Timestamp, proposer int) *protocol.Block {
	e := a.engine
	entries := e.pool.listEntries(protocol.MaxBlockEntries, consensus.Never, consensus.Never)
	if len(entries) > 0 && e.instance.GetView() > consensus.MaxUnpacedViews {
		// Every validator keeps the block of each failed view, in memory and in its vote log.
		entries = slices.DeleteFunc(entries[:min(len(entries), maxPacedBlockEntries)], func(entry protocol.Entry) bool {
			return len(protocol.Encode(&entry)) > MaxSmallMessageSize
		})
	}
	result := e.chain.Build(entries, blockTime, proposer, e.config.Key)
	if result.Block.Header.Version > protocol.LatestVersion {
		return nil
	}
	a.results[result.Snapshot.BlockHash] = result
	return result.Block
}

func (a *application) ValidateBlock(block *protocol.Block, isCertified bool) error {
	verifyEntry := a.engine.config.VerifyEntry
	if isCertified {
		verifyEntry = chain.TrustEntrySignatures
	}
	result, err := a.engine.chain.Verify(block, verifyEntry)
	if err != nil {
		return err
	}
	a.results[result.Snapshot.BlockHash] = result
	if a.engine.instance.GetView() > 1 {
		a.largestBlockSize = max(a.largestBlockSize, len(protocol.Encode(block)))
	}
	return nil
}
