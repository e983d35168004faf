package chain_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const halfOfBuckets = protocol.BucketCount / 2

func newAddTask(sampleSize int, bucketCount uint32) protocol.AddTask {
	return protocol.AddTask{Config: *testchain.NewConfig(sampleSize), Model: testchain.DeriveModel(1000),
		BucketCount: bucketCount}
}

// newExperiment returns a ledger of 60 units in whose open round 3 the tasks default, a and b each sample 5.
func newExperiment() (ledger, first, second *testchain.Ledger) {
	ledger = testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 60, Config: testchain.NewConfig(5)}))
	ledger.AppendNext()
	ledger.AppendNext(ledger.SignAddTask("a", newAddTask(5, halfOfBuckets)))
	ledger.AppendNext(ledger.SignAddTask("b", newAddTask(5, halfOfBuckets)))
	ledger.AppendRound(2)
	ledger.AppendRound(2)
	return ledger, ledger.SelectTask("a"), ledger.SelectTask("b")
}

func checkNextEntry(ledger *testchain.Ledger, entry protocol.Entry) error {
	return ledger.Chain.CheckEntry(&entry, ledger.Chain.GetSnapshot().Header.Time+1)
}

func listOutcomes(result *chain.Result) (outcomes []string) {
	for _, s := range result.AllSummaries {
		outcomes = append(outcomes, fmt.Sprintf("%s %d-%d %s%s", s.Task, s.FirstRound, s.Round, s.Outcome, s.Reason))
	}
	return outcomes
}

func TestFractionsAreDisjointAndStableBesideTheDefaultTask(t *testing.T) {
	ledger, _, _ := newExperiment()
	sampled := map[protocol.TaskName]map[protocol.PublicKey]bool{"": {}, "a": {}, "b": {}}
	for range 150 {
		for _, view := range ledger.Chain.GetSnapshot().ListTasks() {
			testutil.RequireEqual(t, "sample size", len(view.Sample), 5)
			for _, key := range view.Sample {
				sampled[view.State.Task][key] = true
			}
		}
		ledger.AppendRound(2)
	}
	for key := range sampled["a"] {
		testutil.RequireEqual(t, "unit of a is in b", sampled["b"][key], false)
	}
	testutil.RequireEqual(t, "units of a and b", len(sampled["a"])+len(sampled["b"]), 60)
	testutil.RequireEqual(t, "units of default", len(sampled[""]), 60)
}

// A unit outside the announced sample checks in during the second half of the round.
func TestAddingAndResumingTasksChangesNoAnnouncedSample(t *testing.T) {
	ledger, first, _ := newExperiment()
	ledger.AppendNext(first.SignTaskStatus(protocol.TaskPaused))
	ledger.AppendRound(2)
	ledger.AppendNext(first.SignTaskStatus(protocol.TaskActive))
	ledger.AppendNext(ledger.SignAddTask("c", newAddTask(20, 0)))
	for _, expectedCount := range []int{10, 35} {
		before, sampledCount := ledger.Chain.GetSnapshot(), 0
		ledger.AppendRound(2)
		for _, view := range ledger.Chain.GetSnapshot().ListTasks() {
			sampledCount += len(view.Sample)
			for _, key := range view.Sample {
				if name, isAnnounced := before.FindNextSampledTask(key); !isAnnounced || name != view.State.Task {
					t.Errorf("task %s samples unit %s without an announcement", view.State.Task, key)
				}
			}
		}
		testutil.RequireEqual(t, "sampled count", sampledCount, expectedCount)
	}
}

