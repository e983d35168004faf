// Package clitest runs the commands of fedledger in tests, and serves ledgers for them to read.
package clitest

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// Run is cli.Run. Package cli imports the packages whose tests import clitest, so RunTests sets it.
var Run func(ctx context.Context, arguments []string, stdout, stderr io.Writer) int

// RunTests is the TestMain of each package of commands. It keeps the noise logs of the tested units out of the
// machine's directory, where they would outlast a run.
func RunTests(m *testing.M, run func(context.Context, []string, io.Writer, io.Writer) int) {
	Run = run
	noiseDirectory := testutil.RequireValue(os.MkdirTemp("", "fedledger-noise-"))
	defer os.RemoveAll(noiseDirectory)
	if err := os.Setenv(privacy.DeviceDirectoryVariable, noiseDirectory); err != nil {
		panic(err)
	}
	m.Run()
}
