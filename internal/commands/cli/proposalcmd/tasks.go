package proposalcmd

import (
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/protocol"
)

const addTaskDescription = `Add a task, which trains a model of its own after one idle round. Its sample is disjoint from those of the
other tasks, and only units with a trainer for it take part.

The model is a file, or the released model of another task. In the second case the task also starts with that
task's parameters, and units run it with that task's trainer and data. Two such tasks with --fraction get
disjoint sets of units, and form an A/B experiment.

By default the task samples its eligible units as often as the task "default", or that of --from-task, does.`

// addTaskFlags holds the flags of "proposal create add-task".
type addTaskFlags struct {
	netconfig.ModelFlags
	modelPath, unitsPath string
	source               protocol.TaskName
	sourceRound          uint64
	fraction             float64
}

func newAddTaskCommand() *cobra.Command {
	var f addTaskFlags
	command := newActionCommand("add-task NAME", "Train another model, or an experiment, on the same fleet", 1, f.buildAction)
	command.Long = addTaskDescription
	addDelayFlag(command)
	flags := command.Flags()
	flags.StringVar(&f.modelPath, "model", "", "initial model, a safetensors `FILE`")
	cmdutil.AddTaskFlag(command, &f.source, "from-task", "start from the model, parameters and trainer of the task `NAME`")
	flags.Uint64Var(&f.sourceRound, "round", 0, "with --from-task, start from its model after round `R` (default: its released model)")
	flags.Float64Var(&f.fraction, "fraction", 0, "reserve this `FRACTION` of the units, which no other fraction shares (default: all units are eligible)")
	flags.StringVar(&f.unitsPath, "units", "", "sample only the units of a CSV `FILE` with the column key")
	f.Register(flags)
	command.MarkFlagsOneRequired("model", "from-task")
	command.MarkFlagsMutuallyExclusive("fraction", "units")
	for _, name := range []string{"model", "freeze", "train", "lookup-table"} {
		command.MarkFlagsMutuallyExclusive("from-task", name)
	}
	command.MarkFlagsMutuallyExclusive("model", "round")
	return command
}

func (f *addTaskFlags) buildAction(command *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
	action := &protocol.AddTask{}
	name, err := protocol.ParseTaskName(arguments[0])
	if err != nil {
		return protocol.Action{}, cmdutil.NewUsageError("%w", err)
	}
	eligibleCount, err := f.selectUnits(command, action, ledger.State.Next.Units)
	if err != nil {
		return protocol.Action{}, err
	}
	if err := ledger.SelectTask(command.Context(), f.source); err != nil {
		return protocol.Action{}, err
	}
	base := ledger.State.Next.Config.Parameters
	sampleSize, minUpdates := f.scaleSample(&base, eligibleCount, ledger.CountEligibleUnits(f.source))
	if f.modelPath != "" {
		config := protocol.Config{Parameters: protocol.NewParameters(base.RoundPeriod.ToDuration(), nil)}
		base = config.WithNetworkParameters(&base).Parameters
	}
	evaluatorKeys := base.GetEvaluatorKeys(ledger.State.Next.Roster).ListKeys()
	base.Evaluators = slices.DeleteFunc(slices.Clone(base.Evaluators), func(evaluator protocol.Evaluator) bool {
		return !slices.Contains(evaluatorKeys, evaluator.Key)
	})
	base.SampleSize, base.MinUpdates, base.IsPretrained = sampleSize, minUpdates, true
	if f.modelPath != "" {
		err = f.loadModel(action, base, ledger, eligibleCount)
	} else {
		err = f.copySource(command, action, base, ledger, eligibleCount)
	}
	if err == nil && action.Config.WithNetworkParameters(&ledger.State.Next.Config.Parameters) != &action.Config {
		err = cmdutil.NewUsageError("a flag changes a parameter that all tasks share; use `proposal create parameters` for it")
	}
	netconfig.BindEvaluators(&action.Config.Parameters, ledger.State.Next.Roster)
	ledger.ProposalTask = name
	return protocol.Action{AddTask: action}, err
}

// selectUnits sets the eligible units of action, and returns their expected number.
func (f *addTaskFlags) selectUnits(command *cobra.Command, action *protocol.AddTask, units *protocol.UnitRegistry) (int, error) {
	switch {
	case command.Flags().Changed("fraction"):
		if !(f.fraction >= 1.0/protocol.BucketCount && f.fraction <= 1) {
			return 0, cmdutil.NewUsageError("--fraction is %v, expected %.2g to 1", f.fraction, 1.0/protocol.BucketCount)
		}
		// Rounding down lets any fractions with a sum of 1 fit.
		action.BucketCount = uint32(f.fraction * protocol.BucketCount)
		return int(math.Round(f.fraction * float64(len(units.Active)))), nil
	case command.Flags().Changed("units"):
		listed, err := netconfig.ReadUnitList(f.unitsPath, false)
		if err == nil && len(listed) == 0 {
			err = cmdutil.NewUsageError("%s lists no unit", f.unitsPath)
		}
		for _, unit := range listed {
			action.Units = append(action.Units, unit.Key)
		}
		slices.SortFunc(action.Units, protocol.PublicKey.Compare)
		return len(listed), err
	default:
		return len(units.Active), nil
	}
}