func TestEntriesCannotMoveBetweenTasks(t *testing.T) {
	ledger, first, second := newExperiment()
	// Both tasks have the same base model and schema.
	key, norms := first.ListSampledKeys()[0], []uint64{0}
	for _, other := range []*testchain.Ledger{second, ledger} {
		entry := other.CertifyUpdate(key, protocol.Hash{1}, norms, testchain.FirstQuorum)
		testchain.RequireCode(t, checkNextEntry(ledger, entry), protocol.CodeNotSampled)
	}
	relabeled := second.CertifyUpdates(1)[0]
	relabeled.Update.Envelope.Envelope.Task = "a"
	err := chain.VerifyEntrySignatures(ledger.Network.ID, ledger.GetView().StoreKeys, &relabeled)
	testchain.RequireCode(t, err, protocol.CodeInvalidSignature)

	blob := first.CertifyUpdates(1)[0].Update.Envelope.Envelope.Blob
	ledger.AppendNext(slices.Concat(first.CertifyUpdates(2), second.CertifyUpdates(2))...)
	ledger.AppendCutoff()
	certificate := first.CertifyModel(testchain.DeriveModel(7))
	certificate.Model.Statement.Task = "b"
	ledger.RenewSignatures(&certificate)
	testchain.RequireCode(t, checkNextEntry(ledger, certificate), protocol.CodeHashMismatch)
	ledger.AppendNext(first.CertifyModel(testchain.DeriveModel(7)), second.CertifyModel(testchain.DeriveModel(8)))

	replayed := ledger.AppendNext(second.CertifyUpdate(second.ListSampledKeys()[0], blob, norms, testchain.FirstQuorum))
	testutil.RequireEqual(t, "rule", replayed.Updates[0].Exclusion.Rule, protocol.RuleReplayedContent)
}

func TestOverdueTaskKeepsItsUpdatesAndProposalsWhileOthersContinue(t *testing.T) {
	for _, name := range []protocol.TaskName{protocol.DefaultTask, "a"} {
		ledger, _, second := newExperiment()
		slow := ledger.SelectTask(name)
		ledger.AppendNext(slow.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}))
		ledger.AppendNext(slices.Concat(slow.CertifyUpdates(3), second.CertifyUpdates(2))...)
		cutoffTime := ledger.AppendCutoff().Block.Header.Time
		ledger.AppendNext(second.CertifyModel(testchain.DeriveModel(2)))
		testutil.RequireEqual(t, "opened before the timeout", ledger.Append(cutoffTime+4999).HasOpenedRound, false)
		testutil.RequireEqual(t, "opened at the timeout", ledger.Append(cutoffTime+5000).HasOpenedRound, true)
		ledger.AppendRound(2)
		ledger.AppendRound(2)
		testutil.RequireEqual(t, "round of b", second.GetView().State.Round.Number, uint64(7))
		testutil.RequireEqual(t, "overdue round", slow.GetView().State.Round.Number, uint64(3))

		result := ledger.AppendNext(slow.CertifyModel(testchain.DeriveModel(99)))
		testutil.RequireEqual(t, "certificate opened a round", result.HasOpenedRound, false)
		ledger.AppendRound(2)
		selected := ledger.Results[len(ledger.Results)-1].SelectTask(name)
		selected.AllSummaries = selected.Summaries
		expected := []string{name.String() + " 3-3 aggregated", name.String() + " 4-7 voidskipped"}
		testutil.RequireEqual(t, "outcomes", listOutcomes(selected), expected)
		testutil.RequireEqual(t, "included updates", selected.Summaries[0].IncludedCount, uint32(3))
		testutil.RequireEqual(t, "base model", slow.GetView().State.Round.BaseModel, testchain.DeriveModel(99))
		testutil.RequireEqual(t, "held", slow.GetView().State.Release.IsHeld, true)
	}
}

func TestSingleTaskHasNoAggregationTimeout(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	ledger.AppendNext(ledger.CertifyUpdates(2)...)
	testutil.RequireEqual(t, "opened", ledger.Append(ledger.AppendCutoff().Block.Header.Time+1e7).HasOpenedRound, false)
}

func TestVoidAndAbandonedRoundsConcernOneTask(t *testing.T) {
	ledger, first, second := newExperiment()
	abandonment := first.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 3}})
	testutil.RequireEqual(t, "closed", ledger.AppendNext(abandonment).HasClosedRound, false)
	ledger.AppendNext(slices.Concat(first.CertifyUpdates(2), second.CertifyUpdates(2))...)
	ledger.AppendCutoff()
	testchain.RequireCode(t, checkNextEntry(ledger, first.CertifyModel(testchain.DeriveModel(1))),
		protocol.CodeRoundClosed)
	testutil.RequireEqual(t, "outcomes", listOutcomes(ledger.AppendNext(second.CertifyModel(testchain.DeriveModel(2)))),
		[]string{"default 3-3 voidtoo_few_updates", "a 3-3 voidabandoned", "b 3-3 aggregated"})
}

