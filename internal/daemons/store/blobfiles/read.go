package blobfiles

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Blob is the unverified content of an open blob. It shares its file descriptor.
type Blob = vfs.Reader

func (s *Store) findBlob(key Key) (found location, isFound bool, err error) {
	err = s.accessIndex(key.Round, func(index *roundIndex) error {
		found, isFound = index.findBlob(key)
		return nil
	})
	return found, isFound, err
}

// Has reports whether the store has the blob of key. It does not read the content.
func (s *Store) Has(key Key) bool {
	if _, isFound, _ := s.findBlob(key); isFound {
		return true
	}
	_, err := s.fs.Stat(s.getSeparatePath(key))
	return err == nil
}

// OpenBlob opens the blob of key. The error for a missing blob, and for one that IsCorrupt, wraps fs.ErrNotExist.
func (s *Store) OpenBlob(key Key) (*Blob, error) {
	if s.IsCorrupt(key) {
		return nil, fmt.Errorf("blob of unit %s in round %d is corrupt: %w", key.Unit, key.Round, fs.ErrNotExist)
	}
	blob, _, err := s.openBlob(key)
	return blob, err
}

func (s *Store) openBlob(key Key) (*Blob, location, error) {
	found, _, err := s.findBlob(key)
	if err != nil {
		return nil, found, err
	}
	path := s.getSeparatePath(key)
	if found.pack != nil {
		path = s.fs.PathJoin(s.getRoundPath(key.Round), found.pack.formatName())
	}
	blob, err := s.files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if current, _, _ := s.findBlob(key); current != found { // A compaction or a repair has moved the blob.
			return s.openBlob(key)
		}
	}
	if err != nil {
		return nil, found, fmt.Errorf("open blob of unit %s in round %d: %w", key.Unit, key.Round, err)
	}
	if found.pack == nil {
		return blob, found, nil
	}
	blob.SectionReader = io.NewSectionReader(blob.SectionReader, found.offset+int64(recordHeaderSize), int64(found.pack.blobSize))
	if found.pack.hasMovableRecords() {
		content := make([]byte, found.pack.blobSize)
		size, _ := blob.ReadAt(content, 0) // The caller's read repeats a failure.
		if current, _, _ := s.findBlob(key); current != found {
			_ = blob.Close() // Nothing was written.
			return s.openBlob(key)
		}
		if size == len(content) {
			blob.SectionReader = io.NewSectionReader(bytes.NewReader(content), 0, blob.Size())
		}
	}
	return blob, found, nil
}

// OpenSizedBlob reads the blob of key once, without holding it in memory, and opens it. It fails with
// protocol.CodeHashMismatch unless the blob is intact and has size bytes.
func (s *Store) OpenSizedBlob(key Key, size int) (_ *Blob, err error) {
	defer func() { s.corruptions.recordResult(key, err) }()
	blob, found, err := s.openSizedBlob(key, size)
	if err != nil {
		return nil, err
	}
	checksum := crc32.NewIEEE()
	if found.pack != nil {
		_, err = io.Copy(checksum, io.NewSectionReader(blob, 0, blob.Size()))
	}
	if err == nil && (found.pack == nil || found.checksum != checksum.Sum32()) {
		hash, readErr := protocol.HashReader(io.NewSectionReader(blob, 0, blob.Size()))
		err = cmp.Or(readErr, key.CheckHash(hash))
	}
	if err != nil {
		return nil, errors.Join(err, blob.Close())
	}
	return blob, nil
}

func (s *Store) openSizedBlob(key Key, size int) (*Blob, location, error) {
	blob, found, err := s.openBlob(key)
	if err == nil && blob.Size() != int64(size) {
		return nil, found, errors.Join(protocol.Errorf(protocol.CodeHashMismatch, "blob of unit %s in round %d has %d bytes, expected %d",
			key.Unit, key.Round, blob.Size(), size), blob.Close())
	}
	return blob, found, err
}

// ReadBlob fills buffer, whose length is the blob size of the round. The error for a
// missing blob wraps fs.ErrNotExist, and that for a corrupt one has code
// protocol.CodeHashMismatch.
func (s *Store) ReadBlob(key Key, buffer []byte) (err error) {
	defer func() { s.corruptions.recordResult(key, err) }()
	blob, found, err := s.openSizedBlob(key, len(buffer))
	if err != nil {
		return err
	}
	defer blob.Close()
	if _, err := io.ReadFull(blob, buffer); err != nil {
		return fmt.Errorf("read blob of unit %s in round %d: %w", key.Unit, key.Round, err)
	}
	// Only the disk can have changed a verified blob, so sums and scrubbing need not hash it again.
	if found.pack != nil && found.checksum == crc32.ChecksumIEEE(buffer) {
		return nil
	}
	return key.CheckHash(protocol.HashBytes(buffer))
}
