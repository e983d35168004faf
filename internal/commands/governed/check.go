package governed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/protocol"
)

// PreviewProposal returns the state after proposal, as if the proposals with lower sequence
// numbers were committed and had no effect on it.
func (l *Ledger) PreviewProposal(proposal protocol.Proposal) (*governance.State, error) {
	nextSequence, err := l.State.Record.GetNextSequence(&proposal.Action)
	if err != nil {
		return nil, err
	}
	proposal.Sequence = min(proposal.Sequence, nextSequence)
	proposal.BaseEndpoints = protocol.Hash{} // CheckConcurrentChanges also knows the endpoints that full stores do not serve.
	return l.State.PreviewProposal(l.GetContext(), &proposal)
}

// CheckProposal checks everything but the signatures. Beyond the rules of the chain, it checks a
// rollback target or a source model against the summaries, and that rounds can still aggregate.
func (l *Ledger) CheckProposal(ctx context.Context, file *ProposalFile) error {
	action := &file.Proposal.Action
	next, err := l.PreviewProposal(file.Proposal)
	if err := cmp.Or(err, action.CheckKeyStrength(), CheckStopNames(action, &l.State.Next.Config.Parameters)); err != nil {
		return err
	}
	if err := l.CheckConcurrentChanges(file); err != nil {
		return err
	}
	if period := l.State.Next.Config.Parameters.RoundPeriod; file.RoundPeriod != 0 && file.RoundPeriod != period {
		return fmt.Errorf("the proposal counts rounds of %s, but the round period is now %s; create it again", file.RoundPeriod.ToDuration(), period.ToDuration())
	}
	if file.ExpiryTime != 0 && l.getCorrectedTime() > file.ExpiryTime {
		return protocol.Errorf(protocol.CodeProposalExpired, "proposal expired at %s", file.ExpiryTime.ToTime().Format(time.RFC3339))
	}
	if index, _ := next.Next.Tasks.FindTask(file.Proposal.Task); file.Proposal.DelayRounds > 0 {
		if err := next.FindInvalidDelays()[index]; err != nil {
			return fmt.Errorf("the proposal will be invalid after the delayed changes that are due before it: %w", err)
		}
	}
	if action.AddDepot != nil || action.RemoveDepot != nil {
		return l.checkDepotChange(ctx, next.Record.DepotChange)
	} else if action.SetRetention != nil {
		return l.checkRetention(ctx, file)
	}
	if action.IsChangingConfig() {
		config, err := file.Proposal.MergeConfig(l.State.Next.Config) // next lacks that of a delayed replacement.
		if err != nil {
			return err
		}
		return CheckTrainable(&config, l.State.Next.Config, l.CountEligibleUnits(l.ProposalTask))
	} else if action.AddTask != nil {
		return cmp.Or(CheckTrainable(&action.AddTask.Config, &protocol.Config{}, len(next.Next.Units.Active)),
			l.checkSourceModel(ctx, action.AddTask))
	}
	if action.ForceRelease != nil {
		return l.checkForcedRelease(ctx, *action.ForceRelease)
	}
	if actual := action.RollBackModel; actual != nil {
		expected, err := l.FindRollbackTarget(ctx, actual.Round)
		if err != nil {
			return err
		}
		if *actual != *expected {
			return fmt.Errorf("proposal restores %+v, but the ledger has %+v", *actual, *expected)
		}
	}
	return nil
}

// CheckConcurrentChanges refuses a proposal that would undo another one, or that a committed one would undo.
func (l *Ledger) CheckConcurrentChanges(file *ProposalFile) error {
	proposal := &file.Proposal
	overwritten, replacement := l.HashOverwrittenValue(proposal), proposal.Action.ReplaceDepot
	keepsEndpoints := replacement != nil && overwritten == protocol.HashValue(&replacement.Depot.Endpoints)
	if expected := cmp.Or(proposal.BaseEndpoints, file.Overwrites); expected != (protocol.Hash{}) && expected != overwritten && !keepsEndpoints {
		return errors.New("the proposal would undo a change that was committed after it was created; create it again")
	}
	// Such a change stays possible, because the round may be unable to end without it.
	roundNumber := l.getLatestRoundNumber()
	if change := proposal.Action.SetEndpoints; change != nil && l.hasPendingReplacement(change.DepotIndex) && proposal.ExpiryRound > roundNumber {
		return fmt.Errorf("a committed replace-depot overwrites the endpoints of depot %d when round %d ends; "+
			"create the proposal again after that, or with --expires-after 0s for a change that lasts until then", change.DepotIndex, roundNumber)
	}
	return nil
}

