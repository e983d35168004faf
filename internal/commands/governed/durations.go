package governed

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

type retentionUnit struct {
	Suffix   string
	Duration time.Duration
}

// RetentionUnits descends. It lacks "m", because reading months as minutes would delete content.
var RetentionUnits = []retentionUnit{{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}}

func CountPeriods(duration, period protocol.Milliseconds) uint64 {
	return uint64((duration + period - 1) / period)
}

func FormatRetention(retention protocol.Retention) string {
	return formatRetentionWith(ListRoundCounts(retention), func(roundCount uint64) string { return fmt.Sprint(roundCount, " rounds") })
}

// RetentionDurations holds the time for which each ContentKind is kept. Zero means forever.
type RetentionDurations [ContentKindCount]protocol.Milliseconds

func ComputeRetentionDurations(retention protocol.Retention, period protocol.Milliseconds) (durations RetentionDurations) {
	for kind, roundCount := range ListRoundCounts(retention) {
		durations[kind] = protocol.Milliseconds(min(roundCount, math.MaxUint32)) * period
	}
	return durations
}

func FormatRetentionDuration(retention protocol.Retention, period protocol.Milliseconds) string {
	return ComputeRetentionDurations(retention, period).String()
}

func (d RetentionDurations) String() string {
	return formatRetentionWith(d, func(milliseconds protocol.Milliseconds) string {
		duration := float64(milliseconds) * float64(time.Millisecond)
		units := RetentionUnits
		for len(units) > 1 && duration < float64(units[0].Duration) {
			units = units[1:]
		}
		return strconv.FormatFloat(math.Floor(10*duration/float64(units[0].Duration))/10, 'f', -1, 64) + units[0].Suffix
	})
}

func formatRetentionWith[Length uint64 | protocol.Milliseconds](lengths [ContentKindCount]Length, formatLength func(Length) string) string {
	texts := []any{"forever", "forever"}
	for kind, length := range lengths {
		if length != protocol.RetainForever {
			texts[kind] = formatLength(length)
		}
	}
	return fmt.Sprintf("retain blobs: %s, retain models: %s", texts...)
}

// ContentKind selects one of the two counts of a protocol.Retention.
type ContentKind int

const (
	ContentBlobs ContentKind = iota
	ContentModels
	ContentKindCount
)

func ListRoundCounts(retention protocol.Retention) [ContentKindCount]uint64 {
	return [...]uint64{ContentBlobs: retention.BlobRounds, ContentModels: retention.ModelRounds}
}
