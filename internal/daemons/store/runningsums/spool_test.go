package runningsums

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func newSpool(t *testing.T, maxMemoryBytes int64) (_ *Spool, listFiles func() []string) {
	t.Helper()
	directory := t.TempDir()
	models := testutil.RequireValue(modelfiles.Open(pebblevfs.Default, directory, 0, slog.New(slog.DiscardHandler)))
	return &Spool{Models: models, MaxMemoryBytes: maxMemoryBytes, CheckSpace: func(int) error { return nil }},
		func() []string { return testutil.RequireValue(filepath.Glob(filepath.Join(directory, "drafts", "*"))) }
}

func TestSpoolWritesContentBeyondItsLimitToFilesAndReleasesUnreachableContent(t *testing.T) {
	const size = 100_000
	spool, listFiles := newSpool(t, 2*size)
	var contents []*Content
	for index := range byte(21) {
		contents = append(contents, spool.Store(bytes.Repeat([]byte{index}, size)))
	}
	runtime.GC()
	testutil.RequireEqual(t, "bytes in memory", spool.memoryBytes.Load(), 2*size)
	testutil.RequireEqual(t, "file count", len(listFiles()), 19)
	for index, content := range contents {
		if !bytes.Equal(testutil.RequireValue(content.ReadAll()), bytes.Repeat([]byte{byte(index)}, size)) {
			t.Errorf("content %d differs from the stored bytes", index)
		}
	}
	testutil.WaitUntil(t, "the release of all content", func() bool {
		runtime.GC()
		return spool.memoryBytes.Load() == 0 && len(listFiles()) == 0
	})
}

func TestSpoolUsesMemoryIfTheDiskLacksSpace(t *testing.T) {
	spool, listFiles := newSpool(t, 0)
	spool.CheckSpace = func(int) error { return io.ErrShortWrite }
	content := spool.Store([]byte("blob"))
	testutil.RequireEqual(t, "file count", len(listFiles()), 0)
	testutil.RequireEqual(t, "content", string(testutil.RequireValue(content.ReadAll())), "blob")
}

func TestDamagedSumFailsItsReaderAndIsDroppedByTheNextPass(t *testing.T) {
	spool, listFiles := newSpool(t, 0)
	schema := &testchain.NewConfig(1).Schema
	data := testutil.RequireValue(aggregate.NewSum(schema).Encode())
	content := testutil.RequireValue(spool.StoreSum(schema, data))
	data[0]++ // No record contains this byte, so only a checksum reveals the change.
	testutil.RequireNoError(t, os.WriteFile(listFiles()[0], data, 0o600))
	sum := aggregate.NewSum(schema)
	content.AddToSum(sum)
	if _, err := sum.Encode(); err == nil {
		t.Fatal("Encode accepted a damaged part")
	}
	next := testutil.RequireValue(new(Accumulator).addBlobs(StoredSum{Content: content}, nil))
	testutil.RequireEqual(t, "content after a pass", next.Content, nil)
}
