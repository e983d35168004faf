package proposalcmd

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/setupcmd"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/protocol"
)

func buildDepotAddition(_ *cobra.Command, arguments []string, _ *GovernedLedger) (protocol.Action, error) {
	depot, err := setupcmd.ReadDepotDescriptor(arguments[0])
	return protocol.Action{AddDepot: &depot}, err
}

func newDepotRemovalCommand() *cobra.Command {
	removal := &protocol.RemoveDepot{}
	command := newActionCommand("remove-depot DEPOT", "Remove a depot, or cancel its pending addition", 1,
		func(_ *cobra.Command, arguments []string, ledger *GovernedLedger) (protocol.Action, error) {
			removal.Name = arguments[0]
			_, err := findDepotByName(ledger.State.GetPeerRoster(), removal.Name)
			return protocol.Action{RemoveDepot: removal}, err
		})
	command.Flags().BoolVar(&removal.MayLowerFaultTolerance, "lower-fault-tolerance", false,
		"accept that the remaining depots tolerate fewer faulty ones")
	return command
}

// checkDepotChange refuses change, which may be nil, unless a quorum of the resulting committee is running and, for a
// removal, holds all its content. A joining depot counts as running, because the change waits for it.
func (l *GovernedLedger) checkDepotChange(ctx context.Context, change *protocol.DepotChange) error {
	if change == nil {
		return nil
	}
	roster := l.State.Current.Roster
	next := change.ApplyToRoster(roster).GetCommittee()
	var running, incomplete protocol.DepotSet
	for _, store := range l.fetchStoreOutputs(ctx) {
		if store.DepotIndex < 0 {
			continue
		}
		status := store.Status
		if status != nil && !store.IsBehind && !status.IsDiskFull && status.IsValidatorReachable &&
			status.ValidatorFault == "" {
			running = running.Add(store.DepotIndex)
		}
		if status == nil || store.Health == diagnosis.HealthCatchingUp ||
			status.Handover != nil && !status.Handover.IsComplete {
			incomplete = incomplete.Add(store.DepotIndex)
		}
	}
	if change.JoiningDepot != nil {
		running, incomplete = running.Add(int(change.DepotIndex)), 0
	}
	checkQuorum := func(depots protocol.DepotSet, condition string) error {
		if count := (depots & next.GetMembers()).Len(); count < next.GetQuorum() {
			return protocol.Errorf(protocol.CodeNotYetAvailable,
				"after the change, %d of %d depots would %s, and %d are needed; see `fedledger status` for %q",
				count, next.Len(), condition, next.GetQuorum(), cmdutil.ListDepotNames(roster, next.GetMembers()&^depots))
		}
		return nil
	}
	if err := checkQuorum(running, "have a voting validator and a store that takes uploads"); err != nil {
		return err
	}
	return checkQuorum(running&^incomplete, "hold all their replicas")
}

// printDepotChangeEffects writes nothing unless proposal validly adds or removes a depot.
func (l *GovernedLedger) printDepotChangeEffects(writer io.Writer, proposal *protocol.Proposal) {
	if proposal.Action.AddDepot == nil && proposal.Action.RemoveDepot == nil {
		return
	}
	next, err := l.previewProposal(*proposal)
	if err != nil {
		return
	} else if next.Record.DepotChange == nil {
		cmdutil.PrintLine(writer, "cancels the pending change of that depot instead")
		return
	}
	roster := next.Record.DepotChange.ApplyToRoster(next.Next.Roster)
	before, after := l.State.GetCommittee(), roster.GetCommittee()
	cmdutil.PrintLine(writer, "changes the depots from %d to %d, the quorum from %d to %d, and the tolerated faulty depots "+
		"from %d to %d; sets write_quorum to %d", before.Len(), after.Len(), before.GetQuorum(), after.GetQuorum(),
		before.GetMaxFaultyCount(), after.GetMaxFaultyCount(), after.GetWriteQuorum())
	genesis := &l.Network.Genesis.Depots
	keptCount, quorum := countKeptDepots(genesis, roster), genesis.GetCommittee().GetWeakQuorum()
	if keptCount < quorum {
		cmdutil.PrintLine(writer, "warning: the number of genesis depots that keep a store address is %d, and a unit that "+
			"returns with the genesis roster needs %d; it then needs mirror_urls", keptCount, quorum)
	}
}

// countKeptDepots returns the number of depots of previous with a store address that current lists.
func countKeptDepots(previous, current *protocol.Roster) (count int) {
	isListed := map[string]bool{}
	for _, depot := range current.All() {
		for _, store := range depot.Endpoints.Stores {
			isListed[store.Address] = true
		}
	}
	for _, depot := range previous.All() {
		if slices.ContainsFunc(depot.Endpoints.Stores, func(s protocol.Store) bool { return isListed[s.Address] }) {
			count++
		}
	}
	return count
}

// editStores returns stores without the removed names and with each NAME=HOST:PORT of
// assignments.
func editStores(stores []protocol.Store, assignments, removedNames []string) ([]protocol.Store, error) {
	stores = slices.Clone(stores)
	findStore := func(name string) int {
		return slices.IndexFunc(stores, func(store protocol.Store) bool { return store.Name == name })
	}
	for _, name := range removedNames {
		index := findStore(name)
		if index < 0 {
			return nil, cmdutil.NewUsageError("--remove-store is %q, but the depot has no such store", name)
		}
		stores = slices.Delete(stores, index, index+1)
	}
	for _, assignment := range assignments {
		name, address, hasAddress := strings.Cut(assignment, "=")
		if !hasAddress {
			return nil, cmdutil.NewUsageError("--set-store is %q, expected NAME=HOST:PORT", assignment)
		}
		if index := findStore(name); index >= 0 {
			stores[index].Address = address
		} else {
			stores = append(stores, protocol.Store{Name: name, Address: address})
		}
	}
	return stores, nil
}
