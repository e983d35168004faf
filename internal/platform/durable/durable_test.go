package durable

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestWriteFileUpdatesTheTargetOfLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, errors.Join(os.MkdirAll("a/b", 0o700), os.Symlink("a/b", "directory"),
		os.Symlink("../target", "a/b/inner"), os.Symlink("directory/inner", "outer")))
	testutil.RequireNoError(t, WriteFile(OS, "outer", []byte("created")))
	testutil.RequireNoError(t, os.Chmod("a/target", 0o640))
	testutil.RequireNoError(t, WriteFile(OS, "outer", []byte("replaced")))
	testutil.RequireEqual(t, "content", string(testutil.RequireValue(os.ReadFile("a/target"))), "replaced")
	testutil.RequireEqual(t, "mode", testutil.RequireValue(os.Stat("a/target")).Mode(), 0o640)
	testutil.RequireEqual(t, "link", testutil.RequireValue(os.Readlink("outer")), "directory/inner")
}

func TestWriteFileReplacesOnlyRegularFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, errors.Join(unix.Mkfifo("pipe", 0o600), os.Symlink("pipe", "link"), os.Symlink("loop", "loop")))
	for _, path := range []string{"pipe", "link", "loop"} {
		if WriteFile(OS, path, nil) == nil {
			t.Errorf("%s was replaced", path)
		}
	}
}

func TestReadFileEnforcesItsLimit(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, WriteFile(OS, "file", []byte("1234")))
	testutil.RequireEqual(t, "content", string(testutil.RequireValue(ReadFile(OS, "file", 4))), "1234")
	testutil.RequireNoError(t, os.Truncate("file", 100<<30))
	for _, path := range []string{"file", "/dev/zero"} {
		_, err := ReadFile(OS, path, 4)
		testutil.RequireEqual(t, "error code for "+path, protocol.GetErrorCode(err), protocol.CodeTooLarge)
	}
}

func TestEveryFlippedBitOfChecksummedJSONIsDamageOrHarmless(t *testing.T) {
	expected := marker{Version: 1, Role: RoleClient, NetworkID: protocol.Hash{7}}
	intact := testutil.RequireValue(FormatChecksummedJSON(expected))
	for bitIndex := range 8 * len(intact) {
		data := bytes.Clone(intact)
		data[bitIndex/8] ^= 1 << (bitIndex % 8)
		var actual marker
		if err := ParseChecksummedJSON("file", data, 1, &actual); !IsDamage(err) && (err != nil || actual != expected) {
			t.Errorf("%q gives %+v with error %v", data, actual, err)
		}
	}
}

func FuzzParseChecksummedJSON(f *testing.F) {
	f.Add([]byte(`{"version":1,"network_id":"00"}`))
	f.Add(testutil.RequireValue(FormatChecksummedJSON(marker{Version: 1, Role: "store"})))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second marker
		if ParseChecksummedJSON("file", data, 1, &first) == nil {
			testutil.RequireNoError(t, ParseChecksummedJSON("file", testutil.RequireValue(FormatChecksummedJSON(first)), 1, &second))
			testutil.RequireEqual(t, "marker", second, first)
		}
	})
}
