package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func requireViolation(t *testing.T, run *testRun, rule Rule, fragment string) {
	t.Helper()
	violations := Check(run.Record).Violations
	if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == rule && strings.Contains(v.Message, fragment) }) {
		t.Errorf("expected a violation of rule %q with %q, found %q", rule, fragment, violations)
	}
}

func TestHonestRunHasNoViolation(t *testing.T) {
	run := recordRun(t, buildLedger(), nil, time.Minute)
	// Two outages at a time, and a third that ends before the block that follows it, are legal.
	run.addOutages(0, run.getBlockTime(1).Add(-time.Hour), run.getBlockTime(1).Add(time.Hour), 2)
	run.addOutages(2, run.getBlockTime(3), run.getBlockTime(4), 1)
	result := Check(run.Record)
	if len(result.Violations) > 0 {
		t.Errorf("violations: %q", result.Violations)
	}
	const updateCount = 5*5 + 3
	blockCount := len(run.ledger.Blocks)
	expected := Coverage{
		BlockCount: blockCount, HeadCount: result.Coverage.HeadCount, ReceiptCount: updateCount, DownloadCount: updateCount,
		ReplicaCount: quorumSize * updateCount, RecomputedModelCount: 4, OutageCount: 3,
	}
	if result.Coverage != expected || expected.HeadCount < blockCount {
		t.Errorf("coverage is %+v, expected %+v", result.Coverage, expected)
	}
}

func (r *testRun) addOutages(firstDepot int, start, end time.Time, count int) {
	for index := range count {
		r.addEvent(Event{Kind: KindOutage, Depot: firstDepot + index, InvokedAt: start, ReturnedAt: end}, nil)
	}
}

// delayFinalProbe makes the network idle for two minutes before the final probe.
func (r *testRun) delayFinalProbe() {
	for _, event := range r.listEvents(KindStoreLedger) {
		event.InvokedAt = event.InvokedAt.Add(2 * time.Minute)
	}
}

func (r *testRun) failBlobProbes(count int, isFinal bool) {
	probes := r.listEvents(KindStoreBlob)
	first := *probes[0]
	for _, probe := range slices.DeleteFunc(probes, func(e *Event) bool { return e.Round != first.Round || e.Key != first.Key })[:count] {
		probe.Failure, probe.IsRefusal, probe.IsFinal = "not_found", true, isFinal
	}
}

