package cli

import (
	"os"
	"os/user"
	"strconv"
	"testing"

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
