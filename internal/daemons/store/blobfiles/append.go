package blobfiles

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// appendBlobs makes the blobs of requests, which have one size, durable and then readable. After
// a failure the pack receives nothing more, because a later fsync would prove nothing. It requires
// the write lock of the store.
func (i *roundIndex) appendBlobs(requests []*writeRequest) error {
	target, offset := i.selectPack(len(requests[0].content))
	err := i.writePack(target, offset, requests)
	info, statErr := i.store.fs.Stat(i.getPath(target.formatName()))
	i.mutex.Lock()
	if statErr == nil {
		target.fileSize = info.Size()
	}
	if !slices.Contains(i.packs, target) {
		i.packs = append(i.packs, target)
	}
	if err == nil {
		for _, request := range requests {
			i.locations[request.key] = location{pack: target, offset: offset, checksum: request.checksum, isWritten: true}
			offset += target.getRecordSize()
		}
		target.fileSize = offset
	}
	i.activePack, i.isChanged = target, true
	i.mutex.Unlock()
	if err != nil || offset >= maxPackSize {
		_ = i.sealPacks() // A scan replaces the index file.
	}
	return err
}

// selectPack returns the active pack and its size, or a new pack if that one is unusable.
func (i *roundIndex) selectPack(blobSize int) (target *pack, offset int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if active := i.activePack; active != nil && active.blobSize == blobSize {
		if info, err := i.store.fs.Stat(i.getPath(active.formatName())); err == nil && info.Size() == active.fileSize {
			return active, active.fileSize
		}
	}
	i.lastPackNumber++
	return &pack{number: i.lastPackNumber, blobSize: blobSize}, 0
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

// sealPacks ends the active pack, deletes the packs without a record in use, and saves the index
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

// syncScannedPacks also ends the active pack. It fails only for a lack of resources.
func (i *roundIndex) syncScannedPacks() error {
	i.mutex.Lock()
	i.activePack = nil
	scannedPacks := slices.DeleteFunc(slices.Clone(i.packs), func(listed *pack) bool { return !listed.isScanned })
	i.mutex.Unlock()
	for _, scanned := range scannedPacks {
		err := errors.Join(syncFile(i.store.fs, i.getPath(scanned.formatName())), vfs.SyncDirectory(i.store.fs, i.store.getRoundPath(i.round)))
		if vfs.IsResourceError(err) {
			return err
		}
		i.mutex.Lock()
		scanned.isScanned, scanned.hasError = false, scanned.hasError || err != nil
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
