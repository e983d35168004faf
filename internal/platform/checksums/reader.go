// Package checksums detects bytes of a local file that the disk has changed since they were verified or written.
// It keeps the CRC-32 of each block in memory, which is a thousandth of the file's size.
package checksums

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
)

// blockSize is the number of bytes that one checksum covers.
const blockSize = 4 << 10

// ErrChanged is the cause of a failed read of changed bytes.
var ErrChanged = errors.New("content has changed on the local disk")

// Blocks holds the checksum of each block of a file.
type Blocks []uint32

// AddData appends the checksums of the next bytes of the file. Only the last data may end within a block.
func (b *Blocks) AddData(data []byte) {
	for block := range slices.Chunk(data, blockSize) {
		*b = append(*b, crc32.ChecksumIEEE(block))
	}
}

// Reader fails a read of any byte of File that does not match Checksums.
type Reader struct {
	File      *io.SectionReader
	Checksums Blocks
	// Name describes the file in errors.
	Name string
	// OnChange, if set, is called before such a read returns.
	OnChange func()
}

var blockBuffers = sync.Pool{New: func() any { return new([blockSize]byte) }}

// ReadAt requires a range within the file, as io.SectionReader guarantees.
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.splitRange(buffer, offset, r.readBlocks, func(part, block []byte, blockOffset, skippedSize int64) error {
		err := r.readBlocks(block, blockOffset)
		copy(part, block[skippedSize:])
		return err
	})
}

// splitRange divides buffer, which belongs at offset, into runs of whole blocks and parts of one block. With a part,
// visitPart gets a temporary buffer of the size of its block.
func (r *Reader) splitRange(buffer []byte, offset int64, visitBlocks func([]byte, int64) error,
	visitPart func(part, block []byte, blockOffset, skippedSize int64) error,
) (_ int, err error) {
	blockBuffer := blockBuffers.Get().(*[blockSize]byte)
	defer blockBuffers.Put(blockBuffer)
	for remaining := buffer; len(remaining) > 0; {
		skippedSize := offset % blockSize
		size := len(remaining) / blockSize * blockSize
		if skippedSize == 0 && size > 0 {
			err = visitBlocks(remaining[:size], offset)
		} else {
			block := blockBuffer[:min(blockSize, r.File.Size()-offset+skippedSize)]
			size = min(len(remaining), len(block)-int(skippedSize))
			err = visitPart(remaining[:size], block, offset-skippedSize, skippedSize)
		}
		if err != nil {
			return 0, err
		}
		remaining, offset = remaining[size:], offset+int64(size)
	}
	return len(buffer), nil
}

// readBlocks fills buffer with whole blocks from offset on.
func (r *Reader) readBlocks(buffer []byte, offset int64) error {
	if size, err := r.File.ReadAt(buffer, offset); size < len(buffer) {
		return err
	}
	for start := 0; start < len(buffer); start += blockSize {
		blockIndex := (offset + int64(start)) / blockSize
		if crc32.ChecksumIEEE(buffer[start:min(start+blockSize, len(buffer))]) != r.Checksums[blockIndex] {
			if r.OnChange != nil {
				r.OnChange()
			}
			return fmt.Errorf("block %d of %s: %w", blockIndex, r.Name, ErrChanged)
		}
	}
	return nil
}
