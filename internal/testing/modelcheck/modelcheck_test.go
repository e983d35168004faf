package modelcheck

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var isLarge = flag.Bool("large", false, "also search the larger bounds, which takes minutes and several GB")

func requireViolation(t *testing.T, result Result) {
	t.Helper()
	if result.Trace == nil {
		t.Fatalf("none of %d states is a violation, expected one", result.StateCount)
	}
	t.Logf("violation among %d states: %s", result.StateCount, strings.Join(result.Trace, ", "))
}

func TestViewsCannotFork(t *testing.T) {
	for _, count := range []int{4, 5, 6, 7, 10, 16} {
		result := ViewModel{ValidatorCount: count}.FindFork()
		if result.Trace != nil {
			t.Fatalf("%d validators fork after: %s", count, strings.Join(result.Trace, ", "))
		}
		t.Logf("%d validators: %d states", count, result.StateCount)
		requireViolation(t, ViewModel{ValidatorCount: count, CanCommitAfterTimeout: true}.FindFork())
		requireViolation(t, ViewModel{ValidatorCount: count, CanIgnorePrepared: true}.FindFork())
	}
}

func TestSmallQuorumForksAtFiveAndSixValidators(t *testing.T) {
	for _, count := range []int{5, 6} {
		requireViolation(t, ViewModel{ValidatorCount: count, HasSmallQuorum: true}.FindFork())
		model := RestartModel{Rule: RuleSmallQuorum, ValidatorCount: count, LastHeight: 1}
		requireViolation(t, model.FindFork())
	}
}

func TestRestartRuleOfFirstReleaseForksOnlyAcrossAKeyChange(t *testing.T) {
	t.Parallel()
	model := RestartModel{Rule: RuleFixedAbstention, ValidatorCount: 7, LastHeight: 3, LostDiskCount: 1}
	if result := model.FindDoubleVote(); result.Trace != nil {
		t.Fatalf("double vote without a key change after: %s", strings.Join(result.Trace, ", "))
	}
	model.Changes = []KeyChange{{Height: 1}}
	requireViolation(t, model.FindFork())
}

func TestEachPartOfTheRestartRuleIsNeeded(t *testing.T) {
	for name, model := range map[string]RestartModel{
		"set of the block":   {Rule: RuleSnapshotQuorum, LastHeight: 4, Changes: []KeyChange{{Height: 2}}, LedgerReplacementCount: 1},
		"two heights":        {Rule: RuleShortAbstention, LastHeight: 2},
		"second round":       {Rule: RuleNoConfirmation, LastHeight: 3, Changes: []KeyChange{{Height: 2}}, CanLeakKey: true},
		"ledger below votes": {Rule: RuleRebuiltResponds, LastHeight: 3, LedgerReplacementCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model.ValidatorCount, model.LostDiskCount = 4, 1
			requireViolation(t, model.FindDoubleVote())
		})
	}
}

// listSchedules returns, up to symmetry, every sequence of at most maxLength changes below lastHeight.
func listSchedules(lastHeight uint8, maxLength int) [][]KeyChange {
	schedules := [][]KeyChange{nil}
	for first := uint8(1); first < lastHeight; first++ {
		schedules = append(schedules, []KeyChange{{Height: first}})
		for second := first; second < lastHeight && maxLength > 1; second++ {
			schedules = append(schedules, []KeyChange{{Height: first}, {Height: second, DepotIndex: 1}})
			if second > first {
				schedules = append(schedules, []KeyChange{{Height: first}, {Height: second}})
			}
		}
	}
	return schedules
}

