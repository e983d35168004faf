package store

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// ballast is an empty file with allocated disk space. The ledgers and other programs can take the last
// free byte of a disk, and then neither daemon can open its database. The store deletes the file only
// for what ends that state: its own start, and a proposal that frees the disk.
type ballast struct {
	config *Config
	path   string

	mutex       sync.Mutex
	isAllocated bool
}

// getFreeBytes treats a filesystem that cannot report its usage as not full.
func (b *ballast) getFreeBytes() (freeBytes uint64, isKnown bool) {
	usage, err := b.config.FS.GetDiskUsage(b.config.Directory)
	return usage.AvailBytes, err == nil
}

// releaseIfExhausted deletes the file if the disk is below the floor of the ledger, and reports whether it did.
func (b *ballast) releaseIfExhausted() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if freeBytes, isKnown := b.getFreeBytes(); !isKnown || freeBytes >= b.config.DiskReserveBytes/ledgerFloorRatio {
		return false
	}
	b.isAllocated = false
	err := b.config.FS.Remove(b.path)
	if !errors.Is(err, fs.ErrNotExist) {
		b.config.Logger.Warn("disk is exhausted; releasing the ballast file", "path", b.path, "error", err)
	}
	return err == nil
}

// allocate reserves the space that exceeds remainingBytes, up to the size of the ballast.
func (b *ballast) allocate(remainingBytes uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	freeBytes, isKnown := b.getFreeBytes()
	if b.isAllocated || !isKnown || freeBytes <= remainingBytes {
		return
	}
	fullSize := b.config.DiskReserveBytes / ballastRatio
	size := min(fullSize, freeBytes-remainingBytes)
	file, err := b.config.FS.OpenReadWrite(b.path, vfs.Category)
	if err == nil {
		err = errors.Join(file.Preallocate(0, int64(size)), file.Close())
	}
	if err != nil {
		b.config.Logger.Debug("ballast file was not allocated", "path", b.path, "error", err)
	}
	b.isAllocated = err == nil && size == fullSize
}

// maintain allocates the ballast whenever the disk has clearly more space than a release leaves, until ctx is done.
func (b *ballast) maintain(ctx context.Context) error {
	for ; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, ballastCheckInterval) {
		b.allocate(2 * b.config.DiskReserveBytes / ballastRatio)
	}
	return nil
}

// releaseBallastForProposal lets a validator on the same disk commit a valid proposal that frees it, and
// the store serve that block.
func (s *Store) releaseBallastForProposal(action *protocol.Action) {
	self, _ := s.peers.GetSelf()
	if action.SetRetention != nil || action.SetEndpoints != nil && int(action.SetEndpoints.DepotIndex) == self.DepotIndex {
		s.ballast.releaseIfExhausted()
	}
}
