//go:build external

package differential

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var (
	historyCount = flag.Uint64("history-count", 12, "number of random histories")
	delegateKey  = testchain.DeriveKey("delegate", 0)
)

func writeGenesis(t *testing.T, history *testhistory.History) string {
	path := filepath.Join(t.TempDir(), "genesis.json")
	testutil.RequireNoError(t, os.WriteFile(path, testutil.RequireValue(json.Marshal(history.Network)), 0o600))
	return path
}

func drawAction(history *testhistory.History, random *rand.Rand) protocol.Action {
	snapshot := history.Chain.GetSnapshot()
	next := snapshot.GetNextSettings()
	config := *next.Config
	target := protocol.RoundModel{Model: history.Network.Genesis.Model, Config: protocol.HashValue(&history.Network.Genesis.Config)}
	if count := len(history.Summaries); count > 0 {
		summary := history.Summaries[count-1-random.IntN(min(count, 8))]
		target = protocol.RoundModel{Round: summary.FirstRound, Model: summary.Model, Config: summary.Config}
	}
	switch random.IntN(15) {
	case 0:
		config.Parameters.RoundPeriod = protocol.Milliseconds(10_000 * (1 + random.IntN(3)))
		config.Parameters.SampleSize, config.Parameters.ReplayWindow = 6+random.Uint32N(6), random.Uint32N(6)
		if snapshot.State.Version > protocol.Version1 {
			config.Parameters.ReleaseInterval = 1 + random.Uint32N(3)
			config.Parameters.CoordinateLimit = protocol.NewFloat32([]float32{0, 0.5, 8192}[random.IntN(3)])
		}
		if height := snapshot.Header.Height; snapshot.State.Version >= protocol.Version5 {
			config.Parameters.ServerOptimizer = testhistory.SelectOptimizer(height)
			config.Parameters.Tenure = []uint32{16, 0, 2, 4}[height%4]
			config.Parameters.MaxExampleCount = []uint32{0, 7, 480, math.MaxUint32, 100_000}[height%5]
		}
		return protocol.Action{ChangeParameters: &config.Parameters}
	case 1:
		schema := testutil.RequireValue(chain.LoadObject[protocol.Config](history.GetObject, target.Config)).Schema.HashWithoutEncodings()
		return protocol.Action{RollBackModel: &protocol.RollBack{Round: target.Round, Model: target.Model, Schema: schema}}
	case 2:
		return protocol.Action{ForceRelease: &target}
	case 3:
		return protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: random.IntN(4) == 0}}
	case 4, 5:
		encodings := []protocol.Encoding{protocol.EncodingInt8, protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit, protocol.EncodingSliced2, protocol.EncodingSliced4, protocol.EncodingSliced8}
		return protocol.Action{SetEncoding: &protocol.SetEncoding{Group: "weights", Encoding: encodings[random.IntN(len(encodings))]}}
	case 6:
		return protocol.Action{SetRetention: &protocol.Retention{BlobRounds: []uint64{0, 3, 25}[random.IntN(3)], ModelRounds: random.Uint64N(6)}}
	case 7:
		return protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: snapshot.State.TimeOffset + 1000}}
	case 8:
		key := history.UnitKeys[random.IntN(len(history.UnitKeys))].GetPublicKey()
		return protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: key, Name: fmt.Sprint("stop-", random.IntN(2))}}}}
	case 9:
		key := history.UnitKeys[[]int{0, 1, len(history.UnitKeys) - 1}[random.IntN(3)]].GetPublicKey()
		if len(next.Units.Active) < 6 {
			key = history.UnitKeys[0].GetPublicKey()
		}
		return protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{key}}}
	case 10:
		return history.SignDepotReplacement(random.IntN(history.CountDepots()), fmt.Sprint("depot-at-", snapshot.Header.Height)).Proposal.Proposal.Action
	case 11:
		config.Schema.Tensors = slices.Clone(config.Schema.Tensors)
		config.Schema.Tensors[0].Shape = []uint32{1025 + uint32(snapshot.Header.Height)}
		// A tenth of the replacements before version 5 use its features, and are invalid.
		if height := snapshot.Header.Height; snapshot.State.Version >= protocol.Version5 || height%10 == 0 {
			table := protocol.TensorSpec{Name: "weight_table", DataType: protocol.DataTypeF32, Shape: []uint32{400, 5}}
			table.IsLookupTable, config.Schema.Groups = height%3 > 0, slices.Clone(config.Schema.Groups)
			config.Schema.Tensors, config.Schema.Groups[0].IsAligned = append(config.Schema.Tensors[:1], table), height%3 < 2
		}
		return protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: history.AddZeroModel(&config.Schema)}}
	case 12, 13:
		oldKey, newKey := history.UnitKeys[random.IntN(len(history.UnitKeys))], testchain.DeriveKey("swapped", int(snapshot.Header.Height))
		if random.IntN(2) == 0 {
			oldKey = history.UnitKeys[len(history.UnitKeys)-1]
		}
		history.AddKeys(newKey)
		history.UnitKeys = append(history.UnitKeys, newKey)
		return protocol.Action{SwapUnit: &protocol.SwapUnit{Delegate: delegateKey.GetPublicKey(), OldKey: oldKey.GetPublicKey(), NewKey: newKey.GetPublicKey()}}
	default:
		return protocol.Action{Upgrade: &protocol.Upgrade{Version: min(snapshot.State.Version+1, protocol.LatestVersion)}}
	}
}

