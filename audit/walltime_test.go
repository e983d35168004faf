package audit

import (
	"sort"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

func TestWallTimeSearchIgnoresTheTimesOfWrongClocks(t *testing.T) {
	// The wall times are 10, 20, then 1030 to 1050 by wrong clocks, and then 60 and 70.
	summaries := []protocol.Summary{{Time: 10}, {Time: 20}, {Time: 1030}, {Time: 1040}, {Time: 1050}, {Time: 1060}, {Time: 1070}}
	summaries[5].TimeOffset, summaries[6].TimeOffset = 1000, 1000
	for limit, expected := range map[int64]int{0: 0, 15: 1, 25: 2, 65: 6, 70: 6, 71: 7, 1035: 7} {
		actual := findWallTime(time.UnixMilli(limit), len(summaries), func(position int) *protocol.Summary { return &summaries[position] },
			func(isMatch func(*protocol.Summary) bool) int {
				return sort.Search(len(summaries), func(position int) bool { return isMatch(&summaries[position]) })
			})
		if actual != expected {
			t.Errorf("position of time %d is %d, expected %d", limit, actual, expected)
		}
	}
}
