package runningsums

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzDecodeRunningSum(f *testing.F) {
	f.Add(Sum{}.Encode())
	f.Add(Sum{Encoded: testutil.RequireValue(aggregate.NewSum(&testchain.NewConfig(1).Schema).Encode()), Members: []protocol.PublicKey{{1}, {2}}}.Encode())
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, body []byte) {
		if sum, err := DecodeSum(body); err == nil && !bytes.Equal(sum.Encode(), body) {
			t.Fatalf("parts of %x encode to %x", body, sum.Encode())
		}
	})
}

func TestSumCoversExactlyTheRequestedLocalUpdates(t *testing.T) {
	for _, maxMemoryBytes := range []int64{0, MaxSpoolMemoryBytes} {
		spool, _ := newSpool(t, maxMemoryBytes)
		checkRunningSums(t, spool)
	}
}

func checkRunningSums(t *testing.T, spool *Spool) {
	t.Helper()
	schema, random := &testchain.NewConfig(1).Schema, rand.NewChaCha8([32]byte{})
	blobs := testutil.RequireValue(blobfiles.Open(blobfiles.Options{FS: crashfs.New(), Directory: "blobs"}))
	accumulator := NewAccumulator(Config{StoreCount: 1, Spool: spool, Memory: NewMemoryLimit(), Source: &BlobSource{Blobs: blobs}, Schema: schema, OnAddedBlob: func() {}})
	reference, updates := aggregate.NewSum(schema), make([]chain.Update, 24)
	expected := make([]Sum, len(updates)+1)
	for index := range updates {
		blob := make([]byte, schema.GetBlobSize())
		_, _ = random.Read(blob)
		certificate := &protocol.AvailabilityCertificate{Attestations: protocol.MultiSignature{Signers: testchain.FirstQuorum}}
		certificate.Envelope.Envelope = protocol.Envelope{Unit: protocol.PublicKey{byte(index)}, Blob: protocol.HashBytes(blob)}
		updates[index].Certificate, expected[index+1] = certificate, expected[index]
		if index%7 != 0 { // A sibling has the others.
			testutil.RequireNoError(t, blobs.PutBlob(blobfiles.NewEnvelopeKey(&certificate.Envelope.Envelope), blob))
			testutil.RequireNoError(t, reference.AddBlobs(protocol.Summand{Weight: 1}, blob))
			expected[index+1] = Sum{Members: append(slices.Clip(expected[index].Members), protocol.PublicKey{byte(index)}), Encoded: testutil.RequireValue(reference.Encode())}
		}
	}
	accumulator.listUpdates(&protocol.Config{Schema: *schema}, updates)
	actual := map[int]StoredSum{}
	for _, updateCount := range []int{0, 1, 2, 7, 8, 8, 22, 24} {
		actual[updateCount] = testutil.RequireValue(accumulator.WaitForSum(t.Context(), testchain.FirstQuorum, updateCount))
	}
	for updateCount, stored := range actual {
		sum := Sum{Members: stored.Members}
		if stored.Content != nil {
			sum.Encoded = testutil.RequireValue(stored.Content.ReadAll())
		}
		if !bytes.Equal(sum.Encode(), expected[updateCount].Encode()) {
			t.Errorf("sum of %d updates differs from the reference", updateCount)
		}
	}
}

func TestPassesStartOnlyWhenMemoryOrTimeRequires(t *testing.T) {
	for _, test := range []struct {
		pendingBytes           int64
		timeUntilDue, expected time.Duration
	}{
		{300 << 20, time.Minute, 57 * time.Second},
		{maxPendingBytes + 1, time.Minute, 0},
		{100 << 20, -time.Second, -2 * time.Second},
		{minPendingBytes, -time.Second, math.MaxInt64},
	} {
		testutil.RequireEqual(t, "delay", computePassDelay(test.pendingBytes, test.timeUntilDue), test.expected)
	}
}
