package round

import (
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestReplayIndexHidesExpiredRoundsAndFreesThemLater(t *testing.T) {
	const windowLength = 5
	var replays ReplayIndex
	for current := uint64(1); current < 10*replayShardCount; current++ {
		replayStart := current - min(current, windowLength)
		replays.RemoveBefore(replayStart)
		for earlier := uint64(1); earlier < current; earlier++ {
			if actual, isFound := replays.findRound(protocol.HashValue(earlier)); isFound != (earlier >= replayStart) || isFound && actual != earlier {
				t.Fatalf("blob of round %d has round %d (found: %t) in a window from round %d", earlier, actual, isFound, replayStart)
			}
		}
		hashCount := 0
		for _, shard := range replays.shards {
			hashCount += len(shard)
		}
		if limit := windowLength + replayShardCount; hashCount > limit {
			t.Fatalf("index holds %d hashes in round %d, limit is %d", hashCount, current, limit)
		}
		replays.AddManifest(&protocol.Manifest{Round: current, Updates: []protocol.CommittedUpdate{{Blob: protocol.HashValue(current)}}})
	}
}
