package httpclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// SegmentSource is the sender's side of an upload in segments, from a unit or from a store. Its two
// methods run on different goroutines.
type SegmentSource interface {
	// RecordProgress is called for each report of the receiver. An error ends the request.
	RecordProgress(*httpapi.UploadProgress) error
	// WaitForFrame returns the next frame, in buffer, once it may be sent. io.EOF ends the body.
	WaitForFrame(ctx context.Context, buffer *[protocol.MaxSegmentFrameSize]byte) (segmentIndex int, frame []byte, err error)
}

// NewSegmentRequest returns the request that uploads the size bytes of source. The time in which source
// waits does not count as a stall. It fails with protocol.CodeTooLarge if the receiver reports too much.
func NewSegmentRequest(ctx context.Context, path string, header http.Header, size int, source SegmentSource) Request {
	body := &segmentBody{source: source, maxReportSize: httpapi.MaxHeaderSize + maxReportSizePerSegment*int64(protocol.CountSegments(size))}
	body.ctx, body.cancel = context.WithCancel(ctx)
	return Request{Method: http.MethodPut, Path: path, Header: header, Body: body}
}

// segmentBody is the body of a request. The fields from interval on belong to the goroutine that reads it.
type segmentBody struct {
	ctx    context.Context
	cancel context.CancelFunc
	source SegmentSource
	// maxReportSize limits the bytes of all reports together.
	maxReportSize int64
	// isAnswered is set before cancel if the response has arrived.
	isAnswered atomic.Bool
	// socket is set before the first read.
	socket *clientSocket
	// interval ends when the next keepalive record is due.
	interval    context.Context
	endInterval context.CancelFunc
	// unread is the end of the current record, which did not fit into the buffer of Read.
	unread bytes.Buffer
}

// newTrace passes the interim responses of the request of ctx to the source. It closes the body with the
// connection, whose loss net/http reports only after the current read of the body has returned.
func (b *segmentBody) newTrace(ctx context.Context) *httptrace.ClientTrace {
	var earlierSize int64
	return &httptrace.ClientTrace{
		GotConn: func(information httptrace.GotConnInfo) {
			b.socket = findClientSocket(information.Conn)
			earlierSize = b.socket.receivedSize.Load()
			stop := context.AfterFunc(b.socket.lifetime, b.cancel)
			context.AfterFunc(ctx, func() {
				stop()
				b.cancel()
			})
		},
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
			if b.socket.receivedSize.Load()-earlierSize > b.maxReportSize {
				return protocol.Errorf(protocol.CodeTooLarge, "progress reports exceed the limit of %d bytes", b.maxReportSize)
			}
			progress, err := httpapi.ParseHeaderValue[httpapi.UploadProgress](httpapi.HeaderProgress, header.Get(httpapi.HeaderProgress))
			if err != nil {
				return err
			}
			return b.source.RecordProgress(progress)
		},
	}
}

// flushRecord sends the last record, once Read has returned all of it.
func (b *segmentBody) flushRecord() error {
	if b.socket == nil || b.unread.Len() > 0 {
		return nil
	}
	return b.socket.batcher.FlushBatch(b.socket.Conn)
}

func (b *segmentBody) Read(buffer []byte) (int, error) {
	if b.unread.Len() > 0 {
		return b.unread.Read(buffer)
	}
	if b.interval == nil {
		b.interval, b.endInterval = context.WithTimeout(b.ctx, transport.KeepAliveInterval)
	}
	record := transport.RecordBuffers.Get().(*transport.RecordBuffer)
	defer transport.RecordBuffers.Put(record)
	segmentIndex, frame, err := b.source.WaitForFrame(b.interval, (*[protocol.MaxSegmentFrameSize]byte)(record[transport.SegmentIndexSize:]))
	binary.BigEndian.PutUint32(record[:], uint32(segmentIndex))
	if errors.Is(err, context.DeadlineExceeded) && b.ctx.Err() == nil {
		binary.BigEndian.PutUint32(record[:], transport.KeepAliveIndex)
		b.endInterval()
		b.interval = nil
	} else if err != nil && b.isAnswered.Load() {
		return 0, io.EOF // Unlike an error, it keeps the connection.
	} else if err != nil {
		return 0, err
	}
	if b.socket != nil {
		b.socket.batcher.StartBatch(&transport.BatchBuffers)
	}
	size := copy(buffer, record[:transport.SegmentIndexSize+len(frame)])
	b.unread.Write(record[size : transport.SegmentIndexSize+len(frame)])
	return size, nil
}

func (b *segmentBody) Close() error {
	b.cancel()
	return nil
}
