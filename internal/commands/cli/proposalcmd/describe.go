package proposalcmd

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// printProposal writes everything that a signature on file covers.
func printProposal(writer io.Writer, file *governed.ProposalFile) {
	proposal := &file.Proposal
	cmdutil.PrintLine(writer, "proposal %s for network %s", protocol.HashValue(proposal), file.NetworkID)
	cmdutil.PrintLine(writer, "sequence %d, expires %s, signatures: %d", proposal.Sequence, formatExpiry(proposal), len(file.Signatures))
	if proposal.Task != protocol.DefaultTask || proposal.Action.SetTaskStatus != nil {
		cmdutil.PrintLine(writer, "for the task %q", proposal.Task)
	}
	switch action := &proposal.Action; {
	case action.AddTask != nil:
		printTaskAddition(writer, proposal)
	case action.SetTaskStatus != nil:
		cmdutil.PrintLine(writer, "at the next round: the task is %q", action.SetTaskStatus.Status)
	case action.EnrollUnits != nil:
		cmdutil.PrintLine(writer, "at the next round: enroll %s", cmdutil.FormatCount(len(action.EnrollUnits.Units), "unit"))
		for _, unit := range action.EnrollUnits.Units {
			cmdutil.PrintLine(writer, "  %s %s", unit.Key, unit.Name)
		}
	case action.RevokeUnits != nil:
		cmdutil.PrintLine(writer, "at the next round: revoke %s", cmdutil.FormatCount(len(action.RevokeUnits.Keys), "unit"))
		for _, key := range action.RevokeUnits.Keys {
			cmdutil.PrintLine(writer, "  %s", key)
		}
	case action.ChangeParameters != nil && proposal.Base != nil:
		cmdutil.PrintLine(writer, "at the next round: change these parameters and keep the others")
		printChanges(writer, &proposal.Base.Parameters, action.ChangeParameters)
	case action.ChangeParameters != nil:
		cmdutil.PrintLine(writer, "at the next round: use these parameters")
		netconfig.PrintParameters(writer, action.ChangeParameters)
	case action.SetEncoding != nil:
		cmdutil.PrintLine(writer, "at the next round: encode the updates of group %s as %s", action.SetEncoding.Group, action.SetEncoding.Encoding)
	case action.ReplaceDepot != nil:
		cmdutil.PrintLine(writer, "at the next round: replace depot %d", action.ReplaceDepot.DepotIndex)
		netconfig.PrintDepot(writer, &action.ReplaceDepot.Depot)
	case action.AddDepot != nil:
		cmdutil.PrintLine(writer, "at the first round after it has caught up: add this depot")
		netconfig.PrintDepot(writer, action.AddDepot)
	case action.RemoveDepot != nil:
		cmdutil.PrintLine(writer, "at the first round with a quorum of the remaining depots: remove depot %q",
			action.RemoveDepot.Name)
		if action.RemoveDepot.MayLowerFaultTolerance {
			cmdutil.PrintLine(writer, "  also if they tolerate fewer faulty depots")
		}
	case action.RollBackModel != nil:
		cmdutil.PrintLine(writer, "at the next round: restore model %s of round %d", action.RollBackModel.Model.Model, action.RollBackModel.Round)
	case action.ReplaceModel != nil:
		cmdutil.PrintLine(writer, "%s: replace the model", formatEffectTime(proposal))
		netconfig.PrintConfig(writer, &action.ReplaceModel.Config, action.ReplaceModel.Model)
	case action.CancelReplacement != nil:
		cmdutil.PrintLine(writer, "at commit: cancel the delayed replacement %s", action.CancelReplacement.Replacement)
	case action.HoldRelease != nil && action.HoldRelease.IsHeld:
		cmdutil.PrintLine(writer, "at the next round: suspend automatic releases and returns")
	case action.HoldRelease != nil:
		cmdutil.PrintLine(writer, "at the next round: resume automatic releases and returns")
	case action.ForceRelease != nil:
		cmdutil.PrintLine(writer, "at the next round: release model %s of round %d to all stops", action.ForceRelease.Model.Model, action.ForceRelease.Round)
	case action.SetDelegate != nil:
		cmdutil.PrintLine(writer, "at the next round: key %s may swap %d units per day", action.SetDelegate.Key, action.SetDelegate.SwapsPerDay)
	case action.SwapUnit != nil:
		cmdutil.PrintLine(writer, "at the next round: replace unit %s with unit %s", action.SwapUnit.OldKey, action.SwapUnit.NewKey)
		if proposal.Version >= protocol.Version3 {
			cmdutil.PrintLine(writer, "  the new unit becomes active f + 1 rounds after that, if the network tolerates f faulty depots")
		}
	case action.SetRetention != nil:
		cmdutil.PrintLine(writer, "at commit: %s; older content is deleted permanently", governed.FormatRetention(*action.SetRetention))
	case action.SetTimeOffset != nil:
		cmdutil.PrintLine(writer, "at commit: validators add %s to their clocks", action.SetTimeOffset.Offset.ToDuration())
	case action.AbandonRound != nil:
		cmdutil.PrintLine(writer, "at commit: abandon round %d", action.AbandonRound.Round)
	case action.SetEndpoints != nil:
		cmdutil.PrintLine(writer, "at commit: change the addresses of depot %d", action.SetEndpoints.DepotIndex)
		netconfig.PrintEndpoints(writer, &action.SetEndpoints.Endpoints)
	case action.Upgrade != nil:
		cmdutil.PrintLine(writer, "at the first round with a quorum of supporting validators: run protocol version %d, which needs fedledger %s or later on every unit and auditor",
			action.Upgrade.Version, protocol.FormatRelease(action.Upgrade.Version))
	case action.GetSupport() != nil:
		cmdutil.PrintLine(writer, "at commit: the validator of depot %d supports proposal %d", action.GetSupport().DepotIndex,
			proposal.Sequence)
	}
}