func TestRoundIntervalPauseAndRemoval(t *testing.T) {
	ledger, first, second := newExperiment()
	parameters := first.GetView().Config.Parameters
	parameters.RoundInterval = 3
	ledger.AppendNext(first.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	ledger.AppendNext(second.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 3}}))
	ledger.AppendNext(ledger.SignTaskStatus(protocol.TaskPaused))
	var sampledCounts [][3]int
	for round := range 7 {
		if round == 2 {
			ledger.AppendNext(second.SignTaskStatus(protocol.TaskRemoved))
			ledger.AppendNext(ledger.SignTaskStatus(protocol.TaskActive))
		}
		ledger.AppendRound(2)
		sampledCounts = append(sampledCounts, [3]int{len(ledger.GetView().Sample), len(first.GetView().Sample),
			len(second.GetView().Sample)})
	}
	testutil.RequireEqual(t, "sampled counts", sampledCounts,
		[][3]int{{0, 5, 5}, {0, 0, 5}, {0, 0, 0}, {5, 5, 0}, {5, 0, 0}, {5, 0, 0}, {5, 5, 0}})
	removed := &second.GetView().State
	testutil.RequireEqual(t, "round and first retained round",
		[]uint64{removed.Round.Number, removed.BlobsRetainedFrom}, []uint64{6, 6})
	ledger.AppendNext(ledger.SignAddTask("c", newAddTask(5, halfOfBuckets)))
	testutil.RequireEqual(t, "first bucket", ledger.GetView().GetNextSettings().Tasks.Tasks[3].FirstBucket,
		uint32(halfOfBuckets))
}

func TestInvalidTaskProposalsAreRefused(t *testing.T) {
	ledger, first, _ := newExperiment()
	editAddition := func(edit func(*protocol.AddTask)) protocol.Entry {
		action := newAddTask(2, 0)
		edit(&action)
		return ledger.SignAddTask("c", action)
	}
	editParameters := func(edit func(*protocol.Parameters)) protocol.Entry {
		parameters := first.GetView().Config.Parameters
		edit(&parameters)
		return first.SignProposal(protocol.Action{ChangeParameters: &parameters})
	}
	units := ledger.Network.Genesis.Units
	misdirected := ledger.SignProposal(protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: 1}})
	misdirected.Proposal.Proposal.Task = "a"
	ledger.RenewSignatures(&misdirected)
	for name, entry := range map[string]protocol.Entry{
		"repeated name":          ledger.SignAddTask("a", newAddTask(2, 0)),
		"empty name":             ledger.SignAddTask("", newAddTask(2, 0)),
		"name of default":        ledger.SignAddTask("default", newAddTask(2, 0)),
		"name with a slash":      ledger.SignAddTask("a/b", newAddTask(2, 0)),
		"no free fraction":       ledger.SignAddTask("c", newAddTask(2, 1)),
		"no units for default":   ledger.SignAddTask("c", newAddTask(46, 0)),
		"sample above its list":  editAddition(func(a *protocol.AddTask) { a.Units = []protocol.PublicKey{units[0].Key} }),
		"unsorted list":          editAddition(func(a *protocol.AddTask) { a.Units = []protocol.PublicKey{units[1].Key, units[0].Key} }),
		"unknown source":         editAddition(func(a *protocol.AddTask) { a.Source = new(protocol.TaskName("x")) }),
		"invalid config":         editAddition(func(a *protocol.AddTask) { a.Config.Parameters.MinUpdates = 3 }),
		"sample above fraction":  editParameters(func(p *protocol.Parameters) { p.SampleSize = 45 }),
		"network parameter":      editParameters(func(p *protocol.Parameters) { p.RoundPeriod *= 2 }),
		"unknown task":           ledger.SelectTask("x").SignTaskStatus(protocol.TaskPaused),
		"unknown status":         first.SignTaskStatus("stopped"),
		"removal of default":     ledger.SignTaskStatus(protocol.TaskRemoved),
		"network action of task": misdirected,
	} {
		if err := checkNextEntry(ledger, entry); protocol.GetErrorCode(err) != protocol.CodeInvalidValue {
			t.Errorf("%s: error is %v, expected code %s", name, err, protocol.CodeInvalidValue)
		}
	}
	testutil.RequireNoError(t, checkNextEntry(ledger, ledger.SignAddTask("c", newAddTask(45, 0))))
	for index := range protocol.MaxTaskCount - 3 {
		ledger.AppendNext(ledger.SignAddTask(protocol.TaskName(fmt.Sprint(index)), newAddTask(2, 0)))
	}
	testchain.RequireCode(t, checkNextEntry(ledger, ledger.SignAddTask("c", newAddTask(2, 0))),
		protocol.CodeInvalidValue)

	old := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version4,
		Config: testchain.NewConfig(2)}))
	old.AppendNext()
	testchain.RequireCode(t, checkNextEntry(old, old.SignAddTask("c", newAddTask(2, 0))),
		protocol.CodeUnsupportedVersion)
	old.AppendUpgrade()
	old.AppendRound(2)
	testutil.RequireNoError(t, checkNextEntry(old, old.SignAddTask("c", newAddTask(2, 0))))
}

