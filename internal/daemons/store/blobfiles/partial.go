package blobfiles

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/ciderlane/fedledger/protocol"
)

var errDiscarded = errors.New("partial blob was committed or discarded")

// Partial is a blob that is being received into memory, either with Write or with WriteFrame. After
// any error but an invalid frame, it is discarded, and its methods return that error. It belongs to
// one goroutine at a time.
type Partial struct {
	store  *Store
	key    Key
	data   []byte
	chain  protocol.SegmentChain
	offset int
	err    error
}

// CreatePartial starts a transfer of the blob of key, which has size bytes. The caller
// ends it with Commit or Discard.
func (s *Store) CreatePartial(key Key, size int) (*Partial, error) {
	if _, err := s.CheckClaim(key); err != nil && protocol.GetErrorCode(err) != protocol.CodeDuplicateUpdate {
		return nil, err
	}
	if err := s.CheckSpace(size); err != nil {
		return nil, err
	}
	s.pendingBytes.Add(int64(size))
	return &Partial{store: s, key: key, data: make([]byte, size), chain: protocol.NewSegmentChain(key.Blob, size)}, nil
}

// Write appends data.
func (p *Partial) Write(data []byte) (int, error) {
	if p.err != nil || len(data) > len(p.data)-p.offset {
		return 0, p.fail(protocol.Errorf(protocol.CodeTooLarge, "blob has more than %d bytes", len(p.data)))
	}
	p.offset += copy(p.data[p.offset:], data)
	return len(data), nil
}

// WriteFrame verifies the frame of the next segment, writes that segment to the partial and to
// observer, and returns the chain so far.
func (p *Partial) WriteFrame(frame []byte, observer io.WriterAt) (protocol.SegmentChain, error) {
	segment, offset, err := p.chain.AddFrame(frame)
	if err != nil {
		return p.chain, err
	}
	if _, err := observer.WriteAt(segment, int64(offset)); err != nil {
		return p.chain, p.fail(err)
	}
	p.offset += copy(p.data[offset:], segment)
	return p.chain, p.err
}

// OpenReader opens the segments that have arrived, and those that will. The reader stays valid after Commit.
func (p *Partial) OpenReader() (*Blob, error) {
	return &Blob{SectionReader: io.NewSectionReader(bytes.NewReader(p.data), 0, int64(len(p.data))), Closer: io.NopCloser(nil)}, nil
}

// Suspend returns the error that discarded the partial.
func (p *Partial) Suspend() error { return p.err }

// Commit verifies the size and hash, and then is Put.
func (p *Partial) Commit() error {
	if p.err != nil || p.offset != len(p.data) {
		return p.fail(protocol.Errorf(protocol.CodeTruncated, "blob has %d bytes, expected %d", p.offset, len(p.data)))
	}
	p.Discard()
	if !p.chain.IsComplete() {
		if err := p.key.CheckHash(protocol.HashBytes(p.data)); err != nil {
			return err
		}
	}
	return p.store.putUpload(&writeRequest{ctx: context.Background(), key: p.key, content: p.data, isUpload: true, isUrgent: true})
}

// Discard releases the disk space that the partial reserves. It does nothing after Commit.
func (p *Partial) Discard() { _ = p.fail(errDiscarded) }

// fail discards the partial and returns its first error.
func (p *Partial) fail(err error) error {
	if p.err == nil {
		p.err = err
		p.store.pendingBytes.Add(-int64(len(p.data)))
	}
	return p.err
}

// SyncBlob makes a blob of an open round durable that was stored before a restart.
func (s *Store) SyncBlob(key Key, size int) error {
	content := make([]byte, size)
	if err := s.ReadBlob(key, content); err != nil {
		return err
	}
	return s.putUpload(&writeRequest{ctx: context.Background(), key: key, content: content, isUpload: true, isUrgent: true})
}

// CopyBlob writes the verified blob of key to writer.
func (s *Store) CopyBlob(key Key, size int, writer io.Writer) error {
	content := make([]byte, size)
	if err := s.ReadBlob(key, content); err != nil {
		return err
	}
	_, err := writer.Write(content)
	return err
}
