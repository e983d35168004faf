package transport

import (
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// ServePatch answers a request with httpapi.QueryBase. records lead from base to contentSize bytes.
func ServePatch(writer http.ResponseWriter, request *http.Request, base protocol.Hash, contentSize int, records [][]byte) error {
	firstIndex, err := parseSegmentIndex(request, len(records))
	if err != nil {
		return err
	}
	writer.Header().Set(httpapi.HeaderPatchBase, base.String())
	writer.Header().Set(httpapi.HeaderContentSize, strconv.Itoa(contentSize))
	writer.Header().Set("Content-Length", strconv.Itoa(patch.SumRecordSizes(records[firstIndex:])))
	// The first write waits for the turn of the client, as thousands may do, so it takes no buffer.
	unsent := net.Buffers(slices.Clone(records[firstIndex:]))
	first := unsent[0][:min(len(unsent[0]), protocol.SegmentSize)]
	unsent[0] = unsent[0][len(first):]
	if writeBodyPart(writer, request, first) != nil {
		unsent = nil
	}
	buffer := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(buffer)
	for len(unsent) > 0 {
		size, _ := unsent.Read(buffer[:protocol.SegmentSize]) // Its only error is io.EOF.
		if writeBodyPart(writer, request, buffer[:size]) != nil {
			break // The client sees a body below Content-Length, or has received the error.
		}
	}
	return nil
}

// PatternPatch matches httpapi.FormatPatchPath.
const PatternPatch = "/v1/models/{hash}/patches/{base}/{segment}"

// ConvertPatchRequest gives a request of PatternPatch the equivalent query.
func ConvertPatchRequest(request *http.Request) {
	request.URL.RawQuery = url.Values{httpapi.QueryBase: {request.PathValue("base")}, httpapi.QuerySegment: {request.PathValue("segment")}}.Encode()
}
