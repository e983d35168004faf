package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// previewProposal returns the state after proposal, as if the proposals with lower sequence
// numbers were committed and had no effect on it.
func (l *governedLedger) previewProposal(proposal protocol.Proposal) (*governance.State, error) {
	nextSequence, err := l.state.Record.GetNextSequence(&proposal.Action)
	if err != nil {
		return nil, err
	}
	proposal.Sequence = min(proposal.Sequence, nextSequence)
	proposal.BaseEndpoints = protocol.Hash{} // checkConcurrentChanges also knows the endpoints that full stores do not serve.
	return l.state.PreviewProposal(l.getContext(), &proposal)
}

// checkProposal checks everything but the signatures. Beyond the rules of the chain, it checks a
// rollback target or a source model against the summaries, and that rounds can still aggregate.
func (l *governedLedger) checkProposal(ctx context.Context, file *proposalFile) error {
	action := &file.Proposal.Action
	next, err := l.previewProposal(file.Proposal)
	if err := cmp.Or(err, action.CheckKeyStrength(), checkStopNames(action, &l.state.Next.Config.Parameters)); err != nil {
		return err
	}
	if err := l.checkConcurrentChanges(file); err != nil {
		return err
	}
	if period := l.state.Next.Config.Parameters.RoundPeriod; file.RoundPeriod != 0 && file.RoundPeriod != period {
		return fmt.Errorf("the proposal counts rounds of %s, but the round period is now %s; create it again", file.RoundPeriod.ToDuration(), period.ToDuration())
	}
	if file.ExpiryTime != 0 && l.getCorrectedTime() > file.ExpiryTime {
		return protocol.Errorf(protocol.CodeProposalExpired, "proposal expired at %s", formatTime(file.ExpiryTime))
	}
	if action.AddDepot != nil || action.RemoveDepot != nil {
		return l.checkDepotChange(ctx, next.Record.DepotChange)
	} else if action.SetRetention != nil {
		return l.checkRetention(ctx, file)
	}
	if action.IsChangingConfig() {
		return checkTrainable(next.Next.Config, l.state.Next.Config, l.countEligibleUnits(l.proposalTask))
	} else if action.AddTask != nil {
		return cmp.Or(checkTrainable(&action.AddTask.Config, &protocol.Config{}, len(next.Next.Units.Active)),
			l.checkSourceModel(ctx, action.AddTask))
	}
	if action.ForceRelease != nil {
		return l.checkForcedRelease(ctx, *action.ForceRelease)
	}
	if actual := action.RollBackModel; actual != nil {
		expected, err := l.findRollbackTarget(ctx, actual.Round)
		if err != nil {
			return err
		}
		if *actual != *expected {
			return fmt.Errorf("proposal restores %+v, but the ledger has %+v", *actual, *expected)
		}
	}
	return nil
}

// checkConcurrentChanges refuses a proposal that would undo another one, or that a committed one would undo.
func (l *governedLedger) checkConcurrentChanges(file *proposalFile) error {
	proposal := &file.Proposal
	overwritten, replacement := l.hashOverwrittenValue(proposal), proposal.Action.ReplaceDepot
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

// checkPredecessor refuses a proposal whose predecessor is not known to have committed. checkProposal has not
// seen the effect of that one, but stores with a later block would accept the proposal.
func (l *governedLedger) checkPredecessor(proposal *protocol.Proposal) error {
	action := &proposal.Action
	expected, err := l.state.Record.GetNextSequence(action)
	switch {
	case err != nil || action.SwapUnit != nil: // A swap has no check beyond those of the chain.
		return err
	case action.SetEndpoints != nil:
		expected = max(expected, getUnstoredSequence(&l.unstored, action))
	default:
		expected = max(expected, l.unstored.Sequence+1)
	}
	if proposal.Sequence > expected {
		return protocol.Errorf(protocol.CodeProposalOutOfOrder, "sequence number is %d, but proposal %d has not been committed; submit it again after that one",
			proposal.Sequence, expected)
	}
	return nil
}

// getNextEndpoints returns the endpoints that a depot has in the next round.
func (l *governedLedger) getNextEndpoints(depotIndex uint8) protocol.Endpoints {
	if l.hasServedReplacement(depotIndex) {
		return l.state.Next.Roster[depotIndex].Endpoints
	}
	return l.getLatestEndpoints(depotIndex)
}

// hashOverwrittenValue returns the hash of the value that proposal replaces as a whole although its
// author named only some fields, or zero if there is none.
func (l *governedLedger) hashOverwrittenValue(proposal *protocol.Proposal) protocol.Hash {
	switch action := &proposal.Action; {
	case action.SetEndpoints != nil:
		return protocol.HashValue(new(l.getLatestEndpoints(action.SetEndpoints.DepotIndex)))
	case action.ReplaceDepot != nil && l.state.GetCommittee().Contains(int(action.ReplaceDepot.DepotIndex)):
		depotIndex := action.ReplaceDepot.DepotIndex
		if l.state.Next.Roster[depotIndex].OperatorKey != action.ReplaceDepot.Depot.OperatorKey {
			return protocol.Hash{} // An outgoing operator key must not be able to invalidate its own replacement.
		}
		return protocol.HashValue(new(l.getNextEndpoints(depotIndex)))
	case action.IsChangingConfig() && proposal.Base == nil:
		return l.state.Record.NextConfig
	default:
		return protocol.Hash{}
	}
}

// checkTrainable refuses a change from previous to config after which every round would be void.
// A value that does not change passes, so that it cannot block the repair of another.
func checkTrainable(config, previous *protocol.Config, unitCount int) error {
	parameters := &config.Parameters
	if parameters.MinUpdates != previous.Parameters.MinUpdates && int(parameters.MinUpdates) > unitCount {
		return fmt.Errorf("min_updates is %d, but the network has %s, so every round would be void; lower --min-updates or enroll more units first",
			parameters.MinUpdates, formatCount(unitCount, "unit"))
	}
	hasSameShape := func(a, b protocol.TensorSpec) bool { return a.Name == b.Name && slices.Equal(a.Shape, b.Shape) }
	switch text := parameters.TrainerConfig; {
	case text == previous.Parameters.TrainerConfig && slices.EqualFunc(config.Schema.Tensors, previous.Schema.Tensors, hasSameShape):
	case slices.EqualFunc(config.Schema.Tensors, crowding.NewSchema().Tensors, hasSameShape):
		if _, err := crowding.ParseOptions(text); err != nil {
			return fmt.Errorf("the built-in trainer would fail in every round: %w", err)
		}
	case strings.HasPrefix(strings.TrimSpace(text), "{"):
		if err := json.Unmarshal([]byte(text), new(any)); err != nil {
			return fmt.Errorf("trainer_config starts as JSON, but is malformed: %w", err)
		}
	}
	return nil
}
