package protocol

import (
	"cmp"
	"time"
)

// Phase is the stage of the current round.
type Phase string

// Phases. A network is in PhaseGenesis only at height 0. Only the round of a task has one of the last two.
const (
	PhaseGenesis     Phase = "genesis"
	PhaseOpen        Phase = "open"
	PhaseAggregating Phase = "aggregating"
	// PhaseFinished awaits only the block that opens the next round, and records the outcome.
	PhaseFinished Phase = "finished"
	// PhaseIdle has no sample, and ends as a skipped number.
	PhaseIdle Phase = "idle"
)

// Round describes the current round.
type Round struct {
	_          struct{}  `cbor:",toarray"`
	Number     uint64    `json:"number"`
	Phase      Phase     `json:"phase"`
	OpenHeight uint64    `json:"open_height"`
	OpenTime   Timestamp `json:"open_time_ms"`
	Deadline   Timestamp `json:"deadline_ms"`
	Seed       Hash      `json:"seed"`
	// SampleThreshold is at least the score of each sampled unit, and below that of the others.
	SampleThreshold Hash        `json:"sample_threshold"`
	SampledCount    uint32      `json:"sampled_count"`
	BaseModel       ModelHashes `json:"base_model"`
	// ReplayStart is the first round whose blob hashes are excluded as replayed. It never
	// decreases, so a longer replay_window does not reach into forgotten rounds.
	ReplayStart uint64 `json:"replay_start"`
	// Manifest is the hash of the manifest once the round has one, else zero.
	Manifest Hash `json:"manifest"`
}

// ComputeSampleScore returns the score of unit under seed. The sample consists of the
// active units with the lowest scores.
func ComputeSampleScore(seed Hash, unit PublicKey) Hash {
	var input [len(seed) + len(unit)]byte
	copy(input[:], seed[:])
	copy(input[len(seed):], unit[:])
	return HashBytes(input[:])
}

// IsSampled reports whether unit is in the sample, provided that it is active and, from version 2,
// was active in the previous round. With State.HasTasks or HasTenure, only State.FindSampledTask tells that.
func (r *Round) IsSampled(unit PublicKey) bool {
	return r.SampledCount > 0 && ComputeSampleScore(r.Seed, unit).Compare(r.SampleThreshold) <= 0
}

// GetDuration returns the time from the opening to the deadline.
func (r *Round) GetDuration() time.Duration { return r.Deadline.ToTime().Sub(r.OpenTime.ToTime()) }

// IsClosed reports whether roundNumber can no longer commit updates.
func (r *Round) IsClosed(roundNumber uint64) bool {
	return roundNumber < r.Number || roundNumber == r.Number && r.Phase != PhaseOpen
}

// State is the ledger object that a header commits to. Its hashes name further
// ledger objects, which together determine the chain at a block that opens a round.
//
// It holds the number, phase and times of the network's round, and the other fields of DefaultTask. LoadTask
// returns the view of any task, whose round number is lower while the task is overdue.
type State struct {
	_       struct{} `cbor:",toarray"`
	Version uint64   `json:"version"`
	Round   Round    `json:"round"`
	// Config, Roster, Units and Governance are the hashes of the Config, Roster,
	// UnitRegistry or UnitPageIndex, and Governance objects.
	Config     Hash `json:"config"`
	Roster     Hash `json:"roster"`
	Units      Hash `json:"units"`
	Governance Hash `json:"governance"`
	// LastSummary is the hash of the summary with index SummaryCount-1, or zero.
	SummaryCount uint64    `json:"summary_count"`
	LastSummary  Hash      `json:"last_summary"`
	Retention    Retention `json:"retention"`
	// BlobsRetainedFrom and ModelsRetainedFrom are the first round numbers whose content
	// has not expired. They never decrease. The initial model counts as round 0.
	BlobsRetainedFrom  uint64 `json:"blobs_retained_from"`
	ModelsRetainedFrom uint64 `json:"models_retained_from"`

	StateExtension `cbor:"extension" version:"2"`
}

