package blobfiles

import (
	"context"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// writeRequest is a blob that waits for its batch.
type writeRequest struct {
	ctx context.Context
	key Key
	// The concatenation of parts is the blob, which has size bytes.
	parts [][]byte
	size  int
	// isUpload subjects the request to the claims of its round.
	isUpload bool
	checksum uint32
	result   chan error
}

func newWriteRequest(ctx context.Context, key Key, parts ...[]byte) *writeRequest {
	request := &writeRequest{ctx: ctx, key: key, parts: parts, result: make(chan error, 1)}
	for _, part := range parts {
		request.size += len(part)
		request.checksum = crc32.Update(request.checksum, crc32.IEEETable, part)
	}
	return request
}

// writeQueue orders the requests of all rounds. One goroutine writes them while there are any.
type writeQueue struct {
	// wakeups interrupts the wait for minBatchInterval.
	wakeups chan struct{}
	drained notify.Signal

	mutex     sync.Mutex
	requests  []*writeRequest
	isRunning bool
	// isBacklogged is true if the last batch could not take all requests.
	isBacklogged bool
	// isSlow is true if the last batch took longer than minBatchDuration.
	isSlow bool
	// maxBatchBytes limits a batch of several blobs.
	maxBatchBytes float64

	// The following fields belong to the writing goroutine.
	lastStartTime time.Time
	// singleDuration is that of the last batch of one blob.
	singleDuration time.Duration
}

// writeBlob returns once request is durable, or has left the queue because its context ended.
func (s *Store) writeBlob(request *writeRequest) error {
	if err := s.CheckSpace(request.size); err != nil {
		return err
	}
	return s.submitRequest(request)
}

func (s *Store) submitRequest(request *writeRequest) error {
	s.pendingBytes.Add(int64(request.size))
	defer s.pendingBytes.Add(-int64(request.size))
	startTime := time.Now()
	if s.queue.addRequest(request) {
		go s.writeBatches()
	}
	defer context.AfterFunc(request.ctx, func() { s.queue.cancelRequest(request) })()
	err := <-request.result
	if request.isUpload && time.Since(startTime) > maxUploadWait {
		s.lastOverloadTime.Store(new(time.Now()))
	}
	if err == nil {
		s.corruptions.recordResult(request.key, nil)
		s.commitDuration.Observe(time.Since(startTime).Seconds())
	}
	return convertWriteError(err)
}

func (q *writeQueue) addRequest(request *writeRequest) (shouldStartWriter bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = append(q.requests, request)
	if len(q.requests)*request.size >= fullBatchSize {
		notify.Wake(q.wakeups)
	}
	shouldStartWriter, q.isRunning = !q.isRunning, true
	return shouldStartWriter
}

func (q *writeQueue) cancelRequest(request *writeRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.requests, request); index >= 0 {
		q.requests = slices.Delete(q.requests, index, index+1)
		request.result <- request.ctx.Err()
	}
	if len(q.requests) == 0 {
		notify.Wake(q.wakeups)
	}
}

// waitForBatch reports false, and ends the run of the writer, if the queue is empty.
func (q *writeQueue) waitForBatch() bool {
	q.mutex.Lock()
	q.isRunning = len(q.requests) > 0
	q.isBacklogged = q.isBacklogged && q.isRunning
	isRunning, isBacklogged, delay := q.isRunning, q.isBacklogged, minBatchInterval-time.Since(q.lastStartTime)
	q.mutex.Unlock()
	if isBacklogged {
		return true
	}
	q.drained.Broadcast()
	if isRunning && delay > 0 {
		select {
		case <-q.wakeups:
		case <-time.After(delay):
		}
	}
	return isRunning
}