// scaleSample returns the defaults of sample_size and min_updates that keep the ratios of a task with the parameters
// base and baseEligibleCount units.
func (f *addTaskFlags) scaleSample(base *protocol.Parameters, eligibleCount, baseEligibleCount int) (sampleSize, minUpdates uint32) {
	baseSize := max(1, min(uint64(base.SampleSize), uint64(baseEligibleCount)))
	sampleSize = uint32(min(max(1, baseSize*uint64(eligibleCount)/uint64(max(1, baseEligibleCount))), protocol.MaxSampleSize))
	if f.Parameters.Flags.Changed("sample-size") {
		sampleSize = f.Parameters.Values.SampleSize
	}
	return sampleSize, uint32(max(1, uint64(sampleSize)*min(uint64(base.MinUpdates), baseSize)/baseSize))
}

func (f *addTaskFlags) loadModel(action *protocol.AddTask, base protocol.Parameters, ledger *governed.Ledger, eligibleCount int) error {
	committee, version := ledger.State.GetCommittee(), ledger.View.GetState().Version
	config, files, err := f.BuildConfig(f.modelPath, committee, base, version, eligibleCount)
	if err == nil {
		f.Parameters.SelectCopies(config)
		action.Config, action.Model = *config, files.Hashes
	}
	return err
}

// copySource starts action from the selected task of ledger. The encoding follows the new sample size.
func (f *addTaskFlags) copySource(command *cobra.Command, action *protocol.AddTask, base protocol.Parameters,
	ledger *governed.Ledger, eligibleCount int,
) (err error) {
	model, source := ledger.View.GetReleasedModel(), ledger.State.Next.Config
	if command.Flags().Changed("round") {
		if model, err = ledger.Client.GetRoundModel(command.Context(), f.sourceRound); err != nil {
			return err
		}
	}
	if state := ledger.View.GetState(); model.Round < state.ModelsRetainedFrom &&
		model.Model != state.Round.BaseModel && model.Model != state.Release.Released.Model {
		return protocol.Errorf(protocol.CodeExpired, "model of round %d has expired; task %s retains models from round %d",
			model.Round, f.source, state.ModelsRetainedFrom)
	}
	modelConfig, err := ledger.Client.GetConfig(command.Context(), model.Config)
	if err != nil {
		return err
	} else if modelConfig.Schema.HashWithoutEncodings() != source.Schema.HashWithoutEncodings() {
		return cmdutil.NewUsageError("task %s has replaced the architecture of its model of round %d; select a later one with --round", f.source, model.Round)
	}
	cmdutil.PrintLine(command.ErrOrStderr(), "starts from the model of task %s after round %d", f.source, model.Round)
	base.IsPretrained = model.Round > 0 || source.Parameters.IsPretrained
	action.Source, action.Model, action.Config.Schema = &f.source, model.Model, source.Schema
	if action.Config.Parameters, err = f.Parameters.OverrideParameters(base); err != nil {
		return err
	}
	if f.EncodingName != "" || action.Config.Parameters.SampleSize != source.Parameters.SampleSize {
		if err := action.Config.Schema.SelectEncodings(f.EncodingName, action.Config.SelectDefaultEncoding(eligibleCount)); err != nil {
			return cmdutil.NewUsageError("%w", err)
		}
		f.Parameters.SelectCopies(&action.Config)
	}
	return nil
}

func newTaskStatusCommand(name, short string, status protocol.TaskStatus) *cobra.Command {
	return newActionCommand(name+" NAME", short, 1, func(command *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
		task, err := protocol.ParseTaskName(arguments[0])
		if err != nil {
			return protocol.Action{}, cmdutil.NewUsageError("%w", err)
		}
		return protocol.Action{SetTaskStatus: &protocol.SetTaskStatus{Status: status}}, ledger.SelectTask(command.Context(), task)
	})
}

// printTaskAddition writes everything of action that a signature covers.
func printTaskAddition(writer io.Writer, proposal *protocol.Proposal) {
	action := proposal.Action.AddTask
	cmdutil.PrintLine(writer, "%s: start the task on %s", formatEffectTime(proposal),
		cmdutil.FormatEligibleUnits(action.BucketCount, len(action.Units)))
	for _, key := range action.Units {
		cmdutil.PrintLine(writer, "  %s", key)
	}
	if action.Source != nil {
		cmdutil.PrintLine(writer, "  units without a trainer for it use the trainer and data of task %s", *action.Source)
	}
	netconfig.PrintConfig(writer, &action.Config, action.Model)
}
