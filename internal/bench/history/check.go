// Package history records what the clients of a network sent and received, and checks that record
// against the promises in docs/guarantees.md.
//
// The package is an independent reading of docs/protocol.md and docs/model-formats.md. It imports no
// other package of this module, so a bug in the product's encodings, chain rules or arithmetic
// cannot hide itself.
//
// Each process of a run writes events with its own [Recorder]. One process also runs a [Prober],
// which records what the honest stores serve. [ReadRecord] merges the files, and [Check] returns
// the violations. A Recorder is safe for concurrent use; Check is a pure function of the record.
//
// A file is a CBOR sequence: the format version, then one [Event] map per event. Times of different
// files are compared, so the recording machines need synchronized clocks.
//
// The checker verifies who signed a proposal, but not its effect: it takes the units, keys, tasks and
// parameters of a round from the state that five validators signed.
package history

import (
	"fmt"
	"time"
)

// Rule names one consequence of a promise.
type Rule string

// The rules, by promise.
const (
	// Promise 1: a saved update is committed, and its content stays retrievable.
	RuleReceipt      Rule = "receipt"      // A receipt proves the offered update, which is in the chain and its manifest.
	RuleClosing      Rule = "closing"      // An update that was reported as late is not in the chain.
	RuleAvailability Rule = "availability" // A committed update is signed by its sampled unit and write_quorum holders.
	RuleRetention    Rule = "retention"    // Content expires only after as many aggregated rounds as the operators set.
	RuleContent      Rule = "content"      // Honest stores serve each retained blob and model file unchanged.

	// Promise 2: there is one chain.
	RuleSingleChain     Rule = "single_chain"     // All blocks and accepted checkpoints belong to one log.
	RuleDurability      Rule = "durability"       // Every honest store ends with every block, object and summary.
	RuleMonotonicHeight Rule = "monotonic_height" // A client's height never decreases.

	// Promise 3: anyone can recompute a model.
	RuleManifest  Rule = "manifest"  // A manifest lists exactly the sample and the committed updates.
	RuleExclusion Rule = "exclusion" // Exclusions follow the published rules, and spare honest units.
	RuleNorm      Rule = "norm"      // The committed norms are those of the blob.
	RuleModel     Rule = "model"     // A model follows from its base model and the included blobs.
	RuleRelease   Rule = "release"   // Only the committed scores or a proposal change the released model.
	RuleDownload  Rule = "download"  // A client accepts only the committed model of a round.

	// Promise 4: a client detects forgery. Rewrites fall under RuleSingleChain, replays under RuleExclusion.
	RuleQuorum    Rule = "quorum"    // Every block and accepted checkpoint has n - f valid signatures.
	RuleAuthority Rule = "authority" // A proposal is signed by its authority, commits once, and has not expired.
	RuleSeed      Rule = "seed"      // The seed of each sample follows from the VRF proofs of the proposers.

	// Promises 5 and 6: rounds stall rather than fork, and any n - f validators make progress.
	RuleCutoff   Rule = "cutoff"   // The first block at or past a deadline on the grid closes the round.
	RuleOutcome  Rule = "outcome"  // Each round number has one outcome, which is void below min_updates.
	RuleStall    Rule = "stall"    // Nothing commits while fewer than n - f validators are connected.
	RuleProgress Rule = "progress" // Commits continue while at most two validators are faulty.

	// RuleRecord reports a record that is too incomplete or malformed to prove the other rules.
	RuleRecord Rule = "record"
)

// Violation is one observation that contradicts a rule.
type Violation struct {
	Rule    Rule
	Message string
}

// String returns the rule and the message.
func (v Violation) String() string { return fmt.Sprintf("promise check %q: %s", v.Rule, v.Message) }

