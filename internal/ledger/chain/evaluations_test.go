package chain_test

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newReviewLedger returns a ledger with five evaluators in round 5, whose candidate is that of round 4.
func newReviewLedger(t *testing.T) releaseLedger {
	ledger := newReleaseLedger(t, protocol.Version5)
	ledger.AppendNext(ledger.SignEvaluators(ledger.ListEvaluators(5)))
	ledger.runUntil(4, 0.9)
	return ledger
}

func (l releaseLedger) requireCode(entry protocol.Entry, expected protocol.ErrorCode) {
	l.t.Helper()
	snapshot := l.Chain.GetSnapshot()
	err := l.Chain.CheckEntry(&entry, snapshot.Header.Time+1)
	if err == nil {
		err = chain.VerifyEntrySignatures(snapshot.NetworkID, snapshot.StoreKeys, &entry)
	}
	testchain.RequireCode(l.t, err, expected)
}

func (l releaseLedger) requireDecision(round uint64, effect protocol.Effect, review protocol.Review) {
	l.t.Helper()
	if summary := l.runUntil(round, 0.9); summary.Decision.Effect != effect || summary.Review != review {
		l.t.Fatalf("round %d has effect %q and %+v, expected %q and %+v", round, summary.Decision.Effect, summary.Review,
			effect, review)
	}
}

func TestReleaseNeedsOneMoreApprovalThanFaultyDepots(t *testing.T) {
	ledger := newReviewLedger(t)
	ledger.AppendNext(append(ledger.SignEvaluations(true, 0, 1), ledger.SignEvaluations(false, 2)...)...)
	ledger.requireDecision(6, protocol.EffectUnapproved, protocol.Review{Approvals: 0b11, Rejections: 0b100, Missing: 0b11000})
	ledger.requireModels(0, 6)

	// The approvals of the previous candidate do not count, and two rejections block nothing.
	ledger.runUntil(8, 0.9)
	ledger.AppendNext(ledger.SignEvaluations(true, 2)...)
	ledger.requireDecision(10, protocol.EffectUnapproved, protocol.Review{Approvals: 0b100, Missing: 0b11011})
	ledger.runUntil(12, 0.9)
	ledger.AppendNext(append(ledger.SignEvaluations(false, 0, 1), ledger.SignEvaluations(true, 2, 3)...)...)
	ledger.runUntil(13, 0.9)
	restored := testutil.RequireValue(chain.Restore(ledger.Network, &ledger.Chain.GetSnapshot().Header, ledger.GetObject))
	ledger.AppendNext(ledger.SignEvaluations(true, 4)...)
	ledger.requireDecision(14, protocol.EffectReleased, protocol.Review{Approvals: 0b11100, Rejections: 0b11})
	ledger.requireModels(12, 14)
	for _, block := range ledger.Blocks[restored.GetSnapshot().Header.Height+1:] {
		restored.Commit(testutil.RequireValue(restored.VerifyCommitted(block, chain.VerifyEntrySignatures)))
	}
}

func TestApprovalsNeitherReleaseNorPreventReturn(t *testing.T) {
	ledger := newReviewLedger(t)
	ledger.AppendNext(ledger.SignEvaluations(true, 0, 1, 2)...)
	ledger.runUntil(8, 0.9)
	ledger.AppendNext(ledger.SignEvaluations(true, 0, 1, 2, 3, 4)...)
	if decision := ledger.runUntil(10, 2).Decision; decision.Effect != protocol.EffectReturned {
		t.Errorf("decision is %+v, expected a return", decision)
	}
	ledger.requireModels(4, 4)
}

