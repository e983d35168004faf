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
	// writing is the step whose fsync is in progress, and inputs arrived since it began.
	writing *engine.Ready
	inputs  []func()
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
		n.disk.writeVotes(write)
	}
	config := engine.Config{
		Key: n.key, Scheme: hashScheme{}, Storage: n.disk, VerifyEntry: verifyEntry,
		SigningRecord: n.disk.signingRecord, Records: n.disk.records, BootstrapPeers: n.bootstrapPeers,
		GetLocalTimeOffset: func() time.Duration { return n.world.localTimeOffset },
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

// crashProcess stops the process. Each write in progress may or may not survive.
func (n *node) crashProcess() {
	if ready := n.writing; ready != nil {
		n.persistWrites(ready, n.world.drawChance(0.5), n.world.drawChance(0.5))
	}
	n.engine, n.peers, n.writing, n.inputs = nil, nil, nil, nil
}

// deliverInput applies input at once, or after the fsync in progress.
func (n *node) deliverInput(input func()) {
	switch {
	case n.engine == nil:
	case n.writing != nil:
		n.inputs = append(n.inputs, input)
	default:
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
	if ready.Wakeup <= n.world.now && len(ready.Commits) == 0 {
		n.world.reportViolation("node %d requests a wakeup at %v, which is a busy loop", n.index, ready.Wakeup)
	}
	if len(ready.Commits) == 0 && ready.SigningRecord == nil {
		n.finishStep(ready)
		return
	}
	n.writing = ready
	n.world.scheduleEvent(n.world.drawDuration(n.world.maxWriteLatency), func() {
		if n.writing == ready {
			n.writing = nil
			n.persistWrites(ready, true, true)
			n.finishStep(ready)
		}
	})
}

func (n *node) persistWrites(ready *engine.Ready, isLedgerSynced, isVoteLogSynced bool) {
	if !isLedgerSynced {
		return // The daemon writes the vote log afterwards.
	}
	n.disk.writeLedger(ready)
	n.world.checker.checkWrites(n, ready)
	if isVoteLogSynced && ready.SigningRecord != nil {
		n.disk.writeVotes(ready)
	}
}

func (n *node) finishStep(ready *engine.Ready) {
	if ready.Peers != nil {
		n.peers = map[protocol.PublicKey]bool{}
		for _, peer := range ready.Peers {
			n.peers[peer.Key] = true
		}
	}
	n.world.checker.checkSends(n, ready)
	for _, send := range ready.Sends {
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
	if len(n.inputs) > 0 {
		ready.Wakeup = n.world.now
	}
	for _, input := range n.inputs {
		input()
	}
	n.inputs = nil
	n.scheduleStep(max(ready.Wakeup, n.world.now))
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
