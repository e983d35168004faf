package unitcmd

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestRootChecksThatTheUserOfAUnitCanReadItsSensorFile(t *testing.T) {
	nobody, err := user.Lookup("nobody")
	if err != nil || os.Geteuid() != 0 {
		t.Skip("this test needs root and the user nobody")
	}
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.Chmod(".", 0o755))
	testutil.RequireNoError(t, os.Mkdir("data", 0o700))
	testutil.RequireNoError(t, os.WriteFile("stop.csv", nil, 0o600))
	testutil.RequireNoError(t, checkOwnerCanRead(t.Context(), "data", "stop.csv"))
	testutil.RequireNoError(t, os.Chown("data", testutil.RequireValue(strconv.Atoi(nobody.Uid)), testutil.RequireValue(strconv.Atoi(nobody.Gid))))
	testutil.RequireEqual(t, "refusal of mode 0600", checkOwnerCanRead(t.Context(), "data", "stop.csv") != nil, true)
	testutil.RequireNoError(t, os.Chmod("stop.csv", 0o644))
	testutil.RequireNoError(t, checkOwnerCanRead(t.Context(), "data", "stop.csv"))
}

func TestUnitCheckOfRootFailsIfTheUserOfTheUnitCannotReadItsSensorFile(t *testing.T) {
	nobody, err := user.Lookup("nobody")
	if err != nil || os.Geteuid() != 0 {
		t.Skip("this test needs root and the user nobody")
	}
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.Chmod(".", 0o755))
	testutil.RequireNoError(t, os.Chmod("..", 0o755))
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "unit init --directory .")
		rows := "timestamp,count\n"
		for hour := range 48 {
			rows += fmt.Sprintf("%s,%d\n", network.GetHead().Last.Header.Time.ToTime().Add(time.Duration(hour-48)*time.Hour).Format(time.DateTime), hour%7)
		}
		testutil.RequireNoError(t, os.WriteFile("sensor.csv", []byte(rows), 0o600))
		testutil.RequireNoError(t, os.MkdirAll("unit-data", 0o700))
		testutil.RequireNoError(t, os.Chown("unit-data", testutil.RequireValue(strconv.Atoi(nobody.Uid)), testutil.RequireValue(strconv.Atoi(nobody.Gid))))
		testutil.RequireNoError(t, os.Chmod("sensor.csv", 0o644))
		if checkOwnerCanRead(t.Context(), "unit-data", testutil.RequireValue(filepath.Abs("sensor.csv"))) != nil {
			t.Skip("the user nobody cannot enter the directory of temporary files")
		}
		for mode, expectedText := range map[os.FileMode]string{0o600: "cannot be read by the user nobody", 0o644: "hours up to"} {
			testutil.RequireNoError(t, os.Chmod("sensor.csv", mode))
			if actual := clitest.RunCommand(t, "unit", "check", "--config", "unit.toml"); !strings.Contains(actual.Stdout+actual.Stderr, expectedText) {
				t.Errorf("result for mode %v is %+v, expected %q", mode, actual, expectedText)
			}
		}
	})
}