// craftBlob puts the whole bound, or the largest multiplier, on one chunk, or writes a replayable constant.
func craftBlob(schema *protocol.Schema, blob []byte, random *rand.Rand) {
	mode, code := random.IntN(5), []byte{0, 0x80, 0xff, 0x66}[random.IntN(4)]
	if mode > 2 {
		return
	}
	clear(blob)
	for _, chunk := range update.ComputeLayout(schema).SplitBlob(blob) {
		copy(chunk.GetCodes(), bytes.Repeat([]byte{code}, len(chunk.GetCodes())))
		if chunk.SetMultiplier(1); mode == 0 {
			chunk.GetCodes()[random.IntN(len(chunk.GetCodes()))] = byte(random.Uint32())
		}
		unitNorm := max(1, testutil.RequireValue(update.ComputeSquaredNorms(schema, blob))[0])
		if chunk.SetMultiplier(uint16(min(math.MaxUint16, math.Sqrt(float64(protocol.MaxSquaredNorm/unitNorm))))); mode == 1 {
			chunk.SetMultiplier(math.MaxUint16)
		}
		return
	}
}

// appendRandomProposals commits actionCount random actions, except those that are invalid, and the
// support of some validators for a pending upgrade.
func appendRandomProposals(history *testhistory.History, random *rand.Rand, actionCount int) {
	for range actionCount {
		entry := history.SignProposal(drawAction(history, random))
		if history.Chain.CheckEntry(&entry, history.Chain.GetSnapshot().Header.Time+1) == nil {
			history.AppendNext(entry)
		}
	}
	for depotIndex := range history.CountDepots() {
		if upgrade := history.Chain.GetSnapshot().Governance.Upgrade; upgrade.Version > 0 && !upgrade.Supporters.Contains(depotIndex) && random.IntN(2) == 0 {
			history.AppendNext(history.SignProposal(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: uint8(depotIndex)}}))
		}
	}
}

