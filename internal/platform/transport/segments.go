package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"strconv"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// The body of an upload in segments is a sequence of records, each a big-endian uint32 segment index
// followed by that frame. keepAliveIndex has no frame.
const (
	segmentIndexSize = 4
	keepAliveIndex   = math.MaxUint32
)

type recordBuffer = [segmentIndexSize + protocol.MaxSegmentFrameSize]byte

var recordBuffers = sync.Pool{New: func() any { return new(recordBuffer) }}

// SegmentSource is the sender's side of an upload in segments, from a unit or from a store. Its two
// methods run on different goroutines.
type SegmentSource interface {
	// RecordProgress is called for each report of the receiver. An error ends the request.
	RecordProgress(*httpapi.UploadProgress) error
	// WaitForFrame returns the next frame, in buffer, once it may be sent. io.EOF ends the body.
	WaitForFrame(ctx context.Context, buffer *[protocol.MaxSegmentFrameSize]byte) (segmentIndex int, frame []byte, err error)
}

// NewSegmentRequest returns the request that uploads source. The time in which source waits does not
// count as a stall.
func NewSegmentRequest(ctx context.Context, path string, header http.Header, source SegmentSource) Request {
	body := &segmentBody{source: source}
	body.ctx, body.cancel = context.WithCancel(ctx)
	return Request{Method: http.MethodPut, Path: path, Header: header, Body: body, OnInterimResponse: func(header http.Header) error {
		progress, err := httpapi.ParseHeaderValue[httpapi.UploadProgress](httpapi.HeaderProgress, header.Get(httpapi.HeaderProgress))
		if err != nil {
			return err
		}
		return source.RecordProgress(progress)
	}}
}

// segmentBody is the body of a request. All its fields but ctx belong to the goroutine that reads it.
type segmentBody struct {
	ctx    context.Context
	cancel context.CancelFunc
	source SegmentSource
	// socket is set before the first read.
	socket *observedConnection
	// interval ends when the next keepalive record is due.
	interval    context.Context
	endInterval context.CancelFunc
	// unread is the end of the current record, which did not fit into the buffer of Read.
	unread bytes.Buffer
}

// flushRecord sends the last record, once Read has returned all of it.
func (b *segmentBody) flushRecord() error {
	if b.socket == nil || b.unread.Len() > 0 {
		return nil
	}
	return b.socket.batcher.flushBatch(b.socket.Conn)
}

func (b *segmentBody) Read(buffer []byte) (int, error) {
	if b.unread.Len() > 0 {
		return b.unread.Read(buffer)
	}
	if b.interval == nil {
		b.interval, b.endInterval = context.WithTimeout(b.ctx, keepAliveInterval)
	}
	record := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(record)
	segmentIndex, frame, err := b.source.WaitForFrame(b.interval, (*[protocol.MaxSegmentFrameSize]byte)(record[segmentIndexSize:]))
	binary.BigEndian.PutUint32(record[:], uint32(segmentIndex))
	if errors.Is(err, context.DeadlineExceeded) && b.ctx.Err() == nil {
		binary.BigEndian.PutUint32(record[:], keepAliveIndex)
		b.endInterval()
		b.interval = nil
	} else if err != nil {
		return 0, err
	}
	if b.socket != nil {
		b.socket.batcher.startBatch()
	}
	size := copy(buffer, record[:segmentIndexSize+len(frame)])
	b.unread.Write(record[size : segmentIndexSize+len(frame)])
	return size, nil
}

func (b *segmentBody) Close() error {
	b.cancel()
	return nil
}

// ReadSegments passes each frame of an upload of size bytes to receive, until body ends. The frame
// is unverified, and valid during that call.
func ReadSegments(body io.Reader, size int, receive func(segmentIndex int, frame []byte) error) error {
	var prefix [segmentIndexSize]byte
	for firstIndex := uint32(0); ; {
		if _, err := io.ReadFull(body, prefix[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return protocol.Errorf(protocol.CodeTruncated, "body ended before segment %d: %v", firstIndex, err)
		}
		segmentIndex, segmentCount := binary.BigEndian.Uint32(prefix[:]), uint32(protocol.CountSegments(size))
		if segmentIndex == keepAliveIndex {
			continue
		}
		if segmentIndex < firstIndex || segmentIndex >= segmentCount {
			return protocol.Errorf(protocol.CodeMalformed, "segment index is %d, expected at least %d and below %d", segmentIndex, firstIndex, segmentCount)
		}
		if err := readFrame(body, size, int(segmentIndex), receive); err != nil {
			return err
		}
		firstIndex = segmentIndex + 1
	}
}

func readFrame(body io.Reader, size, segmentIndex int, receive func(segmentIndex int, frame []byte) error) error {
	buffer := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(buffer)
	frame := buffer[:protocol.GetFrameSize(size, segmentIndex)]
	if _, err := io.ReadFull(body, frame); err != nil {
		return protocol.Errorf(protocol.CodeTruncated, "body ended in segment %d: %v", segmentIndex, err)
	}
	return receive(segmentIndex, frame)
}

// WriteProgress sends progress as an interim response, without the other headers. It may run beside
// the reads of the request body, but not beside another use of writer.
func WriteProgress(writer http.ResponseWriter, progress *httpapi.UploadProgress) {
	header := writer.Header()
	finalHeader := maps.Clone(header)
	clear(header)
	header.Set(httpapi.HeaderProgress, httpapi.FormatHeaderValue(progress))
	writer.WriteHeader(httpapi.StatusProgress)
	clear(header)
	maps.Copy(header, finalHeader)
}

func parseSegmentIndex(request *http.Request, segmentCount int) (int, error) {
	index, err := ParseQueryUint(request, httpapi.QuerySegment, 0)
	if err == nil && index >= uint64(segmentCount) {
		err = protocol.Errorf(protocol.CodeInvalidValue, "%s is %d, expected below %d", httpapi.QuerySegment, index, segmentCount)
	}
	return int(index), err
}

// ServeSegments answers a request with httpapi.QuerySegment for content, whose chain is complete.
func ServeSegments(writer http.ResponseWriter, request *http.Request, chain protocol.SegmentChain, content io.ReaderAt) error {
	firstIndex, err := parseSegmentIndex(request, chain.CountVerified())
	if err != nil {
		return err
	}
	segmentCount, err := ParseQueryUint(request, httpapi.QuerySegmentCount, uint64(chain.CountVerified()))
	if err != nil {
		return err
	}
	endIndex := firstIndex + int(min(segmentCount, uint64(chain.CountVerified()-firstIndex)))
	writer.Header().Set(httpapi.HeaderContentSize, strconv.Itoa(chain.GetSize()))
	writer.Header().Set("Content-Length", strconv.Itoa(protocol.SumFrameRange(chain.GetSize(), firstIndex, endIndex)))
	buffer := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(buffer)
	for segmentIndex := firstIndex; segmentIndex < endIndex; segmentIndex++ {
		frame, err := chain.BuildFrame((*[protocol.MaxSegmentFrameSize]byte)(buffer[:]), content, segmentIndex)
		if err == nil {
			err = writeBodyPart(writer, request, frame)
		}
		if err != nil {
			break // The client sees a body below Content-Length, or has received the error.
		}
	}
	return nil
}