// StateExtension holds the fields that version 2 adds to State.
type StateExtension struct {
	// RevealedSeed is the VRF output with the highest priority, 1 to 7, that a proposer has
	// revealed in this round. It becomes NextSeed when the next round opens.
	RevealedSeed         Hash  `cbor:"1,keyasint,omitempty,omitzero" json:"revealed_seed,omitzero"`
	RevealedSeedPriority uint8 `cbor:"2,keyasint,omitempty,omitzero" json:"revealed_seed_priority,omitzero"`
	// TimeOffset is what validators add to their clocks to get the ledger time, in which all
	// timestamps of the ledger are given.
	TimeOffset Milliseconds `cbor:"3,keyasint,omitempty,omitzero" json:"time_offset_ms,omitzero"`
	// VoidRanges is the hash of the last VoidRangePage, or zero.
	VoidRanges Hash `cbor:"4,keyasint,omitempty,omitzero" json:"void_ranges,omitzero"`
	// RetentionPeriod is the shortest round period since Retention was set. Zero stands for the
	// period in force.
	RetentionPeriod Milliseconds `cbor:"5,keyasint,omitempty,omitzero" json:"retention_period_ms,omitzero"`
	// Release names the model that stops serve.
	Release Release `cbor:"6,keyasint,omitempty,omitzero" json:"release,omitzero"`
	// NextSeed and NextSampleThreshold announce the sample of the round that opens next.
	NextSeed            Hash `cbor:"7,keyasint,omitempty,omitzero" json:"next_seed,omitzero"`
	NextSampleThreshold Hash `cbor:"8,keyasint,omitempty,omitzero" json:"next_sample_threshold,omitzero"`
	// SampleUnits is the hash of the UnitRegistry from which the current sample was drawn, or
	// zero if that is Units.
	SampleUnits Hash `cbor:"9,keyasint,omitempty,omitzero" json:"sample_units,omitzero"`
	// VoidBlobsRetainedFrom also expires the blobs of the void rounds below it, so that a network
	// whose rounds stay void does not fill its disks.
	VoidBlobsRetainedFrom uint64 `cbor:"12,keyasint,omitempty,omitzero" json:"void_blobs_retained_from,omitzero"`
	// ClosedRound is set only after a block that closes that round or skips the numbers after it.
	// UnitGaps is set only in the first case, to the tree of the UnitGap leaves of its manifest.
	ClosedRound uint64     `cbor:"13,keyasint,omitempty,omitzero" json:"closed_round,omitzero" version:"4"`
	UnitGaps    Checkpoint `cbor:"14,keyasint,omitempty,omitzero" json:"unit_gaps,omitzero" version:"4"`
	// DemotedDepots holds at most f depots that were first in the seed order of a round and
	// revealed no seed. They are last in that order.
	DemotedDepots DepotSet `cbor:"15,keyasint,omitempty,omitzero" json:"demoted_depots,omitzero" version:"4"`
	Tasks         TaskSet  `cbor:"16,keyasint,omitempty,omitzero" json:"tasks,omitzero" version:"5"`
	// DefaultRound is the round of DefaultTask if that differs from Round. A view has none.
	DefaultRound Round `cbor:"17,keyasint,omitempty,omitzero" json:"default_round,omitzero" version:"5"`
	// Task is set only in a view, and in the object of a task.
	Task TaskName `cbor:"18,keyasint,omitempty,omitzero" json:"task,omitzero" version:"5"`
	// NextConfig is Governance.NextConfig for another task than DefaultTask, or zero if that is Config.
	NextConfig Hash `cbor:"19,keyasint,omitempty,omitzero" json:"next_config,omitzero" version:"5"`
	// PendingChanges is the hash of that object while the task is overdue, else zero.
	PendingChanges Hash `cbor:"20,keyasint,omitempty,omitzero" json:"pending_changes,omitzero" version:"5"`
	// IdleRounds counts the rounds that open before round_interval permits the next sample.
	IdleRounds uint32 `cbor:"21,keyasint,omitempty,omitzero" json:"idle_rounds,omitzero" version:"5"`
	// Window belongs to Round.Seed, and NextWindow to NextSeed.
	Window     SeedWindow `cbor:"22,keyasint,omitempty,omitzero" json:"window,omitzero" version:"5"`
	NextWindow SeedWindow `cbor:"23,keyasint,omitempty,omitzero" json:"next_window,omitzero" version:"5"`
	// WindowResets counts the openings that will announce a NextWindow of one seed.
	WindowResets uint8 `cbor:"24,keyasint,omitempty,omitzero" json:"window_resets,omitzero" version:"5"`
	Delay        Delay `cbor:"25,keyasint,omitempty,omitzero" json:"delay,omitzero" version:"5"`
}

