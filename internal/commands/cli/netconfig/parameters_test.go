package netconfig

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestLargeSampleShortensTheDefaultReplayWindow(t *testing.T) {
	for arguments, expected := range map[string]uint32{
		"--sample-size 2000": 288, "--sample-size 30000": 69, "--sample-size 30000 --replay-window 288": 288, "--sample-size 0": 288,
	} {
		var parameterFlags ParameterFlags
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		parameterFlags.Register(flags)
		testutil.RequireNoError(t, flags.Parse(strings.Fields(arguments)))
		parameters := testutil.RequireValue(parameterFlags.OverrideParameters(protocol.NewParameters(DefaultRoundPeriod, nil)))
		testutil.RequireEqual(t, "replay_window after "+arguments, parameters.ReplayWindow, expected)
	}
}

func TestAnotherOptimizerDoesNotInheritTheRates(t *testing.T) {
	half, quarter := protocol.NewFloat32(0.5), protocol.NewFloat32(0.25)
	for arguments, expected := range map[string]protocol.ServerOptimizer{
		"--server-optimizer sgd":                              {},
		"--server-optimizer adam":                             {Name: "adam", LearningRate: half, Epsilon: half},
		"--server-learning-rate 0":                            {Name: "adam", Epsilon: half},
		"--server-learning-rate 0.25 --server-optimizer yogi": {Name: "yogi", LearningRate: quarter},
	} {
		var parameterFlags ParameterFlags
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		parameterFlags.Register(flags)
		testutil.RequireNoError(t, flags.Parse(strings.Fields(arguments)))
		var base protocol.Parameters
		base.ServerOptimizer = protocol.ServerOptimizer{Name: "adam", LearningRate: half, Epsilon: half}
		parameters := testutil.RequireValue(parameterFlags.OverrideParameters(base))
		testutil.RequireEqual(t, "optimizer after "+arguments, parameters.ServerOptimizer, expected)
	}
}
