package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

const (
	// maxFaultDuration limits the first phase of a run, in which the network is hostile.
	maxFaultDuration = 20 * viewTimeout
	// splitRate is the share of the runs with a split, whose first phase is longer by half of that limit.
	splitRate = 0.25
	// progressTimeout limits the second phase. It allows for timeouts that have doubled.
	progressTimeout = 120 * viewTimeout
)

// role is the way in which a node uses one of the f tolerated faults. Every node, with
// or without a role, may also crash, restart and have a wrong clock. Any number of honest nodes
// may also lose their disks or their ledgers.
type role string

const (
	roleHonest role = ""
	// roleStopped crashes and does not return.
	roleStopped role = "stopped"
	// roleWiped returns with an empty disk, or with an old one without signing record.
	roleWiped role = "wiped"
	// roleRolledBack returns with an old disk that includes its signing record. Its peers
	// may hold no evidence of that, so it may equivocate.
	roleRolledBack role = "rolled back"
	// roleTwin runs as two processes with one key.
	roleTwin role = "twin"
	// roleScripted has an attacker.
	roleScripted role = "scripted"
	// roleDecommissioned and roleLeaked use no fault: they belong to an honest depot's retired key.
	roleDecommissioned role = "decommissioned"
	roleLeaked         role = "leaked"
)

func (r role) isByzantine() bool {
	return r == roleRolledBack || r == roleTwin || r == roleScripted || r == roleLeaked
}

func (r role) isFault() bool { return r != roleHonest && r != roleDecommissioned && r != roleLeaked }

func (w *world) listNodes(selected role) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.role != selected })
}

func (w *world) listByzantineDepots() (depots protocol.DepotSet) {
	for _, n := range w.nodes {
		if n.role.isByzantine() && n.role.isFault() {
			depots = depots.Add(n.depotIndex)
		}
	}
	return depots
}

// Report summarizes a run.
type Report struct {
	// Checkpoint identifies the committed chain.
	Checkpoint protocol.Checkpoint
	// MaxView is the highest view of a vote by an honest validator.
	MaxView                       uint64
	RoundCount                    uint64
	EpochCount                    uint64
	EquivocationCount             int
	ProposalCount, UpgradeCount   uint64
	LostDiskCount, LeakedKeyCount int
	// ToleranceChangeCount is the number of changes of the committee that change f.
	ToleranceChangeCount int
	// RecoveryTime is the time from the end of the faults to full progress.
	RecoveryTime time.Duration
}

// RunSeed runs the schedule that seed determines for depotCount depots. The error names the seed.
func RunSeed(seed uint64, depotCount int) (Report, error) {
	fixtures := getFixturesByDepotCount[depotCount]()
	return runWorld(seed, newWorld(seed, fixtures[seed%uint64(len(fixtures))]))
}

func runWorld(seed uint64, w *world) (report Report, err error) {
	defer func() {
		if value := recover(); value != nil {
			panic(fmt.Sprintf("seed %d: %v", seed, value))
		}
	}()
	w.runFaultPhase()
	faultEndTime := w.now
	if w.err == nil {
		w.endFaults()
		w.waitForProgress(progressTimeout)
	}
	if w.err != nil {
		return Report{}, fmt.Errorf("seed %d: %w", seed, w.err)
	}
	snapshot := w.checker.getSnapshot()
	report = Report{
		Checkpoint: w.checker.log.GetCheckpoint(), RoundCount: snapshot.State.SummaryCount, EpochCount: snapshot.Validators.Epoch,
		EquivocationCount: w.checker.equivocationCount, RecoveryTime: w.now - faultEndTime,
		ProposalCount: snapshot.Governance.Sequence, UpgradeCount: snapshot.State.Version - w.fixture.Network.Genesis.Version,
		LostDiskCount: w.lostDiskCount, LeakedKeyCount: len(w.listNodes(roleLeaked)),
	}
	for height, result := range w.checker.results[1:] {
		parent := w.checker.results[height].Snapshot
		if result.Snapshot.GetCommittee().GetMaxFaultyCount() != parent.GetCommittee().GetMaxFaultyCount() {
			report.ToleranceChangeCount++
		}
	}
	for slot := range w.checker.votes {
		report.MaxView = max(report.MaxView, slot.view)
	}
	return report, nil
}