// takeBatch removes the oldest requests, at least one if there are any.
func (q *writeQueue) takeBatch() (batch []*writeRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-q.wakeups:
	default:
	}
	for size := 0; len(batch) < len(q.requests) && (size == 0 || float64(size+q.requests[len(batch)].size) <= q.maxBatchBytes); {
		size += q.requests[len(batch)].size
		batch = append(batch, q.requests[len(batch)])
	}
	q.requests = slices.Delete(q.requests, 0, len(batch))
	q.isBacklogged, q.lastStartTime = len(q.requests) > 0, time.Now()
	return batch
}

// recordBatch sizes the next batch from the latency of the disk: the duration that a batch without
// bytes would have, extrapolated from this batch and the last single blob. If the latency rises,
// batches shrink to one blob, which measures it again.
func (q *writeQueue) recordBatch(blobCount, size int) {
	duration, latency := time.Since(q.lastStartTime), time.Duration(0)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isSlow = duration > minBatchDuration
	if blobCount == 1 {
		q.singleDuration = duration
	} else {
		blobDuration := max(0, duration-q.singleDuration) / time.Duration(blobCount-1)
		latency = max(0, q.singleDuration-blobDuration)
	}
	bytesPerSecond := min(float64(size)/max(duration, 1).Seconds(), maxBatchSizingRate)
	q.maxBatchBytes = bytesPerSecond * (minBatchDuration + batchLatencyFactor*latency).Seconds()
	if blobCount == 1 { // The estimate needs a batch of two.
		q.maxBatchBytes = max(q.maxBatchBytes, float64(2*size))
	}
}

func (s *Store) writeBatches() {
	for s.queue.waitForBatch() {
		unlock := s.lockWrites()
		blobCount, size := s.writeBatch(s.queue.takeBatch())
		if blobCount > 0 {
			s.queue.recordBatch(blobCount, size)
			s.writtenBytes.Add(float64(size))
		}
		unlock()
	}
}

// writeBatch sends each request its result, and returns the number and size of the durable blobs.
func (s *Store) writeBatch(batch []*writeRequest) (blobCount, size int) {
	type packKey struct {
		round    uint64
		blobSize int
	}
	groups := map[packKey][]*writeRequest{}
	for _, request := range batch {
		err := request.ctx.Err()
		if err == nil && request.isUpload {
			_, err = s.accessClaim(request.key, true)
		}
		if err != nil {
			request.result <- err
			continue
		}
		key := packKey{request.key.Round, request.size}
		groups[key] = append(groups[key], request)
	}
	maxPackCount := maxActivePacks
	if s.queue.isSlow { // The disk limits the rate, so further packs would only add fsyncs. Only this goroutine sets isSlow.
		maxPackCount = 1
	}
	for key, requests := range groups {
		err := s.accessIndex(key.round, func(index *roundIndex) error { return index.appendBlobs(requests, maxPackCount) })
		if err == nil {
			blobCount, size = blobCount+len(requests), size+len(requests)*key.blobSize
		}
		for _, request := range requests {
			request.result <- err
		}
	}
	return blobCount, size
}

// GetBatchSize returns the bytes that the next batch may take. More would only wait in the queue.
func (s *Store) GetBatchSize() int {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	return int(s.queue.maxBatchBytes)
}

// wasOverloaded reports whether an upload waited too long within the last compactionPause.
func (s *Store) wasOverloaded() bool {
	overloadTime := s.lastOverloadTime.Load()
	return overloadTime != nil && time.Since(*overloadTime) < compactionPause
}

// WaitForSpareCapacity waits until the disk keeps up with the writes.
func (s *Store) WaitForSpareCapacity(ctx context.Context) error {
	return s.queue.drained.WaitUntil(ctx, func() bool {
		s.queue.mutex.Lock()
		defer s.queue.mutex.Unlock()
		return !s.queue.isBacklogged
	})
}

// IsBacklogged reports whether writes wait for the disk: a batch could not take all of them, or is slow.
func (s *Store) IsBacklogged() bool {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	return s.queue.isBacklogged || s.queue.isRunning && (s.queue.isSlow || time.Since(s.queue.lastStartTime) > minBatchDuration)
}
