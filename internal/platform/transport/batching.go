package transport

import (
	"fmt"
	"io"
	"net/http"
	"sync"
)

var batchBuffers = sync.Pool{New: func() any { return new([maxBatchSize]byte) }}

// writeBatcher joins the writes between startBatch and flushBatch. It lies below crypto/tls, which
// writes each record by itself: a segment would otherwise take up to five system calls, most of which
// end in a short packet. It holds a buffer only while it holds bytes.
type writeBatcher struct {
	mutex      sync.Mutex
	isBatching bool
	// batch is nil or a prefix of an element of batchBuffers.
	batch []byte
}

func (b *writeBatcher) startBatch() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isBatching = true
}

// writeData adds data to the batch, if one has started, and otherwise writes it to socket.
func (b *writeBatcher) writeData(socket io.Writer, data []byte) (int, error) {
	b.mutex.Lock()
	if !b.isBatching {
		b.mutex.Unlock()
		return socket.Write(data)
	}
	defer b.mutex.Unlock()
	if len(b.batch)+len(data) > maxBatchSize {
		return 0, fmt.Errorf("batch of writes has %d bytes, limit is %d", len(b.batch)+len(data), maxBatchSize)
	}
	if b.batch == nil {
		b.batch = batchBuffers.Get().(*[maxBatchSize]byte)[:0]
	}
	b.batch = append(b.batch, data...)
	return len(data), nil
}

// flushBatch writes the batch to socket. A TLS alert meanwhile joins the batch, so that closing
// the connection does not wait for a stalled peer.
func (b *writeBatcher) flushBatch(socket io.Writer) (err error) {
	for batch := b.takeBatch(); batch != nil; batch = b.takeBatch() {
		if err == nil {
			_, err = socket.Write(batch)
		}
		batchBuffers.Put((*[maxBatchSize]byte)(batch[:maxBatchSize]))
	}
	return err
}

// takeBatch returns the bytes of the batch, and ends the batch if there are none.
func (b *writeBatcher) takeBatch() (batch []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch, b.batch = b.batch, nil
	b.isBatching = batch != nil
	return batch
}

// writerFunc implements io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// writeBodyPart writes data, of at most one segment frame, with one system call.
func writeBodyPart(writer http.ResponseWriter, request *http.Request, data []byte) (err error) {
	if connection := getRequestState(request).connection; connection != nil {
		connection.batcher.startBatch()
		defer func() {
			if flushErr := connection.batcher.flushBatch(writerFunc(connection.writeToSocket)); flushErr != nil {
				_, err = connection.Close(), flushErr // crypto/tls has not seen the error, and would continue.
			}
		}()
	}
	_, err = writer.Write(data)
	return err
}
