package audit

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// listRequestedPaths returns the paths that a passing audit with options requests.
func listRequestedPaths(t *testing.T, history *testhistory.History, options Options) []string {
	t.Helper()
	var mutex sync.Mutex
	var paths []string
	result := runAudit(t, history, options, history.StartServer(t, func(path string, body []byte) []byte {
		mutex.Lock()
		defer mutex.Unlock()
		paths = append(paths, path)
		return body
	}))
	if result.err != nil {
		t.Fatal(result.err)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func flipByteOfPath(changedPath string, position int) testhistory.Filter {
	return func(path string, body []byte) []byte {
		if path != changedPath {
			return body
		}
		return testhistory.FlipByte(path, position)(path, body)
	}
}

func TestChangedByteInAnyResponseIsDetected(t *testing.T) {
	history := newEventfulHistory()
	options := Options{FirstRound: 8, LastRound: 9}
	paths := listRequestedPaths(t, history, options)
	for _, kind := range []string{"head", "transitions", "summaries", "headers", "objects", "blocks", "blobs", "models"} {
		if !slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path, "/v1/"+kind) }) {
			t.Fatalf("paths are %v, expected one of kind %s", paths, kind)
		}
	}
	for index, path := range paths {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			filter := flipByteOfPath(path, 7919*index)
			// In virtual time, no request times out on a busy machine, and the second mirror cannot overtake the first.
			synctest.Test(t, func(t *testing.T) {
				var network memnet.Network
				changedURL, honestURL := network.StartHTTPServer(t, history.NewHandler(filter)), network.StartHTTPServer(t, history.NewHandler(nil))
				runAuditWithClient(t, history, options, client.Options{Mirrors: []string{changedURL}, DialContext: network.OpenConnection}).
					requireClass(t, client.ErrVerification)
				result := runAuditWithClient(t, history, options, client.Options{Mirrors: []string{changedURL, honestURL}, DialContext: network.OpenConnection})
				result.requireRounds(t, 8, 9)
				if len(result.faults) != 1 || result.faults[0].URL != changedURL || !result.faults[0].IsInvalid {
					t.Errorf("faults are %+v, expected invalid data from %s", result.faults, changedURL)
				}
			})
		})
	}
}

func TestChangedByteAnywhereInBlocksIsDetected(t *testing.T) {
	history := testhistory.New(testchain.Options{})
	summary := history.AppendRound(testhistory.Round{UpdateCount: 2})
	path := httpapi.FormatBlocksPath(2, summary.Height+1)
	// The stride is below the size of a hash, so every hash, key and signature is changed.
	for position := 0; position < len(history.GetResponse(path)); position += 17 {
		t.Run(fmt.Sprint(position), func(t *testing.T) {
			t.Parallel()
			runAudit(t, history, Options{IsLedgerOnly: true}, history.StartServer(t, flipByteOfPath(path, position))).
				requireFailure(t, location{1, 2}, "block at height")
		})
	}
}

func TestFailureNamesRoundHeightAndContent(t *testing.T) {
	history := newHistory(3)
	summary := history.Summaries[1]
	envelope := history.Blocks[summary.OpenHeight+2].Block.Entries[0].Update.Envelope.Envelope
	for _, testCase := range []struct {
		path, expectedText string
		expectedHeight     uint64
	}{
		{httpapi.FormatBlobPath(2, envelope.Unit), "blob of unit " + envelope.Unit.String(), summary.OpenHeight + 2},
		{httpapi.FormatObjectPath(summary.Manifest), "manifest", summary.Height - 1},
		{httpapi.FormatModelPath(summary.Model.Model), "model " + summary.Model.Model.String(), summary.Height},
		{httpapi.FormatModelPath(summary.Model.Quantized), "8-bit copy", summary.Height},
		{httpapi.FormatModelPath(summary.Model.Optimizer), "optimizer state", summary.Height},
	} {
		result := runAudit(t, history, Options{}, history.StartServer(t, flipByteOfPath(testCase.path, 100)))
		result.requireFailure(t, location{2, testCase.expectedHeight}, testCase.expectedText)
		if actual := result.listRoundNumbers(); !slices.Equal(actual, []uint64{1}) {
			t.Errorf("rounds reported before the change of %s are %v, expected only round 1", testCase.path, actual)
		}
	}
}

