// Package proposalcmd implements the subcommands of proposal.
package proposalcmd

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// maxProposalFileSize allows for the JSON form of the largest proposal.
const maxProposalFileSize = 8 * protocol.MaxProposalSize

func NewCommand() *cobra.Command {
	return cmdutil.NewGroupCommand("proposal", "Create, inspect, sign, submit and list governance proposals",
		newProposalCreateCommand(), newProposalShowCommand(), newProposalSignCommand(), newProposalSubmitCommand(), newProposalListCommand())
}

// readProposalFile parses the proposal at path and checks the signatures that it has.
func readProposalFile(path string, network *protocol.Network) (*governed.ProposalFile, error) {
	file, err := cmdutil.ReadJSONFile[governed.ProposalFile](path, maxProposalFileSize)
	if err != nil {
		return nil, err
	}
	if err := protocol.CheckVersion("proposal", file.Proposal.Version, protocol.LatestVersion); err != nil {
		return nil, err
	}
	if file.NetworkID != network.ID {
		return nil, fmt.Errorf("%s is a proposal for network %s, but the genesis has fingerprint %s", path, file.NetworkID, network.ID)
	}
	if err := file.Proposal.Action.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	message := file.Proposal.BuildMessage(network.ID)
	for _, signature := range file.Signatures {
		if !signature.Key.Verify(message, signature.Signature) {
			return nil, fmt.Errorf("%s was modified after key %s signed it", path, signature.Key)
		}
	}
	return file, nil
}

// mergeProposalFiles returns the proposal of which paths are copies, with all their signatures.
func mergeProposalFiles(paths []string, network *protocol.Network) (*governed.ProposalFile, error) {
	var merged *governed.ProposalFile
	for _, path := range paths {
		file, err := readProposalFile(path, network)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = new(*file)
			merged.SignedProposal, merged.Readiness = protocol.SignedProposal{Proposal: file.Proposal}, nil
		} else if protocol.HashValue(&file.Proposal) != protocol.HashValue(&merged.Proposal) {
			return nil, fmt.Errorf("%s and %s hold different proposals", paths[0], path)
		}
		for _, signature := range file.Signatures {
			merged.InsertSignature(signature)
		}
	}
	return merged, nil
}

// readProposalCopies merges the copies at paths and drops, with a warning, each signature of an
// unauthorized key. Signing works offline, so it cannot refuse a wrong or retired key.
func readProposalCopies(ledger *governed.Ledger, warnings io.Writer, paths []string) (*governed.ProposalFile, error) {
	file, err := mergeProposalFiles(paths, ledger.Network)
	if err != nil {
		return nil, err
	}
	keys, _, err := governance.GetAuthority(ledger.State.Current.Roster, &file.Proposal.Action)
	if err != nil {
		return nil, err
	}
	signatures := file.Signatures
	file.Signatures = nil
	for _, signature := range signatures {
		if slices.Contains(keys, signature.Key) {
			file.InsertSignature(signature)
		} else {
			cmdutil.PrintLine(warnings, "warning: key %s is not authorized to sign this proposal, so its signature is ignored", signature.Key)
		}
	}
	return file, nil
}

// runOnProposalCopies returns the body of a command whose arguments are copies of one proposal.
func runOnProposalCopies(reader *cmdutil.ReaderFlags, run func(*cobra.Command, *governed.Ledger, *governed.ProposalFile) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, paths []string) error {
		ledger, err := OpenGovernedLedger(command, reader)
		if err != nil {
			return err
		}
		defer ledger.Client.Close()
		file, err := readProposalCopies(ledger, command.ErrOrStderr(), paths)
		if err != nil {
			return err
		}
		if file.Proposal.Action.AddTask == nil {
			if err := ledger.SelectTask(command.Context(), file.Proposal.Task); err != nil {
				return err
			}
		}
		return run(command, ledger, file)
	}
}

func newProposalShowCommand() *cobra.Command {
	var reader cmdutil.ReaderFlags
	command := &cobra.Command{
		Use:   "show COPY...",
		Short: "Describe a proposal, with the signatures of all copies, and check it against the ledger",
		Args:  cobra.MinimumNArgs(1),
	}
	reader.Register(command)
	command.RunE = runOnProposalCopies(&reader, func(command *cobra.Command, ledger *governed.Ledger, file *governed.ProposalFile) error {
		if err := printProposalWithEffects(command.Context(), ledger, command.OutOrStdout(), file, reader.IsJSON); err != nil {
			return err
		}
		return ledger.CheckProposal(command.Context(), file)
	})
	return command
}

