package chain_test

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func (l releaseLedger) rollBackModel(round uint64) {
	schema := l.Chain.GetSnapshot().Config.Schema.HashWithoutEncodings()
	l.AppendNext(l.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{Round: round, Model: testchain.DeriveModel(round), Schema: schema}}))
}

func TestProposalsReleaseTheSameModelInOneRoundAsInTwo(t *testing.T) {
	proposals := map[string]func(releaseLedger){
		"rollback 3":      func(l releaseLedger) { l.rollBackModel(3) },
		"rollback 5":      func(l releaseLedger) { l.rollBackModel(5) },
		"force-release 3": func(l releaseLedger) { l.AppendNext(l.signForcedRelease(3)) },
		"force-release 6": func(l releaseLedger) { l.AppendNext(l.signForcedRelease(6)) },
		"replace-model":   releaseLedger.replaceModel,
	}
	for firstName, commitFirst := range proposals {
		for secondName, commitSecond := range proposals {
			var released [2]protocol.RoundModel
			for index := range released {
				ledger := newReleaseLedger(t, protocol.Version2)
				ledger.runUntil(6, 0.9)
				ledger.requireModels(4, 6)
				commitFirst(ledger)
				if index > 0 {
					ledger.AppendCutoff()
				}
				commitSecond(ledger)
				released[index] = ledger.AppendCutoff().Snapshot.State.Release.Released
			}
			if released[0] != released[1] {
				t.Errorf("%s and %s release round %d in one round, expected round %d", firstName, secondName, released[0].Round, released[1].Round)
			}
		}
	}
}

func TestOnlyHeldAndEarlierReleasesOverrideTheStops(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version2)
	requireOverrideRound := func(expected uint64, entries ...protocol.Entry) {
		t.Helper()
		ledger.AppendNext(entries...)
		testutil.RequireEqual(t, "override round", ledger.AppendCutoff().Snapshot.State.Release.OverrideRound, expected)
	}
	ledger.runUntil(6, 0.9)
	requireOverrideRound(0, ledger.signForcedRelease(6))
	ledger.rollBackModel(3)
	requireOverrideRound(8)
	requireOverrideRound(9, ledger.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}))
	requireOverrideRound(9)
	requireOverrideRound(11, ledger.signForcedRelease(5))
	requireOverrideRound(11, ledger.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{}}))
}

func TestUpgradeOverridesTheModelsOfVersion1(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version1)
	ledger.AppendRound(4)
	ledger.activateUpgrade()
	testutil.RequireEqual(t, "override round", ledger.Chain.GetSnapshot().State.Release.OverrideRound, 2)
}

func TestRollbackReplacesTheReleaseOfAnEarlierOneFromVersion4(t *testing.T) {
	// Round 4 is released. A positive step is a rollback to that round, a negative one a forced release, and 0 a replacement.
	for _, testCase := range []struct {
		steps              []int
		version3, version4 uint64
	}{
		{[]int{2, 5}, 2, 4}, {[]int{2, 3}, 2, 3}, {[]int{3, 2}, 2, 2}, {[]int{2, 0}, 2, 2}, {[]int{2, 0, 5}, 2, 4},
		{[]int{-5, 2, 6}, 2, 5}, {[]int{-6, 2, 5}, 2, 5}, {[]int{2, -3, 5}, 3, 3}, {[]int{-2, 5}, 2, 2},
	} {
		for version, expected := range map[uint64]uint64{protocol.Version3: testCase.version3, protocol.Version4: testCase.version4} {
			ledger := newReleaseLedger(t, version)
			ledger.runUntil(6, 0.9)
			for _, step := range testCase.steps {
				switch {
				case step > 0:
					ledger.rollBackModel(uint64(step))
				case step < 0:
					ledger.AppendNext(ledger.signForcedRelease(uint64(-step)))
				default:
					ledger.replaceModel()
				}
			}
			if actual := ledger.AppendCutoff().Snapshot.State.Release.Released.Round; actual != expected {
				t.Errorf("steps %v release round %d in version %d, expected %d", testCase.steps, actual, version, expected)
			}
		}
	}
}

func TestForcedReleaseThatARollbackCanRestoreIsKept(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version4)
	ledger.runUntil(6, 0.9)
	ledger.AppendNext(ledger.signForcedRelease(5))
	ledger.rollBackModel(3)
	kept := ledger.Chain.GetSnapshot().ListReleaseModels()
	ledger.rollBackModel(6)
	if released := ledger.AppendCutoff().Snapshot.State.Release.Released; released.Round != 5 || !slices.Contains(kept, released) {
		t.Errorf("round %d is released, expected round 5 and that stores had kept it", released.Round)
	}
}

func TestHoldChangesTheReleaseTag(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version5)
	ledger.AppendRound(4)
	before := ledger.Chain.GetSnapshot().State
	ledger.AppendNext(ledger.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}))
	after := ledger.AppendCutoff().Snapshot.State
	testutil.RequireEqual(t, "released model", after.Release.Released, before.Release.Released)
	after.Release.Candidate = before.Release.Candidate
	if after.ComputeReleaseTag() == before.ComputeReleaseTag() {
		t.Errorf("tag is %d before and after the hold", after.ComputeReleaseTag())
	}
}
