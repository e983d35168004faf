package blobfiles

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ciderlane/fedledger/protocol"
)

// Blob is the unverified content of an open blob.
type Blob struct {
	*io.SectionReader
	io.Closer
}

// Has reports whether the store has the blob of key. It does not verify the content.
func (s *Store) Has(key Key) bool {
	blob, err := s.OpenBlob(key)
	return err == nil && blob.Close() == nil
}

// OpenBlob opens the blob of key. The error for a missing blob wraps fs.ErrNotExist.
func (s *Store) OpenBlob(key Key) (*Blob, error) {
	file, err := s.fs.Open(s.getBlobPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		data, err := s.readPackedBlob(key)
		if err != nil {
			return nil, fmt.Errorf("open blob of unit %s in round %d: %w", key.Unit, key.Round, err)
		}
		return &Blob{SectionReader: io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), Closer: io.NopCloser(nil)}, nil
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Blob{SectionReader: io.NewSectionReader(file, 0, info.Size()), Closer: file}, nil
}

func (s *Store) readPackedBlob(key Key) (data []byte, err error) {
	err = s.accessPack(key.Round, func(pack *pack) (err error) {
		data, err = pack.readBlob(key)
		return err
	})
	return data, err
}

// OpenSizedBlob is OpenBlob, but fails with protocol.CodeHashMismatch unless the blob has
// size bytes.
func (s *Store) OpenSizedBlob(key Key, size int) (*Blob, error) {
	blob, err := s.OpenBlob(key)
	if err == nil && blob.Size() != int64(size) {
		return nil, errors.Join(protocol.Errorf(protocol.CodeHashMismatch, "blob of unit %s in round %d has %d bytes, expected %d",
			key.Unit, key.Round, blob.Size(), size), blob.Close())
	}
	return blob, err
}

// ReadBlob fills buffer, whose length is the blob size of the round. The error for a
// missing blob wraps fs.ErrNotExist, and that for a corrupt one has code
// protocol.CodeHashMismatch.
func (s *Store) ReadBlob(key Key, buffer []byte) error {
	blob, err := s.OpenSizedBlob(key, len(buffer))
	if err != nil {
		return err
	}
	defer blob.Close()
	if _, err := io.ReadFull(blob, buffer); err != nil {
		return fmt.Errorf("read blob of unit %s in round %d: %w", key.Unit, key.Round, err)
	}
	if s.matchesChecksum(key, buffer) {
		return nil
	}
	return key.CheckHash(protocol.HashBytes(buffer))
}

// matchesChecksum reports whether data has the checksum that was computed together with the hash
// when the blob arrived. Only the disk can have changed it since, so the running sums need not
// hash each replica a second time. See journal/single-machine.md.
func (s *Store) matchesChecksum(key Key, data []byte) bool {
	s.mutex.Lock()
	round := s.openRounds[key.Round]
	s.mutex.Unlock()
	if round == nil {
		return false
	}
	var actual checksum
	expected, isFound := round.checksums.Load(key)
	if isFound {
		actual.addData(data, 0)
	}
	return isFound && expected == actual.total
}

// CopyBlob is ReadBlob without holding the blob in memory. What it wrote is verified only
// if it returns nil.
func (s *Store) CopyBlob(key Key, size int, writer io.Writer) error {
	blob, err := s.OpenSizedBlob(key, size)
	if err != nil {
		return err
	}
	defer blob.Close()
	hasher := sha256.New()
	if _, err := io.CopyN(io.MultiWriter(hasher, writer), blob, int64(size)); err != nil {
		return fmt.Errorf("copy blob of unit %s in round %d: %w", key.Unit, key.Round, err)
	}
	return key.CheckHash(protocol.Hash(hasher.Sum(nil)))
}
