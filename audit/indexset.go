package audit

import (
	"fmt"
	"slices"
	"sort"
)

// indexRange holds the summary indexes Start to End-1.
type indexRange struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// indexSet is a set of summary indexes, as ascending ranges that do not touch each other.
type indexSet []indexRange

// validate checks the order of the ranges, and that every index is less than limit.
func (s indexSet) validate(limit uint64) error {
	for position, current := range s {
		if current.Start >= current.End || current.End > limit || position > 0 && current.Start <= s[position-1].End {
			return fmt.Errorf("summary range %d to %d is empty, out of order or ends after %d", current.Start, current.End, limit)
		}
	}
	return nil
}

// findRange returns the position of the first range that ends after index.
func (s indexSet) findRange(index uint64) int {
	return sort.Search(len(s), func(position int) bool { return s[position].End > index })
}

func (s indexSet) containsIndex(index uint64) bool {
	position := s.findRange(index)
	return position < len(s) && s[position].Start <= index
}

// addIndex returns s with index. It may modify s.
func (s indexSet) addIndex(index uint64) indexSet {
	if s.containsIndex(index) {
		return s
	}
	start := s.findRange(index)
	end, merged := start, indexRange{Start: index, End: index + 1}
	if end < len(s) && s[end].Start == merged.End {
		merged.End = s[end].End
		end++
	}
	if start > 0 && s[start-1].End == merged.Start {
		start--
		merged.Start = s[start].Start
	}
	return slices.Replace(s, start, end, merged)
}

func (s indexSet) countIndexes() int {
	count := 0
	for _, current := range s {
		count += int(current.End - current.Start)
	}
	return count
}

// getIndex returns the index at position in ascending order.
func (s indexSet) getIndex(position int) uint64 { return s.listIndexes(position, position+1)[0] }

// listIndexes returns the indexes at the positions start to end-1 in ascending order.
func (s indexSet) listIndexes(start, end int) []uint64 {
	var indexes []uint64
	for _, current := range s {
		length := int(current.End - current.Start)
		for offset := max(start, 0); offset < min(end, length); offset++ {
			indexes = append(indexes, current.Start+uint64(offset))
		}
		start, end = start-length, end-length
	}
	return indexes
}
