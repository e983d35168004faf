// Package modelfiles stores models, their 8-bit copies and optimizer states.
//
// A file is <directory>/<SHA-256 in hexadecimal> and holds the raw content. It appears
// atomically, and is durable when the Commit of its Draft returns. A read that finds a hash mismatch
// deletes the file, so a corrupt file and a missing one are repaired in the same way.
// Open removes the subdirectory of the drafts.
//
// A Store is safe for concurrent use.
package modelfiles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/ciderlane/fedledger/internal/platform/checksums"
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
	// reserveBytes is the disk space that drafts leave free.
	reserveBytes uint64
	logger       *slog.Logger
	// cacheFiles has descriptors of its own, so that many patches leave those of the models alone.
	files, cacheFiles vfs.SharedFiles
	changes           notify.Signal
	// checks merges the concurrent checks of one file.
	checks singleflight.Group
	// draftCount numbers the drafts.
	draftCount atomic.Uint64
	// modelDraftBytes is the result of CountModelDraftBytes.
	modelDraftBytes atomic.Int64

	mutex         sync.Mutex
	verifications map[protocol.Hash]verification

	pinMutex sync.Mutex
	pins     []Pin
}

type verification struct {
	checkTime, modificationTime time.Time
	size                        int64
	checksums                   checksums.Blocks
	chain                       protocol.SegmentChain
}

// isYoungerThan extends maxAge in proportion for a file above 64 MiB. Requests then make a store hash about 1 MB/s
// per file at most, where a frozen base of 4 GB would cost 70 MB/s.
func (v *verification) isYoungerThan(maxAge time.Duration) bool {
	return time.Since(v.checkTime) < maxAge*time.Duration(max(1, v.size>>26))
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
		cacheFiles: vfs.SharedFiles{FS: filesystem}, verifications: map[protocol.Hash]verification{},
	}
	return s, errors.Join(s.removeDrafts(), s.loadPins())
}

func (s *Store) getPath(hash protocol.Hash) string { return s.fs.PathJoin(s.directory, hash.String()) }

// HasFile reports whether the file with hash exists. It does not check the content.
func (s *Store) HasFile(hash protocol.Hash) bool { return s.GetFileSize(hash) >= 0 }

// GetFileSize returns the size of the file with hash, or -1 if there is none. It does not check the content.
func (s *Store) GetFileSize(hash protocol.Hash) int64 {
	if info, err := s.fs.Stat(s.getPath(hash)); err == nil {
		return info.Size()
	}
	return -1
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

// CheckSpace fails with protocol.CodeDiskFull if files of size bytes would reach into the reserve.
func (s *Store) CheckSpace(size uint64) error {
	if usage, err := s.fs.GetDiskUsage(s.directory); err == nil && usage.AvailBytes < s.reserveBytes+size {
		return protocol.Errorf(protocol.CodeDiskFull,
			"disk has %d free bytes, but model files need %d and the ledger's reserve is %d",
			usage.AvailBytes, size, s.reserveBytes)
	}
	return nil
}

// OpenFile returns a verified file, which the caller closes. The error for a
// missing or corrupt file matches fs.ErrNotExist. Its readers share one descriptor.
func (s *Store) OpenFile(hash protocol.Hash) (*vfs.Reader, error) {
	return s.openVerifiedFile(s.getPath(hash), hash, verificationLifetime)
}

// VerifyFile hashes a file without holding it in memory, and returns its size. The error
// for a missing or corrupt file matches fs.ErrNotExist.
func (s *Store) VerifyFile(hash protocol.Hash) (int64, error) {
	file, err := s.openVerifiedFile(s.getPath(hash), hash, 0)
	if err != nil {
		return 0, err
	}
	return file.Size(), file.Close()
}

// openVerifiedFile relies on a check that is younger than maxCheckAge. Otherwise it hashes the open
// file, and not its path, at which a repair may have replaced it.
func (s *Store) openVerifiedFile(path string, hash protocol.Hash, maxCheckAge time.Duration) (*vfs.Reader, error) {
	file, err := s.files.Open(path)
	if err != nil {
		return nil, err
	}
	blocks, isVerified := s.findVerification(hash, file, maxCheckAge)
	if !isVerified {
		result, err, _ := s.checks.Do(fmt.Sprint(path, file.ModificationTime, file.Size()), func() (any, error) {
			return s.checkContent(path, hash, file)
		})
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		verified, _ := result.(verification)
		if blocks = verified.checksums; maxCheckAge > 0 {
			s.recordVerification(hash, verified)
		}
	}
	// The hash decides about the deletion, because a repair may have replaced the file since. A draft may have
	// been renamed.
	checked := &checksums.Reader{File: file.SectionReader, Checksums: blocks, Name: path, OnChange: func() {
		for _, path := range slices.Compact([]string{path, s.getPath(hash)}) {
			if file, err := s.openVerifiedFile(path, hash, 0); err == nil {
				_ = file.Close() // Nothing was written.
			}
		}
	}}
	file.SectionReader = io.NewSectionReader(checked, 0, file.Size())
	return file, nil
}

// checksummingReader adds what it reads to blocks. Its caller reads whole segments in ascending order.
type checksummingReader struct {
	file   io.ReaderAt
	blocks checksums.Blocks
}

func (r *checksummingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := r.file.ReadAt(buffer, offset)
	r.blocks.AddData(buffer[:size])
	return size, err
}

// checkContent deletes path unless file, which was opened there, has the expected hash.
func (s *Store) checkContent(path string, expected protocol.Hash, file *vfs.Reader) (verification, error) {
	reader := &checksummingReader{file: file.SectionReader}
	chain, err := protocol.ComputeSegmentChain(reader, int(file.Size()))
	if err == nil && chain.GetHash() != expected {
		actual := chain.GetHash()
		s.logger.Warn("deleting a corrupt model file", "hash", expected, "actual_hash", actual)
		err = errors.Join(fmt.Errorf("model file %s had hash %s: %w", expected, actual, fs.ErrNotExist), s.deletePath(path))
	}
	return verification{time.Now(), file.ModificationTime, file.Size(), reader.blocks, chain}, err
}

// FindSegmentChain returns the chain of the content with hash, if OpenFile has recently hashed that.
func (s *Store) FindSegmentChain(hash protocol.Hash) (_ protocol.SegmentChain, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	verified, isFound := s.verifications[hash]
	return verified.chain, isFound
}

func (s *Store) findVerification(hash protocol.Hash, file *vfs.Reader, maxCheckAge time.Duration) (_ checksums.Blocks, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.verifications[hash]
	return previous.checksums, previous.modificationTime.Equal(file.ModificationTime) && previous.size == file.Size() &&
		previous.isYoungerThan(maxCheckAge)
}

func (s *Store) recordVerification(hash protocol.Hash, added verification) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.verifications, func(_ protocol.Hash, previous verification) bool {
		return !previous.isYoungerThan(verificationLifetime)
	})
	s.verifications[hash] = added
}

// DeleteFile removes a file if it exists.
func (s *Store) DeleteFile(hash protocol.Hash) error { return s.deletePath(s.getPath(hash)) }

func (s *Store) deletePath(path string) error {
	defer s.changes.Broadcast()
	if err := s.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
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
