package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// releaseLedger nominates a candidate after rounds 4, 8, and so on, and decides two rounds later.
type releaseLedger struct {
	*testchain.Ledger
	t *testing.T
}

func newReleaseLedger(t *testing.T, version uint64) releaseLedger {
	config := testchain.NewConfig(4)
	config.Parameters.ReleaseInterval = 4
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{
		Version: version, UnitCount: 4, Config: config, Model: testchain.DeriveModel(0), Retention: protocol.Retention{ModelRounds: 5},
	}))
	ledger.AppendNext()
	return releaseLedger{ledger, t}
}

// runUntil finishes the rounds up to lastRound, in which all units report lossRatio.
func (l releaseLedger) runUntil(lastRound uint64, lossRatio float64) *protocol.Summary {
	for l.Chain.GetSnapshot().State.Round.Number <= lastRound {
		l.AppendScoredRound(protocol.NewScore(lossRatio, 1))
	}
	return &l.Results[len(l.Results)-1].Summaries[0]
}

func (l releaseLedger) requireModels(releasedRound, baseRound uint64) {
	l.t.Helper()
	state := &l.Chain.GetSnapshot().State
	if released := state.Release.Released; released.Round != releasedRound || released.Model != testchain.DeriveModel(releasedRound) || l.Objects[released.Config] == nil {
		l.t.Fatalf("released model is %+v, expected that of round %d", released, releasedRound)
	}
	if state.Round.BaseModel != testchain.DeriveModel(baseRound) {
		l.t.Fatalf("base model of round %d is not that of round %d", state.Round.Number, baseRound)
	}
}

func (l releaseLedger) signForcedRelease(round uint64) protocol.Entry {
	model := protocol.RoundModel{Round: round, Model: testchain.DeriveModel(round), Config: l.Chain.GetSnapshot().State.Config}
	return l.SignProposal(protocol.Action{ForceRelease: &model})
}

func (l releaseLedger) replaceModel() {
	l.AppendNext(l.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *l.Chain.GetSnapshot().Config, Model: testchain.DeriveModel(1000)}}))
}

func TestScoresReleaseAndReturnModel(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version2)
	ledger.runUntil(5, 0.9)
	ledger.requireModels(0, 5)
	summary := ledger.runUntil(6, 0.9)
	ledger.requireModels(4, 6)
	expected := protocol.Decision{CandidateRound: 4, Tally: protocol.Tally{SampledCount: 4}, Verdict: protocol.VerdictNoWorse, Effect: protocol.EffectReleased}
	if expected.Tally.LevelCounts[protocol.NewScore(0.9, 1)-protocol.FirstLevelScore] = 4; summary.Decision != expected || summary.Released.Round != 4 {
		t.Errorf("summary records %+v, expected the decision %+v and released round 4", summary.SummaryExtension, expected)
	}
	ledger.runUntil(9, 2)
	restored := testutil.RequireValue(chain.Restore(ledger.Network, &ledger.Chain.GetSnapshot().Header, ledger.GetObject))
	if summary = ledger.runUntil(10, 2); summary.Decision.Effect != protocol.EffectReturned || summary.Released != (protocol.RoundModel{}) {
		t.Errorf("summary records %+v, expected only a return", summary.SummaryExtension)
	}
	ledger.requireModels(4, 4)
	for _, block := range ledger.Blocks[restored.GetSnapshot().Header.Height+1:] {
		restored.Commit(testutil.RequireValue(restored.VerifyCommitted(block, chain.VerifyEntrySignatures)))
	}
}

func TestReplacementIsNeitherReleasedNorUndone(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version2)
	ledger.runUntil(9, 0.9)
	ledger.replaceModel()
	ledger.runUntil(10, 0.9)
	ledger.requireModels(4, 1000)
	if decision := ledger.runUntil(16, 2).Decision; decision.Verdict != protocol.VerdictClearlyWorse {
		t.Errorf("decision is %+v, expected the verdict clearly_worse", decision)
	}
	ledger.requireModels(4, 16)
	ledger.runUntil(20, 0.9)
	ledger.requireModels(18, 20)
}

