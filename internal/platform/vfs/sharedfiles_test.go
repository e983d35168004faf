package vfs

import (
	"fmt"
	"io"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/testing/crashfs"
)

type countingFS struct {
	FS
	openCount int
}

type countedFile struct {
	File
	fs *countingFS
}

func (c *countingFS) Open(path string, options ...pebblevfs.OpenOption) (File, error) {
	file, err := c.FS.Open(path, options...)
	c.openCount++
	return countedFile{file, c}, err
}

func (f countedFile) Close() error {
	f.fs.openCount--
	return f.File.Close()
}

func TestReadersHoldBoundedDescriptors(t *testing.T) {
	for fileCount, expectedCount := range map[int]int{1: 1, 3 * maxSharedDescriptors: maxSharedDescriptors} {
		filesystem := &countingFS{FS: crashfs.New()}
		files := SharedFiles{FS: filesystem}
		readers := make([]*Reader, 1000)
		for index := range readers {
			path := fmt.Sprint(index % fileCount)
			var err error
			if index < fileCount {
				err = WriteFileAtomic(filesystem, path, []byte(path))
			}
			if err == nil {
				readers[index], err = files.Open(path)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if filesystem.openCount != expectedCount {
			t.Fatalf("readers of %d files hold %d descriptors, expected %d", fileCount, filesystem.openCount, expectedCount)
		}
		for index, reader := range readers {
			content, err := io.ReadAll(reader)
			if err != nil || string(content) != fmt.Sprint(index%fileCount) || reader.Close() != nil || reader.Close() == nil {
				t.Fatalf("reader %d returned %q with error %v, or did not close exactly once", index, content, err)
			}
		}
		if filesystem.openCount != 0 {
			t.Fatalf("%d descriptors remain open", filesystem.openCount)
		}
	}
}