// In the ledger of buildLedger, block 1 opens round 1, blocks 2 and 3 hold its updates, block 4 is
// its cutoff and block 5 finishes it.
var recordDefects = []struct {
	rule     Rule
	fragment string
	edit     func(*testRun)
}{
	{RuleReceipt, "did not offer", func(r *testRun) { r.listEvents(KindReceipt)[0].Client = "another unit" }},
	{RuleReceipt, "entry proof", func(r *testRun) { r.editFirstReceipt(func(v *receipt) { v.EntryIndex++ }) }},
	{RuleReceipt, "header proof", func(r *testRun) { r.editFirstReceipt(func(v *receipt) { v.HeaderProof = nil }) }},
	{RuleReceipt, "not in the chain", func(r *testRun) { r.editBlock(2, func(v *committedBlock) { v.Block.Header.Proposer++ }) }},
	{RuleReceipt, "manifest lacks", func(r *testRun) { r.editManifest(0, func(v *manifest) { v.Updates = v.Updates[1:] }) }},
	{RuleClosing, "which is committed", func(r *testRun) {
		r.addEvent(Event{Kind: KindClosing, ReturnedAt: r.getBlockTime(4)}, readBody[envelope](r, r.listEvents(KindOffer)[0].Hash))
	}},
	{RuleClosing, "while it was open", func(r *testRun) {
		r.addEvent(Event{Kind: KindClosing, ReturnedAt: r.getBlockTime(2)}, envelope{Round: 1})
	}},
	{RuleAvailability, "below the threshold of 5", func(r *testRun) {
		r.editFirstUpdate(func(v *availabilityCertificate) { v.Attestations.dropLastSignature() })
	}},
	{RuleAvailability, "signature of depot", func(r *testRun) { r.editFirstUpdate(func(v *availabilityCertificate) { v.SquaredNorms[0]++ }) }},
	{RuleAvailability, "unit's signature", func(r *testRun) { r.editFirstUpdate(func(v *availabilityCertificate) { v.Signed.Envelope.Loss++ }) }},
	{RuleAvailability, "not sampled", func(r *testRun) { r.editFirstUpdate(func(v *availabilityCertificate) { v.Signed.Envelope.Unit[0]++ }) }},
	{RuleAvailability, "another round", func(r *testRun) { r.editFirstUpdate(func(v *availabilityCertificate) { v.Signed.Envelope.Round++ }) }},
	{RuleAvailability, "second update", func(r *testRun) { r.editBlock(2, func(v *committedBlock) { v.Block.Entries[1] = v.Block.Entries[0] }) }},
	{RuleRetention, "retains blobs from round 2", func(r *testRun) { r.editState(5, func(v *state) { v.BlobsRetainedFrom = 2 }) }},
	{RuleContent, "1 of 5 probed holders", func(r *testRun) { r.failBlobProbes(1, true) }},
	{RuleContent, "5 of 5 probed holders", func(r *testRun) { r.failBlobProbes(5, false) }},
	{RuleContent, "other bytes than the blob", func(r *testRun) { r.listEvents(KindStoreBlob)[0].Hash[0]++ }},
	{RuleContent, "other bytes than the model", func(r *testRun) { r.listEvents(KindStoreModel)[0].Hash[0]++ }},
	{RuleContent, "retained model file", func(r *testRun) { r.listEvents(KindStoreModel)[0].Failure = "not_found" }},

	{RuleSingleChain, "both block", func(r *testRun) {
		fork := readBlock(r, 3)
		fork.Block.Header.TimeMs++
		r.addEvent(Event{Kind: KindStoreBlock, ReturnedAt: r.getBlockTime(3).Add(time.Hour)}, fork)
	}},
	{RuleSingleChain, "does not follow", func(r *testRun) { r.editBlock(3, func(v *committedBlock) { v.Block.Header.Parent[0]++ }) }},
	{RuleSingleChain, "entries_root", func(r *testRun) { r.editBlock(2, func(v *committedBlock) { v.Block.Entries = nil }) }},
	{RuleSingleChain, "genesis file", func(r *testRun) { r.editBlock(0, func(v *committedBlock) { v.Block.Header.Parent[0]++ }) }},
	{RuleSingleChain, "accepted root", func(r *testRun) { r.editFirstReceipt(func(v *receipt) { v.Signed.Checkpoint.Root[0]++ }) }},
	{RuleSingleChain, "does not prove", func(r *testRun) {
		editBody(r, r.listEvents(KindHead)[0].Hash, func(v *head) { v.Last.State.Round.DeadlineMs++ })
	}},
	{RuleSingleChain, "as object", func(r *testRun) { r.listEvents(KindStoreObject)[0].Hash[0]++ }},
	{RuleDurability, "stores end with size 4", func(r *testRun) {
		r.Events = slices.DeleteFunc(r.Events, func(e *Event) bool { return e.Hash == r.getBlockHash(4) })
	}},
	{RuleMonotonicHeight, "size 2 after size 3", func(r *testRun) {
		heads := r.listEvents(KindHead)
		heads[0].Hash, heads[1].Hash = heads[1].Hash, heads[0].Hash
	}},

	{RuleManifest, "4 sampled units", func(r *testRun) { r.editManifest(0, func(v *manifest) { v.Sample = v.Sample[1:] }) }},
	{RuleManifest, "differs", func(r *testRun) { r.editManifest(0, func(v *manifest) { v.Updates[0].Holders++ }) }},
	{RuleExclusion, "the 1 exclusions", func(r *testRun) {
		r.editManifest(1, func(v *manifest) {
			v.Exclusions = slices.DeleteFunc(v.Exclusions, func(e exclusion) bool { return e.Rule == "replayed_content" })
		})
	}},
	{RuleExclusion, "the honest unit", func(r *testRun) {
		for _, offer := range r.listEvents(KindOffer) {
			offer.IsHonest = true
		}
	}},
	{RuleExclusion, "replay_start", func(r *testRun) { r.editState(5, func(v *state) { v.Round.ReplayStart = 2 }) }},
	{RuleExclusion, "without a proposal", func(r *testRun) {
		changed := readBody[config](r, r.ledger.Summaries[0].Config)
		changed.Parameters.L2Bounds[0]++
		r.Bodies[hashValue(changed)] = encode(changed)
		r.editState(5, func(v *state) { v.Config = hashValue(changed) })
	}},
	{RuleNorm, "bytes, expected", func(r *testRun) { r.Bodies[r.listEvents(KindStoreBlob)[0].Hash] = []byte{1} }},
	{RuleModel, "below the threshold of 3", func(r *testRun) {
		r.editBlock(5, func(v *committedBlock) { v.Block.Entries[0].Model.Attestations = multiSignature{} })
	}},
	{RuleModel, "not for the manifest", func(r *testRun) {
		r.editBlock(5, func(v *committedBlock) { v.Block.Entries[0].Model.Statement.Manifest[0]++ })
	}},
	{RuleModel, "not the result of round 1", func(r *testRun) { r.editState(5, func(v *state) { v.Round.BaseModel.Optimizer[0]++ }) }},
	{RuleModel, "do not match the schema", func(r *testRun) { r.Bodies[r.ledger.Network.Genesis.Model.Model] = []byte{1} }},
	{RuleDownload, "base model of round 2", func(r *testRun) { r.listEvents(KindDownload)[0].Round = 2 }},
	{RuleDownload, "base model of round 1", func(r *testRun) {
		r.listEvents(KindDownload)[0].Hash = r.ledger.Results[5].Summaries[0].Model.Quantized
	}},

	{RuleQuorum, "4 signatures are below", func(r *testRun) {
		r.editBlock(3, func(v *committedBlock) { v.Certificate.Signatures.dropLastSignature() })
	}},
	{RuleQuorum, "accepted the checkpoint", func(r *testRun) { r.editFirstReceipt(func(v *receipt) { v.Signed.Signatures.dropLastSignature() }) }},
	{RuleQuorum, "do not match the signers", func(r *testRun) { r.editFirstReceipt(func(v *receipt) { v.Signed.Signatures.Signers |= 1 << 7 }) }},
	{RuleQuorum, "signature of depot 1", func(r *testRun) {
		editBody(r, r.listEvents(KindHead)[0].Hash, func(v *head) { v.Signed.Signatures.Signatures[1] = v.Signed.Signatures.Signatures[0] })
	}},

	{RuleCutoff, "closed=true", func(r *testRun) { r.editBlock(4, func(v *committedBlock) { v.Block.Header.TimeMs-- }) }},
	{RuleCutoff, "closed=false", func(r *testRun) { r.editState(4, func(v *state) { v.Round.Phase = phaseOpen }) }},
	{RuleCutoff, "at or after the cutoff", func(r *testRun) {
		r.editBlock(4, func(v *committedBlock) { v.Block.Entries = readBlock(r, 3).Block.Entries })
	}},
	{RuleCutoff, "the grid gives", func(r *testRun) { r.editState(5, func(v *state) { v.Round.DeadlineMs++ }) }},
	{RuleOutcome, `expected "void" "too_few_updates"`, func(r *testRun) { r.editSummary(2, func(v *summary) { v.Outcome = outcomeAggregated }) }},
	{RuleOutcome, `expected "aggregated"`, func(r *testRun) { r.editSummary(0, func(v *summary) { v.Outcome = outcomeVoid }) }},
	{RuleOutcome, "covers rounds 1 to 2", func(r *testRun) { r.editSummary(1, func(v *summary) { v.FirstRound-- }) }},
	{RuleOutcome, "is current", func(r *testRun) { r.editSummary(5, func(v *summary) { v.Round-- }) }},
	{RuleOutcome, "never opened", func(r *testRun) { r.editSummary(5, func(v *summary) { v.Outcome = outcomeAggregated }) }},
	{RuleOutcome, "differs from the committed one", func(r *testRun) { r.listEvents(KindStoreSummary)[0].Hash[0]++ }},
	{RuleStall, "block 4 was created", func(r *testRun) { r.addOutages(1, r.getBlockTime(3), r.getBlockTime(4).Add(time.Second), 3) }},
	{RuleProgress, "the log stayed", func(r *testRun) {
		r.delayFinalProbe()
		r.addOutages(0, r.getBlockTime(1), r.getBlockTime(len(r.ledger.Blocks)-1).Add(30*time.Second), 3)
	}},

	{RuleRecord, "not recorded", func(r *testRun) { r.listEvents(KindGenesis)[0].Kind = "" }},
	{RuleRecord, "no honest store served the history.manifest", func(r *testRun) { delete(r.Bodies, r.ledger.Summaries[0].Manifest) }},
	{RuleRecord, "malformed", func(r *testRun) { r.Bodies[r.listEvents(KindReceipt)[0].Hash] = []byte{0x80} }},
	{RuleRecord, "no final probe", func(r *testRun) {
		r.Events = slices.DeleteFunc(r.Events, func(e *Event) bool { return e.Kind == KindStoreLedger })
	}},
}

