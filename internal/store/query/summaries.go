package query

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// ListSummaries returns a page of the summaries, newest first.
func (l *Ledger) ListSummaries(offset uint64) (*Page[protocol.Summary], error) {
	count := l.snapshot.State.SummaryCount
	offset = min(offset, count)
	end := count - offset
	summaries, err := l.db.ListSummaries(end-min(end, pageLength), end)
	slices.Reverse(summaries)
	return &Page[protocol.Summary]{
		Offset: int(offset), Limit: pageLength, Total: int(count), Items: append([]protocol.Summary{}, summaries...),
	}, err
}

// Series is a sample of consecutive summaries, oldest first.
type Series struct {
	// Stride is the number of summaries that each point represents.
	Stride uint64        `json:"stride"`
	Points []SeriesPoint `json:"points"`
}

// SeriesPoint holds the fields of a protocol.Summary that a chart shows.
type SeriesPoint struct {
	Round         uint64             `json:"round"`
	Time          protocol.Timestamp `json:"time_ms"`
	Outcome       protocol.Outcome   `json:"outcome"`
	SampledCount  uint32             `json:"sampled_count"`
	IncludedCount uint32             `json:"included_count"`
	MedianLoss    protocol.Float32   `json:"median_loss"`
}

// SampleSeries returns at most maxSeriesLength of the last length summaries, including the
// latest.
func (l *Ledger) SampleSeries(length uint64) (*Series, error) {
	count := l.snapshot.State.SummaryCount
	stride, indexes := selectSeriesIndexes(count-min(count, length), count)
	series := &Series{Stride: stride, Points: []SeriesPoint{}}
	for _, index := range indexes {
		summaries, err := l.db.ListSummaries(index, index+1)
		if err != nil {
			return nil, err
		}
		summary := &summaries[0]
		series.Points = append(series.Points, SeriesPoint{
			Round: summary.Round, Time: summary.GetWallTime(), Outcome: summary.Outcome,
			SampledCount: summary.SampledCount, IncludedCount: summary.IncludedCount, MedianLoss: summary.MedianLoss,
		})
	}
	return series, nil
}

// selectSeriesIndexes selects one index from each bucket of stride indexes between start and
// end-1. The stride is a power of two and buckets start at its multiples, so a new summary
// rarely moves earlier points. The offset within a bucket is pseudorandom, because a fixed
// offset would alias the daily cycle of participation into a false trend.
func selectSeriesIndexes(start, end uint64) (stride uint64, indexes []uint64) {
	if start == end {
		return 1, nil
	}
	last := end - 1
	stride = 1 << bits.Len64((last-start)/(maxSeriesLength-1))
	for bucket := start / stride; bucket < last/stride; bucket++ {
		hash := protocol.HashValue(bucket)
		indexes = append(indexes, max(start, bucket*stride+binary.BigEndian.Uint64(hash[:])%stride))
	}
	return stride, append(indexes, last)
}
