package store

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// ballast is a file that only reserves disk space. The ledgers and other programs can take the last
// free byte of a disk, and then neither daemon can open its database. The store deletes the file only
// for what ends that state: its own start, a proposal that frees the disk, and the file of its successors.
type ballast struct {
	config *Config
	path   string

	mutex       sync.Mutex
	isAllocated bool
	// hasFailed limits the warnings to one for consecutive failures.
	hasFailed bool
	// freeBytesAtDeletion is the free space before the last deletion, until the file is allocated again.
	freeBytesAtDeletion *uint64
	// proposalTime is when a proposal that may need the space was last pending.
	proposalTime time.Time
}

// getFreeBytes treats a filesystem that cannot report its usage as not full.
func (b *ballast) getFreeBytes() (freeBytes uint64, isKnown bool) {
	usage, err := b.config.FS.GetDiskUsage(b.config.Directory)
	return usage.AvailBytes, err == nil
}

// deleteIfExhausted deletes the file if the disk is below the floor of the ledger.
func (b *ballast) deleteIfExhausted(isForProposal bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isForProposal {
		b.proposalTime = time.Now()
	}
	freeBytes, isKnown := b.getFreeBytes()
	if !isKnown || freeBytes >= b.config.DiskReserveBytes/ledgerFloorRatio {
		return
	}
	if err := b.config.FS.Remove(b.path); !errors.Is(err, fs.ErrNotExist) {
		b.isAllocated, b.freeBytesAtDeletion = false, &freeBytes
		b.config.Logger.Warn("disk is exhausted; releasing the ballast file", "path", b.path, "error", err)
	}
}

// allocate reserves as much of the ballast as the disk can spare, unless a proposal needs the space. After a
// deletion it takes back all that is left, because the validator would use it up before the next proposal.
func (b *ballast) allocate() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isAllocated || time.Since(b.proposalTime) < ballastFreeDuration {
		return
	}
	fullSize := b.config.DiskReserveBytes / ballastRatio
	remainingBytes := fullSize
	if b.freeBytesAtDeletion != nil {
		remainingBytes = max(*b.freeBytesAtDeletion, b.config.DiskReserveBytes/minRemainderRatio)
	}
	freeBytes, isKnown := b.getFreeBytes()
	if !isKnown || freeBytes <= remainingBytes {
		return
	}
	b.freeBytesAtDeletion = nil
	size := min(fullSize, freeBytes-remainingBytes)
	err := vfs.ReserveSpace(b.config.FS, b.path, int64(size))
	if err != nil && !b.hasFailed {
		b.config.Logger.Warn("ballast file was not allocated", "path", b.path, "error", err)
	}
	b.isAllocated, b.hasFailed = err == nil && size == fullSize, err != nil
}

// maintain allocates the ballast and enlarges it when the disk has space, until ctx is done.
func (b *ballast) maintain(ctx context.Context) error {
	for ; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, ballastCheckInterval) {
		b.allocate()
	}
	return nil
}

// deleteBallastForProposal lets a validator on the same disk commit a valid proposal that frees it, and
// the store serve that block. The submitter calls it with each resend.
func (s *Store) deleteBallastForProposal(action *protocol.Action) {
	self, _ := s.peers.GetSelf()
	if action.SetRetention != nil || action.SetEndpoints != nil && int(action.SetEndpoints.DepotIndex) == self.DepotIndex {
		s.ballast.deleteIfExhausted(true)
	}
}
