package cli

import (
	"os"
	"strings"
	"testing"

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
				"encoding weights 4bit":                            {exitUsage, "expected 1bit, 2bit or int8"},
				"encoding bias 1bit":                               {exitUsage, `expected one of ["weights"]`},
				"replace-model large --l2-bound 1":                 {exitSuccess, "16384 parameters, encoding 1bit"},
				"replace-model small --l2-bound 1":                 {exitSuccess, "16383 parameters, encoding int8"},
				"replace-model small --l2-bound 1 --encoding 2bit": {exitSuccess, "16383 parameters, encoding 2bit"},
			},
		} {
			fixture := serveVersion(t, version)
			for path, length := range map[string]uint32{"large": 16384, "small": 16383} {
				schema := &protocol.Schema{Tensors: []protocol.TensorSpec{{Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{length}}}}
				testutil.RequireNoError(t, os.WriteFile(path, tensor.NewModel(schema).Encode(), 0o600))
			}
			for action, expected := range tests {
				fixture.runReader(t, expected.exitCode, expected.output, append(strings.Fields("proposal create "+action), "--output", action)...)
			}
		}
	})
}
