package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/ciderlane/fedledger/internal/platform/checksums"
)

// maxScratchMemory is the size up to which scratch content stays in memory. A program with a model of the
// usual size therefore needs no writable temporary directory.
const maxScratchMemory = 32 << 20

// Scratch is content that never outlasts its process. ReadAt and WriteAt are safe for concurrent use on
// distinct ranges. A read fails if the disk has changed its bytes.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// CreateScratch returns room for maxSize bytes. Large content is a file without a name in directory, or
// in that of os.TempDir if it is empty.
func CreateScratch(directory string, maxSize int) (Scratch, error) {
	if maxSize <= maxScratchMemory {
		return make(memoryScratch, maxSize), nil
	}
	file, err := os.CreateTemp(directory, "fedledger-*"+TemporarySuffix)
	if err != nil {
		return nil, fmt.Errorf("create a temporary file of %d bytes; TMPDIR selects its directory: %w", maxSize, err)
	}
	checked, err := checksums.NewFile(file, int64(maxSize))
	if err = errors.Join(err, os.Remove(file.Name())); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return checked, nil
}

type memoryScratch []byte

func (m memoryScratch) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(m).ReadAt(buffer, offset)
}

func (m memoryScratch) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > int64(len(m)) {
		return 0, io.ErrShortWrite
	}
	return copy(m[offset:], data), nil
}

func (memoryScratch) Close() error { return nil }
