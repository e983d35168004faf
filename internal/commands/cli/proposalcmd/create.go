package proposalcmd

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/cli/setupcmd"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/protocol"
)

// actionBuilder returns the action of a new proposal from the arguments and the ledger.
type actionBuilder func(command *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error)

func newProposalCreateCommand() *cobra.Command {
	perTaskCommands := []*cobra.Command{
		newParametersActionCommand(), newModelActionCommand(), newRetentionActionCommand(),
		newActionCommand("rollback ROUND", "Restore the model of an earlier round; 0 is the initial model", 1, buildRollback),
		newActionCommand("encoding GROUP ENCODING", "Encode a tensor group's updates as "+protocol.EncodingNames, 2, buildEncodingChange),
		newActionCommand("hold-release", "Keep the released model at the stops, and suspend automatic returns", 0, newHoldBuilder(true)),
		newActionCommand("resume-release", "End a hold", 0, newHoldBuilder(false)),
		newActionCommand("force-release ROUND", "Release the model of a round, whatever its scores", 1, buildForcedRelease),
		newActionCommand("cancel-replacement", "Cancel a replace-model whose delay has not ended", 0, buildCancellation),
		newActionCommand("abandon ROUND", "Record the current round as void", 1, buildAbandonment),
	}
	for _, command := range perTaskCommands {
		cmdutil.AddTaskFlag(command, new(protocol.TaskName), "task", cmdutil.TaskUsage)
	}
	group := cmdutil.NewGroupCommand("create", "Write an unsigned proposal, checked against the ledger",
		newActionCommand("enroll UNITS.csv", "Enroll the units of a CSV file with the columns key and name", 1, buildEnrollment),
		newActionCommand("revoke UNITS.csv", "Revoke the units of a CSV file with the column key", 1, buildRevocation),
		newActionCommand("replace-depot DEPOT DESCRIPTOR.json", "Replace a depot, or rotate its keys", 2, buildDepotReplacement),
		newActionCommand("add-depot DESCRIPTOR.json", "Add a depot, or cancel its removal", 1, buildDepotAddition),
		newDepotRemovalCommand(),
		newActionCommand("delegate KEY SWAPS_PER_DAY", "Let a key swap units; 0 swaps withdraws it", 2, buildDelegation),
		newActionCommand("swap DELEGATE_KEY OLD_KEY NEW_KEY", "Replace a stop's unit; the delegate alone signs", 3, buildSwap),
		newActionCommand("time-offset", "Resume rounds after wrong clocks committed a future time", 0, buildTimeOffset),
		newEndpointsActionCommand(),
		newActionCommand("upgrade VERSION", "Move to the next protocol version; the current one cancels that", 1, buildUpgrade),
		newAddTaskCommand(),
		newTaskStatusCommand("pause-task", "Sample no units for a task", protocol.TaskPaused),
		newTaskStatusCommand("resume-task", "Continue a paused task", protocol.TaskActive),
		newTaskStatusCommand("remove-task", "End a task for good; its history stays on the ledger", protocol.TaskRemoved),
	)
	group.AddCommand(perTaskCommands...)
	return group
}

