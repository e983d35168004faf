package governance

import (
	"cmp"

	"github.com/ciderlane/fedledger/protocol"
)

// applyAction modifies s, which is a private copy with a private Record.
func (s *State) applyAction(context Context, proposal *protocol.Proposal) error {
	action := &proposal.Action
	switch {
	case action.SetEndpoints != nil:
		s.Record.DepotSequences[action.SetEndpoints.DepotIndex] = proposal.Sequence
		return s.setEndpoints(action.SetEndpoints)
	case action.SwapUnit != nil:
		delegate := s.Record.FindDelegate(action.SwapUnit.Delegate)
		delegate.Sequence = proposal.Sequence
		return s.swapUnit(context, delegate, action.SwapUnit)
	case action.SupportUpgrade != nil:
		s.Record.Upgrade.Supporters = s.Record.Upgrade.Supporters.Add(int(action.SupportUpgrade.DepotIndex))
		return nil
	case action.SupportDepotChange != nil:
		s.setDepotChangeSupporters(s.Record.DepotChange.Supporters.Add(int(action.SupportDepotChange.DepotIndex)))
		return nil
	}
	s.Record.Sequence = proposal.Sequence
	switch {
	case action.EnrollUnits != nil:
		return s.enrollUnits(context, action.EnrollUnits.Units)
	case action.RevokeUnits != nil:
		return s.revokeUnits(context, action.RevokeUnits.Keys)
	case action.ChangeParameters != nil, action.SetEncoding != nil:
		return s.changeConfig(proposal)
	case action.ReplaceDepot != nil:
		return s.replaceDepot(action.ReplaceDepot)
	case action.AddDepot != nil:
		return s.addDepot(action.AddDepot)
	case action.RemoveDepot != nil:
		return s.removeDepot(action.RemoveDepot)
	case action.RollBackModel != nil:
		return s.rollBackModel(context, action.RollBackModel)
	case action.ReplaceModel != nil:
		s.PendingModel = &action.ReplaceModel.Model
		s.ReleaseActions.IsReplaced, s.ReleaseActions.RollBack = true, nil
		return s.changeConfig(proposal)
	case action.HoldRelease != nil:
		return s.holdRelease(context, action.HoldRelease)
	case action.ForceRelease != nil:
		s.ReleaseActions.Forced, s.ReleaseActions.ExplicitlyForced = action.ForceRelease, action.ForceRelease
		return checkRetainedModel(context, "release", action.ForceRelease.Round)
	case action.SetDelegate != nil:
		return s.setDelegate(action.SetDelegate)
	case action.SetTimeOffset != nil:
		// A greater offset would imply a clock before 1970, and could exhaust the range of block times.
		if offset := action.SetTimeOffset.Offset; offset <= context.TimeOffset || offset > protocol.Milliseconds(context.Time) {
			return protocol.Errorf(protocol.CodeInvalidValue, "time offset is %d ms, expected %d to %d", offset, context.TimeOffset+1, context.Time)
		}
		return nil
	case action.SetRetention != nil:
		s.Retention = *action.SetRetention
		return nil
	case action.AddTask != nil:
		return s.addTask(proposal.Task, action.AddTask)
	case action.SetTaskStatus != nil:
		return s.setTaskStatus(action.SetTaskStatus.Status)
	case action.CancelReplacement != nil:
		return s.checkCancellation(action.CancelReplacement)
	case action.Upgrade != nil:
		return s.requestUpgrade(context, action.Upgrade.Version)
	default:
		if roundNumber := action.AbandonRound.Round; roundNumber != context.TaskRoundNumber || roundNumber == 0 {
			return protocol.Errorf(protocol.CodeInvalidValue, "round %d cannot be abandoned; the current round is %d",
				roundNumber, context.TaskRoundNumber)
		}
		return nil
	}
}

func (s *State) changeConfig(proposal *protocol.Proposal) error {
	config, err := proposal.MergeConfig(s.Next.Config)
	if err != nil {
		return err
	}
	if s.taskIndex == 0 {
		s.Record.NextConfig = protocol.HashValue(&config)
	} else if config.WithNetworkParameters(&s.Next.Config.Parameters) != &config {
		return protocol.Errorf(protocol.CodeInvalidValue,
			"proposal of task %s changes a parameter that all tasks share; propose that for the default task",
			proposal.Task)
	}
	evaluatorsErr := config.Parameters.CheckEvaluators(s.Next.Config.Parameters.Evaluators, s.Next.Roster)
	s.Next.Config = &config
	return cmp.Or(config.Validate(s.Next.Roster.GetCommittee()), evaluatorsErr)
}

