package readcmd

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestModelGetCommand(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f, path := clitest.NewReaderFixture(t), filepath.Join(t.TempDir(), "model.safetensors")
		requireModel := func(expected protocol.ModelHashes) {
			t.Helper()
			if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, f.GetResponse(httpapi.FormatModelPath(expected.Model))) {
				t.Fatalf("file has hash %s with error %v, expected %s", protocol.HashBytes(actual), err, expected.Model)
			}
		}
		f.RunReader(t, cmdutil.ExitSuccess, "after round 4", "model", "get", "--training", "--output", path)
		requireModel(f.Summaries[3].Model)
		f.RunReader(t, cmdutil.ExitSuccess, `"round":0`, "model", "get", "--output", path, "--round", "0", "--json")
		requireModel(f.Network.Genesis.Model)

		f.RunReader(t, cmdutil.ExitFailure, "has hash", "model", "get", "--output", path, "--store", f.StartMirror(t, testhistory.FlipByte("/v1/models/", 90)))
		f.RunReader(t, cmdutil.ExitUnavailable, "round 5", "model", "get", "--output", path, "--round", "5")
		f.RunReader(t, cmdutil.ExitUsage, "not a regular file", "model", "get", "--output", t.TempDir())
		f.AppendRounds(1)
		emptyStore := f.StartMirror(t, testhistory.OmitPaths("/v1/models/"))
		f.RunReader(t, cmdutil.ExitExpired, "expired", "model", "get", "--output", path, "--round", "1", "--store", emptyStore)
		f.RunReader(t, cmdutil.ExitUnavailable, "unavailable", "model", "get", "--output", path, "--store", emptyStore) // The released model never expires.
		requireModel(f.Network.Genesis.Model)
	})
}

func TestBlockCommand(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.NewReaderFixture(t)
		for height, block := range f.Blocks {
			f.RunReader(t, cmdutil.ExitSuccess, "has hash "+block.Block.Header.ComputeHash().String(), "block", strconv.Itoa(height))
		}
		f.RunReader(t, cmdutil.ExitSuccess, `"header":{"version":5,"height":2,`, "block", "2", "--json")
		f.RunReader(t, cmdutil.ExitFailure, "height 2", "block", "2", "--store", f.StartMirror(t, testhistory.FlipByte("/v1/blocks/", 300)))
		f.RunReader(t, cmdutil.ExitUnavailable, "1000", "block", "1000")
		f.RunReader(t, cmdutil.ExitUsage, "expected a decimal integer", "block", "18446744073709551615")
	})
}
