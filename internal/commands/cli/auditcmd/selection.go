package auditcmd

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
)

// selectionFlags holds the flags with which audit and archive select rounds.
type selectionFlags struct {
	options              audit.Options
	round                uint64
	sinceText, untilText string
}

func (f *selectionFlags) register(command *cobra.Command) {
	flags := command.Flags()
	cmdutil.AddTaskFlag(command, &f.options.Task, "task", cmdutil.TaskUsage)
	flags.BoolVar(&f.options.IsLedgerOnly, "ledger-only", false, "skip blobs and model files")
	flags.Uint64Var(&f.round, "round", 0, "select only round `R`")
	flags.Uint64Var(&f.options.FirstRound, "first-round", 0, "select the rounds from `R`")
	flags.Uint64Var(&f.options.LastRound, "last-round", 0, "select the rounds up to and including `R`")
	flags.StringVar(&f.sinceText, "since", "", "select the rounds that finished from `TIME`: a UTC date (2027-01-31) or an RFC 3339 time")
	flags.StringVar(&f.untilText, "until", "", "select the rounds that finished up to `TIME`; a date includes that day")
	flags.IntVar(&f.options.SampleSize, "sample", 0, "select `N` rounds of the range at random")
	flags.Uint64Var(&f.options.SampleSeed, "seed", 0, "repeat the sample with seed `S` (default: random)")
	for _, name := range []string{"first-round", "last-round", "since", "until", "sample"} {
		command.MarkFlagsMutuallyExclusive("round", name)
	}
}

// parseOptions returns the selection, or a usage error.
func (f *selectionFlags) parseOptions(command *cobra.Command) (audit.Options, error) {
	// Zero means "absent" in audit.Options, so an explicit zero would widen the selection.
	for _, name := range []string{"round", "first-round", "last-round", "sample", "seed"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "0" {
			return audit.Options{}, cmdutil.NewUsageError("--%s is 0, expected at least 1", name)
		}
	}
	// An empty value, as from an unset shell variable, would audit something else.
	for _, name := range []string{"archive", "state", "since", "until", "suspects-file"} {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return audit.Options{}, cmdutil.NewUsageError("--%s is empty", name)
		}
	}
	options := f.options
	if options.SampleSeed != 0 && options.SampleSize == 0 {
		return options, cmdutil.NewUsageError("--seed requires --sample")
	}
	if f.round != 0 {
		options.FirstRound, options.LastRound = f.round, f.round
	}
	var err error
	if options.StartTime, _, err = parseTimeSpan("since", f.sinceText); err != nil {
		return options, err
	}
	if _, options.EndTime, err = parseTimeSpan("until", f.untilText); err != nil {
		return options, err
	}
	return options, options.Validate()
}

// parseTimeSpan returns the start and the exclusive end of the UTC day or the second that text
// names, or zero times if text is empty.
func parseTimeSpan(flagName, text string) (start, end time.Time, err error) {
	if text == "" {
		return start, end, nil
	}
	if start, err = time.Parse(time.DateOnly, text); err == nil {
		return start, start.AddDate(0, 0, 1), nil
	}
	if start, err = time.Parse(time.RFC3339, text); err == nil {
		return start, start.Truncate(time.Second).Add(time.Second), nil
	}
	return start, end, cmdutil.NewUsageError("--%s is %q, expected a date such as 2027-01-31 or a time such as 2027-01-31T06:00:00Z", flagName, text)
}
