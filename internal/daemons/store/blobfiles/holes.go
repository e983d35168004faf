package blobfiles

import (
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// punchUnusedRecords frees the unused records of a sealed pack in place, which needs no free space.
// A scan ignores them afterwards, because they lack their hash.
func (s *Store) punchUnusedRecords(index *roundIndex, sparse *pack) error {
	defer s.lockWrites()()
	offsets, isIndexFileStale := index.listUsedOffsets(sparse)
	if offsets == nil {
		return nil
	}
	if isIndexFileStale { // It could not be replaced, and would list the freed records after a restart.
		err := errors.Join(s.removeFile(index.getPath(indexFileName)), vfs.SyncDirectory(s.fs, s.getRoundPath(index.round)))
		if err != nil {
			return err
		}
	}
	file, err := s.fs.OpenReadWrite(index.getPath(sparse.formatName()), vfs.Category)
	if err != nil {
		return err
	}
	var start int64
	for _, end := range offsets {
		if end > start && err == nil {
			err = vfs.PunchHole(file, start, end-start)
		}
		start = end + sparse.getRecordSize()
	}
	return errors.Join(err, file.Close())
}

// listUsedOffsets returns the ascending offsets of the records in use of listed, followed by its size.
// They are nil if the pack has been deleted.
func (i *roundIndex) listUsedOffsets(listed *pack) (offsets []int64, isIndexFileStale bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !slices.Contains(i.packs, listed) {
		return nil, false
	}
	for _, found := range i.locations {
		if found.pack == listed {
			offsets = append(offsets, found.offset)
		}
	}
	slices.Sort(offsets)
	return append(offsets, listed.fileSize), i.isChanged
}
