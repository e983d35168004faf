package scenario

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// Action is the kind of a Fault.
type Action string

// Actions on processes. proposals.go has those that commit a proposal.
const (
	// ActionKill sends SIGKILL.
	ActionKill Action = "kill"
	// ActionPowerLoss ends the process, and drops the bytes appended since each file's last fsync and
	// the names added since each directory's last fsync.
	ActionPowerLoss Action = "power_loss"
	// ActionRestart sends SIGTERM.
	ActionRestart Action = "restart"
	// ActionPause sends SIGSTOP.
	ActionPause Action = "pause"
	// ActionJitter alternates SIGSTOP for PauseDuration and SIGCONT for RunDuration, as a hypervisor withholds CPU time.
	ActionJitter Action = "jitter"
	// ActionWipe sends SIGKILL and deletes the data directory.
	ActionWipe Action = "wipe"
	// ActionRestore sends SIGKILL and replaces the data directory with a copy from the opening of
	// CopyRound. The old signing record stays.
	ActionRestore Action = "restore"
	// ActionCorruptBlobs inverts a byte in ten blob files of the latest finished round.
	ActionCorruptBlobs Action = "corrupt_blobs"
	// ActionPartition drops all traffic between Depots and the other depots, or with IsOneWay only what
	// Depots send. A connection that lost bytes stays silent afterwards. Units reach both sides.
	ActionPartition Action = "partition"
	// ActionClockOffset adds ClockOffset to the wall clock.
	ActionClockOffset Action = "clock_offset"
	// ActionSlowLink limits each process to LinkMbits.
	ActionSlowLink Action = "slow_link"
	// ActionFullDisk leaves FreeMiB on the disk, and deletions free more. At 0, writes fail with ENOSPC
	// and a daemon may exit. Stores refuse uploads below 512 MiB.
	ActionFullDisk Action = "full_disk"
	// ActionByzantine makes the targets collude with Behaviors.
	ActionByzantine Action = "byzantine"
)

// randomActions lists the actions that RandomFaultSettings may draw.
var randomActions = []Action{
	ActionKill, ActionRestart, ActionPause, ActionWipe, ActionRestore, ActionCorruptBlobs,
	ActionPartition, ActionClockOffset, ActionSlowLink, ActionFullDisk, ActionByzantine, ActionPowerLoss,
}

// Fault is one element of the timeline.
type Fault struct {
	Action Action `toml:"action"`
	// The fault starts Offset after the opening of the measured Round, or after its deadline.
	// Skipped round numbers do not count.
	Round        int     `toml:"round"`
	IsAtDeadline bool    `toml:"at_deadline,omitempty"`
	Offset       Seconds `toml:"offset_seconds,omitempty"`
	// Duration is the time until the fault ends and its processes start again, or nil for the rest of
	// the run.
	Duration *Seconds `toml:"duration_seconds,omitempty"`
	// The fault hits Depots, or the depot that leads when it starts. Process selects
	// "validator", "store" or one store, such as "store-1". Empty selects all.
	Depots   []int  `toml:"depots,omitempty"`
	IsLeader bool   `toml:"leader,omitempty"`
	Process  string `toml:"process,omitempty"`
	// MaxRecovery limits the time from the end of the fault until a client verifies a block built after
	// it. After wipe, restore and corrupt_blobs, each target must also be ready and hold every retained
	// blob that it attested. Zero is no limit.
	MaxRecovery Seconds `toml:"max_recovery_seconds,omitempty"`

	// IsExternal leaves a power_loss or a partition to whoever controls the machines; see external.go.
	IsExternal bool `toml:"external,omitempty"`

	// Task selects an element of Scenario.Tasks for a proposal that concerns one task.
	Task protocol.TaskName `toml:"task,omitempty"`
	// DelayRounds is that of the proposal of replace_model or add_task.
	DelayRounds uint32 `toml:"delay_rounds,omitempty"`

	// Each of these fields belongs to one action.
	IsOneWay      bool                 `toml:"one_way,omitempty"`
	ClockOffset   Seconds              `toml:"clock_offset_seconds,omitempty"`
	LinkMbits     float64              `toml:"link_mbits,omitempty"`
	FreeMiB       float64              `toml:"free_mib,omitempty"`
	CopyRound     int                  `toml:"copy_round,omitempty"`
	Retention     uint64               `toml:"retention,omitempty"`
	Behaviors     []byzantine.Behavior `toml:"behaviors,omitempty"`
	PauseDuration Seconds              `toml:"pause_seconds,omitempty"`
	RunDuration   Seconds              `toml:"run_seconds,omitempty"`

	// isRandom marks a fault of RandomFaultSettings.
	isRandom bool
}

