package diagnosis

import (
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

var resourceRemedies = map[httpapi.Resource]string{
	httpapi.ResourceCPU:         "Add cores or stores.",
	httpapi.ResourceDisk:        "Use faster disks, or add stores.",
	httpapi.ResourceLink:        "Use faster links or a smaller encoding.",
	httpapi.ResourceMemory:      "Raise memory_limit_mib.",
	httpapi.ResourceDescriptors: "Raise the descriptor limit, or add stores.",
}

// ListSaturatedResources returns the known resources that the untrusted status names. status may be nil.
func ListSaturatedResources(status *httpapi.Status) []httpapi.Resource {
	return slices.DeleteFunc(slices.Clone(httpapi.Resources), func(resource httpapi.Resource) bool {
		return status == nil || !slices.Contains(status.SaturatedResources, resource)
	})
}

// findLimitingResources returns the resources that limit rounds, as text, with their remedies. Both are
// empty unless the last round of a task lacks updates and three depots, and so an honest one, report saturation.
func (a *assessment) findLimitingResources() (description, remedy string) {
	var saturated protocol.DepotSet
	depotsByResource := map[httpapi.Resource]protocol.DepotSet{}
	for _, report := range a.Reports {
		for _, resource := range ListSaturatedResources(report.Status) {
			if report.DepotIndex >= 0 {
				saturated, depotsByResource[resource] = saturated.Add(report.DepotIndex), depotsByResource[resource].Add(report.DepotIndex)
			}
		}
	}
	if saturated.Len() < a.committee.GetWeakQuorum() || a.findIncompleteTask() == nil {
		return "", ""
	}
	var descriptions, remedies []string
	for _, resource := range httpapi.Resources {
		if depots := depotsByResource[resource]; depots != 0 {
			descriptions, remedies = append(descriptions, string(resource)+" at "+a.formatNames(depots)), append(remedies, resourceRemedies[resource])
		}
	}
	return "saturated: " + strings.Join(descriptions, "; "), strings.Join(remedies, " ") + " Or lower sample_size, or lengthen round_period."
}

// addLimitingResources names the resources that limit rounds. A stall, or another fault, keeps its cause.
func (a *assessment) addLimitingResources(health *NetworkHealth) *NetworkHealth {
	description, remedy := a.findLimitingResources()
	switch {
	case description == "":
	case health.State == NetworkHealthy:
		task := a.findIncompleteTask()
		return newHealth(NetworkDegraded, CauseOverload, remedy, "%s saved %d of %d updates; %s",
			a.formatRound(task, task.LastSummary.Round), task.LastSummary.CommittedCount, task.LastSummary.SampledCount,
			description)
	default:
		health.Summary, health.Remedy = health.Summary+"; "+description, remedy+" "+health.Remedy
	}
	return health
}
