package statuscmd

import (
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestStatusNamesAReplacedModelAfterEveryVerdict(t *testing.T) {
	for _, verdict := range []protocol.Verdict{"", protocol.VerdictNoWorse, protocol.VerdictNotBetter, protocol.VerdictTooFewScores, protocol.VerdictClearlyWorse} {
		for releasedRound, expected := range map[uint64]bool{9: true, 10: false} {
			state := protocol.Release{Released: protocol.RoundModel{Round: releasedRound}, ReplacedRound: 10, LastVerdict: verdict}
			if actual := describeStaleRelease(&state, 20); strings.Contains(actual, "before replace-model") != expected {
				t.Errorf("verdict %q, released round %d: text is %q, expected a replaced model: %v", verdict, releasedRound, actual, expected)
			}
		}
	}
}

func TestStatusNamesStaleRelease(t *testing.T) {
	for _, test := range []struct {
		releasedRound, replacedRound, roundNumber uint64
		verdict                                   protocol.Verdict
		isHeld                                    bool
		expected                                  string
	}{
		{72, 80, 200, protocol.VerdictNotBetter, false, "from before replace-model"},
		{72, 0, 648, protocol.VerdictNotBetter, false, "is 576 rounds old"},
		{72, 0, 647, protocol.VerdictNotBetter, false, ""},
		{72, 0, 648, protocol.VerdictNotBetter, true, ""},
		{0, 0, 648, "", false, ""},
	} {
		var output strings.Builder
		released := protocol.RoundModel{Round: test.releasedRound, Config: protocol.Hash{1}}
		printRelease(&output, &protocol.Release{Released: released, ReplacedRound: test.replacedRound, LastVerdict: test.verdict, IsHeld: test.isHeld}, test.roundNumber)
		if !strings.Contains(output.String(), test.expected) || strings.Contains(output.String(), "force-release") != (test.expected != "") {
			t.Errorf("output for %+v is %q", test, output.String())
		}
	}
}

func TestStatusNamesQuantizedFrozenTensors(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version2)
		config := *fixture.Chain.GetSnapshot().Config
		mask := protocol.TensorSpec{Name: "z.mask", DataType: protocol.DataTypeF32, Shape: []uint32{2000}, Group: protocol.FrozenGroup}
		config.Schema.Tensors = append(slices.Clone(config.Schema.Tensors), mask)
		fixture.AppendRound(testhistory.Round{Proposals: []protocol.Action{{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: fixture.AddZeroModel(&config.Schema)}}}})
		fixture.RunReader(t, cmdutil.ExitSuccess, `rounded values of the frozen tensors ["z.mask"]`, "status")
	})
}