// RandomFaultSettings adds faults that are drawn from the seed. Each starts only after the
// previous one has recovered.
type RandomFaultSettings struct {
	// RoundInterval is the number of rounds per fault. Zero disables the section.
	RoundInterval int      `toml:"round_interval"`
	Actions       []Action `toml:"actions"`
	// Each fault hits one or two of Depots.
	Depots      []int   `toml:"depots"`
	MaxDuration Seconds `toml:"max_duration_seconds"`
	MaxRecovery Seconds `toml:"max_recovery_seconds"`
}

// CompromisedSettings describes hostile units, which are enrolled in addition to the fleet. They
// share a source address with honest units, and check each manifest for an attack that succeeded.
type CompromisedSettings struct {
	UnitCount int                  `toml:"units"`
	Behaviors []byzantine.Behavior `toml:"behaviors"`
}

func (s *Scenario) hasFaults() bool { return len(s.Faults) > 0 }

func (f *Fault) matchesProcess(node devnet.Node) bool {
	return f.Process == "" || f.Process == string(node.Role) || strings.HasSuffix(node.String(), "/"+f.Process)
}

// listEffects returns the activations that prove that f took effect.
func (f *Fault) listEffects() []byzantine.Behavior {
	switch {
	case f.isRandom && f.Action == ActionByzantine:
		return nil // A short fault leaves no time for every behavior.
	case f.IsExternal:
		return nil // The promise check reports a block that commits during it.
	case f.Action == ActionPartition || f.Action == ActionClockOffset || f.Action == ActionFullDisk:
		return []byzantine.Behavior{byzantine.Behavior(f.Action)}
	default:
		return f.Behaviors
	}
}

// addRandomFaults appends the faults of s.RandomFaults, which is valid, to s.Faults.
func (s *Scenario) addRandomFaults() {
	settings := &s.RandomFaults
	random := rand.New(rand.NewChaCha8(protocol.HashValue([]any{"random faults", s.Seed})))
	for round := 1 + settings.RoundInterval; settings.RoundInterval > 0 && round <= s.Rounds.Count-settings.RoundInterval; round += settings.RoundInterval {
		fault := Fault{
			Action: settings.Actions[random.IntN(len(settings.Actions))], Round: round, Offset: s.Rounds.Period * Seconds(random.Float64()),
			Duration: new(settings.MaxDuration * Seconds(random.Float64())), MaxRecovery: settings.MaxRecovery,
			Process:  []string{"", string(devnet.RoleValidator), string(devnet.RoleStore)}[random.IntN(3)],
			IsOneWay: random.IntN(2) == 0, ClockOffset: Seconds(random.NormFloat64() * randomClockDeviation), LinkMbits: randomLinkMbits,
			CopyRound: round - settings.RoundInterval, isRandom: true,
		}
		for _, index := range random.Perm(len(settings.Depots))[:min(1+random.IntN(s.getCommittee().GetMaxFaultyCount()), len(settings.Depots))] {
			fault.Depots = append(fault.Depots, settings.Depots[index])
		}
		switch fault.Action {
		case ActionByzantine:
			fault.Process, fault.Behaviors = "", byzantine.DepotBehaviors
		case ActionPartition, ActionCorruptBlobs:
			fault.Process = ""
		default:
		}
		s.Faults = append(s.Faults, fault)
	}
}

func checkMembers[T comparable](key string, values, allowed []T) error {
	for _, value := range values {
		if !slices.Contains(allowed, value) {
			return fmt.Errorf("%s is %v, expected one of %v", key, value, allowed)
		}
	}
	return nil
}

