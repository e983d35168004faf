// Package modelfiles stores models, their 8-bit copies and optimizer states.
//
// A file is <directory>/<SHA-256 in hexadecimal> and holds the raw content. It appears
// atomically, and is durable when PutFile returns. A read that finds a hash mismatch
// deletes the file, so a corrupt file and a missing one are repaired in the same way.
// The files prepared-<index> mean nothing after a restart.
//
// A Store is safe for concurrent use.
package modelfiles

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// verificationLifetime is the time for which OpenFile relies on an earlier hash check of
// an unmodified file. Thousands of downloads of one file then cost one check. Reads compare
// the checksums from that check, so they still return no changed byte.
const verificationLifetime = time.Minute

// Store is a directory of model files.
type Store struct {
	fs        vfs.FS
	directory string
	// reserveBytes is the disk space that PutFile leaves free.
	reserveBytes uint64
	logger       *slog.Logger
	files        vfs.SharedFiles
	changes      notify.Signal
	// writes and checks merge the concurrent operations on one hash.
	writes, checks singleflight.Group

	mutex         sync.Mutex
	verifications map[protocol.Hash]verification
	// preparedPaths holds an empty path for a file that is not durable yet.
	preparedPaths map[protocol.Hash]string
	// preparationLock is held while a prepared file is written or renamed.
	preparationLock chan struct{}

	pinMutex sync.Mutex
	pins     []Pin
}

type verification struct {
	checkTime, modificationTime time.Time
	size                        int64
	checksums                   blockChecksums
}

// Open creates directory if necessary. It does not list the files. Model files leave
// reserveBytes of the disk free.
func Open(filesystem vfs.FS, directory string, reserveBytes uint64, logger *slog.Logger) (*Store, error) {
	if err := vfs.MakeDirectory(filesystem, directory); err != nil {
		return nil, err
	}
	if err := vfs.SyncDirectory(filesystem, directory); err != nil { // A process may have been killed after a rename.
		return nil, err
	}
	s := &Store{
		fs: filesystem, files: vfs.SharedFiles{FS: filesystem}, directory: directory, reserveBytes: reserveBytes, logger: logger,
		verifications: map[protocol.Hash]verification{}, preparedPaths: map[protocol.Hash]string{}, preparationLock: make(chan struct{}, 1),
	}
	return s, s.loadPins()
}

func (s *Store) getPath(hash protocol.Hash) string { return s.fs.PathJoin(s.directory, hash.String()) }

// HasFile reports whether the file with hash exists. It does not check the content.
func (s *Store) HasFile(hash protocol.Hash) bool {
	_, err := s.fs.Stat(s.getPath(hash))
	return err == nil
}

// HasModel is HasFile for all files of model.
func (s *Store) HasModel(model protocol.ModelHashes) bool {
	return s.HasFile(model.Model) && s.HasFile(model.Quantized) && s.HasFile(model.Optimizer)
}

// WaitForPresence waits until HasFile(hash) equals isPresent.
func (s *Store) WaitForPresence(ctx context.Context, hash protocol.Hash, isPresent bool) error {
	return s.changes.WaitUntil(ctx, func() bool { return s.HasFile(hash) == isPresent })
}

// AnnounceChange makes WaitForPresence look at the directory again.
func (s *Store) AnnounceChange() { s.changes.Broadcast() }

// PutFile durably stores data, whose SHA-256 the caller has verified to be hash. It fails with
// protocol.CodeDiskFull if data would reach into the reserve.
func (s *Store) PutFile(hash protocol.Hash, data []byte) error {
	_, err, _ := s.writes.Do(hash.String(), func() (any, error) {
		defer s.changes.Broadcast()
		if s.renamePreparedFile(hash) {
			return nil, vfs.SyncDirectory(s.fs, s.directory)
		}
		if err := s.CheckSpace(len(data)); err != nil {
			return nil, err
		}
		return nil, s.writeFile(s.getPath(hash), data)
	})
	return err
}

// writeFile also recreates the directory if it was removed while the store runs.
func (s *Store) writeFile(path string, data []byte) error {
	err := vfs.WriteFileAtomic(s.fs, path, data)
	if errors.Is(err, fs.ErrNotExist) {
		if err = vfs.MakeDirectory(s.fs, s.directory); err == nil {
			err = vfs.WriteFileAtomic(s.fs, path, data)
		}
	}
	return err
}

// CheckSpace fails with protocol.CodeDiskFull if a file of size bytes would reach into the reserve.
func (s *Store) CheckSpace(size int) error {
	if usage, err := s.fs.GetDiskUsage(s.directory); err == nil && usage.AvailBytes < s.reserveBytes+uint64(size) {
		return protocol.Errorf(protocol.CodeDiskFull, "disk has %d free bytes, but the model file needs %d and the ledger's reserve is %d",
			usage.AvailBytes, size, s.reserveBytes)
	}
	return nil
}

// ReadFile returns the verified content of a file. The error for a missing or corrupt
// file matches fs.ErrNotExist.
func (s *Store) ReadFile(hash protocol.Hash) ([]byte, error) {
	data, err := vfs.ReadFile(s.fs, s.getPath(hash))
	if err != nil {
		return nil, err
	}
	return data, s.checkHash(hash, protocol.HashBytes(data))
}