func TestAuditWithoutModelDownloadsStillRecomputesEachModel(t *testing.T) {
	history, options := newHistory(3), Options{SkipsModelDownloads: true}
	paths := slices.DeleteFunc(listRequestedPaths(t, history, options), func(path string) bool { return !strings.HasPrefix(path, "/v1/models/") })
	if len(paths) != len(modelFileNames) {
		t.Errorf("requested %v, expected only the files of the initial model", paths)
	}
	summary := history.AppendRound(testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.Optimizer[0] ^= 1 }})
	runAudit(t, history, options, history.StartServer(t, nil)).requireFailure(t, location{4, summary.Height}, "optimizer state has hash")
}

func TestChangedBlobThatIsNotSummedIsDetected(t *testing.T) {
	for _, round := range []testhistory.Round{{EditBlob: exceedBound}, {UpdateCount: 1}, {IsAbandoned: true}} {
		history := newHistory(0)
		history.AppendRound(round)
		path := httpapi.FormatBlobPath(1, history.Blocks[2].Block.Entries[0].Update.Envelope.Envelope.Unit)
		runAudit(t, history, Options{}, history.StartServer(t, flipByteOfPath(path, 9))).requireFailure(t, location{1, 2}, "blob of unit")
	}
}

// In the forged histories, round 2 opens at height 6, commits updates at heights 7 to 9, has
// its cutoff at height 10 and finishes at height 11.
func TestHistoryForgedByFiveValidatorsIsDetected(t *testing.T) {
	certify := func(h *testhistory.History, key *protocol.PrivateKey, envelope protocol.Envelope, squaredNorm uint64) protocol.Entry {
		envelope.Unit = key.GetPublicKey()
		return h.CertifyEnvelope(protocol.SignEnvelope(h.Network.ID, key, envelope), []uint64{squaredNorm}, testchain.FirstQuorum)
	}
	for name, testCase := range map[string]struct {
		height, expectedHeight uint64
		expectedText           string
		edit                   func(*testhistory.History, *protocol.Block)
	}{
		"unit signature": {8, 8, "envelope signature", func(_ *testhistory.History, b *protocol.Block) {
			b.Entries[1].Update.Envelope.Signature[3] ^= 1
		}},
		"attestation": {8, 8, "attestations for unit", func(_ *testhistory.History, b *protocol.Block) {
			b.Entries[2].Update.Attestations.Signatures[4][3] ^= 1
		}},
		"model attestation": {11, 11, "model attestations", func(_ *testhistory.History, b *protocol.Block) {
			b.Entries[0].Model.Attestations.Signatures[0][3] ^= 1
		}},
		"unsampled unit": {7, 7, "not sampled", func(h *testhistory.History, b *protocol.Block) {
			index := slices.IndexFunc(h.UnitKeys, func(key *protocol.PrivateKey) bool {
				return !h.Results[6].Snapshot.State.Round.IsSampled(key.GetPublicKey())
			})
			b.Entries[0] = certify(h, h.UnitKeys[index], b.Entries[0].Update.Envelope.Envelope, 1)
		}},
		"replayed envelope": {7, 7, "round 1 is closed", func(h *testhistory.History, b *protocol.Block) {
			b.Entries[0] = h.Blocks[2].Block.Entries[0]
		}},
		"second update of a unit": {8, 8, "already has a committed update", func(h *testhistory.History, b *protocol.Block) {
			b.Entries[0] = h.Blocks[7].Block.Entries[0]
		}},
		"update at the deadline": {9, 9, "closes in this block", func(h *testhistory.History, b *protocol.Block) {
			b.Header.Time = h.Results[6].Snapshot.State.Round.Deadline
		}},
		"early cutoff": {10, 10, "state hash", func(_ *testhistory.History, b *protocol.Block) { b.Header.Time-- }},
		"omitted exclusion": {7, 10, "state hash", func(h *testhistory.History, b *protocol.Block) {
			envelope := b.Entries[0].Update.Envelope.Envelope
			index := slices.IndexFunc(h.UnitKeys, func(key *protocol.PrivateKey) bool { return key.GetPublicKey() == envelope.Unit })
			b.Entries[0] = certify(h, h.UnitKeys[index], envelope, protocol.MaxSquaredNorm+1)
		}},
		"chosen seed": {6, 6, "seed proof", func(h *testhistory.History, b *protocol.Block) {
			b.Header.SeedProof = h.ValidatorKeys[b.Header.Proposer].ProveSeed(h.Network.ID, protocol.Hash{1})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			history := newHistory(3)
			history.ForgeBlock(testCase.height, func(block *protocol.Block) { testCase.edit(history, block) })
			url, expected := history.StartServer(t, nil), location{2, testCase.expectedHeight}
			if expected.height == 6 {
				expected.round = 1 // The block that opens round 2 finishes round 1.
			}
			runAudit(t, history, Options{IsLedgerOnly: true}, url).requireFailure(t, expected, testCase.expectedText)
			runAudit(t, history, Options{IsLedgerOnly: true, FirstRound: 2, LastRound: 2}, url).requireFailure(t, expected, testCase.expectedText)
		})
	}
}