func (s *Scenario) validateFaults() error {
	allDepots, random, compromised := slices.Collect(s.getCommittee().All()), &s.RandomFaults, &s.Compromised
	errs := []error{
		checkRange("random_faults.round_interval", random.RoundInterval, 0, s.Rounds.Count),
		checkRange("random_faults.max_duration_seconds", random.MaxDuration, 0, maxSeconds),
		checkRange("random_faults.max_recovery_seconds", random.MaxRecovery, 0.1, maxSeconds),
		checkRange("number of random_faults.actions", len(random.Actions), 1, maxListedActions),
		checkRange("number of random_faults.depots", len(random.Depots), 1, s.Depots.Count),
		checkMembers("random_faults.actions", random.Actions, randomActions),
		checkMembers("random_faults.depots", random.Depots, allDepots),
		checkRange("compromised.units", compromised.UnitCount, min(len(compromised.Behaviors), 1), protocol.MaxUnitCount-s.Fleet.UnitCount),
		checkMembers("compromised.behaviors", compromised.Behaviors, byzantine.UnitBehaviors),
	}
	if outcomes := s.Checks.ExpectedOutcomes; len(outcomes) > 0 {
		errs = append(errs, checkRange("number of checks.expected_outcomes", len(outcomes), s.Rounds.Count, s.Rounds.Count),
			checkMembers("checks.expected_outcomes", outcomes, []protocol.Outcome{protocol.OutcomeAggregated, protocol.OutcomeVoid, anyOutcome}))
	}
	if s.Checks.AllStoppedPairs && s.Rounds.Retention != protocol.RetainForever {
		errs = append(errs, errors.New("checks.all_stopped_pairs requires rounds.retention = 0"))
	}
	for index := range s.Faults {
		if err := errors.Join(s.validateFault(&s.Faults[index], allDepots), s.validateProposal(index),
			s.validateExternalFault(&s.Faults[index])); err != nil {
			errs = append(errs, fmt.Errorf("faults[%d]: %w", index, err))
		}
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateFault(fault *Fault, allDepots []int) error {
	processNames := []string{"", string(devnet.RoleValidator), string(devnet.RoleStore)}
	for storeIndex := range s.Depots.StoreCount {
		processNames = append(processNames, fmt.Sprintf("%s-%d", devnet.RoleStore, storeIndex))
	}
	errs := []error{
		checkMembers("action", []Action{fault.Action}, slices.Concat(randomActions, allProposalActions,
			[]Action{ActionJitter})),
		checkRange("round", fault.Round, 1-s.Rounds.WarmupCount, s.Rounds.Count),
		checkRange("offset_seconds", fault.Offset, -s.Rounds.Period, maxSeconds),
		checkRange("max_recovery_seconds", fault.MaxRecovery, 0, maxSeconds),
		checkRange("clock_offset_seconds", fault.ClockOffset, -36_500*maxSeconds, 36_500*maxSeconds),
		checkRange("free_mib", fault.FreeMiB, 0, maxFreeMiB),
		checkMembers("depots", fault.Depots, allDepots),
		checkMembers("process", []string{fault.Process}, processNames),
		checkMembers("behaviors", fault.Behaviors, slices.Concat(byzantine.DepotBehaviors, byzantine.TunedBehaviors)),
	}
	if fault.Duration != nil {
		errs = append(errs, checkRange("duration_seconds", *fault.Duration, 0, maxSeconds))
	} else if fault.MaxRecovery > 0 {
		errs = append(errs, errors.New("max_recovery_seconds requires duration_seconds"))
	}
	if !fault.isProposal() && fault.IsLeader == (len(fault.Depots) > 0) {
		errs = append(errs, errors.New("exactly one of depots and leader must be set"))
	}
	if fault.IsLeader && fault.Process != string(devnet.RoleValidator) && fault.isBeyondRecovery() {
		errs = append(errs, errors.New(`a Byzantine or permanent fault of the leader requires process = "validator", because the promise check must know the healthy stores`))
	}
	if (fault.Action == ActionByzantine) != (len(fault.Behaviors) > 0) {
		errs = append(errs, fmt.Errorf("behaviors must be set if and only if action is %q", ActionByzantine))
	}
	switch fault.Action {
	case ActionRestore:
		errs = append(errs, checkRange("copy_round", fault.CopyRound, 1-s.Rounds.WarmupCount, fault.Round),
			checkRange("number of depots", len(fault.Depots), 1, s.Depots.Count))
	case ActionJitter:
		errs = append(errs, checkRange("pause_seconds", fault.PauseDuration, minJitterSeconds, maxSeconds),
			checkRange("run_seconds", fault.RunDuration, minJitterSeconds, maxSeconds))
	case ActionSlowLink:
		errs = append(errs, checkRange("link_mbits", fault.LinkMbits, 0.01, 1e6))
	case ActionPartition:
		errs = append(errs, checkMembers("process of a partition", []string{fault.Process}, []string{""}))
	default:
	}
	return errors.Join(errs...)
}
