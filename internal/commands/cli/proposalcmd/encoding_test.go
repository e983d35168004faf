package proposalcmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestProposalsSelectEncodings(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		type expectation struct {
			exitCode int
			output   string
		}
		for version, tests := range map[uint64]map[string]expectation{
			protocol.Version1: {
				"encoding weights 1bit":            {cmdutil.ExitFailure, "needs protocol version 2"},
				"replace-model large --l2-bound 1": {cmdutil.ExitSuccess, "16384 parameters, encoding int8"},
			},
			protocol.Version2: {
				"encoding weights 1bit":                            {cmdutil.ExitSuccess, "to 130 B"},
				"encoding weights int8":                            {cmdutil.ExitUsage, "already has encoding int8"},
				"encoding weights 4bit":                            {cmdutil.ExitUsage, "expected int8, 2bit, 1bit, 1bit/2, 1bit/4 or 1bit/8"},
				"encoding weights 1bit/8":                          {cmdutil.ExitFailure, "needs protocol version 3"},
				"encoding bias 1bit":                               {cmdutil.ExitUsage, `expected one of ["weights"]`},
				"replace-model large --l2-bound 1":                 {cmdutil.ExitSuccess, "16384 parameters, encoding 1bit"},
				"replace-model small --l2-bound 1":                 {cmdutil.ExitSuccess, "16383 parameters, encoding int8"},
				"replace-model small --l2-bound 1 --encoding 2bit": {cmdutil.ExitSuccess, "16383 parameters, encoding 2bit"},
			},
			protocol.Version3: {
				"encoding weights 1bit/8":          {cmdutil.ExitSuccess, "to 18 B"},
				"encoding weights 1bit/2":          {cmdutil.ExitSuccess, "support at most encoding 1bit for this model size, so group weights learns more slowly"},
				"replace-model large --l2-bound 1": {cmdutil.ExitSuccess, "encoding 1bit\n"},
			},
		} {
			fixture := clitest.ServeVersion(t, version)
			for path, length := range map[string]uint32{"large": 16384, "small": 16383} {
				schema := &protocol.Schema{Tensors: []protocol.TensorSpec{{Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{length}}}}
				testutil.RequireNoError(t, os.WriteFile(path, tensor.NewModel(schema).Encode(), 0o600))
			}
			for action, expected := range tests {
				fixture.RunReader(t, expected.exitCode, expected.output, append(strings.Fields("proposal create "+action), "--output", strings.ReplaceAll(action, "/", "-"))...)
			}
		}
	})
}

func TestDefaultEncodingFollowsVersionAndUnitCount(t *testing.T) {
	path := filepath.Join(t.TempDir(), "model.safetensors")
	schema := &protocol.Schema{Tensors: []protocol.TensorSpec{{Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{16384}}}}
	testutil.RequireNoError(t, os.WriteFile(path, tensor.NewModel(schema).Encode(), 0o600))
	for _, test := range []struct {
		version   uint64
		unitCount int
		expected  protocol.Encoding
	}{
		{protocol.Version3, 20_000, protocol.EncodingSliced4}, {protocol.Version3, 1200, protocol.EncodingSliced2},
		{protocol.Version2, 20_000, protocol.EncodingRotated1Bit}, {protocol.Version1, 20_000, protocol.EncodingInt8},
	} {
		var model netconfig.ModelFlags
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		model.Register(flags)
		testutil.RequireNoError(t, flags.Parse([]string{"--l2-bound", "1"}))
		config, _, err := model.BuildConfig(path, protocol.DefaultCommittee, protocol.NewParameters(5*time.Minute, nil), test.version, test.unitCount)
		testutil.RequireNoError(t, err)
		if actual := config.Schema.Groups[0].Encoding; actual != test.expected {
			t.Errorf("encoding in version %d with %d units is %s, expected %s", test.version, test.unitCount, actual, test.expected)
		}
	}
}
