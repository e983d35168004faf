package unitcmd_test

import (
	"os"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// TestMain keeps the noise logs of the tested units out of the machine's directory, where they would outlast a run.
func TestMain(m *testing.M) {
	clitest.Run = cli.Run
	noiseDirectory := testutil.RequireValue(os.MkdirTemp("", "fedledger-noise-"))
	defer os.RemoveAll(noiseDirectory)
	if err := os.Setenv(privacy.DeviceDirectoryVariable, noiseDirectory); err != nil {
		panic(err)
	}
	m.Run()
}
