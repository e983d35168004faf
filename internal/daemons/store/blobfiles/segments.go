package blobfiles

import (
	"bytes"
	"io"

	"github.com/ciderlane/fedledger/protocol"
)

// WriteFrame verifies the frame of the next segment, writes that segment to the partial and to
// observer, and returns the chain so far.
func (p *Partial) WriteFrame(frame []byte, observer io.WriterAt) (protocol.SegmentChain, error) {
	segment, offset, err := p.chain.AddFrame(frame)
	if err != nil {
		return p.chain, err
	}
	if err := p.storeData(segment, offset); err != nil {
		return p.chain, p.fail(err)
	}
	if _, err := observer.WriteAt(segment, int64(offset)); err != nil {
		return p.chain, p.fail(err)
	}
	p.checksum.addData(segment, offset)
	p.offset += len(segment)
	return p.chain, nil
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
