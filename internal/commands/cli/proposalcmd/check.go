package proposalcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// previewProposal returns the state after proposal, as if the proposals with lower sequence
// numbers were committed and had no effect on it.
func (l *GovernedLedger) previewProposal(proposal protocol.Proposal) (*governance.State, error) {
	nextSequence, err := l.State.Record.GetNextSequence(&proposal.Action)
	if err != nil {
		return nil, err
	}
	proposal.Sequence = min(proposal.Sequence, nextSequence)
	proposal.BaseEndpoints = protocol.Hash{} // checkConcurrentChanges also knows the endpoints that full stores do not serve.
	return l.State.PreviewProposal(l.getContext(), &proposal)
}

// checkProposal checks everything but the signatures. Beyond the rules of the chain, it checks a
// rollback target or a source model against the summaries, and that rounds can still aggregate.
func (l *GovernedLedger) checkProposal(ctx context.Context, file *proposalFile) error {
	action := &file.Proposal.Action
	next, err := l.previewProposal(file.Proposal)
	if err := cmp.Or(err, action.CheckKeyStrength(), netconfig.CheckStopNames(action, &l.State.Next.Config.Parameters)); err != nil {
		return err
	}
	if err := l.checkConcurrentChanges(file); err != nil {
		return err
	}
	if period := l.State.Next.Config.Parameters.RoundPeriod; file.RoundPeriod != 0 && file.RoundPeriod != period {
		return fmt.Errorf("the proposal counts rounds of %s, but the round period is now %s; create it again", file.RoundPeriod.ToDuration(), period.ToDuration())
	}
	if file.ExpiryTime != 0 && l.getCorrectedTime() > file.ExpiryTime {
		return protocol.Errorf(protocol.CodeProposalExpired, "proposal expired at %s", cmdutil.FormatTime(file.ExpiryTime))
	}
	if action.AddDepot != nil || action.RemoveDepot != nil {
		return l.checkDepotChange(ctx, next.Record.DepotChange)
	} else if action.SetRetention != nil {
		return l.checkRetention(ctx, file)
	}
	if action.IsChangingConfig() {
		return netconfig.CheckTrainable(next.Next.Config, l.State.Next.Config, l.countEligibleUnits(l.proposalTask))
	} else if action.AddTask != nil {
		return cmp.Or(netconfig.CheckTrainable(&action.AddTask.Config, &protocol.Config{}, len(next.Next.Units.Active)),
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
func (l *GovernedLedger) checkConcurrentChanges(file *proposalFile) error {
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
func (l *GovernedLedger) checkPredecessor(proposal *protocol.Proposal) error {
	action := &proposal.Action
	expected, err := l.State.Record.GetNextSequence(action)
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
func (l *GovernedLedger) getNextEndpoints(depotIndex uint8) protocol.Endpoints {
	if l.hasServedReplacement(depotIndex) {
		return l.State.Next.Roster[depotIndex].Endpoints
	}
	return l.getLatestEndpoints(depotIndex)
}

// hashOverwrittenValue returns the hash of the value that proposal replaces as a whole although its
// author named only some fields, or zero if there is none.
func (l *GovernedLedger) hashOverwrittenValue(proposal *protocol.Proposal) protocol.Hash {
	switch action := &proposal.Action; {
	case action.SetEndpoints != nil:
		return protocol.HashValue(new(l.getLatestEndpoints(action.SetEndpoints.DepotIndex)))
	case action.ReplaceDepot != nil && l.State.GetCommittee().Contains(int(action.ReplaceDepot.DepotIndex)):
		depotIndex := action.ReplaceDepot.DepotIndex
		if l.State.Next.Roster[depotIndex].OperatorKey != action.ReplaceDepot.Depot.OperatorKey {
			return protocol.Hash{} // An outgoing operator key must not be able to invalidate its own replacement.
		}
		return protocol.HashValue(new(l.getNextEndpoints(depotIndex)))
	case action.IsChangingConfig() && proposal.Base == nil:
		return l.State.Record.NextConfig
	default:
		return protocol.Hash{}
	}
}
