package unitcmd_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
)

func TestMain(m *testing.M) { clitest.RunTests(m, cli.Run) }