func formatExpiry(proposal *protocol.Proposal) string {
	switch roundText := fmt.Sprint("after round ", proposal.ExpiryRound); {
	case proposal.ExpiryTime == 0:
		return roundText
	case proposal.ExpiryRound < governed.UnlimitedExpiryRound:
		return fmt.Sprintf("%s or at ledger time %s", roundText, cmdutil.FormatTime(proposal.ExpiryTime))
	default:
		return "at ledger time " + cmdutil.FormatTime(proposal.ExpiryTime)
	}
}

// printProposalWithEffects writes file with the names of its signers and the parameters that change.
func printProposalWithEffects(ctx context.Context, ledger *governed.Ledger, writer io.Writer, file *governed.ProposalFile, isJSON bool) error {
	file.Readiness = ledger.FetchReadiness(ctx, &file.Proposal)
	if isJSON {
		return cmdutil.WriteJSON(writer, file)
	}
	printProposal(writer, file)
	roster, action := ledger.State.Current.Roster, &file.Proposal.Action
	_, threshold, err := governance.GetAuthority(roster, action)
	if err != nil {
		return err
	}
	if action.ChangeParameters != nil && file.Proposal.Base == nil {
		printChanges(writer, &ledger.State.Next.Config.Parameters, action.ChangeParameters)
	}
	printSideEffects(ctx, ledger, writer, &file.Proposal)
	printRetentionEffect(writer, ledger.View.GetState(), ledger.State.Next.Config.Parameters.RoundPeriod, action)
	if err := printDeletions(ctx, ledger, writer, action.SetRetention); err != nil {
		return err
	}
	printUpdateSizeEffect(writer, ledger.State.GetCommittee(), ledger.State.Next.Config, &file.Proposal)
	printTimeOffsetEffect(writer, ledger.View, action)
	if file.Readiness != nil {
		printReadiness(ledger, writer, file.Readiness)
	}
	for _, signature := range file.Signatures {
		signer := "delegate " + signature.Key.String()
		if depotIndex, isOperator := roster.GetOperatorKeys().FindDepot(signature.Key); isOperator {
			signer = "the operator of " + roster[depotIndex].Name
		}
		cmdutil.PrintLine(writer, "signed by %s", signer)
	}
	cmdutil.PrintLine(writer, "%d of %d required signatures", len(file.Signatures), threshold)
	return nil
}

