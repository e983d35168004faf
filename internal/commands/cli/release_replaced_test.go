package cli

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestStatusNamesAReplacedModelAfterEveryVerdict(t *testing.T) {
	for _, verdict := range []protocol.Verdict{"", protocol.VerdictNoWorse, protocol.VerdictNotBetter, protocol.VerdictTooFewScores, protocol.VerdictClearlyWorse} {
		for releasedRound, expected := range map[uint64]bool{9: true, 10: false} {
			state := protocol.Release{Released: protocol.RoundModel{Round: releasedRound}, ReplacedRound: 10, LastVerdict: verdict}
			if actual := describeStaleRelease(&state, 20); strings.Contains(actual, "before replace-model") != expected {
				t.Errorf("verdict %q, released round %d: text is %q, expected a replaced model: %v", verdict, releasedRound, actual, expected)
			}
		}
	}
}