func TestEachRuleDetectsADefectiveRecord(t *testing.T) {
	honestRun := recordRun(t, buildLedger(), nil, time.Minute)
	for _, defect := range recordDefects {
		t.Run(string(defect.rule)+"/"+defect.fragment, func(t *testing.T) {
			run := honestRun.clone()
			defect.edit(run)
			requireViolation(t, run, defect.rule, defect.fragment)
		})
	}
}

func TestFaultsPermitDelays(t *testing.T) {
	run := recordRun(t, buildLedger(), nil, time.Minute)
	run.delayFinalProbe()
	lastTime := run.getBlockTime(len(run.ledger.Blocks) - 1)
	run.addOutages(0, lastTime, lastTime.Add(90*time.Second), 3)
	run.failBlobProbes(maxFaultCount, false)
	if violations := Check(run.Record).Violations; len(violations) > 0 {
		t.Errorf("violations: %q", violations)
	}
}

// TestSignedForgeriesAreDetected covers ledgers whose signatures and hashes are all valid.
func TestSignedForgeriesAreDetected(t *testing.T) {
	for fragment, forgery := range map[string]struct {
		rule  Rule
		round testhistory.Round
	}{
		"its blob has":       {RuleNorm, testhistory.Round{EditNorms: func(_ int, squaredNorms []uint64) { squaredNorms[0]++ }}},
		"bound_reduction 1,": {RuleModel, testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.BoundReduction = 1 }}},
		"its blobs give":     {RuleModel, testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.Quantized = hashes.Model }}},
	} {
		ledger := testhistory.New(testchain.Options{})
		ledger.AppendRound(forgery.round)
		requireViolation(t, recordRun(t, ledger, nil, time.Minute), forgery.rule, fragment)
	}
}

func TestProberRecordsMissingData(t *testing.T) {
	run := recordRun(t, buildLedger(), testhistory.OmitPaths("/v1/rounds/2"), failingProbeTimeout)
	requireViolation(t, run, RuleDurability, "did not serve the whole ledger")
}

func TestExpiredBaseModelIsNotRequired(t *testing.T) {
	ledger := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 2}})
	ledger.AppendRounds(2)
	run := recordRun(t, ledger, testhistory.OmitPaths("/v1/models/"+ledger.Network.Genesis.Model.Model.String()), time.Minute)
	if violations := Check(run.Record).Violations; len(violations) > 0 {
		t.Errorf("violations: %q", violations)
	}
}

func TestExpiredBlobsAreNotRequired(t *testing.T) {
	ledger := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 1}})
	ledger.AppendRounds(3)
	result := Check(recordRun(t, ledger, nil, time.Minute).Record)
	if len(result.Violations) > 0 || result.Coverage.RecomputedModelCount != 1 {
		t.Errorf("result is %+v, expected no violation and one recomputed model", result)
	}
}
