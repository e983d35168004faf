package round

import (
	"maps"

	"github.com/ciderlane/fedledger/protocol"
)

// ReplayIndex maps each blob hash of the replay window to the latest closed round that
// committed it. It never holds the open round, so that a depot that copies a blob of the
// open round cannot get its author excluded.
type ReplayIndex map[protocol.Hash]uint64

// AddManifest records the blobs of a closed round, in any order of rounds.
func (r ReplayIndex) AddManifest(manifest *protocol.Manifest) {
	for index := range manifest.Updates {
		blob := manifest.Updates[index].Blob
		r[blob] = max(r[blob], manifest.Round)
	}
}

// RemoveBefore forgets the rounds before replayStart.
func (r ReplayIndex) RemoveBefore(replayStart uint64) {
	maps.DeleteFunc(r, func(_ protocol.Hash, roundNumber uint64) bool { return roundNumber < replayStart })
}

// ApplyBoundRules returns the first rule that certificate violates, or nil. The result
// does not depend on the other updates of the round, so it is final at commit.
func ApplyBoundRules(certificate *protocol.AvailabilityCertificate, replays ReplayIndex) *protocol.Exclusion {
	envelope := &certificate.Envelope.Envelope
	for groupIndex, squaredNorm := range certificate.SquaredNorms {
		if squaredNorm > protocol.MaxSquaredNorm {
			return &protocol.Exclusion{Unit: envelope.Unit, Rule: protocol.RuleL2Bound, Group: uint8(groupIndex), Value: squaredNorm}
		}
	}
	if earlierRound, isReplayed := replays[envelope.Blob]; isReplayed {
		return &protocol.Exclusion{Unit: envelope.Unit, Rule: protocol.RuleReplayedContent, Value: earlierRound}
	}
	return nil
}
