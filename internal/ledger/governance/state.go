// Package governance applies proposals to the membership and parameters of a network.
// It is pure: a State is immutable, and each operation returns a new one that shares the
// objects it did not change, so callers detect changes by comparing pointers.
package governance

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Settings holds the ledger objects that are in force during a round.
type Settings struct {
	Config *protocol.Config
	Roster *protocol.Roster
	Units  *protocol.UnitRegistry
}

// State is the governed part of the chain.
type State struct {
	// Current is in force, and Next replaces it when the next round opens.
	Current, Next Settings
	Record        *protocol.Governance
	Retention     protocol.Retention
	// PendingModel, unless nil, is the base model of the next round.
	PendingModel   *protocol.ModelHashes
	ReleaseActions ReleaseActions

	// replacedDepots and endpointChangeCounts cover the current round.
	replacedDepots       protocol.DepotSet
	endpointChangeCounts [protocol.MaxDepotCount]int
}

// GetCommittee returns the committee of the current round.
func (s *State) GetCommittee() protocol.Committee { return s.Current.Roster.GetCommittee() }

// NewState returns a state without pending changes, as it is when a round opens.
func NewState(settings Settings, record *protocol.Governance, retention protocol.Retention) *State {
	return &State{Current: settings, Next: settings, Record: record, Retention: retention}
}

// OpenRound returns the state in which the pending changes are in force, and the protocol version
// that takes effect, or 0.
func (s *State) OpenRound() (opened *State, newVersion uint64) {
	record := s.Record
	if slices.ContainsFunc(record.Delegates, func(d protocol.Delegate) bool { return d.SwapsPerDay != d.NextSwapsPerDay }) {
		record = cloneRecord(record)
		for index := range record.Delegates {
			record.Delegates[index].SwapsPerDay = record.Delegates[index].NextSwapsPerDay
		}
	}
	opened = NewState(s.Next, record, s.Retention)
	if len(record.WaitingUnits) > 0 {
		opened.activateWaitingUnits()
	}
	if record.Upgrade.Version != 0 {
		newVersion = opened.activateUpgrade(s.Current.Roster)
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
	NetworkID          protocol.Hash
	Version            uint64
	Time               protocol.Timestamp
	RoundNumber        uint64
	ModelsRetainedFrom uint64
	ReleasedRound      uint64
	TimeOffset         protocol.Milliseconds
}

// NewContext returns the context of a block with time whose parent has state.
func NewContext(networkID protocol.Hash, state *protocol.State, time protocol.Timestamp) Context {
	return Context{
		NetworkID: networkID, Version: state.Version, Time: time, RoundNumber: state.Round.Number,
		ModelsRetainedFrom: state.ModelsRetainedFrom, ReleasedRound: state.Release.Released.Round, TimeOffset: state.TimeOffset,
	}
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
	next := *s
	next.Record = cloneRecord(s.Record)
	if err := next.applyAction(context, proposal); err != nil {
		return nil, err
	}
	return &next, nil
}
