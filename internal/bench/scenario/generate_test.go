package scenario

import (
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestGeneratedScenariosAreValidAndPairEveryProposalWithEveryFault(t *testing.T) {
	pairs := map[[2]Action]bool{}
	for seed := range uint32(300) {
		var running Action
		for _, fault := range testutil.RequireValue(Parse("generated", testutil.RequireValue(Generate(seed)))).Faults {
			if fault.isProposal() {
				pairs[[2]Action{running, fault.Action}] = true
			} else {
				running = fault.Action
			}
		}
	}
	testutil.RequireEqual(t, "number of pairs", len(pairs), len(randomActions)*len(proposalActions))
	testutil.RequireEqual(t, "repetition", slices.Equal(testutil.RequireValue(Generate(1)), testutil.RequireValue(Generate(1))), true)
}

func TestGeneratedByzantineFaultEndsBeforeTheRoundsThatMustAggregate(t *testing.T) {
	for seed := range uint32(300) {
		generated := testutil.RequireValue(Parse("generated", testutil.RequireValue(Generate(seed))))
		outcomes := generated.Checks.ExpectedOutcomes
		firstOrdinal := 1 + slices.Index(outcomes, protocol.OutcomeAggregated)
		testutil.RequireEqual(t, "rounds that must aggregate", 1+generated.Rounds.Count-firstOrdinal, 3)
		for _, fault := range generated.Faults {
			if fault.Action == ActionByzantine && Seconds(firstOrdinal-fault.Round)*generatedPeriod < fault.Offset+*fault.Duration {
				t.Errorf("seed %d: the Byzantine fault of round %d lasts into round %d", seed, fault.Round, firstOrdinal)
			}
		}
	}
}

func TestGeneratedScenarioStartsInTheRequestedVersion(t *testing.T) {
	for seed := range uint32(40) {
		version := uint64(1 + seed%protocol.LatestVersion)
		generated := testutil.RequireValue(Parse("generated", testutil.RequireValue(GenerateForVersion(seed, version))))
		testutil.RequireEqual(t, "protocol version", generated.ProtocolVersion, version)
		testutil.RequireEqual(t, "presence of an upgrade", hasAction(generated.Faults, ActionUpgrade), version < protocol.LatestVersion)
	}
}

func TestProposalsThatCannotCommitAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		`faults = [{action = "upgrade", round = 1}]`:                                 "upgrade requires protocol_version below 5",
		`faults = [{action = "swap_unit", round = 1}]`:                               "requires an earlier set_delegate",
		`faults = [{action = "rotate_keys", round = 1}]`:                             "number of depots is 0",
		`faults = [{action = "replace_store", round = 1, depots = [1]}]`:             "depots.stores is 1",
		"protocol_version = 1\n" + `faults = [{action = "hold_release", round = 1}]`: "requires protocol version 2",
	} {
		if _, err := Parse("test", []byte("fleet = {units = 3000}\n"+text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected %q", text, err, expected)
		}
	}
}

func TestGeneratedScenariosPairEveryTaskProposalWithEveryFault(t *testing.T) {
	pairs := map[[2]Action]bool{}
	for seed := range uint32(600) {
		var running Action
		text := testutil.RequireValue(GenerateForVersion(seed, protocol.Version5))
		for _, fault := range testutil.RequireValue(Parse("generated", text)).Faults {
			if !fault.isProposal() {
				running = fault.Action
			} else if fault.Task != protocol.DefaultTask {
				pairs[[2]Action{running, fault.Action}] = true
			}
		}
	}
	testutil.RequireEqual(t, "number of pairs", len(pairs), len(randomActions)*len(perTaskActions))
}

func TestInvalidTaskNamesAreRefused(t *testing.T) {
	for _, name := range []string{"default", "A", ""} {
		if _, err := Parse("test", []byte("fleet = {units = 9000}\ntasks = [{name = '"+name+"'}]")); err == nil {
			t.Errorf("task name %q is accepted", name)
		}
	}
}

func TestTaskProposalsThatCannotCommitAreRefused(t *testing.T) {
	for faults, expected := range map[string]string{
		`{action = "pause_task"}`:                                                   "task is default, expected a name",
		`{action = "roll_back", task = "b"}`:                                        "task is b, expected a name",
		`{action = "enroll_unit", task = "a"}`:                                      "concerns no single task",
		`{action = "resume_task", task = "a"}`:                                      "which is active",
		`{action = "roll_back", task = "a"}, {action = "add_task", task = "a"}`:     "which is absent",
		`{action = "remove_task", task = "a"}, {action = "pause_task", task = "a"}`: "which is removed",
	} {
		text := "fleet = {units = 3000}\ntasks = [{name = 'a'}]\nfaults = [" + faults + "]"
		if _, err := Parse("test", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected %q", faults, err, expected)
		}
	}
}