func TestNoHonestKeyVotesTwice(t *testing.T) {
	type bounds struct {
		validatorCount, changeCount                   int
		height, lostDiskCount, ledgerReplacementCount uint8
	}
	allBounds := []bounds{{7, 1, 3, 1, 0}, {4, 1, 4, 1, 1}, {4, 2, 3, 1, 0}, {4, 1, 3, 2, 0}, {5, 1, 3, 1, 0}, {6, 1, 3, 1, 0}}
	if *isLarge {
		allBounds = append(allBounds, bounds{7, 1, 4, 1, 0}, bounds{4, 2, 4, 1, 0}, bounds{4, 1, 4, 2, 0}, bounds{4, 1, 3, 3, 0},
			bounds{10, 1, 3, 1, 0}, bounds{16, 1, 2, 1, 0})
	}
	for _, limit := range allBounds {
		t.Run(fmt.Sprintf("%+v", limit), func(t *testing.T) {
			t.Parallel()
			stateCount := 0
			for height := uint8(1); height <= limit.height; height++ {
				for _, changes := range listSchedules(height, limit.changeCount) {
					model := RestartModel{
						ValidatorCount: limit.validatorCount, LastHeight: height, Changes: changes, CanLeakKey: len(changes) > 0,
						LostDiskCount: limit.lostDiskCount, LedgerReplacementCount: limit.ledgerReplacementCount,
					}
					result := model.FindDoubleVote()
					if stateCount += result.StateCount; result.Trace != nil {
						t.Fatalf("%+v has a double vote after: %s", model, strings.Join(result.Trace, ", "))
					}
				}
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestRestoredKeyIgnoresEvidenceOnlyAboveItsForgottenVotes(t *testing.T) {
	type bounds struct {
		validatorCount, changeCount    int
		height, ledgerReplacementCount uint8
	}
	allBounds := []bounds{{7, 1, 3, 0}, {4, 1, 4, 0}, {4, 2, 3, 0}, {4, 1, 3, 1}}
	if *isLarge {
		allBounds = append(allBounds, bounds{4, 1, 4, 1})
	}
	for _, limit := range allBounds {
		t.Run(fmt.Sprintf("%+v", limit), func(t *testing.T) {
			t.Parallel()
			stateCount := 0
			for _, changes := range listSchedules(limit.height, limit.changeCount) {
				model := RestartModel{
					ValidatorCount: limit.validatorCount, LastHeight: limit.height, Changes: changes, CanLeakKey: len(changes) > 0,
					CanRestoreBackup: true, LedgerReplacementCount: limit.ledgerReplacementCount,
				}
				result := model.FindIgnoredEvidence(true)
				if stateCount += result.StateCount; result.Trace != nil {
					t.Fatalf("%+v ignores evidence early after: %s", model, strings.Join(result.Trace, ", "))
				}
				if changes == nil { // Otherwise unrecorded votes of a running key could stop it at any time.
					requireViolation(t, model.FindIgnoredEvidence(false))
				}
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEachPartOfTheEvidenceRuleIsNeeded(t *testing.T) {
	for name, model := range map[string]RestartModel{
		"two heights":  {Rule: RuleShortAbstention, LastHeight: 2},
		"second round": {Rule: RuleNoConfirmation, LastHeight: 3, Changes: []KeyChange{{Height: 2}}, CanLeakKey: true},
	} {
		t.Run(name, func(t *testing.T) {
			model.ValidatorCount, model.CanRestoreBackup = 4, true
			requireViolation(t, model.FindIgnoredEvidence(true))
		})
	}
}

func TestVoteLogForgetsNoSentVoteAndSurvivesPowerLosses(t *testing.T) {
	for _, result := range []Result{VoteLogModel{}.FindForgottenVote(), VoteLogModel{}.FindFalseDamage()} {
		if result.Trace != nil {
			t.Fatalf("violation after: %s", strings.Join(result.Trace, ", "))
		}
		t.Logf("%d states", result.StateCount)
	}
	requireViolation(t, VoteLogModel{CanSendBeforeHeaderSync: true}.FindForgottenVote())
	requireViolation(t, VoteLogModel{CanOpenWithoutRewrite: true}.FindForgottenVote())
	requireViolation(t, VoteLogModel{CanWriteHeaderBeforeFrameSync: true}.FindFalseDamage())
}