// HasExpiredBlobs reports whether the blobs of the round of summary have expired.
func (s *State) HasExpiredBlobs(summary *Summary) bool {
	return summary.Round < s.BlobsRetainedFrom || summary.Outcome == OutcomeVoid && summary.Round < s.VoidBlobsRetainedFrom
}

// HasNextSample reports whether s announces a sample, which it does from round 1 of version 2.
func (s *State) HasNextSample() bool { return s.NextSeed != Hash{} }

// IsSampledNext reports whether unit, provided that it is active, is in the announced sample. Only
// a revocation, or a proposal that changes which tasks draw how many units, makes
// the sample of the next round differ from it.
func (s *State) IsSampledNext(unit PublicKey) bool {
	return s.HasNextSample() &&
		s.NextWindow.isInDefaultSample(&s.Tasks.NextSample, s.NextSeed, s.NextSampleThreshold, unit)
}

// GetLatestSeed returns the last seed that is final. It is the input of the seed proofs of the round.
func (s *State) GetLatestSeed() Hash { return cmp.Or(s.NextSeed, s.Round.Seed) }

// Outcome is the result of a round number.
type Outcome string

// Outcomes.
const (
	OutcomeAggregated Outcome = "aggregated"
	OutcomeVoid       Outcome = "void"
)

// VoidReason explains OutcomeVoid. It is empty for OutcomeAggregated.
type VoidReason string

// Reasons for a void round.
const (
	ReasonTooFewUpdates VoidReason = "too_few_updates"
	ReasonSkipped       VoidReason = "skipped"
	ReasonAbandoned     VoidReason = "abandoned"
)

// Summary records the outcome of the round numbers FirstRound to Round, which differ
// only for ReasonSkipped. Summaries form a hash chain that covers every round number.
type Summary struct {
	_              struct{}   `cbor:",toarray"`
	Version        uint64     `json:"version"`
	Index          uint64     `json:"index"`
	FirstRound     uint64     `json:"first_round"`
	Round          uint64     `json:"round"`
	Outcome        Outcome    `json:"outcome"`
	Reason         VoidReason `json:"reason"`
	SampledCount   uint32     `json:"sampled_count"`
	CommittedCount uint32     `json:"committed_count"`
	IncludedCount  uint32     `json:"included_count"`
	// MedianLoss is the lower median of the losses of the included updates, or zero.
	MedianLoss Float32 `json:"median_loss"`
	// Manifest is zero for ReasonSkipped.
	Manifest Hash `json:"manifest"`
	// Model is the model after the round, and Config the Config object with its schema.
	Model  ModelHashes `json:"model"`
	Config Hash        `json:"config"`
	// OpenHeight is the height that opened the round; it equals Height for ReasonSkipped, unless the range
	// starts with an idle round or ends with the one that added the task.
	OpenHeight uint64 `json:"open_height"`
	// Height and Time belong to the block that recorded the summary.
	Height   uint64    `json:"height"`
	Time     Timestamp `json:"time_ms"`
	Previous Hash      `json:"previous"`

	SummaryExtension `cbor:"extension" version:"2"`
}

// IsIdle reports whether s starts with round numbers in which its task was not due: it was paused, not added yet or
// between two of its rounds. Any other skipped range means that the network or a model was late.
func (s *Summary) IsIdle() bool { return s.Reason == ReasonSkipped && s.OpenHeight < s.Height }

// SummaryExtension holds the fields that version 2 adds to Summary.
type SummaryExtension struct {
	// TimeOffset is that of the state at Height.
	TimeOffset Milliseconds `cbor:"1,keyasint,omitempty,omitzero" json:"time_offset_ms,omitzero"`
	// Decision is set if the round ended the scoring of a candidate.
	Decision Decision `cbor:"2,keyasint,omitempty,omitzero" json:"decision,omitzero"`
	// Released is set if the round changed the released model, by Decision or by a proposal.
	Released RoundModel `cbor:"3,keyasint,omitempty,omitzero" json:"released,omitzero"`
	Task     TaskName   `cbor:"4,keyasint,omitempty,omitzero" json:"task,omitzero" version:"5"`
	// Metrics is that of the manifest of an aggregated round. It is a hash, because every notice holds a summary.
	Metrics Hash `cbor:"5,keyasint,omitempty,omitzero" json:"metrics,omitzero" version:"5"`
	// Review is that of the candidate of Decision.
	Review Review `cbor:"8,keyasint,omitempty,omitzero" json:"review,omitzero" version:"5"`
}
