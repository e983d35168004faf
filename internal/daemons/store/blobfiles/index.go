package blobfiles

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// indexFileName carries the version of the format.
const indexFileName = "index.v1"

// location is the record that holds a blob.
type location struct {
	pack   *pack
	offset int64
	// checksum is the CRC-32 of the content that had the hash of the blob.
	checksum uint32
	// isWritten is true if this process synced the record.
	isWritten bool
}

// roundIndex locates the packed blobs of one round. It holds no file descriptor.
type roundIndex struct {
	store *Store
	round uint64
	// userCount is guarded by the mutex of store.
	userCount int

	// mutex guards the following fields and those of the packs. It is never held during a write.
	mutex sync.Mutex
	// locations is nil until the index is loaded.
	locations map[Key]location
	// packs is ordered by number.
	packs          []*pack
	lastPackNumber uint64
	// activePacks receive the next batch of each blob size. They are sealed together, so each has a higher
	// number than all packs in the index file.
	activePacks map[activePackKey]*pack
	// isChanged is true while the index file is out of date.
	isChanged bool
}

func (i *roundIndex) getPath(name string) string {
	return i.store.fs.PathJoin(i.store.getRoundPath(i.round), name)
}

// accessIndex calls access with the loaded index of round, whose directory need not exist. A round
// has at most one index at a time.
func (s *Store) accessIndex(round uint64, access func(*roundIndex) error) error {
	index := s.acquireIndex(round)
	defer s.releaseIndex(index)
	if err := index.load(); err != nil {
		return fmt.Errorf("load the blob index of round %d: %w", round, err)
	}
	return access(index)
}

func (s *Store) acquireIndex(round uint64) (index *roundIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := slices.IndexFunc(s.indexes, func(cached *roundIndex) bool { return cached.round == round })
	if position < 0 {
		index = &roundIndex{store: s, round: round}
	} else {
		index = s.indexes[position]
		s.indexes = slices.Delete(s.indexes, position, position+1)
	}
	index.userCount++
	s.indexes = append(s.indexes, index)
	return index
}

func (s *Store) releaseIndex(index *roundIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index.userCount--
	excessCount := len(s.indexes) - maxCachedRounds
	s.indexes = slices.DeleteFunc(s.indexes, func(cached *roundIndex) bool {
		excessCount--
		return excessCount >= 0 && cached.userCount == 0 && s.claims[cached.round] == nil
	})
}

// load reads the index file, and scans the packs that it does not describe. Of two records of
// one blob, the later one counts. It writes nothing.
func (i *roundIndex) load() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.locations != nil {
		return nil
	}
	names, err := i.store.listFiles(i.round)
	if err != nil {
		return err
	}
	var packs []*pack
	for _, name := range names {
		if parsed := parsePackName(name); parsed != nil {
			packs = append(packs, parsed)
			i.lastPackNumber = max(i.lastPackNumber, parsed.number)
		}
	}
	slices.SortFunc(packs, func(a, b *pack) int { return cmp.Compare(a.number, b.number) })
	saved, err := i.readIndexFile()
	if err != nil {
		return err
	}
	for _, entry := range saved { // A new pack must not match the entry of a deleted one.
		i.lastPackNumber = max(i.lastPackNumber, entry.Number)
	}
	locations := map[Key]location{}
	for _, loaded := range packs {
		err := i.loadPack(loaded, saved, func(header []byte, found location) { locations[parseHeader(i.round, header)] = found })
		if err != nil {
			return err
		}
	}
	i.packs, i.locations = packs, locations
	return nil
}

func (i *roundIndex) loadPack(loaded *pack, saved []savedPack, visit func(header []byte, found location)) error {
	path := i.getPath(loaded.formatName())
	info, err := i.store.fs.Stat(path)
	if err != nil {
		return loaded.recordError(err)
	}
	loaded.fileSize = info.Size()
	position := slices.IndexFunc(saved, func(entry savedPack) bool {
		return entry.Number == loaded.number && int64(entry.FileSize) == loaded.fileSize
	})
	if position < 0 {
		i.isChanged = true
		return loaded.scanRecords(&i.store.files, path, visit)
	}
	for entry := range slices.Chunk(saved[position].Entries, indexEntrySize) {
		if len(entry) == indexEntrySize {
			recordIndex, checksum := binary.BigEndian.Uint32(entry[recordHeaderSize:]), binary.BigEndian.Uint32(entry[recordHeaderSize+4:])
			visit(entry, location{pack: loaded, offset: int64(recordIndex) * loaded.getRecordSize(), checksum: checksum})
		}
	}
	return nil
}

// indexEntrySize is the size of a record header, the index of the record in its pack and its checksum.
const indexEntrySize = recordHeaderSize + 4 + crc32.Size

// savedPack lists the records in use of a pack that no longer grows.
type savedPack struct {
	_                struct{} `cbor:",toarray"`
	Number, FileSize uint64
	Entries          []byte
}

// readIndexFile returns nil if the file is missing or damaged.
func (i *roundIndex) readIndexFile() ([]savedPack, error) {
	data, err := vfs.ReadFile(i.store.fs, i.getPath(indexFileName))
	if vfs.IsResourceError(err) {
		return nil, err
	}
	if len(data) > crc32.Size && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:]) {
		if saved, err := protocol.Decode[[]savedPack](data[crc32.Size:]); err == nil {
			return *saved, nil
		}
	}
	return nil, nil
}

// encodeIndexFile requires the mutex.
func (i *roundIndex) encodeIndexFile() []byte {
	entries := map[*pack][]byte{}
	for key, found := range i.locations {
		entry := binary.BigEndian.AppendUint32(encodeHeader(key), uint32(found.offset/found.pack.getRecordSize()))
		entries[found.pack] = append(entries[found.pack], binary.BigEndian.AppendUint32(entry, found.checksum)...)
	}
	saved := []savedPack{}
	for _, listed := range i.packs {
		saved = append(saved, savedPack{Number: listed.number, FileSize: uint64(listed.fileSize), Entries: entries[listed]})
	}
	content := protocol.Encode(saved)
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content)), content...)
}

func (i *roundIndex) findBlob(key Key) (found location, isFound bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	found, isFound = i.locations[key]
	return found, isFound
}

// copyPackOf returns the current fields of the pack that holds key, or the zero value.
func (i *roundIndex) copyPackOf(key Key) pack {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if found, isFound := i.locations[key]; isFound {
		return *found.pack
	}
	return pack{}
}

// forgetBlob marks the record of key as unused.
func (i *roundIndex) forgetBlob(key Key) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if _, isFound := i.locations[key]; isFound {
		delete(i.locations, key)
		i.isChanged = true
	}
}

// listBlobs first forgets the records of deleted and truncated files.
func (i *roundIndex) listBlobs() []Key {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	sizes := map[*pack]int64{}
	for _, listed := range i.packs {
		info, err := i.store.fs.Stat(i.getPath(listed.formatName()))
		if err == nil {
			sizes[listed] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			sizes[listed] = listed.fileSize
		}
	}
	i.packs = slices.DeleteFunc(i.packs, func(listed *pack) bool {
		_, exists := sizes[listed]
		return !exists
	})
	maps.DeleteFunc(i.locations, func(_ Key, found location) bool { return found.offset+found.pack.getRecordSize() > sizes[found.pack] })
	return slices.Collect(maps.Keys(i.locations))
}
