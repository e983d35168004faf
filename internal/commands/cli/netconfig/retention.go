package netconfig

import (
	"cmp"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/protocol"
)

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
	for _, unit := range governed.RetentionUnits {
		duration := number * float64(unit.Duration)
		if err == nil && text[len(numberText):] == unit.Suffix && duration >= float64(time.Millisecond) && duration < math.MaxInt64 {
			v.Duration = protocol.NewMilliseconds(time.Duration(duration))
			return nil
		}
	}
	return errors.New(`expected a positive number of rounds, a duration such as 7d, 36h, 90min or 30s, or "forever"`)
}

// countRounds rounds a duration up to whole periods.
func (v *RetentionValue) countRounds(period protocol.Milliseconds) uint64 {
	return v.RoundCount + governed.CountPeriods(v.Duration, period)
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
