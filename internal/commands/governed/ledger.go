// Package governed reads the governance state of a network through a light client, and creates, checks and commits
// proposals against it. Beyond the rules of the chain, it refuses what would undo another proposal, delete content
// early or stop the rounds. It parses no flags and prints nothing.
package governed

import (
	"context"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Ledger is a client with the verified governance objects of its head.
type Ledger struct {
	Network *protocol.Network
	// Client, View and State are those of the task of SelectTask.
	Client *client.Task
	View   *client.View
	// ProposalTask is that task, or the one that the proposal adds.
	ProposalTask protocol.TaskName
	// State includes the changes that take effect when the next round opens.
	State *governance.State
	// Unstored is what full stores know beyond View.
	Unstored httpapi.UnstoredLedger
	// clockLead is how far the local clock is known to be ahead of the depots' clocks.
	clockLead protocol.Milliseconds
	// AssumedPeriod is set for an action that is right only with that round period.
	AssumedPeriod protocol.Milliseconds
	// newestSummaries holds the summaries that were loaded from View backward, and roundPeriods the period by configuration hash.
	newestSummaries []protocol.Summary
	roundPeriods    map[protocol.Hash]protocol.Milliseconds
}

func (l *Ledger) LoadState(ctx context.Context) error {
	result, err := l.Client.SyncAll(ctx)
	if err != nil {
		return err
	}
	l.View, l.roundPeriods = result.View, map[protocol.Hash]protocol.Milliseconds{}
	l.loadStoreReports(ctx)
	opening, err := l.Client.GetHeader(ctx, l.View.GetNetworkRound().OpenHeight)
	if err != nil {
		return err
	}
	state := &opening.State
	roster, err := client.GetTypedObject[protocol.Roster](ctx, l.Client.Client, state.Roster)
	if err != nil {
		return err
	}
	units, err := l.Client.GetUnits(ctx, state.Units)
	if err != nil {
		return err
	}
	if l.State, _, err = governance.LoadState(state, roster, units, l.Client.NewObjectSource(ctx)); err != nil {
		return err
	}
	return l.applyRoundProposals(ctx)
}

// applyRoundProposals advances l.State from the opening of the current round. Only its blocks reveal the
// pending changes of units and depots.
func (l *Ledger) applyRoundProposals(ctx context.Context) error {
	records, err := l.Client.ListProposals(ctx, l.View.GetNetworkRound().OpenHeight, l.View.GetHeight())
	if err != nil {
		return err
	}
	for _, record := range slices.CompactFunc(records, func(a, b client.ProposalRecord) bool { return a.Height == b.Height }) {
		parent, err := l.Client.GetHeader(ctx, record.Height-1)
		if err != nil {
			return err
		}
		blocks, err := l.Client.GetBlocks(ctx, record.Height, record.Height+1)
		if err != nil {
			return err
		}
		block := &blocks[0].Block
		for _, entry := range block.Entries {
			if entry.Proposal == nil {
				continue
			}
			proposal, position := &entry.Proposal.Proposal, governance.NewContext(l.Network.ID, &parent.State, block.Header.Time)
			if proposal.Action.AddTask == nil {
				task, err := parent.State.LoadTask(proposal.Task, l.Client.NewObjectSource(ctx))
				if err != nil {
					return err
				}
				position = position.WithTask(task)
			}
			if l.State, err = l.State.PreviewProposal(position, proposal); err != nil {
				return fmt.Errorf("proposal at height %d: %w", record.Height, err)
			}
		}
	}
	return nil
}

func (l *Ledger) GetContext() governance.Context {
	return governance.NewContext(l.Network.ID, &l.View.Head.Last.State, l.View.Head.Last.Header.Time).WithTask(l.View.GetState())
}

func (l *Ledger) FindRollbackTarget(ctx context.Context, round uint64) (*protocol.RollBack, error) {
	target, err := l.Client.GetRoundModel(ctx, round)
	if err != nil {
		return nil, err
	}
	config, err := l.Client.GetConfig(ctx, target.Config)
	if err != nil {
		return nil, err
	}
	return &protocol.RollBack{Round: round, Model: target.Model, Schema: config.Schema.HashWithoutEncodings()}, nil
}

// SelectTask makes the client, the view and the state of l those of the task with name.
func (l *Ledger) SelectTask(ctx context.Context, name protocol.TaskName) error {
	index, err := l.State.Next.Tasks.FindTask(name)
	if err != nil {
		return err
	} else if index >= len(l.State.Current.Tasks.Tasks) {
		return protocol.Errorf(protocol.CodeRoundNotOpen, "task %s starts when the next round opens; try again then", name)
	}
	l.Client, l.State, l.ProposalTask, l.newestSummaries = l.Client.SelectTask(name), l.State.SelectTask(index), name, nil
	l.View, err = l.Client.LoadView(ctx, l.View)
	return err
}

// CountEligibleUnits returns the number of active units that the task with name can sample in the next round.
func (l *Ledger) CountEligibleUnits(name protocol.TaskName) (count int) {
	index, _ := l.State.Next.Tasks.FindTask(name) // SelectTask has found it.
	for _, unit := range l.State.Next.Units.Active {
		if l.State.Next.Tasks.Tasks[index].ContainsUnit(unit.Key, l.State.GetTask(index).Keys) {
			count++
		}
	}
	return count
}

// GetListedUnits returns the only units that may train the model that proposal installs, or nil if it has no such list.
func (l *Ledger) GetListedUnits(proposal *protocol.Proposal) []protocol.PublicKey {
	if action := proposal.Action.AddTask; action != nil {
		return action.Units
	} else if index, err := l.State.Next.Tasks.FindTask(proposal.Task); err == nil {
		return l.State.GetTask(index).Keys
	}
	return nil
}

func ListDepotNames(roster *protocol.Roster, depots protocol.DepotSet) []string {
	names := []string{}
	for depotIndex := range depots.All() {
		names = append(names, roster[depotIndex].Name)
	}
	return names
}