// appendRandomTaskBlock commits a block with random valid proposals, updates and model certificates.
func appendRandomTaskBlock(ledger *testchain.Ledger, random *rand.Rand) {
	root := ledger.Chain.GetSnapshot()
	var entries []protocol.Entry
	if random.IntN(3) == 0 {
		entries = append(entries, ledger.DrawTaskProposal(random, func(*protocol.Config) protocol.ModelHashes {
			return testchain.DeriveModel(random.Uint64())
		}))
	}
	for _, task := range ledger.ListTasks(protocol.PhaseOpen) {
		for _, update := range task.CertifyUpdates(random.IntN(len(task.GetView().Sample) + 1)) {
			if random.IntN(10) == 0 {
				update.Update.Envelope.Envelope.Blob = protocol.Hash{byte(random.IntN(20))}
			}
			update.Update.Envelope.Envelope.Score = protocol.Score(root.State.Round.Number % 2 * 20)
			entries = append(entries, update)
		}
	}
	for _, task := range ledger.ListTasks(protocol.PhaseAggregating) {
		if random.IntN(3) == 0 {
			entries = append(entries, task.CertifyModel(testchain.DeriveModel(random.Uint64())))
		}
	}
	time := max(testchain.StartTime, root.Header.Time+1+protocol.Timestamp(random.IntN(6000)))
	ledger.Append(time, ledger.BuildNext(time, entries...).Block.Entries...)
}

// checkLightClientView compares what the state and its objects tell a unit with the snapshot of result.
func checkLightClientView(t *testing.T, ledger *testchain.Ledger, result *chain.Result) {
	root := result.Snapshot
	sampledTasks := map[protocol.PublicKey]protocol.TaskName{}
	directory := testutil.RequireValue(root.State.LoadTaskDirectory(ledger.GetObject))
	for _, view := range root.ListTasks() {
		loaded := testutil.RequireValue(root.State.LoadTask(view.State.Task, ledger.GetObject))
		testutil.RequireEqual(t, "view", protocol.Encode(loaded), protocol.Encode(&view.State))
		testutil.RequireEqual(t, "config", loaded.Config, protocol.HashValue(view.Config))
		nextConfig := testutil.RequireValue(ledger.GetObject(loaded.GetNextConfig(root.Governance)))
		testutil.RequireEqual(t, "next config", nextConfig, protocol.Encode(view.GetNextSettings().Config))
		if view.GetTaskSpec().Status != protocol.TaskRemoved {
			testutil.RequireEqual(t, "tag", root.State.GetReleaseTag(directory, loaded.Task),
				loaded.ComputeReleaseTag())
		}
		if loaded.Round.Number < root.State.Round.Number {
			continue
		}
		for _, key := range view.Sample {
			isEligible := testutil.RequireValue(view.GetTaskSpec().IsEligible(key, ledger.GetObject))
			if other, isTaken := sampledTasks[key]; isTaken || !isEligible {
				t.Fatalf("task %s samples unit %s, which is not eligible or is sampled by %s", loaded.Task, key, other)
			}
			sampledTasks[key] = loaded.Task
		}
	}
	for _, unit := range root.Units.Active {
		if !result.HasOpenedRound || root.State.SampleUnits != (protocol.Hash{}) {
			break
		}
		expected, isExpected := sampledTasks[unit.Key]
		name, isSampled, err := root.State.FindSampledTask(unit.Key, ledger.GetObject)
		if err != nil || isSampled != isExpected || isSampled && name != expected {
			t.Fatalf("unit finds task %s, %t, %v; expected %s, %t", name, isSampled, err, expected, isExpected)
		}
	}
}

