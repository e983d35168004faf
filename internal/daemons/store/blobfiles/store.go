// Package blobfiles stores update blobs by round and unit:
//
//	<directory>/<round>/<unit>-<loss>-<hash>   one blob, without a header
//	<directory>/<round>/<number>.partial       a transfer in progress
//	<directory>/<round>/blobs-<size>.pack      all blobs, if size is at most MaxPackedSize
//
// Unit, loss and hash are hexadecimal, and the other fields decimal. A pack is a sequence of
// records of equal size: unit (32 bytes), big-endian loss (4), hash (32), blob. A record whose
// blob lacks that hash is ignored. The format version is that of the enclosing data directory.
//
// A blob arrives through a Partial, and becomes readable only after it is verified.
// Partial.Commit returns once the blob is durable, and accepts one key per round and unit,
// also across restarts. A caller may therefore attest a blob after Commit or SyncBlob returned
// nil. A Partial does not survive a restart, because its content is not durable.
//
// A Store is safe for concurrent use. A Partial belongs to one goroutine at a time.
package blobfiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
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
	packs          packCache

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

// Put stores the blob of an open round, whose hash the caller has verified, and returns nil once
// it is durable. It is idempotent, and fails with protocol.CodeDuplicateUpdate if another key of
// the same round and unit was stored, also before a restart. If ctx ends before the write starts,
// nothing is written. Put does not retain content.
func (s *Store) Put(ctx context.Context, key Key, content []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	partial, err := s.CreatePartial(key, len(content))
	if err != nil {
		return err
	}
	defer partial.Discard()
	if _, err := partial.Write(content); err != nil {
		return err
	}
	return partial.Commit()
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
	return partial.commitWith(writeUnguarded, func() error { return vfs.SyncDirectory(s.fs, s.getRoundPath(key.Round)) })
}

// DeleteBlob removes the blob of key, if there is one.
func (s *Store) DeleteBlob(key Key) error {
	if err := s.fs.Remove(s.getBlobPath(key)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.accessPack(key.Round, func(pack *pack) error { return pack.deleteBlob(key) })
}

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
		} else if parsePackName(name) > 0 {
			errs = append(errs, s.visitPackedBlobs(round, visitBlob))
		}
	}
	return errors.Join(errs...)
}

func (s *Store) visitPackedBlobs(round uint64, visitBlob func(Key) error) error {
	return s.accessPack(round, func(pack *pack) error {
		keys, err := pack.listKeys()
		for _, key := range keys {
			err = errors.Join(err, visitBlob(key))
		}
		return err
	})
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
