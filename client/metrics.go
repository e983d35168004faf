package client

import (
	"context"
	"slices"

	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// maxMetricsSize limits the statistics of a round, which have at most 72 bytes per metric.
	maxMetricsSize = 2 << 10
	// metricsBatchLength rounds are fetched at a time.
	metricsBatchLength = 32
)

// RoundMetrics holds the verified figures of an aggregated round.
type RoundMetrics struct {
	Round         uint64
	WallTime      protocol.Timestamp
	IncludedCount uint32
	MedianLoss    protocol.Float32
	// Statistics has an element for each metric that the task declared in that round.
	Statistics []protocol.MetricStatistics

	hash protocol.Hash
}

// VisitMetrics passes the aggregated rounds of view from firstRound on to visit, oldest first.
func (t *Task) VisitMetrics(ctx context.Context, view *View, firstRound uint64, visit func(*RoundMetrics) error) error {
	var rounds []RoundMetrics
	err := t.visitSummariesFrom(ctx, view, firstRound, func(summary *protocol.Summary) {
		if summary.Outcome == protocol.OutcomeAggregated {
			rounds = append(rounds, RoundMetrics{
				Round: summary.Round, WallTime: summary.GetWallTime(), IncludedCount: summary.IncludedCount,
				MedianLoss: summary.MedianLoss, hash: summary.Metrics,
			})
		}
	})
	slices.Reverse(rounds)
	for batch := range slices.Chunk(rounds, metricsBatchLength) {
		if batch = slices.Clone(batch); err == nil { // The clone releases the statistics after the batch.
			err = t.fetchStatistics(ctx, batch)
		}
		for index := 0; err == nil && index < len(batch); index++ {
			err = visit(&batch[index])
		}
	}
	return err
}

func (t *Task) fetchStatistics(ctx context.Context, rounds []RoundMetrics) error {
	return parallel.ForEach(ctx, len(rounds), len(rounds), func(ctx context.Context, index int) error {
		hash, sources := rounds[index].hash, t.sources.listForRead()
		if hash == (protocol.Hash{}) {
			return nil
		}
		statistics, err := fetchObject[[]protocol.MetricStatistics](ctx, t.Client, sources, hash, maxMetricsSize)
		if err == nil {
			rounds[index].Statistics = *statistics
		}
		return err
	})
}
