package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// protocolOutput holds the verified protocol versions of a network.
type protocolOutput struct {
	// quorum is the number of supporters that an upgrade needs.
	quorum  int
	Version uint64 `json:"version"`
	// PendingVersion is zero unless an upgrade is pending. Supporters holds names of depots.
	PendingVersion uint64   `json:"pending_version,omitzero"`
	Supporters     []string `json:"supporters,omitempty"`
}

func fetchProtocolOutput(ctx context.Context, lightClient *client.Client, view *client.View) (*protocolOutput, error) {
	record, err := client.GetTypedObject[protocol.Governance](ctx, lightClient, view.GetState().Governance)
	if err != nil {
		return nil, err
	}
	output := &protocolOutput{Version: view.GetState().Version, PendingVersion: record.Upgrade.Version}
	output.quorum = view.Roster.GetCommittee().GetQuorum()
	output.Supporters = listDepotNames(&view.Roster, record.Upgrade.Supporters)
	return output, nil
}

func (p *protocolOutput) printVersions(writer io.Writer) {
	printLine(writer, "protocol version %d is in force", p.Version)
	if p.PendingVersion == 0 {
		return
	}
	printLine(writer, "upgrade to version %d is pending, with %d of the required %d validators: [%s]",
		p.PendingVersion, len(p.Supporters), p.quorum, strings.Join(p.Supporters, ", "))
	if err := (protocol.PendingUpgrade{Version: p.PendingVersion}).CheckSupport(); err != nil {
		printLine(writer, "warning: %v", err)
	}
}

func formatSoftware(software *protocol.Software) string {
	if software == nil {
		return "-"
	}
	return fmt.Sprintf("%.*s, versions 1 to %d", protocol.MaxReleaseLength, software.Release, max(software.LatestVersion, protocol.Version1))
}

// printReleases lists what the reachable stores say that they and their validators run.
func printReleases(writer io.Writer, stores []storeOutput) error {
	printLine(writer, "")
	rows := newTable(writer, "DEPOT", "STORE", "STORE RELEASE", "VALIDATOR RELEASE")
	for _, store := range stores {
		if status := store.Status; status != nil {
			rows.addRow(store.formatDepot(), store.URL,
				formatSoftware(&protocol.Software{Release: status.Version, LatestVersion: status.LatestVersion}), formatSoftware(status.Validator))
		}
	}
	return rows.flush()
}

// readinessOutput accompanies an upgrade, a task or a new architecture. Without enough depots, it has Error
// instead of the counts.
type readinessOutput struct {
	*client.FleetReadiness
	Architecture protocol.Architecture `json:"architecture,omitempty"`
	Error        string                `json:"error,omitempty"`
	addedTask    *protocol.AddTask
}

// fetchReadiness returns nil unless proposal asks for the next protocol version, a task or another architecture.
func (l *governedLedger) fetchReadiness(ctx context.Context, proposal *protocol.Proposal) *readinessOutput {
	var output readinessOutput
	var err error
	switch action := &proposal.Action; {
	case action.AddTask != nil:
		output.addedTask = action.AddTask
		output.FleetReadiness, err = l.fetchTaskReadiness(ctx, proposal.Task, action.AddTask.Source)
	case action.Upgrade != nil && action.Upgrade.Version == l.view.GetState().Version+1:
		output.FleetReadiness, err = l.client.GetFleetReadiness(ctx, action.Upgrade.Version)
	case action.ReplaceModel != nil && action.ReplaceModel.Config.Schema.GetArchitecture() != l.state.Current.Config.Schema.GetArchitecture():
		output.Architecture = action.ReplaceModel.Config.Schema.GetArchitecture()
		output.FleetReadiness, err = l.client.GetArchitectureReadiness(ctx, output.Architecture)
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
func (l *governedLedger) checkUpgradeReadiness(ctx context.Context, action *protocol.Action, maxOutdatedCount uint64) error {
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
func (l *governedLedger) countEnrolledUnits() uint64 {
	count := len(l.state.Current.Units.Active) + len(l.state.Record.WaitingUnits)
	for _, unit := range l.state.Next.Units.Active {
		if _, err := l.state.Current.Units.FindUnit(unit.Key); err != nil {
			count++
		}
	}
	return uint64(count)
}

// printOutdatedDepots names the stores and validators that say that they cannot follow upgrade. It writes nothing for nil.
func (l *governedLedger) printOutdatedDepots(ctx context.Context, writer io.Writer, upgrade *protocol.Upgrade) {
	if upgrade == nil || upgrade.Version <= l.view.GetState().Version {
		return
	}
	for _, store := range l.fetchStoreOutputs(ctx) {
		if status := store.Status; status != nil && (status.LatestVersion < upgrade.Version || status.Validator != nil && status.Validator.LatestVersion < upgrade.Version) {
			printLine(writer, "warning: the store at %s or its validator does not support version %d, and stops at its activation", store.URL, upgrade.Version)
		}
	}
}

func (l *governedLedger) printReadiness(writer io.Writer, readiness *readinessOutput) {
	consequence, parameters := "would stop training", &l.state.Next.Config.Parameters
	if readiness.addedTask != nil {
		consequence, parameters = "have no trainer for the task", &readiness.addedTask.Config.Parameters
	} else if readiness.Architecture != "" {
		consequence = "have not declared it and may stop training"
		printLine(writer, "the architecture changes to %s", readiness.Architecture)
	}
	if readiness.Error != "" {
		printLine(writer, "warning: the readiness of the fleet is unknown: %s", readiness.Error)
		return
	}
	readyCount := uint64(readiness.ReadyCount)
	seenCount, activeCount := readyCount+uint64(readiness.NotReadyCount), uint64(len(l.state.Next.Units.Active))
	printLine(writer, "%d of %d recently seen units are ready (%d%%); %d %s, and %d were not seen in the last %d rounds",
		readyCount, seenCount, 100*readyCount/max(seenCount, 1), readiness.NotReadyCount, consequence, activeCount-min(seenCount, activeCount), httpapi.RecentRoundCount)
	if task := readiness.addedTask; task != nil && len(task.Units) > 0 { // At best, the ready units are the listed ones.
		activeCount = uint64(len(task.Units))
		readyCount = min(readyCount, activeCount)
	}
	if sampledCount := readyCount * min(uint64(parameters.SampleSize), activeCount) / max(activeCount, 1); sampledCount < uint64(parameters.MinUpdates) {
		printLine(writer, "warning: a sample would hold about %s, but min_updates is %d, so rounds would be void", formatCount(sampledCount, "ready unit"), parameters.MinUpdates)
	}
}
