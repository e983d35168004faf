package simulation

import (
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/protocol"
)

// buildDisk returns a disk with the committed blocks through height, and no signing record.
func (w *world) buildDisk(height uint64) *disk {
	built := newEmptyDisk(w.fixture.Network)
	for blockHeight := uint64(1); blockHeight <= height; blockHeight++ {
		built.appendCommit(engine.Commit{Result: w.checker.results[blockHeight], Certificate: w.checker.certificates[blockHeight]})
	}
	return built
}

// isRecovered reports whether n needs no further commit before it votes.
func (w *world) isRecovered(n *node) bool {
	return n.disk.signingRecord.IsComplete && n.disk.signingRecord.AbstainThrough <= w.getHeight()
}

// loseDisk stops n and gives it replacement, an empty or old disk, without a signing record.
func (w *world) loseDisk(n *node, replacement *disk) {
	if n.crashProcess(); w.isRecovered(n) {
		n.lostDisk = n.disk
	}
	n.disk, replacement.signingRecord, replacement.records = replacement, engine.SigningRecord{}, nil
	w.lostDiskCount++
}

// replaceLedger stops n and replaces its ledger with the blocks through height. The votes stay.
func (w *world) replaceLedger(n *node, height uint64) {
	n.crashProcess()
	replacement := w.buildDisk(height)
	replacement.signingRecord, replacement.records = n.disk.signingRecord, n.disk.records
	n.disk = replacement
}

// damageDisk restarts the honest node n without its disk, or without its ledger. The new ledger
// is empty or, as from a snapshot or a backup, ends at any committed height.
func (w *world) damageDisk(n *node) {
	if height := drawElement(w, 0, 0, w.random.Uint64N(w.getHeight()+1)); w.drawChance(0.75) {
		w.loseDisk(n, w.buildDisk(height))
	} else {
		w.replaceLedger(n, height)
	}
	n.disk.gapEnd = drawElement(w, 0, n.disk.getHeight())
	n.startProcess()
}

// rewindNode restarts the hostile node n as if the chain ended at height and it had never voted.
func (w *world) rewindNode(n *node, height uint64) {
	n.crashProcess()
	n.disk = w.buildDisk(height)
	n.disk.signingRecord = engine.SigningRecord{IsComplete: true, IncompleteThrough: math.MaxUint64}
	n.startProcess()
}

// repairDisks brings back lost disks until at most two depots are faulty, because more may stall
// the chain. It also fills in the blocks below snapshots, and the parent of the last block if it
// was lost with the ledgers of all its honest holders, of which there were at least three.
func (w *world) repairDisks() {
	var faultyDepots protocol.DepotSet
	for _, n := range w.nodes {
		n.disk.gapEnd = 0
		if n.role.isFault() {
			faultyDepots = faultyDepots.Add(n.depotIndex)
		}
	}
	for _, n := range w.listNodes(roleHonest) {
		switch withDepot := faultyDepots.Add(n.depotIndex); {
		case w.isRecovered(n), n.lostDisk == nil:
		case withDepot.Len() <= w.getMaxFaultyCount():
			faultyDepots = withDepot
		default:
			n.crashProcess()
			n.disk = n.lostDisk
		}
	}
	honestNodes := slices.Concat(w.listNodes(roleHonest), w.listNodes(roleWiped))
	parentHeight := max(w.getHeight(), 1) - 1
	if !slices.ContainsFunc(honestNodes, func(n *node) bool { return n.disk.getHeight() >= parentHeight }) {
		w.replaceLedger(honestNodes[0], parentHeight) // A validator gets such blocks from the stores.
	}
}
