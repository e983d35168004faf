// Package blobfiles stores update blobs, one file per round and unit:
//
//	<directory>/<round>/<unit>-<loss>-<hash>   the blob, without a header
//	<directory>/<round>/<number>.partial       a transfer in progress
//
// The round is decimal; the other fields are hexadecimal. The format version is that of
// the enclosing data directory.
//
// A blob arrives through a Partial, and gets its final name only after its content is
// verified and fsynced. Partial.Commit returns once that name is durable too, and accepts
// one key per round and unit, also across restarts. A caller may therefore attest a blob
// after Commit or SyncRound returned nil. Partial files do not survive a restart, because
// their content is not durable.
//
// A Store is safe for concurrent use. A Partial belongs to one goroutine at a time.
package blobfiles

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures a Store.
type Options struct {
	FS vfs.FS
	// Directory holds only blobs. Open creates it.
	Directory string
	// ReserveBytes is the free space below which new blobs are refused. Zero selects
	// DefaultReserveBytes.
	ReserveBytes uint64
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Store is a directory of blobs.
type Store struct {
	fs           vfs.FS
	directory    string
	reserveBytes uint64

	// pendingBytes is the final size of all partial files.
	pendingBytes   atomic.Int64
	writtenBytes   prometheus.Counter
	commitDuration prometheus.Histogram

	mutex      sync.Mutex
	openRounds map[uint64]*openRound
	// firstOpenRound is the lowest round that accepts a Partial.
	firstOpenRound uint64
}

// Open returns the store in options.Directory. Its cost does not depend on the number of
// stored rounds.
func Open(options Options) (*Store, error) {
	if err := vfs.MakeDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create blob directory: %w", err)
	}
	if options.ReserveBytes == 0 {
		options.ReserveBytes = DefaultReserveBytes
	}
	factory := promauto.With(options.Registerer)
	return &Store{
		fs:           options.FS,
		directory:    options.Directory,
		reserveBytes: options.ReserveBytes,
		openRounds:   map[uint64]*openRound{},
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_store_blob_written_bytes_total", Help: "Bytes of blobs made durable.",
		}),
		commitDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fedledger_store_blob_fsync_seconds", Help: "Time from the last write of a blob until it is durable.",
		}),
	}, nil
}

func (s *Store) getRoundPath(round uint64) string {
	return s.fs.PathJoin(s.directory, strconv.FormatUint(round, 10))
}

func (s *Store) getBlobPath(key Key) string {
	return s.fs.PathJoin(s.getRoundPath(key.Round), key.FormatName())
}

// Has reports whether the file of key exists. It does not verify the content.
func (s *Store) Has(key Key) bool {
	_, err := s.fs.Stat(s.getBlobPath(key))
	return err == nil
}

// OpenBlob opens the file of key without verifying it. The error for a missing blob
// wraps fs.ErrNotExist.
func (s *Store) OpenBlob(key Key) (vfs.File, error) { return s.fs.Open(s.getBlobPath(key)) }

// ReadBlob fills buffer, whose length is the blob size of the round. The error for a
// missing blob wraps fs.ErrNotExist, and that for a corrupt one has code
// protocol.CodeHashMismatch.
func (s *Store) ReadBlob(key Key, buffer []byte) error {
	file, err := s.OpenSizedBlob(key, len(buffer))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := io.ReadFull(file, buffer); err != nil {
		return fmt.Errorf("read blob of unit %s in round %d: %w", key.Unit, key.Round, err)
	}
	return key.CheckHash(protocol.HashBytes(buffer))
}

// CopyBlob is ReadBlob without holding the blob in memory. What it wrote is verified only
// if it returns nil.
func (s *Store) CopyBlob(key Key, size int, writer io.Writer) error {
	file, err := s.OpenSizedBlob(key, size)
	if err != nil {
		return err
	}
	defer file.Close()
	hasher := sha256.New()
	if _, err := io.CopyN(io.MultiWriter(hasher, writer), file, int64(size)); err != nil {
		return fmt.Errorf("copy blob of unit %s in round %d: %w", key.Unit, key.Round, err)
	}
	return key.CheckHash(protocol.Hash(hasher.Sum(nil)))
}

