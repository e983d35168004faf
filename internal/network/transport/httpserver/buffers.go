package httpserver

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
)

// trackedBuffer is memory that stays allocated until its connections make progress.
type trackedBuffer struct {
	// identity is the first byte of a buffer that may be shared, or nil.
	identity *byte
	size     int
	// holders has the connections of each address bucket, and holderCount is their total.
	holders     map[*addressBucket]map[*serverConnection]struct{}
	holderCount int
}

// bufferTable limits the memory that slow clients hold. Like connectionTable it evicts, and for
// the same reason: the victims are connections of the addresses that hold the most bytes. Those
// of other addresses keep a buffer that they share with them.
type bufferTable struct {
	mutex sync.Mutex
	// buffers is in order of arrival, and size is the sum of their sizes.
	buffers []*trackedBuffer
	size    int
	// bucketSizes counts a shared buffer in full for each bucket that holds it.
	bucketSizes map[*addressBucket]int
	// isSigned marks the table of signed request bodies. Anyone can repeat a signature, and the real sender
	// has the largest body. So the victim is the oldest connection of the addresses with the most connections.
	isSigned bool
}

// TrackResponseBuffer counts data, which the handler is about to write, against the memory limit
// of the server until untrack is called. Requests that share one slice count once. The server
// may close the connection to stay within the limit.
func TrackResponseBuffer(request *http.Request, data []byte) (untrack func()) {
	if len(data) == 0 {
		return func() {}
	}
	return trackBuffer(request, false, &data[0], len(data))
}

// CachedBuffer stands for memory that a cache shares with responses. The limit of the cache covers
// it until its eviction, and that of the server afterwards. It is safe for concurrent use.
type CachedBuffer struct {
	identity    byte
	size        int
	eviction    context.Context
	markEvicted context.CancelFunc
}

// NewCachedBuffer returns the CachedBuffer for size bytes that a cache holds.
func NewCachedBuffer(size int) *CachedBuffer {
	b := &CachedBuffer{size: size}
	b.eviction, b.markEvicted = context.WithCancel(context.Background())
	return b
}

// MarkEvicted records that the cache no longer holds the memory.
func (b *CachedBuffer) MarkEvicted() { b.markEvicted() }

// Track is TrackResponseBuffer from the eviction of b.
func (b *CachedBuffer) Track(request *http.Request) (untrack func()) {
	untrackFunctions := make(chan func(), 1)
	stop := context.AfterFunc(b.eviction, func() { untrackFunctions <- trackBuffer(request, false, &b.identity, b.size) })
	return func() {
		if !stop() {
			(<-untrackFunctions)()
		}
	}
}

// trackedBody counts twice the bytes that were read from it, which covers a growing buffer.
type trackedBody struct {
	request               *http.Request
	isSigned              bool
	readSize, trackedSize int
	untrackFunctions      []func()
}

// TrackRequestBody is TrackResponseBuffer for a handler that keeps what it reads from body, which
// is that of request. A client is charged for the bytes that it has sent, not for those that it announces.
func TrackRequestBody(request *http.Request) (body io.Reader, untrack func()) {
	tracked := &trackedBody{request: request}
	return tracked, tracked.untrack
}

// TrackSignedBody is TrackRequestBody for the rest of a request whose signatures are verified. Such
// bodies have a limit of their own, so that no anonymous one evicts them.
func TrackSignedBody(request *http.Request) (body io.Reader, untrack func()) {
	tracked := &trackedBody{request: request, isSigned: true}
	return tracked, tracked.untrack
}

func (b *trackedBody) untrack() {
	for _, untrack := range b.untrackFunctions {
		untrack()
	}
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	size, err := b.request.Body.Read(buffer)
	b.readSize += size
	// A body above the whole limit must not evict itself.
	if addedSize := min(2*b.readSize, maxTrackedBytes/2) - b.trackedSize; b.readSize > b.trackedSize && addedSize >= minTrackedBufferSize {
		b.untrackFunctions, b.trackedSize = append(b.untrackFunctions, trackBuffer(b.request, b.isSigned, nil, addedSize)), b.trackedSize+addedSize
	}
	return size, err
}

