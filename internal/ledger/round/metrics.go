package round

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// ComputeMetrics returns the statistics of each of specs over the included updates, whose envelopes have passed
// MetricValues.Check. The result does not depend on the order of updates.
func ComputeMetrics(specs []protocol.MetricSpec, updates []Update) []protocol.MetricStatistics {
	statistics := make([]protocol.MetricStatistics, len(specs))
	keys := make([]uint32, 0, len(updates))
	for index, spec := range specs {
		keys = keys[:0]
		for _, update := range updates {
			value := update.Certificate.Envelope.Envelope.Metrics.GetValue(index)
			if update.Exclusion == nil && value != protocol.AbsentMetricValue {
				keys = append(keys, encodeSortKey(value))
			}
		}
		if statistics[index].Spec = spec; len(keys) == 0 {
			continue
		}
		slices.Sort(keys)
		var sum float64
		for _, key := range keys {
			sum += float64(decodeSortKey(key).ToFloat())
		}
		getQuartile := func(number int) protocol.Float32 { return decodeSortKey(keys[(len(keys)-1)*number/4]) }
		statistics[index] = protocol.MetricStatistics{
			Spec: spec, Count: uint32(len(keys)), Mean: protocol.NewFloat32(float32(sum / float64(len(keys)))),
			LowerQuartile: getQuartile(1), Median: getQuartile(2), UpperQuartile: getQuartile(3),
		}
	}
	return statistics
}

// encodeSortKey returns an integer with the total order of IEEE 754, in which -0 precedes 0.
func encodeSortKey(value protocol.Float32) uint32 {
	return uint32(value) ^ (uint32(int32(value)>>31) | 1<<31)
}

func decodeSortKey(key uint32) protocol.Float32 {
	return protocol.Float32(key ^ (uint32(int32(^key)>>31) | 1<<31))
}
