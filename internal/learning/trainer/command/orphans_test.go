package command

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestRemoveOrphansDeletesOnlyFilesOfRequests(t *testing.T) {
	parent := t.TempDir()
	isKept := map[string]bool{
		filepath.Join(filepath.Base(SelectWorkDirectory(parent)), "trainer-result.json"): false, "trainer-base.safetensors": false,
		"train.py": true, "trainer-settings.json": true, "work-notes/readings.csv": true,
	}
	for name := range isKept {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(parent, name)), 0o700))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(parent, name), nil, 0o600))
	}
	testutil.RequireNoError(t, RemoveOrphans(parent))
	for name, expected := range isKept {
		_, err := os.Stat(filepath.Join(parent, name))
		testutil.RequireEqual(t, "presence of "+name, err == nil, expected)
	}
}
