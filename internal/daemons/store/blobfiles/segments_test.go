package blobfiles

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

type memoryWriter []byte

func (w memoryWriter) WriteAt(data []byte, offset int64) (int, error) {
	return copy(w[offset:], data), nil
}

func TestChecksumIsIndependentOfTheOrderOfArrival(t *testing.T) {
	data := make([]byte, 2*protocol.SegmentSize+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	store, chain := openStore(t, vfs.NewCrashableMem()), testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(data), len(data)))
	appendedKey, framedKey := Key{Round: testRound, Blob: chain.GetHash()}, Key{Round: testRound, Unit: protocol.PublicKey{1}, Blob: chain.GetHash()}
	testutil.RequireNoError(t, commitBlob(store, appendedKey, data))
	observed := make(memoryWriter, len(data))
	commitFrames := func(frameCount int) error {
		partial := testutil.RequireValue(store.CreatePartial(framedKey, len(data)))
		for segmentIndex := range frameCount {
			frame := testutil.RequireValue(chain.BuildFrame(new([protocol.MaxSegmentFrameSize]byte), bytes.NewReader(data), segmentIndex))
			testutil.RequireValue(partial.WriteFrame(frame, observed))
		}
		return partial.Commit()
	}
	testchain.RequireCode(t, commitFrames(2), protocol.CodeTruncated)
	if err := commitFrames(3); err != nil || !bytes.Equal(observed, data) {
		t.Fatalf("commit failed with %v, or the observer got other content", err)
	}
	swapped := slices.Concat(data[protocol.SegmentSize:2*protocol.SegmentSize], data[:protocol.SegmentSize], data[2*protocol.SegmentSize:])
	for _, key := range []Key{appendedKey, framedKey} {
		if !store.matchesChecksum(key, data) || store.matchesChecksum(key, swapped) {
			t.Errorf("checksum of unit %s does not match the blob, or also matches its swapped segments", key.Unit)
		}
	}
}
