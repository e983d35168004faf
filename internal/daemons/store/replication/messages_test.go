package replication

import (
	"bytes"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzReadMessage(f *testing.F) {
	f.Add(AppendMessage(nil, Message{Kind: MessageSegment, OfferID: 1, SegmentIndex: 2, Payload: []byte{3}}))
	f.Add(AppendMessage(nil, Message{Kind: MessageWithdrawal + 1}))
	f.Add(AppendReport(nil, &Report{OfferID: 1, SegmentCount: 2, Proof: &protocol.Signature{3}, Refusal: protocol.CodeDiskFull}))
	f.Add([]byte{0, 0, 0, 1, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := ReadMessage(bytes.NewReader(data), nil); err == nil && !bytes.HasPrefix(data, AppendMessage(nil, message)) {
			t.Fatalf("%x parsed as %+v", data, message)
		}
		if report, err := ReadReport(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, AppendReport(nil, report)) {
			t.Fatalf("%x parsed as %+v", data, report)
		}
	})
}

func TestFramesBeyondTheMemoryLimitUseAFileThatLeavesNoTrace(t *testing.T) {
	var spaceErr error
	store := frameStore{fs: vfs.Default, path: t.TempDir() + "/segments", checkSpace: func(int) error { return spaceErr }, memoryCount: maxMemoryFrames - 2}
	var frames []storedFrame
	for value := range byte(5) {
		frames = append(frames, testutil.RequireValue(store.addFrame([]byte{0, value})))
	}
	store.removeFrames(frames[3])
	spaceErr = protocol.Errorf(protocol.CodeDiskFull, "disk is full")
	_, err := store.addFrame([]byte{0, 3})
	testutil.RequireEqual(t, "code in the reserve of the disk", protocol.GetErrorCode(err), protocol.CodeDiskFull)
	spaceErr = nil
	frames[3] = testutil.RequireValue(store.addFrame([]byte{0, 3}))
	for index, stored := range frames {
		data := make([]byte, 2)
		testutil.RequireNoError(t, stored.readSegment(data))
		testutil.RequireEqual(t, "content and location", []any{int(data[1]), stored.file != nil}, []any{index, index >= 2})
	}
	testutil.RequireValue(store.file.WriteAt([]byte{1}, frames[4].slot*protocol.SegmentSize))
	testutil.RequireEqual(t, "code for a corrupt slot", protocol.GetErrorCode(frames[4].readSegment(make([]byte, 2))), protocol.CodeHashMismatch)
	_, err = store.fs.Stat(store.path)
	testutil.RequireEqual(t, "slots and absence of the name", []any{store.slotCount, err != nil}, []any{int64(3), true})
	store.removeFrames(frames...)
	testutil.RequireEqual(t, "memory and file after the removal", []any{store.memoryCount, store.file == nil}, []any{maxMemoryFrames - 2, true})
}

func TestProofOfASegmentCountIsRelayedOnce(t *testing.T) {
	job := &Job{incoming: &IncomingBlob{}}
	job.incoming.segmentCount.Store(3)
	for _, test := range []struct{ segmentCount, expectedCount int }{{2, 1}, {2, 0}, {1, 0}, {1000, 1}, {1001, 0}} {
		job.newProofs = nil
		job.addProof(protocol.ProgressProof{DepotIndex: 1, SegmentCount: uint32(test.segmentCount)})
		testutil.RequireEqual(t, "relayed proofs", len(job.newProofs), test.expectedCount)
	}
}
