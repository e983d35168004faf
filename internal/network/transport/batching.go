package transport

import (
	"fmt"
	"io"
	"sync"
)

var BatchBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, MaxBatchSize)) }}

// WriteBatcher joins the writes between StartBatch and FlushBatch. It lies below crypto/tls, which
// writes each record by itself: a segment would otherwise take up to five system calls, most of which
// end in a short packet. It holds a buffer only while it holds bytes.
type WriteBatcher struct {
	mutex sync.Mutex
	// buffers is nil outside a batch, and batch is nil or one of its elements.
	buffers *sync.Pool
	batch   *[]byte
}

func (b *WriteBatcher) StartBatch(buffers *sync.Pool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.buffers = buffers
}

// WriteData adds data to the batch, if one has started, and otherwise writes it to socket.
func (b *WriteBatcher) WriteData(socket io.Writer, data []byte) (int, error) {
	b.mutex.Lock()
	if b.buffers == nil {
		b.mutex.Unlock()
		return socket.Write(data)
	}
	defer b.mutex.Unlock()
	if b.batch == nil {
		b.batch = b.buffers.Get().(*[]byte)
	}
	if size := len(*b.batch) + len(data); size > cap(*b.batch) {
		return 0, fmt.Errorf("batch of writes has %d bytes, limit is %d", size, cap(*b.batch))
	}
	*b.batch = append(*b.batch, data...)
	return len(data), nil
}

// FlushBatch writes the batch to socket. A TLS alert meanwhile joins the batch, so that closing
// the connection does not wait for a stalled peer.
func (b *WriteBatcher) FlushBatch(socket io.Writer) (err error) {
	for batch, buffers := b.takeBatch(); batch != nil; batch, buffers = b.takeBatch() {
		if err == nil {
			_, err = socket.Write(*batch)
		}
		*batch = (*batch)[:0]
		buffers.Put(batch)
	}
	return err
}

// takeBatch returns the bytes of the batch with their pool, and ends the batch if there are none.
func (b *WriteBatcher) takeBatch() (batch *[]byte, buffers *sync.Pool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch, buffers, b.batch = b.batch, b.buffers, nil
	if batch == nil {
		b.buffers = nil
	}
	return batch, buffers
}
