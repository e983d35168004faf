package client

import (
	"bytes"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func FuzzReadSummaryArray(f *testing.F) {
	older := protocol.Summary{Round: 1}
	newer := protocol.Summary{Round: 2, Previous: protocol.HashValue(&older)}
	authentic := protocol.Encode([]protocol.Summary{newer, older})
	f.Add(authentic)
	f.Add(authentic[:len(authentic)-1])
	f.Add(protocol.Encode([]protocol.Summary{older, newer}))
	f.Add(append([]byte{0x82, 0x5a, 0xff, 0xff, 0xff, 0xff}, make([]byte, 4096)...))
	f.Fuzz(func(t *testing.T, body []byte) {
		stream := &summaryStream{summaries: make([]protocol.Summary, 2), expectedHash: protocol.HashValue(&newer)}
		stream.missingCount.Store(2)
		if err := stream.readArray(bytes.NewReader(body), 2); (err == nil) != bytes.HasPrefix(body, authentic) {
			t.Fatalf("error for %x is %v, expected none exactly for the authentic array", body, err)
		}
	})
}
