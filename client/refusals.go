package client

import (
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// isFinalRefusal reports whether code, from an honest depot, means that the envelope is invalid
// on the chain and so can never commit.
func isFinalRefusal(code protocol.ErrorCode) bool {
	switch code {
	case protocol.CodeUnknownUnit, protocol.CodeRevokedUnit, protocol.CodeNotSampled, protocol.CodeUnknownBaseModel,
		protocol.CodeInvalidValue, protocol.CodeSizeMismatch, protocol.CodeTooLarge:
		return true
	default:
		return false
	}
}

// acceptRefusal ends the submission once three depots of the latest roster have refused it with code.
// A retired key may have leaked, so the roster of the view is not enough.
func (s *submission) acceptRefusal(store source, code protocol.ErrorCode) {
	s.refusals.Store(store.target.Key, code)
	if s.countRefusals(code) < s.client.GetCommittee().GetWeakQuorum() {
		return
	}
	s.pollGroup.Go(func() {
		if s.syncThroughOutage() == nil && s.countRefusals(code) >= s.client.GetCommittee().GetWeakQuorum() {
			s.finish(nil, fmt.Errorf("%w by %d depots: %w", ErrRefused, s.client.GetCommittee().GetWeakQuorum(),
				protocol.Errorf(code, "%s for unit %s in round %d", code, s.envelope.Unit, s.envelope.Round)))
		}
	})
}

// countRefusals counts those under the store keys of the view.
func (s *submission) countRefusals(code protocol.ErrorCode) (refusalCount int) {
	for _, depot := range s.client.GetView().Roster.All() {
		if refusal, _ := s.refusals.Load(depot.StoreKey); refusal == code {
			refusalCount++
		}
	}
	return refusalCount
}