// buildRandomHistory mixes proposals, scores, crafted blobs, void rounds and skipped numbers. It ends
// with rounds without proposals, in which training can return twice.
func buildRandomHistory(seed uint64) *testhistory.History {
	random, config := rand.New(rand.NewPCG(seed, 0)), testchain.NewConfig(8)
	config.Schema.Tensors[0].Shape = []uint32{2500}
	history := testhistory.New(testchain.Options{Version: 1 + seed%protocol.LatestVersion, UnitCount: 12, Config: config})
	history.AddKeys(delegateKey)
	history.AppendRound(testhistory.Round{
		IsEmpty: true, Proposals: []protocol.Action{{SetDelegate: &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 100}}},
	})
	for roundIndex := range 160 {
		score := protocol.LastLevelScore
		if roundIndex < 80 {
			appendRandomProposals(history, random, random.IntN(3))
			score = protocol.Score(random.IntN(int(protocol.LastLevelScore) + 1))
		}
		snapshot := history.Chain.GetSnapshot()
		round := testhistory.Round{
			IsEmpty: random.IntN(8) == 0, IsAbandoned: random.IntN(12) == 0, PublicationDelay: protocol.Milliseconds(random.IntN(6) / 5 * 70_000),
			EditBlob: func(_ int, _ protocol.PublicKey, blob []byte) { craftBlob(&snapshot.Config.Schema, blob, random) },
		}
		if !round.IsEmpty && random.IntN(8) == 0 {
			round.UpdateCount = min(1, len(snapshot.Sample))
		}
		if snapshot.State.Version > protocol.Version1 {
			round.Score = score
		}
		history.AppendRound(round)
	}
	return history
}

// Both auditors must accept the history and check the content of the same rounds, and a chain that
// is restored at any opening block must accept the following blocks.
func TestExternalAuditorsAndRestoredChainsAgreeOnRandomHistories(t *testing.T) {
	for seed := range *historyCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := buildRandomHistory(seed)
			var restored *chain.Chain
			for _, result := range history.Results[1:] {
				if restored != nil {
					restored.Commit(testutil.RequireValue(restored.Verify(result.Block, chain.TrustEntrySignatures)))
				}
				if result.HasOpenedRound {
					restored = testutil.RequireValue(chain.Restore(history.Network, &result.Block.Header, history.GetObject))
				}
			}
			url := history.StartServer(t, nil)
			reader := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{url}}))
			defer reader.Close()
			var goStatuses, pythonStatuses []audit.ContentStatus
			_, err := audit.Run(t.Context(), reader, audit.Options{OnRound: func(round audit.RoundReport) { goStatuses = append(goStatuses, round.Content) }})
			testutil.RequireNoError(t, err)
			output, err := runPython(nil, "-m", "fedledger_audit", "--genesis", writeGenesis(t, history), "--store", url)
			testutil.RequireNoError(t, err)
			var report struct {
				Rounds []struct{ Content audit.ContentStatus }
			}
			testutil.RequireNoError(t, json.Unmarshal([]byte(output), &report))
			for _, round := range report.Rounds {
				pythonStatuses = append(pythonStatuses, round.Content)
			}
			testutil.RequireEqual(t, "numbers of audited summaries", []int{len(goStatuses), len(pythonStatuses)}, slices.Repeat([]int{len(history.Summaries)}, 2))
			effectCounts := map[protocol.Effect]int{}
			for index, summary := range history.Summaries {
				if goStatuses[index] != pythonStatuses[index] {
					t.Errorf("content of %s round %d of version %d is %s in Go and %s in Python", summary.Outcome, summary.Round, summary.Version, goStatuses[index], pythonStatuses[index])
				}
				effectCounts[summary.Decision.Effect]++
			}
			t.Logf("final version %d, effects %v", history.Chain.GetSnapshot().State.Version, effectCounts)
		})
	}
}

func TestExternalAuditorsFollowTheRulesOfEachVersionAcrossAnUpgradeToVersion4(t *testing.T) {
	history := testhistory.New(testchain.Options{Version: protocol.Version3, UnitCount: 4, Config: testchain.NewConfig(4), Retention: protocol.Retention{BlobRounds: 2}})
	schema := history.Network.Genesis.Config.Schema.HashWithoutEncodings()
	for _, isVersion4 := range []bool{false, true} {
		if isVersion4 {
			history.AppendUpgrade()
		}
		var rollbacks []protocol.Action
		var last protocol.Summary
		for range 3 {
			last = history.AppendRound(testhistory.Round{})
			rollbacks = append(rollbacks, protocol.Action{RollBackModel: &protocol.RollBack{Round: last.Round, Model: last.Model, Schema: schema}})
		}
		released := protocol.RoundModel{Round: last.Round, Model: last.Model, Config: last.Config}
		history.AppendRound(testhistory.Round{Proposals: []protocol.Action{{ForceRelease: &released}}})
		history.AppendRound(testhistory.Round{Proposals: rollbacks})
		void := history.AppendRound(testhistory.Round{UpdateCount: 1})
		for range 2 {
			history.AppendRound(testhistory.Round{UpdateCount: 1, IsAbandoned: true})
		}
		state := &history.Chain.GetSnapshot().State
		testutil.RequireEqual(t, "kept release and kept void round", []bool{state.Release.Released == released, !state.HasExpiredBlobs(&void)}, []bool{isVersion4, isVersion4})
	}
	url := history.StartServer(t, nil)
	reader := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{url}}))
	defer reader.Close()
	_, err := audit.Run(t.Context(), reader, audit.Options{})
	testutil.RequireNoError(t, err)
	_, err = runPython(nil, "-m", "fedledger_audit", "--genesis", writeGenesis(t, history), "--store", url)
	testutil.RequireNoError(t, err)
}

