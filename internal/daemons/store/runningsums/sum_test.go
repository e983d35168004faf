package runningsums

import (
	"bytes"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzSplitRunningSum(f *testing.F) {
	f.Add(Encode(nil))
	f.Add(Encode(&Sum{sum: aggregate.NewSum(&testchain.NewConfig(1).Schema), members: []protocol.PublicKey{{1}, {2}}}))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, body []byte) {
		members, encodedSum, err := SplitEncoded(body)
		if actual := append(protocol.AppendFrame(nil, protocol.Encode(members)), encodedSum...); err == nil && !bytes.Equal(actual, body) {
			t.Fatalf("parts of %x encode to %x", body, actual)
		}
	})
}