// OpenSizedBlob is OpenBlob, but fails with protocol.CodeHashMismatch unless the file has
// size bytes.
func (s *Store) OpenSizedBlob(key Key, size int) (vfs.File, error) {
	file, err := s.OpenBlob(key)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() != int64(size) {
		err = protocol.Errorf(protocol.CodeHashMismatch, "blob of unit %s in round %d has %d bytes, expected %d",
			key.Unit, key.Round, info.Size(), size)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// PutBlob durably stores the blob of a committed update, replacing a corrupt copy. It
// does not consult or change which envelope the store attested.
func (s *Store) PutBlob(key Key, data []byte) error {
	if err := vfs.MakeDirectory(s.fs, s.getRoundPath(key.Round)); err != nil {
		return convertWriteError(err)
	}
	partial, err := s.createPartial(key, len(data), nil)
	if err != nil {
		return err
	}
	defer partial.Discard()
	if _, err := partial.Write(data); err != nil {
		return err
	}
	return partial.commitWith(func() error {
		if err := s.fs.Rename(partial.path, s.getBlobPath(key)); err != nil {
			return err
		}
		return vfs.SyncDirectory(s.fs, s.getRoundPath(key.Round))
	})
}

// DeleteBlob removes the file of key, if there is one.
func (s *Store) DeleteBlob(key Key) error { return s.removeFile(s.getBlobPath(key)) }

func (s *Store) removeFile(path string) error {
	if err := s.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ListRounds returns the rounds that have a directory, in ascending order.
func (s *Store) ListRounds() ([]uint64, error) {
	names, err := s.fs.List(s.directory)
	if err != nil {
		return nil, err
	}
	var rounds []uint64
	for _, name := range names {
		if round, err := strconv.ParseUint(name, 10, 64); err == nil {
			rounds = append(rounds, round)
		}
	}
	slices.Sort(rounds)
	return rounds, nil
}

// ListBlobs returns the keys of the complete blobs of round, in no particular order.
func (s *Store) ListBlobs(round uint64) ([]Key, error) {
	var keys []Key
	err := s.visitFiles(round, func(key Key) error {
		keys = append(keys, key)
		return nil
	}, func(string) error { return nil })
	return keys, err
}

// visitFiles visits each blob and each partial file of round, which may have no directory.
func (s *Store) visitFiles(round uint64, visitBlob func(Key) error, visitPartial func(path string) error) error {
	names, err := s.fs.List(s.getRoundPath(round))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	errs := []error{err}
	for _, name := range names {
		if key, err := ParseName(round, name); err == nil {
			errs = append(errs, visitBlob(key))
		} else if isPartialName(name) {
			errs = append(errs, visitPartial(s.fs.PathJoin(s.getRoundPath(round), name)))
		}
	}
	return errors.Join(errs...)
}

// PruneRound deletes the partial files of a closed round and the blobs that its manifest
// does not list. Afterwards, no Partial of that round or an earlier one commits.
func (s *Store) PruneRound(manifest *protocol.Manifest) error {
	s.closeRounds(manifest.Round)
	return s.visitFiles(manifest.Round, func(key Key) error {
		if update := manifest.FindUpdate(key.Unit); update != nil && NewUpdateKey(key.Round, update) == key {
			return nil
		}
		return s.DeleteBlob(key)
	}, s.removeFile)
}

// DeleteRound deletes all files of a closed round.
func (s *Store) DeleteRound(round uint64) error {
	s.closeRounds(round)
	return s.fs.RemoveAll(s.getRoundPath(round))
}

// CheckSpace returns an error with code protocol.CodeDiskFull if size more bytes would
// reach into the reserve. A filesystem that cannot report its usage passes; its writes
// still fail with that code.
func (s *Store) CheckSpace(size int) error {
	usage, err := s.fs.GetDiskUsage(s.directory)
	requiredBytes := uint64(s.pendingBytes.Load()) + uint64(size)
	if err == nil && usage.AvailBytes < s.reserveBytes+requiredBytes {
		return protocol.Errorf(protocol.CodeDiskFull, "disk has %d free bytes, but transfers need %d and the reserve is %d",
			usage.AvailBytes, requiredBytes, s.reserveBytes)
	}
	return nil
}

func convertWriteError(err error) error {
	if err != nil && vfs.IsNoSpaceError(err) {
		return errors.Join(protocol.Errorf(protocol.CodeDiskFull, "disk is full"), err)
	}
	return err
}
