package replication

import (
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// hasDiskRoom reports whether the disk keeps up with the complete blobs.
func (h *Holder) hasDiskRoom() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.disk.GetLoad(0) < 1
}

// storeBlob returns once the disk has begun to write a complete blob. Its sender waits meanwhile, which
// is how a slow disk closes the windows of other stores. The oldest offer goes first, because an update
// is saved only if all its holders write it before the cutoff.
func (h *Holder) storeBlob(complete *IncomingBlob) {
	h.mutex.Lock()
	index, _ := slices.BinarySearchFunc(h.queuedWrites, complete, func(a, b *IncomingBlob) int { return a.offerTime.Compare(b.offerTime) })
	h.queuedWrites = slices.Insert(h.queuedWrites, index, complete)
	h.startWrites()
	h.mutex.Unlock()
	_ = notify.WaitForChannel(complete.round.ctx, complete.writeStarted) // After the round, the write fails at once.
}

// startWrites requires the mutex.
func (h *Holder) startWrites() {
	for len(h.queuedWrites) > 0 && h.disk.GetLoad(0) < 1 && !h.isStopped {
		next := h.queuedWrites[0]
		h.queuedWrites = slices.Delete(h.queuedWrites, 0, 1)
		h.disk.Backlog += next.round.BlobSize
		close(next.writeStarted)
		h.tasks.Go(func() {
			startTime := time.Now()
			err := next.writeContent()
			h.mutex.Lock()
			defer h.mutex.Unlock()
			if err == nil {
				h.disk.RecordCompletion(next.round.BlobSize, time.Since(startTime))
			}
			h.disk.Backlog -= next.round.BlobSize
			h.startWrites()
		})
	}
}
