package governance

import "github.com/ciderlane/fedledger/protocol"

// checkRetainedModel checks that roundNumber has finished and that its model has not expired.
func checkRetainedModel(context Context, actionName string, roundNumber uint64) error {
	switch {
	case roundNumber >= context.TaskRoundNumber:
		return protocol.Errorf(protocol.CodeInvalidValue, "%s target is round %d, expected a round before %d",
			actionName, roundNumber, context.TaskRoundNumber)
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