func TestForgeryInUnfinishedRoundIsDetected(t *testing.T) {
	history := newHistory(1)
	history.AppendNext(history.CertifyUpdates(1)...)
	history.ForgeBlock(7, func(block *protocol.Block) { block.Entries[0].Update.Envelope.Signature[0] ^= 1 })
	runAudit(t, history, Options{IsLedgerOnly: true}, history.StartServer(t, nil)).requireFailure(t, location{2, 7}, "envelope signature")
}

// An audit of round 3 starts from the state at height 6, which it cannot recompute.
func TestForgedStartingStateFailsWithoutPanic(t *testing.T) {
	history := newHistory(3)
	snapshot := *history.Results[6].Snapshot
	snapshot.State.Round.Phase = protocol.PhaseAggregating
	history.Results[6].Snapshot = &snapshot
	stateHash := protocol.HashValue(&snapshot.State)
	history.Objects[stateHash] = protocol.Encode(&snapshot.State)
	history.ForgeBlock(6, func(block *protocol.Block) { block.Header.State = stateHash })
	runAudit(t, history, Options{FirstRound: 3, LastRound: 3}, history.StartServer(t, nil)).requireFailure(t, location{2, 6}, "has phase")
}

func TestForeignLeafInSignedLogIsDetected(t *testing.T) {
	history := newHistory(4)
	history.ForgeLeaf(13)
	url := history.StartServer(t, nil)
	for _, options := range []Options{{IsLedgerOnly: true}, {IsLedgerOnly: true, FirstRound: 3, LastRound: 3}} {
		runAudit(t, history, options, url).requireFailure(t, location{3, 16}, "signed log has a leaf")
	}
}

func TestFalseAttestationsAreDetected(t *testing.T) {
	for expectedText, testCase := range map[string]struct {
		round          testhistory.Round
		expectedHeight uint64
	}{
		"model has hash":           {testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.Model[0] ^= 1 }}, 11},
		"8-bit copy has hash":      {testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.Quantized[0] ^= 1 }}, 11},
		"optimizer state has hash": {testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.Optimizer[0] ^= 1 }}, 11},
		"dithered copies have":     {testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.Dithered[1][0]++ }}, 11},
		"bound_reduction is":       {testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.BoundReduction++ }}, 11},
		"has squared norms": {testhistory.Round{EditBlob: exceedBound, EditNorms: func(position int, squaredNorms []uint64) {
			if position == 0 {
				squaredNorms[0] = 1
			}
		}}, 7},
	} {
		history := newHistory(1)
		history.AppendRound(testCase.round)
		url := history.StartServer(t, nil)
		runAudit(t, history, Options{IsLedgerOnly: true}, url).requireRounds(t, 1, 2)
		runAudit(t, history, Options{}, url).requireFailure(t, location{2, testCase.expectedHeight}, expectedText)
	}
}

