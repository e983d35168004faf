package modelfiles

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestReadsReturnNoByteThatChangedAfterTheVerification(t *testing.T) {
	content, directory := make([]byte, 150_001), t.TempDir()
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	hash, random := protocol.HashBytes(content), rand.New(rand.NewPCG(1, 2))
	path := filepath.Join(directory, hash.String())
	for _, damagedOffset := range []int{0, 4095, 4096, 70_000, len(content) - 1} {
		store := testutil.RequireValue(Open(vfs.Default, directory, 0, slog.New(slog.DiscardHandler)))
		testutil.RequireNoError(t, putFile(store, content))
		file, err := store.OpenFile(hash)
		testutil.RequireNoError(t, err)
		for range 100 {
			start := random.IntN(len(content))
			buffer := make([]byte, 1+random.IntN(20_000))
			size, _ := file.ReadAt(buffer, int64(start)) // The end of the file gives io.EOF.
			if !bytes.Equal(buffer[:size], content[start:min(start+len(buffer), len(content))]) {
				t.Fatalf("read of %d bytes at offset %d differs from the intact file", len(buffer), start)
			}
		}
		testutil.RequireNoError(t, file.Close())

		damaged := bytes.Clone(content)
		damaged[damagedOffset] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
		testutil.RequireNoError(t, os.Chtimes(path, file.ModificationTime, file.ModificationTime)) // As when a disk flips a bit.
		if file, err = store.OpenFile(hash); err == nil {
			_, err = file.ReadAt(make([]byte, 1), int64(damagedOffset))
			testutil.RequireNoError(t, file.Close())
		}
		if err == nil || store.HasFile(hash) {
			t.Errorf("damage at offset %d gave the error %v, expected one and the deletion of the file", damagedOffset, err)
		}
	}
}

func TestCorruptDraftLeavesTheCommittedFileOfItsHash(t *testing.T) {
	for _, isOpenedBeforeDamage := range []bool{false, true} {
		store := testutil.RequireValue(Open(vfs.Default, t.TempDir(), 0, slog.New(slog.DiscardHandler)))
		testutil.RequireNoError(t, testutil.RequireValue(writeModel(store, 1)).Commit())
		draft := testutil.RequireValue(writeModel(store, 1))
		var earlier *vfs.Reader
		if isOpenedBeforeDamage {
			earlier = testutil.RequireValue(draft.OpenFile(draft.Hashes.Model))
		}
		testutil.RequireValue(draft.drafts[0].WriteAt([]byte{0xff}, 5000))
		if isOpenedBeforeDamage {
			_, err := earlier.ReadAt(make([]byte, 1), 5000)
			testutil.RequireEqual(t, "read of the damaged byte fails", err != nil, true)
			testutil.RequireNoError(t, earlier.Close())
		} else {
			testutil.RequireNoError(t, testutil.RequireValue(draft.OpenFile(draft.Hashes.Model)).Close())
		}
		testutil.RequireEqual(t, "commit of the corrupt draft fails", draft.Commit() != nil, true)
		testutil.RequireValue(store.VerifyFile(draft.Hashes.Model))
	}
}

func TestVerificationYieldsTheSegmentChain(t *testing.T) {
	store := testutil.RequireValue(Open(vfs.Default, t.TempDir(), 0, slog.New(slog.DiscardHandler)))
	for _, size := range []int{0, 1, protocol.SegmentSize, 3*protocol.SegmentSize + 5000} {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		hash := protocol.HashBytes(content)
		testutil.RequireNoError(t, putFile(store, content))
		_, isFound := store.FindSegmentChain(hash)
		testutil.RequireEqual(t, "an unverified file has a chain", isFound, false)
		testutil.RequireNoError(t, testutil.RequireValue(store.OpenFile(hash)).Close())
		actual, _ := store.FindSegmentChain(hash)
		if expected := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(content), size)); !reflect.DeepEqual(actual, expected) {
			t.Errorf("chain of %d bytes is %v, expected %v", size, actual, expected)
		}
	}
}
