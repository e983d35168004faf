package byzantine

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestPowerLossKeepsOnlySyncedBytesAndNames(t *testing.T) {
	directory, disk := t.TempDir(), NewVolatileDisk()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	writeFile := func(name string) error {
		file, err := disk.Create(getPath(name), vfs.Category)
		if err != nil {
			return err
		}
		_, syncedErr := file.Write([]byte("synced"))
		syncErr := file.SyncData()
		_, unsyncedErr := file.Write([]byte(" and unsynced"))
		return errors.Join(syncedErr, syncErr, unsyncedErr, file.Close())
	}
	err := errors.Join(
		writeFile("appended"), writeFile("old name"), writeFile("removed"), vfs.WriteFileAtomic(disk, getPath("atomic"), []byte("complete")),
		disk.Rename(getPath("old name"), getPath("new name")), disk.Remove(getPath("removed")), writeFile("new file"),
		disk.MkdirAll(getPath("new directory"), 0o700), vfs.WriteFileAtomic(disk, getPath("new directory/file"), nil),
		disk.LosePower())
	entries, listErr := os.ReadDir(directory)
	actual := map[string]string{}
	for _, entry := range entries {
		content, readErr := os.ReadFile(getPath(entry.Name()))
		actual[entry.Name()], err = string(content), errors.Join(err, readErr)
	}
	expected := map[string]string{"appended": "synced", "old name": "synced", "atomic": "complete"}
	if err = errors.Join(err, listErr); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("files are %q with error %v, expected %q", actual, err, expected)
	}
}

func TestCopyAfterCrashKeepsEachUnsyncedPageWithTheSurvivalRate(t *testing.T) {
	const syncedSize, pageCount = 100, 64
	source, disk := filepath.Join(t.TempDir(), "data"), NewVolatileDisk()
	testutil.RequireNoError(t, os.Mkdir(source, 0o700))
	content := bytes.Repeat([]byte{1}, pageCount*pageSize)
	file := testutil.RequireValue(disk.Create(filepath.Join(source, "file"), vfs.Category))
	testutil.RequireValue(file.Write(content[:syncedSize]))
	testutil.RequireNoError(t, errors.Join(file.Sync(), vfs.SyncDirectory(disk, source)))
	testutil.RequireValue(file.Write(content[syncedSize:]))
	testutil.RequireNoError(t, file.Close())

	readAfterCrash := func(survivalRate float64) []byte {
		destination := filepath.Join(t.TempDir(), "copy")
		testutil.RequireNoError(t, disk.CopyAfterCrash(source, destination, survivalRate, rand.New(rand.NewPCG(1, 2))))
		return testutil.RequireValue(os.ReadFile(filepath.Join(destination, "file")))
	}
	testutil.RequireEqual(t, "content after a power loss", readAfterCrash(0), content[:syncedSize])
	torn := readAfterCrash(0.5)
	testutil.RequireEqual(t, "synced part of a torn file", torn[:syncedSize], content[:syncedSize])
	if keptSize := bytes.Count(torn, []byte{1}); keptSize < len(content)/4 || keptSize > len(torn)*3/4 {
		t.Errorf("a torn file of %d bytes keeps %d of %d, expected about half", len(torn), keptSize, len(content))
	}
	testutil.RequireEqual(t, "equality of the content after a kill", bytes.Equal(readAfterCrash(1), content), true)
}
