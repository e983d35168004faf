package chain

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// Snapshot is the immutable state after one block. The root, which a Chain holds, has the state that the header
// commits to. In the view that SelectTask returns, State, Config, PendingModel, CertifiedModel, Sample and Manifest
// are those of one task.
type Snapshot struct {
	NetworkID protocol.Hash
	BlockHash protocol.Hash
	Header    protocol.Header
	State     protocol.State
	// Config, Roster, Units and Governance are the objects that State names.
	Config     *protocol.Config
	Roster     *protocol.Roster
	Units      *protocol.UnitRegistry
	Governance *protocol.Governance
	StoreKeys  *protocol.DepotKeys
	// Validators signs the block at Header.Height+1.
	Validators protocol.ValidatorSet
	// PendingModel is a rollback target or replacement that awaits the next round.
	PendingModel *protocol.ModelHashes
	// CertifiedModel is the result of a round in PhaseFinished. No summary names it yet.
	CertifiedModel *protocol.ModelHashes
	// Sample holds the sampled units of the current round in key order.
	Sample []protocol.PublicKey
	// Manifest is the manifest of the current round once it is closed, else nil.
	Manifest *protocol.Manifest

	governed *governance.State
	// tasks has the order of the TaskDirectory.
	tasks []*task
	// root is nil in the root, whose taskIndex is 0.
	root      *Snapshot
	taskIndex int
	// unitPages is the object that State.Units names if Units is paged, else nil.
	unitPages *protocol.UnitPageIndex
	// initialModel is the hash of the model file of the genesis.
	initialModel protocol.Hash
	// These cache the samples of State.NextSeed and State.RevealedSeed. Each may be nil or outdated.
	announcedSample, revealedSample *drawnSample
}

// GetCommittee returns the depots of Roster, whose validators sign the next block.
func (s *Snapshot) GetCommittee() protocol.Committee { return s.Validators.Keys.GetCommittee() }

// GetPeerRoster returns Roster with the depot that waits to join.
func (s *Snapshot) GetPeerRoster() *protocol.Roster { return s.governed.GetPeerRoster() }

// GetPlacement returns the assignment of blobs to the depots of Roster.
func (s *Snapshot) GetPlacement() protocol.Placement {
	return protocol.Placement{Committee: s.GetCommittee(), ChangeRound: s.Governance.DepotChangeRound}
}

// setGovernance sets the fields that derive from governed.
func (s *Snapshot) setGovernance(governed *governance.State) {
	if governed.Current.Roster != s.Roster {
		s.StoreKeys = governed.Current.Roster.GetStoreKeys()
	}
	s.governed = governed
	s.Config, s.Roster, s.Units = governed.Current.Config, governed.Current.Roster, governed.Current.Units
	s.Governance, s.PendingModel = governed.Record, governed.PendingModel
}

// GetNextSettings returns the objects that the next round will use.
func (s *Snapshot) GetNextSettings() governance.Settings { return s.governed.Next }

// IsDepotReplaced reports whether the next round replaces the depot with depotIndex.
func (s *Snapshot) IsDepotReplaced(depotIndex int) bool {
	return s.governed.IsDepotReplaced(depotIndex)
}

// FindNextUnit returns the unit with key as governance.State.FindUnit does.
func (s *Snapshot) FindNextUnit(key protocol.PublicKey) (protocol.Unit, error) {
	return s.governed.FindUnit(key)
}

// CheckEnvelope returns a typed error unless envelope belongs to a sampled unit of the
// open round. It does not verify the signature.
func (s *Snapshot) CheckEnvelope(envelope *protocol.Envelope) error {
	if err := protocol.CheckFieldVersions("envelope", envelope, s.State.Version); err != nil {
		return err
	}
	current := &s.GetRoot().State.Round
	task := s.findSampledTask(envelope.Unit)
	if task != nil {
		current = &task.state.Round
		if envelope.Round == current.Number && envelope.Task != task.state.Task {
			return protocol.Errorf(protocol.CodeNotSampled,
				"unit %s is sampled for task %s in round %d, not for task %.64q",
				envelope.Unit, task.state.Task, current.Number, envelope.Task)
		}
	}
	if err := round.CheckEnvelope(current, s.Units, task != nil, envelope); err != nil ||
		s.State.Version == protocol.Version1 {
		return err
	}
	if envelope.Metrics != "" {
		config := s.governed.GetTask(slices.Index(s.tasks, task)).Config
		if err := envelope.Metrics.Check(config.Parameters.Metrics); err != nil {
			return err
		}
	}
	return envelope.Unit.CheckSignerStrength() // Version 1 enrolled any key.
}

// CheckProposal returns a typed error unless proposal could commit at time now. A local clock may be ahead
// of the next block, so only the time of the last block expires a proposal.
func (s *Snapshot) CheckProposal(proposal *protocol.SignedProposal, now protocol.Timestamp) error {
	if expiryTime := proposal.Proposal.ExpiryTime; expiryTime != 0 {
		now = max(s.Header.Time, min(now, expiryTime))
	}
	_, err := s.governed.ApplyProposal(s.newContext(&proposal.Proposal, now), proposal)
	return err
}

func (s *Snapshot) newContext(proposal *protocol.Proposal, time protocol.Timestamp) governance.Context {
	task := s.tasks[max(0, s.findTask(proposal.Task))] // Package governance refuses an unknown task.
	return governance.NewContext(s.NetworkID, &s.GetRoot().State, time).WithTask(&task.state)
}