func newActionCommand(use, short string, argumentCount int, buildAction actionBuilder) *cobra.Command {
	var reader cmdutil.ReaderFlags
	var outputPath string
	var lifetime time.Duration
	var sequence uint64
	command := &cobra.Command{Use: use + " --output FILE", Short: short, Args: cobra.ExactArgs(argumentCount)}
	reader.Register(command)
	cmdutil.AddRequiredFlag(command, &outputPath, "output", "proposal `FILE` to create")
	command.Flags().DurationVar(&lifetime, "expires-after", 7*24*time.Hour, "time to collect the signatures and submit; 0s means the current round")
	command.Flags().Uint64Var(&sequence, "sequence", 0, "sequence number, to prepare several proposals at once (default: the next)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if lifetime < 0 {
			return cmdutil.NewUsageError("--expires-after is %s, expected a positive duration", lifetime)
		}
		ledger, err := OpenGovernedLedger(command, &reader)
		if err != nil {
			return err
		}
		defer ledger.Client.Close()
		if command.Flags().Changed("task") {
			if err := command.Flags().GetText("task", &reader.Task); err != nil {
				return err
			} else if err := ledger.SelectTask(command.Context(), reader.Task); err != nil {
				return err
			}
		}
		file := &governed.ProposalFile{NetworkID: ledger.Network.ID}
		proposal := &file.Proposal
		proposal.Version, proposal.Sequence = ledger.View.GetState().Version, sequence
		ledger.SetExpiry(proposal, lifetime)
		if err := ledger.CheckLifetimeStart(proposal, lifetime); err != nil {
			return err
		}
		if proposal.Action, err = buildAction(command, arguments, ledger); err != nil {
			return err
		}
		proposal.Task = ledger.ProposalTask
		if err := setDelay(ledger, command, proposal); err != nil {
			return err
		}
		proposal.SetBase(ledger.State.Next.Config)
		file.Overwrites, file.RoundPeriod = ledger.HashOverwrittenValue(proposal), ledger.AssumedPeriod
		if proposal.Version >= protocol.Version4 { // It has a Base for every other value.
			proposal.BaseEndpoints = file.Overwrites
		}
		file.ExpiryTime = ledger.GetExpiryTime(proposal, lifetime)
		if file.RetentionDurations, err = ledger.FindRetentionDurations(command.Context(), proposal.Action.SetRetention); err != nil {
			return err
		}
		if sequence == 0 {
			if proposal.Sequence, err = ledger.State.Record.GetNextSequence(&proposal.Action); err != nil {
				return err
			}
			proposal.Sequence = max(proposal.Sequence, governed.GetUnstoredSequence(&ledger.Unstored, &proposal.Action))
		}
		if err := ledger.CheckProposal(command.Context(), file); err != nil {
			return err
		}
		if err := checkModelFits(command.Context(), ledger, command.ErrOrStderr(), proposal); err != nil {
			return err
		}
		if err := cmdutil.CreateFile(outputPath, cmdutil.FormatJSONFile(file)); err != nil {
			return err
		}
		return printProposalWithEffects(command.Context(), ledger, command.OutOrStdout(), file, reader.IsJSON)
	}
	return command
}

func buildEnrollment(_ *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
	units, err := netconfig.ReadUnitList(arguments[0], true)
	governed.HideStopNames(units, &ledger.State.Next.Config.Parameters)
	return protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: units}}, err
}

func buildRevocation(_ *cobra.Command, arguments []string, _ *governed.Ledger) (protocol.Action, error) {
	units, err := netconfig.ReadUnitList(arguments[0], false)
	action := &protocol.RevokeUnits{}
	for _, unit := range units {
		action.Keys = append(action.Keys, unit.Key)
	}
	return protocol.Action{RevokeUnits: action}, err
}

func newParametersActionCommand() *cobra.Command {
	var flags netconfig.ParameterFlags
	command := newActionCommand("parameters", "Change the given parameters and keep the others", 0,
		func(_ *cobra.Command, _ []string, ledger *governed.Ledger) (protocol.Action, error) {
			parameters, err := flags.OverrideParameters(ledger.State.Next.Config.Parameters)
			netconfig.BindEvaluators(&parameters, ledger.State.Next.Roster)
			if err == nil && protocol.HashValue(&parameters) == protocol.HashValue(&ledger.State.Next.Config.Parameters) {
				err = cmdutil.NewUsageError("the proposal changes no parameter")
			}
			return protocol.Action{ChangeParameters: &parameters}, err
		})
	flags.Register(command.Flags())
	return command
}

func buildDepotReplacement(_ *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
	depotIndex, err := findDepotByName(&ledger.View.Roster, arguments[0])
	if err != nil {
		return protocol.Action{}, err
	}
	depot, err := setupcmd.ReadDepotDescriptor(arguments[1])
	return protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: depotIndex, Depot: depot}}, err
}

func buildRollback(command *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
	round, err := cmdutil.ParseUnsigned("ROUND", arguments[0], 64)
	if err != nil {
		return protocol.Action{}, err
	}
	target, err := ledger.FindRollbackTarget(command.Context(), round)
	return protocol.Action{RollBackModel: target}, err
}

