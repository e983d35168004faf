package durable

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestScratchReturnsNoByteThatTheDiskChanged(t *testing.T) {
	directory, content := t.TempDir(), make([]byte, 300_000)
	scratch := testutil.RequireValue(CreateScratch(directory, maxScratchMemory+1))
	defer scratch.Close()
	for seed := range uint64(2) { // The second pass overwrites the first.
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(content)
		var group sync.WaitGroup
		for start, random := 0, rand.New(rand.NewPCG(seed, 0)); start < len(content); {
			offset, part := int64(start), content[start:min(len(content), start+1+random.IntN(10_000))]
			group.Go(func() {
				actual := make([]byte, len(part))
				testutil.RequireValue(scratch.WriteAt(part, offset))
				if _, err := scratch.ReadAt(actual, offset); err != nil || !bytes.Equal(actual, part) {
					t.Errorf("read at offset %d has other content, with error %v", offset, err)
				}
			})
			start += len(part)
		}
		group.Wait()
	}
	actual := make([]byte, len(content))
	testutil.RequireValue(scratch.ReadAt(actual, 0))
	testutil.RequireEqual(t, "content is equal", bytes.Equal(actual, content), true)

	for _, path := range testutil.RequireValue(filepath.Glob("/proc/self/fd/*")) {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, directory) {
			file := testutil.RequireValue(os.OpenFile(path, os.O_WRONLY, 0))
			testutil.RequireValue(file.WriteAt([]byte{^content[9000]}, 9000))
			testutil.RequireNoError(t, file.Close())
		}
	}
	_, err := scratch.ReadAt(actual, 0)
	testutil.RequireEqual(t, "read of the changed byte fails", err != nil, true)
	_, err = scratch.WriteAt([]byte{1}, 9001)
	testutil.RequireEqual(t, "write beside the changed byte fails", err != nil, true)
}
