package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// printProposal writes everything that a signature on file covers.
func printProposal(writer io.Writer, file *proposalFile) {
	proposal := &file.Proposal
	printLine(writer, "proposal %s for network %s", protocol.HashValue(proposal), file.NetworkID)
	printLine(writer, "sequence %d, expires %s, signatures: %d", proposal.Sequence, formatExpiry(proposal), len(file.Signatures))
	if proposal.Task != protocol.DefaultTask || proposal.Action.SetTaskStatus != nil {
		printLine(writer, "for the task %q", proposal.Task)
	}
	switch action := &proposal.Action; {
	case action.AddTask != nil:
		printTaskAddition(writer, action.AddTask)
	case action.SetTaskStatus != nil:
		printLine(writer, "at the next round: the task is %q", action.SetTaskStatus.Status)
	case action.EnrollUnits != nil:
		printLine(writer, "at the next round: enroll %s", formatCount(len(action.EnrollUnits.Units), "unit"))
		for _, unit := range action.EnrollUnits.Units {
			printLine(writer, "  %s %s", unit.Key, unit.Name)
		}
	case action.RevokeUnits != nil:
		printLine(writer, "at the next round: revoke %s", formatCount(len(action.RevokeUnits.Keys), "unit"))
		for _, key := range action.RevokeUnits.Keys {
			printLine(writer, "  %s", key)
		}
	case action.ChangeParameters != nil && proposal.Base != nil:
		printLine(writer, "at the next round: change these parameters and keep the others")
		printChanges(writer, &proposal.Base.Parameters, action.ChangeParameters)
	case action.ChangeParameters != nil:
		printLine(writer, "at the next round: use these parameters")
		printParameters(writer, action.ChangeParameters)
	case action.SetEncoding != nil:
		printLine(writer, "at the next round: encode the updates of group %s as %s", action.SetEncoding.Group, action.SetEncoding.Encoding)
	case action.ReplaceDepot != nil:
		printLine(writer, "at the next round: replace depot %d", action.ReplaceDepot.DepotIndex)
		printDepot(writer, &action.ReplaceDepot.Depot)
	case action.AddDepot != nil:
		printLine(writer, "at the first round after it has caught up: add this depot")
		printDepot(writer, action.AddDepot)
	case action.RemoveDepot != nil:
		printLine(writer, "at the first round with a quorum of the remaining depots: remove depot %q",
			action.RemoveDepot.Name)
		if action.RemoveDepot.MayLowerFaultTolerance {
			printLine(writer, "  also if they tolerate fewer faulty depots")
		}
	case action.RollBackModel != nil:
		printLine(writer, "at the next round: restore model %s of round %d", action.RollBackModel.Model.Model, action.RollBackModel.Round)
	case action.ReplaceModel != nil:
		printLine(writer, "at the next round: replace the model")
		printConfig(writer, &action.ReplaceModel.Config, action.ReplaceModel.Model)
	case action.HoldRelease != nil && action.HoldRelease.IsHeld:
		printLine(writer, "at the next round: suspend automatic releases and returns")
	case action.HoldRelease != nil:
		printLine(writer, "at the next round: resume automatic releases and returns")
	case action.ForceRelease != nil:
		printLine(writer, "at the next round: release model %s of round %d to all stops", action.ForceRelease.Model.Model, action.ForceRelease.Round)
	case action.SetDelegate != nil:
		printLine(writer, "at the next round: key %s may swap %d units per day", action.SetDelegate.Key, action.SetDelegate.SwapsPerDay)
	case action.SwapUnit != nil:
		printLine(writer, "at the next round: replace unit %s with unit %s", action.SwapUnit.OldKey, action.SwapUnit.NewKey)
		if proposal.Version >= protocol.Version3 {
			printLine(writer, "  the new unit becomes active f + 1 rounds after that, if the network tolerates f faulty depots")
		}
	case action.SetRetention != nil:
		printLine(writer, "at commit: %s; older content is deleted permanently", formatRetention(*action.SetRetention))
	case action.SetTimeOffset != nil:
		printLine(writer, "at commit: validators add %s to their clocks", action.SetTimeOffset.Offset.ToDuration())
	case action.AbandonRound != nil:
		printLine(writer, "at commit: abandon round %d", action.AbandonRound.Round)
	case action.SetEndpoints != nil:
		printLine(writer, "at commit: change the addresses of depot %d", action.SetEndpoints.DepotIndex)
		printEndpoints(writer, &action.SetEndpoints.Endpoints)
	case action.Upgrade != nil:
		printLine(writer, "at the first round with a quorum of supporting validators: run protocol version %d, which needs fedledger %s or later on every unit and auditor",
			action.Upgrade.Version, protocol.FormatRelease(action.Upgrade.Version))
	case action.GetSupport() != nil:
		printLine(writer, "at commit: the validator of depot %d supports proposal %d", action.GetSupport().DepotIndex,
			proposal.Sequence)
	}
}

func formatExpiry(proposal *protocol.Proposal) string {
	switch roundText := fmt.Sprint("after round ", proposal.ExpiryRound); {
	case proposal.ExpiryTime == 0:
		return roundText
	case proposal.ExpiryRound < unlimitedExpiryRound:
		return fmt.Sprintf("%s or at ledger time %s", roundText, formatTime(proposal.ExpiryTime))
	default:
		return "at ledger time " + formatTime(proposal.ExpiryTime)
	}
}

