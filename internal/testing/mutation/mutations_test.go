package mutation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/bench/history"
)

const repositoryRoot = "../../.."

// replacement changes the only occurrence of old in the file at path.
type replacement struct{ path, old, new string }

// mutation is a seeded bug with the tests that must detect it.
type mutation struct {
	name         string
	replacements []replacement
	// A run of the file scenario in testdata, in virtual time, must violate all of rules. Unless violation is
	// empty, one of its violations must contain that text.
	scenario  string
	rules     []history.Rule
	violation string
	// The seeds of the simulation must fail with a message that matches simulationFailure.
	simulationFailure string
	// seedCount, unless empty, replaces simulationSeedCount. CI runs 3000 seeds on the unchanged product.
	seedCount string
	// depotCount, unless empty, replaces the seven depots of the simulation.
	depotCount string
}

const doubleVoteFailure = "signs vote .* after one for block|a commit vote and a timeout vote"

// buildFixedAbstention makes a recovering validator fix the end of its abstention as soon as five
// responses state at most height. With "height + 2", this is the rule of release 0.1.
func buildFixedAbstention(abstainThrough string) []replacement {
	const signature = "func (e *Engine) advanceStart() {\n"
	return []replacement{{"internal/daemons/validator/engine/restart.go", signature, signature + `
		for height := uint64(0); !e.restart.record.IsComplete && e.depotIndex >= 0 && height <= e.getHeight(); height++ {
			if _, intactCount := e.countResponses(height); intactCount >= e.getCommittee().GetQuorum() {
				e.storeSigningRecord(SigningRecord{IsComplete: true, IncompleteThrough: height + 2, AbstainThrough: ` + abstainThrough + `})
			}
		}
	`}}
}

// smallQuorum misleads the checker too, which would otherwise end each run at its first certificate, before a fork.
var smallQuorum = []replacement{
	{"protocol/committee.go", "max(1, c.Len()-c.GetMaxFaultyCount())", "c.GetWriteQuorum()"},
	{"internal/testing/simulation/checker.go", "committee.Len() - (committee.Len()-1)/3", "committee.GetWriteQuorum()"},
	{"internal/testing/testchain/fixture.go", "f.CountDepots() - f.GetMaxFaultyCount()", "2*f.GetMaxFaultyCount() + 1"},
}

