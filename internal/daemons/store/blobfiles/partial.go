package blobfiles

import (
	"crypto/sha256"
	"errors"
	"hash"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const partialSuffix = ".partial"

func isPartialName(name string) bool { return strings.HasSuffix(name, partialSuffix) }

var errDiscarded = errors.New("partial blob was committed or discarded")

// Partial is a blob that is being received. It has its own file, and is filled either with Write
// or with WriteFrame. After any error but an invalid frame, the partial is discarded, and its
// methods return that error.
type Partial struct {
	store *Store
	round *openRound
	key   Key
	path  string
	size  int

	// file is nil before the first write and while the partial is suspended.
	file     vfs.File
	fileSize int
	// data replaces the file for a blob that goes into a pack.
	data []byte
	// hasher verifies the data of Write, and chain that of WriteFrame.
	hasher   hash.Hash
	chain    protocol.SegmentChain
	checksum checksum
	offset   int
	err      error
}

// CreatePartial starts a transfer of the blob of key, which has size bytes. The caller
// ends it with Commit or Discard.
func (s *Store) CreatePartial(key Key, size int) (*Partial, error) {
	round, err := s.loadRound(key.Round)
	if err != nil {
		return nil, err
	}
	return s.createPartial(key, size, round)
}

func (s *Store) createPartial(key Key, size int, round *openRound) (*Partial, error) {
	if err := s.CheckSpace(size); err != nil {
		return nil, err
	}
	s.pendingBytes.Add(int64(size))
	name := strconv.FormatUint(rand.Uint64(), 10) + partialSuffix
	return &Partial{
		store: s, round: round, key: key, size: size, hasher: sha256.New(), chain: protocol.NewSegmentChain(key.Blob, size),
		path: s.fs.PathJoin(s.getRoundPath(key.Round), name),
	}, nil
}

// Write appends data.
func (p *Partial) Write(data []byte) (int, error) {
	if len(data) > p.size-p.offset {
		return 0, p.fail(protocol.Errorf(protocol.CodeTooLarge, "blob has more than %d bytes", p.size))
	}
	if err := p.storeData(data, p.offset); err != nil {
		return 0, p.fail(err)
	}
	p.hasher.Write(data)
	p.checksum.addData(data, p.offset)
	p.offset += len(data)
	return len(data), nil
}

func (p *Partial) isPacked() bool { return p.size <= MaxPackedSize }

func (p *Partial) storeData(data []byte, offset int) error {
	if p.err != nil {
		return p.err
	}
	if p.isPacked() {
		if p.data == nil {
			p.data = make([]byte, p.size)
		}
		copy(p.data[offset:], data)
		return nil
	}
	if err := p.openFile(); err != nil {
		return err
	}
	p.fileSize = max(p.fileSize, offset+len(data))
	_, err := p.file.WriteAt(data, int64(offset))
	return err
}

func (p *Partial) openFile() error {
	if p.file != nil {
		return nil
	}
	file, err := p.store.fs.OpenReadWrite(p.path, vfs.Category)
	if err != nil {
		return err
	}
	p.file = file
	// OpenReadWrite creates a file that was deleted during a suspension again, without the
	// bytes that the hasher has seen.
	info, err := file.Stat()
	if err == nil && info.Size() != int64(p.fileSize) {
		return protocol.Errorf(protocol.CodeTruncated, "partial file has %d bytes, expected %d", info.Size(), p.fileSize)
	}
	return err
}

// Suspend releases the file descriptor until the next write. It fsyncs first, because a
// write-back error is not reliably reported to a descriptor that is opened later.
func (p *Partial) Suspend() error {
	if p.file == nil {
		return p.err
	}
	err := errors.Join(p.file.SyncData(), p.file.Close())
	p.file = nil
	if err != nil {
		return p.fail(err)
	}
	return nil
}

// Commit verifies the size and hash, and returns nil once the blob is durable. It
// fails with protocol.CodeDuplicateUpdate if another key of the same round and unit was
// committed.
func (p *Partial) Commit() error {
	err := p.commitWith(p.round.newClaimGuard(p.key), func() error { return p.store.syncRoundDirectory(p.round, p.key.Round) })
	if err == nil {
		p.round.checksums.Store(p.key, p.checksum.total)
	}
	return err
}

// commitWith verifies the blob and makes it durable. syncDirectory follows a rename.
func (p *Partial) commitWith(guardWrite writeGuard, syncDirectory func() error) error {
	startTime := time.Now()
	if p.offset != p.size {
		return p.fail(protocol.Errorf(protocol.CodeTruncated, "blob has %d bytes, expected %d", p.offset, p.size))
	}
	if err := p.key.CheckHash(protocol.Hash(p.hasher.Sum(nil))); err != nil && !p.chain.IsComplete() {
		return p.fail(err)
	}
	if err := p.Suspend(); err != nil {
		return err
	}
	if err := p.installBlob(guardWrite, syncDirectory); err != nil {
		return p.fail(err)
	}
	p.release(errDiscarded)
	p.store.writtenBytes.Add(float64(p.size))
	p.store.commitDuration.Observe(time.Since(startTime).Seconds())
	return nil
}

func (p *Partial) installBlob(guardWrite writeGuard, syncDirectory func() error) error {
	if p.isPacked() {
		return p.store.accessPack(p.key.Round, func(pack *pack) error { return pack.writeBlob(p.key, p.data, guardWrite) })
	}
	if err := guardWrite(func() error { return p.store.fs.Rename(p.path, p.store.getBlobPath(p.key)) }); err != nil {
		return err
	}
	return syncDirectory()
}

// Discard deletes the partial file. It does nothing after Commit.
func (p *Partial) Discard() { _ = p.fail(errDiscarded) }

// fail discards the partial and returns its first error. A file that cannot be removed
// remains until PruneRound.
func (p *Partial) fail(err error) error {
	if p.err != nil {
		return p.err
	}
	if p.file != nil {
		_ = p.file.Close()
		p.file = nil
	}
	_ = p.store.fs.Remove(p.path)
	p.release(convertWriteError(err))
	return p.err
}

func (p *Partial) release(err error) {
	p.err = err
	p.store.pendingBytes.Add(-int64(p.size))
}
