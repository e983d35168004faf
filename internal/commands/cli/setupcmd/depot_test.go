package setupcmd

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSigningRecordCommandsRefuseRunningValidator(t *testing.T) {
	t.Chdir(t.TempDir())
	settings := config.NewValidator()
	testutil.RequireNoError(t, config.Write("validator.toml", settings))
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "key generate "+settings.KeyFile)
	testutil.RequireNoError(t, config.Load("validator.toml", settings))
	for _, commandLine := range []string{"depot mark-restored --config validator.toml", "depot force-voting 9 --config validator.toml"} {
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", commandLine)
		lock, err := vfs.OpenDataDirectory(vfs.Default, settings.DataDirectory, "validator", protocol.Hash{})
		testutil.RequireNoError(t, err)
		clitest.RequireOutput(t, cmdutil.ExitFailure, "another process may be using", commandLine)
		testutil.RequireNoError(t, lock.Close())
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", commandLine)
	}
}
