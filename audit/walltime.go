package audit

import (
	"cmp"
	"context"
	"sort"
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

// isHeadAhead reports whether the wall time of the view is ahead of the local clock. If the validators'
// clocks are wrong, a time offset will give later rounds an earlier wall time.
func (s *source) isHeadAhead() bool {
	return s.view.GetWallTime().ToTime().After(s.viewTime.Add(maxHeadLead))
}

// getWriterTime returns the time that an archive records beside the view, or zero.
func (s *source) getWriterTime() protocol.Timestamp {
	if s.writerTime == 0 && s.isHeadAhead() {
		return protocol.NewTimestamp(s.viewTime)
	}
	return s.writerTime
}

// getHeadTime returns the time before which no round can finish that the view lacks.
func (s *source) getHeadTime() time.Time {
	switch {
	case s.writerTime != 0:
		return min(s.writerTime, s.view.GetWallTime()).ToTime()
	case s.isHeadAhead():
		return s.viewTime
	default:
		return s.view.GetWallTime().ToTime()
	}
}

// findEarliestSummary returns the summary with the least wall time among first and its successors.
func (l *summaryLog) findEarliestSummary(ctx context.Context, first *protocol.Summary) (earliest *protocol.Summary, err error) {
	getSummary := func(index int) (summary *protocol.Summary) {
		if err == nil {
			summary, err = l.getSummary(ctx, uint64(index))
		}
		return cmp.Or(summary, first)
	}
	earliest = first
	for offset := l.source.view.LastSummary.TimeOffset; offset > first.TimeOffset; {
		start := sort.Search(int(l.count), func(index int) bool { return getSummary(index).TimeOffset >= offset })
		if err != nil || start == 0 || start == int(l.count) {
			break
		}
		if summary := getSummary(start); summary.GetWallTime() < earliest.GetWallTime() {
			earliest = summary
		}
		offset = min(getSummary(start-1).TimeOffset, offset-1)
	}
	return earliest, err
}
