package audit

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// findWallTime returns the first position from which every summary has a wall time of at least
// limit. findFirst is a binary search over count summaries. Wall times ascend only among the
// summaries with one time offset, and offsets ascend, so it searches those segments newest first.
func findWallTime(limit time.Time, count int, getSummary func(position int) *protocol.Summary, findFirst func(isMatch func(*protocol.Summary) bool) int) int {
	for end := count; end > 0; {
		offset := getSummary(end - 1).TimeOffset
		position := findFirst(func(summary *protocol.Summary) bool {
			return summary.TimeOffset > offset || summary.TimeOffset == offset && !summary.GetWallTime().ToTime().Before(limit)
		})
		if position == 0 || position >= end || getSummary(position-1).TimeOffset == offset {
			return position
		}
		end = position
	}
	return 0
}