// checkAnnouncement requires that the opening block of result samples the units that parent has announced.
func checkAnnouncement(t *testing.T, ledger *testchain.Ledger, parent *chain.Snapshot, result *chain.Result) {
	for _, unit := range parent.Units.Active {
		expected, isExpected, err := parent.State.FindNextSampledTask(unit.Key, ledger.GetObject)
		announced, isAnnounced := parent.FindNextSampledTask(unit.Key)
		testutil.RequireEqual(t, "announcement", []any{announced, isAnnounced, nil}, []any{expected, isExpected, err})
		isOpen := result.Snapshot.SelectTask(expected).State.Round.Phase == protocol.PhaseOpen
		if name, isSampled := result.Snapshot.FindSampledTask(unit.Key); isSampled != (isExpected && isOpen) ||
			isSampled && name != expected {
			t.Fatalf("unit has task %s, %t; announced was %s, %t", name, isSampled, expected, isExpected)
		}
	}
}

func TestRandomTaskHistoriesKeepTheirInvariants(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 40,
			Config: testchain.NewConfig(4)}))
		ledger.DrawsDelays = seed >= 8
		var restored *chain.Chain
		var lastOpening *chain.Snapshot
		nextRounds, pendingUpdates := map[protocol.TaskName]uint64{}, map[protocol.TaskName]uint32{}
		for range 300 {
			parent := ledger.Chain.GetSnapshot()
			appendRandomTaskBlock(ledger, random)
			result := ledger.Results[len(ledger.Results)-1]
			if restored != nil {
				restored.Commit(testutil.RequireValue(restored.Verify(result.Block, chain.TrustEntrySignatures)))
			}
			checkLightClientView(t, ledger, result)
			for _, update := range result.Updates {
				pendingUpdates[update.GetTask()]++
			}
			for _, summary := range result.AllSummaries {
				testutil.RequireEqual(t, "first round", summary.FirstRound, max(1, nextRounds[summary.Task]))
				testutil.RequireEqual(t, "committed count", summary.CommittedCount, pendingUpdates[summary.Task])
				nextRounds[summary.Task], pendingUpdates[summary.Task] = summary.Round+1, 0
				counts[string(summary.Outcome)+string(summary.Reason)]++
			}
			if result.HasClosedRound {
				checkAbsenceProofs(t, ledger, result)
			}
			if !result.HasOpenedRound {
				continue
			}
			for _, view := range result.Snapshot.ListTasks() {
				testutil.RequireEqual(t, "round after the summaries", view.State.Round.Number,
					max(1, nextRounds[view.State.Task]))
				counts[string(view.State.Round.Phase)]++
			}
			if lastOpening != nil && lastOpening.State.Governance == result.Snapshot.State.Governance &&
				len(parent.State.Tasks.Overdue) == 0 {
				checkAnnouncement(t, ledger, parent, result)
				counts["announced"]++
			}
			restored = testutil.RequireValue(chain.Restore(ledger.Network, &result.Block.Header, ledger.GetObject))
			lastOpening = result.Snapshot
		}
	}
	for _, name := range []string{"aggregated", "voidskipped", "voidabandoned", "voidtoo_few_updates", "aggregating",
		"idle", "announced"} {
		if counts[name] < 5 {
			t.Errorf("case %s occurred %d times, expected at least 5", name, counts[name])
		}
	}
}

