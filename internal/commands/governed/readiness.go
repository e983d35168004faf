package governed

import (
	"context"
	"fmt"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// fetchTaskReadiness returns the largest count of the task with name and of its sources, whose trainers also run it.
func (l *Ledger) fetchTaskReadiness(ctx context.Context, name protocol.TaskName, source *protocol.TaskName,
	units []protocol.PublicKey,
) (*client.FleetReadiness, error) {
	readiness, err := l.Client.GetTaskReadiness(ctx, name, units...)
	if err != nil || source == nil {
		return readiness, err
	}
	index, err := l.State.Next.Tasks.FindTask(*source)
	if err != nil {
		return nil, err
	}
	inherited, err := l.fetchTaskReadiness(ctx, *source, l.State.Next.Tasks.Tasks[index].Source, units)
	if err == nil && readiness.ReadyCount >= inherited.ReadyCount {
		return readiness, nil
	}
	return inherited, err
}

// Readiness accompanies an upgrade, a task or a new architecture. Without enough depots, it has Error
// instead of the counts.
type Readiness struct {
	*client.FleetReadiness
	Architecture protocol.Architecture `json:"architecture,omitempty"`
	Error        string                `json:"error,omitempty"`
	AddedTask    *protocol.AddTask     `json:"-"`
	// Units is empty unless the counts cover only these.
	Units []protocol.PublicKey `json:"-"`
}

// FetchReadiness returns nil unless proposal asks for the next protocol version, a task or another architecture.
func (l *Ledger) FetchReadiness(ctx context.Context, proposal *protocol.Proposal) *Readiness {
	output := Readiness{Units: l.GetListedUnits(proposal)}
	var err error
	switch action := &proposal.Action; {
	case action.AddTask != nil:
		output.AddedTask = action.AddTask
		output.FleetReadiness, err = l.fetchTaskReadiness(ctx, proposal.Task, action.AddTask.Source, output.Units)
	case action.Upgrade != nil && action.Upgrade.Version == l.View.GetState().Version+1:
		output.FleetReadiness, err = l.Client.GetFleetReadiness(ctx, action.Upgrade.Version)
	case action.ReplaceModel != nil && action.ReplaceModel.Config.Schema.GetArchitecture() != l.State.Current.Config.Schema.GetArchitecture():
		output.Architecture = action.ReplaceModel.Config.Schema.GetArchitecture()
		output.FleetReadiness, err = l.Client.GetArchitectureReadiness(ctx, output.Architecture, output.Units...)
	default:
		return nil
	}
	if err != nil {
		output.Error = err.Error()
	}
	return &output
}

// CheckUpgradeReadiness refuses an upgrade to version 4 or later for which more than maxOutdatedCount units
// have not reported support. A compromised unit can always withhold its report, so no block rule can require it.
func (l *Ledger) CheckUpgradeReadiness(ctx context.Context, action *protocol.Action, maxOutdatedCount uint64) error {
	if action.Upgrade == nil || action.Upgrade.Version < protocol.Version4 {
		return nil
	}
	readiness := l.FetchReadiness(ctx, &protocol.Proposal{Action: *action})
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
func (l *Ledger) countEnrolledUnits() uint64 {
	count := len(l.State.Current.Units.Active) + len(l.State.Record.WaitingUnits)
	for _, unit := range l.State.Next.Units.Active {
		if _, err := l.State.Current.Units.FindUnit(unit.Key); err != nil {
			count++
		}
	}
	return uint64(count)
}