func TestOperatorsHoldAndForceRelease(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version2)
	ledger.runUntil(5, 0.9)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}))
	ledger.runUntil(6, 0.9)
	ledger.requireModels(0, 6)
	for round, code := range map[uint64]protocol.ErrorCode{0: "", 1: protocol.CodeExpired, 2: "", 7: protocol.CodeInvalidValue} {
		entry := ledger.signForcedRelease(round)
		testchain.RequireCode(t, ledger.Chain.CheckEntry(&entry, ledger.Chain.GetSnapshot().Header.Time+1), code)
	}
	ledger.AppendNext(ledger.signForcedRelease(5))
	if released := ledger.runUntil(7, 0.9).Released; released.Round != 5 {
		t.Errorf("summary records the release %+v, expected round 5", released)
	}
	ledger.runUntil(11, 0.9)
	ledger.requireModels(5, 11)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{}}))
	ledger.runUntil(15, 0.9)
	ledger.requireModels(13, 15)
	schema := protocol.HashValue(&ledger.Chain.GetSnapshot().Config.Schema)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{Round: 12, Model: testchain.DeriveModel(12), Schema: schema}}))
	ledger.runUntil(16, 0.9)
	ledger.requireModels(12, 12)
}

func TestUpgradeReleasesModelInService(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version1)
	ledger.AppendRound(4)
	ledger.replaceModel()
	ledger.activateUpgrade()
	ledger.requireModels(2, 1000)
	ledger.runUntil(14, 2)
	ledger.requireModels(2, 14)
	ledger.runUntil(22, 0.9)
	ledger.requireModels(18, 22)
}

// activateUpgrade finishes the current round, after which version 2 is in force.
func (l releaseLedger) activateUpgrade() {
	l.AppendNext(l.SignProposal(protocol.Action{Upgrade: &protocol.Upgrade{Version: protocol.Version2}}))
	for depotIndex := range uint8(testcommittee.Quorum) {
		l.AppendNext(l.SignProposal(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: depotIndex}}))
	}
	l.AppendRound(4)
}

func TestUpgradeDoesNotReleaseAModelThatARollbackDiscards(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version1)
	ledger.AppendRound(4)
	ledger.AppendRound(4)
	schema := protocol.HashValue(&ledger.Chain.GetSnapshot().Config.Schema)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{Round: 1, Model: testchain.DeriveModel(1), Schema: schema}}))
	ledger.activateUpgrade()
	ledger.requireModels(1, 1)
	// Training cannot return to a model of version 1, but to the first one that scores release.
	testutil.RequireEqual(t, "effect", ledger.runUntil(15, 2).Decision.Effect, protocol.EffectNone)
	ledger.requireModels(1, 15)
	testutil.RequireEqual(t, "effect", ledger.runUntil(23, 0.9).Decision.Effect, protocol.EffectReleased)
	testutil.RequireEqual(t, "effect", ledger.runUntil(31, 2).Decision.Effect, protocol.EffectReturned)
	ledger.requireModels(19, 19)
}

func TestRollbackAtTheUpgradePermitsNoReturnAcrossAReplacement(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version1)
	ledger.AppendRound(4)
	ledger.replaceModel()
	ledger.AppendRound(4)
	ledger.AppendRound(4)
	schema := protocol.HashValue(&ledger.Chain.GetSnapshot().Config.Schema)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{Round: 2, Model: testchain.DeriveModel(2), Schema: schema}}))
	ledger.activateUpgrade()
	ledger.AppendNext(ledger.signForcedRelease(3))
	testutil.RequireEqual(t, "verdict", ledger.runUntil(17, 2).Decision.Verdict, protocol.VerdictClearlyWorse)
	ledger.requireModels(3, 17)
}

func TestReturnDoesNotCrossAReplacementOfVersion1(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version1)
	ledger.replaceModel()
	ledger.AppendRound(4)
	ledger.activateUpgrade()
	ledger.AppendNext(ledger.signForcedRelease(1))
	testutil.RequireEqual(t, "verdict", ledger.runUntil(15, 2).Decision.Verdict, protocol.VerdictClearlyWorse)
	ledger.requireModels(1, 15)
}

func TestEnvelopeScoreIsValidated(t *testing.T) {
	for _, test := range []struct {
		version  uint64
		score    protocol.Score
		expected protocol.ErrorCode
	}{
		{protocol.Version2, protocol.LastLevelScore, ""},
		{protocol.Version2, protocol.LastLevelScore + 1, protocol.CodeInvalidValue},
		{protocol.Version1, protocol.ScoreAbstained, protocol.CodeUnsupportedVersion},
	} {
		ledger := newReleaseLedger(t, test.version)
		envelope := &ledger.CertifyScores(test.score)[0].Update.Envelope.Envelope
		testchain.RequireCode(t, ledger.Chain.GetSnapshot().CheckEnvelope(envelope), test.expected)
	}
}
