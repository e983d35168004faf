package keyfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestWriteCreatesOwnerOnlyFileAndNeverReplacesIt(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "keys", "unit.key"), protocol.GeneratePrivateKey()
	testutil.RequireNoError(t, Write(path, key))
	if err := Write(path, protocol.GeneratePrivateKey()); !errors.Is(err, os.ErrExist) {
		t.Fatalf("second write has error %v, expected os.ErrExist", err)
	}
	actual, err := Read(path)
	testutil.RequireNoError(t, err)
	if actual.GetPublicKey() != key.GetPublicKey() {
		t.Fatalf("key is %v, expected %v", actual, key)
	}
	if files, _ := os.ReadDir(filepath.Dir(path)); len(files) != 1 {
		t.Fatalf("directory holds %v, expected only the key file", files)
	}
	for _, mode := range []os.FileMode{0o400, 0o440, 0o640} {
		testutil.RequireNoError(t, os.Chmod(path, mode))
		if _, err := Read(path); err != nil {
			t.Errorf("mode %04o: %v", mode, err)
		}
	}
	for _, mode := range []os.FileMode{0o644, 0o604, 0o602, 0o620, 0o660} {
		testutil.RequireNoError(t, os.Chmod(path, mode))
		if _, err := ReadOrGenerate(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
			t.Errorf("mode %o has error %v, expected a refusal", mode, err)
		}
	}
}

func TestConcurrentReadOrGenerateReturnsOneKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "unit.key")
	var keys [8]*protocol.PrivateKey
	var errs [len(keys)]error
	var group sync.WaitGroup
	for index := range keys {
		group.Go(func() { keys[index], errs[index] = ReadOrGenerate(path) })
	}
	group.Wait()
	testutil.RequireNoError(t, errors.Join(errs[:]...))
	for _, key := range keys {
		if key.GetPublicKey() != keys[0].GetPublicKey() {
			t.Fatalf("key is %v, expected %v", key, keys[0])
		}
	}
}

func FuzzParseKey(f *testing.F) {
	path := filepath.Join(f.TempDir(), "seed.key")
	testutil.RequireNoError(f, Write(path, testchain.DeriveKey("seed", 0)))
	seed, err := os.ReadFile(path)
	testutil.RequireNoError(f, err)
	f.Add(seed)
	f.Add(seed[:60])
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, err := parseKey(data); err == nil && !key.GetPublicKey().Verify(data, key.Sign(data)) {
			t.Fatal("parsed key produces an invalid signature")
		}
	})
}
