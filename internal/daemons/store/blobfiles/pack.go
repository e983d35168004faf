package blobfiles

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// packNameFormat takes the size of each blob.
	packNameFormat = "blobs-%d.pack"
	// A record starts with the unit, the big-endian loss and the blob hash.
	recordLossOffset = len(protocol.PublicKey{})
	recordHashOffset = recordLossOffset + 4
	recordHeaderSize = recordHashOffset + len(protocol.Hash{})
)

func encodeRecord(key Key, data []byte) []byte {
	return slices.Concat(key.Unit[:], binary.BigEndian.AppendUint32(nil, uint32(key.Loss)), key.Blob[:], data)
}

// parseRecord reports false for a record that is deleted, torn or corrupt.
func parseRecord(round uint64, record []byte) (key Key, isValid bool) {
	key = Key{
		Round: round,
		Unit:  protocol.PublicKey(record),
		Loss:  protocol.Float32(binary.BigEndian.Uint32(record[recordLossOffset:])),
		Blob:  protocol.Hash(record[recordHashOffset:]),
	}
	return key, protocol.HashBytes(record[recordHeaderSize:]) == key.Blob
}

// parsePackName returns the blob size in name, or zero if name is not that of a pack.
func parsePackName(name string) (blobSize int) {
	_, err := fmt.Sscanf(name, packNameFormat, &blobSize)
	if err != nil || blobSize < 1 || blobSize > MaxPackedSize || name != fmt.Sprintf(packNameFormat, blobSize) {
		return 0
	}
	return blobSize
}

// pack is the index of the small blobs of one round. It holds no file descriptor.
type pack struct {
	fs        vfs.FS
	round     uint64
	directory string
	// userCount is guarded by the mutex of the packCache.
	userCount int
	syncs     groupSync
	// isNameDurable is true once the directory was synced with the file in it.
	isNameDurable atomic.Bool

	mutex    sync.Mutex
	isLoaded bool
	// blobSize is zero while the round has no pack file.
	blobSize int
	// fileSize is the expected size of the file. Another size causes a reload.
	fileSize int64
	offsets  map[Key]int64
}

func (p *pack) getPath() string {
	return p.fs.PathJoin(p.directory, fmt.Sprintf(packNameFormat, p.blobSize))
}

func (p *pack) getRecordSize() int64 { return int64(recordHeaderSize + p.blobSize) }

// accessIndex calls access with the mutex held and the index loaded.
func (p *pack) accessIndex(access func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isLoaded && p.blobSize > 0 {
		info, err := p.fs.Stat(p.getPath())
		p.isLoaded = err == nil && info.Size() == p.fileSize
	}
	if !p.isLoaded {
		if err := p.loadIndex(); err != nil {
			return fmt.Errorf("load the pack of round %d: %w", p.round, err)
		}
		p.isLoaded = true
	}
	return access()
}

