package round

import (
	"maps"

	"github.com/ciderlane/fedledger/protocol"
)

// ReplayIndex maps each blob hash of the replay window to the latest closed round that
// committed it. It never holds the open round, so that a depot that copies a blob of the
// open round cannot get its author excluded.
// The zero value is an empty index.
type ReplayIndex struct {
	// shards may still hold rounds before firstRound, which lookups ignore.
	shards     [replayShardCount]map[protocol.Hash]uint64
	firstRound uint64
	// sweepIndex is the shard from which RemoveBefore last deleted.
	sweepIndex int
}

// replayShardCount divides the deletion of expired hashes, which scans a whole shard, among rounds.
const replayShardCount = 16

// AddManifest records the blobs of a closed round, in any order of rounds.
func (r *ReplayIndex) AddManifest(manifest *protocol.Manifest) {
	for index := range manifest.Updates {
		blob := manifest.Updates[index].Blob
		shard := &r.shards[blob[0]%replayShardCount]
		if *shard == nil {
			*shard = map[protocol.Hash]uint64{}
		}
		(*shard)[blob] = max((*shard)[blob], manifest.Round)
	}
}

// RemoveBefore forgets the rounds before replayStart. Their memory is free after replayShardCount calls.
func (r *ReplayIndex) RemoveBefore(replayStart uint64) {
	r.firstRound, r.sweepIndex = max(r.firstRound, replayStart), (r.sweepIndex+1)%replayShardCount
	maps.DeleteFunc(r.shards[r.sweepIndex], func(_ protocol.Hash, roundNumber uint64) bool { return roundNumber < r.firstRound })
}

// Clone returns an independent copy of r.
func (r *ReplayIndex) Clone() *ReplayIndex {
	clone := *r
	for index, shard := range r.shards {
		clone.shards[index] = maps.Clone(shard)
	}
	return &clone
}

func (r *ReplayIndex) findRound(blob protocol.Hash) (roundNumber uint64, isFound bool) {
	if r == nil {
		return 0, false
	}
	roundNumber, isFound = r.shards[blob[0]%replayShardCount][blob]
	return roundNumber, isFound && roundNumber >= r.firstRound
}

// ApplyBoundRules returns the first rule that certificate violates, or nil. The result
// does not depend on the other updates of the round, so it is final at commit. replays holds the index of each task,
// or nil for a removed one, so a blob cannot move to another task either.
func ApplyBoundRules(certificate *protocol.AvailabilityCertificate, replays ...*ReplayIndex) *protocol.Exclusion {
	envelope := &certificate.Envelope.Envelope
	for groupIndex, squaredNorm := range certificate.SquaredNorms {
		if squaredNorm > protocol.MaxSquaredNorm {
			return &protocol.Exclusion{Unit: envelope.Unit, Rule: protocol.RuleL2Bound, Group: uint8(groupIndex), Value: squaredNorm}
		}
	}
	var exclusion *protocol.Exclusion
	for _, index := range replays {
		if earlierRound, isReplayed := index.findRound(envelope.Blob); isReplayed &&
			(exclusion == nil || earlierRound > exclusion.Value) {
			exclusion = &protocol.Exclusion{Unit: envelope.Unit, Rule: protocol.RuleReplayedContent,
				Value: earlierRound}
		}
	}
	return exclusion
}
