package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

func (f *Fault) isChangingKeys() bool {
	return f.Action == ActionRotateKeys || f.Action == ActionReplaceDepot
}

// buildSuccessorPlan returns a plan that derives the keys that the fault with index installs.
func (s *Scenario) buildSuccessorPlan(faultIndex int) *devnet.Plan {
	return &devnet.Plan{KeySeed: protocol.HashValue([]any{s.buildKeyPlan().KeySeed, faultIndex})}
}

// listKeys returns every key that role of a depot has during the run, in order.
func (s *Scenario) listKeys(role devnet.Role, depotIndex int) []*protocol.PrivateKey {
	keys := []*protocol.PrivateKey{s.buildKeyPlan().DeriveKey(role, depotIndex)}
	for index := range s.Faults {
		if fault := &s.Faults[index]; fault.isChangingKeys() && fault.Depots[0] == depotIndex {
			keys = append(keys, s.buildSuccessorPlan(index).DeriveKey(role, depotIndex))
		}
	}
	return keys
}

func (s *Scenario) findOperatorKey(roster *protocol.Roster, depotIndex int) *protocol.PrivateKey {
	keys := s.listKeys(devnet.RoleOperator, depotIndex)
	return keys[slices.IndexFunc(keys, func(key *protocol.PrivateKey) bool { return key.GetPublicKey() == roster[depotIndex].OperatorKey })]
}

// waitForDepotTurn keeps the changes of one depot in the order of the file. They have two
// authorities, so sequence numbers do not order them.
func (t *timeline) waitForDepotTurn(ctx context.Context, index int) {
	for earlierIndex, earlier := range t.Faults[:index] {
		if earlier.isChangingDepot() && earlier.Depots[0] == t.Faults[index].Depots[0] {
			select {
			case <-t.completions[earlierIndex]:
			case <-ctx.Done():
			}
		}
	}
}

// replaceDepot follows the procedure of the manual, on the addresses of the former depot.
func (p *proposer) replaceDepot(ctx context.Context) error {
	if len(p.fault.nodes) == 0 {
		return nil
	}
	p.waitForDepotTurn(ctx, p.fault.index)
	depotIndex, plan := p.fault.Depots[0], p.buildSuccessorPlan(p.fault.index)
	plan.Layout = p.Layout
	depot := plan.BuildRoster()[depotIndex]
	err := p.commitAction(ctx, p.getSequence(p.fault.index), func(view *client.View, _ *protocol.Config) protocol.Action {
		if depot.Name = fmt.Sprint("successor-", p.fault.index); p.fault.Action == ActionRotateKeys {
			depot.Name, depot.OperatorKey = view.Roster[depotIndex].Name, view.Roster[depotIndex].OperatorKey
		}
		return protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: uint8(depotIndex), Depot: depot}}
	})
	if err != nil {
		return err
	}
	for view := p.client.GetView(); view.Roster[depotIndex].ValidatorKey != depot.ValidatorKey; view = p.client.GetView() {
		if _, err := p.client.WaitForRound(ctx, view.GetRound().Number); err != nil {
			return err
		}
	}
	return p.restartNodes(ctx, p.fault.nodes, func(node devnet.Node) error {
		err := os.Remove(filepath.Join(p.Directory, devnet.FormatDepotName(depotIndex), string(node.Role)+".key"))
		if node.Role == devnet.RoleValidator || p.fault.Action == ActionReplaceDepot {
			err = errors.Join(err, os.RemoveAll(devnet.GetDataDirectory(p.Directory, node)))
		}
		return errors.Join(err, plan.WriteNodeFiles(p.Directory, node))
	})
}

// replaceStore removes the depot's last store, erases its disk once the others report that they do
// not need it, and adds it again.
func (p *proposer) replaceStore(ctx context.Context) error {
	node := devnet.Node{Role: devnet.RoleStore, DepotIndex: p.fault.Depots[0], StoreIndex: p.Depots.StoreCount - 1}
	if !slices.Contains(p.nodes, node) {
		return nil
	}
	p.waitForDepotTurn(ctx, p.fault.index)
	setStoreCount := func(sequence uint64, count int) error {
		endpoints := p.buildFullRoster()[node.DepotIndex].Endpoints
		endpoints.Stores = endpoints.Stores[:count]
		return p.commitAction(ctx, sequence, func(*client.View, *protocol.Config) protocol.Action {
			return protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: uint8(node.DepotIndex), Endpoints: endpoints}}
		})
	}
	sequence := p.getSequence(p.fault.index)
	if err := setStoreCount(sequence, node.StoreIndex); err != nil {
		return err
	}
	if err := retryUntilSuccess(ctx, func() error { return p.checkHandover(ctx, node.DepotIndex) }); err != nil {
		return err
	}
	eraseDisk := func(node devnet.Node) error { return os.RemoveAll(devnet.GetDataDirectory(p.Directory, node)) }
	if err := p.restartNodes(ctx, []devnet.Node{node}, eraseDisk); err != nil {
		return err
	}
	return setStoreCount(sequence+1, p.Depots.StoreCount)
}

func (p *proposer) checkHandover(ctx context.Context, depotIndex int) error {
	result, err := p.client.Sync(ctx)
	if err != nil {
		return err
	}
	expected := httpapi.Handover{Roster: result.View.GetState().Roster, IsComplete: true}
	for _, response := range p.client.GetStatuses(ctx) {
		_, status := diagnosis.AssessStatus(response.Body, p.network.ID, 0)
		if response.DepotIndex == depotIndex && (status == nil || status.Handover == nil || *status.Handover != expected) {
			return fmt.Errorf("store at %s reports no complete handover: %s", response.URL, response.Body)
		}
	}
	return nil
}

// restartNodes calls change for each of nodes, which belong to one depot, while all are stopped.
func (t *timeline) restartNodes(ctx context.Context, nodes []devnet.Node, change func(devnet.Node) error) error {
	defer acquireLock(t.depotMutexes[nodes[0].DepotIndex], exclusiveWeight)()
	var processes []*devnet.Process
	var runningNodes []devnet.Node
	for _, node := range nodes {
		if process := t.cluster.FindProcess(node.String()); !process.HasExited() {
			processes, runningNodes = append(processes, process), append(runningNodes, node)
		}
	}
	devnet.StopProcesses(processes)
	for _, node := range nodes {
		if err := change(node); err != nil {
			return err
		}
	}
	return t.cluster.StartNodes(ctx, runningNodes...)
}

// deferRestarts makes restartNodes wait until a fault that controls the same processes has ended.
func (t *timeline) deferRestarts(fault *activeFault) (release func()) {
	var depots protocol.DepotSet
	if fault.Duration != nil && (fault.isStoppingProcesses() || fault.Action == ActionPause || fault.Action == ActionFullDisk) {
		depots = fault.depots
	}
	for depotIndex := range depots.All() {
		acquireLock(t.depotMutexes[depotIndex], 1)
	}
	return func() {
		for depotIndex := range depots.All() {
			t.depotMutexes[depotIndex].Release(1)
		}
	}
}