func trackBuffer(request *http.Request, isSigned bool, identity *byte, size int) (untrack func()) {
	holder := getRequestState(request).connection
	if holder == nil || size < minTrackedBufferSize {
		return func() {}
	}
	table := &holder.table.buffers
	if isSigned {
		table = &holder.table.signedBodies
	}
	buffer, victims := table.addHolder(holder, &trackedBuffer{identity: identity, size: size})
	closeConnections(victims...)
	return func() { table.removeHolder(holder, buffer) }
}

// addHolder returns the buffer with the identity of added, and the connections to close for it.
func (t *bufferTable) addHolder(holder *serverConnection, added *trackedBuffer) (buffer *trackedBuffer, victims []*serverConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.buffers, func(other *trackedBuffer) bool { return added.identity != nil && other.identity == added.identity }); index >= 0 {
		buffer = t.buffers[index]
	} else {
		for len(t.buffers) > 0 && t.size+added.size > maxTrackedBytes {
			evicted, bucket := t.selectVictims()
			for victim := range evicted.holders[bucket] {
				victims = append(victims, victim)
				t.unlinkHolder(victim, evicted)
			}
		}
		buffer, added.holders = added, map[*addressBucket]map[*serverConnection]struct{}{}
		t.buffers, t.size = append(t.buffers, added), t.size+added.size
	}
	if t.bucketSizes == nil {
		t.bucketSizes = map[*addressBucket]int{}
	}
	if buffer.holders[holder.bucket] == nil {
		buffer.holders[holder.bucket] = map[*serverConnection]struct{}{}
		t.bucketSizes[holder.bucket] += buffer.size
	}
	if _, isHolder := buffer.holders[holder.bucket][holder]; !isHolder {
		buffer.holders[holder.bucket][holder] = struct{}{}
		buffer.holderCount++
	}
	return buffer, victims
}

// selectVictims returns the largest address bucket, and the oldest of its least shared buffers.
func (t *bufferTable) selectVictims() (selected *trackedBuffer, largest *addressBucket) {
	if t.isSigned {
		return t.selectSignedVictim()
	}
	for bucket, size := range t.bucketSizes {
		if size > t.bucketSizes[largest] {
			largest = bucket
		}
	}
	for _, buffer := range t.buffers {
		if buffer.holders[largest] != nil && (selected == nil || buffer.holderCount < selected.holderCount) {
			selected = buffer
		}
	}
	return selected, largest
}

// selectSignedVictim requires that no buffer is shared.
func (t *bufferTable) selectSignedVictim() (selected *trackedBuffer, busiest *addressBucket) {
	connections := map[*addressBucket]map[*serverConnection]struct{}{}
	for _, buffer := range t.buffers {
		for bucket, holders := range buffer.holders {
			if connections[bucket] == nil {
				connections[bucket] = map[*serverConnection]struct{}{}
			}
			maps.Copy(connections[bucket], holders)
		}
	}
	for _, buffer := range t.buffers {
		for bucket := range buffer.holders {
			if len(connections[bucket]) > len(connections[busiest]) {
				selected, busiest = buffer, bucket
			}
		}
	}
	return selected, busiest
}

func (t *bufferTable) removeHolder(holder *serverConnection, buffer *trackedBuffer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unlinkHolder(holder, buffer)
}

// unlinkHolder does nothing if holder was evicted before. It requires the mutex.
func (t *bufferTable) unlinkHolder(holder *serverConnection, buffer *trackedBuffer) {
	siblings := buffer.holders[holder.bucket]
	if _, isHolder := siblings[holder]; !isHolder {
		return
	}
	if delete(siblings, holder); len(siblings) == 0 {
		delete(buffer.holders, holder.bucket)
		t.bucketSizes[holder.bucket] -= buffer.size
	}
	if buffer.holderCount--; buffer.holderCount == 0 {
		t.buffers, t.size = slices.DeleteFunc(t.buffers, func(other *trackedBuffer) bool { return other == buffer }), t.size-buffer.size
	}
}
