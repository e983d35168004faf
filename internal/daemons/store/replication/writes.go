package replication

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// hasDiskRoom reports whether the disk keeps up with the complete blobs.
func (h *Holder) hasDiskRoom() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.queuedWrites) == 0
}

// storeBlob returns once the disk has begun to write a complete blob. Its sender waits meanwhile, which
// limits the blobs that one depot can queue. The oldest upload goes first, because an update
// is saved only if all its holders write it before the cutoff.
func (h *Holder) storeBlob(complete *IncomingBlob) {
	h.mutex.Lock()
	index, _ := slices.BinarySearchFunc(h.queuedWrites, complete, func(a, b *IncomingBlob) int { return a.startTime.Compare(b.startTime) })
	h.queuedWrites = slices.Insert(h.queuedWrites, index, complete)
	h.startWrites()
	h.mutex.Unlock()
	_ = notify.WaitForChannel(complete.round.ctx, complete.writeStarted) // After the round, the write fails at once.
}

// startWrites keeps the current and the next batch of the disk full. It requires the mutex.
func (h *Holder) startWrites() {
	for len(h.queuedWrites) > 0 && h.writingSize <= 2*h.options.Blobs.GetBatchSize() && !h.isStopped {
		next := h.queuedWrites[0]
		h.queuedWrites = slices.Delete(h.queuedWrites, 0, 1)
		h.writingSize += next.round.BlobSize
		close(next.writeStarted)
		h.tasks.Go(func() {
			next.writeContent()
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.writingSize -= next.round.BlobSize
			h.startWrites()
		})
	}
}