func TestEvaluationIsBoundToItsSubject(t *testing.T) {
	ledger := newReviewLedger(t)
	ledger.AppendNext(ledger.SignEvaluations(false, 0)...)
	ledger.requireCode(ledger.SignEvaluations(true, 1)[0], "")
	ledger.requireCode(ledger.SignEvaluations(true, 0)[0], protocol.CodeDuplicateUpdate)
	ledger.requireCode(ledger.SignEvaluations(true, 5)[0], protocol.CodeForbidden)
	for _, testCase := range []struct {
		modify   func(*protocol.Evaluation)
		expected protocol.ErrorCode
	}{
		{func(e *protocol.Evaluation) { e.Task = "other" }, protocol.CodeNotFound},
		{func(e *protocol.Evaluation) { e.Candidate.Round++ }, protocol.CodeRoundClosed},
		{func(e *protocol.Evaluation) { e.Candidate.Model.Quantized[0]++ }, protocol.CodeRoundClosed},
		{func(e *protocol.Evaluation) { e.Baseline.Model.Model[0]++ }, protocol.CodeRoundClosed},
		{func(e *protocol.Evaluation) { e.Key = protocol.PublicKey{} }, protocol.CodeForbidden},
		{func(e *protocol.Evaluation) { e.Key = ledger.ListEvaluators(3)[2].Key }, protocol.CodeInvalidSignature},
		{func(e *protocol.Evaluation) { e.IsApproved = false }, protocol.CodeInvalidSignature},
	} {
		entry := ledger.SignEvaluations(true, 1)[0]
		testCase.modify(&entry.Evaluation.Evaluation)
		ledger.requireCode(entry, testCase.expected)
	}
	foreign := protocol.SignEvaluation(protocol.Hash{1}, testchain.DeriveEvaluatorKey(1), &ledger.GetView().State, true)
	ledger.requireCode(protocol.Entry{Evaluation: foreign}, protocol.CodeInvalidSignature)
	late := ledger.SignEvaluations(true, 1)[0]
	ledger.runUntil(6, 0.9)
	ledger.requireCode(late, protocol.CodeRoundClosed)
	ledger.requireCode(ledger.SignEvaluations(true, 1)[0], protocol.CodeRoundClosed)
}

func TestEvaluatorsOfEachTaskAreSeparate(t *testing.T) {
	ledger := newReviewLedger(t)
	parameters := ledger.GetView().Config.Parameters
	parameters.SampleSize, parameters.MinUpdates = 2, 1
	ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	config := protocol.Config{Parameters: parameters, Schema: ledger.GetView().Config.Schema}
	ledger.AppendNext(ledger.SignAddTask("other", protocol.AddTask{Config: config, Model: testchain.DeriveModel(0)}))
	other := ledger.SelectTask("other")
	for other.GetView() == nil || !other.GetView().State.Release.HasCandidate() {
		ledger.AppendRound(2)
	}
	expected := ledger.GetView().State.Release.Review
	ledger.AppendNext(other.SignEvaluations(true, 0, 1, 2)...)
	if actual := ledger.GetView().State.Release.Review; actual != expected || other.GetView().State.Release.Review.Approvals != 0b111 {
		t.Errorf("default has %+v and other %+v, expected approvals only for other", actual, other.GetView().State.Release.Review)
	}
}

func TestVerdictLastsOnlyAsLongAsItsKey(t *testing.T) {
	rotatedKey := testchain.DeriveKey("rotated", 0)
	for name, change := range map[string]func(releaseLedger){
		"rotation": func(l releaseLedger) {
			evaluators := l.ListEvaluators(5)
			evaluators[0].Key = rotatedKey.GetPublicKey()
			l.AppendNext(l.SignEvaluators(evaluators))
		},
		"replaced operator": func(l releaseLedger) {
			depot := l.DeriveDepot("successor")
			depot.Name = l.GetView().Roster[0].Name
			l.AppendNext(l.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{Depot: depot}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newReviewLedger(t)
			ledger.AppendNext(ledger.SignEvaluations(true, 0, 1, 2)...)
			change(ledger)
			ledger.runUntil(5, 0.9)
			ledger.requireCode(ledger.SignEvaluations(true, 0)[0], protocol.CodeForbidden)
			expected := protocol.Review{Approvals: 0b110, Missing: 0b11000}
			if name == "rotation" {
				expected.Missing = 0b11001
				signed := protocol.SignEvaluation(ledger.Network.ID, rotatedKey, &ledger.GetView().State, true)
				ledger.requireCode(protocol.Entry{Evaluation: signed}, "")
			}
			ledger.requireDecision(6, protocol.EffectUnapproved, expected)
			// A list that has lost a depot blocks no other change.
			parameters := ledger.GetView().Config.Parameters
			parameters.ReleaseInterval++
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
		})
	}
}

