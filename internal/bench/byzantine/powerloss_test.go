package byzantine

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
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
