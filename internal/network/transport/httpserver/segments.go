package httpserver

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// ReadSegments passes each frame of an upload of size bytes to receive, until body ends. The frame
// is unverified, and valid during that call.
func ReadSegments(body io.Reader, size int, receive func(segmentIndex int, frame []byte) error) error {
	var prefix [transport.SegmentIndexSize]byte
	startTime, keepAliveCount := time.Now(), 0
	for firstIndex := uint32(0); ; {
		if _, err := io.ReadFull(body, prefix[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return protocol.Errorf(protocol.CodeTruncated, "body ended before segment %d: %v", firstIndex, err)
		}
		segmentIndex, segmentCount := binary.BigEndian.Uint32(prefix[:]), uint32(protocol.CountSegments(size))
		if segmentIndex == transport.KeepAliveIndex {
			keepAliveCount++
			if keepAliveCount > 1+2*int(time.Since(startTime)/transport.KeepAliveInterval) {
				return protocol.Errorf(protocol.CodeRateLimited, "body has more than two keepalive records per %s", transport.KeepAliveInterval)
			}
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
	buffer := transport.RecordBuffers.Get().(*transport.RecordBuffer)
	defer transport.RecordBuffers.Put(buffer)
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

// parseSegmentRange returns the segments that request selects among segmentCount.
func parseSegmentRange(request *http.Request, segmentCount int) (firstIndex, endIndex int, err error) {
	index, err := ParseQueryUint(request, httpapi.QuerySegment, 0)
	if err != nil {
		return 0, 0, err
	} else if index >= uint64(segmentCount) {
		return 0, 0, protocol.Errorf(protocol.CodeInvalidValue, "%s is %d, expected below %d",
			httpapi.QuerySegment, index, segmentCount)
	}
	count, err := ParseQueryUint(request, httpapi.QuerySegmentCount, uint64(segmentCount))
	return int(index), int(index + min(count, uint64(segmentCount)-index)), err
}

// ServeSegments answers a request with httpapi.QuerySegment for content, whose chain is complete.
func ServeSegments(writer http.ResponseWriter, request *http.Request, chain protocol.SegmentChain, content io.ReaderAt) error {
	firstIndex, endIndex, err := parseSegmentRange(request, chain.CountVerified())
	if err != nil {
		return err
	}
	writer.Header().Set(httpapi.HeaderContentSize, strconv.Itoa(chain.GetSize()))
	writer.Header().Set("Content-Length", strconv.Itoa(protocol.SumFrameRange(chain.GetSize(), firstIndex, endIndex)))
	buffer := transport.RecordBuffers.Get().(*transport.RecordBuffer)
	defer transport.RecordBuffers.Put(buffer)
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

// writerFunc implements io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// writeBodyPart writes data, of at most one segment frame, with one system call.
func writeBodyPart(writer http.ResponseWriter, request *http.Request, data []byte) (err error) {
	if connection := getRequestState(request).connection; connection != nil {
		connection.batcher.StartBatch(&transport.BatchBuffers)
		defer func() {
			if flushErr := connection.batcher.FlushBatch(writerFunc(connection.writeToSocket)); flushErr != nil {
				_, err = connection.Close(), flushErr // crypto/tls has not seen the error, and would continue.
			}
		}()
	}
	_, err = writer.Write(data)
	return err
}
