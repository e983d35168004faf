package simulation

import (
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/internal/validator/engine"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// maxFaultDuration limits the first phase of a run, in which the network is hostile.
	maxFaultDuration = 20 * viewTimeout
	// progressTimeout limits the second phase. It allows for timeouts that have doubled.
	progressTimeout = 120 * viewTimeout
)

// role is the way in which a node uses one of the two tolerated faults. Every node, with
// or without a role, may also crash, restart and have a wrong clock.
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
)

func (r role) isByzantine() bool { return r == roleRolledBack || r == roleTwin || r == roleScripted }

func (w *world) listByzantineDepots() (depots protocol.DepotSet) {
	for _, n := range w.nodes {
		if n.role.isByzantine() {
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
	MaxView           uint64
	RoundCount        uint64
	EpochCount        uint64
	EquivocationCount int
	// RecoveryTime is the time from the end of the faults to full progress.
	RecoveryTime time.Duration
}

// RunSeed runs the schedule that seed determines. The error names the seed.
func RunSeed(seed uint64) (report Report, err error) {
	defer func() {
		if value := recover(); value != nil {
			panic(fmt.Sprintf("seed %d: %v", seed, value))
		}
	}()
	fixtures := getFixtures()
	w := newWorld(seed, fixtures[seed%uint64(len(fixtures))])
	w.runFaultPhase()
	faultEndTime := w.now
	w.endFaults()
	w.waitForProgress(progressTimeout)
	if w.err != nil {
		return Report{}, fmt.Errorf("seed %d: %w", seed, w.err)
	}
	snapshot := w.checker.getSnapshot()
	report = Report{
		Checkpoint: w.checker.log.GetCheckpoint(), RoundCount: snapshot.State.SummaryCount, EpochCount: snapshot.Validators.Epoch,
		EquivocationCount: w.checker.equivocationCount, RecoveryTime: w.now - faultEndTime,
	}
	for slot := range w.checker.votes {
		report.MaxView = max(report.MaxView, slot.view)
	}
	return report, nil
}

func (w *world) runFaultPhase() {
	duration := maxFaultDuration/4 + w.drawDuration(maxFaultDuration*3/4)
	depotOrder := w.random.Perm(protocol.DepotCount)
	for _, depotIndex := range depotOrder[:protocol.MaxFaultyDepots] {
		w.assignRole(w.nodes[depotIndex], duration)
	}
	if w.drawChance(0.15) {
		w.rotateValidatorKey(depotOrder[protocol.MaxFaultyDepots], 0)
	}
	w.maxWriteLatency = drawElement(w, time.Millisecond, time.Millisecond, 20*time.Millisecond)
	maxClockOffset := drawElement(w, 0, maxClockSkew/2, 5*maxClockSkew)
	w.checker.maxClockOffset = maxClockOffset
	for _, n := range w.nodes {
		n.clockOffset = w.drawDuration(2*maxClockOffset) - maxClockOffset
		w.scheduleEvent(w.drawDuration(viewTimeout), n.startProcess)
	}
	w.startWorkload(drawElement(w, viewTimeout/2, 2*viewTimeout), drawElement(w, 0.3, 1))
	w.repeatEvent(drawElement(w, viewTimeout, 5*viewTimeout), func() bool {
		if w.now < duration {
			w.conditions = w.drawConditions()
		}
		return w.now < duration
	})
	w.repeatEvent(drawElement(w, viewTimeout/2, 5*viewTimeout, 50*viewTimeout), func() bool {
		if w.now < duration {
			w.crashRandomNodes()
		}
		return w.now < duration
	})
	w.runFor(duration)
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
			n.crashProcess()
			if n.disk = backup; n.role == roleWiped {
				n.disk.signingRecord, n.disk.records = engine.SigningRecord{}, nil
			}
			n.startProcess()
		})
	case roleTwin:
		w.addNode(n.depotIndex, n.key).role = roleTwin
	case roleScripted:
		n.attacker = &attacker{node: n, attacks: attackSet(w.random.Uint32() & w.random.Uint32())}
	}
}

// crashRandomNodes crashes one node or, as in a power loss, all of them, and restarts them.
func (w *world) crashRandomNodes() {
	victims := w.nodes
	if w.drawChance(0.9) {
		victims = []*node{drawElement(w, w.nodes...)}
	}
	for _, n := range victims {
		if n.role != roleStopped {
			n.crashProcess()
			w.scheduleEvent(w.drawDuration(drawElement(w, viewTimeout/10, 2*viewTimeout)), n.startProcess)
		}
	}
}

// endFaults repairs the network, the processes and the clocks. The roles remain.
func (w *world) endFaults() {
	w.conditions, w.maxWriteLatency = newReliableConditions(), time.Millisecond
	for _, n := range w.nodes {
		n.clockOffset = w.checker.maxClockOffset - w.drawDuration(maxClockSkew/2)
		if n.role == roleStopped {
			n.crashProcess()
		} else {
			n.startProcess()
		}
	}
}
