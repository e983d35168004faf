package cli

import (
	"cmp"
	"context"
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
	return v.roundCount + countPeriods(v.duration, period)
}

func countPeriods(duration, period protocol.Milliseconds) uint64 {
	return uint64((duration + period - 1) / period)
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
		func(command *cobra.Command, _ []string, ledger *governedLedger) (protocol.Action, error) {
			var roundCounts [contentKindCount]uint64
			for kind, value := range [...]retentionValue{contentBlobs: flags.blobs, contentModels: flags.models} {
				if roundCounts[kind] = value.roundCount; value.duration == 0 {
					continue
				}
				var err error
				if roundCounts[kind], err = ledger.countRetentionRounds(command.Context(), contentKind(kind), value.duration); err != nil {
					return protocol.Action{}, err
				}
				ledger.assumedPeriod = ledger.state.Next.Config.Parameters.RoundPeriod
			}
			return protocol.Action{SetRetention: &protocol.Retention{BlobRounds: roundCounts[contentBlobs], ModelRounds: roundCounts[contentModels]}}, nil
		})
	flags.register(command.Flags())
	markRequired(command, "retain-blobs", "retain-models")
	return command
}

func formatRetention(retention protocol.Retention) string {
	return formatRetentionWith(listRoundCounts(retention), func(roundCount uint64) string { return fmt.Sprint(roundCount, " rounds") })
}

// retentionDurations holds the time for which each contentKind is kept. Zero means forever.
type retentionDurations [contentKindCount]protocol.Milliseconds

func computeRetentionDurations(retention protocol.Retention, period protocol.Milliseconds) (durations retentionDurations) {
	for kind, roundCount := range listRoundCounts(retention) {
		durations[kind] = protocol.Milliseconds(min(roundCount, math.MaxUint32)) * period
	}
	return durations
}

func formatRetentionDuration(retention protocol.Retention, period protocol.Milliseconds) string {
	return computeRetentionDurations(retention, period).String()
}

func (d retentionDurations) String() string {
	return formatRetentionWith(d, func(milliseconds protocol.Milliseconds) string {
		duration := float64(milliseconds) * float64(time.Millisecond)
		units := retentionUnits
		for len(units) > 1 && duration < float64(units[0].duration) {
			units = units[1:]
		}
		return strconv.FormatFloat(math.Floor(10*duration/float64(units[0].duration))/10, 'f', -1, 64) + units[0].suffix
	})
}

func formatRetentionWith[Length uint64 | protocol.Milliseconds](lengths [contentKindCount]Length, formatLength func(Length) string) string {
	texts := []any{"forever", "forever"}
	for kind, length := range lengths {
		if length != protocol.RetainForever {
			texts[kind] = formatLength(length)
		}
	}
	return fmt.Sprintf("retain blobs: %s, retain models: %s", texts...)
}

// findRetentionDurations returns the least time for which retention keeps content, or nil if retention is nil.
func (l *governedLedger) findRetentionDurations(ctx context.Context, retention *protocol.Retention) (*retentionDurations, error) {
	if retention == nil {
		return nil, nil
	}
	effects, err := l.computeRetentionEffects(ctx, *retention)
	return &retentionDurations{effects[contentBlobs].duration, effects[contentModels].duration}, err
}

// checkRetention refuses a retention that would delete content sooner than its signers were shown.
func (l *governedLedger) checkRetention(ctx context.Context, file *proposalFile) error {
	retention := file.Proposal.Action.SetRetention
	actual, err := l.findRetentionDurations(ctx, retention)
	if err != nil {
		return err
	}
	// For a file without the field, they were shown the count multiplied by the period.
	shown := cmp.Or(file.RetentionDurations, new(computeRetentionDurations(*retention, l.state.Next.Config.Parameters.RoundPeriod)))
	for kind := range actual {
		if actual[kind] < shown[kind] {
			return fmt.Errorf("the proposal was created for (%s), but shorter rounds reduce that to (%s); create it again", shown, actual)
		}
	}
	return nil
}

// printDeletions writes how long retention keeps content, and what its commit deletes. It writes nothing for nil.
func (l *governedLedger) printDeletions(ctx context.Context, writer io.Writer, retention *protocol.Retention) error {
	durations, err := l.findRetentionDurations(ctx, retention)
	if durations == nil || err != nil {
		return err
	}
	_, period, err := l.getUpcomingPeriods(ctx)
	if err != nil {
		return err
	}
	printLine(writer, "with round-period %s, that is at least: %s", period.ToDuration(), durations)
	effects, err := l.computeRetentionEffects(ctx, *retention)
	if err != nil {
		return err
	}
	for kind, name := range [...]string{contentBlobs: "updates", contentModels: "unused models"} {
		if summary := effects[kind].lastDeleted; summary != nil {
			printLine(writer, "the commit deletes %s up to round %d, which ended at %s", name, summary.Round, formatTime(summary.Time.Add(-summary.TimeOffset)))
		} else {
			printLine(writer, "the commit deletes no %s of the rounds so far", name)
		}
	}
	return nil
}

// printRetentionEffect writes how a shorter period in action changes the time for which content is kept. period is
// that of the next round without action.
func printRetentionEffect(writer io.Writer, state *protocol.State, period protocol.Milliseconds, action *protocol.Action) {
	newPeriod := period
	switch {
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