// ReadFileInto is ReadFile for a file whose size is that of buffer.
func (s *Store) ReadFileInto(hash protocol.Hash, buffer []byte) error {
	file, size, err := s.OpenFile(hash)
	if err != nil {
		return err
	}
	defer file.Close()
	if size != int64(len(buffer)) {
		return protocol.Errorf(protocol.CodeSizeMismatch, "model file %s has %d bytes, expected %d", hash, size, len(buffer))
	}
	_, err = io.ReadFull(file, buffer)
	return err
}

// OpenFile returns a verified file, which the caller closes, and its size. The error for a
// missing or corrupt file matches fs.ErrNotExist. Its readers share one descriptor.
func (s *Store) OpenFile(hash protocol.Hash) (*vfs.Reader, int64, error) {
	return s.openVerifiedFile(hash, verificationLifetime)
}

// VerifyFile hashes a file without holding it in memory, and returns its size. The error
// for a missing or corrupt file matches fs.ErrNotExist.
func (s *Store) VerifyFile(hash protocol.Hash) (int64, error) {
	file, size, err := s.openVerifiedFile(hash, 0)
	if err != nil {
		return 0, err
	}
	return size, file.Close()
}

// openVerifiedFile relies on a check that is younger than maxCheckAge. Otherwise it hashes the open
// file, and not its path, at which a repair may have replaced it.
func (s *Store) openVerifiedFile(hash protocol.Hash, maxCheckAge time.Duration) (*vfs.Reader, int64, error) {
	file, err := s.files.Open(s.getPath(hash))
	if err != nil {
		return nil, 0, err
	}
	checksums, isVerified := s.findVerification(hash, file, maxCheckAge)
	if !isVerified {
		result, err, _ := s.checks.Do(fmt.Sprint(hash, file.ModificationTime, file.Size()), func() (any, error) { return s.checkContent(hash, file) })
		if err != nil {
			return nil, 0, errors.Join(err, file.Close())
		}
		if checksums, _ = result.(blockChecksums); maxCheckAge > 0 {
			s.recordVerification(hash, verification{time.Now(), file.ModificationTime, file.Size(), checksums})
		}
	}
	// The hash decides about the deletion, because a repair may have replaced the file since.
	checked := &checkedFile{file: file.SectionReader, hash: hash, checksums: checksums, onCorruption: func() { _, _ = s.VerifyFile(hash) }}
	file.SectionReader = io.NewSectionReader(checked, 0, file.Size())
	return file, file.Size(), nil
}

func (s *Store) checkContent(hash protocol.Hash, file *vfs.Reader) (blockChecksums, error) {
	hasher := sha256.New()
	checksums, err := computeChecksums(file.SectionReader, hasher)
	if err != nil {
		return nil, err
	}
	return checksums, s.checkHash(hash, protocol.Hash(hasher.Sum(nil)))
}

func (s *Store) checkHash(expected, actual protocol.Hash) error {
	if actual == expected {
		return nil
	}
	s.logger.Warn("deleting a corrupt model file", "hash", expected, "actual_hash", actual)
	return errors.Join(fmt.Errorf("model file %s had hash %s: %w", expected, actual, fs.ErrNotExist), s.DeleteFile(expected))
}

func (s *Store) findVerification(hash protocol.Hash, file *vfs.Reader, maxCheckAge time.Duration) (_ blockChecksums, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.verifications[hash]
	return previous.checksums, previous.modificationTime.Equal(file.ModificationTime) && previous.size == file.Size() && time.Since(previous.checkTime) < maxCheckAge
}

func (s *Store) recordVerification(hash protocol.Hash, added verification) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.verifications, func(_ protocol.Hash, previous verification) bool {
		return time.Since(previous.checkTime) >= verificationLifetime
	})
	s.verifications[hash] = added
}

// DeleteFile removes a file if it exists.
func (s *Store) DeleteFile(hash protocol.Hash) error {
	defer s.changes.Broadcast()
	if err := s.fs.Remove(s.getPath(hash)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ListFiles returns the hashes of the stored files.
func (s *Store) ListFiles() (hashes []protocol.Hash, err error) {
	names, err := s.fs.List(s.directory)
	for _, name := range names {
		if hash, err := protocol.ParseHash(name); err == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes, err
}

// DeleteUnreferencedFiles removes the files, including the remains of interrupted writes,
// that are at least minAge old and for which isReferenced returns false. Its cost
// grows with the number of files.
func (s *Store) DeleteUnreferencedFiles(minAge time.Duration, isReferenced func(protocol.Hash) bool) error {
	defer s.changes.Broadcast()
	names, err := s.fs.List(s.directory)
	errs := []error{err}
	for _, name := range names {
		hashText, isTemporary := strings.CutSuffix(name, vfs.TemporarySuffix)
		hash, err := protocol.ParseHash(hashText)
		if err != nil || !isTemporary && isReferenced(hash) {
			continue
		}
		path := s.fs.PathJoin(s.directory, name)
		if info, err := s.fs.Stat(path); err == nil && time.Since(info.ModTime()) >= minAge {
			errs = append(errs, s.fs.Remove(path))
		}
	}
	return errors.Join(errs...)
}