func newModelActionCommand() *cobra.Command {
	var flags netconfig.ModelFlags
	command := newActionCommand("replace-model MODEL.safetensors", "Replace the model and its schema", 1,
		func(_ *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
			next := &ledger.State.Next
			flags.SchemaOptions.Replaced = &next.Config.Schema
			config, files, err := flags.BuildConfig(arguments[0], next.Roster.GetCommittee(), next.Config.Parameters,
				ledger.View.GetState().Version, ledger.CountEligibleUnits(ledger.ProposalTask))
			if err != nil {
				return protocol.Action{}, err
			}
			netconfig.BindEvaluators(&config.Parameters, next.Roster)
			return protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: files.Hashes}}, nil
		})
	addDelayFlag(command)
	flags.Register(command.Flags())
	return command
}

func buildDelegation(_ *cobra.Command, arguments []string, _ *governed.Ledger) (protocol.Action, error) {
	key, err := cmdutil.ParseKeyArgument("KEY", arguments[0])
	if err != nil {
		return protocol.Action{}, err
	}
	swapsPerDay, err := cmdutil.ParseUnsigned("SWAPS_PER_DAY", arguments[1], 32)
	return protocol.Action{SetDelegate: &protocol.SetDelegate{Key: key, SwapsPerDay: uint32(swapsPerDay)}}, err
}

func buildSwap(_ *cobra.Command, arguments []string, _ *governed.Ledger) (protocol.Action, error) {
	var keys [3]protocol.PublicKey
	for index, name := range []string{"DELEGATE_KEY", "OLD_KEY", "NEW_KEY"} {
		var err error
		if keys[index], err = cmdutil.ParseKeyArgument(name, arguments[index]); err != nil {
			return protocol.Action{}, err
		}
	}
	return protocol.Action{SwapUnit: &protocol.SwapUnit{Delegate: keys[0], OldKey: keys[1], NewKey: keys[2]}}, nil
}

func buildAbandonment(_ *cobra.Command, arguments []string, _ *governed.Ledger) (protocol.Action, error) {
	round, err := cmdutil.ParseUnsigned("ROUND", arguments[0], 64)
	return protocol.Action{AbandonRound: &protocol.AbandonRound{Round: round}}, err
}

func buildUpgrade(_ *cobra.Command, arguments []string, _ *governed.Ledger) (protocol.Action, error) {
	version, err := cmdutil.ParseUnsigned("VERSION", arguments[0], 64)
	if err == nil {
		err = protocol.CheckVersion("the upgrade", version, protocol.LatestVersion)
	}
	return protocol.Action{Upgrade: &protocol.Upgrade{Version: version}}, err
}

func newEndpointsActionCommand() *cobra.Command {
	var validatorAddress string
	var setStores, removedStores []string
	command := newActionCommand("endpoints DEPOT", "Change a depot's stores and addresses; its operator alone signs", 1,
		func(_ *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
			depotIndex, err := findDepotByName(&ledger.View.Roster, arguments[0])
			if err != nil {
				return protocol.Action{}, err
			}
			endpoints := ledger.GetLatestEndpoints(depotIndex)
			if validatorAddress != "" {
				endpoints.ValidatorAddress = validatorAddress
			}
			endpoints.Stores, err = editStores(endpoints.Stores, setStores, removedStores)
			return protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: depotIndex, Endpoints: endpoints}}, err
		})
	command.Flags().StringVar(&validatorAddress, "validator-address", "", "new `HOST:PORT` of the validator")
	command.Flags().StringArrayVar(&setStores, "set-store", nil, "add or move a store, as `NAME=HOST:PORT` (repeatable)")
	command.Flags().StringArrayVar(&removedStores, "remove-store", nil, "remove the store with `NAME` (repeatable)")
	command.MarkFlagsOneRequired("validator-address", "set-store", "remove-store")
	return command
}

func findDepotByName(roster *protocol.Roster, name string) (uint8, error) {
	var names []string
	for depotIndex, depot := range roster.All() {
		if depot.Name == name {
			return uint8(depotIndex), nil
		}
		names = append(names, depot.Name)
	}
	return 0, cmdutil.NewUsageError("DEPOT is %q, expected one of %q", name, names)
}
