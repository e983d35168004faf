package netconfig

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/protocol"
)

type retentionUnit struct {
	suffix   string
	duration time.Duration
}

// retentionUnits descends. It lacks "m", because reading months as minutes would delete content.
var retentionUnits = []retentionUnit{{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}}

// RetentionValue is a number of rounds, a duration, or "forever" if both are zero. It refuses 0,
// which users could read as either nothing or forever.
type RetentionValue struct {
	text       string
	RoundCount uint64
	Duration   protocol.Milliseconds
}

func (*RetentionValue) Type() string { return "retention" }

func (v *RetentionValue) String() string { return cmp.Or(v.text, "forever") }

func (v *RetentionValue) Set(text string) error {
	*v = RetentionValue{text: text}
	if roundCount, err := strconv.ParseUint(text, 10, 32); text == "forever" || err == nil && roundCount > 0 {
		v.RoundCount = roundCount
		return nil
	}
	numberText := strings.TrimRightFunc(text, unicode.IsLetter)
	number, err := strconv.ParseFloat(numberText, 64)
	for _, unit := range retentionUnits {
		duration := number * float64(unit.duration)
		if err == nil && text[len(numberText):] == unit.suffix && duration >= float64(time.Millisecond) && duration < math.MaxInt64 {
			v.Duration = protocol.NewMilliseconds(time.Duration(duration))
			return nil
		}
	}
	return errors.New(`expected a positive number of rounds, a duration such as 7d, 36h, 90min or 30s, or "forever"`)
}

// countRounds rounds a duration up to whole periods.
func (v *RetentionValue) countRounds(period protocol.Milliseconds) uint64 {
	return v.RoundCount + CountPeriods(v.Duration, period)
}

func CountPeriods(duration, period protocol.Milliseconds) uint64 {
	return uint64((duration + period - 1) / period)
}

// RetentionFlags holds the retention given on a command line, whose round period is known only later.
type RetentionFlags struct{ Blobs, Models RetentionValue }

func (f *RetentionFlags) Register(flags *pflag.FlagSet) {
	const forms = ` are kept: aggregated rounds, a duration such as 7d, or "forever"`
	flags.Var(&f.Blobs, "retain-blobs", "how long updates"+forms)
	flags.Var(&f.Models, "retain-models", "how long models"+forms)
}

func (f *RetentionFlags) BuildRetention(period protocol.Milliseconds) protocol.Retention {
	period = max(period, 1) // The validation of the parameters reports a smaller one.
	return protocol.Retention{BlobRounds: f.Blobs.countRounds(period), ModelRounds: f.Models.countRounds(period)}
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
		units := retentionUnits
		for len(units) > 1 && duration < float64(units[0].duration) {
			units = units[1:]
		}
		return strconv.FormatFloat(math.Floor(10*duration/float64(units[0].duration))/10, 'f', -1, 64) + units[0].suffix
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
