// Package byzantine makes real daemons and units misbehave. Behaviors that exclude each other take turns.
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
	// Equivocate sends a second valid block to two honest validators, with conflicting votes and
	// checkpoint signatures.
	Equivocate Behavior = "equivocate"
	// Censor ignores all entries but one update per heartbeat.
	Censor Behavior = "censor"
	// DelayProposals proposes after 85% of the view timeout.
	DelayProposals Behavior = "delay_proposals"
	// WithholdProposals sends heartbeats, but no proposal.
	WithholdProposals Behavior = "withhold_proposals"
	// ShiftTime proposes block times alternately ahead of and behind the clock, by max_clock_skew plus
	// half a view timeout.
	ShiftTime Behavior = "shift_time"
	// WithholdVotes sends heartbeats, but no vote, certificate or checkpoint signature.
	WithholdVotes Behavior = "withhold_votes"
	// FloodPeers sends about 750 messages a second to each peer: future votes, forged certificates and
	// entries, and sync, checkpoint and restart requests.
	FloodPeers Behavior = "flood_peers"
)

// Behaviors of a store.
const (
	// Discard attests replicas without storing them, and serves no blob.
	Discard Behavior = "discard"
	// NeverForward accepts an upload at once, and sends it to no other depot.
	NeverForward Behavior = "never_forward"
	// NeverAttest reads a replica and never answers.
	NeverAttest Behavior = "never_attest"
	// AttestBarely acknowledges a replica at once, and attests it just before its entry store would duplicate it.
	// AttestSmallBarely stays within the shorter lag that a small replica may have.
	AttestBarely      Behavior = "attest_barely"
	AttestSmallBarely Behavior = "attest_small_barely"
	// WrongBytes offers a unit's envelope with corrupt content.
	WrongBytes Behavior = "wrong_bytes"
	// SlowSend and SlowRead move 640 bytes a second, which never stalls.
	SlowSend Behavior = "slow_send"
	SlowRead Behavior = "slow_read"
	// Throttle sends and reads at the rate that moves a blob in a quarter of a period.
	Throttle Behavior = "throttle"
	// StallLate moves 70% of each model download, upload and replica at full speed, and then stalls.
	StallLate Behavior = "stall_late"
	// ThrottleBarely serves model downloads and uploads a tenth above the rate at which a unit would ask another
	// depot. StallLast withholds only their last segment.
	ThrottleBarely Behavior = "throttle_barely"
	StallLast      Behavior = "stall_last"
	// EndlessQueue never starts a model download, an upload or a replica, and never invites a unit.
	EndlessQueue Behavior = "endless_queue"
	// NeverCertify replicates an upload, and submits no certificate.
	NeverCertify Behavior = "never_certify"
	// WrongNorms signs norms on the other side of the bound, and WrongSums wrong hashes of sums and
	// models. Colluders sign the same values.
	WrongNorms Behavior = "wrong_norms"
	WrongSums  Behavior = "wrong_sums"
	// WorstHolders spreads its updates over all holder sets that contain the colluders.
	WorstHolders Behavior = "worst_holders"
	// StallPublication attests sums and models, and never answers a request for a piece of one.
	StallPublication Behavior = "stall_publication"
	// StaleResponses serves an old head, and ForgedResponses one of another log with the colluders'
	// signatures repeated, also in the denial of an update. As a datagram, it is a validly signed attestation
	// of a wrong root or size, an endless, truncated or misaddressed part of a notice, or a withheld or premature
	// invitation.
	StaleResponses  Behavior = "stale_responses"
	ForgedResponses Behavior = "forged_responses"
	// CorruptResponses flips a bit in a response, and EndlessResponses never ends it.
	CorruptResponses Behavior = "corrupt_responses"
	EndlessResponses Behavior = "endless_responses"
)

// Behaviors of a unit.
const (
	// CraftedValues uploads the largest magnitude in every element, with the largest loss. It must be
	// excluded.
	CraftedValues Behavior = "crafted_values"
	// OldEnvelope uploads for the previous round. It must not commit.
	OldEnvelope Behavior = "old_envelope"
	// OldContent signs an included blob of the previous round again. It must be excluded.
	OldContent Behavior = "old_content"
	// TwoUpdates uploads different blobs to different depots at once.
	TwoUpdates Behavior = "two_updates"
	// TwoEnvelopes uploads one blob to different depots at once, with opposite extremes of the loss, the metrics and
	// the example count.
	TwoEnvelopes Behavior = "two_envelopes"
	// InvalidMetrics uploads surplus, non-finite and out-of-range metrics. They must not commit.
	InvalidMetrics Behavior = "invalid_metrics"
	// FalseHistory uploads on an unknown base model. It must not commit.
	FalseHistory Behavior = "false_history"
	// OtherTask uploads an update and a score for a task that has not sampled the unit. They must not commit.
	OtherTask Behavior = "other_task"
	// ConnectionFlood holds 256 silent connections to each store, a quarter of them unread model
	// downloads.
	ConnectionFlood Behavior = "connection_flood"
	// RequestFlood sends up to 400 requests a second to each store, half of them signed.
	RequestFlood Behavior = "request_flood"
	// PrefetchFlood repeats signed prefetches of the whole copy at each store, from every unit of the next sample.
	PrefetchFlood Behavior = "prefetch_flood"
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
	// TunedBehaviors would only weaken a mix of DepotBehaviors, with which they take turns, so a fault must name them.
	TunedBehaviors = []Behavior{AttestBarely, AttestSmallBarely, ThrottleBarely, StallLast}
	UnitBehaviors  = []Behavior{
		CraftedValues, OldEnvelope, OldContent, TwoUpdates, TwoEnvelopes, InvalidMetrics, FalseHistory, OtherTask,
		ConnectionFlood, RequestFlood, PrefetchFlood,
	}
)

// filterBehaviors returns the choices that enabled holds.
func filterBehaviors(enabled []Behavior, choices ...Behavior) []Behavior {
	return slices.DeleteFunc(slices.Clone(choices), func(choice Behavior) bool { return !slices.Contains(enabled, choice) })
}

// selectBehavior divides the values of selector among the enabled choices, which exclude
// each other. It returns "" if none is enabled.
func selectBehavior(enabled []Behavior, selector uint64, choices ...Behavior) Behavior {
	if choices = filterBehaviors(enabled, choices...); len(choices) == 0 {
		return ""
	}
	return choices[selector%uint64(len(choices))]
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
