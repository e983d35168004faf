package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// Every second round of a generated scenario starts a fault, and proposals around it.
const (
	generatedFaultCount         = 6
	generatedRoundCount         = 2*generatedFaultCount + roundsAfterFault
	proposalsPerFault           = 3
	generatedPeriod     Seconds = 3
	// roundsAfterFault follow the last fault. All but the first must aggregate.
	roundsAfterFault = 4
	// byzantinePeriodCount is the duration of a Byzantine fault.
	byzantinePeriodCount = 4
	// minGeneratedRetention leaves the observer time to audit a round.
	minGeneratedRetention = 6
)

const generatedHeader = `# Written by "fedledger-bench generate %[1]d". Outages exceed what progress tolerates, so their rounds may be void.
version = %[2]d
seed = %[1]d
protocol_version = %[3]d
%[7]srounds = { count = %[4]d, period_seconds = %[5]v, sample_size = 30, min_updates = 5, retention = 0, repair_delay_seconds = 20 }
model = { parameters = 1_000 }
depots = { stores = 2 }
fleet = { units = %[8]d, out_of_bound_units = 1, arrival_seconds = { kind = "uniform", min = 0, max = %[5]v } }
checks = { allow_idle_faults = true, min_saved_fraction = 0.1, expected_outcomes = [%[6]s"aggregated", "aggregated", "aggregated"] }

`

// generatedTasks are those of a generated scenario with tasks. A proposal adds the last one.
const generatedTasks = `tasks = [
  { name = "a", sample_size = 15, min_updates = 3, encoding = "1bit" },
  { name = "b", fraction = 0.5, sample_size = 15, min_updates = 3 },
  { name = "c", sample_size = 15, min_updates = 3 },
]
`

// generator draws the faults of one scenario.
type generator struct {
	*rand.Rand
	protocolVersion uint64
	// Only these four depots ever lose data, so every blob keeps one of its five holders.
	byzantineDepots             []int
	damagedDepot, replacedDepot int
	honestDepots                []int
	// scenario has the tasks, and the faults so far.
	scenario Scenario
}

// lastGeneratedVersion is fixed, so that a seed yields the same scenario in every release.
const lastGeneratedVersion = protocol.Version3

// Generate returns the scenario file of seed, in which random proposals coincide with random faults.
// The seed also draws the protocol version.
func Generate(seed uint32) ([]byte, error) { return GenerateForVersion(seed, 0) }

// GenerateForVersion is Generate for a network that starts in protocolVersion, unless that is 0. The
// scenario has an upgrade if a later version exists. From version 5, two of three seeds have tasks.
func GenerateForVersion(seed uint32, protocolVersion uint64) ([]byte, error) {
	if err := checkRange("protocol version", protocolVersion, 0, protocol.LatestVersion); err != nil {
		return nil, err
	}
	g := &generator{Rand: rand.New(rand.NewChaCha8(protocol.HashValue([]any{"generated scenario", seed})))}
	depots := g.Perm(protocol.DefaultDepotCount)
	g.byzantineDepots, g.honestDepots, g.damagedDepot, g.replacedDepot = depots[:2], depots[2:], depots[2], depots[3]
	g.protocolVersion = 1 + g.Uint64N(lastGeneratedVersion)
	hasUpgrade := g.protocolVersion < lastGeneratedVersion
	if protocolVersion != 0 {
		g.protocolVersion, hasUpgrade = protocolVersion, protocolVersion < protocol.LatestVersion
	}
	upgradeRound := 2 * (1 + g.IntN(generatedFaultCount))
	roundCount, unitCount, tasks, additionRound := generatedRoundCount, 40, "", 0
	if g.protocolVersion >= protocol.Version5 && seed%3 > 0 {
		unitCount, tasks, additionRound = 90, generatedTasks, 2*(1+g.IntN(generatedFaultCount/2))
		g.scenario.Tasks = []TaskSettings{{Name: "a"}, {Name: "b"}}
	}
	for round := 2; round <= 2*generatedFaultCount; round += 2 {
		fault := g.drawFault(round)
		if fault.Action == ActionByzantine {
			// While it lasts, a queued change of keys stops a third depot, so the rounds that must aggregate follow it.
			roundCount = max(roundCount, round+byzantinePeriodCount+roundsAfterFault)
		}
		g.scenario.Faults = append(g.scenario.Faults, fault)
		if round == upgradeRound && hasUpgrade {
			g.addProposal(ActionUpgrade, protocol.DefaultTask, &fault)
		}
		if round == additionRound {
			g.scenario.Tasks = append(g.scenario.Tasks, TaskSettings{Name: "c"})
			g.addProposal(ActionAddTask, "c", &fault)
		}
		for range min(2, len(g.scenario.Tasks)) {
			g.addTaskProposal(&fault)
		}
		for range proposalsPerFault {
			// Changes of membership have twice the weight.
			actions := slices.DeleteFunc(slices.Concat(proposalActions, depotActions), func(action Action) bool {
				return action == ActionUpgrade || checkProposalOrder(g.protocolVersion, g.scenario.Faults, action) != nil
			})
			g.addProposal(actions[g.IntN(len(actions))], protocol.DefaultTask, &fault)
		}
	}
	faultyOutcomes := strings.Repeat(`"any", `, roundCount-3)
	faults, err := toml.Marshal(map[string][]Fault{"faults": g.scenario.Faults})
	return append(fmt.Appendf(nil, generatedHeader, seed, scenarioVersion, g.protocolVersion, roundCount, generatedPeriod,
		faultyOutcomes, tasks, unitCount), faults...), err
}

