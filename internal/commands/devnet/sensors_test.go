package devnet

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOnlyGeneratedSensorFilesAreRenewed(t *testing.T) {
	l := &launcher{Options: Options{Directory: t.TempDir(), Settings: Settings{UnitProcessCount: 1}}}
	path, oldRows := filepath.Join(l.Directory, "unit-0", sensorFileName), sensor.GenerateSeries(fleetSeed, 0).FormatCSV()
	testutil.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	generated := string(appendGeneratorComment(oldRows))
	for content, isRenewed := range map[string]bool{string(oldRows): true, generated: true, generated + "2026-02-01 07:00,1\n": false} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		l.renewSensorFiles()
		actual, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "file is renewed", !bytes.Equal(actual, []byte(content)), isRenewed)
	}
}