func newProposalSignCommand() *cobra.Command {
	var genesisPath, keyPath string
	command := &cobra.Command{
		Use:   "sign FILE --key FILE",
		Short: "Add a signature to a proposal, without network access",
		Args:  cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&genesisPath, "genesis", "genesis.json", "genesis `FILE` of the network")
	cmdutil.AddRequiredFlag(command, &keyPath, "key", "private key `FILE` of an operator or delegate")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := cmdutil.ReadNetworkFile(genesisPath)
		if err != nil {
			return err
		}
		file, err := readProposalFile(arguments[0], network)
		if err != nil {
			return err
		}
		key, err := cmdutil.ReadKeyFile(keyPath)
		if err != nil {
			return err
		}
		file.AddSignature(network.ID, key)
		printProposal(command.OutOrStdout(), file)
		return cmdutil.ReplaceFile(arguments[0], cmdutil.FormatJSONFile(file))
	}
	return command
}

func newProposalSubmitCommand() *cobra.Command {
	var reader cmdutil.ReaderFlags
	var modelPath string
	var timeout time.Duration
	var shouldWait bool
	var maxOutdatedUnitCount uint64
	command := &cobra.Command{
		Use:   "submit COPY...",
		Short: "Submit a proposal, with the signatures of all copies, and wait until it is committed",
		Args:  cobra.MinimumNArgs(1),
	}
	reader.Register(command)
	command.Flags().StringVar(&modelPath, "model", "", "safetensors `FILE` that a replace-model or add-task proposal installs")
	command.Flags().Uint64Var(&maxOutdatedUnitCount, "max-outdated-units", 0, "`COUNT` of units that an upgrade may stop, because they have not reported support for its version")
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute,
		"how long to wait for the commit, after the upload of a frozen base")
	command.Flags().BoolVar(&shouldWait, "wait", false, "also wait until the next round opens, when every change but a swap, an upgrade, a delayed model or a change of the depot count is in force")
	command.RunE = runOnProposalCopies(&reader, func(command *cobra.Command, ledger *governed.Ledger, file *governed.ProposalFile) error {
		action := &file.Proposal.Action
		if (modelPath != "") != (action.ReplaceModel != nil || action.AddTask != nil && action.AddTask.Source == nil) {
			return cmdutil.NewUsageError("--model is required for a proposal that was created from a model file, and only for one")
		}
		printSideEffects(command.Context(), ledger, command.ErrOrStderr(), &file.Proposal)
		if err := printDeletions(command.Context(), ledger, command.ErrOrStderr(), file.Proposal.Action.SetRetention); err != nil {
			return err
		}
		if err := ledger.CheckUpgradeReadiness(command.Context(), &file.Proposal.Action, maxOutdatedUnitCount); err != nil {
			return err
		}
		modelFile, err := prepareStaging(command.Context(), ledger, command.ErrOrStderr(), file, modelPath)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		height, err := ledger.CommitProposal(ctx, file, modelFile)
		if err != nil {
			return err
		}
		if reader.IsJSON {
			err = cmdutil.WriteJSON(command.OutOrStdout(), map[string]uint64{"height": height})
		} else {
			cmdutil.PrintLine(command.OutOrStdout(), "committed at height %d", height)
		}
		if err != nil || !shouldWait {
			return err
		}
		return waitForOpening(command.Context(), ledger, command.ErrOrStderr(), height)
	})
	return command
}

func OpenGovernedLedger(command *cobra.Command, reader *cmdutil.ReaderFlags) (*governed.Ledger, error) {
	lightClient, err := reader.OpenClient(command, "")
	if err != nil {
		return nil, err
	}
	ledger := &governed.Ledger{Network: lightClient.GetNetwork(), Client: lightClient.SelectTask(protocol.DefaultTask)}
	if err := ledger.LoadState(command.Context()); err != nil {
		_ = lightClient.Close() // The client has no stored state.
		return nil, err
	}
	return ledger, nil
}

// waitForOpening returns once a round has opened at or after height.
func waitForOpening(ctx context.Context, ledger *governed.Ledger, progress io.Writer, height uint64) error {
	round := ledger.Client.GetView().GetNetworkRound()
	if round.OpenHeight >= height {
		return nil
	}
	cmdutil.PrintLine(progress, "waiting for the end of round %d, whose deadline is %s", round.Number, cmdutil.FormatTime(ledger.Client.GetView().GetState().ToWallTime(round.Deadline)))
	_, err := ledger.Client.WaitForRound(ctx, round.Number)
	return err
}
