// Package byzantine makes real daemons and units misbehave. docs/scenarios.md describes each
// behavior.
//
// A Node wraps the clock, filesystem, network and interceptor of one validator or store:
//
//	node := byzantine.NewNode(config)
//	environment = node.WrapEnvironment(environment)
//	node.SetConditions(conditions) // at any time
//
// RunUnits drives compromised units. Colluding depots share their keys and choose behaviors
// by the same rules, so they need no channel. Every behavior counts its activations, which
// lets a scenario prove that it occurred. All types are safe for concurrent use.
package byzantine

import (
	"maps"
	"slices"
	"sync"
)

// Behavior names one kind of misbehavior.
type Behavior string

// Behaviors of a validator.
const (
	Equivocate        Behavior = "equivocate"
	Censor            Behavior = "censor"
	DelayProposals    Behavior = "delay_proposals"
	WithholdProposals Behavior = "withhold_proposals"
	ShiftTime         Behavior = "shift_time"
	WithholdVotes     Behavior = "withhold_votes"
	FloodPeers        Behavior = "flood_peers"
)

// Behaviors of a store.
const (
	Discard          Behavior = "discard"
	NeverForward     Behavior = "never_forward"
	NeverAttest      Behavior = "never_attest"
	WrongBytes       Behavior = "wrong_bytes"
	SlowSend         Behavior = "slow_send"
	SlowRead         Behavior = "slow_read"
	Throttle         Behavior = "throttle"
	StallLate        Behavior = "stall_late"
	EndlessQueue     Behavior = "endless_queue"
	NeverCertify     Behavior = "never_certify"
	WrongNorms       Behavior = "wrong_norms"
	WrongSums        Behavior = "wrong_sums"
	WorstHolders     Behavior = "worst_holders"
	StallPublication Behavior = "stall_publication"
	StaleResponses   Behavior = "stale_responses"
	ForgedResponses  Behavior = "forged_responses"
	CorruptResponses Behavior = "corrupt_responses"
	EndlessResponses Behavior = "endless_responses"
)

// Behaviors of a unit.
const (
	CraftedValues   Behavior = "crafted_values"
	OldEnvelope     Behavior = "old_envelope"
	OldContent      Behavior = "old_content"
	TwoUpdates      Behavior = "two_updates"
	FalseHistory    Behavior = "false_history"
	ConnectionFlood Behavior = "connection_flood"
	RequestFlood    Behavior = "request_flood"
)

// The effects of the Conditions that are not malicious. They are counted like behaviors.
const (
	Partition   Behavior = "partition"
	ClockOffset Behavior = "clock_offset"
	FullDisk    Behavior = "full_disk"
)

// DepotBehaviors and UnitBehaviors list what a scenario may configure.
var (
	DepotBehaviors = []Behavior{
		Equivocate, Censor, DelayProposals, WithholdProposals, ShiftTime, WithholdVotes, FloodPeers,
		Discard, NeverForward, NeverAttest, WrongBytes, SlowSend, SlowRead, Throttle, WrongNorms, WrongSums, WorstHolders,
		StallLate, EndlessQueue, NeverCertify, StallPublication, StaleResponses, ForgedResponses, CorruptResponses, EndlessResponses,
	}
	UnitBehaviors = []Behavior{CraftedValues, OldEnvelope, OldContent, TwoUpdates, FalseHistory, ConnectionFlood, RequestFlood}
)

// filterBehaviors returns the candidates that enabled holds.
func filterBehaviors(enabled []Behavior, candidates ...Behavior) []Behavior {
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate Behavior) bool { return !slices.Contains(enabled, candidate) })
}

// selectBehavior divides the values of selector among the enabled candidates, which exclude
// each other. It returns "" if none is enabled.
func selectBehavior(enabled []Behavior, selector uint64, candidates ...Behavior) Behavior {
	if candidates = filterBehaviors(enabled, candidates...); len(candidates) == 0 {
		return ""
	}
	return candidates[selector%uint64(len(candidates))]
}

// Activations counts how often each behavior took effect. The zero value is ready for use.
type Activations struct {
	mutex  sync.Mutex
	counts map[Behavior]uint64
}

func (a *Activations) record(behavior Behavior) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.counts == nil {
		a.counts = map[Behavior]uint64{}
	}
	a.counts[behavior]++
}

// GetCounts returns a copy of the counts.
func (a *Activations) GetCounts() map[Behavior]uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.counts)
}
