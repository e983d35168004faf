package blobfiles

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/protocol"
)

// WriteFrame verifies and stores the frame of the next segment, and returns the chain so far.
func (p *Partial) WriteFrame(frame []byte) (protocol.SegmentChain, error) {
	segment, offset, err := p.chain.AddFrame(frame)
	if err != nil {
		return p.chain, err
	}
	if err := p.storeData(segment, offset); err != nil {
		return p.chain, p.fail(err)
	}
	p.offset, p.segmentChecksums = p.offset+len(segment), append(p.segmentChecksums, crc32.ChecksumIEEE(segment))
	return p.chain, nil
}

var copyBuffers = sync.Pool{New: func() any { return new([protocol.SegmentSize]byte) }}

// CopySegments writes a blob whose frames have all arrived to writer, from its start. Commit
// requires that. The checksums from their arrival show that the disk has not changed them.
func (p *Partial) CopySegments(writer io.Writer) error {
	if p.err != nil || !p.chain.IsComplete() {
		return p.fail(protocol.Errorf(protocol.CodeTruncated, "blob has %d bytes, expected %d", p.offset, p.size))
	}
	var content io.ReaderAt = bytes.NewReader(p.data)
	if !p.isPacked() {
		if err := p.openFile(); err != nil {
			return p.fail(err)
		}
		content = p.file
	}
	buffer := copyBuffers.Get().(*[protocol.SegmentSize]byte)
	defer copyBuffers.Put(buffer)
	for segmentIndex, expected := range slices.Backward(p.segmentChecksums) {
		offset, size := protocol.LocateSegment(p.size, segmentIndex)
		if readSize, err := content.ReadAt(buffer[:size], int64(offset)); readSize < size || crc32.ChecksumIEEE(buffer[:size]) != expected {
			return p.fail(errors.Join(fmt.Errorf("partial file %s has changed at offset %d", p.path, offset), err))
		}
		p.checksum = crc32.Update(p.checksum, crc32.IEEETable, buffer[:size])
		if _, err := writer.Write(buffer[:size]); err != nil {
			return p.fail(err)
		}
	}
	p.isCopied = true
	return nil
}

// OpenReader opens the segments that have arrived, after the first, and those that will. The reader
// stays valid after Commit.
func (p *Partial) OpenReader() (*Blob, error) {
	if p.isPacked() {
		return &Blob{SectionReader: io.NewSectionReader(bytes.NewReader(p.data), 0, int64(p.size)), Closer: io.NopCloser(nil)}, nil
	}
	file, err := p.store.fs.Open(p.path)
	if err != nil {
		return nil, err
	}
	return &Blob{SectionReader: io.NewSectionReader(file, 0, int64(p.size)), Closer: file}, nil
}