func (g *generator) drawSeconds(low, high Seconds) Seconds {
	return Seconds(math.Round(100*(float64(low)+float64(high-low)*g.Float64())) / 100)
}

func (g *generator) drawFault(round int) Fault {
	fault := Fault{
		Action: randomActions[g.IntN(len(randomActions))], Round: round,
		Offset: g.drawSeconds(0, generatedPeriod), Duration: new(g.drawSeconds(0, generatedPeriod)),
		Depots:  g.Perm(protocol.DefaultDepotCount)[:1+g.IntN(1+g.IntN(protocol.DefaultDepotCount))],
		Process: []string{"", string(devnet.RoleValidator), string(devnet.RoleStore)}[g.IntN(3)],
	}
	switch fault.Action {
	case ActionByzantine: // It overlaps the next fault.
		fault.Depots, fault.Process, fault.Duration = g.byzantineDepots, "", new(byzantinePeriodCount*generatedPeriod)
		for _, index := range g.Perm(len(byzantine.DepotBehaviors))[:len(byzantine.DepotBehaviors)/2] {
			fault.Behaviors = append(fault.Behaviors, byzantine.DepotBehaviors[index])
		}
	case ActionRestore:
		fault.Depots, fault.CopyRound = []int{g.damagedDepot}, 1 // No wipe is running then.
	case ActionWipe, ActionCorruptBlobs:
		fault.Depots = []int{g.damagedDepot}
	case ActionPartition:
		fault.Process, fault.IsOneWay = "", g.IntN(2) == 0
	case ActionClockOffset:
		fault.ClockOffset = g.drawSeconds(-randomClockDeviation, randomClockDeviation)
	case ActionSlowLink:
		fault.LinkMbits = randomLinkMbits
	default:
	}
	return fault
}

// addTaskProposal is addProposal for a random task other than "default", unless that is removed.
func (g *generator) addTaskProposal(fault *Fault) {
	task := g.scenario.Tasks[g.IntN(len(g.scenario.Tasks))].Name
	actions := slices.DeleteFunc(slices.Clone(perTaskActions), func(action Action) bool {
		return g.scenario.checkTaskOrder(g.scenario.Faults, &Fault{Action: action, Task: task}) != nil
	})
	if len(actions) > 0 {
		g.addProposal(actions[g.IntN(len(actions))], task, fault)
	}
}

// addProposal submits action for task during fault, or up to a second before it.
func (g *generator) addProposal(action Action, task protocol.TaskName, fault *Fault) {
	proposal := Fault{Action: action, Task: task, Round: fault.Round}
	proposal.Offset = g.drawSeconds(fault.Offset-1, fault.Offset+min(*fault.Duration, generatedPeriod))
	switch action {
	case ActionRotateKeys, ActionReplaceStore: // A restored disk must belong to the current keys.
		proposal.Depots = []int{g.honestDepots[1+g.IntN(len(g.honestDepots)-1)]}
	case ActionReplaceDepot:
		proposal.Depots = []int{g.replacedDepot}
	case ActionSetRetention:
		proposal.Retention = minGeneratedRetention + g.Uint64N(minGeneratedRetention)
	default:
	}
	g.scenario.Faults = append(g.scenario.Faults, proposal)
}