func (w *world) runFaultPhase() {
	duration := maxFaultDuration/4 + w.drawDuration(maxFaultDuration*3/4)
	depotOrder, rotationRate := w.random.Perm(w.fixture.CountDepots()), 0.3
	if w.hasDepotChanges { // Each change takes three commits, one after another.
		duration += maxFaultDuration
	}
	if w.drawChance(splitRate) {
		duration, rotationRate = duration+maxFaultDuration/2, 0.9
		w.scheduleSplitFaults(depotOrder, duration)
	} else {
		w.scheduleMixedFaults(depotOrder, duration)
	}
	w.scheduleClockFaults(duration)
	for _, n := range w.nodes {
		w.scheduleEvent(w.drawDuration(viewTimeout), n.startProcess)
	}
	if w.hasDepotChanges {
		w.repeatEventUntil(duration, viewTimeout, w.advanceDepotChanges)
	} else if w.drawChance(rotationRate) {
		w.rotateRandomKey()
		w.repeatEventUntil(duration, drawElement(w, duration/4, 4*duration), w.rotateRandomKey)
		w.repeatEventUntil(duration, viewTimeout, w.decommissionRetiredNodes)
	}
	w.repeatEventUntil(duration, drawElement(w, duration/2, 4*duration), func() { w.proposeAction(w.drawAction) })
	w.runFor(duration)
}

// scheduleMixedFaults draws f roles, and short network faults, crashes and disk faults.
func (w *world) scheduleMixedFaults(depotOrder []int, endTime time.Duration) {
	for _, depotIndex := range depotOrder[:w.fixture.GetMaxFaultyCount()] {
		w.assignRole(w.nodes[depotIndex], endTime)
	}
	w.maxWriteLatency = drawElement(w, time.Millisecond, time.Millisecond, 20*time.Millisecond)
	w.startWorkload(drawElement(w, viewTimeout/2, 2*viewTimeout), drawElement(w, 0.3, 1))
	w.repeatEventUntil(endTime, drawElement(w, viewTimeout, 5*viewTimeout), func() { w.conditions = w.drawConditions() })
	w.repeatEventUntil(endTime, drawElement(w, viewTimeout/2, 5*viewTimeout, 50*viewTimeout), w.crashRandomNodes)
	w.repeatEventUntil(endTime, drawElement(w, 8*viewTimeout, 50*viewTimeout, 500*viewTimeout), func() {
		w.damageDisk(drawElement(w, w.listNodes(roleHonest)...))
	})
}

// assignRole schedules the faults of a random role within duration.
func (w *world) assignRole(n *node, duration time.Duration) {
	n.role = drawElement(w, roleHonest, roleStopped, roleWiped, roleWiped, roleRolledBack, roleTwin, roleTwin, roleScripted, roleScripted, roleScripted)
	faultTime := w.drawDuration(duration)
	switch n.role {
	case roleStopped:
		w.scheduleEvent(faultTime, n.crashProcess)
	case roleWiped, roleRolledBack:
		backup := newEmptyDisk(w.fixture.Network)
		if n.role == roleRolledBack || w.drawChance(0.5) {
			w.scheduleEvent(w.drawDuration(faultTime), func() { backup = n.disk.makeBackup() })
		}
		w.scheduleEvent(faultTime, func() {
			if n.crashProcess(); n.role == roleWiped {
				w.loseDisk(n, backup)
			}
			n.disk = backup
			n.startProcess()
		})
	case roleTwin:
		w.addTwin(n)
	case roleScripted:
		n.attacker = &attacker{node: n, attacks: attackSet(w.random.Uint32() & w.random.Uint32())}
	}
}

// crashRandomNodes crashes one node or, as in a power loss, all of them, and restarts them.
func (w *world) crashRandomNodes() {
	targets := w.nodes
	if w.drawChance(0.9) {
		targets = []*node{drawElement(w, w.nodes...)}
	}
	for _, n := range targets {
		if n.role != roleStopped {
			n.crashProcess()
			w.scheduleEvent(w.drawDuration(drawElement(w, viewTimeout/10, 2*viewTimeout)), n.startProcess)
		}
	}
}

// endFaults repairs the network, the disks, the processes and the clocks. The roles remain.
func (w *world) endFaults() {
	w.conditions, w.maxWriteLatency, w.observeSend = newReliableConditions(), time.Millisecond, nil
	w.repairDisks()
	w.repairClocks()
	for _, n := range w.nodes {
		if n.role == roleStopped {
			n.crashProcess()
		} else {
			n.startProcess()
		}
	}
}
