package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/bench/shaping"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// conditionsSignal makes a node read its conditions. A process ignores it until it has a handler.
const conditionsSignal = syscall.SIGWINCH

// nodeConditions is the content of the file through which a timeline changes a running node.
// The file also applies the faults to a node that restarts while they last.
type nodeConditions struct {
	byzantine.Conditions
	LinkMbits   float64
	IsPowerLost bool
}

func (d *Deployment) getConditionsPath(node devnet.Node) string {
	return filepath.Join(d.Directory, node.String()+".conditions.json")
}

func (s *Scenario) getLinkMbits(node devnet.Node) float64 {
	return s.Depots.LinkMbits[node.DepotIndex%len(s.Depots.LinkMbits)]
}

// writeConditions does not sync, because a fault must start on time on a busy disk. It leaves an
// unchanged file alone, because ext4 flushes a file that replaces another.
func (m *machine) writeConditions(node devnet.Node, conditions nodeConditions) error {
	data, err := json.Marshal(conditions)
	if err != nil {
		return err
	}
	path := m.getConditionsPath(node)
	previous, _ := os.ReadFile(path) // A missing file differs from data.
	if bytes.Equal(previous, data) {
		return nil
	}
	err = errors.Join(os.WriteFile(path+vfs.TemporarySuffix, data, 0o600), os.Rename(path+vfs.TemporarySuffix, path))
	if process := m.cluster.FindProcess(node.String()); process != nil {
		process.Signal(conditionsSignal)
	}
	return err
}

// injectFaults puts environment and link under the conditions of node until ctx ends. It returns
// the counts of their effects.
func (d *Deployment) injectFaults(ctx context.Context, node devnet.Node, environment *daemon.Environment, link *shaping.Link) (*byzantine.Activations, error) {
	if !d.hasFaults() {
		return &byzantine.Activations{}, nil
	}
	network, err := daemon.ReadNetwork(filepath.Join(d.Directory, devnet.GenesisFileName))
	if err != nil {
		return nil, err
	}
	keys := d.buildKeyPlan()
	config := byzantine.NodeConfig{
		Network: network, Depots: d.buildFullRoster(), Config: d.buildConfig(), DepotIndex: node.DepotIndex, IsValidator: node.Role == devnet.RoleValidator,
		DataDirectory: devnet.GetDataDirectory(d.Directory, node), StoreKey: keys.DeriveKey(devnet.RoleStore, node.DepotIndex),
	}
	for depotIndex := range d.Depots.Count {
		config.ValidatorKeys = append(config.ValidatorKeys, keys.DeriveKey(devnet.RoleValidator, depotIndex))
	}
	disk := byzantine.NewVolatileDisk()
	losePower := func() { exitWithPowerLoss(disk) }
	if d.Runtime.isSimulated() {
		losePower = d.Runtime.LosePower
	} else if slices.ContainsFunc(d.Faults, func(fault Fault) bool {
		return fault.Action == ActionPowerLoss && !fault.IsExternal
	}) {
		environment.FS = disk // It serializes writes, so other scenarios do without it.
	}
	faulty := byzantine.NewNode(config)
	*environment = faulty.WrapEnvironment(*environment)
	var previousData string
	applyConditions := func() {
		var conditions nodeConditions
		// The file is replaced atomically. Without it, the node is healthy.
		if data, err := os.ReadFile(d.getConditionsPath(node)); err == nil && string(data) != previousData && json.Unmarshal(data, &conditions) == nil {
			previousData = string(data)
			faulty.SetConditions(conditions.Conditions)
			link.SetRate(conditions.LinkMbits)
			if conditions.IsPowerLost {
				losePower()
			}
		}
	}
	changes, unsubscribe := d.Runtime.subscribeToConditions() // The first read covers all earlier signals.
	applyConditions()
	go func() {
		defer unsubscribe()
		for {
			select {
			case <-ctx.Done():
				return
			case <-changes:
				applyConditions()
			}
		}
	}()
	return &faulty.Activations, nil
}

// exitWithPowerLoss ends the process without any cleanup. Exit code 0 tells the timeline that the
// unsynced writes are gone.
func exitWithPowerLoss(disk *byzantine.VolatileDisk) {
	if err := disk.LosePower(); err != nil {
		log.Fatalf("drop the unsynced writes: %v", err)
	}
	os.Exit(0)
}

// activeFault is a fault whose targets are known.
type activeFault struct {
	*Fault
	index  int
	depots protocol.DepotSet
	// nodes holds the targets on this machine.
	nodes []devnet.Node
	// diskCapacities is set for ActionFullDisk.
	diskCapacities map[devnet.Node]uint64
	// killTime is when ActionKill signalled the last of its nodes.
	killTime time.Time
	// stopJitter is set for ActionJitter, and returns once the nodes run again.
	stopJitter func()
}

// addToConditions applies f to the conditions of node, which need not be a target.
func (f *activeFault) addToConditions(committee protocol.Committee, node devnet.Node, conditions *nodeConditions) {
	isTarget := f.depots.Contains(node.DepotIndex) && f.matchesProcess(node)
	switch {
	case f.IsExternal:
	case f.Action == ActionPartition:
		otherSide := f.depots
		if isTarget {
			otherSide = committee.GetMembers() &^ f.depots
		}
		if isTarget || !f.IsOneWay {
			conditions.LostSends |= otherSide
		}
		if !isTarget || !f.IsOneWay {
			conditions.LostReceives |= otherSide
		}
	case !isTarget:
	case f.Action == ActionClockOffset:
		conditions.ClockOffset += f.ClockOffset.ToDuration()
	case f.Action == ActionPowerLoss:
		conditions.IsPowerLost = true
	case f.Action == ActionSlowLink:
		conditions.LinkMbits = f.LinkMbits
	case f.Action == ActionFullDisk:
		conditions.DiskCapacity = new(f.diskCapacities[node])
	case f.Action == ActionByzantine:
		conditions.Behaviors, conditions.Colluders = append(conditions.Behaviors, f.Behaviors...), conditions.Colluders|f.depots
	}
}
