package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestProposalsSelectEncodings(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		type expectation struct {
			exitCode int
			output   string
		}
		for version, tests := range map[uint64]map[string]expectation{
			protocol.Version1: {
				"encoding weights 1bit":            {exitFailure, "needs protocol version 2"},
				"replace-model large --l2-bound 1": {exitSuccess, "16384 parameters, encoding int8"},
			},
			protocol.Version2: {
				"encoding weights 1bit":                            {exitSuccess, "to 130 B"},
				"encoding weights int8":                            {exitUsage, "already has encoding int8"},
				"encoding weights 4bit":                            {exitUsage, "expected int8, 2bit, 1bit, 1bit/2, 1bit/4 or 1bit/8"},
				"encoding weights 1bit/8":                          {exitFailure, "needs protocol version 3"},
				"encoding bias 1bit":                               {exitUsage, `expected one of ["weights"]`},
				"replace-model large --l2-bound 1":                 {exitSuccess, "16384 parameters, encoding 1bit"},
				"replace-model small --l2-bound 1":                 {exitSuccess, "16383 parameters, encoding int8"},
				"replace-model small --l2-bound 1 --encoding 2bit": {exitSuccess, "16383 parameters, encoding 2bit"},
			},
			protocol.Version3: {
				"encoding weights 1bit/8":          {exitSuccess, "to 18 B"},
				"encoding weights 1bit/2":          {exitSuccess, "support at most encoding 1bit for this model size, so group weights learns more slowly"},
				"replace-model large --l2-bound 1": {exitSuccess, "encoding 1bit\n"},
			},
		} {
			fixture := serveVersion(t, version)
			for path, length := range map[string]uint32{"large": 16384, "small": 16383} {
				schema := &protocol.Schema{Tensors: []protocol.TensorSpec{{Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{length}}}}
				testutil.RequireNoError(t, os.WriteFile(path, tensor.NewModel(schema).Encode(), 0o600))
			}
			for action, expected := range tests {
				fixture.runReader(t, expected.exitCode, expected.output, append(strings.Fields("proposal create "+action), "--output", strings.ReplaceAll(action, "/", "-"))...)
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
		var model modelFlags
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		model.register(flags)
		testutil.RequireNoError(t, flags.Parse([]string{"--l2-bound", "1"}))
		config, _, err := model.buildConfig(path, protocol.DefaultCommittee, protocol.NewParameters(5*time.Minute, nil), test.version, test.unitCount)
		testutil.RequireNoError(t, err)
		if actual := config.Schema.Groups[0].Encoding; actual != test.expected {
			t.Errorf("encoding in version %d with %d units is %s, expected %s", test.version, test.unitCount, actual, test.expected)
		}
	}
}
