// Package governance applies proposals to the membership and parameters of a network.
// It is pure: a State is immutable, and each operation returns a new one that shares the
// objects it did not change, so callers detect changes by comparing pointers.
package governance

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Settings holds the ledger objects that are in force during a round.
type Settings struct {
	Config *protocol.Config
	Roster *protocol.Roster
	Units  *protocol.UnitRegistry
	Tasks  *protocol.TaskDirectory
}

// State is the governed part of the chain. Its configs, Retention, PendingModel and ReleaseActions are those of the
// selected task, which is the default task unless SelectTask has returned it.
type State struct {
	// Current is in force, and Next replaces it when the next round opens.
	Current, Next Settings
	Record        *protocol.Governance
	Retention     protocol.Retention
	// PendingModel, unless nil, is the base model of the next round.
	PendingModel   *protocol.ModelHashes
	ReleaseActions protocol.ReleaseActions

	// tasks has the order of Next.Tasks, and also holds the fields of the selected task.
	tasks     []Task
	taskIndex int
	// replacedDepots and endpointChangeCounts cover the current round.
	replacedDepots       protocol.DepotSet
	endpointChangeCounts [protocol.MaxDepotCount]int
}

// GetCommittee returns the committee of the current round.
func (s *State) GetCommittee() protocol.Committee { return s.Current.Roster.GetCommittee() }

// NewState returns a state that has only the default task, and no pending changes.
func NewState(settings Settings, record *protocol.Governance, retention protocol.Retention) *State {
	settings.Tasks = protocol.NewTaskDirectory()
	tasks := []Task{{Config: settings.Config, NextConfig: settings.Config, Retention: retention}}
	return &State{Current: settings, Next: settings, Record: record, Retention: retention, tasks: tasks}
}

// OpenRound returns the state in which the pending changes are in force, and the protocol version
// that takes effect, or 0. lastRound is the number of the round that ends.
func (s *State) OpenRound(lastRound uint64, hasOverdueTask bool, keepsRound func(taskIndex int) bool,
) (opened *State, newVersion uint64) {
	if s.Record.DepotChange != nil {
		s = s.advanceDepotChange(lastRound, hasOverdueTask)
	}
	record := s.Record
	if slices.ContainsFunc(record.Delegates, func(d protocol.Delegate) bool { return d.SwapsPerDay != d.NextSwapsPerDay }) {
		record = cloneRecord(record)
		for index := range record.Delegates {
			record.Delegates[index].SwapsPerDay = record.Delegates[index].NextSwapsPerDay
		}
	}
	opened = &State{Current: s.Next, Next: s.Next, Record: record, tasks: s.tasks}
	opened.openTasks(keepsRound)
	opened = opened.SelectTask(0)
	if len(record.WaitingUnits) > 0 {
		opened.activateWaitingUnits()
	}
	if record.Upgrade.Version != 0 {
		newVersion = opened.activateUpgrade(s.listRekeyedValidators())
	}
	return opened, newVersion
}

// IsDepotReplaced reports whether a proposal of the current round has replaced the depot with depotIndex.
func (s *State) IsDepotReplaced(depotIndex int) bool { return s.replacedDepots.Contains(depotIndex) }

func cloneRecord(record *protocol.Governance) *protocol.Governance {
	clone := *record
	clone.Delegates, clone.WaitingUnits = slices.Clone(record.Delegates), slices.Clone(record.WaitingUnits)
	return &clone
}

// Context is the position on the chain at which a proposal commits.
type Context struct {
	NetworkID   protocol.Hash
	Version     uint64
	Time        protocol.Timestamp
	RoundNumber uint64
	TimeOffset  protocol.Milliseconds
	// ExtraSwapRounds is the result of State.GetExtraSwapRounds.
	ExtraSwapRounds int
	// The other fields belong to the task of the proposal.
	TaskRoundNumber    uint64
	ModelsRetainedFrom uint64
	ReleasedRound      uint64
}

// NewContext returns the context of a block with time whose parent has state, for a proposal of the default task.
func NewContext(networkID protocol.Hash, state *protocol.State, time protocol.Timestamp) Context {
	return Context{
		NetworkID: networkID, Version: state.Version, Time: time, RoundNumber: state.Round.Number,
		TimeOffset: state.TimeOffset, ExtraSwapRounds: state.GetExtraSwapRounds(),
	}.WithTask(state)
}

// WithTask returns c for a proposal of the task that has view.
func (c Context) WithTask(view *protocol.State) Context {
	c.TaskRoundNumber = cmp.Or(view.DefaultRound, view.Round).Number
	c.ModelsRetainedFrom, c.ReleasedRound = view.ModelsRetainedFrom, view.Release.Released.Round
	return c
}

// ApplyProposal verifies signed and returns the state after it. For AbandonRound it only
// checks the round number; the chain closes the round.
func (s *State) ApplyProposal(context Context, signed *protocol.SignedProposal) (*State, error) {
	if err := s.CheckSignatures(context, signed, s.GetCommittee().GetQuorum()); err != nil {
		return nil, err
	}
	if err := s.checkAttestations(context, signed); err != nil {
		return nil, err
	}
	return s.PreviewProposal(context, &signed.Proposal)
}

// PreviewProposal is ApplyProposal without the check of signatures, for a proposal that
// is still being signed.
func (s *State) PreviewProposal(context Context, proposal *protocol.Proposal) (*State, error) {
	if err := s.checkFreshness(context, proposal); err != nil {
		return nil, err
	}
	if err := checkVersionRules(context.Version, proposal); err != nil {
		return nil, err
	}
	if err := s.checkBaseEndpoints(context, proposal); err != nil {
		return nil, err
	}
	taskIndex, err := s.findProposalTask(proposal)
	if err != nil {
		return nil, err
	}
	next, err := s.applyToTask(context, taskIndex, proposal)
	if err != nil || proposal.DelayRounds == 0 {
		return next, err
	}
	return s.delayProposal(next, taskIndex, proposal)
}

// applyToTask returns the state after the action of proposal, without its delay.
func (s *State) applyToTask(context Context, taskIndex int, proposal *protocol.Proposal) (*State, error) {
	next := s.SelectTask(taskIndex)
	next.Record = cloneRecord(s.Record)
	if err := next.applyAction(context, proposal); err != nil {
		return nil, err
	}
	next.storeTask()
	next.dropSupersededDelay(&proposal.Action)
	if err := next.checkCapacity(s); err != nil {
		return nil, err
	}
	return next.SelectTask(s.taskIndex), nil
}