func TestExternalAuditorsNeedTheUnitListOfAPagedGenesis(t *testing.T) {
	history := testhistory.New(testchain.Options{Version: protocol.Version3, UnitCount: 2, ExtraUnitCount: protocol.MaxUnpagedUnitCount, Config: testchain.NewConfig(8)})
	history.AppendRound(testhistory.Round{IsEmpty: true})
	url := history.StartServer(t, nil)
	for _, isAccepted := range []bool{true, false} {
		reader := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{url}}))
		_, goErr := audit.Run(t.Context(), reader, audit.Options{})
		reader.Close()
		_, pythonErr := runPython(nil, "-m", "fedledger_audit", "--genesis", writeGenesis(t, history), "--store", url)
		for _, err := range []error{goErr, pythonErr} {
			if isAccepted {
				testutil.RequireNoError(t, err)
			} else if err == nil || !strings.Contains(err.Error(), "omits the unit list") {
				t.Errorf("the error is %v, expected one about the unit list", err)
			}
		}
		history.Network.Genesis.Units = nil
	}
}

func TestExternalAuditorsFollowARegistryThatBecomesPaged(t *testing.T) {
	history := testhistory.New(testchain.Options{Version: protocol.Version2, UnitCount: 2, ExtraUnitCount: protocol.MaxUnpagedUnitCount, Config: testchain.NewConfig(8)})
	history.AppendUpgrade()
	for _, key := range history.UnitKeys {
		revocation := &protocol.RevokeUnits{Keys: []protocol.PublicKey{key.GetPublicKey()}}
		history.AppendRound(testhistory.Round{IsEmpty: true, Proposals: []protocol.Action{{RevokeUnits: revocation}}})
	}
	history.AppendRound(testhistory.Round{IsEmpty: true})
	history.AppendRound(testhistory.Round{IsEmpty: true})
	url, genesisPath := history.StartServer(t, nil), writeGenesis(t, history)
	reader := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{url}}))
	defer reader.Close()
	_, err := audit.Run(t.Context(), reader, audit.Options{})
	testutil.RequireNoError(t, err)
	// The audit of round 4 starts at the opening of round 3, whose two registries are paged.
	for _, selection := range [][]string{nil, {"--round", "4"}} {
		_, err = runPython(nil, append([]string{"-m", "fedledger_audit", "--genesis", genesisPath, "--store", url}, selection...)...)
		testutil.RequireNoError(t, err)
	}
}

func TestExternalPythonAuditorDoesNotAwaitARoundAfterARemoval(t *testing.T) {
	history := testhistory.New(testchain.Options{UnitCount: 20, Config: testchain.NewConfig(4)})
	history.AddTask("second", 3, 700, 0)
	history.AppendRounds(2)
	history.AppendNext(history.SelectTask("second").SignTaskStatus(protocol.TaskRemoved))
	history.AppendRounds(2)
	_, err := runPythonAuditor(t, history, "--store", history.StartServer(t, nil), "--task", "second", "--round", "4")
	testutil.RequireEqual(t, "error", fmt.Sprint(err),
		"exit status 2: error: task second was removed after round 3, and has no later round")
}