// printProposal writes file with the names of its signers and the parameters that change.
func (l *governedLedger) printProposal(ctx context.Context, writer io.Writer, file *proposalFile, isJSON bool) error {
	file.Readiness = l.fetchReadiness(ctx, &file.Proposal)
	if isJSON {
		return writeJSON(writer, file)
	}
	printProposal(writer, file)
	roster, action := l.state.Current.Roster, &file.Proposal.Action
	_, threshold, err := governance.GetAuthority(roster, action)
	if err != nil {
		return err
	}
	if action.ChangeParameters != nil && file.Proposal.Base == nil {
		printChanges(writer, &l.state.Next.Config.Parameters, action.ChangeParameters)
	}
	l.printSideEffects(ctx, writer, &file.Proposal)
	printRetentionEffect(writer, l.view.GetState(), l.state.Next.Config.Parameters.RoundPeriod, action)
	if err := l.printDeletions(ctx, writer, action.SetRetention); err != nil {
		return err
	}
	printUpdateSizeEffect(writer, l.state.GetCommittee(), l.state.Next.Config, &file.Proposal)
	printTimeOffsetEffect(writer, l.view, action)
	if file.Readiness != nil {
		l.printReadiness(writer, file.Readiness)
	}
	for _, signature := range file.Signatures {
		signer := "delegate " + signature.Key.String()
		if depotIndex, isOperator := roster.GetOperatorKeys().FindDepot(signature.Key); isOperator {
			signer = "the operator of " + roster[depotIndex].Name
		}
		printLine(writer, "signed by %s", signer)
	}
	printLine(writer, "%d of %d required signatures", len(file.Signatures), threshold)
	return nil
}

func printChanges(writer io.Writer, base, proposed *protocol.Parameters) {
	previous := listParameters(base)
	for index, parameter := range listParameters(proposed) {
		if parameter != previous[index] {
			printLine(writer, "changes %s from %s to %s", parameter.name, previous[index].value, parameter.value)
		}
	}
}

// printSideEffects names the effects of proposal that depend on the state of the network.
func (l *governedLedger) printSideEffects(ctx context.Context, writer io.Writer, proposal *protocol.Proposal) {
	l.printOutdatedDepots(ctx, writer, proposal.Action.Upgrade)
	l.printUnitEffects(writer, proposal)
	l.printEndpointEffects(writer, proposal.Action.ReplaceDepot)
	l.printDepotChangeEffects(writer, proposal)
	l.printReleaseEffects(writer, proposal)
}

// printEndpointEffects names the addresses that action takes out of use. It writes nothing for nil.
func (l *governedLedger) printEndpointEffects(writer io.Writer, action *protocol.ReplaceDepot) {
	if action == nil || !l.state.GetCommittee().Contains(int(action.DepotIndex)) {
		return
	}
	previous, proposed := l.getNextEndpoints(action.DepotIndex), &action.Depot.Endpoints
	if previous.ValidatorAddress != proposed.ValidatorAddress {
		printLine(writer, "removes the validator at %s", previous.ValidatorAddress)
	}
	for _, store := range previous.Stores {
		if !slices.Contains(proposed.Stores, store) {
			printLine(writer, "removes store %s at %s", store.Name, store.Address)
		}
	}
}

// printUnitEffects names the effects of an enrollment or revocation that its author may not expect.
func (l *governedLedger) printUnitEffects(writer io.Writer, proposal *protocol.Proposal) {
	units := l.state.Next.Units
	if enrollment := proposal.Action.EnrollUnits; enrollment != nil {
		for _, unit := range enrollment.Units {
			if _, err := units.FindUnit(unit.Key); err == nil {
				printLine(writer, "unit %s is already enrolled", unit.Key)
			} else if protocol.GetErrorCode(err) == protocol.CodeRevokedUnit {
				printLine(writer, "unit %s is revoked or was swapped, and this restores it", unit.Key)
			}
		}
	}
	if revocation := proposal.Action.RevokeUnits; revocation != nil {
		for _, key := range revocation.Keys {
			if _, err := units.FindUnit(key); protocol.GetErrorCode(err) == protocol.CodeRevokedUnit {
				printLine(writer, "unit %s is already revoked; if a delegate swapped it, its replacement stays enrolled", key)
			}
		}
		minUpdates := l.state.Next.Config.Parameters.MinUpdates
		if next, err := l.previewProposal(*proposal); err == nil && len(next.Next.Units.Active) < int(minUpdates) {
			printLine(writer, "leaves %s, so rounds are void until min_updates (%d) is lowered or units are enrolled", formatCount(len(next.Next.Units.Active), "unit"), minUpdates)
		}
	}
}

func printDepot(writer io.Writer, depot *protocol.Depot) {
	printLine(writer, "  name %s", depot.Name)
	printLine(writer, "  operator key  %s", depot.OperatorKey)
	printLine(writer, "  validator key %s", depot.ValidatorKey)
	printLine(writer, "  VRF key       %s", depot.VRFKey)
	printLine(writer, "  store key     %s", depot.StoreKey)
	printEndpoints(writer, &depot.Endpoints)
}

func printEndpoints(writer io.Writer, endpoints *protocol.Endpoints) {
	printLine(writer, "  validator at %s", endpoints.ValidatorAddress)
	for _, store := range endpoints.Stores {
		printLine(writer, "  store %s at %s", store.Name, store.Address)
	}
}

func printConfig(writer io.Writer, config *protocol.Config, model protocol.ModelHashes) {
	schema := &config.Schema
	printLine(writer, "  model %s: %d tensors, %s per update", model.Model, len(schema.Tensors), formatBytes(uint64(schema.GetBlobSize())))
	printGroups(writer, schema)
	printParameters(writer, &config.Parameters)
}

func printParameters(writer io.Writer, parameters *protocol.Parameters) {
	for _, parameter := range listParameters(parameters) {
		printLine(writer, "  %s %s", parameter.name, parameter.value)
	}
}
