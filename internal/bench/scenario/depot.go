package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// machine runs the nodes of one machine: all nodes in a local run.
type machine struct {
	*Deployment
	network *protocol.Network
	nodes   []devnet.Node
	cluster *devnet.Cluster
	log     *eventLog
}

// RunDepot runs the nodes of the machine with machineIndex in the address list until ctx
// ends.
func (d *Deployment) RunDepot(ctx context.Context, machineIndex int) error {
	nodes := slices.DeleteFunc(d.Layout.ListNodes(), func(node devnet.Node) bool { return d.Layout.GetMachineIndex(node) != machineIndex })
	if len(nodes) == 0 {
		return fmt.Errorf("index %d is not in the address list", machineIndex)
	}
	if err := d.assignCores(nodes, 0); err != nil {
		return err
	}
	return d.runMachine(ctx, fmt.Sprintf("machine-%d", machineIndex), nodes, func(ctx context.Context, _ *machine) error {
		<-ctx.Done()
		return nil
	})
}

// runMachine writes the files of nodes, starts them, calls run and stops all children.
func (d *Deployment) runMachine(ctx context.Context, name string, nodes []devnet.Node, run func(context.Context, *machine) error) (err error) {
	nodes = slices.DeleteFunc(nodes, func(node devnet.Node) bool { return d.isDepotStopped(node.DepotIndex) })
	plan, network, err := d.buildNetwork()
	if err != nil {
		return err
	}
	if err := d.checkFreeDisk(devnet.FilterNodes(nodes, devnet.RoleStore)); err != nil {
		return err
	}
	if err := plan.WriteFiles(d.Directory, network, nodes); err != nil {
		return err
	}
	// Building the copies here keeps their CPU time and memory out of the figures of the first store.
	if _, err := d.preparePastCopies(protocol.PlainCopy + 1); err != nil {
		return err
	}
	log, err := openEventLog(d.EventDirectory, name)
	if err != nil {
		return err
	}
	cluster := d.newCluster()
	cluster.OnExit = func(process *devnet.Process) {
		if err := process.Wait(context.Background()); err != nil {
			log.recordViolation("%v", err)
		}
	}
	defer func() {
		cluster.StopAll()
		err = errors.Join(err, log.close())
	}()
	stopSampler, err := d.Runtime.startMachineSampler(log)
	if err != nil {
		return err
	}
	defer stopSampler()
	probing, stopProbes := context.WithCancel(ctx)
	defer stopProbes()
	if err := d.serveLinkProbes(probing, nodes); err != nil {
		return err
	}
	return (&machine{Deployment: d, network: network, nodes: nodes, cluster: cluster, log: log}).runWithTimeline(ctx, run)
}

func (d *Deployment) buildNodeArguments(node devnet.Node) []string {
	cores := d.cores.remainingCores
	if d.getLimits(node).CoreCount > 0 {
		cores = d.cores.depotCores[node.DepotIndex]
	}
	return pinCommand(cores, d.buildArguments("node", "--role", string(node.Role), "--depot", strconv.Itoa(node.DepotIndex), "--store", strconv.Itoa(node.StoreIndex)))
}

// checkFreeDisk fails if the disk cannot hold what stores will retain. A directory with
// data of an earlier start is not checked again.
func (d *Deployment) checkFreeDisk(stores []devnet.Node) error {
	if len(stores) == 0 {
		return nil
	}
	if _, err := os.Stat(devnet.GetDataDirectory(d.Directory, stores[0])); err == nil {
		return nil
	}
	if err := os.MkdirAll(d.Directory, 0o700); err != nil {
		return err
	}
	disk, err := vfs.Default.GetDiskUsage(d.Directory)
	if err != nil {
		return err
	}
	if neededBytes := d.estimateStoreBytes() * float64(len(stores)); neededBytes > float64(disk.AvailBytes) {
		return fmt.Errorf("%s has %.1f GB free, but the scenario needs %.1f GB; choose another --directory or a lower rounds.retention",
			d.Directory, float64(disk.AvailBytes)/1e9, neededBytes/1e9)
	}
	return nil
}

// estimateStoreBytes returns the peak disk usage of an average store.
func (s *Scenario) estimateStoreBytes() float64 {
	roundCount := uint64(s.countRounds())
	if s.Rounds.Retention != protocol.RetainForever {
		roundCount = min(roundCount, s.Rounds.Retention)
	}
	load := s.countSampledUnits()
	if len(s.Rounds.Loads) > 0 {
		load = slices.Max(s.Rounds.Loads)
	}
	uploadCount := float64(load) * (1 - s.Fleet.Dropout.BeforeDownload - s.Fleet.Dropout.AfterDownload)
	roundBytes := uploadCount * float64(s.buildSchema().GetBlobSize()) * float64(s.getWriteQuorum())
	storeCount := (s.Depots.Count - len(s.Depots.Stopped)) * s.Depots.StoreCount
	return diskMarginFactor * roundBytes * float64(roundCount+1) / float64(storeCount)
}
