package proposalcmd

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// readinessOutput accompanies an upgrade, a task or a new architecture. Without enough depots, it has Error
// instead of the counts.
type readinessOutput struct {
	*client.FleetReadiness
	Architecture protocol.Architecture `json:"architecture,omitempty"`
	Error        string                `json:"error,omitempty"`
	addedTask    *protocol.AddTask
	// units is empty unless the counts cover only these.
	units []protocol.PublicKey
}

// fetchReadiness returns nil unless proposal asks for the next protocol version, a task or another architecture.
func (l *GovernedLedger) fetchReadiness(ctx context.Context, proposal *protocol.Proposal) *readinessOutput {
	output := readinessOutput{units: l.getListedUnits(proposal)}
	var err error
	switch action := &proposal.Action; {
	case action.AddTask != nil:
		output.addedTask = action.AddTask
		output.FleetReadiness, err = l.fetchTaskReadiness(ctx, proposal.Task, action.AddTask.Source, output.units)
	case action.Upgrade != nil && action.Upgrade.Version == l.View.GetState().Version+1:
		output.FleetReadiness, err = l.Client.GetFleetReadiness(ctx, action.Upgrade.Version)
	case action.ReplaceModel != nil && action.ReplaceModel.Config.Schema.GetArchitecture() != l.State.Current.Config.Schema.GetArchitecture():
		output.Architecture = action.ReplaceModel.Config.Schema.GetArchitecture()
		output.FleetReadiness, err = l.Client.GetArchitectureReadiness(ctx, output.Architecture, output.units...)
	default:
		return nil
	}
	if err != nil {
		output.Error = err.Error()
	}
	return &output
}

// checkUpgradeReadiness refuses an upgrade to version 4 or later for which more than maxOutdatedCount units
// have not reported support. A compromised unit can always withhold its report, so no block rule can require it.
func (l *GovernedLedger) checkUpgradeReadiness(ctx context.Context, action *protocol.Action, maxOutdatedCount uint64) error {
	if action.Upgrade == nil || action.Upgrade.Version < protocol.Version4 {
		return nil
	}
	readiness := l.fetchReadiness(ctx, &protocol.Proposal{Action: *action})
	if readiness == nil {
		return nil
	}
	unitCount := l.countEnrolledUnits()
	outdatedCount, detail := unitCount, "the readiness of the fleet is unknown: "+readiness.Error
	if readiness.Error == "" {
		outdatedCount = max(unitCount-min(uint64(readiness.ReadyCount), unitCount), min(uint64(readiness.NotReadyCount), unitCount))
		detail = fmt.Sprintf("%d of them were seen in the last %d rounds", readiness.NotReadyCount, httpapi.RecentRoundCount)
	}
	if outdatedCount <= maxOutdatedCount {
		return nil
	}
	return fmt.Errorf("%d of %d units have not reported support for protocol version %d (%s); the upgrade cannot be undone, and a unit without fedledger %s "+
		"then neither trains nor installs models; upgrade the units first, or pass --max-outdated-units %d",
		outdatedCount, unitCount, action.Upgrade.Version, detail, protocol.FormatRelease(action.Upgrade.Version), outdatedCount)
}

// countEnrolledUnits counts the active units, which are those that stores count, and those that await their activation.
func (l *GovernedLedger) countEnrolledUnits() uint64 {
	count := len(l.State.Current.Units.Active) + len(l.State.Record.WaitingUnits)
	for _, unit := range l.State.Next.Units.Active {
		if _, err := l.State.Current.Units.FindUnit(unit.Key); err != nil {
			count++
		}
	}
	return uint64(count)
}

// printOutdatedDepots names the stores and validators that say that they cannot follow upgrade. It writes nothing for nil.
func (l *GovernedLedger) printOutdatedDepots(ctx context.Context, writer io.Writer, upgrade *protocol.Upgrade) {
	if upgrade == nil || upgrade.Version <= l.View.GetState().Version {
		return
	}
	for _, store := range l.fetchStoreOutputs(ctx) {
		if status := store.Status; status != nil && (status.LatestVersion < upgrade.Version || status.Validator != nil && status.Validator.LatestVersion < upgrade.Version) {
			cmdutil.PrintLine(writer, "warning: the store at %s or its validator does not support version %d, and stops at its activation", store.URL, upgrade.Version)
		}
	}
}

func (l *GovernedLedger) printReadiness(writer io.Writer, readiness *readinessOutput) {
	consequence, parameters := "would stop training", &l.State.Next.Config.Parameters
	if readiness.addedTask != nil {
		consequence, parameters = "have no trainer for the task", &readiness.addedTask.Config.Parameters
	} else if readiness.Architecture != "" {
		consequence = "have not declared it and may stop training"
		cmdutil.PrintLine(writer, "the architecture changes to %s", readiness.Architecture)
	}
	if readiness.Error != "" {
		cmdutil.PrintLine(writer, "warning: the readiness of the fleet is unknown: %s", readiness.Error)
		return
	}
	readyCount := uint64(readiness.ReadyCount)
	seenCount, activeCount := readyCount+uint64(readiness.NotReadyCount), uint64(cmp.Or(len(readiness.units), len(l.State.Next.Units.Active)))
	if seenCount == 0 {
		cmdutil.PrintLine(writer, "warning: the readiness of the fleet is unknown: the depots have not seen any of the %d "+
			"units in the last %d rounds", activeCount, httpapi.RecentRoundCount)
		return
	}
	cmdutil.PrintLine(writer, "%d of %d recently seen units are ready (%d%%); %d %s, and %d were not seen in the last %d rounds",
		readyCount, seenCount, 100*readyCount/seenCount, readiness.NotReadyCount, consequence, activeCount-min(seenCount, activeCount), httpapi.RecentRoundCount)
	if sampledCount := readyCount * min(uint64(parameters.SampleSize), activeCount) / max(activeCount, 1); sampledCount < uint64(parameters.MinUpdates) {
		cmdutil.PrintLine(writer, "warning: a sample would hold about %s, but min_updates is %d, so rounds would be void", cmdutil.FormatCount(sampledCount, "ready unit"), parameters.MinUpdates)
	}
}