func TestRequiredApprovalsFollowCommittee(t *testing.T) {
	ledger := newReviewLedger(t)
	for _, name := range []string{"eighth", "ninth", "tenth"} {
		ledger.AppendDepotChange(ledger.SignDepotAddition(name))
		ledger.runUntil(ledger.GetView().State.Round.Number+1, 0.9)
	}
	for _, depotIndexes := range [][]int{{0, 1, 2}, {0, 1, 2, 3}} {
		for ledger.GetView().State.Release.Candidate.DownloadRounds == 0 {
			ledger.AppendScoredRound(protocol.NewScore(0.9, 1))
		}
		ledger.AppendNext(ledger.SignEvaluations(true, depotIndexes...)...)
		summary := ledger.runUntil(ledger.GetView().State.Round.Number+1, 0.9)
		if isReleased := summary.Decision.Effect == protocol.EffectReleased; isReleased != (len(depotIndexes) == 4) {
			t.Errorf("%d approvals among %d depots have the effect %q", len(depotIndexes), ledger.GetView().GetCommittee().Len(),
				summary.Decision.Effect)
		}
	}
}

func TestOperatorsNeedNoApproval(t *testing.T) {
	for name, propose := range map[string]func(releaseLedger){
		"force":   func(l releaseLedger) { l.AppendNext(l.signForcedRelease(3)) },
		"replace": releaseLedger.replaceModel,
	} {
		ledger := newReviewLedger(t)
		pending := ledger.SignEvaluations(true, 3)[0]
		ledger.AppendNext(ledger.SignEvaluations(true, 0, 1, 2)...)
		propose(ledger)
		ledger.runUntil(6, 0.9)
		ledger.requireCode(pending, protocol.CodeRoundClosed)
		expected := map[string][2]uint64{"force": {3, 5}}[name]
		if state := ledger.GetView().State.Release; [2]uint64{state.Released.Round, state.ForcedRound} != expected {
			t.Errorf("%s: released and forced rounds are %d and %d, expected %v", name, state.Released.Round, state.ForcedRound, expected)
		}
	}
}

func TestInvalidEvaluatorListsAreRefused(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version5)
	valid := ledger.ListEvaluators(6)
	for _, modify := range []func(*protocol.Evaluator){
		func(e *protocol.Evaluator) { *e = valid[0] },
		func(e *protocol.Evaluator) { e.Depot, e.OperatorKey = valid[0].Depot, valid[0].OperatorKey },
		func(e *protocol.Evaluator) { e.Depot = "unknown" },
		func(e *protocol.Evaluator) { e.OperatorKey = valid[0].OperatorKey },
		func(e *protocol.Evaluator) { e.Key = valid[0].Key },
		func(e *protocol.Evaluator) { e.Key = protocol.PublicKey{} },
		func(e *protocol.Evaluator) { e.Key = protocol.PublicKey{1} },
		func(e *protocol.Evaluator) { e.Key = protocol.PublicKey{2} }, // It encodes no point.
	} {
		for _, index := range []int{0, 5} {
			evaluators, invalid := slices.Clone(valid[:5]), valid[5]
			modify(&invalid)
			ledger.requireCode(ledger.SignEvaluators(slices.Insert(evaluators, index, invalid)), protocol.CodeInvalidValue)
		}
	}
	ledger.requireCode(ledger.SignEvaluators(valid[:4]), protocol.CodeInvalidValue)
	config := *ledger.GetView().Config
	config.Parameters.Evaluators = valid[:4]
	ledger.requireCode(ledger.SignAddTask("other", protocol.AddTask{Config: config}), protocol.CodeInvalidValue)
	genesis := ledger.Network.Genesis
	genesis.Config = config
	testchain.RequireCode(t, genesis.Validate(), protocol.CodeInvalidValue)
}

func TestVersion4HasNoEvaluators(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version4)
	ledger.runUntil(4, 0.9)
	ledger.requireCode(ledger.SignEvaluators(ledger.ListEvaluators(5)), protocol.CodeUnsupportedVersion)
	ledger.requireCode(ledger.SignEvaluations(true, 0)[0], protocol.CodeUnsupportedVersion)
}