func checkAbsenceProofs(t *testing.T, ledger *testchain.Ledger, result *chain.Result) {
	size, round := result.Block.Header.Height+1, result.Snapshot.State.ClosedRound
	closing, gaps := ledger.GetHeaderProof(size-1, size), checkpoint.NewGapTree(result.Manifests...)
	for _, unit := range ledger.Network.Genesis.Units {
		hasUpdate := slices.ContainsFunc(result.Manifests, func(m *protocol.Manifest) bool {
			return m.FindUpdate(unit.Key) != nil
		})
		proof, err := checkpoint.ProveAbsence(closing, gaps, unit.Key)
		if err == nil {
			_, err = checkpoint.VerifyAbsence(proof, round, unit.Key, ledger.Log.GetCheckpoint())
		}
		testutil.RequireEqual(t, "absence is proven", err == nil, !hasUpdate)
	}
}

func newRandomTaskLedger() *testchain.Ledger {
	ledger, _, _ := newExperiment()
	for random := rand.New(rand.NewPCG(1, 0)); len(ledger.Blocks) < 60 ||
		len(ledger.GetView().State.Tasks.Overdue) == 0; {
		appendRandomTaskBlock(ledger, random)
	}
	return ledger
}

func FuzzVerifyBlockWithTasks(f *testing.F) { fuzzBlocks(f, newRandomTaskLedger()) }

// Colluding validators can sign any state, so no object of a starting point may cause a panic. The input replaces one
// object, and the hashes that lead to it are computed again.
func FuzzRestoreWithTasks(f *testing.F) {
	ledger := newRandomTaskLedger()
	opening := ledger.Results[ledger.Chain.GetSnapshot().State.Round.OpenHeight].Snapshot
	statesHash := opening.State.Tasks.States
	hashes := append([]protocol.Hash{opening.Header.State, opening.State.Tasks.Directory, statesHash},
		testutil.RequireValue(chain.LoadObject[protocol.TaskStates](ledger.GetObject, statesHash)).States...)
	for index, hash := range hashes {
		f.Add(uint8(index), ledger.Objects[hash])
		for _, texts := range [][2]string{{"aa", "ax"}, {"dopen", "kaggregating"}, {"kaggregating", "dopen"},
			{"dopen", "ggenesis"}} {
			// Each is an encoded text string, whose first byte holds its length.
			f.Add(uint8(index), bytes.ReplaceAll(ledger.Objects[hash], []byte(texts[0]), []byte(texts[1])))
		}
	}
	f.Fuzz(func(_ *testing.T, index uint8, data []byte) {
		forged, header := map[protocol.Hash][]byte{}, opening.Header
		for oldHash, parents := hashes[int(index)%len(hashes)], []protocol.Hash{statesHash, header.State}; ; {
			newHash := protocol.HashBytes(data)
			forged[newHash] = data
			position := slices.IndexFunc(parents, func(hash protocol.Hash) bool {
				return bytes.Contains(ledger.Objects[hash], oldHash[:])
			})
			if position < 0 {
				header.State = newHash
				break
			}
			data, oldHash = bytes.ReplaceAll(ledger.Objects[parents[position]], oldHash[:], newHash[:]),
				parents[position]
		}
		source := func(hash protocol.Hash) ([]byte, error) {
			if object, isForged := forged[hash]; isForged {
				return object, nil
			}
			return ledger.GetObject(hash)
		}
		restored, err := chain.Restore(ledger.Network, &header, source)
		if err != nil {
			return
		}
		for _, unit := range opening.Units.Active {
			_, _, _ = restored.GetSnapshot().State.FindSampledTask(unit.Key, source) // It may fail.
			restored.GetSnapshot().FindNextSampledTask(unit.Key)
		}
		for _, delay := range []protocol.Timestamp{1, 30_000, 30_000} {
			snapshot := restored.GetSnapshot()
			var entries []protocol.Entry
			for _, view := range snapshot.ListTasks() {
				view.GetReleaseInterval()
			}
			for _, block := range ledger.Blocks[opening.Header.Height+1:] {
				entries = append(entries, block.Block.Entries...)
			}
			restored.Commit(restored.Build(entries, snapshot.Header.Time+delay, 0, ledger.ValidatorKeys[0]))
		}
	})
}
