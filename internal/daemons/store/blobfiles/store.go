// Package blobfiles stores update blobs by round, in append-only packs with group commit:
//
//	<directory>/<round>/blobs-<size>-<number>.pack   records of blobs of one size
//	<directory>/<round>/index.v1                     the records in use of the packs that no longer grow
//
// A record is the unit (32 bytes), the big-endian loss (4), the hash (32) and the blob. The records
// of a pack have one size, so damage to one does not hide the next. The index file is a big-endian
// CRC-32 and an encoded []savedPack. It only saves time: a pack that it does not describe is scanned,
// and a record whose blob lacks its hash is ignored. Deleted blobs may then reappear.
//
// The files of releases 0.1.0 and 0.2.0 are read where they are: blobs-<size>.pack, and one
// file <unit>-<loss>-<hash> per blob.
//
// A blob becomes readable once it is durable. Put accepts one key per round and unit, also across
// restarts, so a caller may attest a blob after Put returned nil. A blob that is found after a
// restart may not be durable, and needs another Put.
//
// A Store is safe for concurrent use. Only one Store writes to a directory.
package blobfiles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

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
	// GetModelBytes, unless nil, returns the space that the next model needs, which blobs also leave
	// free. A round whose updates are saved but whose model does not fit would stall.
	GetModelBytes func() uint64
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Store is a directory of blobs.
type Store struct {
	fs            vfs.FS
	directory     string
	reserveBytes  uint64
	getModelBytes func() uint64

	files       vfs.SharedFiles
	corruptions corruptionSet
	queue       writeQueue
	// writeLock orders batches, the sealing of packs and the closing of rounds.
	writeLock chan struct{}

	// pendingBytes is the size of the blobs that are not durable yet.
	pendingBytes     atomic.Int64
	lastOverloadTime atomic.Pointer[time.Time]
	writtenBytes     prometheus.Counter
	commitDuration   prometheus.Histogram

	mutex sync.Mutex
	// indexes is ordered by last use.
	indexes []*roundIndex
	// claims holds, for each open round, the only key that Put accepts for a unit.
	claims map[uint64]map[protocol.PublicKey]Key
	// firstOpenRound is the lowest round that Put accepts.
	firstOpenRound uint64
}

// Open returns the store in options.Directory. Its cost does not depend on the number of
// stored rounds.
func Open(options Options) (*Store, error) {
	if err := vfs.MakeDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create blob directory: %w", err)
	}
	options.ReserveBytes = cmp.Or(options.ReserveBytes, DefaultReserveBytes)
	if options.GetModelBytes == nil {
		options.GetModelBytes = func() uint64 { return 0 }
	}
	factory := promauto.With(options.Registerer)
	return &Store{
		fs:            options.FS,
		directory:     options.Directory,
		reserveBytes:  options.ReserveBytes,
		getModelBytes: options.GetModelBytes,
		files:         vfs.SharedFiles{FS: options.FS},
		corruptions:   corruptionSet{keys: map[Key]bool{}},
		queue:         writeQueue{wakeups: make(chan struct{}, 1)},
		writeLock:     make(chan struct{}, 1),
		claims:        map[uint64]map[protocol.PublicKey]Key{},
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_store_blob_written_bytes_total", Help: "Bytes of blobs made durable.",
		}),
		commitDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fedledger_store_blob_fsync_seconds", Help: "Time from the arrival of a blob until it is durable.",
		}),
	}, nil
}

func (s *Store) getRoundPath(round uint64) string {
	return s.fs.PathJoin(s.directory, strconv.FormatUint(round, 10))
}

// getSeparatePath returns the path at which earlier releases stored the blob of key.
func (s *Store) getSeparatePath(key Key) string {
	return s.fs.PathJoin(s.getRoundPath(key.Round), key.FormatName())
}

