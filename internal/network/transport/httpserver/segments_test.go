package httpserver

import (
	"bytes"
	"testing"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzReadSegments(f *testing.F) {
	const size = protocol.SegmentSize + 1
	f.Add(append([]byte{0xff, 0xff, 0xff, 0xff}, make([]byte, transport.SegmentIndexSize+33)...))
	f.Add(make([]byte, 2*(transport.SegmentIndexSize+33)))
	f.Add([]byte{0, 0, 0, 2})
	f.Fuzz(func(t *testing.T, body []byte) {
		previousIndex := -1
		err := ReadSegments(bytes.NewReader(body), size, func(segmentIndex int, frame []byte) error {
			if segmentIndex <= previousIndex || segmentIndex > 1 || len(frame) != protocol.GetFrameSize(size, segmentIndex) {
				t.Fatalf("frame %d of %d bytes follows frame %d", segmentIndex, len(frame), previousIndex)
			}
			previousIndex = segmentIndex
			return nil
		})
		if code := protocol.GetErrorCode(err); err != nil && code != protocol.CodeTruncated && code != protocol.CodeMalformed {
			t.Fatalf("error %v has code %q", err, code)
		}
	})
}