// CheckPredecessor refuses a proposal whose predecessor is not known to have committed. CheckProposal has not
// seen the effect of that one, but stores with a later block would accept the proposal.
func (l *Ledger) CheckPredecessor(proposal *protocol.Proposal) error {
	action := &proposal.Action
	expected, err := l.State.Record.GetNextSequence(action)
	switch {
	case err != nil || action.SwapUnit != nil: // A swap has no check beyond those of the chain.
		return err
	case action.SetEndpoints != nil:
		expected = max(expected, GetUnstoredSequence(&l.Unstored, action))
	default:
		expected = max(expected, l.Unstored.Sequence+1)
	}
	if proposal.Sequence > expected {
		return protocol.Errorf(protocol.CodeProposalOutOfOrder, "sequence number is %d, but proposal %d has not been committed; submit it again after that one",
			proposal.Sequence, expected)
	}
	return nil
}

// GetNextEndpoints returns the endpoints that a depot has in the next round.
func (l *Ledger) GetNextEndpoints(depotIndex uint8) protocol.Endpoints {
	if l.hasServedReplacement(depotIndex) {
		return l.State.Next.Roster[depotIndex].Endpoints
	}
	return l.GetLatestEndpoints(depotIndex)
}

// HashOverwrittenValue returns the hash of the value that proposal replaces as a whole although its
// author named only some fields, or zero if there is none.
func (l *Ledger) HashOverwrittenValue(proposal *protocol.Proposal) protocol.Hash {
	switch action := &proposal.Action; {
	case action.SetEndpoints != nil:
		return protocol.HashValue(new(l.GetLatestEndpoints(action.SetEndpoints.DepotIndex)))
	case action.ReplaceDepot != nil && l.State.GetCommittee().Contains(int(action.ReplaceDepot.DepotIndex)):
		depotIndex := action.ReplaceDepot.DepotIndex
		if l.State.Next.Roster[depotIndex].OperatorKey != action.ReplaceDepot.Depot.OperatorKey {
			return protocol.Hash{} // An outgoing operator key must not be able to invalidate its own replacement.
		}
		return protocol.HashValue(new(l.GetNextEndpoints(depotIndex)))
	case action.IsChangingConfig() && proposal.Base == nil:
		return l.State.Record.NextConfig
	default:
		return protocol.Hash{}
	}
}

// checkDepotChange refuses change, which may be nil, unless a quorum of the resulting committee is running and, for a
// removal, holds all its content. A joining depot counts as running, because the change waits for it.
func (l *Ledger) checkDepotChange(ctx context.Context, change *protocol.DepotChange) error {
	if change == nil {
		return nil
	}
	roster := l.State.Current.Roster
	next := change.ApplyToRoster(roster).GetCommittee()
	var running, incomplete protocol.DepotSet
	for _, store := range l.FetchStoreOutputs(ctx) {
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
				count, next.Len(), condition, next.GetQuorum(), ListDepotNames(roster, next.GetMembers()&^depots))
		}
		return nil
	}
	if err := checkQuorum(running, "have a voting validator and a store that takes uploads"); err != nil {
		return err
	}
	return checkQuorum(running&^incomplete, "hold all their replicas")
}

// ProposalFile is the JSON file that operators pass around to sign.
type ProposalFile struct {
	NetworkID protocol.Hash `json:"network_id"`
	protocol.SignedProposal
	// Overwrites is the result of HashOverwrittenValue when the proposal was created.
	Overwrites protocol.Hash `json:"overwrites,omitzero"`
	// RoundPeriod is the period with which a duration was converted to rounds, or zero.
	RoundPeriod protocol.Milliseconds `json:"round_period_ms,omitzero"`
	// RetentionDurations is the time for which a retention kept blobs and models when the proposal was created.
	RetentionDurations *RetentionDurations `json:"retention_ms,omitzero"`
	// ExpiryTime is the end of the proposal's lifetime, or zero. A longer period moves ExpiryRound beyond it.
	ExpiryTime protocol.Timestamp `json:"expiry_time_ms,omitzero"`
	// Readiness is set only in the output of a command.
	Readiness *Readiness `json:"fleet_readiness,omitzero"`
}

// checkForcedRelease compares actual with the summary of its round, which the chain cannot do.
func (l *Ledger) checkForcedRelease(ctx context.Context, actual protocol.RoundModel) error {
	expected, err := l.Client.GetRoundModel(ctx, actual.Round)
	if err == nil && actual != expected {
		return fmt.Errorf("proposal releases %+v, but the ledger has %+v", actual, expected)
	}
	return err
}

// checkSourceModel checks that the source of action, if any, has recorded its model for the same architecture.
func (l *Ledger) checkSourceModel(ctx context.Context, action *protocol.AddTask) error {
	if action.Source == nil {
		return nil
	}
	source := l.Client.SelectTask(*action.Source)
	view, err := source.LoadView(ctx, l.View)
	if err != nil {
		return err
	}
	model, isFound, err := source.FindRetainedModel(ctx, view, action.Model)
	if err != nil {
		return err
	} else if !isFound {
		return fmt.Errorf("proposal starts from %+v, which is no retained model of task %s", action.Model, *action.Source)
	}
	config, err := source.GetConfig(ctx, model.Config)
	if err == nil && config.Schema.HashWithoutEncodings() != action.Config.Schema.HashWithoutEncodings() {
		return fmt.Errorf("proposal starts from the model of round %d, which has another architecture", model.Round)
	}
	return err
}
