package modelfiles

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func openStore(t *testing.T, filesystem vfs.FS, contents ...string) (store *Store, hashes []protocol.Hash) {
	store, err := Open(filesystem, "models", 0, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	for index, content := range contents {
		hashes = append(hashes, protocol.HashBytes([]byte(content)))
		testutil.RequireNoError(t, store.PutFile(hashes[index], []byte(content)))
	}
	return store, hashes
}

func TestFileSurvivesPowerLoss(t *testing.T) {
	filesystem := crashfs.New()
	_, hashes := openStore(t, filesystem, "model")
	restarted, _ := openStore(t, crashfs.Crash(filesystem))
	if actual, err := restarted.ReadFile(hashes[0]); err != nil || !bytes.Equal(actual, []byte("model")) {
		t.Fatalf("content is %q with error %v", actual, err)
	}
}

func TestFileThatAKilledProcessRenamedSurvivesPowerLoss(t *testing.T) {
	filesystem, hash := crashfs.New(), protocol.HashBytes([]byte("model"))
	killed, _ := openStore(t, filesystem)
	killed.PrepareFiles(t.Context(), map[protocol.Hash][]byte{hash: []byte("model")})
	testutil.RequireEqual(t, "file is renamed", killed.renamePreparedFile(hash), true)
	openStore(t, filesystem)
	restarted, _ := openStore(t, crashfs.Crash(filesystem))
	testutil.RequireEqual(t, "file exists after a power loss", restarted.HasFile(hash), true)
}

func TestPreparedFileIsOnlyRenamed(t *testing.T) {
	memory, writeCount := crashfs.New(), 0
	store, _ := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			writeCount++
		}
		return nil
	})))
	contents := [][]byte{[]byte("obsolete"), []byte("final")}
	for _, content := range contents {
		store.PrepareFiles(t.Context(), map[protocol.Hash][]byte{protocol.HashBytes(content): content})
		testutil.RequireEqual(t, "a prepared file is present", store.HasFile(protocol.HashBytes(content)), false)
	}
	for _, content := range contents {
		testutil.RequireNoError(t, store.PutFile(protocol.HashBytes(content), content))
		restarted, _ := openStore(t, crashfs.Crash(memory))
		testutil.RequireValue(restarted.ReadFile(protocol.HashBytes(content)))
		testutil.RequireEqual(t, "written files", writeCount, 3)
	}
}

func TestEveryReadDeletesACorruptFile(t *testing.T) {
	for name, read := range map[string]func(*Store, protocol.Hash) error{
		"ReadFile":   func(store *Store, hash protocol.Hash) error { _, err := store.ReadFile(hash); return err },
		"VerifyFile": func(store *Store, hash protocol.Hash) error { _, err := store.VerifyFile(hash); return err },
		"OpenFile":   func(store *Store, hash protocol.Hash) error { _, _, err := store.OpenFile(hash); return err },
	} {
		store, hashes := openStore(t, crashfs.New(), "model")
		testutil.RequireNoError(t, read(store, hashes[0]))
		testutil.RequireNoError(t, vfs.WriteFileAtomic(store.fs, store.getPath(hashes[0]), []byte("modal")))
		if err := read(store, hashes[0]); !errors.Is(err, fs.ErrNotExist) || store.HasFile(hashes[0]) {
			t.Errorf("%s returned %v, and presence of the corrupt file is %t", name, err, store.HasFile(hashes[0]))
		}
	}
}

func TestOnlyOldUnreferencedFilesAreDeleted(t *testing.T) {
	store, hashes := openStore(t, crashfs.New(), "referenced", "unreferenced")
	testutil.RequireNoError(t, vfs.WriteFileAtomic(store.fs, store.getPath(hashes[0])+vfs.TemporarySuffix, []byte("ref")))
	for _, test := range []struct {
		minAge        time.Duration
		expectedCount int
	}{{time.Hour, 3}, {0, 1}} {
		testutil.RequireNoError(t, store.DeleteUnreferencedFiles(test.minAge, func(hash protocol.Hash) bool { return hash == hashes[0] }))
		if names, err := store.fs.List("models"); err != nil || len(names) != test.expectedCount || !slices.Contains(names, hashes[0].String()) {
			t.Fatalf("files are %v with error %v, expected %d including the referenced one", names, err, test.expectedCount)
		}
	}
}

// observedFS calls onOpen after each Open.
type observedFS struct {
	vfs.FS
	onOpen func()
}

func (o observedFS) Open(path string, options ...pebblevfs.OpenOption) (vfs.File, error) {
	defer o.onOpen()
	return o.FS.Open(path, options...)
}

func TestCorruptFileThatIsRepairedDuringOpenFileIsNotReturned(t *testing.T) {
	filesystem := crashfs.New()
	store, hashes := openStore(t, filesystem, "model")
	path := store.getPath(hashes[0])
	testutil.RequireNoError(t, vfs.WriteFileAtomic(filesystem, path, []byte("modal")))
	store.files.FS = observedFS{filesystem, func() { testutil.RequireNoError(t, vfs.WriteFileAtomic(filesystem, path, []byte("model"))) }}
	content := make([]byte, len("model"))
	if err := store.ReadFileInto(hashes[0], content); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("content is %q with error %v, expected fs.ErrNotExist", content, err)
	}
}
