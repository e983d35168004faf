package httpserver

import (
	"net/http"
	"net/url"
	"strconv"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// ServePatch answers a request with httpapi.QueryBase. It calls onReadError if body.File is unreadable.
func ServePatch(
	writer http.ResponseWriter, request *http.Request, base protocol.Hash, body patch.Body, onReadError func(),
) error {
	firstIndex, endIndex, err := parseSegmentRange(request, len(body.Offsets)-1)
	if err != nil {
		return err
	}
	writer.Header().Set(httpapi.HeaderPatchBase, base.String())
	writer.Header().Set(httpapi.HeaderContentSize, strconv.Itoa(body.ContentSize))
	writer.Header().Set("Content-Length", strconv.Itoa(body.Offsets[endIndex]-body.Offsets[firstIndex]))
	// Thousands of responses may wait for their turn, so one from memory takes no buffer.
	var buffer *transport.RecordBuffer
	if body.Memory == nil {
		buffer = transport.RecordBuffers.Get().(*transport.RecordBuffer)
		defer transport.RecordBuffers.Put(buffer)
	}
	// After an error, the client sees a body below Content-Length, or has received the error.
	for offset := body.Offsets[firstIndex]; offset < body.Offsets[endIndex] && err == nil; {
		end := min(body.Offsets[endIndex], (offset/protocol.SegmentSize+1)*protocol.SegmentSize)
		if body.Memory != nil {
			err = writeBodyPart(writer, request, body.Memory[offset:end])
		} else if _, err = body.File.ReadAt(buffer[:end-offset], int64(offset)); err != nil {
			onReadError()
		} else {
			err = writeBodyPart(writer, request, buffer[:end-offset])
		}
		offset = end
	}
	return nil
}

// PatternPatch matches httpapi.FormatPatchPath.
const PatternPatch = "/v1/models/{hash}/patches/{base}/{segment}"

// ConvertPatchRequest gives a request of PatternPatch the equivalent query.
func ConvertPatchRequest(request *http.Request) {
	request.URL.RawQuery = url.Values{httpapi.QueryBase: {request.PathValue("base")}, httpapi.QuerySegment: {request.PathValue("segment")}}.Encode()
}
