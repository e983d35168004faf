package daemon

import (
	"bytes"
	"context"
	"io"
	"os"
	"regexp"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitRestoresItsGenesisFile(t *testing.T) {
	t.Chdir(t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	settings := config.NewUnit()
	settings.DataFile, settings.MemoryLimitMiB = "sensor.csv", 0
	startUnit := func(genesisFile []byte) error {
		testutil.RequireNoError(t, os.WriteFile(settings.GenesisFile, genesisFile, 0o600))
		return RunUnit(ctx, settings, NewEnvironment(io.Discard))
	}
	intact := testutil.RequireValue(testchain.NewFixture(testchain.Options{}).Network.FormatFile())
	if startUnit(intact[:100]) == nil {
		t.Fatal("a first start accepted a truncated genesis file")
	}
	testutil.RequireNoError(t, startUnit(intact))
	testutil.RequireNoError(t, startUnit(intact[:100]))
	testutil.RequireEqual(t, "repair", bytes.Equal(testutil.RequireValue(os.ReadFile(settings.GenesisFile)), intact), true)

	testutil.RequireNoError(t, startUnit(regexp.MustCompile(`"version": ?5`).ReplaceAll(intact, []byte(`"version":6`))))
	newer := []byte(`{"genesis":{"version":6}}`)
	testutil.RequireEqual(t, "required version", protocol.GetNewerVersion(startUnit(newer)), 6)
	testutil.RequireEqual(t, "newer file", testutil.RequireValue(os.ReadFile(settings.GenesisFile)), newer)
}