func (p *pack) loadIndex() error {
	p.blobSize, p.fileSize, p.offsets = 0, 0, map[Key]int64{}
	p.isNameDurable.Store(false)
	names, err := p.fs.List(p.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	nameIndex := slices.IndexFunc(names, func(name string) bool { return parsePackName(name) > 0 })
	if nameIndex < 0 {
		return nil
	}
	p.blobSize = parsePackName(names[nameIndex])
	file, err := p.fs.Open(p.getPath())
	if err != nil {
		return err
	}
	defer file.Close()
	reader, record := bufio.NewReaderSize(file, 16*MaxPackedSize), make([]byte, p.getRecordSize())
	for {
		size, err := io.ReadFull(reader, record)
		if key, isValid := parseRecord(p.round, record); err == nil && isValid {
			p.offsets[key] = p.fileSize
		}
		p.fileSize += int64(size)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (p *pack) listKeys() (keys []Key, err error) {
	err = p.accessIndex(func() error {
		keys = slices.Collect(maps.Keys(p.offsets))
		return nil
	})
	return keys, err
}

// readBlob returns the unverified blob of key, or fs.ErrNotExist.
func (p *pack) readBlob(key Key) (data []byte, err error) {
	err = p.accessIndex(func() error {
		offset, isFound := p.offsets[key]
		if !isFound {
			return fs.ErrNotExist
		}
		file, err := p.fs.Open(p.getPath())
		if err != nil {
			return err
		}
		defer file.Close()
		data = make([]byte, p.blobSize)
		_, err = io.ReadFull(io.NewSectionReader(file, offset+int64(recordHeaderSize), int64(len(data))), data)
		return err
	})
	return data, err
}

// writeBlob appends the verified blob of key, or rewrites its record. It passes the write to
// guardWrite, which may refuse it, and returns once the record is durable.
func (p *pack) writeBlob(key Key, data []byte, guardWrite writeGuard) error {
	var file vfs.File
	err := guardWrite(func() error {
		return p.accessIndex(func() (err error) {
			file, err = p.writeRecord(key, data)
			return err
		})
	})
	if err != nil {
		return err
	}
	defer file.Close()
	return p.syncs.waitForSync(func() error {
		if err := file.SyncData(); err != nil || p.isNameDurable.Swap(true) {
			return err
		}
		return vfs.SyncDirectory(p.fs, p.directory)
	})
}

// writeRecord returns the open file. A new record overwrites an incomplete last one.
func (p *pack) writeRecord(key Key, data []byte) (vfs.File, error) {
	if p.blobSize == 0 {
		p.blobSize = len(data)
	}
	if len(data) != p.blobSize {
		return nil, fmt.Errorf("blob has %d bytes, but %s holds blobs of %d", len(data), p.getPath(), p.blobSize)
	}
	offset, isFound := p.offsets[key]
	if !isFound {
		offset = p.fileSize - p.fileSize%p.getRecordSize()
	}
	file, err := p.writeAt(encodeRecord(key, data), offset)
	if err == nil {
		p.offsets[key], p.fileSize = offset, max(p.fileSize, offset+p.getRecordSize())
	}
	return file, err
}

func (p *pack) writeAt(record []byte, offset int64) (vfs.File, error) {
	file, err := p.fs.OpenReadWrite(p.getPath(), vfs.Category)
	if err != nil {
		return nil, err
	}
	if _, err := file.WriteAt(record, offset); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// deleteBlob overwrites the record of key with zeros. Its space is freed with the round.
func (p *pack) deleteBlob(key Key) error {
	return p.accessIndex(func() error {
		offset, isFound := p.offsets[key]
		if !isFound {
			return nil
		}
		file, err := p.writeAt(make([]byte, p.getRecordSize()), offset)
		if err != nil {
			return err
		}
		delete(p.offsets, key)
		return file.Close()
	})
}

// packCache holds the packs in use and the most recently used ones. A round has at most one
// pack value at a time, so two writers never choose the same offset.
type packCache struct {
	mutex sync.Mutex
	// packs is ordered by last use.
	packs []*pack
}

// accessPack calls access with the pack of round, whose file need not exist.
func (s *Store) accessPack(round uint64, access func(*pack) error) error {
	acquired := s.packs.acquirePack(&pack{fs: s.fs, round: round, directory: s.getRoundPath(round)})
	defer s.packs.releasePack(acquired)
	return access(acquired)
}

// acquirePack returns the cached pack of the round of created, or else caches created.
func (c *packCache) acquirePack(created *pack) *pack {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	acquired := created
	if index := slices.IndexFunc(c.packs, func(cached *pack) bool { return cached.round == created.round }); index >= 0 {
		acquired = c.packs[index]
		c.packs = slices.Delete(c.packs, index, index+1)
	}
	acquired.userCount++
	c.packs = append(c.packs, acquired)
	return acquired
}

// releasePack also evicts a pack whose fsync failed. A later write is safe, because it
// writes its own record again before it syncs.
func (c *packCache) releasePack(released *pack) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	released.userCount--
	excessCount := len(c.packs) - maxCachedPacks
	c.packs = slices.DeleteFunc(c.packs, func(cached *pack) bool {
		excessCount--
		return cached.userCount == 0 && (excessCount >= 0 || cached.syncs.hasFailed())
	})
}