func (s *State) rollBackModel(context Context, action *protocol.RollBack) error {
	if err := checkRetainedModel(context, "rollback", action.Round); err != nil {
		return err
	}
	if schemaHash := s.Next.Config.Schema.HashWithoutEncodings(); action.Schema != schemaHash {
		return protocol.Errorf(protocol.CodeInvalidValue, "model of round %d has schema %s, but the next round has schema %s; replace the model instead",
			action.Round, action.Schema, schemaHash)
	}
	s.PendingModel, s.ReleaseActions.RollBack = &action.Model, action
	if context.Version >= protocol.Version4 { // It also replaces the release that an earlier rollback has scheduled.
		s.ReleaseActions.Forced = s.ReleaseActions.ExplicitlyForced
	}
	releasedRound := context.ReleasedRound
	if forced := s.ReleaseActions.Forced; forced != nil {
		releasedRound = forced.Round
	}
	if action.Round < releasedRound {
		s.ReleaseActions.Forced = &protocol.RoundModel{Round: action.Round, Model: action.Model,
			Config: protocol.HashValue(s.Next.Config)}
	}
	return nil
}

// replaceDepot admits at most f replacements per round, because a
// replacement that is not running yet counts as a fault.
func (s *State) replaceDepot(action *protocol.ReplaceDepot) error {
	if err := checkDepotIndex(s.Current.Roster, action.DepotIndex); err != nil {
		return err
	}
	s.replacedDepots = s.replacedDepots.Add(int(action.DepotIndex))
	if maxCount := s.GetCommittee().GetMaxFaultyCount(); s.replacedDepots.Len() > maxCount {
		return protocol.Errorf(protocol.CodeRateLimited, "at most %d depots can be replaced in one round", maxCount)
	}
	roster := *s.Next.Roster
	roster[action.DepotIndex] = action.Depot
	s.Next.Roster = &roster
	// The zero Depot would give a valid roster with a smaller committee.
	return cmp.Or(action.Depot.Validate(), s.Record.DepotChange.IncludeJoiningDepot(&roster).Validate())
}

func (s *State) setEndpoints(action *protocol.SetEndpoints) error {
	depotIndex := int(action.DepotIndex)
	s.endpointChangeCounts[depotIndex]++
	if s.endpointChangeCounts[depotIndex] > protocol.MaxEndpointChangesPerRound {
		return protocol.Errorf(protocol.CodeRateLimited, "depot %d has already changed its endpoints %d times in this round",
			depotIndex, protocol.MaxEndpointChangesPerRound)
	}
	current, next := *s.Current.Roster, *s.Next.Roster
	current[depotIndex].Endpoints = action.Endpoints
	// An outgoing operator has no authority over the endpoints of the replacement.
	if !s.replacedDepots.Contains(depotIndex) {
		next[depotIndex].Endpoints = action.Endpoints
	}
	s.Current.Roster, s.Next.Roster = &current, &next
	return action.Endpoints.Validate()
}

func (s *State) setDelegate(action *protocol.SetDelegate) error {
	if action.SwapsPerDay > protocol.MaxUnitsPerProposal {
		return protocol.Errorf(protocol.CodeInvalidValue, "swaps_per_day is %d, limit is %d", action.SwapsPerDay, protocol.MaxUnitsPerProposal)
	}
	switch delegate := s.Record.FindDelegate(action.Key); {
	case delegate != nil:
		delegate.NextSwapsPerDay = action.SwapsPerDay
	case action.SwapsPerDay == 0 || action.Key == (protocol.PublicKey{}):
		return protocol.Errorf(protocol.CodeInvalidValue, "key %s is zero, or is withdrawn without being a delegate", action.Key)
	case len(s.Record.Delegates) >= protocol.MaxDelegateCount:
		return protocol.Errorf(protocol.CodeInvalidValue, "the network already has %d delegate keys", protocol.MaxDelegateCount)
	default:
		s.Record.Delegates = append(s.Record.Delegates, protocol.Delegate{Key: action.Key, NextSwapsPerDay: action.SwapsPerDay})
	}
	return nil
}
