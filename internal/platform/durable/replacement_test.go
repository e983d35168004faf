package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOverlappingReplacementsInstallWholeFiles(t *testing.T) {
	const size = 64
	path := filepath.Join(t.TempDir(), "model")
	testutil.RequireNoError(t, os.WriteFile(path+TemporarySuffix, []byte("left by a killed writer"), 0o400))
	var writers sync.WaitGroup
	for _, letter := range []string{"a", "b", "c", "d"} {
		writers.Go(func() {
			for range 25 {
				err := WriteAtomic(OS, path, func(writer io.Writer) (err error) {
					for range size {
						_, writeErr := io.WriteString(writer, letter)
						err = errors.Join(err, writeErr)
					}
					return err
				})
				if data, readErr := os.ReadFile(path); err != nil || readErr != nil || len(data) != size || strings.Trim(string(data), string(data[:1])) != "" {
					t.Errorf("content is %q with errors %v and %v, expected %d equal letters", data, err, readErr, size)
					return
				}
			}
		})
	}
	writers.Wait()
	testutil.RequireEqual(t, "file count", len(testutil.RequireValue(os.ReadDir(filepath.Dir(path)))), 1)
}

// Only root can give a file to another user. For any other user, the owners are trivially equal.
func TestModifiedDataDirectoryKeepsItsOwner(t *testing.T) {
	directory, userID := t.TempDir(), os.Geteuid()
	if userID == 0 {
		userID = 1234
	}
	existingPath, newPath := filepath.Join(directory, "existing"), filepath.Join(directory, "new")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(existingPath, nil, 0o600), os.Chown(existingPath, userID, -1), os.Chown(directory, userID, -1)))
	testutil.RequireNoError(t, ModifyDataDirectory(OS, directory, func() error {
		return errors.Join(WriteFile(OS, existingPath, []byte("a")), WriteFile(OS, newPath, []byte("b")))
	}))
	for _, path := range []string{existingPath, newPath} {
		status, _ := testutil.RequireValue(os.Stat(path)).Sys().(*syscall.Stat_t)
		testutil.RequireEqual(t, "owner of "+path, int(status.Uid), userID)
	}
}
