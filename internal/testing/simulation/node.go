package simulation

import (
	"encoding/binary"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// node is one validator process. It executes the engine as the daemon does.
type node struct {
	world      *world
	index      int
	depotIndex int
	key        *protocol.PrivateKey
	role       role
	// attacker rewrites the traffic of a node with roleScripted.
	attacker       *attacker
	clockOffset    time.Duration
	bootstrapPeers []engine.Peer
	disk           *disk
	// lostDisk is the last lost disk that had a complete signing record, or nil.
	lostDisk *disk
	// isSeparated is the node's side in a split.
	isSeparated bool

	// engine is nil while the process is down. The fields below are lost with it.
	engine *engine.Engine
	peers  map[protocol.PublicKey]bool
	queue  engine.WriteQueue
	// ledgerWrite, unless nil, and voteChanges are the writes in progress.
	ledgerWrite func()
	voteChanges []engine.VoteChange
	// stepTime is the time of the earliest scheduled step.
	stepTime time.Duration
}

func (w *world) addNode(depotIndex int, key *protocol.PrivateKey) *node {
	n := &node{world: w, index: len(w.nodes), depotIndex: depotIndex, key: key, disk: newEmptyDisk(w.fixture.Network)}
	n.disk.signingRecord.IsComplete = true
	w.nodes = append(w.nodes, n)
	return n
}

// addTwin adds a second process with the key of n, on the separated side of a split.
func (w *world) addTwin(n *node) {
	twin := w.addNode(n.depotIndex, n.key)
	twin.role, twin.isSeparated = roleTwin, true
	w.scheduleEvent(w.drawDuration(viewTimeout), twin.startProcess)
}

func (n *node) readClocks() consensus.Instant {
	now := n.world.now
	return consensus.Instant{Monotonic: now, Wall: testchain.StartTime.Add(protocol.NewMilliseconds(now + n.clockOffset))}
}

// startProcess does nothing if the process is running or decommissioned.
func (n *node) startProcess() {
	if n.engine != nil || n.role == roleDecommissioned {
		return
	}
	write, err := n.disk.signingRecord.CoverLedger(n.disk, n.disk.getHeight())
	if err != nil {
		n.world.reportViolation("cover the ledger of node %d: %v", n.index, err)
	} else if write != nil {
		n.disk.writeVotes(*write)
	}
	config := engine.Config{
		Key: n.key, Scheme: hashScheme{}, Storage: n.disk, VerifyEntry: verifyEntry,
		SigningRecord: n.disk.signingRecord, Records: n.disk.records, BootstrapPeers: n.bootstrapPeers,
		GetLocalTimeOffset: func() time.Duration { return n.world.localTimeOffset },
		HasOwnStore:        func() bool { return true },
	}
	if n.world.hasDepotChanges {
		config.BootstrapPeers = n.world.listBootstrapPeers()
	}
	binary.BigEndian.PutUint64(config.Nonce[:], n.world.random.Uint64())
	started, err := engine.New(config, n.readClocks())
	if err != nil {
		n.world.reportViolation("start node %d: %v", n.index, err)
		return
	}
	n.engine, n.stepTime = started, consensus.Never
	n.runStep()
}

// crashProcess stops the process. The write of the ledger may or may not survive, and so may each prefix of
// that of the vote log.
func (n *node) crashProcess() {
	if n.ledgerWrite != nil && n.world.drawChance(0.5) {
		n.ledgerWrite()
	}
	n.writeVotes(n.voteChanges[:n.world.random.IntN(len(n.voteChanges)+1)])
	n.engine, n.peers, n.queue, n.ledgerWrite, n.voteChanges = nil, nil, engine.WriteQueue{}, nil, nil
}

// deliverInput applies input, unless the process is down.
func (n *node) deliverInput(input func()) {
	if n.engine != nil {
		input()
		n.scheduleStep(n.world.now + n.world.drawDuration(n.world.maxWriteLatency/4))
	}
}

func (n *node) scheduleStep(stepTime time.Duration) {
	if stepTime >= n.stepTime {
		return
	}
	n.stepTime = stepTime
	scheduledEngine := n.engine
	n.world.scheduleEvent(stepTime-n.world.now, func() {
		if n.engine == scheduledEngine && n.stepTime == stepTime {
			n.runStep()
		}
	})
}

func (n *node) runStep() {
	n.stepTime = consensus.Never
	ready, err := n.engine.Step(n.readClocks())
	if err != nil {
		n.world.reportViolation("step of node %d: %v", n.index, err)
		return
	}
	if ready.Wakeup <= n.world.now {
		n.world.reportViolation("node %d requests a wakeup at %v, which is a busy loop", n.index, ready.Wakeup)
	}
	n.transmitSends(n.queue.AddStep(ready))
	n.advanceQueue()
	n.scheduleStep(max(ready.Wakeup, n.world.now))
}

// advanceQueue starts the writes that are due, and completes the steps that are durable.
func (n *node) advanceQueue() {
	if commits, checkpoint := n.queue.StartLedgerWrite(); len(commits) > 0 {
		n.ledgerWrite = func() {
			n.disk.writeLedger(commits, checkpoint)
			n.world.checker.checkLedgerWrite(n, commits, checkpoint)
		}
		n.scheduleWriteEnd(n.world.maxWriteLatency, func() {
			n.ledgerWrite()
			n.ledgerWrite = nil
			n.queue.FinishLedgerWrite()
			n.engine.MarkStored(commits)
			n.scheduleStep(n.world.now)
		})
	}
	if changes, isDue := n.queue.StartVoteLogWrite(); isDue {
		n.voteChanges = changes
		n.scheduleWriteEnd(n.world.maxWriteLatency/2, func() { // A vote needs two of these writes.
			n.writeVotes(changes)
			n.voteChanges = nil
			n.queue.FinishVoteLogWrite()
		})
	}
	for _, ready := range n.queue.TakeCompleted() {
		n.completeStep(ready)
	}
}

func (n *node) scheduleWriteEnd(maxLatency time.Duration, finishWrite func()) {
	scheduledEngine := n.engine
	n.world.scheduleEvent(n.world.drawDuration(maxLatency), func() {
		if n.engine == scheduledEngine {
			finishWrite()
			n.advanceQueue()
		}
	})
}

func (n *node) writeVotes(changes []engine.VoteChange) {
	for _, change := range changes {
		n.world.checker.checkVoteChange(n, &change)
		n.disk.writeVotes(change)
	}
}

func (n *node) completeStep(ready *engine.Ready) {
	if n.engine == nil { // An observer of an earlier message has crashed the process.
		return
	}
	if n.engine.MarkDurable(ready); len(ready.Commits) > 0 {
		n.scheduleStep(n.world.now)
	}
	if ready.Peers != nil {
		n.peers = map[protocol.PublicKey]bool{}
		for _, peer := range ready.Peers {
			n.peers[peer.Key] = true
		}
	}
	n.world.checker.checkEquivocations(n, ready.Equivocations)
	n.transmitSends(ready.Sends)
}

func (n *node) transmitSends(sends []engine.Send) {
	n.world.checker.checkSends(n, sends)
	for _, send := range sends {
		if n.attacker != nil {
			n.attacker.rewriteSend(send)
			continue
		}
		for _, recipient := range send.To {
			n.world.sendMessage(n, recipient, send.Message, 0)
		}
		if n.world.observeSend != nil {
			n.world.observeSend(n, send.Message)
		}
	}
}

func (n *node) receiveMessage(sender protocol.PublicKey, message *engine.Message) {
	n.deliverInput(func() {
		if n.attacker == nil || n.attacker.observeMessage(message) {
			n.engine.Receive(n.readClocks(), sender, message)
		}
	})
}

func (n *node) submitEntry(entry protocol.Entry) {
	n.deliverInput(func() {
		if entries := []protocol.Entry{entry}; n.attacker == nil || n.attacker.observeMessage(&engine.Message{Entries: entries}) {
			n.engine.Submit(n.readClocks(), n.depotIndex, entries)
		}
	})
}