// Put stores the blob of an open round, whose hash the caller has verified, and returns nil once
// it is durable. It is idempotent, and fails with protocol.CodeDuplicateUpdate if another key of
// the same round and unit was stored, also before a restart. If ctx ends before the write starts,
// nothing is written. The blob is the concatenation of parts, which Put does not retain.
func (s *Store) Put(ctx context.Context, key Key, parts ...[]byte) error {
	request := newWriteRequest(ctx, key, parts...)
	request.isUpload = true
	isClaimed, err := s.CheckClaim(key)
	if err != nil {
		return err
	}
	if isClaimed {
		found, _, err := s.findBlob(key)
		if err == nil && found.isWritten && s.ReadBlob(key, make([]byte, request.size)) == nil {
			return nil
		}
	}
	return s.writeBlob(request)
}

// PutBlob durably stores the blob of a committed update, replacing a corrupt copy. It
// does not consult or change which envelope the store attested.
func (s *Store) PutBlob(key Key, content []byte) error {
	if err := key.CheckHash(protocol.HashBytes(content)); err != nil {
		return err
	}
	if err := s.writeBlob(newWriteRequest(context.Background(), key, content)); err != nil {
		return err
	}
	return s.removeFile(s.getSeparatePath(key))
}

// SyncBlob makes the stored blob of key durable, which one from before a restart may not be.
func (s *Store) SyncBlob(key Key) error {
	return s.accessIndex(key.Round, func(index *roundIndex) error {
		if err := index.syncIfScanned(); err != nil {
			return err
		}
		holder := index.copyPackOf(key)
		if !holder.hasError {
			return nil
		}
		content := make([]byte, holder.blobSize)
		if err := s.ReadBlob(key, content); err != nil {
			return err
		}
		return s.PutBlob(key, content)
	})
}

func (s *Store) lockWrites() (unlock func()) {
	s.writeLock <- struct{}{}
	return func() { <-s.writeLock }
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

// listFiles returns the names in the directory of round, which may not exist.
func (s *Store) listFiles(round uint64) ([]string, error) {
	names, err := s.fs.List(s.getRoundPath(round))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// ListBlobs returns the keys of the durable blobs of round, in no particular order. It first syncs what an
// earlier process may have left in the page cache, and omits a blob for which that fails until SyncBlob succeeds.
func (s *Store) ListBlobs(round uint64) (keys []Key, err error) {
	err = s.accessIndex(round, func(index *roundIndex) error {
		if err := index.syncIfScanned(); err != nil {
			return err
		}
		keys, err = s.listReadableBlobs(round)
		keys = index.removeUnsyncedKeys(keys)
		return err
	})
	return keys, err
}

// listReadableBlobs also lists the blobs that may not be durable.
func (s *Store) listReadableBlobs(round uint64) (keys []Key, err error) {
	err = s.accessIndex(round, func(index *roundIndex) error {
		keys = index.listBlobs()
		names, err := s.listFiles(round)
		for _, name := range names {
			if key, err := ParseName(round, name); err == nil {
				if _, isPacked := index.findBlob(key); !isPacked {
					keys = append(keys, key)
				}
			}
		}
		return err
	})
	return keys, err
}

// HasPendingWrites reports whether any blob waits for the disk.
func (s *Store) HasPendingWrites() bool { return s.pendingBytes.Load() > 0 }

// CheckSpace returns an error with code protocol.CodeDiskFull if size more bytes would
// reach into the reserve or the space of the next model. A filesystem that cannot report its usage passes; its writes
// still fail with that code.
func (s *Store) CheckSpace(size int) error {
	return s.checkReserve(size, s.reserveBytes+s.getModelBytes())
}

func (s *Store) checkReserve(size int, reserveBytes uint64) error {
	usage, err := s.fs.GetDiskUsage(s.directory)
	requiredBytes := uint64(s.pendingBytes.Load()) + uint64(size)
	if err == nil && usage.AvailBytes < reserveBytes+requiredBytes {
		return protocol.Errorf(protocol.CodeDiskFull, "disk has %d free bytes, but transfers need %d and the reserve is %d",
			usage.AvailBytes, requiredBytes, reserveBytes)
	}
	return nil
}

func convertWriteError(err error) error {
	if err != nil && vfs.IsNoSpaceError(err) {
		return errors.Join(protocol.Errorf(protocol.CodeDiskFull, "disk is full"), err)
	}
	return err
}
