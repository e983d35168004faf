package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

type retentionUnit struct {
	suffix   string
	duration time.Duration
}

// retentionUnits descends. It lacks "m", because reading months as minutes would delete content.
var retentionUnits = []retentionUnit{{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}}

// retentionValue is a number of rounds, a duration, or "forever" if both are zero. It refuses 0,
// which users could read as either nothing or forever.
type retentionValue struct {
	text       string
	roundCount uint64
	duration   protocol.Milliseconds
}

func (*retentionValue) Type() string     { return "retention" }
func (v *retentionValue) String() string { return cmp.Or(v.text, "forever") }

func (v *retentionValue) Set(text string) error {
	*v = retentionValue{text: text}
	if roundCount, err := strconv.ParseUint(text, 10, 32); text == "forever" || err == nil && roundCount > 0 {
		v.roundCount = roundCount
		return nil
	}
	numberText := strings.TrimRightFunc(text, unicode.IsLetter)
	number, err := strconv.ParseFloat(numberText, 64)
	for _, unit := range retentionUnits {
		duration := number * float64(unit.duration)
		if err == nil && text[len(numberText):] == unit.suffix && duration >= float64(time.Millisecond) && duration < math.MaxInt64 {
			v.duration = protocol.NewMilliseconds(time.Duration(duration))
			return nil
		}
	}
	return errors.New(`expected a positive number of rounds, a duration such as 7d, 36h, 90min or 30s, or "forever"`)
}

// countRounds rounds a duration up to whole periods.
func (v *retentionValue) countRounds(period protocol.Milliseconds) uint64 {
	return v.roundCount + uint64((v.duration+period-1)/period)
}

// retentionFlags holds the retention given on a command line, whose round period is known only later.
type retentionFlags struct{ blobs, models retentionValue }

func (f *retentionFlags) register(flags *pflag.FlagSet) {
	const forms = ` are kept: aggregated rounds, a duration such as 7d, or "forever"`
	flags.Var(&f.blobs, "retain-blobs", "how long updates"+forms)
	flags.Var(&f.models, "retain-models", "how long models"+forms)
}

func (f *retentionFlags) buildRetention(period protocol.Milliseconds) protocol.Retention {
	period = max(period, 1) // The validation of the parameters reports a smaller one.
	return protocol.Retention{BlobRounds: f.blobs.countRounds(period), ModelRounds: f.models.countRounds(period)}
}

func newRetentionActionCommand() *cobra.Command {
	var flags retentionFlags
	command := newActionCommand("retention", "Set how long updates and models are kept", 0,
		func(_ *cobra.Command, _ []string, ledger *governedLedger) (protocol.Action, error) {
			period := ledger.state.Next.Config.Parameters.RoundPeriod
			if flags.blobs.duration > 0 || flags.models.duration > 0 {
				ledger.assumedPeriod = period
			}
			return protocol.Action{SetRetention: new(flags.buildRetention(period))}, nil
		})
	flags.register(command.Flags())
	markRequired(command, "retain-blobs", "retain-models")
	return command
}

func formatRetention(retention protocol.Retention) string {
	return formatRetentionWith(retention, func(roundCount uint64) string { return fmt.Sprint(roundCount, " rounds") })
}

func formatRetentionDuration(retention protocol.Retention, period protocol.Milliseconds) string {
	return formatRetentionWith(retention, func(roundCount uint64) string {
		duration := float64(roundCount) * float64(period.ToDuration())
		units := retentionUnits
		for len(units) > 1 && duration < float64(units[0].duration) {
			units = units[1:]
		}
		return strconv.FormatFloat(math.Floor(10*duration/float64(units[0].duration))/10, 'f', -1, 64) + units[0].suffix
	})
}

func formatRetentionWith(retention protocol.Retention, formatRounds func(roundCount uint64) string) string {
	texts := []any{"forever", "forever"}
	for index, roundCount := range []uint64{retention.BlobRounds, retention.ModelRounds} {
		if roundCount != protocol.RetainForever {
			texts[index] = formatRounds(roundCount)
		}
	}
	return fmt.Sprintf("retain blobs: %s, retain models: %s", texts...)
}

// printRetentionEffect writes how action changes the time for which content is kept. period is
// that of the next round without action.
func printRetentionEffect(writer io.Writer, state *protocol.State, period protocol.Milliseconds, action *protocol.Action) {
	newPeriod := period
	switch {
	case action.SetRetention != nil:
		printLine(writer, "with round-period %s, that is at least: %s", period.ToDuration(), formatRetentionDuration(*action.SetRetention, period))
	case action.ChangeParameters != nil:
		newPeriod = action.ChangeParameters.RoundPeriod
	case action.ReplaceModel != nil:
		newPeriod = action.ReplaceModel.Config.Parameters.RoundPeriod
	}
	if newPeriod <= 0 || newPeriod >= period {
		return
	}
	switch scaled := round.ScaleRetention(state.Retention, cmp.Or(state.RetentionPeriod, period), newPeriod); {
	case scaled == state.Retention:
	case state.Version == protocol.Version1:
		printLine(writer, "warning: in protocol version 1, the shorter period shortens the retention from (%s) to (%s); to prevent that, first commit: %s",
			formatRetentionDuration(state.Retention, period), formatRetentionDuration(state.Retention, newPeriod), formatRetention(scaled))
	default:
		printLine(writer, "the retention keeps its duration, and therefore needs more disk space: %s", formatRetention(scaled))
	}
}
