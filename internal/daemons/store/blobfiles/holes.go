package blobfiles

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// usedRecord is a record in use.
type usedRecord struct {
	key Key
	location
}

// punchUnusedRecords frees the unused records of a sealed pack in place, which needs no free space.
// A scan ignores them afterwards, because they lack their hash.
func (s *Store) punchUnusedRecords(index *roundIndex, sparse *pack) error {
	defer s.lockWrites()()
	records, isIndexFileStale := index.listUsedRecords(sparse)
	if len(records) == 0 {
		return nil
	}
	hasMoves := sparse.hasMovableRecords() && records[len(records)-1].offset >= int64(len(records))*sparse.getRecordSize()
	if isIndexFileStale || hasMoves { // It would list the freed records after a restart.
		index.markChanged()
		err := errors.Join(s.removeFile(index.getPath(indexFileName)), vfs.SyncDirectory(s.fs, s.getRoundPath(index.round)))
		if err != nil {
			return err
		}
	}
	file, err := s.fs.OpenReadWrite(index.getPath(sparse.formatName()), vfs.Category)
	if err != nil {
		return err
	}
	var moveErr error
	if hasMoves { // A filesystem that copies on write may lack the space.
		records, moveErr = index.moveRecordsToFront(file, records)
	}
	var start int64
	for _, record := range append(records, usedRecord{location: location{offset: sparse.fileSize}}) {
		if record.offset > start && err == nil {
			err = vfs.PunchHole(file, start, record.offset-start)
		}
		start = record.offset + sparse.getRecordSize()
	}
	return errors.Join(moveErr, err, file.Close())
}

// hasMovableRecords reports whether a record may change its offset. A hole frees only whole blocks of
// the filesystem, and between small records in use there are few.
func (p *pack) hasMovableRecords() bool { return p.blobSize <= maxMovableBlobSize }

// moveRecordsToFront copies the last of records, which are the ascending ones in use of file, over the
// unused ones before them. It returns the new list, or records after an error.
func (i *roundIndex) moveRecordsToFront(file vfs.File, records []usedRecord) ([]usedRecord, error) {
	buffer := make([]byte, records[0].pack.getRecordSize())
	moved, sources := make([]usedRecord, len(records)), make([]usedRecord, len(records))
	remaining := records
	for recordIndex := range records {
		offset := int64(recordIndex) * int64(len(buffer))
		if remaining[0].offset == offset {
			sources[recordIndex], remaining = remaining[0], remaining[1:]
		} else {
			sources[recordIndex], remaining = remaining[len(remaining)-1], remaining[:len(remaining)-1]
			if size, err := file.ReadAt(buffer, sources[recordIndex].offset); size < len(buffer) {
				return records, err
			}
			if _, err := file.WriteAt(buffer, offset); err != nil {
				return records, err
			}
		}
		moved[recordIndex] = sources[recordIndex]
		moved[recordIndex].offset = offset
	}
	if err := file.SyncData(); err != nil {
		return records, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for recordIndex, source := range sources {
		if i.locations[source.key] == source.location { // Otherwise it has been deleted since.
			i.locations[source.key] = moved[recordIndex].location
		}
	}
	return moved, nil
}

// listUsedRecords returns the records in use of listed, in ascending order of their offsets.
func (i *roundIndex) listUsedRecords(listed *pack) (records []usedRecord, isIndexFileStale bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for key, found := range i.locations {
		if found.pack == listed {
			records = append(records, usedRecord{key, found})
		}
	}
	slices.SortFunc(records, func(a, b usedRecord) int { return cmp.Compare(a.offset, b.offset) })
	return records, i.isChanged
}

func (i *roundIndex) markChanged() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isChanged = true
}
