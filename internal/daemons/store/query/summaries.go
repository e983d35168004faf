package query

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// ListedSummary is a summary with its events. They are absent while the store fetches older blocks.
type ListedSummary struct {
	protocol.Summary
	EventKinds []EventKind `json:"event_kinds,omitempty"`
	// IsDiscarded is true if a rollback or return has discarded the round's training.
	IsDiscarded bool `json:"discarded,omitzero"`
	// IsReleased is true if the round's model has been released, which may follow its discarding.
	IsReleased bool `json:"released,omitzero"`
}

// getPartialHistory returns an empty history while the store fetches older blocks.
func (l *Ledger) getPartialHistory() (*history, error) {
	indexed, err := l.getHistory()
	if errors.Is(err, ledgerdb.ErrIncomplete) {
		return &history{}, nil
	}
	return indexed, err
}

func (h *history) describeSummary(summary *protocol.Summary) *ListedSummary {
	item := &ListedSummary{Summary: *summary}
	if summary.Outcome == protocol.OutcomeAggregated {
		item.IsDiscarded, item.IsReleased = h.findDiscardingEvent(summary.Round) != nil, h.isReleased(summary.Round)
	}
	for _, event := range h.selectEvents(summary.FirstRound, summary.Round) {
		if !slices.Contains(item.EventKinds, event.Kind) {
			item.EventKinds = append(item.EventKinds, event.Kind)
		}
	}
	return item
}

// ListSummaries returns a page of the summaries, newest first.
func (l *Ledger) ListSummaries(position Position) (*Page[ListedSummary], error) {
	indexed, err := l.getPartialHistory()
	if err != nil {
		return nil, err
	}
	return buildReversePage(l.snapshot.State.SummaryCount, position, func(start, end uint64) (items []ListedSummary, _ error) {
		summaries, err := l.summaries.ListSummaries(start, end)
		for index := range summaries {
			items = append(items, *indexed.describeSummary(&summaries[index]))
		}
		return items, err
	})
}

// summaryFinder remembers, by the hash of a summary, the last one up to it that is not skipped. Each idle round has a
// summary, so a search would otherwise read up to round_interval of them.
type summaryFinder struct {
	results *lru.Cache[protocol.Hash, *protocol.Summary]
}

func newSummaryFinder() summaryFinder {
	results, _ := lru.New[protocol.Hash, *protocol.Summary](2 * protocol.MaxTaskCount) // Fails only for a length below 1.
	return summaryFinder{results}
}

// findLastSampledSummary returns the last summary that is not one of skipped rounds, or nil.
func (f summaryFinder) findLastSampledSummary(db *ledgerdb.DB, state *protocol.State) (*protocol.Summary, error) {
	var result *protocol.Summary
	for hash, isFound := state.LastSummary, false; !isFound && hash != (protocol.Hash{}); {
		if result, isFound = f.results.Peek(hash); isFound {
			break
		}
		summary, err := ledgerdb.LoadObject[protocol.Summary](db, hash)
		if err != nil {
			return nil, err
		}
		if hash, isFound = summary.Previous, summary.Reason != protocol.ReasonSkipped; isFound {
			result = summary
		}
	}
	f.results.Add(state.LastSummary, result)
	return result, nil
}

// Series is a sample of consecutive summaries. All lists are oldest first.
type Series struct {
	// Stride is the number of summaries that each point represents.
	Stride uint64        `json:"stride"`
	Points []SeriesPoint `json:"points"`
	// Scores and Releases are samples of the events with held-out scores, and of the releases.
	Scores   []Event `json:"scores"`
	Releases []Event `json:"releases"`
}

// SeriesPoint holds the fields of a protocol.Summary that a chart shows.
type SeriesPoint struct {
	Index         uint64             `json:"index"`
	FirstRound    uint64             `json:"first_round"`
	Round         uint64             `json:"round"`
	Time          protocol.Timestamp `json:"time_ms"`
	Outcome       protocol.Outcome   `json:"outcome"`
	SampledCount  uint32             `json:"sampled_count"`
	IncludedCount uint32             `json:"included_count"`
	MedianLoss    protocol.Float32   `json:"median_loss"`
	// Metrics is empty unless the round is aggregated and the task declares some.
	Metrics []protocol.MetricStatistics `json:"metrics,omitempty"`
	// Events covers every event since the previous point, with one element per kind.
	Events []EventGroup `json:"events,omitempty"`
}

// EventGroup stands for Count events of one kind. The other fields describe the last of them.
type EventGroup struct {
	Kind        EventKind `json:"kind"`
	Count       int       `json:"count"`
	Round       uint64    `json:"round"`
	Description string    `json:"description"`
	// SignerNames is set for a proposal.
	SignerNames []string `json:"signer_names,omitempty"`
}

func groupEvents(events []Event) (groups []EventGroup) {
	for _, event := range slices.Backward(events) {
		if index := slices.IndexFunc(groups, func(group EventGroup) bool { return group.Kind == event.Kind }); index >= 0 {
			groups[index].Count++
			continue
		}
		group := EventGroup{Kind: event.Kind, Count: 1, Round: event.Round, Description: event.Description}
		for _, signer := range event.Signers {
			group.SignerNames = append(group.SignerNames, signer.Name)
		}
		groups = append(groups, group)
	}
	return groups
}

// sampleEvents returns at most maxSeriesLength of the events that satisfy isSelected.
func sampleEvents(events []Event, isSelected func(*Event) bool) []Event {
	var selected []*Event
	for index := range events {
		if isSelected(&events[index]) {
			selected = append(selected, &events[index])
		}
	}
	sample := []Event{}
	_, indexes := selectSeriesIndexes(0, uint64(len(selected)))
	for _, index := range indexes {
		sample = append(sample, *selected[index])
	}
	return sample
}

// SampleSeries returns at most maxSeriesLength of the last length summaries, including the
// latest.
func (l *Ledger) SampleSeries(length uint64) (*Series, error) {
	indexed, err := l.getHistory()
	if err != nil {
		return nil, err
	}
	count := l.snapshot.State.SummaryCount
	start := count - min(count, length)
	stride, indexes := selectSeriesIndexes(start, count)
	if len(indexes) > 1 {
		indexes[0] = start // The range of the points is that of their events.
	}
	series := &Series{Stride: stride, Points: []SeriesPoint{}}
	var firstRound, endRound uint64
	for _, index := range indexes {
		summaries, err := l.summaries.ListSummaries(index, index+1)
		if err != nil {
			return nil, err
		}
		summary := &summaries[0]
		statistics, err := l.loadStatistics(summary)
		if err != nil {
			return nil, err
		}
		if index == start {
			firstRound, endRound = summary.FirstRound, summary.FirstRound
		}
		series.Points = append(series.Points, SeriesPoint{
			Index: index, FirstRound: summary.FirstRound, Round: summary.Round, Time: summary.GetWallTime(), Outcome: summary.Outcome,
			SampledCount: summary.SampledCount, IncludedCount: summary.IncludedCount, MedianLoss: summary.MedianLoss,
			Metrics: statistics, Events: groupEvents(indexed.selectEvents(endRound, summary.Round)),
		})
		endRound = summary.Round + 1
	}
	events := indexed.selectEvents(firstRound, max(1, endRound)-1)
	series.Scores = sampleEvents(events, func(event *Event) bool { return event.Score != nil && event.Score.ScoreCount > 0 })
	series.Releases = sampleEvents(events, func(event *Event) bool { return event.Kind == EventRelease })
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