var mutations = []mutation{
	{
		name:              "quorum_of_four",
		replacements:      []replacement{{"protocol/committee.go", "max(1, c.Len()-c.GetMaxFaultyCount())", "4"}},
		scenario:          "no-quorum.toml",
		rules:             []history.Rule{history.RuleQuorum, history.RuleStall},
		simulationFailure: "fork at height",
	},
	// 2f + 1 equals n - f at 4, 7, 10, 13 and 16 depots, so only the other counts show this bug.
	{
		name: "write_quorum_in_consensus_of_five", replacements: smallQuorum,
		simulationFailure: "fork at height", depotCount: "5",
	},
	{
		name: "write_quorum_in_consensus_of_six", replacements: smallQuorum,
		simulationFailure: "fork at height", depotCount: "6",
	},
	{
		name: "attestation_without_fsync",
		replacements: []replacement{
			{"internal/daemons/store/blobfiles/pack.go", "err = file.SyncData()", "err = nil"},
		},
		scenario: "power-loss.toml",
		rules:    []history.Rule{history.RuleContent},
	},
	{
		name: "attestation_without_directory_fsync",
		replacements: []replacement{
			{"internal/daemons/store/blobfiles/append.go", "return vfs.SyncDirectory(filesystem, directory)", "return nil"},
		},
		scenario: "power-loss-open-round.toml",
		rules:    []history.Rule{history.RuleContent},
	},
	{
		name: "retained_blobs_deleted",
		replacements: []replacement{
			{"internal/daemons/store/blobfiles/delete.go", "manifests ...*protocol.Manifest) error {\n", "manifests ...*protocol.Manifest) error {\n_ = s.DeleteRound(max(round, 2) - 2)\n"},
		},
		scenario: "hostile.toml",
		rules:    []history.Rule{history.RuleContent},
	},
	{
		name: "cutoff_by_local_clock",
		replacements: []replacement{
			{"internal/ledger/chain/chain.go", "type Chain struct {\n", "type Chain struct {\nLocalTime protocol.Timestamp\n"},
			{"internal/ledger/chain/entries.go", "time >= c.snapshot.State.Round.Deadline", "c.LocalTime >= c.snapshot.State.Round.Deadline"},
			{"internal/daemons/validator/engine/engine.go", "e.ready.Wakeup = consensus.Never\n", "e.ready.Wakeup = consensus.Never\ne.chain.LocalTime = now.Wall\n"},
		},
		simulationFailure: "timeout of .* expired|fork at height",
	},
	{
		name: "cutoff_by_parent_time",
		replacements: []replacement{
			{"internal/ledger/chain/entries.go", "time >= c.snapshot.State.Round.Deadline", "c.snapshot.Header.Time >= c.snapshot.State.Round.Deadline"},
		},
		scenario: "hostile.toml",
		rules:    []history.Rule{history.RuleCutoff},
	},
	{
		name: "commit_vote_after_timeout_vote",
		replacements: []replacement{
			{"internal/ledger/consensus/signer.go", "return b[protocol.VoteTimeout]", "return nil"},
		},
		simulationFailure: "a commit vote and a timeout vote",
	},
	{
		name: "vote_without_record",
		replacements: []replacement{
			{"internal/daemons/validator/engine/engine.go", "e.ready.Records = append(e.ready.Records, protocol.Encode(record))", "_ = record"},
		},
		simulationFailure: "which is not on its disk",
	},
	{
		name:              "no_abstention_after_lost_disk",
		replacements:      buildFixedAbstention("0"),
		simulationFailure: doubleVoteFailure,
	},
	{
		name:              "restart_rule_trusts_outgoing_set",
		replacements:      buildFixedAbstention("height + 2"),
		seedCount:         "3000",
		simulationFailure: "fork at height",
	},
	{
		name:              "rebuilt_ledger_votes_at_old_heights",
		replacements:      []replacement{{"internal/daemons/validator/engine/restart.go", "case e.getHeight() < e.restart.record.AbstainThrough:", "case false:"}},
		simulationFailure: doubleVoteFailure,
	},
	{
		name:         "client_accepts_older_head",
		replacements: []replacement{{"client/sync.go", "base: c.GetView()}", "base: nil}"}},
		scenario:     "hostile.toml",
		rules:        []history.Rule{history.RuleMonotonicHeight},
	},
	{
		name:         "client_forgets_checkpoint_on_restart",
		replacements: []replacement{{"client/storage.go", "if latest == nil {", "if latest = nil; latest == nil {"}},
		scenario:     "hostile.toml",
		rules:        []history.Rule{history.RuleMonotonicHeight},
	},
	{
		name:         "replay_rule_dropped",
		replacements: []replacement{{"internal/ledger/round/exclusion.go", "index.findRound(envelope.Blob); isReplayed &&", "index.findRound(envelope.Blob); isReplayed && false &&"}},
		scenario:     "hostile.toml",
		rules:        []history.Rule{history.RuleExclusion},
	},
	{
		name:         "wrong_divisor",
		replacements: []replacement{{"internal/learning/aggregate/optimizer.go", "int(parameters.MinUpdates)", "int(parameters.SampleSize)"}},
		scenario:     "hostile.toml",
		rules:        []history.Rule{history.RuleModel},
	},
	{
		name:         "min_updates_ignored",
		replacements: []replacement{{"internal/ledger/chain/rounds.go", ">= b.next.governed.GetTask(index).Config.Parameters.MinUpdates", "> 0"}},
		scenario:     "too-few-updates.toml",
		rules:        []history.Rule{history.RuleOutcome},
	},
	{
		name:         "ledger_commit_without_fsync",
		replacements: []replacement{{"internal/ledger/ledgerdb/batch.go", "b.writes, pebble.Sync)", "b.writes, pebble.NoSync)"}},
		scenario:     "power-loss-everywhere.toml",
		violation:    "the scenario did not finish",
	},
	{
		name:         "store_accepts_any_blob_hash",
		replacements: []replacement{{"internal/daemons/store/blobfiles/key.go", "if actual != k.Blob {", "if false {"}},
		scenario:     "damaged-stores.toml",
		rules:        []history.Rule{history.RuleContent},
	},
	{
		name: "repair_fetches_nothing",
		replacements: []replacement{
			{"internal/daemons/store/repair/fetch.go", "return nil, r.fetchBlob(ctx, content)", "return nil, nil"},
		},
		scenario:  "damaged-stores.toml",
		violation: "no recovery from wipe",
	},
	{
		name: "client_believes_any_denial",
		replacements: []replacement{
			{"client/closing.go", "s.adoptClosingHead(ctx, store, limits, response); err != nil {", "error(nil); err != nil {"},
			{"client/closing.go", "s.verifyAbsence(ctx, store, limits, response)\n", "true, error(nil)\n"},
		},
		scenario: "false-responses.toml",
		rules:    []history.Rule{history.RuleClosing},
	},
}

// applyReplacements returns the mutated content of each changed file by its absolute path.
func (m mutation) applyReplacements(t *testing.T) map[string]string {
	t.Helper()
	contents := map[string]string{}
	for _, replacement := range m.replacements {
		path, err := filepath.Abs(filepath.Join(repositoryRoot, replacement.path))
		if err != nil {
			t.Fatal(err)
		}
		if _, isRead := contents[path]; !isRead {
			original, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			contents[path] = string(original)
		}
		if count := strings.Count(contents[path], replacement.old); count != 1 {
			t.Fatalf("%s holds %q %d times, expected once; update the mutation %s", replacement.path, replacement.old, count, m.name)
		}
		contents[path] = strings.Replace(contents[path], replacement.old, replacement.new, 1)
	}
	return contents
}

func TestEveryMutationApplies(t *testing.T) {
	for _, mutation := range mutations {
		if len(mutation.applyReplacements(t)) == 0 || len(mutation.rules) == 0 && mutation.violation+mutation.simulationFailure == "" {
			t.Errorf("mutation %s lacks a replacement or a detector", mutation.name)
		}
	}
}
