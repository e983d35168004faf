package governance

import "github.com/ciderlane/fedledger/protocol"

// ReleaseActions holds the proposals of the current round that affect the release rule. Of two
// proposals of one kind, the later counts.
type ReleaseActions struct {
	Hold *protocol.HoldRelease
	// Forced is also the target of a rollback that discards the released round.
	Forced *protocol.RoundModel
	// RollBack is nil if a replacement has followed it.
	RollBack   *protocol.RollBack
	IsReplaced bool
	// ExplicitlyForced is the last ForceRelease action. From version 4, a rollback can restore it as Forced.
	ExplicitlyForced *protocol.RoundModel
}

// checkRetainedModel checks that roundNumber has finished and that its model has not expired.
func checkRetainedModel(context Context, actionName string, roundNumber uint64) error {
	switch {
	case roundNumber >= context.RoundNumber:
		return protocol.Errorf(protocol.CodeInvalidValue, "%s target is round %d, expected a round before %d", actionName, roundNumber, context.RoundNumber)
	case roundNumber < context.ModelsRetainedFrom && (context.Version == protocol.Version1 || roundNumber != context.ReleasedRound):
		return protocol.Errorf(protocol.CodeExpired, "model of round %d has expired; models are retained from round %d", roundNumber, context.ModelsRetainedFrom)
	default:
		return nil
	}
}

func (s *State) holdRelease(context Context, action *protocol.HoldRelease) error {
	if context.RoundNumber == 0 {
		return protocol.Errorf(protocol.CodeRoundNotOpen, "releases cannot be held before round 1 opens")
	}
	s.ReleaseActions.Hold = action
	return nil
}
