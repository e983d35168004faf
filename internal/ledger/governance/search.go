package governance

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Marker is a part of the ledger that every proposal changes and that never returns to an earlier
// value. Equal markers at two heights therefore prove, in every protocol version, that no proposal
// committed between them.
//
// Each proposal raises a sequence number or adds a supporter of an upgrade. A supporter is removed
// only with a sequence number, by the upgrade itself, or with a validator key, which raises the epoch.
type Marker struct {
	governance protocol.Hash
	epoch      uint64
}

// NewMarker returns the marker after the block with header and state.
func NewMarker(header *protocol.Header, state *protocol.State) Marker {
	return Marker{governance: state.Governance, epoch: header.Epoch}
}

// FindMarkerChanges returns, in ascending order, the heights from start+1 to end whose marker differs
// from that of their parent. It bisects, and calls loadMarkers once per level with ascending heights.
// hints holds untrusted guesses of the result, which only save levels.
func FindMarkerChanges(start, end uint64, hints []uint64, loadMarkers func(heights []uint64) ([]Marker, error)) ([]uint64, error) {
	heights := []uint64{start, end}
	for _, hint := range hints {
		if start < hint && hint <= end {
			heights = append(heights, hint-1, hint)
		}
	}
	slices.Sort(heights)
	heights = slices.Compact(heights)
	markers, err := loadMarkers(heights)
	if err != nil {
		return nil, err
	}
	var search markerSearch
	for index := range len(heights) - 1 {
		search.addInterval(markerInterval{heights[index], heights[index+1], markers[index], markers[index+1]})
	}
	for len(search.intervals) > 0 {
		intervals, midpoints := search.intervals, search.midpoints
		if markers, err = loadMarkers(midpoints); err != nil {
			return nil, err
		}
		search.intervals, search.midpoints = nil, nil
		for index, interval := range intervals {
			search.addInterval(markerInterval{interval.start, midpoints[index], interval.startMarker, markers[index]})
			search.addInterval(markerInterval{midpoints[index], interval.end, markers[index], interval.endMarker})
		}
	}
	slices.Sort(search.changes)
	return search.changes, nil
}

type markerInterval struct {
	start, end             uint64
	startMarker, endMarker Marker
}

// markerSearch holds the changes found so far, and the intervals of the next level with their midpoints.
type markerSearch struct {
	changes, midpoints []uint64
	intervals          []markerInterval
}

func (s *markerSearch) addInterval(interval markerInterval) {
	switch {
	case interval.startMarker == interval.endMarker:
	case interval.end == interval.start+1:
		s.changes = append(s.changes, interval.end)
	default:
		s.intervals, s.midpoints = append(s.intervals, interval), append(s.midpoints, (interval.start+interval.end)/2)
	}
}
