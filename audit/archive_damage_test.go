package audit

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEveryDamagedOrMissingFileFailsTheArchive(t *testing.T) {
	// The models of the first rounds have expired on the ledger, but the archive holds them.
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{ModelRounds: 1}})
	history.AppendRounds(1)
	history.AppendNext(history.SignDepotReplacement(1, "replacement"))
	history.AppendRounds(2)
	history.AppendNext()
	directory := createArchive(t, history, Options{})
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		original, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		t.Run(path[len(directory)+1:], func(t *testing.T) {
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
			if runAudit(t, history, Options{IsArchive: true}, directory).err == nil {
				t.Error("audit passed without the file")
			}
			damaged := bytes.Clone(original)
			damaged[len(damaged)/2] ^= 1
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			runAudit(t, history, Options{IsArchive: true}, directory).requireClass(t, client.ErrVerification)
		})
		return os.WriteFile(path, original, 0o600)
	})
	if err != nil {
		t.Fatal(err)
	}
	runAudit(t, history, Options{IsArchive: true}, directory).requireRounds(t, 1, 2, 3)
}

func TestShortenedArchiveIndexIsDetected(t *testing.T) {
	history := newHistory(3)
	directory := createArchive(t, history, Options{FirstRound: 1})
	path := filepath.Join(directory, archiveIndexPath)
	index, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, bytes.Replace(index, []byte(`"end":3`), []byte(`"end":2`), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	runAudit(t, history, Options{IsArchive: true}, directory).requireClass(t, client.ErrVerification)
}
