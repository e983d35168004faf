package transport

import (
	"net/http"
	"slices"
	"sync"
)

// trackedBuffer is memory that stays allocated until its connections make progress.
type trackedBuffer struct {
	// identity is the first byte of a buffer that may be shared, or nil.
	identity *byte
	size     int
	// addressBucket is that of the first holder.
	addressBucket *addressBucket
	holders       map[*serverConnection]struct{}
}

// bufferTable limits the memory that slow clients hold. Like connectionTable it evicts, and for
// the same reason: the victim is a buffer of the addresses that hold the most bytes.
type bufferTable struct {
	mutex sync.Mutex
	// buffers is in order of arrival, and size is the sum of their sizes.
	buffers []*trackedBuffer
	size    int
}

// TrackResponseBuffer counts data, which the handler is about to write, against the memory limit
// of the server until release is called. Requests that share one slice count once. The server
// may close the connection to stay within the limit.
func TrackResponseBuffer(request *http.Request, data []byte) (release func()) {
	if len(data) == 0 {
		return func() {}
	}
	return trackBuffer(request, &data[0], len(data))
}

// TrackRequestBuffer is TrackResponseBuffer for a handler that reads up to maxSize bytes of the
// request body into memory.
func TrackRequestBuffer(request *http.Request, maxSize int) (release func()) {
	return trackBuffer(request, nil, maxSize)
}

func trackBuffer(request *http.Request, identity *byte, size int) (release func()) {
	holder := getRequestState(request).connection
	if holder == nil || size < minTrackedBufferSize {
		return func() {}
	}
	table := &holder.table.buffers
	buffer, victims := table.addHolder(holder, &trackedBuffer{identity: identity, size: size, addressBucket: holder.bucket})
	closeConnections(victims...)
	return func() { table.removeHolder(holder, buffer) }
}

// addHolder returns the buffer with the identity of added, and the connections to close for it.
func (t *bufferTable) addHolder(holder *serverConnection, added *trackedBuffer) (_ *trackedBuffer, victims []*serverConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, buffer := range t.buffers {
		if added.identity != nil && buffer.identity == added.identity {
			buffer.holders[holder] = struct{}{}
			return buffer, nil
		}
	}
	for len(t.buffers) > 0 && t.size+added.size > maxTrackedBytes {
		evicted := t.selectVictim()
		t.removeBuffer(evicted)
		for victim := range evicted.holders {
			victims = append(victims, victim)
		}
	}
	added.holders = map[*serverConnection]struct{}{holder: {}}
	t.buffers, t.size = append(t.buffers, added), t.size+added.size
	return added, victims
}

// selectVictim returns the oldest of the least shared buffers of the largest address bucket.
func (t *bufferTable) selectVictim() *trackedBuffer {
	sizes := map[*addressBucket]int{}
	for _, buffer := range t.buffers {
		sizes[buffer.addressBucket] += buffer.size
	}
	return slices.MinFunc(t.buffers, func(a, b *trackedBuffer) int {
		if a.addressBucket == b.addressBucket {
			return len(a.holders) - len(b.holders)
		}
		return sizes[b.addressBucket] - sizes[a.addressBucket]
	})
}

func (t *bufferTable) removeHolder(holder *serverConnection, buffer *trackedBuffer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(buffer.holders, holder)
	if len(buffer.holders) == 0 {
		t.removeBuffer(buffer)
	}
}

// removeBuffer does nothing if buffer was evicted before.
func (t *bufferTable) removeBuffer(buffer *trackedBuffer) {
	if index := slices.Index(t.buffers, buffer); index >= 0 {
		t.buffers, t.size = slices.Delete(t.buffers, index, index+1), t.size-buffer.size
	}
}