func printChanges(writer io.Writer, base, proposed *protocol.Parameters) {
	previous := netconfig.ListParameters(base)
	for index, parameter := range netconfig.ListParameters(proposed) {
		if parameter != previous[index] {
			cmdutil.PrintLine(writer, "changes %s from %s to %s", parameter.Name, previous[index].Value, parameter.Value)
		}
	}
}

// printSideEffects names the effects of proposal that depend on the state of the network.
func printSideEffects(ctx context.Context, ledger *governed.Ledger, writer io.Writer, proposal *protocol.Proposal) {
	printOutdatedDepots(ctx, ledger, writer, proposal.Action.Upgrade)
	printUnitEffects(ledger, writer, proposal)
	printEndpointEffects(ledger, writer, proposal.Action.ReplaceDepot)
	printDepotChangeEffects(ledger, writer, proposal)
	printReleaseEffects(ledger, writer, proposal)
	printDelayEffects(ledger, writer, proposal)
}

// printEndpointEffects names the addresses that action takes out of use. It writes nothing for nil.
func printEndpointEffects(ledger *governed.Ledger, writer io.Writer, action *protocol.ReplaceDepot) {
	if action == nil || !ledger.State.GetCommittee().Contains(int(action.DepotIndex)) {
		return
	}
	previous, proposed := ledger.GetNextEndpoints(action.DepotIndex), &action.Depot.Endpoints
	if previous.ValidatorAddress != proposed.ValidatorAddress {
		cmdutil.PrintLine(writer, "removes the validator at %s", previous.ValidatorAddress)
	}
	for _, store := range previous.Stores {
		if !slices.Contains(proposed.Stores, store) {
			cmdutil.PrintLine(writer, "removes store %s at %s", store.Name, store.Address)
		}
	}
}

// printUnitEffects names the effects of an enrollment or revocation that its author may not expect.
func printUnitEffects(ledger *governed.Ledger, writer io.Writer, proposal *protocol.Proposal) {
	units := ledger.State.Next.Units
	if enrollment := proposal.Action.EnrollUnits; enrollment != nil {
		for _, unit := range enrollment.Units {
			if _, err := units.FindUnit(unit.Key); err == nil {
				cmdutil.PrintLine(writer, "unit %s is already enrolled", unit.Key)
			} else if protocol.GetErrorCode(err) == protocol.CodeRevokedUnit {
				cmdutil.PrintLine(writer, "unit %s is revoked or was swapped, and this restores it", unit.Key)
			}
		}
	}
	if revocation := proposal.Action.RevokeUnits; revocation != nil {
		for _, key := range revocation.Keys {
			if _, err := units.FindUnit(key); protocol.GetErrorCode(err) == protocol.CodeRevokedUnit {
				cmdutil.PrintLine(writer, "unit %s is already revoked; if a delegate swapped it, its replacement stays enrolled", key)
			}
		}
		minUpdates := ledger.State.Next.Config.Parameters.MinUpdates
		if next, err := ledger.PreviewProposal(*proposal); err == nil && len(next.Next.Units.Active) < int(minUpdates) {
			cmdutil.PrintLine(writer, "leaves %s, so rounds are void until min_updates (%d) is lowered or units are enrolled", cmdutil.FormatCount(len(next.Next.Units.Active), "unit"), minUpdates)
		}
	}
}
