package modelfiles

import (
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/ciderlane/fedledger/protocol"
)

// checksumBlockSize is the number of bytes that one checksum covers.
const checksumBlockSize = 4 << 10

// blockChecksums holds the CRC-32 of each block of a file whose hash was verified.
type blockChecksums []uint32

// computeChecksums also copies the content of file to hasher.
func computeChecksums(file *io.SectionReader, hasher io.Writer) (checksums blockChecksums, err error) {
	buffer := make([]byte, 16*checksumBlockSize)
	for offset := int64(0); offset < file.Size(); offset += int64(len(buffer)) {
		buffer = buffer[:min(int64(len(buffer)), file.Size()-offset)]
		if size, err := file.ReadAt(buffer, offset); size < len(buffer) {
			return nil, err
		}
		_, _ = hasher.Write(buffer) // A hash never fails.
		for start := 0; start < len(buffer); start += checksumBlockSize {
			checksums = append(checksums, crc32.ChecksumIEEE(buffer[start:min(start+checksumBlockSize, len(buffer))]))
		}
	}
	return checksums, nil
}

// checkedFile fails a read of any byte that has changed since the verification of file.
type checkedFile struct {
	file         *io.SectionReader
	hash         protocol.Hash
	checksums    blockChecksums
	onCorruption func()
}

var blockBuffers = sync.Pool{New: func() any { return new([checksumBlockSize]byte) }}

// ReadAt requires a range within the file, as io.SectionReader guarantees.
func (f *checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	blockBuffer := blockBuffers.Get().(*[checksumBlockSize]byte)
	defer blockBuffers.Put(blockBuffer)
	for remaining := buffer; len(remaining) > 0; {
		skippedSize := offset % checksumBlockSize
		size := len(remaining) / checksumBlockSize * checksumBlockSize
		if skippedSize == 0 && size > 0 {
			if err := f.readBlocks(remaining[:size], offset); err != nil {
				return 0, err
			}
		} else {
			block := blockBuffer[:min(checksumBlockSize, f.file.Size()-offset+skippedSize)]
			if err := f.readBlocks(block, offset-skippedSize); err != nil {
				return 0, err
			}
			size = copy(remaining, block[skippedSize:])
		}
		remaining, offset = remaining[size:], offset+int64(size)
	}
	return len(buffer), nil
}

// readBlocks fills buffer with whole blocks from offset on.
func (f *checkedFile) readBlocks(buffer []byte, offset int64) error {
	if size, err := f.file.ReadAt(buffer, offset); size < len(buffer) {
		return err
	}
	for start := 0; start < len(buffer); start += checksumBlockSize {
		blockIndex := (offset + int64(start)) / checksumBlockSize
		if crc32.ChecksumIEEE(buffer[start:min(start+checksumBlockSize, len(buffer))]) != f.checksums[blockIndex] {
			f.onCorruption()
			return fmt.Errorf("block %d of model file %s has changed since its verification", blockIndex, f.hash)
		}
	}
	return nil
}
