package blobfiles

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// packWrite is the part of a batch that goes to target, from offset on.
type packWrite struct {
	target   *pack
	offset   int64
	requests []*writeRequest
}

// appendBlobs makes the blobs of requests, which have one size, durable and then readable. After
// a failure the packs receive nothing more, because a later fsync would prove nothing. It requires
// the write lock of the store.
func (i *roundIndex) appendBlobs(requests []*writeRequest, maxPackCount int) error {
	writes := make([]packWrite, max(1, min(maxPackCount, len(requests), len(requests)*requests[0].size/minPackWriteSize)))
	var writers errgroup.Group
	for index := range writes {
		write := &writes[index]
		write.target, write.offset = i.selectPack(index, requests[0].size)
		write.requests = requests[index*len(requests)/len(writes) : (index+1)*len(requests)/len(writes)]
		writers.Go(func() error { return i.writePack(write.target, write.offset, write.requests) })
	}
	err := writers.Wait()
	var maxFileSize int64
	for _, write := range writes {
		maxFileSize = max(maxFileSize, i.recordWrite(write, err == nil))
	}
	if err != nil || maxFileSize >= maxPackSize {
		_ = i.sealPacks() // A scan replaces the index file.
	}
	return err
}

// recordWrite lists the pack of write, and its records if isDurable. It returns the size of the pack.
func (i *roundIndex) recordWrite(write packWrite, isDurable bool) int64 {
	target := write.target
	info, statErr := i.store.fs.Stat(i.getPath(target.formatName()))
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isDurable {
		target.fileSize = write.offset
		for _, request := range write.requests {
			i.locations[request.key] = location{pack: target, offset: target.fileSize, checksum: request.checksum, isWritten: true}
			target.fileSize += target.getRecordSize()
		}
	} else if statErr == nil {
		target.fileSize = info.Size()
	}
	if !slices.Contains(i.packs, target) {
		i.packs = append(i.packs, target)
	}
	i.isChanged = true
	return target.fileSize
}

type activePackKey struct{ activeIndex, blobSize int }

// selectPack returns the active pack at activeIndex and its size. It replaces one that is unusable.
func (i *roundIndex) selectPack(activeIndex, blobSize int) (target *pack, offset int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	key := activePackKey{activeIndex, blobSize}
	if active := i.activePacks[key]; active != nil {
		if info, err := i.store.fs.Stat(i.getPath(active.formatName())); err == nil && info.Size() == active.fileSize {
			return active, active.fileSize
		}
	}
	if i.activePacks == nil {
		i.activePacks = map[activePackKey]*pack{}
	}
	i.lastPackNumber++
	i.activePacks[key] = &pack{number: i.lastPackNumber, blobSize: blobSize}
	return i.activePacks[key], 0
}

func (i *roundIndex) writePack(target *pack, offset int64, requests []*writeRequest) error {
	filesystem, directory, path := i.store.fs, i.store.getRoundPath(i.round), i.getPath(target.formatName())
	if offset > 0 {
		return writeRecords(filesystem, path, offset, requests)
	}
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := filesystem.OpenReadWrite(path, vfs.Category)
	if err != nil {
		return err
	}
	// The first batch of a round waits for one fsync instead of three in a row.
	var syncs errgroup.Group
	syncs.Go(func() error { return vfs.MakeDirectory(filesystem, directory) })
	syncs.Go(func() error { return vfs.SyncDirectory(filesystem, directory) })
	return errors.Join(file.Close(), writeRecords(filesystem, path, 0, requests), syncs.Wait())
}

// sealPacks ends the active packs, deletes the packs without a record in use, and saves the index
// file. Every record in use is durable before that, because it may replace one in a deleted pack.
// It requires the write lock of the store.
func (i *roundIndex) sealPacks() error {
	if err := i.syncScannedPacks(); err != nil {
		return err
	}
	unusedPacks, content := i.takeChanges()
	if content == nil {
		return nil
	}
	var errs []error
	for _, unused := range unusedPacks {
		errs = append(errs, i.store.removeFile(i.getPath(unused.formatName())))
	}
	err := vfs.WriteFileAtomic(i.store.fs, i.getPath(indexFileName), content)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isChanged = i.isChanged || err != nil
	// Deletions must proceed on a full disk, and the directory is absent if no write succeeded.
	if !vfs.IsNoSpaceError(err) && !errors.Is(err, fs.ErrNotExist) {
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// syncIfScanned takes the write lock of the store only if a pack needs syncScannedPacks.
func (i *roundIndex) syncIfScanned() error {
	i.mutex.Lock()
	hasScannedPack := slices.ContainsFunc(i.packs, func(listed *pack) bool { return listed.isScanned })
	i.mutex.Unlock()
	if !hasScannedPack {
		return nil
	}
	defer i.store.lockWrites()()
	return i.syncScannedPacks()
}

// removeUnsyncedKeys removes the keys whose record is in a pack that syncScannedPacks failed to sync.
func (i *roundIndex) removeUnsyncedKeys(keys []Key) []Key {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.hasUncertainPack() {
		return keys
	}
	return slices.DeleteFunc(keys, func(key Key) bool {
		found, isPacked := i.locations[key]
		return isPacked && found.pack.hasSyncError
	})
}

// syncScannedPacks also ends the active packs. It fails only for a lack of resources.
func (i *roundIndex) syncScannedPacks() error {
	i.mutex.Lock()
	clear(i.activePacks)
	scannedPacks := slices.DeleteFunc(slices.Clone(i.packs), func(listed *pack) bool { return !listed.isScanned })
	i.mutex.Unlock()
	for _, scanned := range scannedPacks {
		err := errors.Join(syncFile(i.store.fs, i.getPath(scanned.formatName())), vfs.SyncDirectory(i.store.fs, i.store.getRoundPath(i.round)),
			vfs.SyncDirectory(i.store.fs, i.store.directory))
		if vfs.IsResourceError(err) {
			return err
		}
		i.mutex.Lock()
		scanned.isScanned, scanned.hasError, scanned.hasSyncError = false, scanned.hasError || err != nil, err != nil
		i.mutex.Unlock()
	}
	return nil
}

// takeChanges forgets the packs without a record in use. content is nil if the index file stays as it is.
func (i *roundIndex) takeChanges() (unusedPacks []*pack, content []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.isChanged || i.hasUncertainPack() {
		return nil, nil
	}
	keysByPack := i.groupKeys()
	i.packs = slices.DeleteFunc(i.packs, func(listed *pack) bool {
		if keysByPack[listed] == nil {
			unusedPacks = append(unusedPacks, listed)
		}
		return keysByPack[listed] == nil
	})
	i.isChanged = false
	return unusedPacks, i.encodeIndexFile()
}

// hasUncertainPack requires the mutex.
func (i *roundIndex) hasUncertainPack() bool {
	return slices.ContainsFunc(i.packs, func(listed *pack) bool { return listed.hasError })
}

// groupKeys requires the mutex.
func (i *roundIndex) groupKeys() map[*pack][]Key {
	keysByPack := map[*pack][]Key{}
	for key, found := range i.locations {
		keysByPack[found.pack] = append(keysByPack[found.pack], key)
	}
	return keysByPack
}
