package runningsums

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzSplitRunningSum(f *testing.F) {
	f.Add(Encode(nil))
	f.Add(Encode(&Sum{recent: aggregate.NewSum(&testchain.NewConfig(1).Schema), members: []protocol.PublicKey{{1}, {2}}}))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, body []byte) {
		members, encodedSum, err := SplitEncoded(body)
		if actual := append(protocol.AppendFrame(nil, protocol.Encode(members)), encodedSum...); err == nil && !bytes.Equal(actual, body) {
			t.Fatalf("parts of %x encode to %x", body, actual)
		}
	})
}

func TestEncodingBetweenAdditionsChangesNeitherTheSumNorEarlierEncodings(t *testing.T) {
	schema, random := &testchain.NewConfig(1).Schema, rand.NewChaCha8([32]byte{})
	running, reference := new(Sum), aggregate.NewSum(schema)
	var actual, expected [][]byte
	for blobIndex := range 12 {
		blob := make([]byte, schema.GetBlobSize())
		_, _ = random.Read(blob)
		testutil.RequireNoError(t, running.addBlob(schema, protocol.PublicKey{byte(blobIndex)}, blob))
		testutil.RequireNoError(t, reference.AddBlobs(blob))
		for range blobIndex % 3 {
			members, encoded := running.GetEncoded()
			if len(members) != blobIndex+1 || running.recent != nil {
				t.Fatalf("sum of %d blobs has %d members, or keeps its decoded form", blobIndex+1, len(members))
			}
			actual, expected = append(actual, encoded), append(expected, reference.Encode())
		}
	}
	for index := range expected {
		if !bytes.Equal(actual[index], expected[index]) {
			t.Errorf("encoding %d differs from that of the reference sum", index)
		}
	}
}
