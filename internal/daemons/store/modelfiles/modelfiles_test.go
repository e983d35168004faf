package modelfiles

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func putFile(store *Store, content []byte) error {
	return store.WriteFile(protocol.HashBytes(content), len(content), func(output io.WriterAt) error {
		_, err := output.WriteAt(content, 0)
		return err
	})
}

func readFile(store *Store, hash protocol.Hash) ([]byte, error) {
	file, err := store.OpenFile(hash)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func openStore(t *testing.T, filesystem vfs.FS, contents ...string) (store *Store, hashes []protocol.Hash) {
	store, err := Open(filesystem, "models", 0, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	for _, content := range contents {
		hashes = append(hashes, protocol.HashBytes([]byte(content)))
		testutil.RequireNoError(t, putFile(store, []byte(content)))
	}
	return store, hashes
}

func TestFileSurvivesPowerLoss(t *testing.T) {
	filesystem := crashfs.New()
	_, hashes := openStore(t, filesystem, "model")
	restarted, _ := openStore(t, crashfs.Crash(filesystem))
	if actual, err := readFile(restarted, hashes[0]); err != nil || !bytes.Equal(actual, []byte("model")) {
		t.Fatalf("content is %q with error %v", actual, err)
	}
}

func TestFileThatAKilledProcessRenamedSurvivesPowerLoss(t *testing.T) {
	filesystem, hash := crashfs.New(), protocol.HashBytes([]byte("model"))
	killed, _ := openStore(t, filesystem)
	draft := testutil.RequireValue(killed.CreateDraft(0))
	testutil.RequireNoError(t, filesystem.Rename(draft.path, killed.getPath(hash)))
	openStore(t, filesystem)
	restarted, _ := openStore(t, crashfs.Crash(filesystem))
	testutil.RequireEqual(t, "file exists after a power loss", restarted.HasFile(hash), true)
}

// writeModel returns the draft of a model of four tiles.
func writeModel(store *Store, firstWeight float32) (*ModelDraft, error) {
	schema := &protocol.Schema{
		Tensors: []protocol.TensorSpec{{Name: "w", DataType: protocol.DataTypeF32, Shape: []uint32{200_000}}},
		Groups:  []protocol.GroupSpec{{Name: "weights", HasMomentum: true}},
	}
	model := tensor.NewModel(schema)
	model.Tensors[0].Floats[0] = firstWeight
	return store.WriteModel(&protocol.Config{Schema: *schema}, func(outputs aggregate.Outputs) (protocol.ModelHashes, error) {
		return aggregate.WriteInitialModel(nil, schema, bytes.NewReader(model.Encode()), outputs)
	})
}

func TestDraftIsReadableOnlyThroughItselfAndIsOnlyRenamed(t *testing.T) {
	memory := crashfs.New()
	var createdCount atomic.Int32
	store, _ := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			createdCount.Add(1)
		}
		return nil
	})))
	obsolete, final := testutil.RequireValue(writeModel(store, 1)), testutil.RequireValue(writeModel(store, 2))
	obsolete.Discard()
	testutil.RequireNoError(t, testutil.RequireValue(final.OpenFile(final.Hashes.Model)).Close())
	testutil.RequireEqual(t, "a draft is present", store.HasFile(final.Hashes.Model), false)
	createdCount.Store(0)
	testutil.RequireNoError(t, final.Commit())
	final.Discard()
	testutil.RequireNoError(t, testutil.RequireValue(final.OpenFile(final.Hashes.Model)).Close())
	testutil.RequireEqual(t, "files created by the commit", createdCount.Load(), 0)
	testutil.RequireEqual(t, "remaining drafts", len(testutil.RequireValue(memory.List("models/drafts"))), 0)
	restarted, _ := openStore(t, crashfs.Crash(memory))
	testutil.RequireEqual(t, "committed model is present", restarted.HasModel(final.Hashes), true)
	testutil.RequireEqual(t, "obsolete model is present", restarted.HasFile(obsolete.Hashes.Model), false)
}

// From one operation on, all fail, as if the process were killed. The disk then keeps all or only synced data.
func TestCrashAtAnyOperationLeavesOnlyCompleteFiles(t *testing.T) {
	for operationLimit, isComplete := int32(0), false; !isComplete; operationLimit++ {
		memory := crashfs.New()
		_, earlier := openStore(t, memory, "earlier model")
		var remainingCount atomic.Int32
		remainingCount.Store(math.MaxInt32)
		store, _ := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount.Add(-1) < 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		remainingCount.Store(operationLimit)
		draft, err := writeModel(store, 1)
		isComplete = err == nil && draft.Commit() == nil
		for _, disk := range []vfs.FS{crashfs.Crash(memory), memory} {
			restarted, _ := openStore(t, disk)
			hashes := testutil.RequireValue(restarted.ListFiles())
			for _, hash := range hashes {
				testutil.RequireValue(restarted.VerifyFile(hash))
			}
			names := testutil.RequireValue(disk.List("models"))
			if !restarted.HasFile(earlier[0]) || len(names) != len(hashes) || isComplete && !restarted.HasModel(draft.Hashes) {
				t.Fatalf("after %d operations, of which the last succeeded: %t, the files are %v", operationLimit, isComplete, names)
			}
		}
	}
}

func TestEveryReadDeletesACorruptFile(t *testing.T) {
	for name, read := range map[string]func(*Store, protocol.Hash) error{
		"VerifyFile": func(store *Store, hash protocol.Hash) error { _, err := store.VerifyFile(hash); return err },
		"OpenFile":   func(store *Store, hash protocol.Hash) error { _, err := store.OpenFile(hash); return err },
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
		names, err := store.fs.List("models")
		if names = slices.DeleteFunc(names, func(name string) bool { return name == draftDirectoryName }); err != nil || len(names) != test.expectedCount || !slices.Contains(names, hashes[0].String()) {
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
	if content, err := readFile(store, hashes[0]); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("content is %q with error %v, expected fs.ErrNotExist", content, err)
	}
}
