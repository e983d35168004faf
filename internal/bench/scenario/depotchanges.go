package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/protocol"
)

func (f *Fault) isChangingCommittee() bool { return slices.Contains(committeeActions, f.Action) }

func (f *Fault) isChangingDepot() bool {
	return slices.Contains(depotActions, f.Action) || f.isChangingCommittee()
}

// getCommitteeAfter returns the members once the faults with an index below faultCount have ended.
func (s *Scenario) getCommitteeAfter(faultCount int) protocol.Committee {
	members := protocol.NewCommittee(s.Depots.getInitialCount()).GetMembers()
	for _, fault := range s.Faults[:faultCount] {
		if fault.isChangingCommittee() {
			members ^= newDepotSet(fault.Depots)
		}
	}
	return protocol.Committee(members)
}

func (s *Scenario) getFinalCommittee() protocol.Committee { return s.getCommitteeAfter(len(s.Faults)) }

// validateDepotChange requires that an added depot gets the slot of its index.
func (s *Scenario) validateDepotChange(index int) error {
	fault, members := &s.Faults[index], s.getCommitteeAfter(index).GetMembers()
	allowed := []int{bits.TrailingZeros16(^uint16(members))}
	if fault.Action == ActionRemoveDepot {
		allowed = slices.Collect(members.All())
	}
	return errors.Join(checkMembers("depots", fault.Depots, allowed),
		checkRange("number of members", s.getCommitteeAfter(index+1).Len(), protocol.MinDepotCount, s.Depots.Count))
}

// changeCommittee follows the runbooks of the manual. It stops a removed depot and erases its disks once that is
// released, so a depot that is added again has lost its signing record.
func (p *proposer) changeCommittee(ctx context.Context) error {
	if len(p.fault.nodes) == 0 {
		return nil
	}
	p.waitForDepotTurn(ctx, p.fault.index)
	depotIndex, isAddition := p.fault.Depots[0], p.fault.Action == ActionAddDepot
	action := protocol.Action{AddDepot: &p.buildFullRoster()[depotIndex]}
	if !isAddition {
		removal := &protocol.RemoveDepot{Name: action.AddDepot.Name, MayLowerFaultTolerance: true}
		action = protocol.Action{RemoveDepot: removal}
	} else if slices.ContainsFunc(p.Faults[:p.fault.index], func(earlier Fault) bool {
		return earlier.Action == ActionRemoveDepot && earlier.Depots[0] == depotIndex
	}) {
		if err := p.cluster.StartNodes(ctx, p.fault.nodes...); err != nil {
			return err
		}
	}
	buildAction := func(*client.View, *protocol.Config) protocol.Action { return action }
	if err := p.commitAction(ctx, p.getSequence(p.fault.index), buildAction); err != nil {
		return err
	}
	for p.client.GetCommittee().Contains(depotIndex) != isAddition {
		if _, err := p.client.WaitForRound(ctx, p.client.GetView().GetRound().Number); err != nil {
			return err
		}
	}
	err := p.updateFaults(func() { p.committee = p.client.GetCommittee() })
	err = errors.Join(err, retryUntilSuccess(ctx, func() error { return p.checkRelease(ctx) }))
	if err != nil || isAddition {
		return err
	}
	for _, node := range p.fault.nodes {
		p.cluster.FindProcess(node.String()).Stop()
		err = errors.Join(err, os.RemoveAll(devnet.GetDataDirectory(p.Directory, node)))
	}
	return err
}

func (p *proposer) checkRelease(ctx context.Context) error {
	result, err := p.client.Sync(ctx)
	if err != nil {
		return err
	}
	var reports []diagnosis.StoreReport
	for _, response := range p.client.GetStatuses(ctx) {
		health, status := diagnosis.AssessStatus(response.Body, p.network.ID, 0)
		reports = append(reports, diagnosis.StoreReport{DepotIndex: response.DepotIndex, Health: health,
			Status: status})
	}
	if awaited := diagnosis.ListAwaitedDepots(&result.View.Roster, reports); awaited != 0 {
		return fmt.Errorf("depots %v report no complete handover", slices.Collect(awaited.All()))
	}
	return nil
}

// buildFullRoster returns all depots, also those that the genesis lacks, with their first keys.
func (d *Deployment) buildFullRoster() *protocol.Roster {
	plan := d.buildKeyPlan()
	plan.Layout = d.Layout
	return new(plan.BuildRoster())
}
