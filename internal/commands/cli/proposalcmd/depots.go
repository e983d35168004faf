package proposalcmd

import (
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/setupcmd"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/protocol"
)

func buildDepotAddition(_ *cobra.Command, arguments []string, _ *governed.Ledger) (protocol.Action, error) {
	depot, err := setupcmd.ReadDepotDescriptor(arguments[0])
	return protocol.Action{AddDepot: &depot}, err
}

func newDepotRemovalCommand() *cobra.Command {
	removal := &protocol.RemoveDepot{}
	command := newActionCommand("remove-depot DEPOT", "Remove a depot, or cancel its pending addition", 1,
		func(_ *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
			removal.Name = arguments[0]
			_, err := findDepotByName(ledger.State.GetPeerRoster(), removal.Name)
			return protocol.Action{RemoveDepot: removal}, err
		})
	command.Flags().BoolVar(&removal.MayLowerFaultTolerance, "lower-fault-tolerance", false,
		"accept that the remaining depots tolerate fewer faulty ones")
	return command
}

// printDepotChangeEffects writes nothing unless proposal validly adds or removes a depot.
func printDepotChangeEffects(ledger *governed.Ledger, writer io.Writer, proposal *protocol.Proposal) {
	if proposal.Action.AddDepot == nil && proposal.Action.RemoveDepot == nil {
		return
	}
	next, err := ledger.PreviewProposal(*proposal)
	if err != nil {
		return
	} else if next.Record.DepotChange == nil {
		cmdutil.PrintLine(writer, "cancels the pending change of that depot instead")
		return
	}
	roster := next.Record.DepotChange.ApplyToRoster(next.Next.Roster)
	before, after := ledger.State.GetCommittee(), roster.GetCommittee()
	cmdutil.PrintLine(writer, "changes the depots from %d to %d, the quorum from %d to %d, and the tolerated faulty depots "+
		"from %d to %d; sets write_quorum to %d", before.Len(), after.Len(), before.GetQuorum(), after.GetQuorum(),
		before.GetMaxFaultyCount(), after.GetMaxFaultyCount(), after.GetWriteQuorum())
	genesis := &ledger.Network.Genesis.Depots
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