func TestRollbackToAnotherModelIsDetected(t *testing.T) {
	// Round 2 skips the numbers 3 and 4, and the rollback commits in round 6.
	for targetRound := range uint64(6) {
		for _, isForged := range []bool{false, true} {
			history := newHistory(0)
			genesis := &history.Network.Genesis
			first := history.AppendRound(testhistory.Round{}).Model
			second := history.AppendRound(testhistory.Round{PublicationDelay: 15_000}).Model
			fifth := history.AppendRound(testhistory.Round{}).Model
			models := []protocol.ModelHashes{genesis.Model, first, second, second, second, fifth}
			rollBack := &protocol.RollBack{Round: targetRound, Model: models[targetRound], Schema: protocol.HashValue(&genesis.Config.Schema)}
			if isForged {
				rollBack.Model = models[(targetRound+3)%6]
			}
			last := history.AppendRound(testhistory.Round{Proposals: []protocol.Action{{RollBackModel: rollBack}}})
			result := runAudit(t, history, Options{IsLedgerOnly: true, FirstRound: 6, LastRound: 6}, history.StartServer(t, nil))
			if isForged {
				result.requireFailure(t, location{6, last.OpenHeight + 1}, "rollback to round")
			} else {
				result.requireRounds(t, 6)
				// No update is clipped, so each aggregated round lowers the bound by 16%.
				restored := history.Chain.GetSnapshot().State.Round.BaseModel.BoundReduction
				testutil.RequireEqual(t, "bound_reduction", restored, []uint16{0, 10486, 19294, 19294, 19294, 26693}[targetRound])
			}
		}
	}
}

func TestRollbackAcrossASchemaChangeIsDetected(t *testing.T) {
	for targetRound := range uint64(2) {
		history := newHistory(0)
		config := testchain.NewConfig(6)
		config.Schema.Tensors[0].Shape = []uint32{40, 70}
		first := history.AppendRound(testhistory.Round{Proposals: []protocol.Action{
			{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: history.AddZeroModel(&config.Schema)}},
		}})
		models := []protocol.ModelHashes{history.Network.Genesis.Model, first.Model}
		rollBack := &protocol.RollBack{Round: targetRound, Model: models[targetRound], Schema: protocol.HashValue(&config.Schema)}
		last := history.AppendRound(testhistory.Round{Proposals: []protocol.Action{{RollBackModel: rollBack}}})
		result := runAudit(t, history, Options{IsLedgerOnly: true, FirstRound: 2, LastRound: 2}, history.StartServer(t, nil))
		result.requireFailure(t, location{2, last.OpenHeight + 1}, "names the schema")
	}
}

func TestConflictingCheckpointsAreDetected(t *testing.T) {
	history, fork := newHistory(2), newHistory(1)
	fork.AppendRound(testhistory.Round{UpdateCount: 7})
	fork.AppendRounds(1)
	mirrors := []string{history.StartServer(t, nil), history.StartServer(t, nil), history.StartServer(t, nil), fork.StartServer(t, nil)}
	if err := runAudit(t, history, Options{}, mirrors...).err; !isConflict(err) {
		t.Errorf("error for a fork at the fourth source is %v, expected a conflict", err)
	}

	options := Options{StateDirectory: t.TempDir()}
	runAudit(t, history, options, mirrors[0]).requireRounds(t, 1, 2)
	if err := runAudit(t, history, options, mirrors[3]).err; !isConflict(err) {
		t.Errorf("error for a fork of the stored checkpoint is %v, expected a conflict", err)
	}
}

func isConflict(err error) bool {
	_, isConflict := errors.AsType[*client.ConflictError](err)
	return isConflict
}
