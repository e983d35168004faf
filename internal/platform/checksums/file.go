package checksums

import (
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"
)

// File is a file of fixed size whose reads return what was last written, or fail. ReadAt and WriteAt are safe for
// concurrent use on distinct ranges.
type File struct {
	file   *os.File
	reader Reader
	// partMutex excludes reads during a write of a part of a block, which distinct ranges can share.
	partMutex sync.RWMutex
}

// NewFile takes over the empty file, and extends it to at least size zero bytes.
func NewFile(file *os.File, size int64) (*File, error) {
	blockCount := (size + blockSize - 1) / blockSize
	return &File{file: file, reader: Reader{
		File:      io.NewSectionReader(file, 0, blockCount*blockSize),
		Checksums: slices.Repeat(Blocks{crc32.ChecksumIEEE(make([]byte, blockSize))}, int(blockCount)),
		Name:      "temporary file " + file.Name(),
	}}, file.Truncate(blockCount * blockSize)
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	f.partMutex.RLock()
	defer f.partMutex.RUnlock()
	return io.NewSectionReader(&f.reader, 0, f.reader.File.Size()).ReadAt(buffer, offset)
}

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > f.reader.File.Size() {
		return 0, io.ErrShortWrite
	}
	return f.reader.splitRange(data, offset, f.writeBlocks, func(part, block []byte, blockOffset, skippedSize int64) error {
		f.partMutex.Lock()
		defer f.partMutex.Unlock()
		if err := f.reader.readBlocks(block, blockOffset); err != nil {
			return err
		}
		copy(block[skippedSize:], part)
		return f.writeBlocks(block, blockOffset)
	})
}

func (f *File) writeBlocks(data []byte, offset int64) error {
	for start := 0; start < len(data); start += blockSize {
		f.reader.Checksums[(offset+int64(start))/blockSize] = crc32.ChecksumIEEE(data[start : start+blockSize])
	}
	_, err := f.file.WriteAt(data, offset)
	return err
}

// Close implements io.Closer.
func (f *File) Close() error { return f.file.Close() }