// Coverage counts what a check has verified, so that a caller can tell a vacuous pass.
type Coverage struct {
	BlockCount           int `json:"block_count"`
	HeadCount            int `json:"head_count"`
	ReceiptCount         int `json:"receipt_count"`
	ClosingCount         int `json:"closing_count"`
	DownloadCount        int `json:"download_count"`
	ReplicaCount         int `json:"replica_count"`
	RecomputedModelCount int `json:"recomputed_model_count"`
	OutageCount          int `json:"outage_count"`
	// UnprobedReplicaCount counts the retained replicas that the final probe had no time to request.
	UnprobedReplicaCount int `json:"unprobed_replica_count"`
	// IsInterrupted means that stores had no time to recover, so their failures in the final probe prove nothing.
	IsInterrupted bool `json:"interrupted"`
}

// Result is the outcome of Check.
type Result struct {
	Violations []Violation
	Coverage   Coverage
}

type checker struct {
	Result
	record    *Record
	events    map[Kind][]*Event // Each list ascends by return time.
	networkID digest
	offers    map[envelope]*Event // The first offer of each envelope.

	chain               []*chainBlock  // By height.
	tasks               []*taskHistory // By index.
	configs             map[digest]*config
	unitLists           map[digest]*[]publicKey
	validatorSets       map[digest]*validatorSet
	rosters             map[digest]*roster
	authorities         authorities
	announcements       map[string]announcement
	dueCopies           map[dueCopy]bool
	unitRegistries      map[digest]*unitRegistry
	heads               map[digest]*head
	verifiedCheckpoints map[digest]bool
	firstObservations   map[uint64]time.Time // When anyone first held a checkpoint of each size.
}

// Check verifies a record against every rule.
func Check(record *Record) Result {
	c := &checker{
		record:              record,
		events:              record.groupEventsByKind(),
		offers:              map[envelope]*Event{},
		configs:             map[digest]*config{},
		unitLists:           map[digest]*[]publicKey{},
		validatorSets:       map[digest]*validatorSet{},
		rosters:             map[digest]*roster{},
		announcements:       map[string]announcement{},
		dueCopies:           map[dueCopy]bool{},
		authorities:         authorities{delegates: map[publicKey]*delegate{}},
		unitRegistries:      map[digest]*unitRegistry{},
		heads:               map[digest]*head{},
		firstObservations:   map[uint64]time.Time{},
		verifiedCheckpoints: map[digest]bool{},
	}
	c.Coverage.UnprobedReplicaCount = len(c.events[KindUnprobed])
	c.Coverage.IsInterrupted = len(c.events[KindInterruption]) > 0
	c.indexOffers()
	if !c.assembleChain() || !c.replayRounds() {
		return c.Result
	}
	c.boundBlockCreationTimes()
	c.checkHeads()
	c.checkMonotonicHeights()
	c.checkReceipts()
	c.checkClosings()
	c.checkDownloads()
	c.checkServedLedger()
	c.checkReplicas()
	c.checkModelFiles()
	c.recomputeRounds()
	c.checkStalls()
	c.checkProgress()
	return c.Result
}

func (c *checker) reportf(rule Rule, format string, arguments ...any) {
	c.Violations = append(c.Violations, Violation{rule, fmt.Sprintf(format, arguments...)})
}

// decodeBody returns the recorded body with the given hash, or reports its absence and returns nil.
func decodeBody[T any](c *checker, hash digest) *T {
	value := new(T)
	body, isRecorded := c.record.Bodies[hash]
	if !isRecorded {
		c.reportf(RuleRecord, "no honest store served the %T with hash %x", *value, hash)
		return nil
	}
	if err := decode(body, value); err != nil {
		c.reportf(RuleRecord, "the %T with hash %x is malformed: %v", *value, hash, err)
		return nil
	}
	return value
}

func (c *checker) decodeConfig(hash digest) *config { return decodeCachedBody(c, c.configs, hash) }

// decodeCachedBody is decodeBody for objects that many blocks share.
func decodeCachedBody[T any](c *checker, cache map[digest]*T, hash digest) *T {
	if _, isCached := cache[hash]; !isCached {
		cache[hash] = decodeBody[T](c, hash)
	}
	return cache[hash]
}
