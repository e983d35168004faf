package auditcmd_test

import (
	"github.com/ciderlane/fedledger/internal/commands/cli"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
)

func init() { clitest.Run = cli.Run }
