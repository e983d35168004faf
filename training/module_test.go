package training_test

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const modulePath = "github.com/ciderlane/fedledger"

// buildExampleModule builds examples/unit in directory, as a module that cannot import internal
// packages. It has the requirements of this module, so it needs no download.
func buildExampleModule(t *testing.T, directory string) {
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS("../examples/unit")))
	moduleFile := bytes.Replace(testutil.RequireValue(os.ReadFile("../go.mod")), []byte(modulePath), []byte("example.org/unit"), 1)
	moduleFile = fmt.Appendf(moduleFile, "require %s v0.0.0\nreplace %[1]s => %q\n", modulePath, testutil.RequireValue(filepath.Abs("..")))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "go.mod"), moduleFile, 0o600))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "go.sum"), testutil.RequireValue(os.ReadFile("../go.sum")), 0o600))
	command := exec.CommandContext(t.Context(), "go", "-C", directory, "build", "-o", "unit")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
}

func TestOutsideModuleTrainsScoresAndInstalls(t *testing.T) {
	directory, key := t.TempDir(), testchain.DeriveKey("unit", 0)
	buildExampleModule(t, directory)
	network := mockstore.Start(t, mockstore.Options{ReleaseInterval: 4, Units: []protocol.Unit{{Key: key.GetPublicKey(), Name: "stop"}}})
	testutil.RequireNoError(t, keyfile.Write(filepath.Join(directory, "unit.key"), key))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), testutil.RequireValue(network.Network.FormatFile()), 0o600))

	command := exec.CommandContext(t.Context(), filepath.Join(directory, "unit"), "-value", "5")
	command.Dir = directory
	logLines := bufio.NewScanner(testutil.RequireValue(command.StderrPipe()))
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	for round := 1; round <= 7; round++ {
		if !logLines.Scan() || !strings.HasSuffix(logLines.Text(), fmt.Sprintf("round %d ended", round)) {
			t.Fatalf("unit logged %q, expected the end of round %d", logLines.Text(), round)
		}
		network.FinishRounds(1)
	}

	release := network.GetHead().Last.State.Release
	testutil.RequireEqual(t, "verdict", release.LastVerdict, protocol.VerdictNoWorse)
	testutil.RequireEqual(t, "released round", release.Released.Round, 4)
	installed := testutil.RequireValue(os.ReadFile(filepath.Join(directory, "unit-data", "model.safetensors")))
	testutil.RequireEqual(t, "hash of the installed model", protocol.HashBytes(installed), release.Released.Model.Model)
	if weight := testutil.RequireValue(tensor.Parse(installed)).Tensors[0].Floats[0]; weight <= 0 || weight > 5 {
		t.Errorf("weight is %v, expected a move from 0 toward 5", weight)
	}
}
